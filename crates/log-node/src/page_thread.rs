//! The thread that runs the page service.

use std::io;
use std::sync::mpsc as std_mpsc;

use celldb_storage::{CheckpointJob, PageCommand, PageEvent, PageService, StorageError};
use tokio::sync::mpsc;

use crate::worker::Worker;

/// With this many ticks unprocessed, the page service gets no more records until it catches up.
const MAX_QUEUED_TICK_COUNT: usize = 3;

type EventBatch = Result<(Vec<PageEvent>, usize), StorageError>;

pub(crate) struct PageThread {
    worker: Worker<Vec<PageCommand>>,
    /// The events of each batch of commands, with the number of ticks among those commands.
    event_batches: mpsc::UnboundedReceiver<EventBatch>,
    queued_tick_count: usize,
}

impl PageThread {
    pub fn start(mut service: PageService) -> io::Result<Self> {
        let (result_sender, checkpoint_results) = std_mpsc::channel();
        let checkpoint_worker = Worker::start("checkpoint", move |job: CheckpointJob| {
            result_sender.send(PageCommand::CheckpointDone(job.run())).ok();
        })?;
        let (batch_sender, event_batches) = mpsc::unbounded_channel();
        let worker = Worker::start("pages", move |commands: Vec<PageCommand>| {
            let tick_count =
                commands.iter().filter(|command| matches!(command, PageCommand::Tick)).count();
            let mut events = Vec::new();
            let result = checkpoint_results
                .try_iter()
                .chain(commands)
                .try_for_each(|command| service.handle(command, &mut events));
            for event in events.extract_if(.., |event| matches!(event, PageEvent::RunCheckpoint(_)))
            {
                if let PageEvent::RunCheckpoint(job) = event {
                    checkpoint_worker.submit_job(job);
                }
            }
            batch_sender.send(result.map(|()| (events, tick_count))).ok();
        })?;
        Ok(Self { worker, event_batches, queued_tick_count: 0 })
    }

    pub fn has_backlog(&self) -> bool {
        self.queued_tick_count >= MAX_QUEUED_TICK_COUNT
    }

    /// Submits `commands`, followed by a tick if `is_tick_due` and the thread has no backlog.
    pub fn submit_commands(&mut self, mut commands: Vec<PageCommand>, is_tick_due: bool) {
        if is_tick_due && !self.has_backlog() {
            commands.push(PageCommand::Tick);
            self.queued_tick_count += 1;
        }
        if !commands.is_empty() {
            self.worker.submit_job(commands);
        }
    }

    /// It is cancel safe.
    pub async fn receive_events(&mut self) -> Result<Vec<PageEvent>, StorageError> {
        let (events, tick_count) =
            self.event_batches.recv().await.expect("the page thread outlives its handle")?;
        self.queued_tick_count -= tick_count;
        Ok(events)
    }
}
