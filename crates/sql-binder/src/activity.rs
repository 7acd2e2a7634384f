//! The interface through which a statement sees the sessions and the locks of its database.

use celldb_sql_types::{SqlResult, Timestamp};

use crate::{LockStatus, LockedObject};

/// A row of `pg_stat_activity`.
#[derive(Clone, Debug)]
pub struct SessionActivity {
    pub process_id: i32,
    pub user_name: String,
    pub application_name: String,
    pub start_time: Timestamp,
    pub transaction_start_time: Option<Timestamp>,
    pub query_start_time: Option<Timestamp>,
    pub state_change_time: Timestamp,
    pub state: ActivityState,
    /// The start of the running statement, or of the last one.
    pub query: String,
    pub awaited_lock: Option<LockedObject>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivityState {
    Active,
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionSignal {
    Cancel,
    Terminate,
}

/// It covers only the statement's own database.
pub trait ActivityHost {
    fn get_feed_host(&self) -> SqlResult<&dyn crate::FeedHost> {
        Err(celldb_sql_types::SqlError::unsupported("the change feed of a database without a log"))
    }
    fn list_sessions(&self) -> SqlResult<Vec<SessionActivity>>;
    fn describe_usage(&self) -> crate::DatabaseUsage;
    /// Returns the inserted, updated and deleted rows of a table.
    fn get_row_counts(&self, table_id: u32) -> [u64; 3];
    fn list_statements(&self) -> Vec<crate::StatementUsage>;
    fn reset_statements(&self) -> SqlResult<()>;
    fn list_locks(&self) -> SqlResult<Vec<LockStatus>>;
    /// Returns the sessions for whose locks or earlier requests the session `process_id` waits.
    fn list_blocking_sessions(&self, process_id: i32) -> SqlResult<Vec<i32>>;
    /// Returns whether the database has the session `process_id`.
    fn signal_session(&self, process_id: i32, signal: SessionSignal) -> SqlResult<bool>;
}
