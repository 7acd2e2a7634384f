//! What a log node says about itself: its heartbeats and its status.

use celldb_protocol::Lsn;
use celldb_protocol::heartbeat::{Heartbeat, LogHeartbeat, ReplicaReport};
use celldb_protocol::inventory::{PageInventory, ReplicaInventory};
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{LogNodeStatus, ReplicaStatus};

use super::LogServer;
use super::catch_up::list_missing_records;
use super::page_feed::GroupFeed;
use super::page_speed::PageSpeed;
use super::replica_host::HostedReplica;
use crate::{ReplicaLog, ReplicaMetadata};

impl LogServer {
    pub fn build_status(&self) -> LogNodeStatus {
        let (space, witness) = (&self.environment.space, &self.peers.witness);
        LogNodeStatus {
            map_version: self.map_service.get_version(),
            log_bytes: space.get_log_space().log_bytes,
            log_capacity_bytes: space.get_log_space().get_capacity_bytes(),
            seconds_until_disk_full: space.estimate_remaining_seconds(),
            is_disk_full: space.is_disk_full(),
            healthy_owners: witness.list_healthy_owners(),
            impaired_log_nodes: (witness.list_heartbeats())
                .map(|(owner, heartbeat)| (owner, heartbeat.impaired_log_nodes.clone()))
                .collect(),
            replicas: (self.replicas.list_replicas())
                .map(|hosted| self.build_replica_status(hosted))
                .collect(),
        }
    }

    pub(super) fn send_heartbeats(&mut self) {
        let (map_owner, witness) = (&self.map_service.map_owner, &self.peers.witness);
        let is_disk_stalled = self.replicas.disk.is_stalled(self.environment.now);
        let voters =
            self.replicas.list_replicas().filter(|hosted| hosted.is_voting() && !is_disk_stalled);
        let has_slow_pages = self.are_pages_stalled || self.page_speed == PageSpeed::Slow;
        let log_heartbeat = Heartbeat::Log(LogHeartbeat {
            map_version: self.map_service.get_version(),
            map_placement: map_owner.get_placement().clone(),
            disk_clock: self.replicas.disk.clock.get_durable_clock().clone(),
            has_recovered: self.replicas.has_recovered(),
            is_rolled_back: self.replicas.disk.clock.is_rolled_back(),
            is_established: map_owner.start_check.is_established(),
            is_healthy: self.get_map().is_some()
                && !is_disk_stalled
                && !self.peers.crash_loop.is_looping(),
            is_congested: self.replicas.disk.flush_latency.is_elevated()
                || self.pages.fetch_latency.is_elevated(),
            cannot_write_pages: has_slow_pages || self.lacks_page_space(),
            has_slow_pages,
            log_space: self.environment.space.get_log_space(),
            healthy_owners: witness.list_healthy_owners(),
            impeded_owners: witness.list_impeded_owners(self.environment.options.node),
            slow_nodes: self.peers.list_slow_nodes(),
            late_intervals: self.peers.list_late_intervals(),
            silent_zone: self.peers.zones.get_silent_zone(),
            absent_nodes: self.peers.absences.get_absent_nodes().clone(),
            replicas: voters.map(|hosted| self.build_replica_report(hosted)).collect(),
            page_lsns: (self.replicas.list_replicas())
                .filter(|_| !is_disk_stalled)
                .filter_map(|hosted| Some((hosted.group, self.find_page_lsn(hosted)?)))
                .collect(),
        });
        let owner_heartbeat = Heartbeat::Owner(map_owner.owner.build_heartbeat());
        let map = self.map_service.get_map().unwrap_or(map_owner.owner.get_map());
        for node in map.list_nodes(Role::Log) {
            self.environment.outbox.send_heartbeat(node, owner_heartbeat.clone());
        }
        for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
            self.environment.outbox.send_heartbeat(node, log_heartbeat.clone());
        }
    }

    /// Returns the LSN of the pages, if the records in the group's log suffice to make them current.
    fn find_page_lsn(&self, hosted: &HostedReplica) -> Option<Lsn> {
        let is_usable = !hosted.is_recovering() && hosted.replica.get_fork().is_none();
        let feed = self.pages.get_feed(hosted.group).filter(|_| is_usable)?;
        let is_connected = feed.get_next_lsn()? > hosted.replica.get_metadata().truncate_lsn;
        is_connected.then_some(feed.get_progress().applied_lsn)
    }

    fn build_replica_report(&self, hosted: &HostedReplica) -> ReplicaReport {
        let ReplicaMetadata { promised, history, truncate_lsn, .. } = hosted.replica.get_metadata();
        let feed = self.pages.get_feed(hosted.group);
        let has_current_pages =
            feed.is_some_and(|feed| feed.is_current(hosted.replica.get_commit_lsn()));
        ReplicaReport {
            group: hosted.group,
            promised: *promised,
            is_durable: hosted.replica.is_durable(self.replicas.disk.store.get_durable_position()),
            owner_progress: self.peers.witness.get_progress(hosted.group, *promised),
            truncated_generation: history
                .get_epoch_at(*truncate_lsn)
                .map_or(0, |epoch| epoch.generation),
            has_current_pages,
            has_timely_checkpoints: has_current_pages
                && feed.is_some_and(|feed| feed.has_timely_checkpoints(self.environment.now)),
            usage: feed.map(GroupFeed::get_usage).unwrap_or_default(),
            stored_page_bytes: feed.map_or(0, |feed| feed.get_progress().stored_bytes),
        }
    }

    fn build_replica_status(&self, hosted: &HostedReplica) -> ReplicaStatus {
        let ReplicaReport { group, promised, owner_progress, has_current_pages, usage, .. } =
            self.build_replica_report(hosted);
        let (replica, feed) = (&hosted.replica, self.pages.get_feed(group));
        let progress = feed.map(GroupFeed::get_progress).unwrap_or_default();
        let holes = list_missing_records(hosted, &self.replicas, &self.pages);
        ReplicaStatus {
            group,
            state: replica.get_state(),
            promised,
            is_owner_live: owner_progress.is_some(),
            owner_progress,
            commit_lsn: replica.get_commit_lsn(),
            last_lsn: replica.get_last_lsn(),
            committed_span: replica.get_metadata().history.find_span(replica.get_commit_lsn()),
            truncate_lsn: replica.get_metadata().truncate_lsn,
            missing_record_count: holes
                .iter()
                .map(|hole| hole.end().next().0 - hole.start().0)
                .sum(),
            applied_lsn: progress.is_readable.then_some(progress.applied_lsn),
            has_current_pages,
            page_bytes: usage.page_bytes,
            damaged_page_count: progress.damaged_page_count as u64,
            has_unverified_pages: feed.is_some() && !progress.is_scrubbed,
            inventory: Some(ReplicaInventory {
                record_ranges: self.replicas.disk.store.list_record_ranges(group),
                pages: feed.map_or(PageInventory::Absent, GroupFeed::describe_pages),
            }),
            copy_progress: progress
                .copy
                .map(|copy| (copy.copied_page_count, copy.total_page_count)),
        }
    }
}
