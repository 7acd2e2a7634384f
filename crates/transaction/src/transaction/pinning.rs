//! Large transactions, which lock whole tables and move their writes to the draft.
//!
//! Each table is pinned by itself, so a bulk load leaves the other tables of its transaction open to
//! other writers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlError, SqlResult, count_steps};
use rangemap::RangeInclusiveMap;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Transaction;
use crate::command::CommandId;
use crate::locks::Lock;
use crate::write_set::WriteNumber;
use crate::{Draft, RowId, Snapshot, TableId, TableLock, TableLockMode, TableSchema};

/// The approximate memory of a lock in the lock table and in the transaction.
const LOCK_BYTES: usize = 160;
/// The cost of writing one row to the draft, in the steps of [`count_steps`].
const STEPS_PER_WRITE: usize = 16;
const WRITES_PER_PREFETCH: usize = 128;
/// The first flushes of a table that is already locked have this part of `Limits::buffered_bytes`.
const MIN_FLUSH_DIVISOR: usize = 16;
/// Each flush copies the index pages that it changes, so later ones have this part of all earlier ones.
const FLUSH_GROWTH_DIVISOR: usize = 4;
/// The writes of this many flushes stay in memory without a charge. Each statement keeps those of its
/// first flush, and only one transaction of a database has a draft.
const EXEMPT_FLUSH_COUNT: usize = 2;

/// The command that has last written each row that is now in the draft.
pub(super) type FlushedWriters = FxHashMap<TableId, RangeInclusiveMap<RowId, CommandId>>;

#[derive(Default)]
pub(super) struct PinningState {
    /// The row and key locks that have been granted for each table.
    lock_counts: RefCell<SmallVec<[(TableId, usize); 4]>>,
    /// Whether the tables that the transaction only reads are kept unchanged, so that it does not fail
    /// validation after a long time.
    pub protects_reads: Cell<bool>,
    /// Kept only for the commands that were open at a flush, and can meet such a row again.
    pub flushed_writers: RefCell<Option<Rc<FlushedWriters>>>,
    /// For each table, the schema and the next write number at its last flush.
    pub flushed_tables: RefCell<FxHashMap<TableId, (Arc<TableSchema>, WriteNumber)>>,
    /// The size of the writes that have moved to the draft.
    flushed_byte_count: Cell<usize>,
    /// See [`Transaction::report_memory_growth`].
    unreported_byte_count: Cell<usize>,
    /// Whether the draft differs from the last snapshot of it.
    pub has_unpublished_change: Cell<bool>,
    /// Whether a change of the draft has failed, and has not been undone.
    has_partial_change: Cell<bool>,
}

fn create_page_lock(table_id: TableId, mode: TableLockMode) -> Lock {
    Lock::on_pages(TableLock { table_id, mode })
}

impl Transaction {
    /// Returns whether no other transaction can lock or write a row of `table_id`.
    pub(super) fn is_pinned(&self, table_id: TableId) -> bool {
        self.locks.has_lasting_lock(create_page_lock(table_id, TableLockMode::Exclusive))
    }

    /// Takes a row or key lock that belongs to `table_id`. Returns whether the row is protected.
    pub(super) fn hold_row_lock(
        &self,
        table_id: TableId,
        lock: Lock,
        should_wait: bool,
    ) -> SqlResult<bool> {
        if self.is_pinned(table_id) {
            return Ok(true);
        }
        let lock_count = self.locks.get_lock_count();
        let is_held = self.locks.hold_lock(lock, should_wait)?;
        let added_count = self.locks.get_lock_count() - lock_count;
        let lock_counts = &mut *self.pinning.lock_counts.borrow_mut();
        match lock_counts.binary_search_by_key(&table_id, |(id, _)| *id) {
            Ok(index) => lock_counts[index].1 += added_count,
            Err(index) => lock_counts.insert(index, (table_id, added_count)),
        }
        Ok(is_held)
    }

    fn count_granted_locks(&self, table_id: TableId) -> usize {
        let lock_counts = self.pinning.lock_counts.borrow();
        let index = lock_counts.binary_search_by_key(&table_id, |(id, _)| *id);
        index.map_or(0, |index| lock_counts[index].1)
    }

