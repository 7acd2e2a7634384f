//! The tables that one transaction has used, and its locks on their pages.

use std::ops::RangeBounds;

use celldb_sql::catalog::Oid;
use celldb_sql::{TableLock, TableLockMode};
use smallvec::SmallVec;

use super::Isolation;
use crate::locks::{Mode, ModeSet};

/// Bounds the time for which the replay of a prefix delays other commits.
const MAX_PREFIX_LENGTH: usize = 64;

struct UsedTable {
    id: Oid,
    /// The strongest mode in which a statement has opened it.
    mode: TableLockMode,
    /// Indexes in the history.
    first_step: usize,
    last_step: usize,
    /// The first step that has opened it for more than reading.
    first_locking_step: usize,
    /// The locks on its pages that are held or queued.
    page_modes: ModeSet,
}

pub(super) struct TableSet {
    tables: SmallVec<[UsedTable; 4]>,
    /// The index in the history of the statement that is running, or runs next.
    pub step_index: usize,
    max_prefix_length: usize,
}

impl TableSet {
    pub fn new() -> Self {
        Self { tables: SmallVec::new(), step_index: 0, max_prefix_length: MAX_PREFIX_LENGTH }
    }

    fn get_table(&mut self, id: Oid) -> &mut UsedTable {
        let index =
            self.tables.binary_search_by_key(&id, |table| table.id).unwrap_or_else(|index| {
                let (first_step, last_step) = (self.step_index, self.step_index);
                let (mode, page_modes) = (TableLockMode::AccessShare, ModeSet::default());
                let first_locking_step = usize::MAX;
                let table =
                    UsedTable { id, mode, first_step, last_step, first_locking_step, page_modes };
                self.tables.insert(index, table);
                index
            });
        &mut self.tables[index]
    }

    pub fn record_use(&mut self, TableLock { table_id, mode }: TableLock) {
        let step_index = self.step_index;
        let table = self.get_table(table_id);
        table.mode = table.mode.max(mode);
        table.first_step = table.first_step.min(step_index);
        table.last_step = table.last_step.max(step_index);
        if mode != TableLockMode::AccessShare {
            table.first_locking_step = table.first_locking_step.min(step_index);
        }
    }

    /// Returns each table with the strongest mode in which a statement has opened it.
    pub fn list_uses(&self) -> impl Iterator<Item = TableLock> {
        self.tables.iter().map(|table| TableLock { table_id: table.id, mode: table.mode })
    }

    pub fn list_written_tables(&self) -> impl Iterator<Item = Oid> {
        self.list_uses()
            .filter(|table| table.mode > TableLockMode::RowShare)
            .map(|table| table.table_id)
    }

    /// Returns whether a step before the current one may have written the table `table_id`.
    pub fn has_earlier_write(&mut self, table_id: Oid) -> bool {
        self.get_table(table_id).first_locking_step < self.step_index
    }

    pub fn has_page_lock(&mut self, TableLock { table_id, mode }: TableLock) -> bool {
        self.get_table(table_id).page_modes.contains(Mode::Table(mode))
    }

    pub fn add_page_lock(&mut self, TableLock { table_id, mode }: TableLock) {
        let table = self.get_table(table_id);
        table.page_modes = table.page_modes.with(Mode::Table(mode));
    }

    /// Passes the page locks that have one of `modes` to `release`.
    pub fn remove_page_locks(
        &mut self,
        modes: impl RangeBounds<TableLockMode>,
        release: impl Fn(TableLock),
    ) {
        for table in &mut self.tables {
            for mode in table.page_modes.list_table_modes().filter(|mode| modes.contains(mode)) {
                table.page_modes = table.page_modes.without(Mode::Table(mode));
                release(TableLock { table_id: table.id, mode });
            }
        }
    }

    /// Passes the page locks of the tables that no step before `step_index` has locked to `release`.
    pub fn remove_later_page_locks(&mut self, step_index: usize, release: impl Fn(TableLock)) {
        for table in self.tables.iter_mut().filter(|table| table.first_locking_step >= step_index) {
            for mode in std::mem::take(&mut table.page_modes).list_table_modes() {
                release(TableLock { table_id: table.id, mode });
            }
        }
    }

    /// Keeps the steps from `step_index` on out of the [`Prefix`](super::pinning::Prefix).
    pub fn limit_prefix(&mut self, step_index: usize) {
        self.max_prefix_length = self.max_prefix_length.min(step_index);
    }

    /// Returns the number of leading steps that share no table with the later ones.
    pub fn find_prefix_length(&self) -> usize {
        let mut length = self.max_prefix_length;
        while let Some(table) =
            self.tables.iter().find(|table| table.first_step < length && length <= table.last_step)
        {
            length = table.first_step;
        }
        length
    }

    /// Returns the page locks under which a pinned transaction repeats the prefix, and those under
    /// which it repeats the later steps. At READ COMMITTED, it repeats no read.
    pub fn list_pinning_locks(&self, isolation: Isolation) -> [Vec<TableLock>; 2] {
        let (prefix_length, mut locks) = (self.find_prefix_length(), [Vec::new(), Vec::new()]);
        for &UsedTable { id: table_id, mode, last_step, .. } in &self.tables {
            if mode != TableLockMode::AccessShare || isolation == Isolation::Serializable {
                let lock = get_pinning_lock(TableLock { table_id, mode });
                locks[usize::from(last_step >= prefix_length)].push(lock);
            }
        }
        locks
    }
}

/// Returns the page lock that replaces the row locks and the validation of the use `table`.
pub(super) fn get_pinning_lock(table: TableLock) -> TableLock {
    match table.mode {
        TableLockMode::AccessShare => TableLock { mode: TableLockMode::Share, ..table },
        _ => TableLock { mode: TableLockMode::Exclusive, ..table },
    }
}
