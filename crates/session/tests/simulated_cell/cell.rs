//! Two gateways and two compute nodes that serve one database.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::task::ready;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{Database, DatabaseLog, Engine, EngineOptions};
use celldb_gateway::multiplexer::{Action, Delivery, Multiplexer, MultiplexerOptions};
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::session::{HOLD_TIMEOUT, ServedGroup, SessionId, SessionState, count_ticks};
use celldb_protocol::{BootId, DatabaseId, Epoch, GroupId, NodeId, ZoneId};
use celldb_session::{DatabaseDirectory, EventSource, HoldScope, MessageSender, SessionServer};
use celldb_transport::Event;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::MissedTickBehavior;

use crate::log::EpochLog;
use crate::network::{Endpoint, Inbox, Network};

pub const GATEWAYS: [NodeId; 2] = [NodeId(1), NodeId(2)];
pub const COMPUTE_NODES: [NodeId; 2] = [NodeId(3), NodeId(4)];
pub const GROUP: GroupId = GroupId(1);
pub const DATABASE: DatabaseId = DatabaseId(1);

/// Disables one safety rule from outside, by falsifying what the rule relies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    SkipReceiptLookup,
    IgnoreLinkGeneration,
    IgnoreEpoch,
    ForgetOpenTransaction,
    ForgetDeliveredReplies,
    SkipDurabilityWait,
    AcceptEarlierRound,
    ConfirmWithoutProxy,
    AcknowledgeWithoutProxy,
    IgnoreEarlierGateway,
}

pub struct Environment {
    random: RefCell<StdRng>,
    pub mutation: Option<Mutation>,
    /// The records of all epochs that have reached a write quorum.
    pub replicated_records: RefCell<Vec<Bytes>>,
}

impl Environment {
    pub fn draw_number(&self, range: RangeInclusive<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn choose<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.draw_number(0..=choices.len() as u64 - 1) as usize]
    }
}

pub struct Gateway {
    multiplexer: RefCell<Multiplexer>,
    endpoint: Endpoint,
    clients: RefCell<BTreeMap<SessionId, UnboundedSender<Delivery>>>,
}

thread_local!(pub static LAST_PROCESS_ID: Cell<i32> = const { Cell::new(0) });

pub fn create_session_state(startup_settings: &[(&str, &str)]) -> SessionState {
    let startup_settings =
        startup_settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    LAST_PROCESS_ID.set(LAST_PROCESS_ID.get() + 1);
    SessionState {
        process_id: LAST_PROCESS_ID.get(),
        user: "tenant".into(),
        database_name: "tenant".into(),
        startup_settings,
        ..SessionState::default()
    }
}

impl Gateway {
    fn start(node: NodeId, network: &Rc<Network>) -> Rc<Self> {
        let (endpoint, inbox) = network.add_node(node);
        let multiplexer = Multiplexer::new(MultiplexerOptions {
            gateway: node,
            boot: BootId(node.0.into()),
            compute_nodes: COMPUTE_NODES.into(),
            zone: ZoneId(node.0 as u8),
            peer_gateways: GATEWAYS
                .into_iter()
                .filter(|&peer| peer != node)
                .map(|peer| (peer, ZoneId(peer.0 as u8)))
                .collect(),
            silence_tick_count: count_ticks(CellSettings::default().get_failure_timeout()),
            hold_tick_count: count_ticks(HOLD_TIMEOUT),
        });
        let gateway = Rc::new(Self {
            multiplexer: RefCell::new(multiplexer),
            endpoint,
            clients: RefCell::default(),
        });
        spawn_local(Rc::clone(&gateway).run(inbox));
        gateway
    }

    pub fn open_session(
        &self,
        startup_settings: &[(&str, &str)],
    ) -> (SessionId, UnboundedReceiver<Delivery>) {
        let state = create_session_state(startup_settings);
        self.add_session(|multiplexer| multiplexer.open_session(GROUP, DATABASE, state))
    }

    pub fn add_session(
        &self,
        open: impl FnOnce(&mut Multiplexer) -> SessionId,
    ) -> (SessionId, UnboundedReceiver<Delivery>) {
        let id = self.update(open);
        let (sender, receiver) = mpsc::unbounded_channel();
        self.clients.borrow_mut().insert(id, sender);
        (id, receiver)
    }

    pub fn update<T>(&self, action: impl FnOnce(&mut Multiplexer) -> T) -> T {
        let mut multiplexer = self.multiplexer.borrow_mut();
        let result = action(&mut multiplexer);
        while let Some(action) = multiplexer.poll_action() {
            match action {
                Action::Send(node, message) => self.endpoint.send(node, &message),
                Action::Deliver(id, delivery) => self.clients.borrow()[&id].send(delivery).unwrap(),
            }
        }
        result
    }

