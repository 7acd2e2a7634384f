//! A whole log node without its threads and sockets.
//!
//! The caller feeds [`LogServer`] with messages, ticks and the results of disk jobs, and calls
//! [`LogServer::poll`] after each batch of inputs.
//!
//! It only routes inputs between its parts, each of which owns its state:
//!
//! | Part | State |
//! |---|---|
//! | `replica_host` | The log replicas and their store |
//! | `page_feed` | How far the pages have followed the logs, and the fetches in progress |
//! | `catch_up` | The requests for missed records |
//! | `map_service` | The cell map, its ownership, and the plans for repairs |
//! | `peer_health` | Which nodes are heard, and which are slow |

mod catch_up;
mod disk_space;
mod environment;
mod log_reads;
mod map_service;
mod page_feed;
mod page_speed;
mod peer_health;
mod problems;
mod replica_host;
mod reports;

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_protocol::encoding::{DecodeError, decode};
use celldb_protocol::heartbeat::{Heartbeat, Progress};
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_storage::{
    FlushJob, FlushResult, LogStore, MaintenanceJob, MaintenanceResult, OpenReport, PageCommand,
    PageEvent, StorageError,
};

use self::catch_up::{CatchUp, list_sources};
pub use self::disk_space::FreeSpace;
use self::environment::Environment;
pub use self::environment::LogServerOptions;
use self::log_reads::ReadRequest;
pub use self::log_reads::{LogRead, LogReadResult};
use self::map_service::{MapService, load_map_placement, store_map_placement};
use self::page_feed::{GroupFeed, PageFeed};
use self::page_speed::PageSpeed;
use self::peer_health::PeerHealth;
pub use self::replica_host::FlushProof;
use self::replica_host::ReplicaHost;
use crate::Message;
use crate::time::{HEARTBEAT_TICKS, TICK_INTERVAL, TICKS_PER_SECOND, Tick};

/// A node that has no cell map by then loads its pages, so that its status describes them.
const PAGE_LOAD_TICKS: Tick = TICKS_PER_SECOND;

/// A failure after which the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum LogServerError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("stored metadata has a format that this release does not read: {0}")]
    UnsupportedMetadata(#[from] DecodeError),
    #[error(
        "the cell map has format version {0}, but this release reads up to version {newest}",
        newest = celldb_protocol::FormatVersion::NEWEST
    )]
    UnsupportedMapVersion(u8),
}

/// The work that [`LogServer::poll`] leaves to its caller.
#[derive(Default)]
pub struct LogServerOutput {
    pub messages: Vec<(NodeId, Message)>,
    /// To be executed in order. The caller adds `Tick` and `CheckpointDone`.
    pub page_commands: Vec<PageCommand>,
    pub log_reads: Vec<LogRead>,
}

pub struct LogServer {
    environment: Environment,
    replicas: ReplicaHost,
    pages: PageFeed,
    catch_up: CatchUp,
    map_service: MapService,
    peers: PeerHealth,
    is_heartbeat_due: bool,
    are_pages_stalled: bool,
    page_speed: PageSpeed,
    /// Whether the cell map has had a rollback since a replica has found its fork.
    is_fork_reported: bool,
}

impl LogServer {
    /// `initial_map` is derived from the configuration. It names the first replicas of the map group,
    /// and becomes the cell map if those turn out to be empty.
    pub fn open(
        options: LogServerOptions,
        mut store: LogStore,
        report: &OpenReport,
        initial_map: Arc<CellMap>,
    ) -> Result<Self, LogServerError> {
        let map_placement = load_map_placement(&store, &initial_map)?;
        let environment = Environment::new(options, store.get_used_bytes());
        let peers = PeerHealth::load(environment.options.failure_timeout, &mut store)?;
        let mut server = Self {
            replicas: ReplicaHost::open(store, report, &environment)?,
            pages: PageFeed::default(),
            catch_up: CatchUp::default(),
            map_service: MapService::new(&environment.options, initial_map),
            peers,
            environment,
            is_heartbeat_due: true,
            are_pages_stalled: false,
            page_speed: PageSpeed::Normal,
            is_fork_reported: false,
        };
        server.set_map_placement(&map_placement);
        Ok(server)
    }

