//! Savepoints, for `SAVEPOINT`, exception handlers and failed statements.

use std::rc::Rc;

use celldb_sql_types::{SqlResult, count_infallible_steps};

use super::Transaction;
use super::capture::CaptureMark;
use super::pinning::FlushedWriters;
use crate::read_set::{Read, ReadVersions};
use crate::write_set::{WriteNumber, WriteSet};
use crate::{AccessPath, ColumnSet, KeyRange, RowStore};

/// It keeps the state of the draft alive, if the transaction has one.
#[derive(Clone)]
pub struct Savepoint {
    writes: Rc<WriteSet>,
    next_write_number: WriteNumber,
    flushed_writers: Option<Rc<FlushedWriters>>,
    increment_counts: (usize, usize),
    capture: CaptureMark,
    pub(super) lock_count: usize,
}

/// Two marks of a transaction are equal only if it has written no row between them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WriteMark {
    next_write_number: WriteNumber,
    increment_count: usize,
}

impl Transaction {
    pub fn get_write_mark(&self) -> WriteMark {
        let next_write_number = self.next_write_number.get();
        WriteMark { next_write_number, increment_count: self.increments.get_counts().0 }
    }

    pub(super) fn mark_savepoint(&self) -> Savepoint {
        Savepoint {
            writes: self.writes.borrow().clone(),
            next_write_number: self.next_write_number.get(),
            flushed_writers: self.pinning.flushed_writers.borrow().clone(),
            increment_counts: self.increments.get_counts(),
            capture: self.capture.create_mark(),
            lock_count: self.locks.get_lock_count(),
        }
    }

    pub(super) fn undo_writes(&self, savepoint: &Savepoint) -> SqlResult<()> {
        let current = self.writes.replace(savepoint.writes.clone());
        savepoint.writes.undo_writes(savepoint.next_write_number);
        self.pinning.flushed_writers.replace(savepoint.flushed_writers.clone());
        self.row_moves.borrow_mut().undo_moves(savepoint.next_write_number);
        self.increments.restore_counts(savepoint.increment_counts);
        self.capture.restore_mark(&savepoint.capture);
        if Rc::ptr_eq(&current, &savepoint.writes) && !self.pinning.has_unpublished_change.get() {
            return Ok(());
        }
        drop(current);
        self.invalidate_row_id_counters();
        self.restore_draft(savepoint.writes.draft_snapshot.as_ref())
    }

    /// Records what the success of the writes since `savepoint` has revealed (TXN-3).
    pub(super) fn convert_writes_to_reads(&self, savepoint: &Savepoint) -> SqlResult<()> {
        let first_number = savepoint.next_write_number;
        let increment_count = savepoint.increment_counts.0;
        if !self.records_reads()
            || (first_number == self.next_write_number.get()
                && increment_count == self.increments.get_counts().0)
        {
            return Ok(());
        }
        let validated = self.get_committed_state()?.snapshot.get_version();
        let versions = ReadVersions::new(validated, self.storage.get_head_version());
        let reads = &mut *self.reads.borrow_mut();
        self.increments.convert_to_reads(increment_count, versions, reads);
        for writes in self.writes.borrow().list_tables() {
            let writes = writes.borrow();
            for write in writes.list_writes_from(first_number) {
                // A cancelled statement still has to record its reads.
                count_infallible_steps(2);
                let Some(new_row) = &write.new_row else { continue };
                reads.probed_table_ids.insert(writes.table.id);
                reads.add_probed_row(&writes.table, new_row, versions);
                if let Some(stored_row) = &write.stored_row {
                    let columns = ColumnSet::from_difference(stored_row, new_row)
                        .union(&self.increments.get_used_columns(writes.table.id));
                    reads.add_read(&writes.table, Read::from_row(write.row_id, columns, versions));
                }
            }
        }
        for (table, end_number) in self.pinning.flushed_tables.borrow().values() {
            if *end_number > first_number {
                let read = Read::new(AccessPath::Table, KeyRange::ALL, ColumnSet::ALL, versions);
                reads.add_read(table, read);
            }
        }
        Ok(())
    }
}
