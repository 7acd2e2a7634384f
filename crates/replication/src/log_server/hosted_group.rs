//! Everything that a log node keeps for one group: the replica, its pages and its backfill.

use std::ops::RangeInclusive;

use celldb_protocol::heartbeat::ReplicaReport;
use celldb_protocol::history::EpochHistory;
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::map_service::ReplicaStatus;
use celldb_protocol::{CellMap, Epoch, GroupId, Lsn, NodeId, Record};
use celldb_storage::{PageCommand, PageProgress};

use super::backfill::{Backfill, BackfillStep, list_holes};
use super::environment::Environment;
use super::page_feed::PageFeed;
use super::witness::OwnerWitness;
use crate::owner::HealthView;
use crate::replica::are_records_valid;
use crate::time::Tick;
use crate::{Replica, ReplicaContext, ReplicaMetadata};

/// Size of one backfill reply.
const BACKFILL_BYTES: usize = 512 << 10;

pub(super) struct HostedGroup {
    group: GroupId,
    pub replica: Replica,
    pub pages: Option<PageFeed>,
    backfill: Backfill,
    /// The other log nodes, in the order in which to ask them for records and pages. Former
    /// members come last, but may hold the only copy.
    peers: Vec<NodeId>,
    /// The prefix of the log that has been removed from the store.
    removed_lsn: Lsn,
    /// An LSN up to which the log was removable at the given time.
    retention_mark: (Tick, Lsn),
    /// The previous mark. Records up to it have been kept for a whole retention period.
    expired_lsn: Lsn,
    /// The last record that the archiver has confirmed since this process started.
    pub archived_lsn: Lsn,
}

impl HostedGroup {
    pub fn new(group: GroupId, mut replica: Replica, uptime: Tick) -> Self {
        // The owner of the cell map asks for no lease.
        if group != GroupId::MAP {
            replica.assume_lease(uptime);
        }
        Self {
            group,
            replica,
            pages: None,
            backfill: Backfill::default(),
            peers: Vec::new(),
            removed_lsn: Lsn::ZERO,
            retention_mark: (0, Lsn::ZERO),
            expired_lsn: Lsn::ZERO,
            archived_lsn: Lsn::ZERO,
        }
    }

    /// Loads the group's state from the store. A tail that cannot be read whole is cut, and the
    /// replica then says that it does not know, instead of denying the records.
    pub fn load(
        group: GroupId,
        metadata: ReplicaMetadata,
        is_store_damaged: bool,
        environment: &mut Environment,
    ) -> Self {
        let commit_lsn = environment.store.get_commit_lsn(group).max(metadata.truncate_lsn);
        let stored_lsn =
            environment.store.get_ranges(group).last().map_or(Lsn::ZERO, |range| *range.end());
        let tail = environment.read_records(group, commit_lsn.next(), stored_lsn, usize::MAX);
        let last_lsn = tail.last().map_or(commit_lsn, |record| record.lsn);
        let mut replica = Replica::open(
            environment.options.node,
            environment.options.boot,
            group,
            metadata,
            commit_lsn,
            tail,
        );
        if is_store_damaged || last_lsn < stored_lsn {
            replica.mark_incomplete(&mut environment.store);
            environment.store.remove_suffix(group, last_lsn);
        }
        Self::new(group, replica, environment.now)
    }

    pub fn drive_replica(
        &mut self,
        environment: &mut Environment,
        action: impl FnOnce(&mut Replica, &mut ReplicaContext),
    ) {
        let mut context = ReplicaContext {
            is_disk_full: environment.is_disk_full(),
            max_commit_mib: environment.free_space.max_commit_mib,
            checkpoint_lsn: self.get_page_progress().checkpoint_lsn,
            has_current_pages: self.has_current_pages()
                && !self.pages.as_ref().is_some_and(PageFeed::is_lagging),
            log: &mut environment.store,
            outbox: &mut environment.outbox,
            disk_clocks: environment.disk_clock.get_clocks(),
        };
        action(&mut self.replica, &mut context);
    }

