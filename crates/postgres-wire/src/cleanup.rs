//! Recognizes the requests with which drivers and pools clean up a session after a commit.
//!
//! They raise the error of such a request from the call that has committed, so that error must not
//! recommend a retry (I4).

use crate::frame::list_frames;
use crate::frontend::{FrontendMessage, Target};

/// A driver's cleanup is far shorter. The limit bounds the work that is exempt from admission.
const MAX_REQUEST_BYTES: usize = 1 << 10;
const CLEANUP_KEYWORDS: [&str; 5] = ["CLOSE", "DEALLOCATE", "DISCARD", "RESET", "UNLISTEN"];
const UNLOCK_CALLS: [&str; 2] = ["pg_advisory_unlock_all()", "pg_catalog.pg_advisory_unlock_all()"];

/// Returns whether `request`, outside a transaction, does nothing but discard session state.
pub fn is_session_cleanup(request: &[u8]) -> bool {
    if request.len() > MAX_REQUEST_BYTES {
        return false;
    }
    let (mut has_cleanup, mut parsed_name, mut bound_name) = (false, None, None);
    for frame in list_frames(request) {
        let Ok(message) = FrontendMessage::decode(frame) else { return false };
        match message {
            FrontendMessage::Close(_) => has_cleanup = true,
            FrontendMessage::Query(text) if is_cleanup_text(text) => has_cleanup = true,
            FrontendMessage::Parse(parse) if is_cleanup_text(parse.text) => {
                (has_cleanup, parsed_name) = (true, Some(parse.name));
            }
            FrontendMessage::Bind(bind) if parsed_name == Some(bind.statement) => {
                bound_name = Some(bind.portal);
            }
            FrontendMessage::Describe(Target::Statement(name)) if parsed_name == Some(name) => {}
            FrontendMessage::Describe(Target::Portal(portal))
            | FrontendMessage::Execute { portal, .. }
                if bound_name == Some(portal) => {}
            // After a failed Parse, its name can denote an earlier statement.
            FrontendMessage::Sync => (parsed_name, bound_name) = (None, None),
            FrontendMessage::Flush => {}
            _ => return false,
        }
    }
    has_cleanup
}

/// Returns whether `state` is the SQLSTATE of a conflict, a fault, a lack of resources or a timeout.
pub fn is_transient_state(state: &[u8]) -> bool {
    ["40", "53", "55P03", "57", "58"].iter().any(|prefix| state.starts_with(prefix.as_bytes()))
}

/// Returns whether clients take the SQLSTATE `state` as permission to send the request again.
pub fn is_retryable_state(state: &[u8]) -> bool {
    ["40", "53000", "53300", "57P03"].iter().any(|prefix| state.starts_with(prefix.as_bytes()))
}

/// Returns whether the statements of `text` do nothing but discard session state.
///
/// A semicolon inside quotes or a comment only adds parts, so the start of each statement is checked.
fn is_cleanup_text(text: &str) -> bool {
    text.split(';').all(|statement| {
        let mut words = statement.split_ascii_whitespace();
        let is_one_of = |word: &str, candidates: &[&str]| {
            candidates.iter().any(|candidate| word.eq_ignore_ascii_case(candidate))
        };
        match [words.next(), words.next(), words.next()] {
            [None, ..] => true,
            [Some(keyword), None, _] => is_one_of(keyword, &["ROLLBACK"]),
            [Some(keyword), Some(call), None] if is_one_of(keyword, &["SELECT"]) => {
                is_one_of(call, &UNLOCK_CALLS)
            }
            [Some(keyword), ..] => is_one_of(keyword, &CLEANUP_KEYWORDS),
        }
    })
}

/// Returns whether only Close and Flush messages precede a Sync in `request`. A driver has no
/// statement to which it could attribute an error of that Sync.
pub fn starts_with_bare_sync(request: &[u8]) -> bool {
    list_frames(request).map(|frame| frame.tag).find(|tag| !matches!(tag, b'C' | b'H'))
        == Some(b'S')
}

/// Returns whether the last Bind in `request` is followed by a Describe and a row-limited Execute of
/// the unnamed portal, or `None` without a Bind. node-postgres sends that for its `rows` option, and
/// handles an error at the later Sync.
pub fn binds_paged_query(request: &[u8]) -> Option<bool> {
    let (bind_index, _) =
        list_frames(request).enumerate().filter(|(_, frame)| frame.tag == b'B').last()?;
    let mut messages = list_frames(request).skip(bind_index + 1).flat_map(FrontendMessage::decode);
    Some(matches!(
        (messages.next(), messages.next()),
        (
            Some(FrontendMessage::Describe(Target::Portal(""))),
            Some(FrontendMessage::Execute { portal: "", row_limit: Some(_) })
        )
    ))
}
