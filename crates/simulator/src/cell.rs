//! A simulated cell: its nodes, and the loop that advances them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::map::{GroupPlacement, NodeEntry, Role};
use celldb_protocol::map_service::{LogNodeStatus, MapChange, MapMessage};
use celldb_protocol::session::SessionMessage;
use celldb_protocol::{
    CellMap, DatabaseId, Epoch, GroupId, NodeId, PageNumber, ZONE_COUNT, ZoneId,
};
use celldb_replication::{FreeSpace, LogServerError, Message, TICK_INTERVAL, Tick};
use celldb_storage::SimulatedDisk;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::checker::Checker;
use crate::client::Client;
use crate::compute_node::ComputeProcess;
use crate::database::{DatabaseHistory, list_databases};
use crate::gateway::GatewayProcess;
use crate::log_node::{LogProcess, Machine};
use crate::map_client::MapClient;
use crate::network::{Inbox, Network};
use crate::time::{SECOND, STEPS_PER_TICK, Step};
use crate::{Access, Envelope, NetworkConditions, Outcome, Statistics, Ticket, Violation};

#[derive(Clone, Debug)]
pub struct CellOptions {
    pub log_nodes_per_zone: u32,
    pub compute_nodes_per_zone: u32,
    /// Whether each zone has a gateway.
    pub has_gateways: bool,
    pub group_count: u16,
    pub failure_timeout_ticks: Tick,
    pub replace_delay_ticks: Tick,
    pub checkpoint_interval_ticks: Tick,
    pub log_limit_bytes: u64,
    /// The probability that a disk job or the page thread makes progress in a step.
    pub job_probability: f64,
    /// The compute nodes that have `read_leases` set.
    pub lease_nodes: Vec<NodeId>,
}

impl Default for CellOptions {
    fn default() -> CellOptions {
        CellOptions {
            log_nodes_per_zone: 3,
            compute_nodes_per_zone: 1,
            has_gateways: false,
            group_count: 1,
            failure_timeout_ticks: 60,
            replace_delay_ticks: 60_000,
            checkpoint_interval_ticks: 50,
            log_limit_bytes: 1 << 30,
            job_probability: 1.0,
            lease_nodes: Vec::new(),
        }
    }
}

/// What all nodes share.
pub(crate) struct Environment {
    pub options: CellOptions,
    pub initial_map: Arc<CellMap>,
    pub network: Network,
    pub checker: Checker,
    pub random: SmallRng,
    pub now: Step,
}

impl Environment {
    pub fn send_messages(
        &mut self,
        sender: NodeId,
        messages: &mut Vec<(NodeId, Message)>,
    ) -> Result<(), Violation> {
        for (recipient, message) in messages.drain(..) {
            tracing::trace!(%recipient, ?message);
            self.checker.observe_message(sender, &message)?;
            self.network.send(Envelope { sender, recipient, message }, &mut self.random);
        }
        Ok(())
    }

    pub fn send_session_message(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        message: SessionMessage,
    ) {
        tracing::trace!(%recipient, ?message);
        self.network
            .send_session_message(Envelope { sender, recipient, message }, &mut self.random);
    }

    /// Returns the time on a clock that also runs while its node is paused.
    pub fn read_clock(&self) -> Duration {
        TICK_INTERVAL / STEPS_PER_TICK as u32 * self.now as u32
    }

    pub fn choose_log_node(&mut self) -> NodeId {
        NodeId(self.random.random_range(0..ZONE_COUNT as u32 * self.options.log_nodes_per_zone))
    }

    pub fn complete_job(&mut self) -> bool {
        self.random.random_bool(self.options.job_probability)
    }
}

pub(crate) enum Process {
    Stopped,
    Log(Box<LogProcess>),
    Compute(Box<ComputeProcess>),
    Gateway(Box<GatewayProcess>),
}

pub(crate) struct Node {
    pub process: Process,
    pub machine: Machine,
    /// The number of active faults that keep the node paused, and stopped.
    pub pause_count: i32,
    pub stop_count: i32,
    /// Ticks that a clock jump adds to the next step.
    pub extra_tick_count: Tick,
}