    async fn run(self: Rc<Self>, mut inbox: Inbox) {
        let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
        // As in a gateway process, a long turn counts as one tick.
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = interval.tick() => {
                    self.update(Multiplexer::handle_tick);
                }
                event = inbox.receive() => self.update(|multiplexer| match event {
                    Event::Message(node, message) => multiplexer.handle_message(node, message),
                    Event::Disconnected(node) => multiplexer.handle_disconnect(node),
                }),
            }
        }
    }
}

/// What a compute node believes that it serves.
struct Directory {
    served: RefCell<Option<(Epoch, Database)>>,
    is_epoch_ignored: bool,
    /// The real log's answer to whether the node covers the group while it does not serve it.
    is_covered: OnceCell<Box<dyn Fn() -> bool>>,
}

impl DatabaseDirectory for Directory {
    fn list_served_groups(&self) -> Vec<ServedGroup> {
        let describe = |(epoch, database): &(Epoch, Database)| ServedGroup {
            group: GROUP,
            epoch: *epoch,
            committed_lsn: database.get_log().get_committed_lsn(),
        };
        self.served.borrow().iter().map(describe).collect()
    }

    fn list_covered_groups(&self) -> Vec<GroupId> {
        let is_covered = self.served.borrow().is_some()
            || self.is_covered.get().is_some_and(|is_covered| is_covered());
        Vec::from_iter(is_covered.then_some(GROUP))
    }

    fn open_database(
        &self,
        _group: GroupId,
        epoch: Epoch,
        _database: DatabaseId,
    ) -> Option<Database> {
        let (served_epoch, database) = self.served.borrow().clone()?;
        (served_epoch == epoch || self.is_epoch_ignored).then_some(database)
    }
}

pub struct ComputeNode {
    pub engine: Engine,
    options: EngineOptions,
    directory: Rc<Directory>,
    pub server: Rc<SessionServer>,
}

impl ComputeNode {
    fn start(
        node: NodeId,
        network: &Rc<Network>,
        mutation: Option<Mutation>,
        options: EngineOptions,
    ) -> Rc<Self> {
        let (endpoint, inbox) = network.add_node(node);
        let is_epoch_ignored = mutation == Some(Mutation::IgnoreEpoch);
        let directory = Rc::new(Directory {
            served: RefCell::default(),
            is_epoch_ignored,
            is_covered: OnceCell::new(),
        });
        let server = SessionServer::new(Rc::clone(&directory) as _, &CellSettings::default());
        let task_server = Rc::clone(&server);
        spawn_local(async move { task_server.serve(Rc::new(endpoint), inbox).await });
        let engine = Engine::new(options.clone());
        Rc::new(Self { engine, options, directory, server })
    }

    pub fn serve_database(&self, epoch: Epoch, log: Rc<dyn DatabaseLog>) {
        self.directory.served.replace(Some((epoch, self.engine.open_database(DATABASE, log))));
    }

    pub fn set_coverage_source(&self, is_covered: impl Fn() -> bool + 'static) {
        self.directory.is_covered.get_or_init(|| Box::new(is_covered));
    }

    pub fn find_database(&self) -> Option<Database> {
        self.directory.served.borrow().as_ref().map(|(_, database)| database.clone())
    }

    /// Runs readers for ever, as tasks of this thread. Each lasts for a random time, or until its
    /// database is closed, and is paused at random.
    async fn run_readers(self: Rc<Self>, environment: Rc<Environment>) {
        loop {
            sleep_millis(1).await;
            let Some(database) = self.find_database() else { continue };
            let (readers, sender) = self.server.attach_readers(&database, 2);
            let sender_task = spawn_local(sender);
            let interval_count = environment.choose(&[2, 50, 500]);
            for reader in readers {
                let mut reader = Box::pin(reader.run(self.options.clone()));
                let (mut pause, environment) = (Box::pin(sleep_millis(0)), Rc::clone(&environment));
                spawn_local(poll_fn(move |context| {
                    ready!(pause.as_mut().poll(context));
                    pause.set(sleep_millis(environment.choose(&[0, 0, 0, 0, 0, 1, 3, 20, 60])));
                    reader.as_mut().poll(context)
                }));
            }
            for _ in (0..interval_count).take_while(|_| !database.is_closed()) {
                sleep_millis(10).await;
            }
            sender_task.abort();
        }
    }

    fn serve_epoch(self: &Rc<Self>, epoch: Epoch, log: Rc<EpochLog>) {
        self.stop_serving(|_| true);
        self.serve_database(epoch, Rc::clone(&log) as _);
        let node = Rc::clone(self);
        spawn_local(async move {
            log.wait_until_fenced().await;
            node.stop_serving(|served_epoch| served_epoch == epoch);
        });
    }

    pub fn stop_serving(&self, is_selected: impl FnOnce(Epoch) -> bool) {
        let served = self.directory.served.borrow_mut().take_if(|(epoch, _)| is_selected(*epoch));
        if let Some((_, database)) = served {
            database.close();
            self.server.drop_group(GROUP);
        }
    }
}

pub struct SimulatedCell {
    pub environment: Rc<Environment>,
    pub network: Rc<Network>,
    pub gateways: [Rc<Gateway>; 2],
    pub compute_nodes: [Rc<ComputeNode>; 2],
    pub epoch: Cell<Epoch>,
    log: RefCell<Rc<EpochLog>>,
}

