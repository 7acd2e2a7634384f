//! The records that a writer has appended and a quorum has not yet acknowledged.

use std::collections::VecDeque;

use celldb_protocol::{Lsn, Record};

/// Bound on the uncommitted bytes that are sent to replicas, and therefore on the work of a
/// takeover (I6). At a 2 ms round trip it admits 1 GB/s.
const WINDOW_BYTES: usize = 2 << 20;
/// Charged per record in addition to its payload, so that the window also bounds the record count.
const RECORD_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tail {
    commit_lsn: Lsn,
    records: VecDeque<Record>,
    byte_count: usize,
    /// The window: the leading records, which may be sent to replicas.
    released_count: usize,
    released_byte_count: usize,
}

impl Tail {
    pub fn new(commit_lsn: Lsn) -> Self {
        Self { commit_lsn, ..Self::default() }
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.commit_lsn
    }

    pub fn get_released_lsn(&self) -> Lsn {
        Lsn(self.commit_lsn.0 + self.released_count as u64)
    }

    pub fn get_last_lsn(&self) -> Lsn {
        Lsn(self.commit_lsn.0 + self.records.len() as u64)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn exceeds_window(&self) -> bool {
        self.byte_count >= WINDOW_BYTES
    }

    pub fn push(&mut self, record: Record) {
        assert_eq!(
            record.lsn,
            self.get_last_lsn().next(),
            "a writer's records have consecutive LSNs"
        );
        self.byte_count += get_charge(&record);
        self.records.push_back(record);
    }

    pub fn can_release(&self) -> bool {
        self.released_count < self.records.len() && self.released_byte_count < WINDOW_BYTES
    }

    /// Extends the window as far as it may go, and at least to `required_lsn`.
    pub fn release(&mut self, required_lsn: Lsn) {
        while self.can_release() || self.get_released_lsn() < required_lsn {
            self.released_byte_count += get_charge(&self.records[self.released_count]);
            self.released_count += 1;
        }
    }

    /// Returns the released records after `previous_lsn`, which is at least the commit LSN.
    pub fn copy_released(&self, previous_lsn: Lsn) -> Vec<Record> {
        self.records
            .range((previous_lsn.0 - self.commit_lsn.0) as usize..self.released_count)
            .cloned()
            .collect()
    }

    pub fn commit(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.get_released_lsn());
        while let Some(record) = self.records.pop_front_if(|record| record.lsn <= lsn) {
            self.commit_lsn = record.lsn;
            self.released_count -= 1;
            self.byte_count -= get_charge(&record);
            self.released_byte_count -= get_charge(&record);
        }
    }
}

fn get_charge(record: &Record) -> usize {
    record.payload.len() + RECORD_OVERHEAD_BYTES
}