/// Log nodes come first, zone by zone, then compute nodes, gateways and the map client.
pub struct Cell {
    pub(crate) environment: Environment,
    pub(crate) nodes: Vec<Node>,
    pub(crate) map_client: MapClient,
    pub(crate) clients: Vec<Client>,
}

impl Cell {
    /// Creates a cell with empty disks. Its nodes start in the first step.
    pub fn new(seed: u64, options: CellOptions) -> Cell {
        let counts = [
            (Role::Log, options.log_nodes_per_zone),
            (Role::Compute, options.compute_nodes_per_zone),
            (Role::Gateway, options.has_gateways.into()),
        ];
        let roles = counts.into_iter().flat_map(|(role, count_per_zone)| {
            (0..ZONE_COUNT as u32 * count_per_zone).map(move |index| (role, index / count_per_zone))
        });
        let entries: BTreeMap<_, _> = (roles.zip(0..))
            .map(|((role, zone), index)| {
                let (name, zone) = (format!("{role}{index}"), ZoneId(zone as u8));
                (NodeId(index), NodeEntry { name, role, zone, is_drained: false })
            })
            .collect();
        let create_node = |_| Node {
            process: Process::Stopped,
            machine: Machine::default(),
            pause_count: 0,
            stop_count: 0,
            extra_tick_count: 0,
        };
        let nodes: Vec<_> = entries.keys().map(create_node).collect();
        let mut checker = Checker::default();
        let databases = (1..=options.group_count).map(GroupId).flat_map(list_databases);
        checker.databases = databases.map(|id| (id, DatabaseHistory::new(id))).collect();
        let environment = Environment {
            initial_map: Arc::new(celldb_placement::create_map(entries, options.group_count)),
            network: Network::new(nodes.len() + 1),
            checker,
            random: SmallRng::seed_from_u64(seed),
            now: 0,
            options,
        };
        Cell { environment, nodes, map_client: MapClient::default(), clients: Vec::new() }
    }

    pub fn get_time(&self) -> Step {
        self.environment.now
    }

    pub fn get_statistics(&self) -> &Statistics {
        &self.environment.checker.statistics
    }

    /// Returns the statistics, with the totals that only the end of a run has.
    pub(crate) fn summarize_run(&self) -> Statistics {
        let mut statistics = self.get_statistics().clone();
        let generations =
            self.get_map().groups.range(GroupId(1)..).map(|(_, placement)| placement.generation);
        statistics.insert("generations", generations.sum::<u32>().into());
        statistics
            .insert("generations of the map", self.get_placement(GroupId::MAP).generation.into());
        statistics.insert("simulated seconds", self.get_time() / SECOND);
        statistics
    }

    /// Returns the newest map that any log node has had.
    pub fn get_map(&self) -> &CellMap {
        self.environment.checker.get_newest_map().unwrap_or(&self.environment.initial_map)
    }

    pub fn get_placement(&self, group: GroupId) -> &GroupPlacement {
        &self.get_map().groups[&group]
    }

    /// Returns the highest epoch in which `group` has sent records.
    pub fn get_epoch(&self, group: GroupId) -> Epoch {
        self.environment.checker.epochs.get(&group).copied().unwrap_or_default()
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.get_map().nodes.keys().copied().collect()
    }

    pub fn list_zone(&self, zone: ZoneId) -> Vec<NodeId> {
        let nodes = self.get_map().nodes.iter();
        nodes.filter(|(_, entry)| entry.zone == zone).map(|(node, _)| *node).collect()
    }

    pub fn list_databases(&self) -> Vec<DatabaseId> {
        self.environment.checker.databases.keys().copied().collect()
    }

    /// Returns the nodes that believe that they serve `group`, from the oldest epoch to the newest.
    pub fn list_owners(&self, group: GroupId) -> Vec<NodeId> {
        let mut epochs = Vec::new();
        for node in &self.nodes {
            if let Process::Compute(process) = &node.process {
                let writers = process.owner.list_writers().filter(|writer| writer.0 == group);
                epochs.extend(writers.map(|(_, writer)| writer.get_epoch()));
            }
        }
        epochs.sort();
        epochs.into_iter().map(|epoch| epoch.node).collect()
    }

