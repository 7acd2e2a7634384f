//! A whole log node without its threads and sockets.
//!
//! The caller feeds [`LogServer`] with messages, ticks and the results of disk jobs, and calls
//! [`LogServer::poll`] after each batch of inputs.

mod backfill;
mod demands;
mod disk_clock;
mod environment;
mod flush_timer;
mod hosted_group;
mod inventory;
mod latency;
mod map_editor;
mod map_follower;
mod map_membership;
mod map_owner;
mod map_pages;
mod map_placement;
mod page_copies;
mod page_feed;
mod problems;
mod repair;
mod repair_planner;
mod seen_peers;
mod tail_throttle;
mod transfers;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::heartbeat::{Heartbeat, LogHeartbeat, Progress};
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map::{GroupPlacement, MAP_FORMAT_VERSION, Role};
use celldb_protocol::map_service::{LogNodeStatus, MapMessage};
use celldb_protocol::{CellMap, Epoch, GroupId, Lsn, NodeId};
use celldb_storage::{
    FetchToken, FlushJob, FlushResult, LogStore, MaintenanceJob, MaintenanceResult, OpenReport,
    PageCommand, StorageError,
};

use self::disk_clock::DISK_CLOCK_KEY;
use self::environment::Environment;
pub use self::environment::{FreeSpace, LogServerOptions};
use self::hosted_group::HostedGroup;
use self::inventory::{INVENTORY_KEY, is_inventory_complete, set_inventory_complete};
use self::latency::{LatencyMonitor, PROBE_TICKS};
use self::map_follower::MapFollower;
use self::map_owner::MapOwner;
use self::map_placement::{MAP_PLACEMENT_KEY, load_map_placement};
use self::page_feed::PageFeed;
use self::seen_peers::SeenPeers;
use self::tail_throttle::TailThrottle;
use self::witness::OwnerWitness;
use crate::replica::decode_metadata;
use crate::time::{HEARTBEAT_TICKS, TICK_INTERVAL};
use crate::{Message, Replica, ReplicaLog, ReplicaMetadata};

/// A failure after which the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum LogServerError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("stored metadata has a format that this release does not read: {0}")]
    UnsupportedMetadata(#[from] DecodeError),
    #[error(
        "the cell map has format version {0}, but this release reads version {MAP_FORMAT_VERSION}"
    )]
    UnsupportedMapVersion(u8),
}

/// The work that [`LogServer::poll`] leaves to its caller.
#[derive(Debug, Default)]
pub struct LogServerOutput {
    pub messages: Vec<(NodeId, Message)>,
    /// To be executed in order. The caller adds `Tick` and `CheckpointDone`.
    pub page_commands: Vec<PageCommand>,
}

pub struct LogServer {
    environment: Environment,
    groups: BTreeMap<GroupId, HostedGroup>,
    map_follower: MapFollower,
    /// The map that `groups` reflects. `None` until the map has been read by quorum.
    map: Option<Arc<CellMap>>,
    map_owner: MapOwner,
    witness: OwnerWitness,
    latency: LatencyMonitor,
    seen_peers: SeenPeers,
    tail_throttle: TailThrottle,
    pending_fetches: BTreeMap<FetchToken, (GroupId, Epoch)>,
    has_page_backlog: bool,
    is_heartbeat_due: bool,
    /// Writes that no reply waits for are flushed once per heartbeat interval.
    is_flush_due: bool,
}

