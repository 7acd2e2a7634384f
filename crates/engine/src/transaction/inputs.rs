//! What one run obtains from outside its snapshot, recorded so that a replay obtains the same.
//!
//! Each original run has its own inputs, so nothing that a discarded run obtained is used again.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};

use celldb_protocol::Lsn;
use celldb_sql::{AdvisoryRequest, CursorPosition, SessionSignal, SettingDescription};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::skipped_rows::SkippedRows;
use super::{check_writable, create_serialization_error};
use crate::SessionContext;
use crate::header::Position;
use crate::memory::MemoryCharge;

/// Identifies a call that is not deterministic, or whose effect must not be repeated.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Call {
    GetClockTime,
    GetSetting { name: String },
    DescribeSettings,
    SetSetting { name: String, value: Option<String>, is_local: bool },
    AdvanceSequence { id: u32 },
    SetSequence { id: u32, value: i64, is_called: bool },
    GetSequenceState { id: u32 },
    GetSessionSequenceValue { id: u32 },
    GetLastSequenceId,
    Advisory(AdvisoryRequest),
    ListSessions,
    ListLocks,
    ListBlockingSessions { process_id: i32 },
    SignalSession { process_id: i32, signal: SessionSignal },
    MeasureSize { root_page: Option<u32> },
}

impl Call {
    fn get_heap_size(&self) -> usize {
        match self {
            Self::GetSetting { name } => name.len(),
            Self::SetSetting { name, value, .. } => name.len() + value.get_heap_size(),
            _ => 0,
        }
    }
}

/// The result of a [`Call`].
pub(super) trait Reply: Any + Clone {
    fn get_heap_size(&self) -> usize {
        0
    }
}

impl Reply for () {}
impl Reply for bool {}
impl Reply for i64 {}
impl Reply for Option<i64> {}
impl Reply for Option<u32> {}
impl Reply for Position {}

impl Reply for Option<String> {
    fn get_heap_size(&self) -> usize {
        self.as_ref().map_or(0, String::len)
    }
}

impl Reply for (String, AmbientSettings) {
    fn get_heap_size(&self) -> usize {
        self.0.len()
    }
}

impl Reply for Vec<SettingDescription> {
    fn get_heap_size(&self) -> usize {
        self.iter().map(|setting| size_of_val(setting) + setting.value.len()).sum()
    }
}

/// The settings that are read too often to record each call.
#[derive(Clone)]
pub(super) struct AmbientSettings {
    pub time_zone: TimeZone,
}

impl AmbientSettings {
    pub fn from_context(context: &dyn SessionContext) -> Self {
        Self { time_zone: context.get_time_zone() }
    }
}

#[derive(Default)]
struct Recording {
    /// Each with its `SqlResult<impl Reply>`.
    calls: Vec<(Call, Box<dyn Any>)>,
    size: usize,
    next_index: usize,
    /// Whether the last run has made calls that are not the recorded ones.
    has_diverged: bool,
}

pub(super) struct Inputs {
    pub statement_time: Cell<Timestamp>,
    /// Until then, `statement_time` moves with the snapshot.
    pub is_statement_time_fixed: Cell<bool>,
    /// The snapshot on which the original run has begun.
    pub snapshot_lsn: Lsn,
    /// Orders that beginning among the writes of other transactions.
    pub start_position: i64,
    /// Whether there was a newer version then.
    pub is_behind_head: bool,
    pub settings: AmbientSettings,
    is_read_only: bool,
    /// The number of rows after which a query stops.
    pub fetch_limit: u64,
    pub cursor_position: Option<CursorPosition>,
    pub skipped_rows: SkippedRows,
    /// Whether a query with `SKIP LOCKED` may have run out of rows in the original run.
    pub has_exhausted_claim: Cell<bool>,
    /// The error with which the client's sink has refused a row, and the index of that row.
    pub sink_failure: RefCell<Option<(u64, SqlError)>>,
    /// Whether an exception handler has released locks of the original run.
    pub has_undone_locks: Cell<bool>,
    random_seed: OnceCell<[u8; 32]>,
    recording: RefCell<Recording>,
}

impl Inputs {
    pub fn new(
        statement_time: Timestamp,
        snapshot_lsn: Lsn,
        start_position: i64,
        context: &dyn SessionContext,
        is_read_only: bool,
    ) -> Self {
        Self {
            statement_time: Cell::new(statement_time),
            is_statement_time_fixed: Cell::new(false),
            snapshot_lsn,
            start_position,
            is_behind_head: false,
            settings: AmbientSettings::from_context(context),
            is_read_only,
            fetch_limit: u64::MAX,
            cursor_position: None,
            skipped_rows: SkippedRows::default(),
            has_exhausted_claim: Cell::new(false),
            sink_failure: RefCell::default(),
            has_undone_locks: Cell::new(false),
            random_seed: OnceCell::new(),
            recording: RefCell::default(),
        }
    }

    /// Returns a cryptographic generator that yields the same bytes in each run.
    pub fn create_random_generator(&self) -> StdRng {
        StdRng::from_seed(*self.random_seed.get_or_init(rand::random))
    }

    /// Fails if the transaction was read-only during the original run.
    pub fn check_writable(&self, command: &str) -> SqlResult<()> {
        check_writable(self.is_read_only, command)
    }

    /// Prepares for a replay.
    pub fn rewind(&self) {
        let recording = &mut *self.recording.borrow_mut();
        (recording.next_index, recording.has_diverged) = (0, false);
        self.skipped_rows.rewind();
    }

    /// Appends one call. If the recording exceeds `max_size` bytes or `charge` fails, it is dropped,
    /// and the statement cannot be replayed.
    pub fn record_call<T: Reply>(
        &self,
        call: Call,
        reply: SqlResult<T>,
        max_size: usize,
        charge: &MemoryCharge,
    ) {
        let recording = &mut *self.recording.borrow_mut();
        if recording.has_diverged {
            return;
        }
        let get_error_size = |error: &SqlError| {
            error.message.len() + error.detail.get_heap_size() + error.hint.get_heap_size()
        };
        let reply_size =
            size_of_val(&reply) + reply.as_ref().map_or_else(get_error_size, T::get_heap_size);
        recording.size += size_of::<(Call, Box<dyn Any>)>() + call.get_heap_size() + reply_size;
        if recording.size > max_size || charge.resize(recording.size).is_err() {
            *recording = Recording { has_diverged: true, ..Recording::default() };
            // A smaller size is never refused.
            let _ = charge.resize(0);
            return;
        }
        recording.calls.push((call, Box::new(reply)));
        recording.next_index += 1;
    }

    /// Returns the recorded reply. Fails unless `call` is the next recorded call.
    pub fn replay_call<T: Reply>(&self, call: &Call) -> SqlResult<T> {
        let Recording { calls, next_index, has_diverged, .. } = &mut *self.recording.borrow_mut();
        let recorded = calls.get(*next_index).filter(|(recorded, _)| recorded == call);
        let Some(reply) = recorded.and_then(|(_, reply)| reply.downcast_ref::<SqlResult<T>>())
        else {
            *has_diverged = true;
            return Err(create_serialization_error());
        };
        *next_index += 1;
        reply.clone()
    }

    /// Returns whether the last run has made exactly the recorded calls.
    pub fn is_exact(&self) -> bool {
        let recording = self.recording.borrow();
        !recording.has_diverged && recording.next_index == recording.calls.len()
    }

    pub fn get_size(&self) -> usize {
        self.recording.borrow().size + self.skipped_rows.get_size()
    }
}
