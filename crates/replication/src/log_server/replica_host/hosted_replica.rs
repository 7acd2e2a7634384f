//! The log replica of one group, and the removal of its old records.

use celldb_protocol::history::EpochHistory;
use celldb_protocol::inventory::PageInventory;
use celldb_protocol::log::ReplicaState;
use celldb_protocol::{Epoch, GroupId, Lsn, Record};

use super::archive_backlog::ArchiveBacklog;
use super::log_disk::LogDisk;
use crate::log_server::environment::Environment;
use crate::log_server::page_feed::{GroupFeed, PageFeed};
use crate::replica::Fork;
use crate::time::Tick;
use crate::{Replica, ReplicaContext, ReplicaMetadata};

pub struct HostedReplica {
    pub group: GroupId,
    pub replica: Replica,
    /// The prefix of the log that has been removed from the store.
    removed_lsn: Lsn,
    /// An LSN up to which the log was removable at the given time.
    retention_mark: (Tick, Lsn),
    /// Records up to it have been kept for a whole retention period, or have exceeded the backlog.
    expired_lsn: Lsn,
    /// The last record that the archiver has confirmed since this process started.
    pub(super) archived_lsn: Lsn,
    archive_backlog: ArchiveBacklog,
}

impl HostedReplica {
    pub(super) fn new(group: GroupId, mut replica: Replica, uptime: Tick) -> Self {
        // The owner of the cell map asks for no lease.
        if group != GroupId::MAP {
            replica.assume_lease(uptime);
        }
        Self {
            group,
            replica,
            removed_lsn: Lsn::ZERO,
            retention_mark: (0, Lsn::ZERO),
            expired_lsn: Lsn::ZERO,
            archived_lsn: Lsn::ZERO,
            archive_backlog: ArchiveBacklog::default(),
        }
    }

    /// Loads the group's state from the store. A tail that cannot be read whole is cut, and the
    /// replica then says that it does not know, instead of denying the records.
    pub(super) fn load(
        group: GroupId,
        metadata: ReplicaMetadata,
        is_store_damaged: bool,
        disk: &mut LogDisk,
        environment: &Environment,
    ) -> Self {
        let commit_lsn = disk.store.get_commit_lsn(group).max(metadata.truncate_lsn);
        let stored_lsn =
            disk.store.get_ranges(group).last().map_or(Lsn::ZERO, |range| *range.end());
        let tail = disk.read_tail(group, commit_lsn.next());
        let last_lsn = tail.last().map_or(commit_lsn, |record| record.lsn);
        let options = &environment.options;
        let mut replica =
            Replica::open(options.node, options.boot, group, metadata, commit_lsn, tail);
        if stored_lsn > Lsn::ZERO {
            let last_records = disk.read_tail(group, stored_lsn);
            replica.observe_time(last_records.last().map_or(0, Record::get_unix_micros));
        }
        if is_store_damaged || last_lsn < stored_lsn {
            replica.mark_incomplete(&mut disk.store);
            disk.store.remove_suffix(group, last_lsn);
        }
        Self::new(group, replica, environment.now)
    }

    pub(super) fn drive_replica(
        &mut self,
        disk: &mut LogDisk,
        pages: &PageFeed,
        environment: &mut Environment,
        action: impl FnOnce(&mut Replica, &mut ReplicaContext),
    ) {
        let (feed, commit_lsn) = (pages.get_feed(self.group), self.replica.get_commit_lsn());
        let mut context = ReplicaContext {
            is_disk_full: environment.space.is_disk_full(),
            max_commit_mib: environment.space.free_space.max_commit_mib,
            max_freeing_commit_mib: environment.space.free_space.max_freeing_commit_mib,
            checkpoint_lsn: feed.map_or(Lsn::ZERO, |feed| feed.get_progress().checkpoint_lsn),
            has_current_pages: feed
                .is_some_and(|feed| feed.is_current(commit_lsn) && !feed.is_lagging()),
            page_lag: pages.classify_lag(self.group, environment.options.max_page_lag_bytes),
            log: &mut disk.store,
            outbox: &mut environment.outbox,
            disk_clocks: disk.clock.get_clocks(),
            proven_clock: &disk.clock.proven_clock,
            witnessed_clocks: &disk.clock.witnessed_clocks,
            included_nodes: environment.included_nodes.as_ref(),
            pages: feed.map_or(PageInventory::Absent, GroupFeed::describe_pages),
            loaded_page_lsn: feed.map_or(Lsn::ZERO, GroupFeed::get_loaded_lsn),
        };
        action(&mut self.replica, &mut context);
        if self.replica.has_pending_replies() {
            disk.waiting_groups.insert(self.group);
        }
    }