impl LogServer {
    /// `initial_map` is derived from the configuration. It names the first replicas of the map group,
    /// and becomes the cell map if those turn out to be empty.
    pub fn open(
        options: LogServerOptions,
        store: LogStore,
        report: &OpenReport,
        initial_map: Arc<CellMap>,
    ) -> Result<Self, LogServerError> {
        let mut server = Self {
            map_owner: MapOwner::new(&options, initial_map.clone()),
            witness: OwnerWitness::new(options.failure_timeout),
            environment: Environment::new(options, store)?,
            groups: BTreeMap::new(),
            map_follower: MapFollower::default(),
            map: None,
            pending_fetches: BTreeMap::new(),
            has_page_backlog: false,
            latency: LatencyMonitor::default(),
            seen_peers: SeenPeers::default(),
            tail_throttle: TailThrottle::default(),
            is_heartbeat_due: true,
            is_flush_due: true,
        };
        for group in server
            .environment
            .store
            .list_groups()
            .into_iter()
            .filter(|group| ![DISK_CLOCK_KEY, INVENTORY_KEY, MAP_PLACEMENT_KEY].contains(group))
        {
            match server.environment.store.get_metadata(group) {
                Some(bytes) => {
                    let hosted_group = HostedGroup::load(
                        group,
                        decode_metadata(&bytes)?,
                        report.is_damaged,
                        &mut server.environment,
                    );
                    server.groups.insert(group, hosted_group);
                }
                None => server.environment.store.remove_group(group),
            }
        }
        if report.is_damaged {
            set_inventory_complete(false, &mut server.environment.store);
        }
        server.set_map_placement(&load_map_placement(&server.environment.store, &initial_map)?);
        Ok(server)
    }

    pub fn get_map(&self) -> Option<&Arc<CellMap>> {
        self.map.as_ref()
    }

    /// Returns whether the heartbeats of some log node have timed out.
    pub fn has_silent_peer(&self) -> bool {
        let health = self.map_owner.owner.get_health();
        let mut peers = self.map.iter().flat_map(|map| map.list_nodes(Role::Log));
        peers.any(|peer| health.get_heartbeat(peer).is_none())
    }

    pub fn build_status(&self) -> LogNodeStatus {
        LogNodeStatus {
            map_version: self.get_map_version(),
            log_bytes: self.environment.log_bytes,
            log_capacity_bytes: self.environment.get_log_space().get_capacity_bytes(),
            seconds_until_disk_full: self.environment.space_forecast.estimate_remaining_seconds(),
            is_disk_full: self.environment.is_disk_full(),
            healthy_owners: self.witness.list_healthy_owners(),
            impaired_log_nodes: self
                .witness
                .list_heartbeats()
                .map(|(owner, heartbeat)| (owner, heartbeat.impaired_log_nodes.clone()))
                .collect(),
            replicas: self
                .groups
                .values()
                .map(|group| group.build_status(&self.witness, &self.environment))
                .collect(),
        }
    }

    pub fn handle_message(&mut self, sender: NodeId, message: Message) {
        match message {
            Message::Log(message) => self.handle_log_message(sender, message),
            Message::Transfer(message) => self.handle_transfer(sender, message),
            Message::Map(message) => self.handle_map_message(sender, message),
            Message::Heartbeat(Heartbeat::Owner(heartbeat)) => {
                self.witness.record_heartbeat(sender, heartbeat, self.environment.now)
            }
            Message::Heartbeat(Heartbeat::Log(ref heartbeat)) => {
                self.seen_peers.record_heartbeat(sender, self.environment.now);
                self.environment.disk_clock.record_peer_value(sender, heartbeat.disk_clock);
                self.observe_map_placement(&heartbeat.map_placement);
                self.map_follower.observe_version(
                    sender,
                    heartbeat.map_version,
                    &mut self.environment,
                );
                self.map_owner.owner.handle_message(sender, message, &mut self.environment.outbox);
            }
            Message::Heartbeat(Heartbeat::Probe(sent_at)) => {
                self.environment.outbox.send_heartbeat(sender, Heartbeat::ProbeReply(sent_at))
            }
            Message::Heartbeat(Heartbeat::ProbeReply(sent_at)) => {
                self.latency.record_reply(sender, sent_at, self.environment.now)
            }
            Message::Heartbeat(Heartbeat::Gateway(_)) => {}
        }
    }