    /// Follows each write and row lock. Pins `table` and flushes its writes, once they are many.
    pub(super) fn limit_table_size(
        &self,
        table: &TableSchema,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let limits = &self.manager.limits;
        let writes = self.writes.borrow().find_table(table.id);
        let byte_count = writes.map_or(0, |writes| writes.borrow().byte_count);
        let lock_count = self.count_granted_locks(table.id).min(self.locks.get_lock_count());
        let is_flush_due = self.is_flush_due(table.id, byte_count);
        if is_flush_due || lock_count >= limits.pinning_lock_count {
            let factor =
                (byte_count / limits.buffered_bytes).max(lock_count / limits.pinning_lock_count);
            let should_wait = factor >= limits.waiting_factor;
            // Row locks cost only memory, whereas a pin would make writers wait for page fetches.
            let should_pin = should_wait || is_flush_due || !self.host.is_cache_warming_up();
            if should_pin && self.pin_table(table, should_wait, context)? && is_flush_due {
                if self.increments.has_reserved_change() {
                    self.apply_shared_increments(context)?;
                }
                self.change_table(table.id, context, |_| Ok(()))?;
            }
        }
        self.report_memory_growth(table.id)
    }

    /// A report visits each table, so a transaction with many tables collects their growth first.
    fn report_memory_growth(&self, table_id: TableId) -> SqlResult<()> {
        const MAX_PROMPT_TABLE_COUNT: usize = 64;
        const UNREPORTED_BYTES_PER_TABLE: usize = 128;
        let table_count = self.writes.borrow().count_tables() + self.reads.borrow().tables.len();
        if table_count > MAX_PROMPT_TABLE_COUNT {
            let writes = self.writes.borrow().find_table(table_id);
            let write_bytes = writes.map_or(0, |writes| writes.borrow().get_last_write_bytes());
            let total_bytes = self.pinning.unreported_byte_count.take() + LOCK_BYTES + write_bytes;
            if total_bytes < UNREPORTED_BYTES_PER_TABLE * table_count {
                self.pinning.unreported_byte_count.set(total_bytes);
                return Ok(());
            }
        }
        self.report_memory_usage()
    }

    /// A flush pins its table. That stops no further transaction if this one has the maintenance lock
    /// and an exclusive lock on `table_id`, so its pages then reach the log early.
    fn is_flush_due(&self, table_id: TableId, byte_count: usize) -> bool {
        let max_bytes = self.manager.limits.buffered_bytes;
        let early_bytes = (self.pinning.flushed_byte_count.get() / FLUSH_GROWTH_DIVISOR)
            .max(max_bytes.div_ceil(MIN_FLUSH_DIVISOR));
        let lock = Lock::on_table(TableLock { table_id, mode: TableLockMode::AccessExclusive });
        byte_count >= max_bytes
            || (byte_count >= early_bytes
                && self.locks.has_lasting_lock(Lock::MAINTENANCE)
                && self.locks.is_held(lock))
    }

    pub(super) fn report_memory_usage(&self) -> SqlResult<()> {
        let lock_bytes =
            (self.locks.get_lock_count() + self.increments.get_counts().0) * LOCK_BYTES;
        let read_bytes = self.reads.borrow().get_byte_count();
        let exempt_bytes = self.manager.limits.buffered_bytes.saturating_mul(EXEMPT_FLUSH_COUNT);
        let write_bytes = self.writes.borrow().get_byte_count(exempt_bytes);
        self.host.set_memory_usage(lock_bytes + read_bytes + write_bytes)
    }

    /// Returns whether `table` is pinned. A wait could deadlock two large transactions that PostgreSQL
    /// runs side by side, so it is the last resort.
    fn pin_table(
        &self,
        table: &TableSchema,
        should_wait: bool,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        if self.is_pinned(table.id) {
            return Ok(true);
        }
        let protects_reads = self.should_protect_reads() && !table.is_temporary;
        let mut locks = vec![create_page_lock(table.id, TableLockMode::Exclusive)];
        if protects_reads {
            let reads = self.reads.borrow();
            let table_ids = reads.tables.iter().map(|reads| reads.table.id);
            let table_ids = table_ids.filter(|&table_id| !self.locks.locks_rows_of(table_id));
            locks.extend(table_ids.map(|id| create_page_lock(id, TableLockMode::Share)));
        }
        if should_wait {
            self.locks.hold_lasting_lock(Lock::MAINTENANCE)?;
            locks.into_iter().try_for_each(|lock| self.locks.hold_lasting_lock(lock))?;
        } else if !self.locks.try_hold_together(&locks) {
            return Ok(false);
        }
        metrics::counter!("celldb_compute_pinned_transactions_total").increment(1);
        if protects_reads {
            self.pinning.protects_reads.set(true);
            let head = self.open_head()?;
            let version = self.get_committed_state()?.snapshot.get_version();
            let is_read = self.reads.borrow().tables.iter().any(|reads| reads.table.id == table.id);
            if (is_read && self.get_table_versions(table.id).any_row > version)
                || !self.validate_reads(head.get_version(), Some(&head), context)?
            {
                self.restart_on_newer_snapshot()?;
            }
        }
        Ok(true)
    }

