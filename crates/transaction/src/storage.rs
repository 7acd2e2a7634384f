//! The interface to stored rows. It knows nothing of locks, write sets or isolation.

use std::any::Any;
use std::cell::Cell;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Value};

use crate::{
    AccessPath, CapturedChange, ColumnSchema, Direction, FeedChanges, Key, KeyRange, Row, RowId,
    ScanSpec, SpilledChanges, TableId, TableSchema,
};

/// Identifies a commit. A later commit has a higher version.
pub type Version = u64;

/// One database, as one transaction reaches it.
pub trait Storage {
    /// Returns the version of the newest commit.
    fn get_head_version(&self) -> Version;

    /// Returns a version up to which no commit can be lost.
    fn get_durable_version(&self) -> Version {
        self.get_head_version()
    }

    /// Reports that a result of the transaction may depend on the commits up to `version`.
    fn record_dependency(&self, _version: Version) {}

    /// Returns the state after the newest commit.
    fn open_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>>;

    /// Returns the schema of a table in the newest commit, after a concurrent change of its indexes.
    fn get_newest_schema(&self, table_id: TableId) -> SqlResult<Arc<TableSchema>>;

    /// Returns the catalog of `state`, or `None` if this storage has only rows.
    fn load_definitions(&self, _state: &dyn Snapshot) -> SqlResult<Option<Definitions>> {
        Ok(None)
    }

    /// Returns the tables of `state` that share their topmost partitioned table with `table_id`, which
    /// is one of them.
    fn list_partition_tree(
        &self,
        _state: &dyn Snapshot,
        table_id: TableId,
    ) -> SqlResult<Vec<TableId>> {
        Ok(vec![table_id])
    }

    /// Returns a private copy of the newest commit, for DDL or a large transaction. The caller holds
    /// the maintenance lock, so a database has at most one.
    fn create_draft(&self) -> SqlResult<Box<dyn Draft>>;
}

/// A catalog, whose type only the [`Storage`] and the executor know.
pub type Definitions = Arc<dyn Any + Send + Sync>;

/// A query of the system catalogs, which the [`TransactionHost`](crate::TransactionHost) can repeat.
pub type CatalogRead = Rc<dyn RepeatableQuery>;

pub trait RepeatableQuery: Any {
    /// Returns `true` only if `other` is a query that has the same result in every catalog.
    fn is_duplicate(&self, other: &dyn Any) -> bool;
}

/// The parts of the catalog on which a transaction's results depend. A reader does not lock them.
pub struct UsedDefinitions {
    /// The objects that its statements name, and the tables behind their views.
    pub object_ids: Vec<u32>,
    /// Each with its used columns.
    pub tables: Vec<(TableId, Vec<ColumnSchema>)>,
    /// The tables whose constraints have accepted a write that was then undone.
    pub probed_table_ids: Vec<TableId>,
    pub code: UsedCode,
    /// Whether it began to write before a change of code. `code` omits what its writes run by
    /// themselves, such as constraints, defaults and the triggers that foreign key actions fire.
    pub has_earlier_writes: bool,
    /// `None` if a result may depend on any object.
    pub catalog_reads: Option<Vec<CatalogRead>>,
}

/// The kinds of objects of which a transaction may have used any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum UsedCode {
    #[default]
    None,
    Views,
    ViewsAndFunctions,
}

/// An immutable state of a database. Any method may block to fetch pages.
pub trait Snapshot: Any {
    /// Returns the version of the newest commit that it contains.
    fn get_version(&self) -> Version;

    fn open_cursor(self: Rc<Self>, scan: &Arc<ScanSpec>) -> SqlResult<Box<dyn StoredCursor>>;

    fn read_row(
        &self,
        table: &TableSchema,
        row_id: RowId,
        context: &dyn Context,
    ) -> SqlResult<Option<Row>>;

    /// Returns a row whose whole key in `path` equals `key`. Null equals null.
    fn find_key(
        &self,
        table: &TableSchema,
        path: AccessPath,
        key: &Key,
    ) -> SqlResult<Option<RowId>>;

    fn find_max_row_id(&self, table: &TableSchema) -> SqlResult<Option<RowId>>;

    fn estimate_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: &KeyRange<Key>,
    ) -> SqlResult<RangeEstimate>;

    /// Returns `row_count` evenly spaced rows, or all if there are fewer. It fetches them in one batch.
    fn sample_rows(
        &self,
        table: &TableSchema,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>>;

    /// Starts to fetch the pages that a later [`RowWriter::write_row`] of `change` needs.
    fn prefetch_write(&self, _table: &TableSchema, _change: &RowChange, _context: &dyn Context) {}
}

/// A position in one tree of a [`Snapshot`], which it keeps alive.
pub trait StoredCursor {
    /// Moves to the first entry of `range` in `direction`, and returns its row.
    fn seek(&mut self, range: &KeyRange<Key>, direction: Direction) -> SqlResult<Option<RowId>>;

    /// Moves to the next entry. `range` is that of the last `seek`. It is not called after a `None`.
    fn advance(&mut self, range: &KeyRange<Key>) -> SqlResult<Option<RowId>>;

    /// Returns the key of the current entry of an index, without carried columns and the row id.
    /// It must not block.
    fn read_key(&mut self) -> SqlResult<Key>;

    /// Decodes the [`ScanSpec::columns`] of the current row, from the table if the index lacks one.
    fn read_columns(&mut self, output: &mut [Value], context: &dyn Context) -> SqlResult<()>;