    pub fn is_voting(&self) -> bool {
        self.replica.get_state() == ReplicaState::Voting
    }

    pub fn is_retired(&self) -> bool {
        self.replica.get_state() == ReplicaState::Retired
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self.replica.get_state(), ReplicaState::Recovering | ReplicaState::Incomplete)
    }

    /// Returns whether a comparison with the group's history has found no fork (LOG-7).
    pub fn has_checked_history(&self) -> bool {
        !self.is_recovering() && !self.replica.may_have_fork()
    }

    /// A replica that has promised a higher epoch may hold pages that the fetching owner never wrote.
    pub fn admits_fetch(&self, epoch: Epoch) -> bool {
        self.is_voting() && epoch >= self.replica.get_min_epoch()
    }

    /// Returns the last record that this replica knows to be committed, or that is in its tail and
    /// in `history`. A former member never learns that its last records committed, yet it may hold
    /// their only copy. The result is 0 if `history` has another record at `needed_lsn` (LOG-7).
    pub fn find_committed_lsn(&self, history: &EpochHistory, needed_lsn: Lsn) -> Lsn {
        let replica = &self.replica;
        if replica.get_fork() == Some(Fork::LogAndPages)
            || replica.is_excluded_by(history, needed_lsn)
        {
            return Lsn::ZERO;
        }
        replica.get_metadata().history.find_common_lsn(
            history,
            replica.get_commit_lsn(),
            replica.get_last_lsn(),
        )
    }

    /// Takes note that the store has received records from `first_lsn` on, which may be removable.
    pub(super) fn record_backfill(&mut self, first_lsn: Lsn) {
        self.removed_lsn = self.removed_lsn.min(first_lsn.previous());
    }

    /// Removes the records that neither the group nor a restart of this node's pages can need,
    /// once they are archived, have been kept for between one and two retention periods, or exceed
    /// the archive's share of a long log.
    pub(super) fn truncate_log(
        &mut self,
        feed: Option<&GroupFeed>,
        disk: &mut LogDisk,
        environment: &Environment,
    ) {
        let truncate_lsn = self.replica.get_metadata().truncate_lsn;
        let lsn =
            feed.map_or(truncate_lsn, |feed| feed.get_progress().checkpoint_lsn.min(truncate_lsn));
        let (retention, (mark_time, mark_lsn)) =
            (environment.options.archive_retention, self.retention_mark);
        if environment.now >= mark_time + retention {
            self.retention_mark = (environment.now, lsn);
            self.expired_lsn = self.expired_lsn.max(if retention == 0 { lsn } else { mark_lsn });
        }
        let limit_bytes = environment.space.get_archive_limit_bytes();
        let (commit_lsn, written_bytes) =
            (self.replica.get_commit_lsn(), disk.store.get_written_bytes());
        let overflow_lsn = self.archive_backlog.advance_overflow(
            commit_lsn,
            written_bytes,
            limit_bytes,
            environment.options.min_archive_retention,
            environment.now,
        );
        if environment.space.get_log_space().log_bytes >= limit_bytes {
            self.expired_lsn = self.expired_lsn.max(overflow_lsn.min(lsn));
        }
        let lsn = lsn.min(self.expired_lsn.max(self.archived_lsn));
        if std::mem::replace(&mut self.removed_lsn, lsn) != lsn {
            disk.store.remove_prefix(self.group, lsn);
        }
    }
}
