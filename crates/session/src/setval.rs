//! Keeps a retry from repeating `setval`, which takes effect before its transaction commits.
//!
//! Other sessions may have drawn values since the first call, and would draw them again.

use std::cell::Cell;

use celldb_engine::Database;
use celldb_protocol::Lsn;
use celldb_protocol::session::{Phase, Progress, RequestPoint, SessionKey};
use celldb_sql_types::{SqlError, SqlResult};

use crate::session::create_takeover_error;

pub struct SetvalGuard {
    /// The running statement.
    point: Cell<RequestPoint>,
    /// The last position at which an earlier attempt of the request may have called `setval`.
    reached_position: Cell<Option<u64>>,
    /// Whether the open transaction has called `setval`, and so needs a receipt.
    pub has_call: Cell<bool>,
}

impl SetvalGuard {
    pub fn new(session: SessionKey, lsn_offset: u64) -> Self {
        Self {
            point: Cell::new(RequestPoint { session, sequence: 0, position: 0, lsn_offset }),
            reached_position: Cell::new(None),
            has_call: Cell::new(false),
        }
    }

    pub fn begin_request(&self, sequence: u64) {
        self.point.update(|point| RequestPoint { sequence, ..point });
        self.reached_position.set(None);
    }

    /// Looks up the calls of earlier attempts of the request. `database` must be loaded.
    pub fn begin_retry(&self, database: &Database, sent_after: Lsn) {
        self.reached_position.set(database.find_setval_position(self.point.get(), sent_after));
    }

    /// Returns whether an earlier attempt of the request may have called `setval`.
    pub fn has_earlier_call(&self) -> bool {
        self.reached_position.get().is_some()
    }

    pub fn record_progress(&self, progress: &Progress) {
        let statement_index = match progress.phase {
            Phase::Query { statement_index } => statement_index,
            _ => 0,
        };
        let position = u64::from(progress.message_offset) << 32 | u64::from(statement_index);
        self.point.update(|point| RequestPoint { position, ..point });
    }

    /// Returns the [`RequestPoint::position`] of the running statement.
    pub fn get_position(&self) -> u64 {
        self.point.get().position
    }

    /// Returns the point that the engine logs with the call.
    pub fn admit_call(&self) -> SqlResult<RequestPoint> {
        let point = self.point.get();
        if Some(point.position) <= self.reached_position.get() {
            return Err(create_repeated_setval_error());
        }
        self.has_call.set(true);
        Ok(point)
    }
}

pub fn create_repeated_setval_error() -> SqlError {
    create_takeover_error()
        .with_detail("Its call of setval may have taken effect, and is not repeated.")
}