    pub fn is_page_cached(&self, node: NodeId, database: DatabaseId, page: PageNumber) -> bool {
        matches!(&self.nodes[node.0 as usize].process, Process::Compute(process) if process.is_page_cached(database, page))
    }

    /// Returns the status of a log node that is running.
    pub fn get_status(&self, node: NodeId) -> Option<LogNodeStatus> {
        match &self.nodes[node.0 as usize].process {
            Process::Log(process) => Some(process.server.build_status()),
            _ => None,
        }
    }

    /// Tells every running log node whether its file system is nearly full.
    pub fn set_space_low(&mut self, is_space_low: bool) {
        let usable_bytes = if is_space_low { 0 } else { u64::MAX };
        for node in &mut self.nodes {
            if let Process::Log(process) = &mut node.process {
                process.server.set_free_space(FreeSpace { usable_bytes, ..FreeSpace::UNLIMITED });
            }
        }
    }

    /// Tells the running log node `node` that the file system of its log is full.
    pub fn fill_log_disk(&mut self, node: NodeId) {
        if let Process::Log(process) = &mut self.nodes[node.0 as usize].process {
            process
                .server
                .set_free_space(FreeSpace { usable_log_bytes: 0, ..FreeSpace::UNLIMITED });
        }
    }

    /// Lets the groups commit other records at the LSNs that a rollback past the fault budget has lost.
    pub fn permit_fork(&mut self) {
        self.environment.checker.forget_logs();
    }

    /// Lets every running log node finish its recoveries from disks that may be old.
    pub fn accept_disks(&mut self) {
        let operator = NodeId(self.nodes.len() as u32);
        let nodes = self.list_nodes().into_iter().filter(|node| self.get_status(*node).is_some());
        let running_nodes = Vec::from_iter(nodes);
        for node in &mut self.nodes {
            if let Process::Log(process) = &mut node.process {
                process.server.begin_acceptance(running_nodes.iter().copied().collect());
                process.server.handle_message(operator, Message::Map(MapMessage::AcceptDisks));
            }
        }
    }

    /// Lets the page service of `node` take records for one tick per `period`, and for fetches.
    pub fn slow_down_pages(&mut self, node: NodeId, period: Step) {
        self.nodes[node.0 as usize].machine.page_period = period;
    }

    /// Tells the running log node `node` that its page service hangs.
    pub fn report_stalled_pages(&mut self, node: NodeId) {
        if let Process::Log(process) = &mut self.nodes[node.0 as usize].process {
            process.server.set_pages_stalled(true);
        }
    }

    pub fn get_log_disk(&self, node: NodeId) -> &SimulatedDisk {
        &self.nodes[node.0 as usize].machine.disks[0]
    }

    pub fn submit_request(&mut self, node: NodeId, database: DatabaseId, access: Access) -> Ticket {
        let request = self.environment.checker.create_request(database, access);
        let ticket = request.ticket;
        if let Process::Compute(process) = &mut self.nodes[node.0 as usize].process {
            process.new_requests.push(request);
        }
        ticket
    }

    pub fn get_outcome(&self, ticket: Ticket) -> Option<Outcome> {
        self.environment.checker.outcomes[ticket.0]
    }

    /// Sends `change` until the owner of the map has answered it.
    pub fn submit_map_change(&mut self, change: MapChange) {
        self.map_client.submit_change(change, &mut self.environment);
    }

