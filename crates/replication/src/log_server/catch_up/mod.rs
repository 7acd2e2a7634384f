//! Catch-up: how a replica gets what it has missed from other log nodes. It asks for the records,
//! and copies the pages if no node has the records any more.

mod backfill;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use celldb_protocol::history::EpochHistory;
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::{CellMap, GroupId, Lsn, NodeId, Record};

use self::backfill::{Backfill, BackfillStep, list_holes};
use super::environment::Environment;
use super::page_feed::{GroupFeed, PageFeed};
use super::replica_host::{HostedReplica, ReplicaHost};
use crate::owner::HealthView;
use crate::replica::are_records_valid;

/// Throttles backfill to about 100 MB/s per node, below the appends that share its disk.
const BACKFILL_REQUESTS_PER_TICK: usize = 2;
/// Size of one backfill reply.
pub const BACKFILL_BYTES: usize = 512 << 10;

#[derive(Debug, Default)]
pub struct CatchUp {
    groups: BTreeMap<GroupId, GroupCatchUp>,
}

#[derive(Debug, Default)]
struct GroupCatchUp {
    /// The result of [`list_sources`].
    peers: Vec<NodeId>,
    backfill: Backfill,
}

impl CatchUp {
    pub fn set_sources(&mut self, group: GroupId, peers: Vec<NodeId>) {
        self.groups.entry(group).or_default().peers = peers;
    }

    /// Sends one tick's requests. The group that goes first rotates.
    pub fn tick(
        &mut self,
        replicas: &ReplicaHost,
        pages: &mut PageFeed,
        health: &HealthView,
        environment: &mut Environment,
    ) {
        self.groups.retain(|group, _| replicas.get_replica(*group).is_some());
        if replicas.disk.is_stalled(environment.now) {
            return;
        }
        let first_index = environment.now as usize % self.groups.len().max(1);
        let mut groups: Vec<_> = self.groups.iter_mut().collect();
        groups.rotate_left(first_index);
        let mut request_budget = BACKFILL_REQUESTS_PER_TICK;
        for (group, state) in groups {
            if let Some(hosted) = replicas.get_replica(*group)
                && request_budget > 0
                && state.backfill.is_ready(environment.now)
            {
                let has_sent_request = if hosted.is_retired() {
                    state.advance_retired_pages(*group, pages, health, environment)
                } else {
                    hosted.is_voting()
                        && state.advance_member(hosted, replicas, pages, health, environment)
                };
                request_budget -= usize::from(has_sent_request);
            }
        }
    }

    pub fn handle_records(
        &mut self,
        source: NodeId,
        group: GroupId,
        first_lsn: Lsn,
        records: Vec<Record>,
        replicas: &mut ReplicaHost,
        pages: &mut PageFeed,
    ) {
        let Some((state, hosted)) = self.groups.get_mut(&group).zip(replicas.get_replica(group))
        else {
            return;
        };
        let (commit_lsn, is_retired) = (hosted.replica.get_commit_lsn(), hosted.is_retired());
        let is_valid = are_records_valid(group, first_lsn, &records)
            && records.last().is_some_and(|record| record.lsn <= commit_lsn || is_retired);
        if is_valid && is_retired {
            pages.apply_records(group, records);
        } else if is_valid {
            replicas.store_backfill(group, &records);
        }
        state.backfill.handle_reply(source, first_lsn, is_valid);
    }
}

impl GroupCatchUp {
    /// Requests the first missing records, or starts a page copy if the log no longer reaches
    /// back to the pages. Returns whether it sent a request.
    fn advance_member(
        &mut self,
        hosted: &HostedReplica,
        replicas: &ReplicaHost,
        pages: &mut PageFeed,
        health: &HealthView,
        environment: &mut Environment,
    ) -> bool {
        let (group, metadata) = (hosted.group, hosted.replica.get_metadata());
        let Some(hole) = list_missing_records(hosted, replicas, pages).into_iter().next() else {
            return false;
        };
        let is_truncated = *hole.start() <= metadata.truncate_lsn;
        // With a full disk, only a checkpoint can free space, and only the pages can lead to one.
        if environment.space.is_disk_full() && pages.get_feed(group).is_none() {
            return false;
        }
        let mut sources =
            self.peers.iter().copied().filter(|peer| health.get_heartbeat(*peer).is_some());
        if let BackfillStep::Requested = self.backfill.request_records(
            group,
            hole,
            &metadata.history,
            sources.clone(),
            environment,
        ) {
            return true;
        }
        let first_source = sources.clone().next();
        let source = sources.find(|peer| {
            health.get_report(*peer, group).is_some_and(|report| report.has_current_pages)
        });
        if let Some(source) = source.or(first_source).filter(|_| is_truncated) {
            pages.start_copy(group, source, health.get_page_bytes(group), &mut environment.space);
        }
        false
    }

    /// Requests the records that a former member's pages need next. Those pages may be the only
    /// copy, and a restart leaves them unreadable until they have replayed all that they had applied,
    /// which can be more than the replica had stored. Returns whether it sent a request.
    fn advance_retired_pages(
        &mut self,
        group: GroupId,
        pages: &PageFeed,
        health: &HealthView,
        environment: &mut Environment,
    ) -> bool {
        let next_lsn = pages.get_feed(group).and_then(GroupFeed::get_next_lsn);
        let Some(first_lsn) = next_lsn.filter(|_| !pages.has_backlog) else { return false };
        let sources =
            self.peers.iter().copied().filter(|peer| health.get_heartbeat(*peer).is_some());
        // The replica's history says nothing about records past its commit LSN.
        let (lsns, history) = (first_lsn..=Lsn(u64::MAX), EpochHistory::default());
        let step = self.backfill.request_records(group, lsns, &history, sources, environment);
        matches!(step, BackfillStep::Requested)
    }
}

/// Returns the log nodes other than `node`, in the order in which to ask them for records and
/// pages. Former members come last, but may hold the only copy.
pub fn list_sources(map: &CellMap, placement: &GroupPlacement, node: NodeId) -> Vec<NodeId> {
    let mut peers: Vec<_> = map.list_nodes(Role::Log).filter(|peer| *peer != node).collect();
    peers.sort_by_key(|peer| {
        placement
            .list_participants()
            .find(|member| member.node == *peer)
            .map_or(2, |member| u8::from(!member.keeps_pages))
    });
    peers
}

/// Returns the committed records that the log of `hosted` lacks, and that it or its pages need.
pub fn list_missing_records(
    hosted: &HostedReplica,
    replicas: &ReplicaHost,
    pages: &PageFeed,
) -> Vec<RangeInclusive<Lsn>> {
    let retained_lsn = hosted.replica.get_metadata().truncate_lsn.next();
    let first_lsn = (pages.get_feed(hosted.group))
        .and_then(GroupFeed::get_next_lsn)
        .map_or(retained_lsn, |lsn| lsn.min(retained_lsn));
    let held_ranges = replicas.disk.store.get_ranges(hosted.group);
    list_holes(first_lsn..=hosted.replica.get_commit_lsn(), &held_ranges)
}
