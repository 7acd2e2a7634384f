//! Measures the CPU time that one database's sale takes on its owner's event loop, without sockets.
//!
//! `cargo bench -p celldb-session -- [cached] [cold]`
//!
//! Time is virtual. A client's round trip, a quorum round and a page fetch each end at the next
//! millisecond, so transactions overlap as they do in a cell, whatever else the machine runs.

mod workload;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{Database, Engine, EngineOptions};
use celldb_postgres_wire::split_frame;
use celldb_protocol::session::{
    Attachment, AttachmentId, Envelope, LinkId, Request, ServedGroup, SessionId, SessionMessage,
    SessionState, ToCompute, ToGateway,
};
use celldb_protocol::{BootId, DatabaseId, Epoch, GroupId, NodeId};
use celldb_session::{DatabaseDirectory, EventSource, MessageSender, SessionServer};
use celldb_transport::Event;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::{LocalSet, spawn_local};

use workload::{Workload, encode_preparation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DATABASE: DatabaseId = DatabaseId(1);
const LINK: LinkId =
    LinkId { gateway: NodeId(1), gateway_boot: BootId(1), compute: NodeId(2), generation: 1 };
const SESSION_COUNT: usize = 500;
const REQUEST_COUNT: usize = 150_000;

struct Scenario {
    name: &'static str,
    requests_per_millisecond: usize,
    loaded_payment_count: u64,
    page_cache_bytes: usize,
}

const SCENARIOS: [Scenario; 2] = [
    Scenario {
        name: "cached",
        requests_per_millisecond: 30,
        loaded_payment_count: 2000,
        page_cache_bytes: 1 << 30,
    },
    Scenario {
        name: "cold",
        requests_per_millisecond: 5,
        loaded_payment_count: 300_000,
        page_cache_bytes: 40 << 20,
    },
];

struct Directory(Database);

impl DatabaseDirectory for Directory {
    fn list_served_groups(&self) -> Vec<ServedGroup> {
        Vec::new()
    }

    fn list_covered_groups(&self) -> Vec<GroupId> {
        Vec::new()
    }

    fn open_database(&self, _: GroupId, _: Epoch, _: DatabaseId) -> Option<Database> {
        Some(self.0.clone())
    }
}

struct Inbox(UnboundedReceiver<Event<SessionMessage>>);

impl EventSource for Inbox {
    async fn receive(&mut self) -> Event<SessionMessage> {
        self.0.recv().await.expect("the gateway outlives the server")
    }

    fn try_receive(&mut self) -> Option<Event<SessionMessage>> {
        self.0.try_recv().ok()
    }
}

#[derive(Default)]
struct Outbox(RefCell<Vec<SessionMessage>>);

impl MessageSender for Outbox {
    fn send(&self, _: NodeId, message: &SessionMessage) {
        self.0.borrow_mut().push(message.clone());
    }

    fn get_queued_bytes(&self, _: NodeId) -> usize {
        0
    }
}

/// A gateway together with its pool of clients.
struct Gateway {
    events: UnboundedSender<Event<SessionMessage>>,
    replies: Rc<Outbox>,
    log: Rc<MemoryLog>,
    sent_count: u64,
    /// The remaining round trips of each session.
    scripts: Vec<std::vec::IntoIter<Bytes>>,
    idle_sessions: VecDeque<usize>,
}

impl Gateway {
    fn send_request(&mut self, session: usize, data: Bytes, attachment: Option<Box<Attachment>>) {
        let id = AttachmentId { session: SessionId(session as u64), number: 0 };
        let request = Request { sequence: self.sent_count, prefix_length: 0, data, attachment };
        let (index, body) = (self.sent_count, ToCompute::Request(id, request));
        let message = SessionMessage::ToCompute(Envelope { link: LINK, index, body });
        self.events.send(Event::Message(LINK.gateway, message)).unwrap();
        self.sent_count += 1;
    }

    fn open_session(&mut self, round_trips: Vec<Bytes>) {
        let (group, epoch, state) = (GroupId(1), Epoch::default(), SessionState::default());
        let attachment = Attachment { group, epoch, database: DATABASE, state, retry: None };
        let mut script = round_trips.into_iter();
        self.send_request(self.scripts.len(), script.next().unwrap(), Some(Box::new(attachment)));
        self.scripts.push(script);
    }

    fn continue_script(&mut self, session: usize) {
        match self.scripts[session].next() {
            Some(data) => self.send_request(session, data, None),
            None => self.idle_sessions.push_back(session),
        }
    }

    /// Runs the server for a virtual millisecond, and returns its CPU time.
    async fn advance_time(&mut self) -> Duration {
        let start_time = read_thread_time();
        self.log.set_fetches_paused(false);
        tokio::task::yield_now().await;
        self.log.set_fetches_paused(true);
        tokio::time::sleep(Duration::from_millis(1)).await;
        let cpu_time = read_thread_time() - start_time;
        self.log.set_commits_paused(false);
        self.log.set_commits_paused(true);
        for message in self.replies.0.take() {
            let SessionMessage::ToGateway(Envelope { body: ToGateway::Reply(id, reply), .. }) =
                message
            else {
                panic!("unexpected message {message:?}");
            };
            assert_no_error(&reply.data);
            self.continue_script(id.session.0 as usize);
        }
        cpu_time
    }

    async fn wait_until_idle(&mut self) {
        while self.idle_sessions.len() < self.scripts.len() {
            self.advance_time().await;
        }
    }
}

fn assert_no_error(mut data: &[u8]) {
    while let Some(frame) = split_frame(data).unwrap() {
        assert_ne!(frame.tag, b'E', "{}", frame.body.escape_ascii());
        data = &data[frame.get_encoded_length()..];
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

async fn run_scenario(scenario: &Scenario) {
    let log = MemoryLog::new();
    let engine = Engine::new(EngineOptions {
        page_cache_bytes: scenario.page_cache_bytes,
        ..EngineOptions::default()
    });
    let directory = Rc::new(Directory(engine.open_database(DATABASE, log.clone())));
    let server = SessionServer::new(directory, &CellSettings::default());
    let ((events, inbox), replies) = (mpsc::unbounded_channel(), Rc::<Outbox>::default());
    let (sent_count, scripts, idle_sessions) = Default::default();
    let mut gateway = Gateway { events, replies, log, sent_count, scripts, idle_sessions };
    let outbox = Rc::clone(&gateway.replies);
    spawn_local(async move { server.serve(outbox, Inbox(inbox)).await });

    let mut workload = Workload::new(StdRng::seed_from_u64(1), scenario.loaded_payment_count);
    gateway.open_session(vec![workload.encode_setup(), encode_preparation()]);
    gateway.wait_until_idle().await;
    (1..SESSION_COUNT).for_each(|_| gateway.open_session(vec![encode_preparation()]));
    gateway.wait_until_idle().await;

    let (engine_before, log_before) = (engine.get_statistics(), gateway.log.get_statistics());
    let (mut cpu_time, mut request_count) = (Duration::ZERO, 0);
    while request_count < REQUEST_COUNT {
        for _ in 0..scenario.requests_per_millisecond {
            let Some(session) = gateway.idle_sessions.pop_front() else { break };
            gateway.scripts[session] = workload.generate_request().into_iter();
            gateway.continue_script(session);
            request_count += 1;
        }
        cpu_time += gateway.advance_time().await;
    }
    gateway.wait_until_idle().await;
    let (engine_after, log_after) = (engine.get_statistics(), gateway.log.get_statistics());
    println!(
        "{}: {:.1} µs and {:.2} fetches per request, {:.2} rebases per payment",
        scenario.name,
        cpu_time.as_secs_f64() * 1e6 / request_count as f64,
        (log_after.fetch_count - log_before.fetch_count) as f64 / request_count as f64,
        (engine_after.replay_count - engine_before.replay_count) as f64
            / (engine_after.commit_count - engine_before.commit_count) as f64,
    );
}

fn main() {
    let names: Vec<_> = std::env::args().skip(1).filter(|name| !name.starts_with('-')).collect();
    for scenario in &SCENARIOS {
        if names.is_empty() || names.iter().any(|name| name == scenario.name) {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_time().start_paused(true).build().unwrap();
            LocalSet::new().block_on(&runtime, run_scenario(scenario));
        }
    }
}
