//! How far the pages of one group have followed its log.

use celldb_protocol::inventory::PageInventory;
use celldb_protocol::map::GroupUsage;
use celldb_protocol::{GroupId, Lsn, PAGE_SIZE, Record, RecordKind};
use celldb_storage::PageProgress;

use super::checkpoint_lag::{CheckpointLag, PageWork};
use super::debt::PageDebt;
use super::rate_meter::RateMeter;
use crate::log_server::disk_space::DiskSpace;
use crate::log_server::log_reads::ReadRequest;
use crate::log_server::replica_host::LogDisk;
use crate::time::{TICKS_PER_SECOND, Tick};

/// Pages that are this many records behind the commit LSN are not offered for fetches.
const MAX_CURRENT_LAG: u64 = 10_000;
/// Pages lag once a committed record has waited this long to be passed on. A takeover would wait too.
const MAX_FEED_DELAY: Tick = TICKS_PER_SECOND / 20;
/// Pages whose next record has been missing from the log for this long no longer delay writes.
const MAX_BLOCKED_TICKS: Tick = TICKS_PER_SECOND;
/// The pages outside the cache that a typical commit changes.
const PAGE_OPERATIONS_PER_COMMIT: usize = 3;
/// A bulk load does not last, so it must not drive other groups off its nodes.
const MAX_COUNTED_COMMIT_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct GroupFeed {
    /// `None` until the page service has loaded the group.
    progress: Option<PageProgress>,
    /// The `max_lsn` of the first progress.
    loaded_lsn: Lsn,
    /// The last record passed to the page service.
    fed_lsn: Lsn,
    /// Whether the record after `fed_lsn` is committed but missing from the log.
    is_blocked: bool,
    /// For how long that has lasted.
    blocked_ticks: Tick,
    /// `None` while the pages cannot follow the log.
    pub(super) debt: Option<PageDebt>,
    /// The highest LSN that a fetch has needed.
    awaited_lsn: Lsn,
    /// A commit LSN that has not been passed on, and the number of ticks since it was known.
    delayed_commit: Option<(Lsn, Tick)>,
    /// By how much the latest copy enlarges the pages.
    copy_bytes: u64,
    /// Whether that copy has not started, because `copy_bytes` are not free.
    is_copy_deferred: bool,
    pub(super) checkpoint_lag: CheckpointLag,
    /// The work since the last sample of `checkpoint_lag`.
    pub(super) recent_work: PageWork,
    pub(super) arrived_bytes: u64,
    pub(super) page_operations: RateMeter,
    log_bytes: RateMeter,
}

impl GroupFeed {
    pub fn get_progress(&self) -> PageProgress {
        self.progress.unwrap_or_default()
    }

    pub fn get_loaded_lsn(&self) -> Lsn {
        self.loaded_lsn
    }

    pub fn describe_pages(&self) -> PageInventory {
        self.progress.map_or(
            PageInventory::Loading,
            |PageProgress { applied_lsn, max_lsn, .. }| PageInventory::Loaded {
                applied_lsn,
                max_lsn,
            },
        )
    }

    /// Returns the first record that the pages need from the log, unless they are being copied.
    pub fn get_next_lsn(&self) -> Option<Lsn> {
        self.progress.filter(|progress| progress.copy.is_none()).map(|_| self.fed_lsn.next())
    }

    pub fn is_current(&self, commit_lsn: Lsn) -> bool {
        self.get_progress().is_readable
            && !self.is_blocked
            && commit_lsn.0.saturating_sub(self.fed_lsn.0) <= MAX_CURRENT_LAG
    }

    pub fn is_out_of_space(&self) -> bool {
        self.get_progress().is_out_of_space
    }

    pub fn has_timely_checkpoints(&self, now: Tick) -> bool {
        self.checkpoint_lag.is_timely(now)
    }

    pub fn is_checkpoint_overdue(&self) -> bool {
        self.checkpoint_lag.is_overdue()
    }

    pub fn is_lagging(&self) -> bool {
        self.delayed_commit.is_some_and(|(_, delay)| delay > MAX_FEED_DELAY)
    }

    /// Returns whether a fetch waits for records, and the page service has consumed all that it got.
    pub fn is_awaited(&self) -> bool {
        let PageProgress { applied_lsn, partial_record_count, .. } = self.get_progress();
        self.awaited_lsn > self.fed_lsn && applied_lsn.0 + partial_record_count == self.fed_lsn.0
    }

    /// Takes note of a fetch. Returns whether it needs records that have not been passed on.
    pub fn await_lsn(&mut self, lsn: Lsn) -> bool {
        self.awaited_lsn = self.awaited_lsn.max(lsn);
        lsn > self.fed_lsn
    }

    /// With `has_backlog`, the records that were passed on for fetches still count as delayed.
    pub fn tick(&mut self, commit_lsn: Lsn, has_backlog: bool) {
        self.page_operations.tick();
        self.log_bytes.tick();
        let processed_lsn =
            if has_backlog { self.get_progress().checkpoint_lsn } else { self.fed_lsn };
        self.delayed_commit = match self.delayed_commit {
            Some((lsn, delay)) if lsn > processed_lsn => Some((lsn, delay + 1)),
            _ => (commit_lsn > processed_lsn).then_some((commit_lsn, 0)),
        };
    }

    /// Call it once per tick. `can_write_pages` describes the node.
    pub fn update_debt(&mut self, commit_lsn: Lsn, can_write_pages: bool) {
        self.blocked_ticks = if self.is_blocked { self.blocked_ticks + 1 } else { 0 };
        let is_applying = can_write_pages
            && self.get_progress().is_readable
            && self.blocked_ticks < MAX_BLOCKED_TICKS;
        let debt = self.debt.take().filter(|_| self.fed_lsn < commit_lsn);
        self.debt = is_applying.then(|| debt.unwrap_or_default());
    }

