//! The map service: a log node's copy of the cell map, and its part in owning and changing the map.

mod announcements;
mod demands;
mod editor;
mod follower;
mod membership;
mod owner;
mod page_copies;
mod page_sources;
mod pages;
mod placement;
mod rebalancer;
mod repair;
mod repair_planner;
mod start_check;

use std::sync::Arc;

use celldb_protocol::heartbeat::{Heartbeat, LogHeartbeat};
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::map_service::{MapChange, MapMessage};
use celldb_protocol::{CellMap, GroupId, NodeId};

use self::follower::MapFollower;
use self::owner::MapOwner;
pub use self::placement::{MAP_PLACEMENT_KEY, load_map_placement, store_map_placement};
use super::environment::{Environment, LogServerOptions};
use super::replica_host::DiskClockStore;
use crate::owner::HealthView;
use crate::time::HEARTBEAT_TICKS;
use crate::{Message, Outbox};

pub struct MapService {
    pub map_owner: MapOwner,
    follower: MapFollower,
    /// The map that the node's replicas reflect. `None` until the map has been read by quorum.
    map: Option<Arc<CellMap>>,
}

impl MapService {
    pub fn new(options: &LogServerOptions, initial_map: Arc<CellMap>) -> Self {
        let map_owner = MapOwner::new(options, initial_map);
        Self { map_owner, follower: MapFollower::default(), map: None }
    }

    pub fn get_map(&self) -> Option<&Arc<CellMap>> {
        self.map.as_ref()
    }

    pub fn get_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Returns what the heartbeats of the log nodes say.
    pub fn get_health(&self) -> &HealthView {
        self.map_owner.owner.get_health()
    }

    pub fn handle_message(
        &mut self,
        sender: NodeId,
        message: MapMessage,
        clock_store: &DiskClockStore,
        environment: &mut Environment,
    ) {
        match message {
            MapMessage::GetVerifiedMap { .. } if !self.is_map_verified() => {}
            MapMessage::GetMap { known_version } | MapMessage::GetVerifiedMap { known_version } => {
                if let Some(map) = self.map.as_ref().filter(|map| map.version > known_version) {
                    environment.outbox.send_map(sender, MapMessage::Map(map.clone()));
                }
            }
            MapMessage::Map(map) => self.follower.store_map(map),
            MapMessage::Change { request_id, change } => {
                self.map_owner.handle_change(sender, request_id, &change, &mut environment.outbox)
            }
            MapMessage::ChangeReply { request_id, outcome } => {
                let (clocks, outbox) = (clock_store.copy_public_clocks(), &mut environment.outbox);
                self.follower.handle_change_reply(request_id, outcome, &clocks, outbox)
            }
            MapMessage::RelayedVersion { request_id, version, .. } => {
                self.follower.handle_version(request_id, version, environment)
            }
            MapMessage::RelayReadVersion { request_id } => {
                let Some(owner) = self.map_owner.find_owner() else { return };
                self.follower.record_relayed_request(sender, request_id);
                let (change, outbox) = (MapChange::ReadVersion, &mut environment.outbox);
                // A message to itself would miss the batch that the next poll starts.
                if owner == environment.options.node {
                    self.map_owner.handle_change(owner, request_id, &change, outbox);
                } else {
                    outbox.send_map(owner, MapMessage::Change { request_id, change });
                }
            }
            MapMessage::GetStatus
            | MapMessage::Status(_)
            | MapMessage::Archived(_)
            | MapMessage::AcceptDisks => {}
        }
    }

    /// The caller repeats it until the map has the rollback, so nothing waits for the reply.
    pub fn report_rollback(&self, outbox: &mut Outbox) {
        if let Some(owner) = self.map_owner.find_owner() {
            let change = MapChange::ReportRollback;
            outbox.send_map(owner, MapMessage::Change { request_id: u64::MAX, change });
        }
    }

    /// Returns whether gateways that have this node's map admit clients.
    pub fn admits_clients(&self) -> bool {
        self.is_map_verified() && self.map.as_ref().is_some_and(|map| !map.refuses_clients())
    }

    fn is_map_verified(&self) -> bool {
        let start_check = &self.map_owner.start_check;
        self.map.as_ref().is_some_and(|map| start_check.is_verified(map, self.get_health()))
    }

    pub fn handle_log_heartbeat(
        &mut self,
        sender: NodeId,
        heartbeat: LogHeartbeat,
        environment: &mut Environment,
    ) {
        self.follower.observe_version(sender, heartbeat.map_version, environment);
        let message = Message::Heartbeat(Heartbeat::Log(heartbeat));
        self.map_owner.owner.handle_message(sender, message, &mut environment.outbox);
    }

    /// Reads the version of the map by quorum, unless that is done.
    pub fn request_version(&self, environment: &mut Environment) {
        if self.map.is_some() {
            return;
        }
        // The peers that have read the map themselves take turns as the relay.
        let peers = self.map_owner.owner.get_map().list_nodes(Role::Log);
        let has_map = |peer: &NodeId| {
            self.get_health()
                .get_heartbeat(*peer)
                .is_some_and(|heartbeat| heartbeat.map_version > 0)
        };
        let relays: Vec<_> = peers.filter(has_map).collect();
        let turn = (environment.now / HEARTBEAT_TICKS) as usize;
        let relay = turn.checked_rem(relays.len()).map(|index| relays[index]);
        self.follower.request_version(self.map_owner.find_owner(), relay, environment);
    }

    /// Sends the accepted changes, and returns the map that this node has committed since the last
    /// call.
    pub fn poll(&mut self, outbox: &mut Outbox) -> Option<Arc<CellMap>> {
        self.map_owner.poll(outbox).inspect(|map| self.follower.store_map(map.clone()))
    }

    /// Adopts the newest known map, if it is new. Returns it with the data groups that it changes.
    pub fn adopt_new_map(&mut self) -> Option<(Arc<CellMap>, Vec<GroupId>)> {
        let map = self.follower.get_map().filter(|map| map.version > self.get_version())?.clone();
        let previous_map = self.map.replace(map.clone()).unwrap_or_default();
        let changed_groups = (map.groups.iter())
            .filter(|(group, placement)| {
                **group != GroupId::MAP
                    && (previous_map.groups.get(group) != Some(placement)
                        || previous_map.unstarted_groups.contains(group))
            })
            .map(|(group, _)| *group)
            .collect();
        Some((map, changed_groups))
    }

    /// Returns the placement of `group` once it has truncated its log in the current generation.
    /// Its current page replicas then protect everything that earlier ones held (I1).
    pub fn find_settled_placement(&self, group: GroupId) -> Option<&GroupPlacement> {
        let map = self.map.as_ref()?;
        let placement = match group {
            GroupId::MAP => self.map_owner.get_placement(),
            _ => map.groups.get(&group)?,
        };
        let is_settled = placement.target.is_none()
            && (self.get_health().list_reports(group, placement))
                .any(|report| report.truncated_generation == placement.generation);
        is_settled.then_some(placement)
    }
}
