//! Selects the requests that go first in their database's admission queue.
//!
//! Overload does not refuse them, so nothing is gained by making them wait behind newer requests. The
//! selection affects only the order: the session decides what a refusal means for each message.

use std::time::Duration;

use celldb_postgres_wire::frontend::FrontendMessage;
use celldb_postgres_wire::{is_session_cleanup, list_frames};

use super::QueuedJob;
use crate::session::Session;

/// A `BEGIN` with all of its modes is shorter.
const MAX_BOUNDARY_REQUEST_BYTES: usize = 256;
/// A `COMMIT` is queued only if its block has not accessed the database.
const BOUNDARY_KEYWORDS: [&str; 6] = ["BEGIN", "START", "SET", "COMMIT", "END", "ROLLBACK"];

impl QueuedJob {
    /// Returns whether the request is a login, a cleanup, a ping, a `SET` or a block's boundary.
    pub(super) fn has_priority(&self) -> bool {
        let Self { session, job, .. } = self;
        job.restoration.as_ref().is_some_and(|it| it.state.database_settings.is_none())
            || is_session_cleanup(&job.data)
            || is_boundary_request(session, &job.data)
    }

    /// Returns for how long after the request's arrival the budget of refusals may delay it.
    pub(super) fn get_max_refusal_delay(&self) -> Duration {
        // A restored session's settings do not apply yet, and it may have waited for an earlier owner.
        if self.job.restoration.is_some() || self.has_session_locks() {
            return Duration::ZERO;
        }
        self.session.get_statement_timeout().unwrap_or(Duration::MAX)
    }

    /// Returns whether the request may release a lock, for which others wait.
    fn has_session_locks(&self) -> bool {
        self.slot.attachment.retained_state.borrow().has_session_locks
    }
}

/// Returns whether `request` only begins or ends a block, or changes settings. A transaction thus
/// competes for admission once, with its first statement.
fn is_boundary_request(session: &Session, request: &[u8]) -> bool {
    let mut parsed_name = None;
    request.len() <= MAX_BOUNDARY_REQUEST_BYTES
        && list_frames(request).all(|frame| match FrontendMessage::decode(frame) {
            Ok(FrontendMessage::Query(text)) => is_boundary_text(text),
            Ok(FrontendMessage::Parse(parse)) => {
                parsed_name = Some(parse.name);
                is_boundary_text(parse.text)
            }
            Ok(FrontendMessage::Bind(bind)) => {
                bind.parameter_count == 0
                    && (parsed_name == Some(bind.statement)
                        || session.has_prepared_text(bind.statement, is_boundary_text))
            }
            Ok(FrontendMessage::Describe(_) | FrontendMessage::Execute { .. }) => true,
            message => matches!(message, Ok(FrontendMessage::Sync | FrontendMessage::Flush)),
        })
}

fn is_boundary_text(text: &str) -> bool {
    let is_boundary = |keyword: &str| {
        BOUNDARY_KEYWORDS.iter().any(|candidate| keyword.eq_ignore_ascii_case(candidate))
    };
    text.split(';')
        .filter_map(|statement| statement.split_ascii_whitespace().next())
        .all(is_boundary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_statements_that_need_no_database_have_priority() {
        for text in ["begin", "BEGIN; SET LOCAL statement_timeout = 700;", "COMMIT", "", " ;"] {
            assert!(is_boundary_text(text), "{text}");
        }
        for text in ["SELECT 1", "BEGIN; UPDATE items SET count = 1", "SET a.b = 1; TABLE items"] {
            assert!(!is_boundary_text(text), "{text}");
        }
    }
}
