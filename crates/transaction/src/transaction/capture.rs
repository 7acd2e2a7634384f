//! Lists the changes of published tables in the order of their execution, for the change feed.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::SqlResult;

use super::Transaction;
use crate::write_set::get_row_size;
use crate::{
    CapturedChange, Command, CommandKind, Draft, FeedChanges, PublishedTable, Row, SlotAdvance,
    TableSchema,
};

/// `None` until the first change. A list only grows, apart from rollbacks. A spill replaces it, and
/// leaves the old one to the savepoints.
#[derive(Default)]
pub(super) struct CaptureState(RefCell<Option<Rc<RefCell<FeedChanges>>>>);

/// A list, with its numbers of changes and of advances.
#[derive(Clone)]
pub(super) struct CaptureMark(Option<(Rc<RefCell<FeedChanges>>, usize, usize)>);

/// The position in a list of a pending increment, whose rows are known only once it is applied.
pub(super) struct ReservedChange {
    list: Rc<RefCell<FeedChanges>>,
    index: usize,
    table: Arc<PublishedTable>,
}

impl ReservedChange {
    /// A rollback or another attempt to commit applies the increment again, and replaces these rows.
    pub fn set_rows(&self, old_row: &Row, new_row: &Row) {
        let (table, old_row, new_row) =
            (self.table.clone(), Some(old_row.clone()), Some(new_row.clone()));
        self.list.borrow_mut().changes[self.index] =
            CapturedChange::Row { table, old_row, new_row };
    }
}

impl CaptureState {
    /// Returns `None` unless `table` is published. The list must not be spilled while the result is pending.
    #[inline]
    pub fn reserve_change(&self, table: &TableSchema) -> Option<ReservedChange> {
        let table = table.published.clone()?;
        let list = self.0.borrow_mut().get_or_insert_default().clone();
        let index = list.borrow().changes.len();
        self.add_change(CapturedChange::Row { table: table.clone(), old_row: None, new_row: None });
        Some(ReservedChange { list, index, table })
    }

    pub fn create_mark(&self) -> CaptureMark {
        CaptureMark(self.find_list().map(|shared| {
            let counts = (shared.borrow().changes.len(), shared.borrow().advances.len());
            (shared, counts.0, counts.1)
        }))
    }

    pub fn restore_mark(&self, mark: &CaptureMark) {
        self.0.replace(mark.0.clone().map(|(shared, change_count, advance_count)| {
            shared.borrow_mut().changes.truncate(change_count);
            shared.borrow_mut().advances.truncate(advance_count);
            shared
        }));
    }

    pub fn find_list(&self) -> Option<Rc<RefCell<FeedChanges>>> {
        self.0.borrow().clone()
    }

    pub fn has_advance(&self) -> bool {
        self.0.borrow().as_ref().is_some_and(|list| !list.borrow().advances.is_empty())
    }

    pub fn add_change(&self, change: CapturedChange) {
        self.0.borrow_mut().get_or_insert_default().borrow_mut().changes.push(change);
    }

    /// Moves the changes to `draft`, which has just received the rows that they share.
    pub fn spill_changes(&self, draft: &mut dyn Draft) -> SqlResult<()> {
        const BATCH_BYTES: usize = 1 << 20;
        let Some(shared) = self.find_list() else { return Ok(()) };
        let FeedChanges { mut spilled, ref changes, ref advances } = *shared.borrow();
        let mut batch_bytes = 0;
        let is_batch_end = |change: &CapturedChange| {
            if let CapturedChange::Row { old_row, new_row, .. } = change {
                batch_bytes += get_row_size(old_row) + get_row_size(new_row);
            }
            let is_full = batch_bytes >= BATCH_BYTES;
            batch_bytes *= usize::from(!is_full);
            is_full
        };
        for batch in changes.split_inclusive(is_batch_end) {
            spilled = draft.spill_changes(spilled, batch)?;
        }
        let successor = FeedChanges { spilled, changes: Vec::new(), advances: advances.clone() };
        self.0.replace(Some(Rc::new(RefCell::new(successor))));
        Ok(())
    }
}

impl Transaction {
    /// Must precede a flush of the write. The rewrite of a table by DDL is no change.
    #[inline]
    pub(super) fn capture_row(
        &self,
        command: Option<&Command>,
        table: &TableSchema,
        [old_row, new_row]: [Option<&Row>; 2],
    ) {
        if let Some(table) = &table.published
            && command.is_none_or(|command| command.0.kind != CommandKind::Definition)
        {
            let (table, old_row, new_row) = (table.clone(), old_row.cloned(), new_row.cloned());
            self.capture.add_change(CapturedChange::Row { table, old_row, new_row });
        }
    }

    /// Makes `advance` a part of the commit. A rollback undoes it.
    pub fn add_slot_advance(&self, advance: SlotAdvance) {
        self.capture.0.borrow_mut().get_or_insert_default().borrow_mut().advances.push(advance);
    }

    /// Returns the LSN of the transaction's last advance of the slot `slot_name`.
    pub fn find_slot_advance(&self, slot_name: &str) -> Option<u64> {
        let list = self.capture.find_list()?;
        let advances = &list.borrow().advances;
        advances.iter().rfind(|advance| advance.slot_name == slot_name).map(|advance| advance.lsn)
    }
}
