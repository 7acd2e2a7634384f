//! A log node's part in owning the cell map: the takeover, then edits and repairs.

use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapChangeError, MapMessage};
use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn, NodeId};
use celldb_storage::PageCommand;

use super::demands::Connectivity;
use super::editor::MapEditor;
use super::membership::MapMembership;
use super::pages::MapPages;
use super::repair::RepairWriters;
use super::repair_planner::RepairPlanner;
use super::start_check::StartCheck;
use crate::log_server::LogServerError;
use crate::log_server::environment::{Environment, LogServerOptions};
use crate::log_server::page_feed::{GroupFeed, PageFeed};
use crate::log_server::peer_health::OwnerWitness;
use crate::log_server::replica_host::HostedReplica;
use crate::owner::HealthView;
use crate::quorum::has_write_quorum;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};
use crate::{Message, Outbox, Owner, OwnerEvent};

/// A node whose pages take longer to reach its marker leaves the map to others until they have.
const PAGE_TIMEOUT_TICKS: Tick = 3 * TICKS_PER_SECOND;

pub struct MapOwner {
    /// Its map has the configured nodes and the map group only.
    pub owner: Owner,
    pub start_check: StartCheck,
    initial_map: Arc<CellMap>,
    /// Present once this node serves the map group and has read the map from its own pages.
    editor: Option<MapEditor>,
    /// The marker of a takeover that the pages have not reached, and since when.
    awaited_marker: Option<(Lsn, Tick)>,
    planner: RepairPlanner,
    membership: MapMembership,
    repairs: RepairWriters,
}

impl MapOwner {
    pub fn new(options: &LogServerOptions, initial_map: Arc<CellMap>) -> Self {
        Self {
            owner: Owner::new(options.node, options.boot, options.failure_timeout, Arc::default()),
            start_check: StartCheck::default(),
            initial_map,
            editor: None,
            awaited_marker: None,
            planner: RepairPlanner::new(options.node, options.replace_delay),
            membership: MapMembership::new(options.replace_delay),
            repairs: RepairWriters::new(options.node, options.boot),
        }
    }

    pub fn get_placement(&self) -> &GroupPlacement {
        &self.owner.get_map().groups[&GroupId::MAP]
    }

    /// Ends this node's epoch of an earlier generation, if any. Returns the new map of `owner`.
    pub fn set_placement(&mut self, placement: GroupPlacement) -> Arc<CellMap> {
        let map = Arc::new(CellMap {
            version: u64::from(placement.generation) + 1,
            nodes: self.initial_map.nodes.clone(),
            groups: [(GroupId::MAP, placement)].into(),
            ..CellMap::default()
        });
        self.owner.update_map(map.clone());
        map
    }

    /// Returns the node that owns the map according to the heartbeats.
    pub fn find_owner(&self) -> Option<NodeId> {
        let reports = self.owner.get_health().list_reports(GroupId::MAP, self.get_placement());
        reports
            .filter(|report| report.owner_progress.is_some())
            .map(|report| report.promised)
            .max()
            .map(|epoch| epoch.node)
    }

    pub fn handle_reply(
        &mut self,
        replica: NodeId,
        group: GroupId,
        body: LogBody,
        outbox: &mut Outbox,
    ) {
        if let LogBody::ReadyForChange { epoch } = body {
            return self.planner.announcements.record_readiness(group, epoch);
        }
        match group {
            GroupId::MAP => {
                self.owner.handle_message(replica, Message::Log(LogMessage { group, body }), outbox)
            }
            _ => self.repairs.handle_reply(replica, group, body, outbox),
        }
    }

    pub fn handle_change(
        &mut self,
        client: NodeId,
        request_id: u64,
        change: &MapChange,
        outbox: &mut Outbox,
    ) {
        let outcome = match (&mut self.editor, change) {
            (Some(editor), &MapChange::PrepareRepair(group)) => {
                let (map, health) = (editor.get_uncommitted_map(), self.owner.get_health());
                if self.planner.announcements.request_change(group, map, health) {
                    return editor.handle_request(client, request_id, &MapChange::ReadVersion);
                }
                ChangeOutcome::Rejected(MapChangeError::GroupBusy(group))
            }
            (Some(editor), _) => {
                let (map, health) = (editor.get_uncommitted_map(), self.owner.get_health());
                if let Err(error) = self.start_check.check_acceptance(change, map) {
                    let outcome = ChangeOutcome::Rejected(error);
                    return outbox
                        .send_map(client, MapMessage::ChangeReply { request_id, outcome });
                }
                let max_lost_id = self.start_check.find_max_lost_id(change, map);
                if let Some(record) = self.start_check.check_change(change, map, health) {
                    editor.apply_change(&record);
                }
                max_lost_id.into_iter().for_each(|id| editor.skip_database_ids(id));
                return editor.handle_request(client, request_id, change);
            }
            (None, _) => ChangeOutcome::NotOwner { owner: self.find_owner() },
        };
        outbox.send_map(client, MapMessage::ChangeReply { request_id, outcome });
    }

