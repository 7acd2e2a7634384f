//! Measures the CPU time that one database's sale takes on its owner's event loop, without sockets.
//!
//! `cargo bench -p celldb-session -- [cached] [reader] [cold] [cold-reader] [small-cache] [backlog]`
//!
//! Time is virtual, so transactions overlap as they do in a cell, whatever else the machine runs. The
//! rate is that of an infinitely fast CPU, limited only by the pool and by waits.

mod delayed_log;
mod workload;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{Database, Engine, EngineOptions};
use celldb_event_loop::{BlockCache, enable_block_cache};
use celldb_postgres_wire::split_frame;
use celldb_protocol::session::{
    Attachment, AttachmentId, Envelope, LinkId, Request, ServedGroup, SessionId, SessionMessage,
    SessionState, ToCompute, ToGateway,
};
use celldb_protocol::{BootId, DatabaseId, Epoch, GroupId, NodeId};
use celldb_session::{DatabaseDirectory, EventSource, MessageSender, Reader, SessionServer};
use celldb_transport::Event;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::Instant;

use delayed_log::DelayedLog;
use workload::{Workload, encode_preparation};

#[global_allocator]
static ALLOCATOR: BlockCache<mimalloc::MiMalloc> = BlockCache(mimalloc::MiMalloc);

const DATABASE: DatabaseId = DatabaseId(1);
const LINK: LinkId =
    LinkId { gateway: NodeId(1), gateway_boot: BootId(1), compute: NodeId(2), generation: 1 };
const REQUEST_COUNT: usize = 100_000;

struct Scenario {
    name: &'static str,
    /// A request that finds no idle session is dropped.
    requests_per_millisecond: usize,
    session_count: usize,
    /// For a client, and for a quorum round.
    round_trip: Duration,
    fetch_time: Duration,
    loaded_payment_count: u64,
    page_cache_bytes: usize,
    has_reader: bool,
}

const CACHED: Scenario = Scenario {
    name: "cached",
    requests_per_millisecond: 30,
    session_count: 500,
    round_trip: Duration::from_millis(1),
    fetch_time: Duration::ZERO,
    loaded_payment_count: 2000,
    page_cache_bytes: 1 << 30,
    has_reader: false,
};
const COLD: Scenario = Scenario {
    name: "cold",
    session_count: 300,
    round_trip: Duration::from_millis(5),
    fetch_time: Duration::from_millis(8),
    loaded_payment_count: 500_000,
    page_cache_bytes: 8 << 20,
    ..CACHED
};
const SCENARIOS: [Scenario; 6] = [
    CACHED,
    Scenario { name: "reader", has_reader: true, ..CACHED },
    COLD,
    Scenario { name: "cold-reader", has_reader: true, ..COLD },
    Scenario { name: "small-cache", page_cache_bytes: 2 << 20, ..COLD },
    Scenario { name: "backlog", session_count: 1000, page_cache_bytes: 5 << 20, ..COLD },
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
struct Outbox(RefCell<VecDeque<(Instant, SessionMessage)>>);

impl MessageSender for Outbox {
    fn send(&self, _: NodeId, message: &SessionMessage) {
        self.0.borrow_mut().push_back((Instant::now(), message.clone()));
    }

    fn get_queued_bytes(&self, _: NodeId) -> usize {
        0
    }
}

/// Each message to the thread is a barrier, at which it waits once the reader has no work.
struct ReaderThread(UnboundedSender<Arc<Barrier>>);

impl ReaderThread {
    fn start(reader: Reader, options: EngineOptions) -> Self {
        let (sender, mut barriers) = mpsc::unbounded_channel::<Arc<Barrier>>();
        std::thread::spawn(move || {
            run_event_loop(async {
                spawn_local(reader.run(options));
                while let Some(barrier) = barriers.recv().await {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    barrier.wait();
                }
            })
        });
        Self(sender)
    }

    fn wait_until_idle(&self) {
        let barrier = Arc::new(Barrier::new(2));
        self.0.send(Arc::clone(&barrier)).unwrap();
        barrier.wait();
    }
}

/// A gateway together with its pool of clients.
struct Gateway {
    reader: Option<ReaderThread>,
    events: UnboundedSender<Event<SessionMessage>>,
    replies: Rc<Outbox>,
    log: Rc<MemoryLog>,
    round_trip: Duration,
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
        tokio::time::sleep(Duration::from_millis(1)).await;
        let cpu_time = read_thread_time() - start_time;
        self.reader.iter().for_each(ReaderThread::wait_until_idle);
        self.log.set_commits_paused(false);
        self.log.set_commits_paused(true);
        let (replies, last_send_time) =
            (Rc::clone(&self.replies), Instant::now() - self.round_trip);
        while let Some((_, message)) =
            replies.0.borrow_mut().pop_front_if(|(time, _)| *time <= last_send_time)
        {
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
    let options =
        EngineOptions { page_cache_bytes: scenario.page_cache_bytes, ..EngineOptions::default() };
    let engine = Engine::new(options.clone());
    let Scenario { round_trip, fetch_time, .. } = *scenario;
    let delayed_log = DelayedLog { log: log.clone(), round_time: round_trip, fetch_time };
    let database = engine.open_database(DATABASE, Rc::new(delayed_log));
    // This gateway sends no pings.
    let settings = CellSettings { failure_timeout_ms: 600_000, ..CellSettings::default() };
    let server = SessionServer::new(Rc::new(Directory(database.clone())), &settings);
    let reader = scenario.has_reader.then(|| {
        let (mut readers, sender) = server.attach_readers(&database, 1);
        spawn_local(sender);
        ReaderThread::start(readers.remove(0), options)
    });
    let ((events, inbox), replies) = (mpsc::unbounded_channel(), Rc::<Outbox>::default());
    let (sent_count, scripts, idle_sessions) = Default::default();
    let mut gateway =
        Gateway { reader, events, replies, log, round_trip, sent_count, scripts, idle_sessions };
    let outbox = Rc::clone(&gateway.replies);
    spawn_local(async move { server.serve(outbox, Inbox(inbox)).await });

    let mut workload = Workload::new(StdRng::seed_from_u64(1), scenario.loaded_payment_count);
    gateway.open_session(vec![workload.encode_setup(), encode_preparation()]);
    gateway.wait_until_idle().await;
    (1..scenario.session_count).for_each(|_| gateway.open_session(vec![encode_preparation()]));
    gateway.wait_until_idle().await;

    let (engine_before, log_before) = (engine.get_statistics(), gateway.log.get_statistics());
    let start_time = Instant::now();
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
        "{}: {:.0} requests/s, {:.1} µs and {:.2} fetches per request, {:.2} repeated commits per payment",
        scenario.name,
        request_count as f64 / start_time.elapsed().as_secs_f64(),
        cpu_time.as_secs_f64() * 1e6 / request_count as f64,
        (log_after.fetch_count - log_before.fetch_count) as f64 / request_count as f64,
        (engine_after.repeated_commit_count - engine_before.repeated_commit_count) as f64
            / (engine_after.commit_count - engine_before.commit_count) as f64,
    );
}

fn run_event_loop(task: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    LocalSet::new().block_on(&runtime, task);
}

fn main() {
    enable_block_cache();
    let names: Vec<_> = std::env::args().skip(1).filter(|name| !name.starts_with('-')).collect();
    for scenario in &SCENARIOS {
        if names.is_empty() || names.iter().any(|name| name == scenario.name) {
            run_event_loop(run_scenario(scenario));
        }
    }
}