    pub fn update_placement(
        &mut self,
        map: &CellMap,
        placement: &GroupPlacement,
        environment: &mut Environment,
    ) {
        self.drive_replica(environment, |replica, context| {
            replica.update_placement(placement, context)
        });
        let node = environment.options.node;
        self.peers = map.list_nodes(Role::Log).filter(|peer| *peer != node).collect();
        self.peers.sort_by_key(|peer| {
            placement
                .list_participants()
                .find(|member| member.node == *peer)
                .map_or(2, |member| u8::from(!member.keeps_pages))
        });
        if is_page_replica(placement, node) && !self.replica.get_metadata().has_pages {
            self.replica.set_has_pages(true, &mut environment.store);
        }
        if self.replica.get_metadata().has_pages {
            self.pages.get_or_insert_default();
            environment
                .page_commands
                .push(PageCommand::AddGroup { group: self.group, peers: self.peers.clone() });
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

    pub fn get_page_progress(&self) -> PageProgress {
        self.pages.as_ref().map(PageFeed::get_progress).unwrap_or_default()
    }

    pub fn has_current_pages(&self) -> bool {
        self.pages.as_ref().is_some_and(|pages| pages.is_current(self.replica.get_commit_lsn()))
    }

    /// A replica that has promised a higher epoch may hold pages that the fetching owner never wrote.
    pub fn admits_fetch(&self, epoch: Epoch) -> bool {
        self.is_voting() && self.pages.is_some() && epoch >= self.replica.get_min_epoch()
    }

    pub fn handle_page_progress(&mut self, progress: PageProgress) {
        if let Some(pages) = &mut self.pages {
            pages.handle_progress(progress);
        }
    }

    /// Passes committed records to the page service, and returns their size.
    pub fn feed_pages(&mut self, max_bytes: usize, environment: &mut Environment) -> usize {
        let commit_lsn = self.replica.get_commit_lsn();
        self.pages
            .as_mut()
            .map_or(0, |pages| pages.feed_records(self.group, commit_lsn, max_bytes, environment))
    }

    /// Removes the records that neither the group nor a restart of this node's pages can need,
    /// once they are archived or have been kept for between one and two retention periods.
    pub fn truncate_log(&mut self, environment: &mut Environment) {
        let truncate_lsn = self.replica.get_metadata().truncate_lsn;
        let lsn = self
            .pages
            .as_ref()
            .map_or(truncate_lsn, |pages| pages.get_progress().checkpoint_lsn.min(truncate_lsn));
        let (retention, (mark_time, mark_lsn)) =
            (environment.get_archive_retention(), self.retention_mark);
        if environment.now >= mark_time + retention {
            self.retention_mark = (environment.now, lsn);
            self.expired_lsn = if retention == 0 { lsn } else { mark_lsn };
        }
        let lsn = lsn.min(self.expired_lsn.max(self.archived_lsn));
        if std::mem::replace(&mut self.removed_lsn, lsn) != lsn {
            environment.store.remove_prefix(self.group, lsn);
        }
    }

    /// Removes the page files and, if the node is no member, the log. The caller has checked that
    /// the current members have truncated their logs in the current generation. Returns whether
    /// nothing is left.
    pub fn remove_unneeded_data(
        &mut self,
        placement: &GroupPlacement,
        environment: &mut Environment,
    ) -> bool {
        if !is_page_replica(placement, environment.options.node) && self.pages.take().is_some() {
            environment.page_commands.push(PageCommand::RemoveGroup { group: self.group });
            self.replica.set_has_pages(false, &mut environment.store);
        }
        let is_retired = self.is_retired();
        if is_retired {
            environment.store.remove_group(self.group);
        }
        is_retired
    }

    /// Requests the first missing records, or starts a page copy if the log no longer reaches
    /// back to the pages. Returns whether it sent a request.
    pub fn advance_backfill(&mut self, health: &HealthView, environment: &mut Environment) -> bool {
        if !self.is_voting() || !self.backfill.is_ready(environment.now) {
            return false;
        }
        let Some(hole) = self.list_missing_records(environment).into_iter().next() else {
            return false;
        };
        let is_truncated = *hole.start() <= self.replica.get_metadata().truncate_lsn;
        // With a full disk, only a checkpoint can free space, and only the pages can lead to one.
        if environment.is_disk_full() && self.pages.is_none() {
            return false;
        }
        let mut sources =
            self.peers.iter().copied().filter(|peer| health.get_heartbeat(*peer).is_some());
        if let BackfillStep::Requested = self.backfill.request_records(
            self.group,
            hole,
            &self.replica.get_metadata().history,
            sources.clone(),
            environment,
        ) {
            return true;
        }
        let first_source = sources.clone().next();
        let source = sources.find(|peer| {
            health.get_report(*peer, self.group).is_some_and(|report| report.has_current_pages)
        });
        if let Some((pages, source)) =
            self.pages.as_mut().zip(source.or(first_source)).filter(|_| is_truncated)
        {
            pages.start_copy(self.group, source, health.get_page_bytes(self.group), environment);
        }
        false
    }

    /// Requests the records that a former member's pages need next. Those pages may be the only
    /// copy, and a restart leaves them unreadable until they have replayed all that they had applied,
    /// which can be more than the replica had stored. Returns whether it sent a request.
    pub fn advance_retired_pages(
        &mut self,
        health: &HealthView,
        environment: &mut Environment,
    ) -> bool {
        let Some(first_lsn) = self.pages.as_ref().and_then(PageFeed::get_next_lsn) else {
            return false;
        };
        let sources =
            self.peers.iter().copied().filter(|peer| health.get_heartbeat(*peer).is_some());
        // The replica's history says nothing about records past its commit LSN.
        let (lsns, history) = (first_lsn..=Lsn(u64::MAX), EpochHistory::default());
        self.backfill.is_ready(environment.now)
            && matches!(
                self.backfill.request_records(self.group, lsns, &history, sources, environment),
                BackfillStep::Requested
            )
    }

    /// Returns committed records only: those that this replica knows to be, and those in its tail
    /// that are in `history`. A former member never learns that its last records committed, yet it
    /// may hold their only copy.
    pub fn read_committed_records(
        &self,
        first_lsn: Lsn,
        last_lsn: Lsn,
        history: &EpochHistory,
        environment: &mut Environment,
    ) -> Vec<Record> {
        let replica = &self.replica;
        let common_lsn = replica.get_metadata().history.find_common_lsn(
            history,
            replica.get_commit_lsn(),
            replica.get_last_lsn(),
        );
        environment.read_records(self.group, first_lsn, last_lsn.min(common_lsn), BACKFILL_BYTES)
    }

    pub fn store_backfill(
        &mut self,
        source: NodeId,
        first_lsn: Lsn,
        records: &[Record],
        environment: &mut Environment,
    ) {
        let commit_lsn = self.replica.get_commit_lsn();
        let is_retired = self.is_retired();
        let is_valid = are_records_valid(self.group, first_lsn, records)
            && records.last().is_some_and(|record| record.lsn <= commit_lsn || is_retired);
        if is_valid && is_retired {
            if let Some(pages) =
                self.pages.as_mut().filter(|pages| pages.get_next_lsn() == Some(first_lsn))
            {
                pages.apply_records(self.group, records.to_vec(), environment);
            }
        } else if is_valid {
            environment.store.append_records(self.group, records, commit_lsn);
            self.removed_lsn = self.removed_lsn.min(first_lsn.previous());
        }
        self.backfill.handle_reply(source, first_lsn, is_valid);
    }

    pub fn build_report(&self, witness: &OwnerWitness) -> ReplicaReport {
        let ReplicaMetadata { promised, history, truncate_lsn, .. } = self.replica.get_metadata();
        ReplicaReport {
            group: self.group,
            promised: *promised,
            owner_progress: witness.get_progress(self.group, *promised),
            truncated_generation: history
                .get_epoch_at(*truncate_lsn)
                .map_or(0, |epoch| epoch.generation),
            has_current_pages: self.has_current_pages(),
            page_bytes: self.pages.as_ref().map_or(0, PageFeed::get_page_bytes),
        }
    }

    pub fn build_status(&self, witness: &OwnerWitness, environment: &Environment) -> ReplicaStatus {
        let ReplicaReport { group, promised, owner_progress, .. } = self.build_report(witness);
        let progress = self.get_page_progress();
        ReplicaStatus {
            group,
            state: self.replica.get_state(),
            promised,
            is_owner_live: owner_progress.is_some(),
            owner_progress,
            commit_lsn: self.replica.get_commit_lsn(),
            committed_span: self
                .replica
                .get_metadata()
                .history
                .find_span(self.replica.get_commit_lsn()),
            truncate_lsn: self.replica.get_metadata().truncate_lsn,
            missing_record_count: self
                .list_missing_records(environment)
                .iter()
                .map(|hole| hole.end().next().0 - hole.start().0)
                .sum(),
            applied_lsn: progress.is_readable.then_some(progress.applied_lsn),
            damaged_page_count: progress.damaged_page_count as u64,
            has_unverified_pages: self.pages.is_some() && !progress.is_scrubbed,
            copy_progress: progress
                .copy
                .map(|copy| (copy.copied_page_count, copy.total_page_count)),
        }
    }

    fn list_missing_records(&self, environment: &Environment) -> Vec<RangeInclusive<Lsn>> {
        let retained_lsn = self.replica.get_metadata().truncate_lsn.next();
        let first_lsn = self
            .pages
            .as_ref()
            .and_then(PageFeed::get_next_lsn)
            .map_or(retained_lsn, |lsn| lsn.min(retained_lsn));
        list_holes(
            first_lsn..=self.replica.get_commit_lsn(),
            &environment.store.get_ranges(self.group),
        )
    }
}

fn is_page_replica(placement: &GroupPlacement, node: NodeId) -> bool {
    placement.list_participants().any(|member| member.node == node && member.keeps_pages)
}
