//! The page thread's loop.

use std::io;
use std::sync::mpsc::{self as std_mpsc, TryRecvError};
use std::time::{Duration, Instant};

use celldb_storage::{
    FetchToken, ForegroundWork, PageCommand, PageEvent, PageJob, PageService, StorageError,
};
use metrics::Counter;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use super::notifier::Notifier;
use super::pool::ThreadPool;
use super::queue::CommandQueue;
use super::ring::Ring;

/// Commands are handled for this long between two polls, each of which visits every group.
const COMMAND_SLICE: Duration = Duration::from_micros(200);

/// What the page service did since the previous batch.
#[derive(Default)]
pub(super) struct EventBatch {
    pub events: Vec<PageEvent>,
    pub tick_count: usize,
    pub has_backlog: bool,
    /// When the oldest unfinished job began. It is set only together with `tick_count`.
    pub oldest_job_time: Option<Instant>,
}

pub(super) type EventSender = mpsc::UnboundedSender<Result<EventBatch, StorageError>>;

pub(super) struct Runner {
    service: PageService,
    notifier: Notifier,
    queue: CommandQueue,
    ring: Option<Ring>,
    pool: ThreadPool,
    batch: EventBatch,
    fetch_start_times: FxHashMap<FetchToken, Instant>,
    fetch_counter: Counter,
    fetch_time_counter: Counter,
}

impl Runner {
    pub fn new(service: PageService, ring: Option<Ring>, notifier: Notifier) -> Self {
        Self {
            service,
            queue: CommandQueue::default(),
            ring,
            pool: ThreadPool::new(notifier.clone()),
            notifier,
            batch: EventBatch::default(),
            fetch_start_times: FxHashMap::default(),
            fetch_counter: metrics::counter!("celldb_log_fetches_total"),
            fetch_time_counter: metrics::counter!("celldb_log_fetch_microseconds_total"),
        }
    }

    /// Returns when the sender of `command_batches` is dropped.
    pub fn run_commands(
        mut self,
        command_batches: &std_mpsc::Receiver<Vec<PageCommand>>,
        event_sender: &EventSender,
    ) -> Result<(), StorageError> {
        let mut reported_backlog = false;
        loop {
            if self.queue.is_empty() {
                self.notifier.wait()?;
            }
            loop {
                match command_batches.try_recv() {
                    Ok(commands) => self.enqueue_commands(commands),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
            self.handle_next_commands()?;
            let has_reply = self.poll_service()?;
            self.batch.has_backlog = self.service.has_backlog();
            if self.batch.tick_count > 0 {
                let ring_time = self.ring.as_ref().and_then(Ring::find_oldest_job_time);
                self.batch.oldest_job_time =
                    ring_time.into_iter().chain(self.pool.find_oldest_job_time()).min();
            }
            // Each batch wakes the event loop, so progress alone waits for the end of the queue.
            if has_reply
                || self.batch.tick_count > 0
                || self.batch.has_backlog != reported_backlog
                || (self.queue.is_empty() && !self.batch.events.is_empty())
            {
                reported_backlog = self.batch.has_backlog;
                event_sender.send(Ok(std::mem::take(&mut self.batch))).ok();
            }
        }
    }

    fn enqueue_commands(&mut self, commands: Vec<PageCommand>) {
        let now = Instant::now();
        for command in commands {
            if let PageCommand::Fetch { token, .. } = command {
                self.fetch_start_times.insert(token, now);
            }
            self.queue.push(command);
        }
    }

    /// Handles a slice of commands and the fetches that follow it, whose reads then start together.
    fn handle_next_commands(&mut self) -> Result<(), StorageError> {
        let start_time = Instant::now();
        while let Some(command) = self.queue.pop() {
            self.batch.tick_count += usize::from(matches!(command, PageCommand::Tick));
            let is_fetch = matches!(command, PageCommand::Fetch { .. });
            self.service.handle(command)?;
            if !self.queue.is_fetch_next() && (is_fetch || start_time.elapsed() >= COMMAND_SLICE) {
                break;
            }
        }
        Ok(())
    }

    /// Passes completions to the service and starts its jobs. Returns whether it answered a fetch.
    fn poll_service(&mut self) -> Result<bool, StorageError> {
        for transfer in self.ring.iter_mut().flat_map(Ring::complete_transfers) {
            self.pool.submit_job(PageJob::Transfer(transfer))?;
        }
        let (first_new_index, mut jobs) = (self.batch.events.len(), Vec::new());
        self.service.poll(&mut self.batch.events, &mut jobs)?;
        self.start_jobs(jobs)?;
        let mut has_reply = false;
        for event in &self.batch.events[first_new_index..] {
            let PageEvent::Fetched { token, .. } = event else { continue };
            has_reply = true;
            if let Some(start_time) = self.fetch_start_times.remove(token) {
                self.fetch_counter.increment(1);
                let latency = start_time.elapsed();
                self.fetch_time_counter.increment(latency.as_micros() as u64);
                self.service.handle(PageCommand::ReportLatency(ForegroundWork::Fetch, latency))?;
            }
        }
        Ok(has_reply)
    }

    fn start_jobs(&mut self, jobs: Vec<PageJob>) -> io::Result<()> {
        for job in jobs {
            let blocking_job = match (job, &mut self.ring) {
                (PageJob::Transfer(transfer), Some(ring)) => {
                    ring.push_transfer(transfer).map(PageJob::Transfer)
                }
                (job, _) => Some(job),
            };
            blocking_job.map_or(Ok(()), |job| self.pool.submit_job(job))?;
        }
        self.ring.as_mut().map_or(Ok(()), Ring::submit_transfers)
    }
}
