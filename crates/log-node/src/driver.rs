//! The event loop of a log node.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use celldb_archive::NodeClock;
use celldb_event_loop::{Phase, Schedule};
use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_replication::{
    HEARTBEAT_TICKS, LogRead, LogReadResult, LogServer, LogServerOutput, Message, TICK_INTERVAL,
};
use celldb_storage::{FlushJob, FlushResult, MaintenanceJob, MaintenanceResult};
use celldb_transport::{Channel, Event, Network, Receiver, Sender, set_problem};
use tokio::sync::mpsc;

use crate::free_space::FreeSpaceMonitor;
use crate::identity::PendingAcceptance;
use crate::pacing::FlushPacer;
use crate::page_thread::PageThread;
use crate::proof_file::ProofFile;
use crate::worker::Worker;

/// Every restart causes shorter problems.
const MIN_PROBLEM_DURATION: Duration = Duration::from_secs(3);
/// A group's old records are scattered, and each thread reads one at a time.
const READ_THREAD_COUNT: usize = 4;

enum JobResult {
    Flush(FlushResult, Duration),
    Maintenance(MaintenanceResult),
    Read(LogReadResult),
}

pub(crate) struct Driver {
    network: Network,
    server: LogServer,
    proof_file: ProofFile,
    output: LogServerOutput,
    log_channel: (Sender<LogMessage>, Receiver<LogMessage>),
    page_channel: (Sender<TransferMessage>, Receiver<TransferMessage>),
    heartbeat_channel: (Sender<Heartbeat>, Receiver<Heartbeat>),
    map_channel: (Sender<MapMessage>, Receiver<MapMessage>),
    page_thread: PageThread,
    free_space: FreeSpaceMonitor,
    flush_worker: Worker<FlushJob>,
    maintenance_worker: Worker<MaintenanceJob>,
    read_workers: Worker<LogRead>,
    job_results: mpsc::UnboundedReceiver<JobResult>,
    pacer: FlushPacer,
    /// Whether a client waits for the running group commit. Only then does its latency slow copies.
    is_flush_awaited: bool,
    clock: NodeClock,
    problem_start_times: BTreeMap<&'static str, Instant>,
}

impl Driver {
    pub fn new(
        network: &Network,
        server: LogServer,
        proof_file: ProofFile,
        page_thread: PageThread,
        free_space: FreeSpaceMonitor,
        clock: NodeClock,
    ) -> io::Result<Self> {
        let (flush_results, job_results) = mpsc::unbounded_channel();
        let (maintenance_results, read_results) = (flush_results.clone(), flush_results.clone());
        let event_loop = std::thread::current();
        Ok(Self {
            network: network.clone(),
            server,
            proof_file,
            output: LogServerOutput::default(),
            log_channel: network.open_channel(Channel::Log),
            page_channel: network.open_channel(Channel::Pages),
            heartbeat_channel: network.open_channel(Channel::Heartbeat),
            map_channel: network.open_channel(Channel::Map),
            page_thread,
            free_space,
            flush_worker: Worker::start("flush", move |job: FlushJob| {
                let start_time = Instant::now();
                flush_results.send(JobResult::Flush(job.run(), start_time.elapsed())).ok();
                // Commits do not wait for the next poll.
                event_loop.unpark();
            })?,
            maintenance_worker: Worker::start("maintenance", move |job: MaintenanceJob| {
                maintenance_results.send(JobResult::Maintenance(job.run())).ok();
            })?,
            read_workers: Worker::start_pool(
                "log-read",
                READ_THREAD_COUNT,
                move |read: LogRead| {
                    read_results.send(JobResult::Read(read.run())).ok();
                },
            )?,
            job_results,
            pacer: FlushPacer::default(),
            is_flush_awaited: false,
            clock,
            problem_start_times: BTreeMap::new(),
        })
    }

