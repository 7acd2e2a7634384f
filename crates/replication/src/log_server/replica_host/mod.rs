//! The replica host: the log replicas of a node, and the store that they share.

mod archive_backlog;
mod disk_clock;
mod flush_proof;
mod flush_timer;
mod forks;
mod hosted_replica;
mod inventory;
mod log_disk;
mod tail_throttle;

use std::collections::BTreeMap;

use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::encoding::DecodeError;
use celldb_protocol::log::LogBody;
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{CellMap, Epoch, GroupId, Lsn, NodeId, Record};
use celldb_storage::{LogStore, OpenReport};

use self::disk_clock::DISK_CLOCK_KEY;
pub use self::disk_clock::DiskClockStore;
pub use self::flush_proof::FlushProof;
use self::flush_proof::{ACCEPTED_FLUSH_KEY, FLUSH_ID_KEY};
pub use self::hosted_replica::HostedReplica;
use self::inventory::{INVENTORY_KEY, is_inventory_complete, set_inventory_complete};
pub use self::log_disk::LogDisk;
use self::tail_throttle::TailThrottle;
use super::environment::{Environment, LogServerOptions};
use super::map_service::MAP_PLACEMENT_KEY;
use super::page_feed::PageFeed;
use super::peer_health::{ABSENT_NODES_KEY, PeerHealth, SHORT_RUNS_KEY};
use crate::{Outbox, Replica, ReplicaLog, ReplicaMetadata};

/// Log format 1 has stored the time of the last flush as the metadata of this group.
const FLUSH_TIME_KEY: GroupId = GroupId(u16::MAX - 7);

pub struct ReplicaHost {
    pub disk: LogDisk,
    pub tail_throttle: TailThrottle,
    replicas: BTreeMap<GroupId, HostedReplica>,
    /// Whether the replicas reflect a map that was read by quorum since this process started.
    has_adopted_map: bool,
}

impl ReplicaHost {
    pub fn open(
        store: LogStore,
        report: &OpenReport,
        environment: &Environment,
    ) -> Result<Self, DecodeError> {
        let mut disk = LogDisk::new(&environment.options, store)?;
        let mut replicas = BTreeMap::new();
        let mut groups = disk.store.list_groups();
        groups.retain(|group| {
            ![
                ABSENT_NODES_KEY,
                DISK_CLOCK_KEY,
                INVENTORY_KEY,
                MAP_PLACEMENT_KEY,
                SHORT_RUNS_KEY,
                FLUSH_ID_KEY,
                FLUSH_TIME_KEY,
                ACCEPTED_FLUSH_KEY,
            ]
            .contains(group)
        });
        for group in groups {
            let Some(bytes) = disk.store.get_metadata(group) else {
                disk.store.remove_group(group);
                continue;
            };
            let metadata = ReplicaMetadata::decode(&bytes)?;
            let hosted =
                HostedReplica::load(group, metadata, report.is_damaged, &mut disk, environment);
            replicas.insert(group, hosted);
        }
        if report.is_damaged {
            set_inventory_complete(false, &mut disk.store);
        }
        Ok(Self { disk, tail_throttle: TailThrottle::default(), replicas, has_adopted_map: false })
    }

