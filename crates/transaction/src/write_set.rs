//! The private writes of one transaction, with all versions that its commands can see.
//!
//! A [`WriteSet`] only grows, apart from rollbacks. Moving the rows of a table to the draft creates a
//! new one, and leaves the old one to the commands and savepoints that refer to it (TXN-1).

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{
    Context, Cost, SqlResult, Value, count_infallible_steps, count_steps, drop_in_background,
    run_with_cost,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::command::CommandId;
use crate::key::IndexEntry;
use crate::read_set::measure_field;
use crate::{
    AccessPath, Direction, KeyOrder, Row, RowChange, RowId, Snapshot, TableId, TableSchema,
};

/// The approximate memory of a write and its lock, without the values.
const WRITE_OVERHEAD_BYTES: usize = 256;
/// The same for an entry of a [`WriteIndex`].
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// The indexes are rebuilt once they have this many more undone writes than current ones.
const MAX_EXCESS_UNDONE_COUNT: usize = 1024;
/// The cost of adding a write to an index, in the steps of [`count_steps`].
const STEPS_PER_ENTRY: usize = 4;

/// Numbers the writes of a transaction. The number of an undone write is not used again.
pub(crate) type WriteNumber = u64;

pub(crate) type SharedTableWrites = Rc<RefCell<TableWrites>>;

#[derive(Clone, Default)]
pub(crate) struct WriteSet {
    /// In ascending order of their ids.
    tables: RefCell<SmallVec<[(TableId, SharedTableWrites); 4]>>,
    /// The state of the draft, which precedes the writes in `tables`.
    pub draft_snapshot: Option<Rc<dyn Snapshot>>,
    /// The tables that the draft has changed, in ascending order.
    pub draft_table_ids: Vec<TableId>,
    /// The total of the transaction's [`RetainedBytes`]. All of its write sets share it.
    retained_bytes: OnceCell<Rc<Cell<usize>>>,
}

/// Counts writes that have moved to the draft, for as long as a command or a savepoint keeps them.
struct RetainedBytes {
    total: Rc<Cell<usize>>,
    byte_count: usize,
}

impl RetainedBytes {
    fn new(total: &Rc<Cell<usize>>, byte_count: usize) -> Self {
        total.update(|total| total + byte_count);
        Self { total: total.clone(), byte_count }
    }
}

impl Drop for RetainedBytes {
    fn drop(&mut self) {
        self.total.update(|total| total - self.byte_count);
    }
}

impl WriteSet {
    pub fn find_table(&self, table_id: TableId) -> Option<SharedTableWrites> {
        let tables = self.tables.borrow();
        tables
            .binary_search_by_key(&table_id, |(id, _)| *id)
            .ok()
            .map(|index| tables[index].1.clone())
    }

    pub fn open_table(&self, table: &Arc<TableSchema>) -> SharedTableWrites {
        self.find_table(table.id).unwrap_or_else(|| {
            let writes = Rc::new(RefCell::new(TableWrites::new(table.clone())));
            let tables = &mut *self.tables.borrow_mut();
            tables.insert(
                tables.partition_point(|(id, _)| *id < table.id),
                (table.id, writes.clone()),
            );
            writes
        })
    }

    pub fn count_tables(&self) -> usize {
        self.tables.borrow().len()
    }

    pub fn list_tables(&self) -> SmallVec<[SharedTableWrites; 4]> {
        self.tables.borrow().iter().map(|(_, writes)| writes.clone()).collect()
    }

    /// Includes the writes that only earlier write sets have, beyond `exempt_bytes`.
    pub fn get_byte_count(&self, exempt_bytes: usize) -> usize {
        let tables = self.tables.borrow();
        let own_bytes: usize =
            tables.iter().map(|(_, writes)| writes.borrow().get_memory_bytes()).sum();
        own_bytes
            + self.retained_bytes.get().map_or(0, |total| total.get().saturating_sub(exempt_bytes))
    }

    pub fn find_draft_snapshot(&self, table_id: TableId) -> Option<&Rc<dyn Snapshot>> {
        let snapshot = self.draft_snapshot.as_ref();
        snapshot.filter(|_| self.draft_table_ids.binary_search(&table_id).is_ok())
    }

    /// Returns the successor in which `draft_snapshot` has all writes to `table_id`.
    pub fn create_successor(
        &self,
        draft_snapshot: Rc<dyn Snapshot>,
        table_id: Option<TableId>,
    ) -> Self {
        let total = self.retained_bytes.get_or_init(Rc::default);
        if let Some(writes) = table_id.and_then(|table_id| self.find_table(table_id)) {
            let writes = writes.borrow();
            writes.retained_bytes.set(Some(RetainedBytes::new(total, writes.get_memory_bytes())));
        }
        let mut successor = Self { draft_snapshot: Some(draft_snapshot), ..self.clone() };
        if let Some(table_id) = table_id {
            successor.tables.get_mut().retain(|(id, _)| *id != table_id);
            if let Err(index) = successor.draft_table_ids.binary_search(&table_id) {
                successor.draft_table_ids.insert(index, table_id);
            }
        }
        successor
    }

    /// Removes the writes from `first_number` on. This write set must be the current one.
    pub fn undo_writes(&self, first_number: WriteNumber) {
        self.tables.borrow_mut().retain(|(_, writes)| {
            let writes = &mut *writes.borrow_mut();
            writes.retained_bytes.take();
            writes.undo_writes(first_number);
            !writes.log.is_empty()
        });
    }
}

pub(crate) struct Write {
    pub number: WriteNumber,
    pub command_id: CommandId,
    /// The value of [`History::claim_clock`](crate::history::History::claim_clock) at the write.
    pub claim_time: u64,
    pub row_id: RowId,
    /// The stored version. [`TableWrites::add_write`] takes it from the row's previous write.
    pub stored_row: Option<Row>,
    pub new_row: Option<Row>,
}

struct LogEntry {
    write: Write,
    /// The index in the log of the previous write to the same row.
    previous_index: Option<usize>,
}

/// The entries that the writes have in one tree. It is brought up to date when it is searched.
#[derive(Default)]
struct WriteIndex {
    /// The writes that have each entry, in ascending order. Some may have been undone.
    entries: BTreeMap<IndexEntry, SmallVec<[WriteNumber; 2]>>,
    /// The length of the prefix of the log that `entries` covers.
    write_count: usize,
}

pub(crate) struct TableWrites {
    /// The schema of the last write. Only a concurrent index build can outdate it.
    pub table: Arc<TableSchema>,
    /// The unique indexes that some writes have not known, by id. Each has the next write number at its
    /// check, unless a rollback has released the keys' locks and restored earlier rows.
    pub late_indexes: FxHashMap<u32, Option<WriteNumber>>,
    log: Vec<LogEntry>,
    /// The index in the log of each row's last write.
    last_indexes: FxHashMap<RowId, usize>,
    /// By index id, or `None` for the order of row ids.
    indexes: FxHashMap<Option<u32>, WriteIndex>,
    undone_count: usize,
    pub byte_count: usize,
    /// The size of `indexes`, which `byte_count` omits.
    index_byte_count: usize,
    /// Present while the current write set does not have these writes.
    retained_bytes: Cell<Option<RetainedBytes>>,
}

impl TableWrites {
    fn new(table: Arc<TableSchema>) -> Self {
        Self {
            table,
            late_indexes: FxHashMap::default(),
            log: Vec::new(),
            last_indexes: FxHashMap::default(),
            indexes: FxHashMap::default(),
            undone_count: 0,
            byte_count: 0,
            index_byte_count: 0,
            retained_bytes: Cell::new(None),
        }
    }

    fn get_memory_bytes(&self) -> usize {
        self.byte_count + self.index_byte_count
    }

    pub fn add_write(&mut self, mut write: Write) {
        let previous_index = self.last_indexes.insert(write.row_id, self.log.len());
        if let Some(index) = previous_index {
            write.stored_row = self.log[index].write.stored_row.clone();
        }
        self.byte_count += write.get_byte_count();
        self.log.push(LogEntry { write, previous_index });
    }

    /// Returns the last write to `row_id` whose number is below `end_number`.
    pub fn find_write(&self, row_id: RowId, end_number: WriteNumber) -> Option<&Write> {
        self.list_row_writes(row_id).find(|write| write.number < end_number)
    }

    /// Returns the writes to `row_id`, last first.
    pub fn list_row_writes(&self, row_id: RowId) -> impl Iterator<Item = &Write> {
        let last_index = self.last_indexes.get(&row_id).copied();
        std::iter::successors(last_index, |&index| self.log[index].previous_index)
            .map(|index| &self.log[index].write)
    }

    /// Returns up to `row_count` evenly spaced inserts, and how many writes each one stands for.
    pub fn sample_inserts(&self, row_count: usize) -> (impl Iterator<Item = (RowId, &Row)>, usize) {
        let step = self.log.len().div_ceil(row_count.max(1)).max(1);
        let entries = self.log.iter().step_by(step).filter(|entry| entry.previous_index.is_none());
        let inserts = entries.map(|entry| &entry.write).filter(|write| write.stored_row.is_none());
        (
            inserts
                .filter_map(|write| Some((write.row_id, write.new_row.as_ref()?)))
                .take(row_count),
            step,
        )
    }

    pub fn get_last_write_bytes(&self) -> usize {
        self.log.last().map_or(0, |entry| entry.write.get_byte_count())
    }

    pub fn get_row_count(&self) -> usize {
        self.last_indexes.len()
    }

    pub fn has_write_before(&self, end_number: WriteNumber) -> bool {
        self.log.first().is_some_and(|entry| entry.write.number < end_number)
    }

    pub fn list_writes_from(&self, first_number: WriteNumber) -> impl Iterator<Item = &Write> {
        let writes = self.log.iter().rev().map(|entry| &entry.write);
        writes.take_while(move |write| write.number >= first_number)
    }

    /// Returns the last write of each row, in no particular order.
    pub fn iterate_final_writes(&self) -> impl Iterator<Item = &Write> {
        self.last_indexes.values().map(|&index| &self.log[index].write)
    }

    /// Returns the last write of each row, by ascending row id. It may yield.
    pub fn list_final_writes(&self) -> Vec<&Write> {
        let mut entries = Vec::from_iter(self.last_indexes.iter().map(|(&id, &index)| (id, index)));
        run_with_cost(Cost::of_sort(entries.len(), Cost::of_bytes(2)), || entries.sort_unstable());
        entries.into_iter().map(|(_, index)| &self.log[index].write).collect()
    }

    /// Must precede [`find_entry`](Self::find_entry) for writes that it has not covered yet.
    pub fn update_index(
        &mut self,
        table: &TableSchema,
        path: AccessPath,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let index = self.indexes.entry(table.get_index_id(path)).or_default();
        let order = KeyOrder::new(table, path);
        while let Some(LogEntry { write, .. }) = self.log.get(index.write_count) {
            count_steps(STEPS_PER_ENTRY)?;
            if let Some(row) = &write.new_row
                && let Some(key) = table.compute_key(path, write.row_id, row, context)?
            {
                self.index_byte_count +=
                    ENTRY_OVERHEAD_BYTES + key.iter().map(measure_field).sum::<usize>();
                let entry = IndexEntry::new(&order, key, write.row_id);
                index.entries.entry(entry).or_default().push(write.number);
            }
            index.write_count += 1;
        }
        Ok(())
    }

    /// Returns the first entry in `direction` strictly between `start` and `end`, among the row
    /// versions that are current at `end_number`. It may yield.
    pub fn find_entry(
        &self,
        table: &TableSchema,
        path: AccessPath,
        [start, end]: &[IndexEntry; 2],
        direction: Direction,
        end_number: WriteNumber,
    ) -> Option<(&IndexEntry, &Row)> {
        let index = self.indexes.get(&table.get_index_id(path)).filter(|_| start < end)?;
        let entries = index.entries.range((Bound::Excluded(start), Bound::Excluded(end)));
        let mut entries = entries.filter_map(|(entry, numbers)| {
            count_infallible_steps(1);
            let write = self.find_write(entry.get_row_id(), end_number)?;
            numbers.binary_search(&write.number).ok()?;
            Some((entry, write.new_row.as_ref()?))
        });
        match direction {
            Direction::Forward => entries.next(),
            Direction::Backward => entries.next_back(),
        }
    }

    fn undo_writes(&mut self, first_number: WriteNumber) {
        while let Some(entry) = self.log.pop_if(|entry| entry.write.number >= first_number) {
            match entry.previous_index {
                Some(index) => self.last_indexes.insert(entry.write.row_id, index),
                None => self.last_indexes.remove(&entry.write.row_id),
            };
            self.byte_count -= entry.write.get_byte_count();
            self.undone_count += 1;
            // A cancelled statement still has to undo its writes.
            count_infallible_steps(2);
        }
        for check_number in self.late_indexes.values_mut() {
            check_number.take_if(|number| *number >= first_number);
        }
        if self.undone_count > self.log.len() + MAX_EXCESS_UNDONE_COUNT {
            drop_rows(std::mem::take(&mut self.undone_count), std::mem::take(&mut self.indexes));
            self.index_byte_count = 0;
        }
        for index in self.indexes.values_mut() {
            index.write_count = index.write_count.min(self.log.len());
        }
    }
}

impl Drop for TableWrites {
    fn drop(&mut self) {
        let (log, indexes) = (std::mem::take(&mut self.log), std::mem::take(&mut self.indexes));
        drop_rows(log.len() + self.undone_count, (log, indexes));
    }
}

/// Drops `owner`, on another thread if its `row_count` rows would take over a millisecond.
pub(crate) fn drop_rows(row_count: usize, owner: impl Send + 'static) {
    if Cost::of_elements(row_count).is_high() {
        drop_in_background(owner);
    }
}

impl Write {
    /// Returns the change of the stored row, or `None` if the row was inserted and deleted.
    pub fn create_change(&self) -> Option<RowChange> {
        let (old_row, new_row) = (self.stored_row.clone(), self.new_row.clone());
        (old_row.is_some() || new_row.is_some()).then_some(RowChange {
            row_id: self.row_id,
            old_row,
            new_row,
        })
    }

    fn get_byte_count(&self) -> usize {
        WRITE_OVERHEAD_BYTES + get_row_size(&self.stored_row) + get_row_size(&self.new_row)
    }
}

pub(crate) fn get_row_size(row: &Option<Row>) -> usize {
    row.as_ref().map_or(0, |row| row.iter().map(Value::get_size).sum())
}