    pub async fn run(mut self, mut acceptance: Option<PendingAcceptance>) -> anyhow::Result<()> {
        let mut schedule = Schedule::new(TICK_INTERVAL, Phase::LOG)?;
        loop {
            let mut due_tick = None;
            tokio::select! {
                biased;
                result = schedule.wait_for_deadline() => due_tick = result?,
                Some(result) = self.job_results.recv() => match result {
                    JobResult::Flush(result, latency) => {
                        if self.is_flush_awaited {
                            self.page_thread.record_log_flush(latency);
                        }
                        self.proof_file.store_proof(&self.server.finish_flush(result)?)?;
                    }
                    JobResult::Maintenance(result) => self.server.finish_maintenance(result)?,
                    JobResult::Read(result) => self.server.finish_read(result),
                },
                event = self.heartbeat_channel.1.recv() => match event {
                    Event::Message(sender, heartbeat) => self.server.handle_message(sender, Message::Heartbeat(heartbeat)),
                    Event::Disconnected(peer) => self.server.handle_disconnect(peer),
                },
                events = self.page_thread.receive_events() => {
                    events?.into_iter().try_for_each(|event| self.server.handle_page_event(event))?;
                }
                event = self.log_channel.1.recv() => self.handle_event(event, Message::Log),
                event = self.map_channel.1.recv() => self.handle_event(event, Message::Map),
                event = self.page_channel.1.recv() => self.handle_event(event, Message::Transfer),
            }
            self.handle_queued_events();
            self.server.set_page_backlog(self.page_thread.has_backlog());
            if let Some(tick_count) = due_tick {
                self.tick(tick_count)?;
                let finished = acceptance.take_if(|_| !self.server.is_acceptance_pending());
                finished.into_iter().for_each(PendingAcceptance::remove_file);
            }
            self.process_output(due_tick.is_some());
            if self.server.needs_flush() && self.pacer.try_start_flush(&mut schedule) {
                self.start_flush().await;
            }
        }
    }

    async fn start_flush(&mut self) {
        // The connections' tasks read the rounds that have arrived, which then share this flush.
        tokio::task::yield_now().await;
        self.handle_queued_events();
        self.process_output(false);
        if let Some(job) = self.server.start_flush() {
            self.is_flush_awaited = self.pacer.take_commit_flag();
            self.flush_worker.submit_job(job);
        }
    }

    fn handle_queued_events(&mut self) {
        while let Some(event) = self.log_channel.1.try_recv() {
            self.handle_event(event, Message::Log);
        }
        while let Some(event) = self.map_channel.1.try_recv() {
            self.handle_event(event, Message::Map);
        }
        while let Some(event) = self.page_channel.1.try_recv() {
            self.handle_event(event, Message::Transfer);
        }
        self.pacer.end_turn();
    }

    /// The protocol repairs lost messages by itself, so a disconnection needs no action.
    fn handle_event<M>(&mut self, event: Event<M>, wrap: fn(M) -> Message) {
        let Event::Message(sender, message) = event else { return };
        match wrap(message) {
            Message::Log(LogMessage { group, body: LogBody::ClockRequest { sent_at } }) => {
                let body = LogBody::ClockReply { sent_at, report: self.clock.read_report() };
                self.log_channel.0.send(sender, &LogMessage { group, body });
            }
            message => {
                self.pacer.record_message(sender, &message);
                self.server.handle_message(sender, message);
            }
        }
    }

    fn tick(&mut self, tick_count: u64) -> anyhow::Result<()> {
        if tick_count.is_multiple_of(HEARTBEAT_TICKS) {
            self.pacer.update_period(self.server.has_silent_peer());
            self.free_space.report_space(&mut self.server, &mut self.page_thread)?;
            self.server.set_pages_stalled(self.page_thread.is_stalled(Instant::now()));
            self.publish_problems();
            self.server.set_verified_map_version(celldb_archive::get_verified_map_version());
            // A map changes far less often than once per millisecond.
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.server.set_min_unused_map_version(unix_time.as_millis() as u64);
            self.network.publish_map_members(self.server.list_map_members().collect());
        }
        self.server
            .get_map()
            .inspect(|map| self.network.require_format_version(map.format_version));
        self.server.tick();
        if let Some(job) = self.server.start_maintenance() {
            self.maintenance_worker.submit_job(job);
        }
        Ok(())
    }

    fn publish_problems(&mut self) {
        for (kind, description) in self.server.list_problems() {
            let duration =
                self.problem_start_times.entry(kind).or_insert_with(Instant::now).elapsed();
            if description.is_none() {
                self.problem_start_times.remove(kind);
            }
            set_problem(kind, description.filter(|_| duration >= MIN_PROBLEM_DURATION));
        }
    }

    fn process_output(&mut self, is_tick: bool) {
        self.server.poll(&mut self.output);
        self.output.log_reads.drain(..).for_each(|read| self.read_workers.submit_job(read));
        self.page_thread.submit_commands(std::mem::take(&mut self.output.page_commands), is_tick);
        for (recipient, message) in self.output.messages.drain(..) {
            match message {
                Message::Log(message) => self.log_channel.0.send(recipient, &message),
                Message::Transfer(message) => self.page_channel.0.send(recipient, &message),
                Message::Heartbeat(message) => self.heartbeat_channel.0.send(recipient, &message),
                Message::Map(message) => self.map_channel.0.send(recipient, &message),
            }
        }
    }
}
