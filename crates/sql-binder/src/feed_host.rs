//! The interface through which a statement reaches the change feed of its database.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{IdSnapshot, PgLsn, RowIterator, SqlResult};

/// A row of `pg_replication_slots`.
#[derive(Clone, Debug)]
pub struct SlotStatus {
    pub name: String,
    pub is_temporary: bool,
    /// The session that uses it.
    pub process_id: Option<i32>,
    pub confirmed_lsn: PgLsn,
    /// How much more it may retain, or `None` if it is lost.
    pub remaining_bytes: Option<i64>,
}

/// Selects whole transactions: those that end by `max_lsn`, up to the one that reaches `max_message_count`.
#[derive(Clone, Debug)]
pub struct ChangeRequest {
    pub slot_name: String,
    pub max_lsn: PgLsn,
    pub max_message_count: usize,
    pub options: Vec<(String, Option<String>)>,
    /// Whether the commit of the transaction moves the slot past the changes.
    pub should_consume: bool,
}

pub trait FeedHost {
    /// Must precede each use of a slot. `catalog` is that of the running statement.
    fn check_privilege(&self, catalog: &Catalog) -> SqlResult<()>;
    fn list_slots(&self) -> SqlResult<Vec<SlotStatus>>;
    fn read_feed_end(&self) -> SqlResult<PgLsn>;
    fn create_slot(&self, name: &str, plugin: &str, is_temporary: bool) -> SqlResult<PgLsn>;
    fn drop_slot(&self, name: &str) -> SqlResult<()>;
    fn advance_slot(&self, name: &str, lsn: PgLsn) -> SqlResult<PgLsn>;
    /// Returns the LSN, the transaction id and the data of each message.
    fn read_changes(&self, request: &ChangeRequest) -> SqlResult<RowIterator>;
    /// Implements `pg_current_snapshot`, without the database's offset of ids.
    fn describe_snapshot(&self) -> SqlResult<IdSnapshot>;
    /// Implements `pg_export_snapshot`.
    fn export_snapshot(&self) -> SqlResult<String>;
}
