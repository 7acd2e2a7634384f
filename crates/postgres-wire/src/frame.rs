//! Message framing, and the division of a client's byte stream into requests.

use celldb_sql_types::{SqlResult, sql_error};

/// The limit on one message in either direction.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// At this size, a request takes no further transaction.
const FULL_REQUEST_BYTES: usize = 256 << 10;
/// A request ends with the statement that reaches this size, even without a Sync. Its transaction
/// then spans requests, and cannot be retried.
const MAX_PIPELINE_BYTES: usize = 8 << 20;

/// The tags of one statement's messages, in order. Only a whole statement can be retried.
const STATEMENT_TAGS: [u8; 5] = *b"PBDES";

const HEADER_BYTES: usize = 5;

/// One message: a tag, a length and a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub tag: u8,
    pub body: &'a [u8],
}

impl Frame<'_> {
    pub fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }
}

/// Returns the first message of `input`, or `None` if it is incomplete.
pub fn split_frame(input: &[u8]) -> SqlResult<Option<Frame<'_>>> {
    let Some((&[tag, length @ ..], rest)) = input.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_be_bytes(length) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "message length {length} exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
        ));
    }
    let body_length = length.checked_sub(4);
    let body_length = body_length
        .ok_or_else(|| sql_error!(PROTOCOL_VIOLATION, "invalid message length {length}"))?;
    Ok(rest.get(..body_length).map(|body| Frame { tag, body }))
}

/// Iterates over the whole messages at the start of `data`.
pub fn list_frames(mut data: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let frame = split_frame(data).ok()??;
        data = &data[frame.get_encoded_length()..];
        Some(frame)
    })
}

/// Finds requests in a growing buffer and visits each message once.
///
/// A request is as many whole messages as possible, ending with one after which a client may wait
/// for an answer. A pipeline that a client writes at once is therefore one request.
#[derive(Debug, Default)]
pub struct RequestScanner {
    scanned_length: usize,
    request_length: usize,
    last_tag: u8,
    /// Whether the last statement came in an Execute message. A Sync or a Flush then follows CopyDone.
    is_extended: bool,
    is_terminated: bool,
    /// Whether the session is in a replication stream. A request then ends where the stream may end,
    /// because only the stream's input runs after the client has closed.
    pub is_streaming: bool,
}

impl RequestScanner {
    /// Returns the length of the request at the start of `input`, or `None` if there is none yet.
    /// The caller removes a returned request from `input` before the next call.
    pub fn take_request(&mut self, input: &[u8]) -> SqlResult<Option<usize>> {
        // An invalid message is reported only after the requests before it.
        if let Err(error) = self.scan_messages(input)
            && self.request_length == 0
        {
            return Err(error);
        }
        if self.request_length == 0 && self.is_full(input) {
            self.request_length = self.scanned_length;
        }
        let length = std::mem::take(&mut self.request_length);
        self.scanned_length -= length;
        Ok((length > 0).then_some(length))
    }

    /// Returns whether a Terminate message follows the requests.
    pub fn is_terminated(&self) -> bool {
        self.is_terminated
    }

    fn is_full(&self, input: &[u8]) -> bool {
        let max_length =
            if self.request_length > 0 { FULL_REQUEST_BYTES } else { MAX_PIPELINE_BYTES };
        if self.scanned_length < max_length {
            return false;
        }
        let find_index = |tag: &u8| STATEMENT_TAGS.iter().position(|other| other == tag);
        let is_new_statement = |tag| find_index(tag) <= find_index(&self.last_tag);
        self.request_length == self.scanned_length
            || input.get(self.scanned_length).is_some_and(is_new_statement)
    }

    fn scan_messages(&mut self, input: &[u8]) -> SqlResult<()> {
        while !self.is_terminated && !self.is_full(input) {
            let Some(frame) = split_frame(&input[self.scanned_length..])? else { break };
            let continues_stream = self.last_tag == b'd' && matches!(frame.tag, b'd' | b'c');
            if self.is_streaming && self.request_length > 0 && !continues_stream {
                break;
            }
            self.last_tag = frame.tag;
            self.is_extended = frame.tag == b'E' || (self.is_extended && frame.tag != b'Q');
            match frame.tag {
                b'X' => self.is_terminated = true,
                b'c' if self.is_extended => self.scanned_length += frame.get_encoded_length(),
                b'P' | b'B' | b'D' | b'E' | b'C' => {
                    self.scanned_length += frame.get_encoded_length()
                }
                b'S' | b'Q' | b'H' | b'F' | b'd' | b'c' | b'f' => {
                    self.scanned_length += frame.get_encoded_length();
                    self.request_length = self.scanned_length;
                }
                tag => {
                    return Err(sql_error!(
                        PROTOCOL_VIOLATION,
                        "invalid frontend message type {tag}"
                    ));
                }
            }
        }
        Ok(())
    }
}
