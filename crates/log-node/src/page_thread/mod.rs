//! The thread that runs the page service.

mod notifier;
mod pool;
mod queue;
mod ring;
mod runner;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::{Arc, mpsc as std_mpsc};
use std::time::{Duration, Instant};

use celldb_storage::{
    Disk, ForegroundWork, PageCommand, PageEvent, PageOptions, PageService, StorageError,
};
use tokio::sync::mpsc;

use self::notifier::Notifier;
use self::ring::Ring;
use self::runner::{EventBatch, Runner};

/// With this many ticks unprocessed, the page service gets no more records until it catches up.
const MAX_QUEUED_TICK_COUNT: usize = 3;
/// The page service is stalled once a tick or a job has taken this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The thread ends when this handle is dropped.
pub struct PageThread {
    /// `None` only while the handle is dropped.
    command_sender: Option<std_mpsc::Sender<Vec<PageCommand>>>,
    notifier: Notifier,
    event_batches: mpsc::UnboundedReceiver<Result<EventBatch, StorageError>>,
    queued_tick_count: usize,
    has_write_backlog: bool,
    /// When the last tick ended, or the oldest job that was unfinished then began.
    progress_time: Instant,
    /// It goes with the next tick, so that it does not wake the thread.
    log_flush_latency: Option<Duration>,
}

impl PageThread {
    pub fn start(disk: Arc<dyn Disk>, options: PageOptions) -> io::Result<Self> {
        let (command_sender, command_batches) = std_mpsc::channel();
        let (event_sender, event_batches) = mpsc::unbounded_channel();
        let notifier = Notifier::new()?;
        let thread_notifier = notifier.clone();
        std::thread::Builder::new().name("pages".to_owned()).spawn(move || {
            let ring = Ring::open(&thread_notifier).inspect_err(
                |error| tracing::info!(%error, "io_uring is unavailable; using threads"),
            );
            let result = PageService::open(disk, options).and_then(|service| {
                Runner::new(service, ring.ok(), thread_notifier)
                    .run_commands(&command_batches, &event_sender)
            });
            if let Err(error) = result {
                event_sender.send(Err(error)).ok();
            }
        })?;
        Ok(Self {
            command_sender: Some(command_sender),
            notifier,
            event_batches,
            queued_tick_count: 0,
            has_write_backlog: false,
            progress_time: Instant::now(),
            log_flush_latency: None,
        })
    }

    /// Returns whether the thread or its disk is too far behind to get more records.
    pub fn has_backlog(&self) -> bool {
        self.has_write_backlog || self.queued_tick_count >= MAX_QUEUED_TICK_COUNT
    }

    /// Returns whether the thread or one of its jobs hangs at `now`.
    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.progress_time + STALL_TIMEOUT
    }

    pub fn record_log_flush(&mut self, latency: Duration) {
        self.log_flush_latency = Some(latency);
    }

    /// Submits `commands`, followed by a tick if `is_tick_due` and few ticks are unprocessed.
    pub fn submit_commands(&mut self, mut commands: Vec<PageCommand>, is_tick_due: bool) {
        if is_tick_due && self.queued_tick_count < MAX_QUEUED_TICK_COUNT {
            if let Some(latency) = self.log_flush_latency.take() {
                commands.push(PageCommand::ReportLatency(ForegroundWork::LogFlush, latency));
            }
            commands.push(PageCommand::Tick);
            self.queued_tick_count += 1;
        }
        if let Some(sender) = self.command_sender.as_ref().filter(|_| !commands.is_empty()) {
            // After a failure the thread has ended, and `receive_events` returns its error.
            sender.send(commands).ok();
            self.notifier.notify();
        }
    }

    /// It is cancel safe.
    pub async fn receive_events(&mut self) -> Result<Vec<PageEvent>, StorageError> {
        let batch =
            self.event_batches.recv().await.expect("the page thread outlives its handle")?;
        self.queued_tick_count -= batch.tick_count;
        self.has_write_backlog = batch.has_backlog;
        if batch.tick_count > 0 {
            self.progress_time = batch.oldest_job_time.unwrap_or_else(Instant::now);
        }
        Ok(batch.events)
    }
}

impl Drop for PageThread {
    fn drop(&mut self) {
        self.command_sender = None;
        self.notifier.notify();
    }
}