    pub fn handle_progress(&mut self, progress: PageProgress) {
        if let Some((previous, current)) = self.get_progress().copy.zip(progress.copy) {
            let page_count = current.copied_page_count.saturating_sub(previous.copied_page_count);
            self.recent_work.copied_bytes += page_count * PAGE_SIZE as u64;
        }
        let is_continuous = self.progress.is_some_and(|previous| {
            previous.copy.is_none() && previous.applied_lsn <= progress.applied_lsn
        });
        self.fed_lsn = if is_continuous {
            self.fed_lsn.max(progress.applied_lsn)
        } else {
            progress.applied_lsn
        };
        if self.progress.replace(progress).is_none() {
            self.loaded_lsn = progress.max_lsn;
        }
        // A progress of removed pages can precede that of their replacement.
        self.loaded_lsn = self.loaded_lsn.min(progress.max_lsn);
    }

    pub fn get_page_bytes(&self) -> u64 {
        self.get_progress().page_count * PAGE_SIZE as u64
    }

    pub fn get_usage(&self) -> GroupUsage {
        GroupUsage {
            page_bytes: self.get_page_bytes(),
            page_operations_per_second: self.page_operations.get_rate_per_second(),
            log_bytes_per_second: self.log_bytes.get_rate_per_second(),
        }
    }

    /// Takes note of `records` that an owner has sent.
    pub fn record_writes(&mut self, records: &[Record]) {
        let byte_count = count_payload_bytes(records);
        self.recent_work.arrived_bytes += byte_count as u64;
        if let Some(debt) = &mut self.debt {
            debt.record_arrival(byte_count);
        }
        for record in records.iter().filter(|record| record.kind == RecordKind::Final) {
            self.log_bytes.record_amount(record.payload.len().min(MAX_COUNTED_COMMIT_BYTES));
            self.page_operations.record_amount(PAGE_OPERATIONS_PER_COMMIT);
        }
    }

    /// Returns the space that a running copy has yet to take.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.get_progress().copy.map_or(0, |copy| {
            let copied_share = copy.copied_page_count as f64 / copy.total_page_count.max(1) as f64;
            (self.copy_bytes as f64 * (1.0 - copied_share)) as u64
        })
    }

    /// Returns the space for which a copy waits.
    pub fn get_deferred_bytes(&self) -> u64 {
        if self.is_copy_deferred && self.is_blocked { self.copy_bytes } else { 0 }
    }

    /// Reserves the space for a copy of pages whose size is `page_bytes`, and which take
    /// `stored_bytes` on a peer. Those of dropped data take almost nothing. Returns whether it fits.
    pub fn try_start_copy(
        &mut self,
        page_bytes: u64,
        stored_bytes: Option<u64>,
        space: &mut DiskSpace,
    ) -> bool {
        let growth_bytes = page_bytes.saturating_sub(self.get_page_bytes());
        self.copy_bytes = growth_bytes.min(stored_bytes.unwrap_or(u64::MAX));
        self.is_copy_deferred = !space.try_reserve_copy_space(self.copy_bytes);
        if !self.is_copy_deferred {
            self.progress.get_or_insert_default().copy = Some(Default::default());
        }
        !self.is_copy_deferred
    }

    /// Returns the records that the pages need next: up to `commit_lsn`, about `max_bytes` at most.
    /// If they are not in memory, it starts a read instead.
    pub fn read_records(
        &mut self,
        group: GroupId,
        commit_lsn: Lsn,
        max_bytes: usize,
        disk: &mut LogDisk,
    ) -> Vec<Record> {
        let records = self.get_next_lsn().filter(|lsn| *lsn <= commit_lsn).and_then(|first_lsn| {
            disk.start_read(
                ReadRequest { group, first_lsn, last_lsn: commit_lsn, peer: None },
                max_bytes,
            )
        });
        self.is_blocked = records.as_ref().is_some_and(Vec::is_empty);
        records.unwrap_or_default()
    }

    /// Counts `records` as passed on if they start at the next LSN, and returns whether they do.
    pub fn accept_records(&mut self, records: &[Record]) -> bool {
        let is_next = records.first().is_some_and(|record| Some(record.lsn) == self.get_next_lsn());
        if is_next {
            self.fed_lsn = Lsn(self.fed_lsn.0 + records.len() as u64);
            let byte_count = count_payload_bytes(records);
            self.recent_work.applied_bytes += byte_count as u64;
            if let Some(debt) = &mut self.debt {
                debt.record_application(byte_count);
            }
        }
        is_next
    }
}

pub(super) fn count_payload_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.payload.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_awaited_in_the_middle_of_a_commit() {
        let mut feed = GroupFeed::default();
        feed.handle_progress(PageProgress::default());
        let record = Record {
            lsn: Lsn(1),
            kind: RecordKind::Partial,
            time: None,
            checksum: 0,
            payload: Default::default(),
        };
        assert!(feed.accept_records(&[record]) && feed.await_lsn(Lsn(2)));
        assert!(!feed.is_awaited());
        feed.handle_progress(PageProgress { partial_record_count: 1, ..PageProgress::default() });
        assert!(feed.is_awaited());
    }

    #[test]
    fn lags_during_backlog_although_all_records_were_passed_on() {
        let mut feed = GroupFeed::default();
        feed.handle_progress(PageProgress { applied_lsn: Lsn(5), ..PageProgress::default() });
        for has_backlog in [false, true, false] {
            (0..2 * MAX_FEED_DELAY).for_each(|_| feed.tick(Lsn(5), has_backlog));
            assert_eq!(feed.is_lagging(), has_backlog);
        }
    }
}
