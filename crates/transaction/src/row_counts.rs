//! The rows that statements have written to each table, whether or not they have committed.

use std::cell::RefCell;

use rustc_hash::FxHashMap;

use crate::TableId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    pub inserted_count: u64,
    pub updated_count: u64,
    pub deleted_count: u64,
}

#[derive(Default)]
pub struct RowCounter {
    tables: RefCell<FxHashMap<TableId, RowCounts>>,
    total: RefCell<RowCounts>,
}

impl RowCounter {
    /// A temporary table counts only in the total, because each has a new id.
    pub(crate) fn count_row(
        &self,
        table: &crate::TableSchema,
        select: fn(&mut RowCounts) -> &mut u64,
    ) {
        *select(&mut self.total.borrow_mut()) += 1;
        if !table.is_temporary {
            *select(self.tables.borrow_mut().entry(table.id).or_default()) += 1;
        }
    }

    pub(crate) fn remove_table(&self, table_id: TableId) {
        self.tables.borrow_mut().remove(&table_id);
    }

    pub fn get_table_counts(&self, table_id: TableId) -> RowCounts {
        self.tables.borrow().get(&table_id).copied().unwrap_or_default()
    }

    pub fn get_total_counts(&self) -> RowCounts {
        *self.total.borrow()
    }
}