impl SimulatedCell {
    fn start(seed: u64, mutation: Option<Mutation>, options: EngineOptions) -> Rc<Self> {
        let environment = Rc::new(Environment {
            random: RefCell::new(StdRng::seed_from_u64(seed)),
            mutation,
            replicated_records: RefCell::default(),
        });
        let network = Network::new(Rc::clone(&environment));
        let cell = Self {
            gateways: GATEWAYS.map(|node| Gateway::start(node, &network)),
            compute_nodes: COMPUTE_NODES
                .map(|node| ComputeNode::start(node, &network, mutation, options.clone())),
            epoch: Cell::new(Epoch { node: COMPUTE_NODES[0], ..Epoch::default() }),
            log: RefCell::new(EpochLog::start(Rc::clone(&environment), MemoryLog::new())),
            environment,
            network,
        };
        cell.get_owner().serve_epoch(cell.epoch.get(), cell.get_log());
        Rc::new(cell)
    }

    /// Makes readers answer look-ups from now on, whatever the load.
    pub fn start_readers(&self) {
        for node in &self.compute_nodes {
            spawn_local(Rc::clone(node).run_readers(Rc::clone(&self.environment)));
        }
    }

    pub fn get_owner_id(&self) -> NodeId {
        self.epoch.get().node
    }

    pub fn get_owner(&self) -> &Rc<ComputeNode> {
        &self.compute_nodes[usize::from(self.get_owner_id() == COMPUTE_NODES[1])]
    }

    pub fn get_log(&self) -> Rc<EpochLog> {
        Rc::clone(&self.log.borrow())
    }

    /// Starts the next epoch on `node`, which adopts `adopted_count` uncommitted records. Nobody is
    /// told: gateways learn of it from pings, and the former owner from its next round.
    pub fn change_owner(&self, node: NodeId, adopted_count: usize) {
        let replicas = self.get_log().supersede(adopted_count);
        self.log.replace(EpochLog::start(Rc::clone(&self.environment), replicas));
        self.epoch.update(|epoch| Epoch { counter: epoch.counter + 1, node, ..epoch });
        self.get_owner().serve_epoch(self.epoch.get(), self.get_log());
    }

    /// Moves the database to the other compute node, and tells the gateways.
    pub fn fail_over(&self, should_adopt_tail: bool) {
        let node = COMPUTE_NODES[usize::from(self.get_owner_id() == COMPUTE_NODES[0])];
        self.change_owner(
            node,
            if should_adopt_tail { self.get_log().get_tail_length() } else { 0 },
        );
        self.gateways.iter().for_each(|gateway| self.announce_owner(gateway));
    }

    /// Like [`fail_over`](Self::fail_over), but the new owner is a process that has had no epoch.
    pub fn fail_over_to_new_process(&self, should_adopt_tail: bool) {
        self.epoch.update(|epoch| Epoch { boot: BootId(epoch.boot.0 + 1), ..epoch });
        self.fail_over(should_adopt_tail);
    }

    /// Closes the database as a drain does. Returns whether the hold has found every session ready.
    pub async fn migrate_sessions(&self) -> bool {
        let (server, scope) = (&self.get_owner().server, HoldScope::Group(GROUP));
        let hold = server.hold_requests(scope);
        let is_migratable = hold.wait_until_migratable().await;
        server.migrate_sessions(scope).wait_for_confirmation().await;
        self.get_owner().stop_serving(|_| true);
        is_migratable
    }

    pub fn announce_owner(&self, gateway: &Gateway) {
        gateway.update(|multiplexer| multiplexer.handle_claims([(GROUP, self.epoch.get())]));
    }
}

/// Runs `scenario` on a new cell. Equal arguments give equal runs.
pub fn simulate<T>(
    seed: u64,
    mutation: Option<Mutation>,
    scenario: impl AsyncFnOnce(Rc<SimulatedCell>) -> T,
) -> T {
    // Time slices are measured in real time, which would make runs differ.
    simulate_with_options(
        seed,
        mutation,
        EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() },
        scenario,
    )
}

pub fn simulate_with_options<T>(
    seed: u64,
    mutation: Option<Mutation>,
    options: EngineOptions,
    scenario: impl AsyncFnOnce(Rc<SimulatedCell>) -> T,
) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    LocalSet::new().block_on(&runtime, async {
        let run = scenario(SimulatedCell::start(seed, mutation, options));
        tokio::time::timeout(Duration::from_secs(3600), run).await.expect("the scenario is stuck")
    })
}

/// Runs `scenario` on a cell without mutations.
pub fn run_scenario(scenario: impl AsyncFnOnce(Rc<SimulatedCell>)) {
    simulate(0, None, scenario);
}

pub async fn sleep_millis(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}

pub fn get_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("CELLDB_SEEDS") else { return default };
    let (start, end) = text.split_once("..").expect("CELLDB_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}