    pub fn get_replica(&self, group: GroupId) -> Option<&HostedReplica> {
        self.replicas.get(&group)
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = &HostedReplica> {
        self.replicas.values()
    }

    /// Returns the last record that the pages of `group` may apply.
    pub fn get_commit_lsn(&self, group: GroupId) -> Lsn {
        let hosted = self.get_replica(group).filter(|hosted| hosted.replica.get_fork().is_none());
        hosted.map_or(Lsn::ZERO, |hosted| hosted.replica.get_commit_lsn())
    }

    pub fn needs_flush(&self) -> bool {
        self.disk.needs_flush()
    }

    pub fn tick(&mut self, peers: &PeerHealth, pages: &PageFeed, environment: &mut Environment) {
        for hosted in self.replicas.values_mut() {
            hosted.replica.end_grace_period(|peer| peers.absences.is_absent(peer, environment.now));
            if hosted.replica.has_timer() {
                hosted.drive_replica(&mut self.disk, pages, environment, Replica::tick);
            }
            hosted.truncate_log(pages.get_feed(hosted.group), &mut self.disk, environment);
        }
    }

    /// Call it when a flush has finished.
    pub fn build_flush_proof(&self) -> FlushProof {
        let durable_position = self.disk.store.get_durable_position();
        let voters = (self
            .list_replicas()
            .filter(|hosted| hosted.replica.is_durable(durable_position)))
        .filter_map(|hosted| Some((hosted.group, hosted.replica.find_intact_incarnation()?)));
        FlushProof {
            flush: self.disk.flush_counter.get_current_id(),
            superseded_flush: (self.disk.flush_counter.get_loaded_id())
                .filter(|_| self.list_replicas().any(HostedReplica::is_voting)),
            voters: voters.collect(),
            clock: self.disk.clock.compute_published_clock(),
        }
    }

    /// Keeps what `proof` knows of later states than the disk of `node` has.
    pub fn witness_flush_proof(&mut self, node: NodeId, proof: &FlushProof) {
        let mut clock = proof.clock.clone();
        if self.disk.flush_counter.is_behind(proof) {
            // The counter may not have advanced since the lost flushes. A difference of 1 is no rollback.
            clock.raise_value(self.disk.clock.get_clocks().get_clock(node).get_value() + 2);
        }
        self.disk.clock.proven_clock = clock;
    }

    pub fn accept_disks(&mut self) {
        self.replicas.values_mut().for_each(|hosted| hosted.replica.accept_disks());
    }

    pub fn has_recovered(&self) -> bool {
        self.has_adopted_map && !self.list_replicas().any(HostedReplica::is_recovering)
    }

    pub fn accept_flush_proof(&mut self, proof: &FlushProof) {
        if !self.disk.flush_counter.accept_flush(proof.flush) {
            return;
        }
        for &(group, incarnation) in &proof.voters {
            self.replicas
                .entry(group)
                .and_modify(|hosted| hosted.replica.prove_intact(incarnation));
        }
    }

    /// Call it once per heartbeat interval.
    pub fn advance_disk_clock(&mut self) {
        let is_voting = self.has_adopted_map && self.list_replicas().any(HostedReplica::is_voting);
        let recovering = self.list_replicas().filter(|hosted| hosted.is_recovering());
        let recovering_groups: Vec<_> = recovering.map(|hosted| hosted.group).collect();
        self.disk.clock.advance(is_voting, &recovering_groups, &mut self.disk.store);
        self.disk.request_flush();
    }

    /// Passes `body` to the replica of `group`. Returns the epoch that it newly promises to `sender`.
    pub fn handle_message(
        &mut self,
        sender: NodeId,
        group: GroupId,
        body: LogBody,
        pages: &PageFeed,
        environment: &mut Environment,
    ) -> Option<Epoch> {
        if let LogBody::RecoverReply(reply) = &body {
            self.merge_disk_clocks(sender, &reply.disk_clocks);
        }
        let hosted = self.replicas.get_mut(&group)?;
        let previous_epoch = hosted.replica.get_metadata().promised;
        hosted.drive_replica(&mut self.disk, pages, environment, |replica, context| {
            replica.handle_message(sender, body, context)
        });
        let promised = hosted.replica.get_metadata().promised;
        (promised > previous_epoch && promised.node == sender).then_some(promised)
    }

    /// Takes note that the owner of `epoch` knows `lsn` to be committed.
    pub fn observe_commit(&mut self, group: GroupId, epoch: Epoch, lsn: Lsn) {
        if let Some(hosted) = self.replicas.get_mut(&group) {
            hosted.replica.observe_commit(epoch, lsn, &mut self.disk.store);
        }
    }

    pub fn set_archived_lsn(&mut self, group: GroupId, lsn: Lsn) {
        self.replicas.entry(group).and_modify(|hosted| hosted.archived_lsn = lsn);
    }

    /// Stores committed `records` that fill a hole in the log of `group`.
    pub fn store_backfill(&mut self, group: GroupId, records: &[Record]) {
        if let Some((hosted, first_record)) = self.replicas.get_mut(&group).zip(records.first()) {
            self.disk.store.append_records(group, records, hosted.replica.get_commit_lsn());
            hosted.record_backfill(first_record.lsn);
        }
    }

    /// Rewrites the tails that have lost records, and sends the replies whose writes are durable.
    pub fn poll(&mut self, outbox: &mut Outbox) {
        for damage in self.disk.take_damaged_records() {
            tracing::warn!(%damage, "replacing damaged records");
            if let Some(hosted) = self.replicas.get_mut(&damage.group)
                && damage.last_lsn > hosted.replica.get_commit_lsn()
            {
                hosted.replica.rewrite_tail(&mut self.disk.store);
                self.disk.request_flush();
            }
        }
        let durable_position = self.disk.store.get_durable_position();
        self.disk.waiting_groups.retain(|group| {
            self.replicas.get_mut(group).is_some_and(|hosted| {
                hosted.replica.release_replies(durable_position, outbox);
                hosted.replica.has_pending_replies()
            })
        });
    }

    /// Returns the replica of `group`, if the node has one or has become a participant.
    pub fn update_placement(
        &mut self,
        group: GroupId,
        map: &CellMap,
        pages: &PageFeed,
        environment: &mut Environment,
    ) -> Option<&HostedReplica> {
        let (node, placement) = (environment.options.node, &map.groups[&group]);
        if placement.list_participants().any(|member| member.node == node)
            && !self.replicas.contains_key(&group)
        {
            let replica = self.create_replica(group, &environment.options);
            self.replicas.insert(group, HostedReplica::new(group, replica, environment.now));
        }
        let hosted = self.replicas.get_mut(&group)?;
        hosted.drive_replica(&mut self.disk, pages, environment, |replica, context| {
            replica.set_unstarted(map.unstarted_groups.contains(&group));
            replica.update_placement(placement, context)
        });
        if is_page_replica(placement, node) && !hosted.replica.get_metadata().has_pages {
            hosted.replica.set_has_pages(true, &mut self.disk.store);
        }
        Some(hosted)
    }

    /// Takes note that every placement of a map has been passed to [`Self::update_placement`].
    pub fn record_adopted_map(&mut self) {
        if !std::mem::replace(&mut self.has_adopted_map, true) {
            set_inventory_complete(true, &mut self.disk.store);
        }
    }

    /// Removes the pages of `group` unless `node` keeps them, and its log if `node` is no member.
    /// The caller has checked that the members have truncated their logs in the current generation.
    pub fn remove_unneeded_data(
        &mut self,
        group: GroupId,
        placement: &GroupPlacement,
        node: NodeId,
        pages: &mut PageFeed,
    ) {
        let Some(hosted) = self.replicas.get_mut(&group) else { return };
        // The members have no copy of a fork, so it stays until an operator has accepted its loss.
        if hosted.replica.may_have_fork() {
            return;
        }
        if !is_page_replica(placement, node) && pages.remove_group(group) {
            hosted.replica.set_has_pages(false, &mut self.disk.store);
        }
        if hosted.is_retired() {
            self.disk.store.remove_group(group);
            self.replicas.remove(&group);
        }
    }

    /// A member that finds no replica on its disk at a restart may have lost it, and has to recover.
    fn create_replica(&mut self, group: GroupId, options: &LogServerOptions) -> Replica {
        let LogServerOptions { node, boot, .. } = *options;
        if self.has_adopted_map {
            return Replica::create(node, boot, group);
        }
        let is_complete = is_inventory_complete(&self.disk.store);
        let metadata = ReplicaMetadata { is_complete, ..ReplicaMetadata::default() };
        ReplicaLog::put_metadata(&mut self.disk.store, group, &metadata);
        Replica::open(node, boot, group, metadata, Lsn::ZERO, Vec::new())
    }

    /// Marks the replicas as incomplete for which `clocks` prove the disk old, and stores `clocks`.
    pub fn merge_disk_clocks(&mut self, peer: NodeId, clocks: &DiskClocks) {
        if self.disk.clock.is_disk_old(clocks) {
            tracing::warn!(%peer, "this disk is older than what a peer has seen of it");
            for hosted in self.replicas.values_mut() {
                if self.disk.clock.is_replica_old(hosted.group, clocks) {
                    hosted.replica.mark_incomplete(&mut self.disk.store);
                }
            }
            set_inventory_complete(self.has_adopted_map, &mut self.disk.store);
        }
        self.disk.clock.merge(clocks);
    }
}

fn is_page_replica(placement: &GroupPlacement, node: NodeId) -> bool {
    placement.list_participants().any(|member| member.node == node && member.keeps_pages)
}
