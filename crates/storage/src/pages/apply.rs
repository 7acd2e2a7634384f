//! How committed records change a group's pages. It needs no read, so it never waits for the disk.

use std::collections::VecDeque;

use bytes::Bytes;
use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::{Lsn, Record, RecordKind};

use super::change::{Change, PageKey};
use super::group::GroupPages;
use super::state::DatabaseListing;

#[derive(Default)]
pub struct UnappliedRecords {
    /// The payloads of the `Partial` records after `applied_lsn`.
    partial_payloads: Vec<Bytes>,
    /// Records that wait for memory. The caller sends few while there is a backlog.
    queue: VecDeque<Record>,
}

impl UnappliedRecords {
    pub fn has_queued_records(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn count_partial_records(&self) -> u64 {
        self.partial_payloads.len() as u64
    }
}

impl GroupPages {
    pub fn apply_records(&mut self, records: Vec<Record>) {
        self.unapplied.queue.extend(records);
        self.apply_queued_records();
    }

    pub fn apply_queued_records(&mut self) {
        while !self.context.is_out_of_memory()
            && let Some(record) = self.unapplied.queue.pop_front()
        {
            let partial_count = self.unapplied.count_partial_records();
            let expected_lsn = Lsn(self.state.applied_lsn.next().0 + partial_count);
            if record.lsn == expected_lsn && self.copy.is_none() && !self.is_halted {
                self.apply_record(record);
            }
        }
    }

    pub fn discard_unapplied_records(&mut self) {
        self.unapplied = UnappliedRecords::default();
    }

    /// Stores a whole page that no commit has delivered.
    pub fn replace_page(&mut self, key: PageKey, image: Change) {
        self.context.cache.borrow_mut().remove_page(self.id, key);
        self.buffer.update_change(key, |change| *change = image);
        self.has_unflushed_changes = true;
        self.context.is_scheduling_due.set(true);
    }

    fn apply_record(&mut self, record: Record) {
        self.count_applied_bytes(record.payload.len() as u64);
        let partial_payloads = &mut self.unapplied.partial_payloads;
        let result = match record.kind {
            RecordKind::Partial => return partial_payloads.push(record.payload),
            RecordKind::Marker => {
                partial_payloads.clear();
                Ok(())
            }
            RecordKind::TimeMarker => Ok(()),
            RecordKind::Final if partial_payloads.is_empty() => {
                self.apply_commit(record.lsn, &record.payload)
            }
            RecordKind::Final => {
                partial_payloads.push(record.payload);
                let payload = std::mem::take(partial_payloads).concat();
                self.apply_commit(record.lsn, &payload)
            }
        };
        match result {
            Ok(()) => (self.state.applied_lsn, self.state.copy_plan) = (record.lsn, None),
            Err(error) => {
                tracing::error!(group = %self.id, lsn = %record.lsn, %error, "cannot apply a commit");
                self.is_halted = true;
                self.repairs.clear();
                self.buffer.discard_active_changes(|_| true);
                self.context.cache.borrow_mut().remove_group(self.id);
            }
        }
        self.has_unflushed_changes = !self.is_halted;
    }

    fn apply_commit(&mut self, lsn: Lsn, payload: &[u8]) -> Result<(), CommitError> {
        let commit = Commit::decode(payload)?;
        let Commit { database, page_count, .. } = commit;
        if page_count > 0 && self.context.is_deleted(database) {
            return Ok(());
        }
        self.state.catalog.update_database(DatabaseListing {
            database,
            page_count,
            changed_lsn: lsn,
        });
        let mut cache = self.context.cache.borrow_mut();
        for delta in commit {
            let delta = delta?;
            let key = (database, delta.page_number);
            self.buffer.update_change(key, |change| {
                if let Some(image) = cache.remove_page(self.id, key) {
                    *change = image;
                }
                change.add_delta(&delta)
            })?;
            if let Some(repair) = self.repairs.get_mut(&key) {
                repair.change.add_delta(&delta)?;
            }
        }
        Ok(())
    }
}
