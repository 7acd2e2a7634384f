//! What a serializable transaction has read.

use std::cell::{Cell, RefCell};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{StoredValue, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::command::CommandId;
use crate::key::create_row_key;
use crate::{
    AccessPath, ColumnSchema, ColumnSet, Direction, Key, KeyRange, Row, RowFilter, RowId, TableId,
    TableSchema, Version,
};

/// The history keeps this many reads of one table, and this many more for each write of their
/// transaction. More count as a read of all its rows.
const SUMMARY_READ_COUNT: usize = 16;
const SUMMARY_READS_PER_WRITE: usize = 2;
/// Reads of one table whose keys are larger in total count as a read of all its rows.
const MAX_KEY_BYTES: usize = 32 << 20;
/// Of a larger probed row, only the columns of its unique keys are kept.
const MAX_SHARED_ROW_BYTES: usize = 512;
/// The memory of a [`TableReads`] and of its schema. It counts only among many, as with partitions.
const TABLE_OVERHEAD_BYTES: usize = 1024;
/// With more entries in [`ReadSet::tables`], they are found through a hash table. Each plan has its own
/// schema of a table, and once a table has this many entries, equal schemas share one.
const MAX_SCANNED_TABLE_COUNT: usize = 32;

/// The commits against which a read must still be validated.
#[derive(Clone, Copy)]
pub(crate) struct ReadVersions {
    /// No commit up to this version conflicts. It starts as the transaction's snapshot.
    pub validated: Version,
    /// The newest commit whose rows the read may have returned.
    pub observed: Version,
    /// Whether `validated` is the snapshot of a command that the transaction's snapshot has passed.
    pub is_late: bool,
}

impl ReadVersions {
    pub fn new(validated: Version, observed: Version) -> Self {
        Self { validated, observed, is_late: false }
    }

    /// The snapshot has reached `snapshot_version` only after a validation, which leaves the versions
    /// of an unchanged table's reads as they are.
    pub fn follow_snapshot(&mut self, snapshot_version: Version) {
        if !self.is_late {
            self.validated = self.validated.max(snapshot_version);
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            validated: self.validated.min(other.validated),
            observed: self.observed.max(other.observed),
            is_late: self.is_late || other.is_late,
        }
    }
}

pub(crate) struct Read {
    pub path: AccessPath,
    pub range: KeyRange<Key>,
    /// Whether `range` is that of one seek, whose cursor may still shorten it.
    pub is_suspended: bool,
    /// Whether it is, or replaces, a scan of more than one key that ignores no locked row.
    pub is_search: bool,
    /// If the scan has stopped among the entries that equal its last bound: the last one's row.
    pub last_row: Option<(Direction, RowId)>,
    pub filter: Option<Rc<dyn RowFilter>>,
    pub columns: ColumnSet,
    pub claim: Option<Rc<Claim>>,
    pub versions: ReadVersions,
}

impl Read {
    pub fn new(
        path: AccessPath,
        range: KeyRange<Key>,
        columns: ColumnSet,
        versions: ReadVersions,
    ) -> Self {
        Self {
            path,
            range,
            is_suspended: false,
            is_search: false,
            last_row: None,
            filter: None,
            columns,
            claim: None,
            versions,
        }
    }

    pub fn from_row(row_id: RowId, columns: ColumnSet, versions: ReadVersions) -> Self {
        let range = KeyRange::from_prefix(create_row_key(row_id));
        Self::new(AccessPath::Table, range, columns, versions)
    }
}

/// The entry at which a scan has stopped before the end of its range.
pub(crate) struct ScanEnd {
    pub direction: Direction,
    pub key: Key,
    /// Present if entries with equal keys are in the order of their row ids.
    pub row_id: Option<RowId>,
}

/// The `SKIP LOCKED` scans of one command on one table.
pub(crate) struct Claim {
    /// Writes with a lower [`claim_time`](crate::write_set::Write::claim_time) precede the scan.
    pub time: u64,
    pub has_reached_limit: Cell<bool>,
    pub skipped_rows: RefCell<FxHashSet<RowId>>,
}

/// A locked row whose newest version differs from the snapshot's. A write to it carries values of a
/// later commit, although no committed image need match the range and the filter of a read of it.
#[derive(Clone)]
pub(crate) struct NewerRow {
    /// A commit that has the newest version.
    pub version: Version,
    /// The columns that differ.
    pub columns: ColumnSet,
}

/// Numbers the reads of a transaction.
pub(crate) type ReadNumber = u64;

/// The reads that have used one schema of a table.
pub(crate) struct TableReads {
    pub table: Arc<TableSchema>,
    /// The oldest snapshot of these reads. A later one may have another schema.
    pub first_version: Version,
    /// In ascending order of their numbers.
    pub reads: Vec<(ReadNumber, Read)>,
    /// Rows whose unique keys count as read. Validation computes the keys.
    pub probed_rows: Vec<(ReadNumber, Row, ReadVersions)>,
    /// At least the bytes of the strings with which `reads` began, and of `probed_rows`.
    key_byte_count: usize,
    /// These cover all of `reads` and `probed_rows`.
    pub columns: ColumnSet,
    pub versions: ReadVersions,
}

#[derive(Default)]
pub(crate) struct NewerRows {
    pub rows: FxHashMap<RowId, NewerRow>,
    /// The columns that differ in any of `rows`.
    pub columns: ColumnSet,
}

pub(crate) struct ReadSet {
    pub tables: Vec<TableReads>,
    /// The indexes in `tables` of each table, if there are over [`MAX_SCANNED_TABLE_COUNT`] in all.
    table_indexes: FxHashMap<TableId, SmallVec<[usize; 2]>>,
    /// See [`UsedDefinitions::probed_table_ids`](crate::UsedDefinitions::probed_table_ids).
    pub probed_table_ids: FxHashSet<TableId>,
    pub newer_rows: FxHashMap<TableId, NewerRows>,
    /// The version to which the transaction's snapshot has last advanced.
    pub snapshot_version: Version,
    next_number: ReadNumber,
    max_read_count: usize,
    claims: FxHashMap<(CommandId, TableId), Rc<Claim>>,
    /// The reads of the transactions whose new rows a claim has ignored.
    pub ignored_writers: Vec<Rc<Vec<TableReads>>>,
    /// The last row whose update has conflicted with a look-up or a lock.
    pub conflicting_row: Option<(TableId, RowId)>,
}

impl ReadSet {
    pub fn new(max_read_count: usize) -> Self {
        Self {
            tables: Vec::new(),
            table_indexes: FxHashMap::default(),
            probed_table_ids: FxHashSet::default(),
            newer_rows: FxHashMap::default(),
            snapshot_version: 0,
            next_number: 0,
            max_read_count,
            claims: FxHashMap::default(),
            ignored_writers: Vec::new(),
            conflicting_row: None,
        }
    }

    pub fn get_next_number(&self) -> ReadNumber {
        self.next_number
    }

    pub fn get_byte_count(&self) -> usize {
        let measure_reads =
            |table: &TableReads| size_of_val(&table.reads[..]) + table.key_byte_count;
        let read_bytes: usize = self.tables.iter().map(measure_reads).sum();
        read_bytes
            + self.tables.len().saturating_sub(MAX_SCANNED_TABLE_COUNT) * TABLE_OVERHEAD_BYTES
    }

    pub fn list_used_columns(&self) -> Vec<(TableId, Vec<ColumnSchema>)> {
        let list_columns = |TableReads { table, columns, .. }: &TableReads| {
            let used_columns =
                table.columns.iter().enumerate().filter(|(index, _)| columns.contains(*index));
            (table.id, used_columns.map(|(_, column)| *column).collect())
        };
        self.tables.iter().map(list_columns).collect()
    }

    pub fn add_read(&mut self, table: &Arc<TableSchema>, mut read: Read) -> ReadNumber {
        read.columns.insert_all(&table.get_key_columns(read.path));
        read.versions.is_late = read.versions.validated < self.snapshot_version;
        let (number, table_reads) = self.prepare_read(table, &read.columns, read.versions);
        table_reads.key_byte_count += measure_key_bytes(&read.range);
        table_reads.reads.push((number, read));
        number
    }

    /// Records that the transaction knows which unique keys of `row` are taken.
    pub fn add_probed_row(&mut self, table: &Arc<TableSchema>, row: &Row, versions: ReadVersions) {
        if table.list_unique_paths().next().is_some() {
            let is_late = versions.validated < self.snapshot_version;
            let versions = ReadVersions { is_late, ..versions };
            let columns = table.get_unique_columns();
            let copy_key_value = |(index, value): (usize, &Value)| match columns.contains(index) {
                true => value.clone(),
                false => Value::Null,
            };
            let row = match measure_row_bytes(row) > MAX_SHARED_ROW_BYTES {
                true => row.iter().enumerate().map(copy_key_value).collect(),
                false => row.clone(),
            };
            let (number, table_reads) = self.prepare_read(table, &columns, versions);
            table_reads.key_byte_count += measure_row_bytes(&row);
            table_reads.probed_rows.push((number, row, versions));
        }
    }

    fn prepare_read(
        &mut self,
        table: &Arc<TableSchema>,
        columns: &ColumnSet,
        versions: ReadVersions,
    ) -> (ReadNumber, &mut TableReads) {
        let index = self.find_table(table).unwrap_or_else(|| {
            let (table, reads, probed_rows) = (table.clone(), Vec::new(), Vec::new());
            self.tables.push(TableReads {
                table,
                first_version: versions.validated,
                reads,
                probed_rows,
                key_byte_count: 0,
                columns: ColumnSet::EMPTY,
                versions,
            });
            self.index_tables();
            self.tables.len() - 1
        });
        let table_reads = &mut self.tables[index];
        if table_reads.reads.len() + table_reads.probed_rows.len() >= self.max_read_count
            || table_reads.key_byte_count > MAX_KEY_BYTES
        {
            table_reads.merge_reads();
        }
        table_reads.first_version = table_reads.first_version.min(versions.validated);
        table_reads.columns.insert_all(columns);
        table_reads.versions = table_reads.versions.merge(versions);
        self.next_number += 1;
        (self.next_number - 1, table_reads)
    }

    fn find_table(&self, table: &Arc<TableSchema>) -> Option<usize> {
        if self.tables.len() <= MAX_SCANNED_TABLE_COUNT {
            return self.tables.iter().rposition(|reads| Arc::ptr_eq(&reads.table, table));
        }
        let indexes = self.table_indexes.get(&table.id)?;
        let (own, shared) = indexes.split_at(indexes.len().min(MAX_SCANNED_TABLE_COUNT));
        let is_same = |&&index: &&usize| Arc::ptr_eq(&self.tables[index].table, table);
        let is_equal =
            |index: &&usize| is_same(index) || self.tables[**index].table.has_equal_trees(table);
        own.iter().find(is_same).or_else(|| shared.iter().find(is_equal)).copied()
    }

    /// Follows the addition of an entry to `tables`.
    fn index_tables(&mut self) {
        if self.tables.len() <= MAX_SCANNED_TABLE_COUNT {
            return;
        }
        let first_index = if self.table_indexes.is_empty() { 0 } else { self.tables.len() - 1 };
        for (index, reads) in self.tables.iter().enumerate().skip(first_index) {
            self.table_indexes.entry(reads.table.id).or_default().push(index);
        }
    }

    /// Follows the scan of the read `number`, and ends its range at `end`.
    pub fn finish_read(
        &mut self,
        table: &Arc<TableSchema>,
        number: ReadNumber,
        end: Option<ScanEnd>,
    ) {
        let Some(table_index) = self.find_table(table) else { return };
        let table_reads = &mut self.tables[table_index];
        let Ok(index) = table_reads.reads.binary_search_by_key(&number, |(number, _)| *number)
        else {
            return;
        };
        let read = &mut table_reads.reads[index].1;
        let was_suspended = std::mem::take(&mut read.is_suspended);
        let Some(ScanEnd { direction, key, row_id }) = end.filter(|_| was_suspended) else {
            return;
        };
        read.last_row = row_id.map(|row_id| (direction, row_id));
        match direction {
            Direction::Forward => read.range.end = Bound::Included(key),
            Direction::Backward => read.range.start = Bound::Included(key),
        }
    }

    /// Removes the reads from `first_number` on, which a restarted statement has made.
    pub fn discard_reads(&mut self, first_number: ReadNumber) {
        let table_count = self.tables.len();
        self.tables.retain_mut(|TableReads { reads, probed_rows, .. }| {
            while reads.pop_if(|(number, _)| *number >= first_number).is_some() {}
            while probed_rows.pop_if(|(number, ..)| *number >= first_number).is_some() {}
            !reads.is_empty() || !probed_rows.is_empty()
        });
        if self.tables.len() < table_count {
            self.table_indexes.clear();
            self.index_tables();
        }
    }

    pub fn add_newer_row(&mut self, table_id: TableId, row_id: RowId, change: &NewerRow) {
        let NewerRows { rows, columns } = self.newer_rows.entry(table_id).or_default();
        let row = rows.entry(row_id).or_insert_with(|| change.clone());
        row.version = change.version;
        row.columns.insert_all(&change.columns);
        columns.insert_all(&change.columns);
    }

    pub fn find_newer_row(&self, table_id: TableId, row_id: RowId) -> Option<NewerRow> {
        self.newer_rows.get(&table_id)?.rows.get(&row_id).cloned()
    }

    /// Returns the rows of `table_id` that differ in one of `columns`.
    pub fn list_newer_rows(&self, table_id: TableId, columns: &ColumnSet) -> Vec<RowId> {
        let table =
            self.newer_rows.get(&table_id).filter(|table| table.columns.intersects(columns));
        let rows = table.into_iter().flat_map(|table| &table.rows);
        rows.filter(|(_, row)| row.columns.intersects(columns)).map(|(&row_id, _)| row_id).collect()
    }

    /// Removes the reads, and returns a bounded summary of them for the history.
    pub fn take_summary(&mut self, write_count: usize) -> Vec<TableReads> {
        let max_count = SUMMARY_READ_COUNT + SUMMARY_READS_PER_WRITE * write_count;
        let is_large = |table: &&mut TableReads| {
            table.reads.len() > max_count || !table.probed_rows.is_empty()
        };
        self.tables.iter_mut().filter(is_large).for_each(TableReads::merge_reads);
        self.table_indexes.clear();
        std::mem::take(&mut self.tables)
    }

    pub fn find_claim(&self, command_id: CommandId, table_id: TableId) -> Option<&Rc<Claim>> {
        self.claims.get(&(command_id, table_id))
    }

    pub fn open_claim(&mut self, command_id: CommandId, table_id: TableId, time: u64) -> Rc<Claim> {
        let create_claim = || {
            let skipped_rows = RefCell::default();
            Rc::new(Claim { time, has_reached_limit: Cell::new(false), skipped_rows })
        };
        self.claims.entry((command_id, table_id)).or_insert_with(create_claim).clone()
    }
}

impl TableReads {
    /// Replaces all reads with one of the whole table, which has the lowest of their numbers.
    fn merge_reads(&mut self) {
        self.key_byte_count = 0;
        let is_search = self.reads.iter().any(|(_, read)| read.is_search);
        let numbers = self.reads.drain(..).map(|(number, _)| number);
        let number = numbers.chain(self.probed_rows.drain(..).map(|(number, ..)| number)).min();
        let read = Read::new(AccessPath::Table, KeyRange::ALL, self.columns.clone(), self.versions);
        self.reads = Vec::from_iter(number.map(|number| (number, Read { is_search, ..read })));
    }
}

/// Returns the bytes that `field` has on the heap.
pub(crate) fn measure_field(field: &StoredValue) -> usize {
    match field {
        StoredValue::Text(text) => text.len(),
        StoredValue::Blob(bytes) => bytes.len(),
        StoredValue::Null | StoredValue::Integer(_) | StoredValue::Real(_) => 0,
    }
}

fn measure_row_bytes(row: &Row) -> usize {
    row.iter().map(Value::get_size).sum()
}

fn measure_key_bytes(range: &KeyRange<Key>) -> usize {
    let fields = [&range.start, &range.end].into_iter().flat_map(|bound| match bound {
        Bound::Included(key) | Bound::Excluded(key) => &key[..],
        Bound::Unbounded => &[],
    });
    fields.map(measure_field).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_and_limits_the_bytes_of_keys() {
        const KEY_BYTES: usize = 1 << 20;
        let table = Arc::new(TableSchema {
            id: 1,
            columns: Vec::new(),
            composite_columns: Vec::new(),
            row_id_column: None,
            indexes: Vec::new(),
            is_temporary: false,
            published: None,
        });
        let mut reads = ReadSet::new(usize::MAX);
        for _ in 0..100 {
            let key = Key::from_iter([StoredValue::Text("x".repeat(KEY_BYTES).into())]);
            let versions = ReadVersions {
                validated: Version::default(),
                observed: Version::default(),
                is_late: false,
            };
            reads.add_read(
                &table,
                Read::new(
                    AccessPath::Table,
                    KeyRange::from_prefix(key),
                    ColumnSet::EMPTY,
                    versions,
                ),
            );
            assert!((KEY_BYTES..2 * MAX_KEY_BYTES).contains(&reads.get_byte_count()));
        }
    }
}
