//! The event loop of a log node.

use std::io;
use std::time::Duration;

use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat};
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_replication::{LogServer, LogServerOutput, Message, TICK_INTERVAL};
use celldb_storage::{FlushJob, FlushResult, MaintenanceJob, MaintenanceResult};
use celldb_transport::{Channel, ConcurrencyMeter, Event, Network, Receiver, Sender};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};

use crate::free_space::FreeSpaceMonitor;
use crate::page_thread::PageThread;
use crate::worker::Worker;

/// Timers fire on whole milliseconds, so group commits are about 2 ms apart.
const FLUSH_INTERVAL: Duration = Duration::from_micros(1500);
/// Group commits are spaced out from this many groups with requests per heartbeat
/// interval. See `journal/batching.md`.
const MIN_ACTIVE_GROUP_COUNT: usize = 24;

enum JobResult {
    Flush(FlushResult),
    Maintenance(MaintenanceResult),
}

pub(crate) struct Driver {
    server: LogServer,
    output: LogServerOutput,
    log_channel: (Sender<LogMessage>, Receiver<LogMessage>),
    page_channel: (Sender<TransferMessage>, Receiver<TransferMessage>),
    heartbeat_channel: (Sender<Heartbeat>, Receiver<Heartbeat>),
    map_channel: (Sender<MapMessage>, Receiver<MapMessage>),
    page_thread: PageThread,
    free_space: FreeSpaceMonitor,
    flush_worker: Worker<FlushJob>,
    maintenance_worker: Worker<MaintenanceJob>,
    job_results: mpsc::UnboundedReceiver<JobResult>,
    active_groups: ConcurrencyMeter,
    flush_interval: Duration,
    next_flush_at: Instant,
}

impl Driver {
    pub fn new(
        network: &Network,
        server: LogServer,
        page_thread: PageThread,
        free_space: FreeSpaceMonitor,
    ) -> io::Result<Self> {
        let (flush_results, job_results) = mpsc::unbounded_channel();
        let maintenance_results = flush_results.clone();
        Ok(Self {
            server,
            output: LogServerOutput::default(),
            log_channel: network.open_channel(Channel::Log),
            page_channel: network.open_channel(Channel::Pages),
            heartbeat_channel: network.open_channel(Channel::Heartbeat),
            map_channel: network.open_channel(Channel::Map),
            page_thread,
            free_space,
            flush_worker: Worker::start("flush", move |job: FlushJob| {
                flush_results.send(JobResult::Flush(job.run())).ok();
            })?,
            maintenance_worker: Worker::start("maintenance", move |job: MaintenanceJob| {
                maintenance_results.send(JobResult::Maintenance(job.run())).ok();
            })?,
            job_results,
            active_groups: ConcurrencyMeter::default(),
            flush_interval: Duration::ZERO,
            next_flush_at: Instant::now(),
        })
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut meter_ticker = tokio::time::interval(HEARTBEAT_INTERVAL);
        meter_ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut flush_timer = std::pin::pin!(tokio::time::sleep(TICK_INTERVAL));
        let mut is_flush_delayed = false;
        loop {
            let mut is_tick = false;
            tokio::select! {
                biased;
                _ = meter_ticker.tick() => {
                    self.update_concurrency();
                    self.free_space.update_server(&mut self.server)?;
                }
                () = &mut flush_timer, if is_flush_delayed => {}
                _ = ticker.tick() => is_tick = true,
                Some(result) = self.job_results.recv() => match result {
                    JobResult::Flush(result) => self.server.finish_flush(result)?,
                    JobResult::Maintenance(result) => self.server.finish_maintenance(result)?,
                },
                event = self.heartbeat_channel.1.recv() => match event {
                    Event::Message(sender, heartbeat) => self.server.handle_message(sender, Message::Heartbeat(heartbeat)),
                    Event::Disconnected(peer) => self.server.handle_disconnect(peer),
                },
                events = self.page_thread.receive_events() => {
                    events?.into_iter().try_for_each(|event| self.server.handle_page_event(event))?;
                }
                event = self.log_channel.1.recv() => deliver_events(&mut self.server, event, &mut self.log_channel.1, |message| {
                    if matches!(&message.body, LogBody::Append(append) if !append.records.is_empty()) {
                        self.active_groups.record_activity(message.group.0.into());
                    }
                    Message::Log(message)
                }),
                event = self.map_channel.1.recv() => deliver_events(&mut self.server, event, &mut self.map_channel.1, Message::Map),
                event = self.page_channel.1.recv() => deliver_events(&mut self.server, event, &mut self.page_channel.1, Message::Transfer),
            }
            self.server.set_page_backlog(self.page_thread.has_backlog());
            if is_tick {
                self.server.tick();
                if let Some(job) = self.server.start_maintenance() {
                    self.maintenance_worker.submit_job(job);
                }
            }
            self.process_output(is_tick);
            is_flush_delayed = self.start_flush();
            if is_flush_delayed && flush_timer.deadline() != self.next_flush_at {
                flush_timer.as_mut().reset(self.next_flush_at);
            }
        }
    }

    fn update_concurrency(&mut self) {
        let is_concurrent = self.active_groups.take_count() >= MIN_ACTIVE_GROUP_COUNT;
        self.flush_interval = if is_concurrent { FLUSH_INTERVAL } else { Duration::ZERO };
    }

    /// Starts a group commit if one is needed. Returns whether it has to wait for `next_flush_at`.
    fn start_flush(&mut self) -> bool {
        let now = Instant::now();
        if now < self.next_flush_at {
            return self.server.needs_flush();
        }
        if let Some(job) = self.server.start_flush() {
            self.flush_worker.submit_job(job);
            self.next_flush_at = now + self.flush_interval;
        }
        false
    }

    fn process_output(&mut self, is_tick: bool) {
        self.server.poll(&mut self.output);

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

/// Delivers `first_event` and those queued in `receiver`, so that they share one group commit. The
/// protocol repairs lost messages by itself, so a disconnection needs no action.
fn deliver_events<M: celldb_transport::Message>(
    server: &mut LogServer,
    first_event: Event<M>,
    receiver: &mut Receiver<M>,
    wrap: impl Fn(M) -> Message,
) {
    for event in std::iter::successors(Some(first_event), |_| receiver.try_recv()) {
        if let Event::Message(sender, message) = event {
            server.handle_message(sender, wrap(message));
        }
    }
}
