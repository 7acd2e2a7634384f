//! Catch-up: how a replica gets what it has missed from other log nodes. It asks for the records,
//! and copies the pages if no node has the records any more.

mod backfill;
mod congestion;
mod pacer;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use celldb_protocol::history::EpochHistory;
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::{CellMap, GroupId, Lsn, NodeId, Record, ZONE_COUNT};

use self::backfill::{Backfill, BackfillStep, list_holes};
pub use self::congestion::LatencyMeter;
use self::pacer::BackfillPacer;
use super::environment::Environment;
use super::page_feed::{GroupFeed, PageFeed};
use super::replica_host::{HostedReplica, ReplicaHost};
use crate::owner::HealthView;
use crate::replica::are_records_valid;
use crate::time::Tick;

/// Bounds the records that arrive at once, and share a group commit with appends.
const MAX_ACTIVE_REQUEST_COUNT: usize = 4;

#[derive(Debug, Default)]
pub struct CatchUp {
    groups: BTreeMap<GroupId, GroupCatchUp>,
    pub pacer: BackfillPacer,
}

#[derive(Debug, Default)]
struct GroupCatchUp {
    /// The result of [`list_sources`].
    peers: Vec<NodeId>,
    backfill: Backfill,
    last_turn_at: Tick,
    /// Whether the last request was for the pages alone, because the log has no space.
    bypasses_log: bool,
}

impl CatchUp {
    pub fn set_sources(&mut self, group: GroupId, peers: Vec<NodeId>) {
        self.groups.entry(group).or_default().peers = peers;
    }

    pub fn list_peers(&self, group: GroupId) -> Vec<NodeId> {
        self.groups.get(&group).map_or_else(Vec::new, |state| state.peers.clone())
    }

    /// Sends one tick's requests: first for the cell map, then for the groups with the fewest current
    /// copies, and among those for page replicas, on which truncation waits. Equal groups take turns.
    pub fn tick(
        &mut self,
        replicas: &ReplicaHost,
        pages: &mut PageFeed,
        health: &HealthView,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        self.groups.retain(|group, _| replicas.get_replica(*group).is_some());
        self.discard_stuck_pages(replicas, pages, health);
        let mut request_count = self.count_allowed_requests(health, environment);
        if request_count == 0 || replicas.disk.is_stalled(now) {
            return;
        }
        let mut candidates: Vec<_> = (self.groups.iter_mut())
            .filter_map(|(group, state)| Some((replicas.get_replica(*group)?, state)))
            .filter(|(hosted, state)| {
                state.backfill.is_ready(now)
                    && ((hosted.is_retired() && hosted.replica.get_fork().is_none())
                        || (hosted.is_voting()
                            && !list_missing_records(hosted, replicas, pages).is_empty()))
            })
            .collect();
        candidates.sort_by_cached_key(|(hosted, state)| {
            (
                hosted.group != GroupId::MAP,
                health.count_current_copies(hosted.group),
                pages.get_feed(hosted.group).is_none(),
                state.last_turn_at,
            )
        });
        for (hosted, state) in candidates {
            state.last_turn_at = now;
            request_count -= usize::from(if hosted.is_retired() {
                state.advance_retired_pages(hosted.group, pages, health, environment)
            } else {
                state.advance_member(hosted, replicas, pages, health, environment)
            });
            if request_count == 0 {
                break;
            }
        }
    }

    /// Empties the pages that have no space for records which the group has already truncated, and that
    /// enough peers have in a later version (I1). A copy then skips what has been dropped since.
    fn discard_stuck_pages(
        &self,
        replicas: &ReplicaHost,
        pages: &mut PageFeed,
        health: &HealthView,
    ) {
        for (&group, state) in &self.groups {
            if let Some(feed) = pages.get_feed(group)
                && let progress = feed.get_progress()
                && (progress.is_out_of_space
                    || (feed.get_deferred_bytes() > 0 && progress.stored_bytes > 0))
                && progress.copy.is_none()
                && let Some(hosted) =
                    replicas.get_replica(group).filter(|hosted| hosted.is_voting())
                && progress.applied_lsn < hosted.replica.get_metadata().truncate_lsn
                && state.peers.iter().filter(|peer| health.has_current_pages(**peer, group)).count()
                    >= ZONE_COUNT
            {
                tracing::warn!(%group, "discarding outdated pages that have no space to catch up");
                pages.remove_group(group);
                pages.add_group(group, state.peers.clone());
            }
        }
    }

    fn count_allowed_requests(&mut self, health: &HealthView, environment: &Environment) -> usize {
        let sources = self
            .groups
            .values()
            .filter_map(|state| state.backfill.get_active_source(environment.now));
        let mut heartbeats = sources
            .clone()
            .chain([environment.options.node])
            .filter_map(|node| health.get_heartbeat(node));
        if heartbeats.any(|heartbeat| heartbeat.is_congested) {
            self.pacer.record_congestion();
        }
        self.pacer.tick(environment.now);
        if self.pacer.has_budget() {
            MAX_ACTIVE_REQUEST_COUNT.saturating_sub(sources.count())
        } else {
            0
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
        self.pacer.record_backfill(&records);
        if is_valid && (is_retired || state.bypasses_log) {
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
        let holes = list_missing_records(hosted, replicas, pages);
        // With a full disk, only a checkpoint can free space, and only the pages can lead to one.
        self.bypasses_log = environment.space.is_disk_full();
        let hole = if self.bypasses_log {
            find_page_records(group, &holes, pages)
        } else {
            holes.into_iter().next()
        };
        let Some(hole) = hole else { return false };
        let is_truncated = *hole.start() <= metadata.truncate_lsn;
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
        let source = sources.find(|peer| health.has_current_pages(*peer, group));
        if let Some(source) = source.or(first_source).filter(|_| is_truncated)
            && !has_more_urgent_copy(group, pages, health)
        {
            pages.start_copy(group, source, health, &mut environment.space);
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

/// Returns the records in `holes` that the pages of `group` need next, if they can take them now.
fn find_page_records(
    group: GroupId,
    holes: &[RangeInclusive<Lsn>],
    pages: &PageFeed,
) -> Option<RangeInclusive<Lsn>> {
    let next_lsn = pages.get_feed(group)?.get_next_lsn()?;
    let hole = holes.iter().find(|hole| hole.contains(&next_lsn))?;
    (!pages.has_backlog || pages.is_urgent(group)).then_some(next_lsn..=*hole.end())
}

/// Returns whether the node copies a group that has fewer current copies than `group`, but some.
/// The cell map is small, and waits for none.
fn has_more_urgent_copy(group: GroupId, pages: &PageFeed, health: &HealthView) -> bool {
    let urgent_counts = 1..health.count_current_copies(group);
    group != GroupId::MAP
        && pages
            .list_copying_groups()
            .any(|other| urgent_counts.contains(&health.count_current_copies(other)))
}

/// Returns the log nodes other than `node`, in the order in which to ask them for records and
/// pages. Former members come last, but may hold the only copy.
pub fn list_sources(
    group: GroupId,
    map: &CellMap,
    placement: &GroupPlacement,
    node: NodeId,
) -> Vec<NodeId> {
    let mut peers: Vec<_> = map.list_nodes(Role::Log).filter(|peer| *peer != node).collect();
    // The groups of one node prefer different sources.
    let rotation = usize::from(group.0) % peers.len().max(1);
    peers.rotate_left(rotation);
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
