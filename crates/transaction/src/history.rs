//! The recent commits of one database, against which reads are validated.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::key_filter::KeyHashes;
use crate::read_set::TableReads;
use crate::row_moves::RowMoves;
use crate::transaction::ChangedRows;
use crate::write_set::get_row_size;
use crate::{ColumnSet, RowChange, RowId, TableId, TableSchema, Version};

/// The capacity that a queue keeps when it becomes empty.
const IDLE_CAPACITY: usize = 8;
/// Bounds the work for each locked row.
const MAX_SEARCHED_CHANGE_COUNT: usize = 4096;
/// The approximate memory of a change and of its share of `writer_reads`, without the values.
const CHANGE_OVERHEAD_BYTES: usize = 512;

pub(crate) struct CommittedChange {
    pub version: Version,
    pub table: Arc<TableSchema>,
    pub row: RowChange,
    /// `None` for an insert or a delete.
    pub updated_columns: Option<ColumnSet>,
    /// The value of [`History::claim_clock`] when the row was written.
    pub claim_time: u64,
    /// What the writer has read.
    pub writer_reads: Rc<Vec<TableReads>>,
    /// Computed by the first validation that needs them.
    pub key_hashes: OnceCell<KeyHashes>,
}

impl CommittedChange {
    /// Returns whether a reader of `columns` can notice the change.
    pub fn affects_columns(&self, columns: &ColumnSet) -> bool {
        self.updated_columns.as_ref().is_none_or(|updated| updated.intersects(columns))
    }
}

/// The last commits that have changed a table in each way.
#[derive(Clone, Copy, Default)]
pub(crate) struct TableVersions {
    pub any_row: Version,
    /// A change of rows whose images the history lacks.
    pub unknown_rows: Version,
    /// A change that may have removed a unique key.
    pub key_removal: Version,
    pub definition: Version,
}

#[derive(Default)]
struct TableHistory {
    versions: TableVersions,
    changes: VecDeque<Rc<CommittedChange>>,
}

#[derive(Default)]
pub(crate) struct History {
    tables: FxHashMap<TableId, TableHistory>,
    /// The version, the table and the size of each change, oldest first.
    change_order: VecDeque<(Version, TableId, usize)>,
    byte_count: usize,
    /// The number of transactions that need the changes after each version, in ascending order.
    reader_counts: SmallVec<[(Version, usize); 2]>,
    /// The last commit with DDL.
    pub definition_version: Version,
    /// The last commit that has changed an object which any statement may use.
    pub global_definition_version: Version,
    /// The last of those that has excluded all writers, as the change of a type does.
    pub type_definition_version: Version,
    /// Increases with each `SKIP LOCKED` scan, and so orders these scans and uncommitted writes.
    pub claim_clock: u64,
    pub row_moves: RowMoves,
    /// Present during a concurrent index build.
    pub changed_rows: Option<ChangedRows>,
}

impl History {
    pub fn add_reader(&mut self, version: Version) {
        match self.find_reader_index(version) {
            Ok(index) => self.reader_counts[index].1 += 1,
            Err(index) => self.reader_counts.insert(index, (version, 1)),
        }
    }

    fn find_reader_index(&self, version: Version) -> Result<usize, usize> {
        self.reader_counts.binary_search_by_key(&version, |&(version, _)| version)
    }

    pub fn remove_reader(&mut self, version: Version) {
        let index = self.find_reader_index(version).expect("the reader was added");
        self.reader_counts[index].1 -= 1;
        if self.reader_counts[index].1 == 0 {
            self.reader_counts.remove(index);
            if self.reader_counts.is_empty() {
                self.reader_counts.shrink_to_fit();
            }
            self.trim_changes(usize::MAX);
        }
    }

    pub fn has_readers(&self) -> bool {
        !self.reader_counts.is_empty()
    }

    pub fn get_versions(&self, table_id: TableId) -> TableVersions {
        self.tables.get(&table_id).map(|table| table.versions).unwrap_or_default()
    }

    pub fn list_redefined_tables(&self, version: Version) -> Vec<TableId> {
        let tables = self.tables.iter().filter(|(_, table)| table.versions.definition > version);
        tables.map(|(&table_id, _)| table_id).collect()
    }