    /// Takes note that the heartbeat connection of `peer` has closed, which a crash causes at once.
    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.is_heartbeat_due |= self.witness.remove_owner(peer);
    }

    pub fn set_free_space(&mut self, free_space: FreeSpace) {
        self.environment.free_space = free_space;
    }

    pub fn tick(&mut self) {
        self.environment.now += 1;
        let reserved_copy_bytes = self.list_page_feeds().map(PageFeed::get_reserved_bytes).sum();
        self.environment.measure_space(reserved_copy_bytes);
        self.is_heartbeat_due |= self.witness.expire_entries(self.environment.now);
        self.map_owner.tick(
            self.map.as_ref(),
            self.groups.get(&GroupId::MAP),
            &self.witness,
            &mut self.environment,
        );
        for hosted_group in self.groups.values_mut() {
            let now = self.environment.now;
            hosted_group.replica.end_grace_period(|peer| self.seen_peers.is_absent(peer, now));
            hosted_group.drive_replica(&mut self.environment, Replica::tick);
        }
        self.find_map_substitute();
        self.advance_transfers();
        if self.environment.now.is_multiple_of(PROBE_TICKS) {
            self.send_probes();
        }
        if self.environment.now.is_multiple_of(HEARTBEAT_TICKS) {
            let is_recovering =
                self.map.is_none() || self.groups.values().any(HostedGroup::is_recovering);
            self.environment.disk_clock.advance(is_recovering, &mut self.environment.store);
            if let Some(map_owner) = self.map_owner.find_owner() {
                self.map_follower.request_version(map_owner, &mut self.environment);
            }
            self.remove_unneeded_data();
            (self.is_heartbeat_due, self.is_flush_due) = (true, true);
        }
    }

    /// Handles the messages that the node has sent to itself, and moves the rest to `output`.
    pub fn poll(&mut self, output: &mut LogServerOutput) {
        loop {
            self.advance_state();
            let mut has_local_message = false;
            for (recipient, mut message) in std::mem::take(&mut self.environment.outbox.messages) {
                if recipient == self.environment.options.node {
                    has_local_message = true;
                    self.handle_message(recipient, message);
                } else {
                    if let Message::Log(message) = &mut message {
                        self.tail_throttle.throttle_message(
                            recipient,
                            message,
                            self.environment.now,
                        );
                    }
                    output.messages.push((recipient, message));
                }
            }
            if !has_local_message {
                return output.page_commands.append(&mut self.environment.page_commands);
            }
        }
    }

    /// Returns whether a group commit is needed and none is running.
    pub fn needs_flush(&self) -> bool {
        !self.environment.flush_timer.is_running()
            && (self.is_flush_due
                || self.groups.values().any(|group| group.replica.has_pending_replies()))
    }

    /// Returns the next group commit, if [`Self::needs_flush`]. Call it after `poll`.
    pub fn start_flush(&mut self) -> Option<FlushJob> {
        if !self.needs_flush() {
            return None;
        }
        self.is_flush_due = false;
        self.environment
            .store
            .start_flush()
            .inspect(|_| self.environment.flush_timer.start(self.environment.now))
    }

    pub fn finish_flush(&mut self, result: FlushResult) -> Result<(), LogServerError> {
        self.environment.flush_timer.stop(self.environment.now);
        Ok(self.environment.store.finish_flush(result)?)
    }

    /// Returns background work on the log. Call it after each tick.
    pub fn start_maintenance(&mut self) -> Option<MaintenanceJob> {
        self.environment.store.start_maintenance(TICK_INTERVAL.mul_f64(self.environment.now as f64))
    }

    pub fn finish_maintenance(&mut self, result: MaintenanceResult) -> Result<(), LogServerError> {
        let damaged_records = self.environment.store.finish_maintenance(result)?;
        self.environment.damaged_records.extend(damaged_records);
        Ok(())
    }

    fn advance_state(&mut self) {
        if let Some(map) = self.map_owner.poll(&mut self.environment.outbox) {
            self.observe_map_placement(&map.groups[&GroupId::MAP]);
            self.map_follower.store_map(map);
        }
        if let Some(map) =
            self.map_follower.get_map().filter(|map| map.version > self.get_map_version())
        {
            self.adopt_map(map.clone());
        }
        for damage in std::mem::take(&mut self.environment.damaged_records) {
            tracing::warn!(%damage, "replacing damaged records");
            if let Some(group) = self
                .groups
                .get_mut(&damage.group)
                .filter(|group| damage.last_lsn > group.replica.get_commit_lsn())
            {
                group.replica.rewrite_tail(&mut self.environment.store);
                self.is_flush_due = true;
            }
        }
        let durable_position = self.environment.store.get_durable_position();
        for hosted_group in self.groups.values_mut() {
            hosted_group.replica.release_replies(durable_position, &mut self.environment.outbox);
        }
        if std::mem::take(&mut self.is_heartbeat_due) {
            self.send_heartbeats();
        }
    }

    fn handle_log_message(&mut self, sender: NodeId, LogMessage { group, body }: LogMessage) {
        let environment = &mut self.environment;
        match &body {
            LogBody::Promise { .. }
            | LogBody::AppendReply(_)
            | LogBody::BarrierReply { .. }
            | LogBody::Refusal { .. }
            | LogBody::Handoff { .. } => {
                return self.map_owner.handle_reply(sender, group, body, &mut environment.outbox);
            }
            LogBody::ProbeReply { sent_at, .. } => {
                self.tail_throttle.record_probe_reply(sender, *sent_at);
                return self.map_owner.handle_reply(
                    sender,
                    GroupId::MAP,
                    body,
                    &mut environment.outbox,
                );
            }
            _ if environment.is_disk_stalled() => return,
            &LogBody::Probe { sent_at } => {
                let flush_ticks = environment.flush_timer.estimate_duration(environment.now);
                let flush_ms = (TICK_INTERVAL * flush_ticks as u32).as_millis() as u32;
                return environment.outbox.send_log(
                    sender,
                    group,
                    LogBody::ProbeReply { sent_at, flush_ms },
                );
            }
            LogBody::RecoverReply(reply) if environment.disk_clock.merge(&reply.disk_clocks) => {
                tracing::warn!(peer = %sender, "this disk is older than what a peer has seen of it");
                self.groups
                    .values_mut()
                    .for_each(|group| group.replica.mark_incomplete(&mut environment.store));
                set_inventory_complete(self.map.is_some(), &mut environment.store);
            }
            _ => {}
        }
        let Some(hosted_group) = self.groups.get_mut(&group) else { return };
        let previous_epoch = hosted_group.replica.get_metadata().promised;
        hosted_group.drive_replica(environment, |replica, context| {
            replica.handle_message(sender, body, context)
        });
        let promised = hosted_group.replica.get_metadata().promised;
        if promised > previous_epoch && promised.node == sender {
            self.witness.record_claim(group, promised, Progress::Stalled, environment.now);
        }
    }

    fn handle_map_message(&mut self, sender: NodeId, message: MapMessage) {
        match message {
            MapMessage::GetMap { known_version } => {
                if let Some(map) = self.map.as_ref().filter(|map| map.version > known_version) {
                    self.environment.outbox.send_map(sender, MapMessage::Map(map.clone()));
                }
            }
            MapMessage::Map(map) => self.map_follower.store_map(map),
            MapMessage::Change { request_id, change } => self.map_owner.handle_change(
                sender,
                request_id,
                &change,
                &mut self.environment.outbox,
            ),
            MapMessage::ChangeReply { request_id, outcome } => {
                self.map_follower.handle_change_reply(request_id, &outcome, &self.environment)
            }
            MapMessage::GetStatus => {
                let status = self.build_status();
                self.environment.outbox.send_map(sender, MapMessage::Status(status));
            }
            MapMessage::Status(_) => {}
            MapMessage::Archived(positions) => {
                for (group, lsn) in positions {
                    self.groups.entry(group).and_modify(|group| group.archived_lsn = lsn);
                }
            }
        }
    }

    fn adopt_map(&mut self, map: Arc<CellMap>) {
        self.observe_map_placement(&map.groups[&GroupId::MAP]);
        for (group, placement) in map.groups.iter().filter(|(group, _)| **group != GroupId::MAP) {
            if self
                .map
                .as_ref()
                .is_none_or(|previous| previous.groups.get(group) != Some(placement))
            {
                self.update_placement(*group, &map, placement);
            }
        }
        if self.map.replace(map).is_none() {
            set_inventory_complete(true, &mut self.environment.store);
        }
        self.is_heartbeat_due = true;
    }

    /// A member that finds no replica on its disk at a restart may have lost it, and has to recover.
    fn update_placement(&mut self, group: GroupId, map: &CellMap, placement: &GroupPlacement) {
        let LogServerOptions { node, boot, .. } = self.environment.options;
        if placement.list_participants().any(|member| member.node == node)
            && !self.groups.contains_key(&group)
        {
            let replica = match self.map {
                None => {
                    let is_complete = is_inventory_complete(&self.environment.store);
                    let metadata = ReplicaMetadata { is_complete, ..ReplicaMetadata::default() };
                    ReplicaLog::put_metadata(&mut self.environment.store, group, &metadata);
                    Replica::open(node, boot, group, metadata, Lsn::ZERO, Vec::new())
                }
                Some(_) => Replica::create(node, boot, group),
            };
            self.groups.insert(group, HostedGroup::new(group, replica, self.environment.now));
        }
        if let Some(hosted_group) = self.groups.get_mut(&group) {
            hosted_group.update_placement(map, placement, &mut self.environment);
        }
    }

    /// Once a group has truncated its log in the current generation, its current page replicas
    /// protect everything that earlier ones held (I1).
    fn remove_unneeded_data(&mut self) {
        let Some(map) = &self.map else { return };
        let health = self.map_owner.owner.get_health();
        self.groups.retain(|group, hosted_group| {
            let placement = match *group {
                GroupId::MAP => Some(self.map_owner.get_placement()),
                _ => map.groups.get(group),
            };
            let Some(placement) = placement.filter(|placement| placement.target.is_none()) else {
                return true;
            };
            let is_redundant = health
                .list_reports(*group, placement)
                .any(|report| report.truncated_generation == placement.generation);
            !(is_redundant && hosted_group.remove_unneeded_data(placement, &mut self.environment))
        });
    }

    fn send_probes(&mut self) {
        let Some(map) = &self.map else { return };
        self.latency.update_scores(map);
        for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
            self.environment.outbox.send_heartbeat(node, Heartbeat::Probe(self.environment.now));
        }
    }

    fn send_heartbeats(&mut self) {
        let is_disk_stalled = self.environment.is_disk_stalled();
        let voting_groups =
            self.groups.values().filter(|group| group.is_voting() && !is_disk_stalled);
        let log_heartbeat = Heartbeat::Log(LogHeartbeat {
            map_version: self.get_map_version(),
            map_placement: self.map_owner.get_placement().clone(),
            disk_clock: self.environment.disk_clock.get_durable_value(),
            is_healthy: self.map.is_some() && !is_disk_stalled,
            log_space: self.environment.get_log_space(),
            healthy_owners: self.witness.list_healthy_owners(),
            impeded_owners: self.witness.list_impeded_owners(self.environment.options.node),
            slow_nodes: self.latency.list_slow_nodes(),
            replicas: voting_groups.map(|group| group.build_report(&self.witness)).collect(),
        });
        let owner_heartbeat = Heartbeat::Owner(self.map_owner.owner.build_heartbeat());
        let map = self.map.as_ref().unwrap_or(self.map_owner.owner.get_map());
        for node in map.list_nodes(Role::Log) {
            self.environment.outbox.send_heartbeat(node, owner_heartbeat.clone());
        }
        for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
            self.environment.outbox.send_heartbeat(node, log_heartbeat.clone());
        }
    }

    fn get_map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }
}
