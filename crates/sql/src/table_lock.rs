//! The interface through which a statement locks tables.

pub use celldb_sql_parser::ast::LockMode as TableLockMode;
use celldb_sql_types::SqlResult;

use crate::catalog::Oid;
use crate::{RowProbe, TableScan, TableWrite};

/// A lock on a table, a view or a sequence. The modes conflict as they do in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableLock {
    pub table_id: Oid,
    pub mode: TableLockMode,
}

/// The part of a [`Host`](crate::Host) that protects whole tables. Any method may block.
pub trait TableHost {
    /// Precedes each execution of a query or a modification, nested ones included. The mode is
    /// `AccessShare` for a table that it reads, `RowShare` if it locks rows there, and
    /// `RowExclusive` if it writes them.
    ///
    /// `is_self_contained` says that no function runs it, and that it runs no function or trigger,
    /// so that no other execution must see the same version of the tables.
    fn open_tables(&self, tables: &[TableLock], is_self_contained: bool) -> SqlResult<()>;

    /// Follows [`open_tables`](Self::open_tables) for each modification of the execution.
    fn record_write(&self, _write: &TableWrite) {}

    /// Follows [`open_tables`](Self::open_tables) for each scan of the execution.
    fn record_scan(&self, _scan: &TableScan, _probe: &mut RowProbe) -> SqlResult<()> {
        Ok(())
    }

    /// Precedes an execution with `SKIP LOCKED`. If it locks `row_limit` different rows that way, it
    /// has stopped at its `LIMIT`. The executions that it starts end before it.
    fn begin_claim(&self, _row_limit: Option<u64>) {}

    /// Follows that execution, also after an error.
    fn end_claim(&self) {}

    /// Implements `LOCK TABLE`. Returns whether the lock is held, which it is if `should_wait`.
    fn lock_table_explicitly(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool>;

    /// Precedes each statement that may change the catalog.
    fn begin_definition(&self) -> SqlResult<()>;

    /// Locks a table whose definition or pages such a statement changes.
    fn lock_table(&self, lock: TableLock) -> SqlResult<()>;

    /// Excludes all other writers, before such a statement changes what any of them may use.
    fn lock_database(&self) -> SqlResult<()>;

    /// Runs `build` while other transactions keep writing the table `table_id`.
    fn build_concurrently(&self, table_id: Oid, build: &mut dyn IndexBuild) -> SqlResult<()>;
}

/// The steps of a concurrent index build. Each reads the table in the host's current snapshot.
pub trait IndexBuild {
    /// Creates the index with the entries of all rows.
    fn create_index(&mut self) -> SqlResult<()>;
    /// Reads the pages that the other steps need for a row, and changes nothing.
    fn visit_row(&self, rowid: i64) -> SqlResult<()>;
    /// Removes the entry of a row, which need not exist.
    fn remove_row(&self, rowid: i64) -> SqlResult<()>;
    /// Adds the entry of a row, which need not exist.
    fn add_row(&self, rowid: i64) -> SqlResult<()>;
}
