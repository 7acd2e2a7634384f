//! The interface through which statements read and write rows.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlError, SqlResult, SqlState, Term, Type, Value};

use crate::{
    CarriedColumn, CatalogRead, ColumnSet, Command, Cursor, Definitions, KeyRange, LockMode,
    RangeEstimate, Row, RowId, Savepoint, SchemaChange, TableId, TableLockMode, TableSchema,
    WaitPolicy,
};

/// One transaction, as its statements see it.
///
/// Any method may block, and functions and triggers may call any of them between two calls of their
/// statement. An error for which [`is_restart`] holds must pass all exception handlers.
/// `context` supplies the ranks of enum labels, and is passed on to the callbacks.
pub trait RowStore {
    /// Starts a query or a modification, after it has locked `tables`. The command sees the writes
    /// that precede this call, and no later one.
    fn begin_command(
        &self,
        kind: CommandKind,
        tables: &[TableLock],
        context: &dyn Context,
    ) -> SqlResult<Command>;

    /// Locks the `tables` that a query of a stable function reads under its caller's `command`.
    fn join_command(&self, command: &Command, tables: &[TableLock]) -> SqlResult<()>;

    /// Returns whether reads are validated. If not, [`open_cursor`](Self::open_cursor) needs no filter.
    fn records_reads(&self) -> bool;

    /// Records that a statement depends on the definitions of the catalog objects `ids`.
    fn record_used_objects(&self, ids: &[u32]);

    /// Records a query of the system catalogs. It calls `create_read` only if reads are validated.
    fn record_catalog_read(&self, create_read: &dyn Fn() -> CatalogRead);

    /// Follows an error that may depend on any object or on its absence: one in binding or planning
    /// a statement, in converting a parameter, or in finding the label of an enum.
    fn record_failed_binding(&self);

    /// Returns the catalog of the newest commit, or `None` if the transaction's cannot precede it.
    fn find_newest_definitions(&self) -> SqlResult<Option<Definitions>>;

    /// Fails with a restart if the next attempt of the statement can have a newer catalog.
    fn request_newer_catalog(&self) -> SqlResult<()>;

    /// Returns a cursor that sees what `command` sees, for as long as it exists.
    ///
    /// The cursor does not apply `filter`. The caller promises that a row which fails it has no effect
    /// on the statement, so that a concurrent change of such a row is no conflict.
    fn open_cursor(
        &self,
        command: &Command,
        scan: &Arc<ScanSpec>,
        filter: Option<Rc<dyn RowFilter>>,
    ) -> SqlResult<Cursor>;