    pub fn get_map(&self) -> Option<&Arc<CellMap>> {
        self.map_service.get_map()
    }

    /// Iterates over the map's members as this node last knew them, also before it has read the map.
    pub fn list_map_members(&self) -> impl Iterator<Item = NodeId> {
        self.map_service.map_owner.get_placement().members.iter().map(|member| member.node)
    }

    /// Returns whether the heartbeats of some log node have timed out.
    pub fn has_silent_peer(&self) -> bool {
        let mut peers = self.get_map().into_iter().flat_map(|map| map.list_nodes(Role::Log));
        peers.any(|peer| self.map_service.get_health().get_heartbeat(peer).is_none())
    }

    pub fn handle_message(&mut self, sender: NodeId, message: Message) {
        match message {
            Message::Log(message) => self.handle_log_message(sender, message),
            Message::Transfer(message) => self.handle_transfer(sender, message),
            Message::Map(message) => self.handle_map_message(sender, message),
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(sender, heartbeat),
        }
    }

    /// Takes note that the heartbeat connection of `peer` has closed, which a crash causes at once.
    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.is_heartbeat_due |= self.peers.witness.remove_owner(peer);
    }

    /// Handles an event of the page service.
    pub fn handle_page_event(&mut self, event: PageEvent) -> Result<(), LogServerError> {
        let outbox = &mut self.environment.outbox;
        match event {
            PageEvent::Progress { group, progress } => self.pages.handle_progress(group, progress),
            PageEvent::Fetched { token, pages } => {
                self.pages.finish_fetch(token, pages, &self.replicas, outbox)
            }
            PageEvent::Database { lsn, pages, .. } => {
                self.map_service.map_owner.handle_pages(lsn, &pages)?
            }
            PageEvent::Send { to, message } => {
                let hosted =
                    decode(&message).ok().and_then(|group| self.replicas.get_replica(group));
                // A former member cannot check the records that only its pages have applied, so it
                // answers only while the members could not spare a copy.
                let is_needed =
                    |group| self.map_service.get_health().count_current_copies(group) < 2;
                if hosted.is_some_and(|hosted| {
                    hosted.has_checked_history()
                        && (!hosted.is_retired() || is_needed(hosted.group))
                }) {
                    outbox.send_transfer(to, TransferMessage::PageService(message));
                }
            }
        }
        Ok(())
    }

    /// Tells the server whether the page service is so far behind that it should get no records.
    pub fn set_page_backlog(&mut self, has_page_backlog: bool) {
        self.pages.has_backlog = has_page_backlog;
    }

    /// Tells the server whether the page service hangs, which keeps every member from truncating.
    pub fn set_pages_stalled(&mut self, are_pages_stalled: bool) {
        self.are_pages_stalled = are_pages_stalled;
    }

    pub fn set_free_space(&mut self, free_space: FreeSpace) {
        self.environment.space.free_space = free_space;
    }

    pub fn tick(&mut self) {
        let Self { environment, replicas, pages, map_service, peers, .. } = self;
        environment.now += 1;
        let (now, map) = (environment.now, map_service.get_map().cloned());
        let reserved_copy_bytes = pages.list_feeds().map(GroupFeed::get_reserved_bytes).sum();
        let log_bytes = replicas.disk.store.get_used_bytes();
        environment.space.record_usage(log_bytes, reserved_copy_bytes, now);
        map_service.map_owner.tick(
            map.as_ref(),
            replicas.get_replica(GroupId::MAP),
            replicas.disk.is_stalled(now),
            pages,
            &peers.witness,
            environment,
        );
        let owner = &map_service.map_owner.owner;
        self.is_heartbeat_due |= peers.detect_failures(
            owner.get_map(),
            owner.get_health(),
            &mut replicas.disk.store,
            now,
        );
        replicas.tick(peers, pages, environment);

        if replicas.disk.clock.is_provisional && map_service.admits_clients() {
            replicas.disk.clock.is_provisional = false;
        }
        replicas.disk.tick(now);
        pages.tick(replicas, now);
        let is_disk_timely = !self.are_pages_stalled && self.page_speed == PageSpeed::Normal;
        pages.update_debts(replicas, is_disk_timely && !environment.space.is_disk_full());
        self.catch_up.tick(replicas, pages, map_service.get_health(), environment);
        if let Some(map) = &map {
            peers.send_due_probes(map, environment);
        }
        if now.is_multiple_of(HEARTBEAT_TICKS) {
            replicas.advance_disk_clock();
            map_service.request_version(environment);
            self.remove_unneeded_data();
            self.remove_forks();
            self.environment.included_nodes.take_if(|_| self.replicas.has_recovered());
            self.is_heartbeat_due = true;
        }
        if now.is_multiple_of(TICKS_PER_SECOND) {
            let log_limit_bytes = self.environment.options.log_limit_bytes;
            self.pages.sample_checkpoints(&self.replicas, log_limit_bytes, now);
            self.page_speed = self.assess_page_speed();
        }
        if now == PAGE_LOAD_TICKS && map.is_none() {
            self.load_pages();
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
                        let now = self.environment.now;
                        self.replicas.tail_throttle.throttle_message(recipient, message, now);
                    }
                    output.messages.push((recipient, message));
                }
            }
            if !has_local_message {
                output.log_reads.append(&mut self.replicas.disk.new_reads);
                return output.page_commands.append(&mut self.pages.commands);
            }
        }
    }

    /// Returns whether a group commit is needed and none is running.
    pub fn needs_flush(&self) -> bool {
        self.replicas.needs_flush()
    }

    /// Returns the next group commit, if [`Self::needs_flush`]. Call it after `poll`.
    pub fn start_flush(&mut self) -> Option<FlushJob> {
        self.needs_flush().then(|| self.replicas.disk.start_flush(self.environment.now))?
    }

    /// Before the next `poll`, the caller must replace or remove any proof that it has kept.
    pub fn finish_flush(&mut self, result: FlushResult) -> Result<FlushProof, LogServerError> {
        self.replicas.disk.finish_flush(result, self.environment.now)?;
        Ok(self.replicas.build_flush_proof())
    }

    /// Takes the last proof of the node's previous process, which must not have been kept on its disk.
    pub fn accept_flush_proof(&mut self, proof: &FlushProof) {
        self.replicas.witness_flush_proof(self.environment.options.node, proof);
        self.replicas.accept_flush_proof(proof);
    }

    /// Makes the recoveries wait for all members among `nodes`, which an operator has given a new
    /// cell incarnation. Only then does [`MapMessage::AcceptDisks`] apply to them.
    pub fn begin_acceptance(&mut self, nodes: BTreeSet<NodeId>) {
        self.environment.included_nodes = Some(nodes);
        self.map_service.map_owner.start_check.has_new_incarnation = true;
        self.load_pages();
    }

    /// Returns whether a replica has yet to recover after [`Self::begin_acceptance`].
    pub fn is_acceptance_pending(&self) -> bool {
        self.environment.included_nodes.is_some()
    }

    /// In a cold start, gateways wait a few seconds for `version` of the map, which reflects the
    /// comparison with the archive. It is `u64::MAX` until that has ended.
    pub fn set_verified_map_version(&mut self, version: u64) {
        self.map_service.map_owner.start_check.verified_version = version;
    }

    /// `version` must exceed every version that the map has had, also before a rollback.
    pub fn set_min_unused_map_version(&mut self, version: u64) {
        self.map_service.map_owner.start_check.min_unused_version = version;
    }

    /// Returns background work on the log. Call it after each tick.
    pub fn start_maintenance(&mut self) -> Option<MaintenanceJob> {
        let uptime = TICK_INTERVAL.mul_f64(self.environment.now as f64);
        self.replicas.disk.store.start_maintenance(uptime)
    }

    pub fn finish_maintenance(&mut self, result: MaintenanceResult) -> Result<(), LogServerError> {
        Ok(self.replicas.disk.finish_maintenance(result)?)
    }

    fn advance_state(&mut self) {
        if let Some(map) = self.map_service.poll(&mut self.environment.outbox) {
            self.observe_map_placement(&map.groups[&GroupId::MAP]);
        }
        if let Some((map, changed_groups)) = self.map_service.adopt_new_map() {
            self.observe_map_placement(&map.groups[&GroupId::MAP]);
            for group in changed_groups {
                self.update_placement(group, &map);
            }
            self.replicas.record_adopted_map();
            self.is_heartbeat_due = true;
        }
        self.replicas.poll(&mut self.environment.outbox);
        if std::mem::take(&mut self.is_heartbeat_due) {
            self.send_heartbeats();
        }
    }

    fn handle_heartbeat(&mut self, sender: NodeId, heartbeat: Heartbeat) {
        let now = self.environment.now;
        self.peers.zones.record_message(sender, now);
        match heartbeat {
            Heartbeat::Owner(heartbeat) => {
                self.peers.witness.record_heartbeat(sender, heartbeat, now)
            }
            Heartbeat::Log(heartbeat) => {
                self.peers.absences.record_heartbeat(sender, now);
                self.replicas.disk.clock.record_peer_clock(sender, &heartbeat.disk_clock);
                self.observe_map_placement(&heartbeat.map_placement);
                self.map_service.handle_log_heartbeat(sender, heartbeat, &mut self.environment);
            }
            Heartbeat::Probe(sent_at) => {
                self.environment.outbox.send_heartbeat(sender, Heartbeat::ProbeReply(sent_at))
            }
            Heartbeat::ProbeReply(sent_at) => self.peers.record_probe_reply(sender, sent_at, now),
            Heartbeat::DiskClocks(clocks) => {
                self.replicas.disk.clock.record_witnessed_clocks(sender, clocks)
            }
            Heartbeat::Gateway(_) => {}
        }
    }

    fn handle_log_message(&mut self, sender: NodeId, LogMessage { group, body }: LogMessage) {
        let Self { environment, replicas, pages, .. } = self;
        let (map_owner, now) = (&mut self.map_service.map_owner, environment.now);
        match body {
            LogBody::Promise { .. }
            | LogBody::AppendReply(_)
            | LogBody::BarrierReply { .. }
            | LogBody::Refusal { .. }
            | LogBody::ReadyForChange { .. }
            | LogBody::Handoff { .. } => {
                map_owner.handle_reply(sender, group, body, &mut environment.outbox)
            }
            LogBody::ProbeReply { sent_at, .. } => {
                replicas.tail_throttle.record_probe_reply(sender, sent_at);
                map_owner.handle_reply(sender, GroupId::MAP, body, &mut environment.outbox);
            }
            _ if replicas.disk.is_stalled(now) => {}
            LogBody::Probe { sent_at } => {
                let flush_ms = replicas.disk.estimate_flush_ms(now);
                let reply = LogBody::ProbeReply { sent_at, flush_ms };
                environment.outbox.send_log(sender, group, reply);
            }
            _ => {
                if let LogBody::Append(append) = &body {
                    self.catch_up.pacer.record_writes(&append.records);
                    pages.record_writes(group, &append.records);
                }
                let promised = replicas.handle_message(sender, group, body, pages, environment);
                if let Some(epoch) = promised {
                    self.peers.witness.record_claim(group, epoch, Progress::Stalled, now);
                }
            }
        }
    }

    fn handle_transfer(&mut self, sender: NodeId, message: TransferMessage) {
        let Self { environment: Environment { outbox, .. }, replicas, pages, .. } = self;
        match message {
            TransferMessage::Fetch(fetch) => pages.start_fetch(sender, fetch, replicas, outbox),
            TransferMessage::ReadRecords { group, first_lsn, last_lsn, history } => self
                .serve_records(ReadRequest {
                    group,
                    first_lsn,
                    last_lsn,
                    peer: Some((sender, history)),
                }),
            TransferMessage::Records { group, first_lsn, records } => {
                self.catch_up.handle_records(sender, group, first_lsn, records, replicas, pages)
            }
            // Copies bound their own requests, but repeat them for as long as the service hangs.
            TransferMessage::PageService(message) if !self.are_pages_stalled => {
                pages.commands.push(PageCommand::Peer { from: sender, message })
            }
            TransferMessage::PageService(_) | TransferMessage::FetchReply { .. } => {}
        }
    }

    fn handle_map_message(&mut self, sender: NodeId, message: MapMessage) {
        if let MapMessage::RelayedVersion { disk_clocks, .. } = &message {
            self.replicas.merge_disk_clocks(sender, disk_clocks);
        }
        match message {
            MapMessage::GetStatus => {
                let status = self.build_status();
                self.environment.outbox.send_map(sender, MapMessage::Status(status));
            }
            MapMessage::AcceptDisks => {
                self.map_service.map_owner.start_check.is_accepted = true;
                self.replicas.accept_disks();
            }
            MapMessage::Archived(positions) => {
                for (group, lsn) in positions {
                    self.replicas.set_archived_lsn(group, lsn);
                }
            }
            _ => {
                let clock_store = &self.replicas.disk.clock;
                self.map_service.handle_message(sender, message, clock_store, &mut self.environment)
            }
        }
    }

    /// Adopts the committed `placement` of the map group if it is newer.
    fn observe_map_placement(&mut self, placement: &GroupPlacement) {
        if placement.generation > self.map_service.map_owner.get_placement().generation {
            store_map_placement(placement, &mut self.replicas.disk.store);
            self.set_map_placement(placement);
        }
    }

    fn set_map_placement(&mut self, placement: &GroupPlacement) {
        let map = self.map_service.map_owner.set_placement(placement.clone());
        self.update_placement(GroupId::MAP, &map);
        self.is_heartbeat_due = true;
    }

    fn update_placement(&mut self, group: GroupId, map: &CellMap) {
        let Self { environment, replicas, pages, .. } = self;
        if let Some(hosted) = replicas.update_placement(group, map, pages, environment) {
            let sources = list_sources(group, map, &map.groups[&group], environment.options.node);
            if hosted.replica.get_metadata().has_pages {
                pages.add_group(group, sources.clone());
            }
            self.catch_up.set_sources(group, sources);
        }
    }

    /// Loads the pages of the groups whose placement is not known yet.
    fn load_pages(&mut self) {
        let (map, node) =
            (self.map_service.map_owner.owner.get_map(), self.environment.options.node);
        for hosted in self.replicas.list_replicas() {
            let group = hosted.group;
            if hosted.replica.get_metadata().has_pages && self.pages.get_feed(group).is_none() {
                self.pages.add_group(group, list_sources(group, map, &Default::default(), node));
            }
        }
    }

    /// A fork may be the only copy of acknowledged commits, so it stays until an operator has accepted
    /// their loss.
    fn remove_forks(&mut self) {
        let Self { environment, replicas, pages, map_service, catch_up, .. } = self;
        let has_fork = replicas.list_replicas().any(|hosted| hosted.replica.get_fork().is_some());
        let has_rollback = map_service.get_map().is_some_and(|map| map.rollback.is_some());
        self.is_fork_reported = has_fork && (self.is_fork_reported || has_rollback);
        if environment.included_nodes.is_none() {
            if !has_fork || has_rollback {
                return;
            } else if !self.is_fork_reported {
                return map_service.report_rollback(&mut environment.outbox);
            }
        }
        let list_peers = |group| catch_up.list_peers(group);
        replicas.remove_forks(pages, map_service.get_health(), list_peers, environment);
    }

    fn remove_unneeded_data(&mut self) {
        let groups: Vec<_> = self.replicas.list_replicas().map(|hosted| hosted.group).collect();
        for group in groups {
            if let Some(placement) = self.map_service.find_settled_placement(group) {
                let node = self.environment.options.node;
                self.replicas.remove_unneeded_data(group, placement, node, &mut self.pages);
            }
        }
    }
}