    /// Stops sending the changes that have no outcome yet.
    pub fn abandon_map_changes(&mut self) {
        self.map_client.pending_changes.clear();
    }

    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        self.environment.network.conditions = conditions;
    }

    /// Holds back the messages for which `is_held` is true, from now until `take_held_messages`.
    pub fn hold_messages(&mut self, is_held: impl Fn(&Envelope) -> bool + 'static) {
        self.environment.network.hold_messages(Box::new(is_held));
    }

    pub fn take_held_messages(&mut self) -> Vec<Envelope> {
        self.environment.network.take_held_messages()
    }

    /// Delivers `messages` in the next step, whatever the faults.
    pub fn deliver_messages(&mut self, messages: impl IntoIterator<Item = Envelope>) {
        messages.into_iter().for_each(|envelope| self.environment.network.enqueue(envelope, 0));
    }

    pub fn run_for(&mut self, duration: Step) -> Result<(), Violation> {
        (0..duration).try_for_each(|_| self.run_step())
    }

    /// Delivers the messages that are due, and lets every running node handle its inputs.
    pub fn run_step(&mut self) -> Result<(), Violation> {
        self.environment.now += 1;
        self.environment.network.run_step();
        for (node, id) in self.nodes.iter_mut().zip((0..).map(NodeId)) {
            let _span =
                tracing::info_span!("step", now = self.environment.now, node = %id).entered();
            let mut inbox = std::mem::take(&mut self.environment.network.inboxes[id.0 as usize]);
            if node.stop_count > 0 {
                continue;
            }
            if node.pause_count == 0 {
                node.run_step(id, &mut inbox, &mut self.environment)?;
            }
            self.environment.network.inboxes[id.0 as usize] = inbox;
        }
        for client in &mut self.clients {
            client.run_step(&mut self.nodes, self.environment.now);
        }
        let mut inbox = std::mem::take(&mut self.environment.network.inboxes[self.nodes.len()]);
        let client_node = NodeId(self.nodes.len() as u32);
        self.map_client.run_step(client_node, &mut inbox.messages, &mut self.environment)
    }
}

impl Node {
    fn run_step(
        &mut self,
        id: NodeId,
        inbox: &mut Inbox,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let is_tick = (environment.now + Step::from(id.0)).is_multiple_of(STEPS_PER_TICK);
        let tick_count = Tick::from(is_tick) + std::mem::take(&mut self.extra_tick_count);
        match &mut self.process {
            Process::Stopped => self.start_process(id, environment)?,
            Process::Gateway(process) => process.run_step(inbox, tick_count, environment)?,
            Process::Compute(process) => {
                process.run_step(inbox, tick_count, environment)?;
                if environment.now.is_multiple_of(SECOND) {
                    self.machine.witnessed_clocks.clone_from(&process.clocks);
                }
            }
            Process::Log(process) => {
                let result =
                    process.run_step(&mut inbox.messages, tick_count, &self.machine, environment);
                if let Some(proof) = process.new_flush_proof.take() {
                    self.machine.flush_proof = Some(proof);
                    self.machine.is_log_disk_replaced = false;
                    self.machine.is_backup_current = false;
                }
                process.recovery_check.observe_server(
                    id,
                    &process.server,
                    &process.output.messages,
                )?;
                environment.send_messages(id, &mut process.output.messages)?;
                if let Some(map) =
                    process.server.get_map().filter(|map| map.version != process.map_version)
                {
                    environment.checker.observe_map(map)?;
                    process.map_version = map.version;
                }
                result.or_else(|error| self.handle_error(id, &error, environment))?;
            }
        }
        Ok(())
    }

    fn start_process(
        &mut self,
        id: NodeId,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        self.process = match environment.initial_map.nodes[&id].role {
            Role::Compute => {
                let clocks = self.machine.witnessed_clocks.clone();
                Process::Compute(Box::new(ComputeProcess::start(id, clocks, environment)))
            }
            Role::Gateway => Process::Gateway(Box::new(GatewayProcess::start(id, environment))),
            _ => match LogProcess::start(id, &self.machine, environment) {
                Ok(process) => Process::Log(Box::new(process)),
                Err(error) => return self.handle_error(id, &error, environment),
            },
        };
        Ok(())
    }

    /// The process exits and is started again, in half of the cases after a power loss.
    fn handle_error(
        &mut self,
        id: NodeId,
        error: &LogServerError,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if !std::mem::take(&mut self.machine.has_injected_error) {
            return Err(Violation::UnexpectedStop { node: id, reason: error.to_string() });
        }
        tracing::info!(%error, "stopped");
        environment.checker.count_event("stops after a disk error");
        self.process = Process::Stopped;
        let has_lost_power = environment.random.random_bool(0.5);
        self.machine.flush_proof.take_if(|_| has_lost_power);
        for disk in &self.machine.disks {
            disk.clear_failure();
            if has_lost_power {
                disk.lose_power(&mut environment.random);
            }
        }
        Ok(())
    }
}