    /// Estimates the entries in `range`. This is not a read, and needs no command.
    fn estimate_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: KeyRange<&[Value]>,
        context: &dyn Context,
    ) -> SqlResult<RangeEstimate>;

    /// Returns the first `row_count` stored rows of a range, for statistics. This is not a read.
    fn peek_rows(
        &self,
        scan: &Arc<ScanSpec>,
        range: KeyRange<&[Value]>,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>>;

    /// Returns up to `row_count` evenly spaced rows, for statistics. This is not a read either.
    fn sample_rows(
        &self,
        table: &TableSchema,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>>;

    /// Locks a row that a cursor of `command` has returned, and fetches its newest version.
    fn lock_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        request: RowLockRequest,
        context: &dyn Context,
    ) -> SqlResult<LockOutcome>;

    /// Returns `None` unless the transaction has written the row since `command` began, and then
    /// whether the first such write is that of the command itself.
    fn find_later_write(&self, command: &Command, table_id: TableId, row_id: RowId)
    -> Option<bool>;

    /// Reports that a `SKIP LOCKED` query of `command` on `table_id` has stopped at its `LIMIT`. See
    /// [`Cursor::set_skips_locked_rows`].
    fn record_limit_reached(&self, command: &Command, table_id: TableId);

    /// Locks and checks the unique keys of `row`, and inserts it unless one is taken.
    fn insert_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row: &Row,
        context: &dyn Context,
    ) -> SqlResult<WriteOutcome>;

    /// Replaces a row, unless a changed unique key is taken. `old_row` must be its newest version, so
    /// the caller locks it again after a `BEFORE` trigger. The lock is strengthened as needed.
    fn update_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: &LockedRow,
        new_row: &Row,
        context: &dyn Context,
    ) -> SqlResult<WriteOutcome>;

    /// Deletes a row. `old_row` is as for [`update_row`](Self::update_row).
    fn delete_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: &LockedRow,
        context: &dyn Context,
    ) -> SqlResult<()>;

    /// Precedes the deletion of a row that moves to another partition. A concurrent statement that has
    /// found the row and cannot restart then fails with 40001, instead of skipping it.
    fn record_partition_move(&self, table_id: TableId, row_id: RowId);

    /// Implements the test of `ON CONFLICT`: locks the key that `row` has in the unique index
    /// `arbiter`, and looks it up in the newest state. `DO UPDATE` passes a `request` for that row.
    fn find_conflict(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        arbiter: AccessPath,
        row: &[Value],
        request: Option<RowLockRequest>,
        context: &dyn Context,
    ) -> SqlResult<Option<KeyConflict>>;

    /// Returns a row that conflicts with a new one, once no other transaction is changing it. If there
    /// is none, no other transaction can write one until this one ends.
    fn check_exclusion(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        check: ExclusionCheck<'_>,
        context: &dyn Context,
    ) -> SqlResult<Option<RowId>>;

    /// Applies `increment` to a row without reading the assigned columns. A cursor of `command` that
    /// uses only the key columns has returned `row_id`. Returns whether the row still has that key.
    ///
    /// With [`CommandKind::SharedIncrement`], it may be applied as late as the commit.
    fn increment_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        increment: Rc<dyn Increment>,
        context: &dyn Context,
    ) -> SqlResult<bool>;

    /// Adds a change other than that of a row to the change feed. A rollback undoes it.
    fn capture_change(&self, change: crate::CapturedChange);

    /// Marks the current writes and locks. Dropping the result releases the savepoint.
    fn create_savepoint(&self) -> SqlResult<Savepoint>;

    /// Undoes the writes and schema changes since `savepoint`, and releases the locks. The commands,
    /// cursors and savepoints that were created since then must not be used again.
    fn roll_back_to(&self, savepoint: &Savepoint) -> SqlResult<()>;

    /// Takes a lock for DDL or `LOCK TABLE`. Returns whether it is held, which it is if `should_wait`.
    fn lock_table(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool>;

    /// Precedes each statement that changes the catalog, and takes its first `table_locks`. With
    /// `is_temporary`, it changes only temporary objects, and stops no writer of another table.
    fn begin_definition(&self, table_locks: &[TableLock], is_temporary: bool) -> SqlResult<()>;

    /// Excludes all other writers, before DDL changes an object that any of them may use.
    fn lock_database(&self) -> SqlResult<()>;

    /// Follows a change of an object that any writer may use, but on which no stored value depends.
    /// Only the commit stops the other writers, and briefly.
    fn record_code_change(&self);

    /// Changes the stored trees. Earlier commands keep seeing the previous ones, so a table is
    /// rewritten by opening a cursor, dropping and creating the table, and inserting the rows.
    fn change_schema(&self, change: SchemaChange<'_>, context: &dyn Context) -> SqlResult<()>;

    /// Locks the database, and converts the transaction's writes to their stored form. It must precede
    /// the renaming of an enum label, because a buffered row has the label and a stored one the rank.
    fn flush_all_writes(&self, context: &dyn Context) -> SqlResult<()>;

    /// Creates `index` without stopping the writers of its table. `load_entries` must load the entries
    /// of the rows that a new command sees. Either returns `false` if a unique key is taken. It must
    /// follow [`begin_definition`](Self::begin_definition), in a transaction without writes.
    fn build_index_concurrently(
        &self,
        index: NewIndex<'_>,
        load_entries: &dyn Fn() -> SqlResult<bool>,
        context: &dyn Context,
    ) -> SqlResult<bool>;

    /// Adds the entry of an existing row to an index that [`SchemaChange::CreateIndex`] has created.
    /// It is fastest in the order of the keys. Returns `false` if a unique key is taken.
    fn load_index_entry(
        &self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    /// A query or an `INSERT` that locks no existing row.
    Plain,
    /// An `INSERT` that reads no stored row and locks no key: its table has no unique key, foreign key
    /// or trigger. It uses no other table.
    Append,
    /// A command that may lock, update or delete existing rows.
    Locking,
    /// An increment for which no `CHECK` can fail.
    SharedIncrement,
    /// The check or the action of a foreign key. It sees the newest commit at every isolation level.
    Constraint,
    /// A scan by DDL of a table that it has locked. It sees the newest commit, and is not validated.
    Definition,
}

impl CommandKind {
    /// Such a command cannot observe the rows of earlier increments, so it needs no exclusive lock.
    pub(crate) fn keeps_increments_shared(self) -> bool {
        matches!(self, Self::Append | Self::SharedIncrement)
    }
}

/// A command needs `AccessShare` to read a table, `RowShare` to lock rows, and `RowExclusive` to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableLock {
    pub table_id: TableId,
    pub mode: TableLockMode,
}

/// The fields of [`SchemaChange::CreateIndex`].
#[derive(Clone, Copy, Debug)]
pub struct NewIndex<'a> {
    pub table: &'a TableSchema,
    pub index_number: usize,
    pub carried_columns: &'a [CarriedColumn],
}