    /// Stops the writers of the `tables` that a large transaction or one with DDL only reads.
    pub(super) fn protect_read_tables(&self, tables: &[TableLock]) -> SqlResult<()> {
        if !self.pinning.protects_reads.get() {
            return Ok(());
        }
        for table in tables.iter().filter(|table| !self.locks.locks_rows_of(table.table_id)) {
            self.locks.hold_lasting_lock(create_page_lock(table.table_id, TableLockMode::Share))?;
        }
        Ok(())
    }

    /// Moves the writes to `table_id` to the draft, and calls `change`. No other transaction must be
    /// able to commit to that table.
    pub(super) fn change_table<T>(
        &self,
        table_id: TableId,
        context: &dyn Context,
        change: impl FnOnce(&mut dyn Draft) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.adopt_newest_schema(table_id, context)?;
        let is_in_draft = self.writes.borrow().find_draft_snapshot(table_id).is_some();
        let output = self.modify_draft(|draft| {
            if !is_in_draft {
                self.advance_draft(draft)?;
            }
            self.flush_writes(table_id, draft, context)?;
            if !self.increments.has_reserved_change() {
                self.capture.spill_changes(draft)?;
            }
            change(draft)
        })?;
        self.publish_draft(Some(table_id)).map(|()| output)
    }

    /// Moves `draft` to the newest commit. Fails if the host has released a pinned table: its other
    /// writers may have changed the pages on which the draft or the write set builds.
    pub(super) fn advance_draft(&self, draft: &mut dyn Draft) -> SqlResult<()> {
        match self.locks.has_lost_pinned_table() {
            true => Err(self.create_conflict_error()),
            false => draft.advance_to_head(),
        }
    }

    fn flush_writes(
        &self,
        table_id: TableId,
        draft: &mut dyn Draft,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let Some(writes) = self.writes.borrow().find_table(table_id) else { return Ok(()) };
        let writes = writes.borrow();
        let flushed_writers = &mut *self.pinning.flushed_writers.borrow_mut();
        let mut writers = None;
        if self.has_open_locking_command() {
            let tables = Rc::make_mut(flushed_writers.get_or_insert_default());
            writers = Some(tables.entry(table_id).or_default());
        } else {
            *flushed_writers = None;
        }
        for batch in writes.list_final_writes().chunks(WRITES_PER_PREFETCH) {
            let changes = Vec::from_iter(batch.iter().filter_map(|write| write.create_change()));
            draft.prefetch_writes(&writes.table, &changes, context)?;
            for change in &changes {
                count_steps(STEPS_PER_WRITE)?;
                draft.write_row(&writes.table, change, context)?;
            }
            if let Some(writers) = &mut writers {
                writers.extend(
                    batch.iter().map(|write| (write.row_id..=write.row_id, write.command_id)),
                );
            }
        }
        self.pinning.flushed_byte_count.update(|count| count + writes.byte_count);
        let flush = (writes.table.clone(), self.next_write_number.get());
        self.pinning.flushed_tables.borrow_mut().insert(table_id, flush);
        Ok(())
    }

    /// Calls `modify`. No command sees its changes before [`publish_draft`](Self::publish_draft).
    pub(super) fn modify_draft<T>(
        &self,
        modify: impl FnOnce(&mut dyn Draft) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.check_draft()?;
        let draft = &mut *self.draft.borrow_mut();
        let draft = match draft {
            Some(draft) => draft,
            None => {
                self.begin_writing()?;
                self.locks.hold_lasting_lock(Lock::MAINTENANCE)?;
                draft.insert(self.storage.create_draft()?)
            }
        };
        self.pinning.has_unpublished_change.set(true);
        modify(&mut **draft).inspect_err(|_| self.pinning.has_partial_change.set(true))
    }

    /// Lets later commands see the draft, which has all writes to `table_id`.
    pub(super) fn publish_draft(&self, table_id: Option<TableId>) -> SqlResult<()> {
        if self.pinning.has_unpublished_change.get() {
            let snapshot = self.modify_draft(|draft| draft.create_snapshot())?;
            self.writes.replace_with(|writes| Rc::new(writes.create_successor(snapshot, table_id)));
            self.pinning.has_unpublished_change.set(false);
        }
        Ok(())
    }

    pub(super) fn restore_draft(&self, snapshot: Option<&Rc<dyn Snapshot>>) -> SqlResult<()> {
        self.pinning.has_partial_change.set(false);
        self.modify_draft(|draft| draft.restore_snapshot(snapshot))?;
        self.pinning.has_unpublished_change.set(false);
        Ok(())
    }

    pub(super) fn check_draft(&self) -> SqlResult<()> {
        match self.pinning.has_partial_change.get() {
            true => Err(SqlError::internal("a failed write of this transaction was not undone")),
            false => Ok(()),
        }
    }
}