    /// Returns the known changes of `table_id` after `version`, oldest first.
    pub fn list_changes(
        &self,
        table_id: TableId,
        version: Version,
    ) -> impl Iterator<Item = &Rc<CommittedChange>> {
        self.tables.get(&table_id).into_iter().flat_map(move |TableHistory { changes, .. }| {
            changes.range(changes.partition_point(|change| change.version <= version)..)
        })
    }

    /// Returns the columns of a row that any commit after `version` has changed, or `None` if those
    /// commits are unknown or too many to search.
    pub fn find_changed_columns(
        &self,
        table_id: TableId,
        row_id: RowId,
        version: Version,
    ) -> Option<ColumnSet> {
        let TableHistory { versions, changes } = self.tables.get(&table_id)?;
        let changes = changes.range(changes.partition_point(|change| change.version <= version)..);
        (versions.unknown_rows <= version && changes.len() <= MAX_SEARCHED_CHANGE_COUNT).then(
            || {
                let changes = changes.filter(|change| change.row.row_id == row_id);
                changes
                    .map(|change| change.updated_columns.clone().unwrap_or(ColumnSet::ALL))
                    .collect()
            },
        )
    }

    pub fn add_change(&mut self, change: CommittedChange) {
        let CommittedChange { version, table, row, .. } = &change;
        let history = self.tables.entry(table.id).or_default();
        history.versions.any_row = *version;
        let changes_key = |path| change.affects_columns(&table.get_key_columns(path));
        if row.old_row.is_some() && table.list_unique_paths().any(changes_key) {
            history.versions.key_removal = *version;
        }
        let byte_count =
            CHANGE_OVERHEAD_BYTES + get_row_size(&row.old_row) + get_row_size(&row.new_row);
        self.byte_count += byte_count;
        self.change_order.push_back((*version, table.id, byte_count));
        history.changes.push_back(Rc::new(change));
    }

    /// Records that the commit `version` may have changed any row of `table_id`.
    pub fn add_unknown_changes(&mut self, table_id: TableId, version: Version) {
        let versions = &mut self.tables.entry(table_id).or_default().versions;
        (versions.any_row, versions.unknown_rows, versions.key_removal) =
            (version, version, version);
    }

    /// Returns `false` if a history of `max_bytes` would drop some of `change_count` changes at once.
    pub fn can_keep(change_count: usize, max_bytes: usize) -> bool {
        change_count <= (max_bytes / CHANGE_OVERHEAD_BYTES).max(MAX_SEARCHED_CHANGE_COUNT)
    }

    /// Records a commit whose changes of `table_id` are too many to keep.
    pub fn add_omitted_changes(
        &mut self,
        table_id: TableId,
        version: Version,
        may_remove_key: bool,
    ) {
        let versions = &mut self.tables.entry(table_id).or_default().versions;
        (versions.any_row, versions.unknown_rows) = (version, version);
        if may_remove_key {
            versions.key_removal = version;
        }
    }

    pub fn add_definition(&mut self, table_id: TableId, version: Version) {
        self.tables.entry(table_id).or_default().versions.definition = version;
    }

    /// No transaction must be open, so that each later snapshot includes all commits so far.
    pub fn forget_tables_above(&mut self, max_table_count: usize) {
        self.row_moves = RowMoves::default();
        if self.tables.len() > max_table_count && self.change_order.is_empty() {
            self.tables = FxHashMap::default();
        }
    }

    /// Drops the changes that no reader needs, and then the oldest ones above `max_bytes`.
    pub fn trim_changes(&mut self, max_bytes: usize) {
        let oldest_version = self.reader_counts.first().map_or(Version::MAX, |reader| reader.0);
        while let Some(&(version, table_id, byte_count)) = self.change_order.front()
            && (version <= oldest_version || self.byte_count > max_bytes)
        {
            remove_first(&mut self.change_order);
            self.byte_count -= byte_count;
            let table = self.tables.entry(table_id).or_default();
            remove_first(&mut table.changes);
            table.versions.unknown_rows = table.versions.unknown_rows.max(version);
        }
    }
}

fn remove_first<T>(queue: &mut VecDeque<T>) {
    queue.pop_front();
    if queue.is_empty() {
        queue.shrink_to(IDLE_CAPACITY);
    }
}
