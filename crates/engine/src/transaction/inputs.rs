//! What a statement obtains from outside its snapshot, recorded so that a replay obtains the same.

use celldb_sql::{AdvisoryRequest, RaiseLevel, RowId};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp};
use rustc_hash::FxHashSet;

use super::create_serialization_error;
use crate::SessionContext;

/// The session drops any further notices of one statement too.
const MAX_NOTICE_COUNT: usize = 1000;

/// Identifies a call that is not deterministic, or whose effect must not be repeated.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Call {
    GetClockTime,
    FillRandom { length: usize },
    GetSetting { name: String },
    SetSetting { name: String, value: Option<String> },
    AdvanceSequence { id: u32 },
    SetSequence { id: u32, value: i64, is_called: bool },
    GetSequenceState { id: u32 },
    GetSessionSequenceValue { id: Option<u32> },
    Advisory(AdvisoryRequest),
}

/// The result of a [`Call`]. Each call uses the fields that it needs.
#[derive(Clone, Debug, Default)]
pub(super) struct Reply {
    pub integer: i64,
    pub flag: bool,
    pub bytes: Box<[u8]>,
}

impl Reply {
    pub fn from_integer(integer: i64) -> Self {
        Self { integer, ..Self::default() }
    }

    pub fn from_text(text: Option<String>) -> Self {
        Self {
            flag: text.is_some(),
            bytes: text.unwrap_or_default().into_bytes().into(),
            integer: 0,
        }
    }

    pub fn into_text(self) -> Option<String> {
        self.flag.then(|| String::from_utf8_lossy(&self.bytes).into_owned())
    }
}

/// The approximate memory of one recorded call.
pub(super) const CALL_SIZE: usize = size_of::<(Call, SqlResult<Reply>)>() + 32;

/// A message for the client, with its level if it comes from `RAISE`.
type Notice = (Option<RaiseLevel>, SqlError);

pub(super) struct Inputs {
    pub statement_time: Timestamp,
    pub time_zone: TimeZone,
    /// The rows that `SKIP LOCKED` did not skip. A replay skips all others.
    pub unskipped_rows: FxHashSet<RowId>,
    /// The number of rows after which a query stops.
    pub fetch_limit: u64,
    /// Whether the rows go to the client as they are produced, so that the statement cannot run again.
    pub is_streamed: bool,
    /// The notices of the current run. The client receives only those of the final one.
    notices: Vec<Notice>,
    calls: Vec<(Call, SqlResult<Reply>)>,
    next_index: usize,
    /// Whether the last run has made calls that are not the recorded ones.
    has_diverged: bool,
}

impl Inputs {
    pub fn new(statement_time: Timestamp, time_zone: TimeZone) -> Self {
        let (unskipped_rows, calls) = Default::default();
        Self {
            statement_time,
            time_zone,
            unskipped_rows,
            fetch_limit: u64::MAX,
            is_streamed: false,
            notices: Vec::new(),
            calls,
            next_index: 0,
            has_diverged: false,
        }
    }

    /// Prepares for another run of the statement.
    pub fn rewind(&mut self) {
        self.next_index = 0;
        self.has_diverged = false;
        self.notices.clear();
    }

    pub fn add_notice(&mut self, notice: Notice) {
        if self.notices.len() < MAX_NOTICE_COUNT {
            self.notices.push(notice);
        }
    }

    pub fn send_notices(&mut self, context: &dyn SessionContext) {
        for notice in std::mem::take(&mut self.notices) {
            match notice {
                (Some(level), message) => context.send_raised(level, message),
                (None, notice) => context.send_notice(notice),
            }
        }
    }

    /// Returns the recorded reply, if `call` is the next recorded call.
    pub fn find_reply(&mut self, call: &Call) -> Option<SqlResult<Reply>> {
        let (_, reply) =
            self.calls.get(self.next_index).filter(|(recorded, _)| recorded == call)?;
        self.next_index += 1;
        Some(reply.clone())
    }

    /// Replaces the rest of the recording with one call, unless it already has `max_call_count`.
    pub fn record_call(&mut self, call: Call, reply: SqlResult<Reply>, max_call_count: usize) {
        self.discard_unused_calls();
        if self.calls.len() < max_call_count {
            self.calls.push((call, reply));
            self.next_index += 1;
        } else {
            self.has_diverged = true;
        }
    }

    /// Rejects a call that a replay makes but the original run did not.
    pub fn reject_call(&mut self) -> SqlResult<Reply> {
        self.has_diverged = true;
        Err(create_serialization_error())
    }

    pub fn discard_unused_calls(&mut self) {
        self.calls.truncate(self.next_index);
    }

    /// Returns whether the last run has made exactly the recorded calls.
    pub fn is_exact(&self) -> bool {
        !self.has_diverged && self.next_index == self.calls.len()
    }

    pub fn get_size(&self) -> usize {
        self.calls.len() * CALL_SIZE + self.unskipped_rows.len() * size_of::<RowId>()
    }
}
