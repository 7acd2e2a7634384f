//! The interface through which a statement sees the sessions and the locks of its database.

use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_types::{SqlResult, Timestamp};

use crate::{LockStatus, LockedObject};

/// A row of `pg_stat_activity`.
#[derive(Clone, Debug)]
pub struct SessionActivity {
    pub process_id: i32,
    pub user: SessionUser,
    pub application_name: String,
    pub start_time: Timestamp,
    pub transaction_start_time: Option<Timestamp>,
    pub query_start_time: Option<Timestamp>,
    pub state_change_time: Timestamp,
    pub state: ActivityState,
    /// The start of the running statement, or of the last one.
    pub query: String,
    pub awaited_lock: Option<LockedObject>,
    /// The replication slot of a stream that has not reached the present owner yet.
    pub slot_name: Option<String>,
}

/// The role with which a session has logged in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionUser {
    Id(Oid),
    /// A gateway of an earlier release reports only the name at the login.
    Name(String),
}

impl SessionUser {
    /// `owner_name` is that of the database's owner.
    pub fn find_role_id(&self, catalog: &Catalog, owner_name: &str) -> Option<Oid> {
        match self {
            Self::Id(id) => Some(*id),
            Self::Name(name) => catalog.find_named_role(name, owner_name).map(|role| role.id),
        }
    }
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
///
/// A `catalog` is that of the running code, whose current role needs the privilege.
pub trait ActivityHost {
    fn get_feed_host(&self) -> SqlResult<&dyn crate::FeedHost> {
        Err(celldb_sql_types::SqlError::unsupported("the change feed of a database without a log"))
    }
    fn list_sessions(&self, catalog: &Catalog) -> SqlResult<Vec<SessionActivity>>;
    fn describe_usage(&self) -> crate::DatabaseUsage;
    /// Returns the inserted, updated and deleted rows of a table.
    fn get_row_counts(&self, table_id: u32) -> [u64; 3];
    fn list_statements(&self, catalog: &Catalog) -> Vec<crate::StatementUsage>;
    fn reset_statements(&self, catalog: &Catalog) -> SqlResult<()>;
    fn list_locks(&self) -> SqlResult<Vec<LockStatus>>;
    /// Returns the sessions for whose locks or earlier requests the session `process_id` waits.
    fn list_blocking_sessions(&self, process_id: i32) -> SqlResult<Vec<i32>>;
    /// Returns whether the database has the session `process_id`.
    fn signal_session(
        &self,
        process_id: i32,
        signal: SessionSignal,
        catalog: &Catalog,
    ) -> SqlResult<bool>;
}