/// The test of one new row against an exclusion constraint.
#[derive(Clone, Copy)]
pub struct ExclusionCheck<'a> {
    pub index_number: usize,
    /// The row's leading keys, which a conflicting row has too.
    pub prefix: &'a [Value],
    /// Looks for a conflicting row with a new command of [`CommandKind::Constraint`].
    pub search_row: &'a dyn Fn() -> SqlResult<Option<ConflictingRows>>,
    /// Whether a conflict skips the row, instead of failing the statement.
    pub is_arbiter: bool,
}

/// Two rows that violate an exclusion constraint.
#[derive(Clone, Copy)]
pub struct ConflictingRows {
    pub row_id: RowId,
    /// `None` if the tested row is not stored yet. Otherwise it may be an older row with the same key.
    pub tested_row_id: Option<RowId>,
}

/// A tree of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AccessPath {
    /// The table itself. Its key is one `Value::Int`, the [`RowId`].
    Table,
    /// An index number.
    Index(usize),
}

/// The part of a scan that is the same for all executions of a plan.
#[derive(Clone, Debug)]
pub struct ScanSpec {
    pub table: Arc<TableSchema>,
    pub path: AccessPath,
    /// The columns to decode, in ascending order of `column_index`. They count as read.
    pub columns: Vec<ScanColumn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanColumn {
    pub column_index: usize,
    /// The index of the value in the output of [`Cursor::fetch_row`].
    pub output_index: usize,
}

/// An immutable condition on one table, with the parameter values of one execution.
pub trait RowFilter {
    /// `row` is a whole row. An error counts as a match.
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool>;

    /// Like [`matches_row`](Self::matches_row), for a new row version that a `SKIP LOCKED` scan has missed.
    fn matches_late_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.matches_row(row, context)
    }

    /// Returns equalities that each matching row satisfies.
    fn list_equalities(&self) -> Vec<ColumnEquality<'_>> {
        Vec::new()
    }

    /// Returns the number of an inverted index, and groups of its terms. Each row that can affect the read
    /// has a term of each group.
    fn find_required_terms(&self) -> Option<(usize, &[Vec<Term>])> {
        None
    }

    /// Returns an equivalent filter that copies and sorts its operands once for all rows, if there is one.
    fn begin_series(&self) -> Option<Rc<dyn RowFilter + '_>> {
        None
    }
}

/// The condition that a column equals `value`, when both are compared as `data_type`.
pub struct ColumnEquality<'a> {
    pub column_index: usize,
    pub data_type: Type,
    pub value: &'a Value,
}

/// The assignments of an increment, with their operands already evaluated.
pub trait Increment {
    /// Returns the columns of the unique key that identifies the row.
    fn get_key_columns(&self) -> ColumnSet;

    /// Returns the columns on which the success of [`apply_to_row`](Self::apply_to_row) depends.
    fn get_used_columns(&self) -> ColumnSet {
        ColumnSet::ALL
    }

    /// Changes `row` and checks its constraints. It may be called several times, on different versions.
    fn apply_to_row(&self, row: &mut [Value], context: &dyn Context) -> SqlResult<()>;
}

#[derive(Clone, Debug)]
pub struct RowLockRequest {
    /// `NoKeyUpdate` for an `UPDATE`, `Delete` for a `DELETE`, and otherwise that of the `FOR` clause.
    pub mode: LockMode,
    pub wait_policy: WaitPolicy,
    /// All columns of the row that the command tests, returns or assigns, or that its constraints and
    /// triggers can read.
    pub used_columns: ColumnSet,
}

/// The newest version of a row on which the transaction holds a lock.
#[derive(Clone, Debug, PartialEq)]
pub struct LockedRow {
    pub row_id: RowId,
    pub values: Row,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LockOutcome {
    /// The used columns are as the command has seen them.
    Locked(LockedRow),
    /// Another transaction has changed a used column, and the caller must test its conditions again.
    /// This occurs only at `READ COMMITTED`, in a statement that cannot restart.
    Changed(LockedRow),
    /// `SKIP LOCKED` skips the row, or it has been deleted under the conditions of `Changed`.
    Skipped,
    /// This transaction has updated or deleted the row since the command began: the command itself, or
    /// else a function or a trigger. This is PostgreSQL's `TM_SelfModified`.
    AlreadyModified { is_same_command: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum WriteOutcome {
    Written(RowId),
    /// Nothing was written, because another row has the key of this tree.
    Duplicate(AccessPath),
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyConflict {
    /// The row that has the key, if a lock was requested.
    pub locked_row: Option<LockedRow>,
}

const RESTART_MESSAGE: &str = "the statement must restart on a newer snapshot";

/// Returns the error that ends the current attempt of a top-level statement.
pub fn create_restart_error() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, RESTART_MESSAGE)
}

/// Returns whether `error` is that of [`create_restart_error`].
pub fn is_restart(error: &SqlError) -> bool {
    error.state == SqlState::SERIALIZATION_FAILURE && error.message == RESTART_MESSAGE
}