    pub fn handle_pages(&mut self, lsn: Lsn, pages: &[Bytes]) -> Result<(), LogServerError> {
        self.discard_stale_editor();
        if self.editor.is_none()
            && self
                .owner
                .get_writer(GroupId::MAP)
                .is_some_and(|writer| writer.get_marker_lsn() == lsn)
        {
            let generation = self.get_placement().generation;
            self.editor =
                Some(MapEditor::new(generation, MapPages::new(pages), &self.initial_map)?);
        }
        Ok(())
    }

    /// `map` is the newest committed map, and `map_group` this node's replica of it, if any.
    pub fn tick(
        &mut self,
        map: Option<&Arc<CellMap>>,
        map_group: Option<&HostedReplica>,
        is_disk_stalled: bool,
        pages: &mut PageFeed,
        witness: &OwnerWitness,
        environment: &mut Environment,
    ) {
        let progress =
            pages.get_feed(GroupId::MAP).map(GroupFeed::get_progress).unwrap_or_default();
        let has_usable_replica =
            map_group.is_some_and(HostedReplica::is_voting) && progress.is_readable;
        let applied_lsn = map_group.map(|_| progress.applied_lsn);
        let marker = self
            .owner
            .get_writer(GroupId::MAP)
            .map(|writer| (writer.get_marker_lsn(), environment.now));
        self.awaited_marker =
            self.awaited_marker.or(marker).filter(|(lsn, _)| applied_lsn < Some(*lsn));
        let has_late_pages = self
            .awaited_marker
            .is_some_and(|(_, since)| environment.now - since > PAGE_TIMEOUT_TICKS);
        self.owner.set_available(has_usable_replica && !has_late_pages && !is_disk_stalled);
        self.owner.tick(&mut environment.outbox);
        self.discard_stale_editor();

        if self.editor.is_none()
            && self
                .owner
                .get_writer(GroupId::MAP)
                .is_some_and(|writer| Some(writer.get_marker_lsn()) == applied_lsn)
        {
            pages
                .commands
                .push(PageCommand::ReadDatabase { group: GroupId::MAP, database: DatabaseId::MAP });
        }
        let Some(map) = map else { return };
        let Environment { now, outbox, .. } = environment;
        self.start_check.tick(map, self.owner.get_health());
        self.repairs.drive_writers(map, self.editor.as_mut(), outbox);
        if now.is_multiple_of(HEARTBEAT_TICKS) {
            let connectivity = Connectivity::collect(map, &self.owner, witness);
            let misses_compute_nodes = connectivity.misses_compute_nodes(map);
            self.planner.announcements.observe_cell(map, connectivity.health, *now);
            self.planner.observe_cell(map, &connectivity, *now);
            self.membership.observe_cell(map, connectivity.health, *now);
            if let Some(editor) = &mut self.editor {
                // A former owner of the map would make a group hold for a change that it cannot commit.
                self.planner.send_announcements(outbox);
                let next_map = editor.get_uncommitted_map();
                if let Some(record) =
                    self.start_check.check_heartbeats(next_map, connectivity.health)
                {
                    editor.apply_change(&record);
                }
                if let Some(change) = plan_group_starts(map, connectivity.health) {
                    editor.apply_change(&change);
                }
                self.planner.apply_due_changes(map, editor, &connectivity, *now);
                // A change of the map's own members fences this node, which would interrupt a repair.
                if !self.planner.has_pending_repair()
                    && !editor.has_pending_change(GroupId::MAP, map)
                    && let Some(change) =
                        self.membership.plan_change(map, connectivity.health, *now)
                {
                    editor.change_replica_set(&change);
                }
            } else if self.planner.is_repair_overdue(*now)
                && self.owner.preempt_owner(GroupId::MAP, outbox)
            {
                tracing::warn!(
                    "taking the cell map over, because its owner leaves a repair undone"
                );
                self.planner.record_preemption(*now);
            }
            self.owner.set_misses_clients(misses_compute_nodes);
        }
    }

    /// Sends the accepted changes, and returns the map that has committed since the last call.
    pub fn poll(&mut self, outbox: &mut Outbox) -> Option<Arc<CellMap>> {
        self.discard_stale_editor();
        let committed_map =
            self.editor.as_mut()?.poll(self.owner.get_writer(GroupId::MAP)?, outbox);
        self.owner.flush(outbox);
        committed_map
    }

    /// An editor belongs to one epoch, since another node may change the map between two.
    fn discard_stale_editor(&mut self) {
        if self.owner.take_events().contains(&OwnerEvent::Lost(GroupId::MAP)) {
            self.editor = None;
        }
    }
}

/// Starts the groups that would recover from their members' disks after a power loss.
fn plan_group_starts(map: &CellMap, health: &HealthView) -> Option<MapChange> {
    let is_ready = |group: &GroupId| {
        has_write_quorum(&map.groups[group].members, |node| {
            health.get_report(node, *group).is_some_and(|report| report.is_durable)
        })
    };
    let groups: Vec<_> = map.unstarted_groups.iter().copied().filter(is_ready).collect();
    (!groups.is_empty()).then_some(MapChange::StartGroups(groups))
}