    /// Returns whether entries with equal keys are in ascending order of their row ids.
    fn has_row_id_order(&self) -> bool;

    /// Returns whether a read may have to fetch pages, so that prefetching is useful.
    fn may_block(&self) -> bool {
        false
    }

    /// Starts to fetch the pages that seeks of `ranges` need. The position does not change.
    fn prefetch_ranges(&mut self, _ranges: &[KeyRange<Key>]) -> SqlResult<()> {
        Ok(())
    }
}

/// The old and the new image of one row. An insert has no old image, and a delete has no new one.
#[derive(Clone, Debug, PartialEq)]
pub struct RowChange {
    pub row_id: RowId,
    pub old_row: Option<Row>,
    pub new_row: Option<Row>,
}

/// The changes of one transaction to one table, in ascending order of their row ids.
#[derive(Clone, Debug)]
pub struct TableChanges {
    pub table: Arc<TableSchema>,
    pub rows: Vec<RowChange>,
}

/// Makes the changes of one transaction the newest commit.
pub trait Committer {
    /// Precedes the validation of each attempt. It may block, and stop the other commits if this one
    /// is overtaken often.
    fn begin_attempt(&mut self) -> SqlResult<()> {
        Ok(())
    }

    /// Makes `changes` a part of the next attempt.
    fn set_feed_changes(&mut self, _changes: Option<Rc<RefCell<FeedChanges>>>) {}

    /// Commits `draft` and then `changes` on top of the newest commit, and returns the new version.
    ///
    /// It may block. It must then find `is_valid()` true, and not block again before it returns.
    /// Otherwise it returns `None`, and leaves the content of `draft` as it was.
    fn try_commit(
        &mut self,
        draft: Option<&mut dyn Draft>,
        changes: &[TableChanges],
        is_valid: &dyn Fn() -> bool,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>>;
}

pub trait RowWriter {
    /// Changes the table and all of its indexes. It checks no uniqueness: while the changes of one
    /// transaction are applied, two rows may have the same key.
    fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()>;
}

/// Uncommitted changes on top of a commit. No other transaction changes the tables that it changes.
pub trait Draft: RowWriter + Any {
    fn change_schema(&mut self, change: SchemaChange<'_>, context: &dyn Context) -> SqlResult<()>;

    /// See [`RowStore::load_index_entry`](crate::RowStore::load_index_entry).
    fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool>;

    /// Fetches together the pages that [`write_row`](RowWriter::write_row) needs for `changes`.
    fn prefetch_writes(
        &self,
        _table: &TableSchema,
        _changes: &[RowChange],
        _context: &dyn Context,
    ) -> SqlResult<()> {
        Ok(())
    }

    /// Stores `changes` after those of `spilled`. Returns `None` if no replication slot needs them.
    fn spill_changes(
        &mut self,
        _spilled: Option<SpilledChanges>,
        _changes: &[CapturedChange],
    ) -> SqlResult<Option<SpilledChanges>> {
        Ok(None)
    }

    /// Returns the current state, which later changes of the draft do not affect.
    fn create_snapshot(&mut self) -> SqlResult<Rc<dyn Snapshot>>;

    /// Discards the changes since `snapshot` was created by this draft, or all changes for `None`.
    /// The commit on which the draft lies may stay the same.
    fn restore_snapshot(&mut self, snapshot: Option<&Rc<dyn Snapshot>>) -> SqlResult<()>;

    /// Moves the changes on top of the newest commit.
    fn advance_to_head(&mut self) -> SqlResult<()>;
}

#[derive(Clone, Copy, Debug)]
pub enum SchemaChange<'a> {
    /// Creates an empty table, without its indexes.
    CreateTable(&'a TableSchema),
    /// Drops a table and its indexes.
    DropTable(TableId),
    /// Frees about `page_count` pages of a table that no catalog has any longer, and that only
    /// [`DropTable`](Self::DropTable) may use afterwards. `page_count` stays positive if few are left.
    ShrinkTable {
        table_id: TableId,
        page_count: &'a Cell<usize>,
    },
    /// Empties a table and its indexes.
    TruncateTable(TableId),
    /// Adds the last column of `table`, in which the existing rows have `value`.
    AddColumn {
        table: &'a TableSchema,
        value: &'a Value,
    },
    /// Drops a column that no index key or predicate uses. `table` still has it.
    DropColumn {
        table: &'a TableSchema,
        column_index: usize,
    },
    /// Creates an empty index, whose entries also hold `carried_columns`.
    CreateIndex {
        table: &'a TableSchema,
        index_number: usize,
        carried_columns: &'a [CarriedColumn],
    },
    /// Undoes [`Draft::load_index_entry`], during a concurrent build.
    UnloadIndexEntry {
        table: &'a TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &'a [Value],
    },
    DropIndex {
        table_id: TableId,
        index_id: u32,
    },
}

impl SchemaChange<'_> {
    pub fn get_table_id(&self) -> TableId {
        match *self {
            Self::DropTable(table_id)
            | Self::TruncateTable(table_id)
            | Self::ShrinkTable { table_id, .. }
            | Self::DropIndex { table_id, .. } => table_id,
            Self::CreateTable(table)
            | Self::AddColumn { table, .. }
            | Self::DropColumn { table, .. }
            | Self::UnloadIndexEntry { table, .. }
            | Self::CreateIndex { table, .. } => table.id,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CarriedColumn {
    pub column_index: usize,
    /// Whether the index holds null in place of a long value.
    pub may_be_long: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RangeEstimate {
    pub entry_count: f64,
    pub leaf_count: f64,
}
