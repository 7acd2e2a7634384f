//! The thread that runs the page service.

mod queue;

use std::io;
use std::sync::mpsc as std_mpsc;

use celldb_storage::{CheckpointJob, PageCommand, PageEvent, PageService, StorageError};
use tokio::sync::mpsc;

use self::queue::CommandQueue;
use crate::worker::Worker;

/// With this many ticks unprocessed, the page service gets no more records until it catches up.
const MAX_QUEUED_TICK_COUNT: usize = 3;

type EventBatch = Result<(Vec<PageEvent>, usize), StorageError>;

pub(crate) struct PageThread {
    command_sender: std_mpsc::Sender<Vec<PageCommand>>,
    /// Events, with the number of ticks among the commands that caused them.
    event_batches: mpsc::UnboundedReceiver<EventBatch>,
    queued_tick_count: usize,
}

impl PageThread {
    pub fn start(service: PageService) -> io::Result<Self> {
        let (result_sender, checkpoint_results) = std_mpsc::channel();
        let checkpoint_worker = Worker::start("checkpoint", move |job: CheckpointJob| {
            result_sender.send(PageCommand::CheckpointDone(job.run())).ok();
        })?;
        let (command_sender, command_batches) = std_mpsc::channel();
        let (event_sender, event_batches) = mpsc::unbounded_channel();
        let mut runner = Runner {
            service,
            command_batches,
            checkpoint_worker,
            checkpoint_results,
            event_sender,
        };
        std::thread::Builder::new().name("pages".to_owned()).spawn(move || {
            if let Err(error) = runner.run_commands() {
                runner.event_sender.send(Err(error)).ok();
            }
        })?;
        Ok(Self { command_sender, event_batches, queued_tick_count: 0 })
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
            // After a failure the thread has ended, and `receive_events` returns its error.
            self.command_sender.send(commands).ok();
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

/// The thread's end of a [`PageThread`].
struct Runner {
    service: PageService,
    command_batches: std_mpsc::Receiver<Vec<PageCommand>>,
    checkpoint_worker: Worker<CheckpointJob>,
    checkpoint_results: std_mpsc::Receiver<PageCommand>,
    event_sender: mpsc::UnboundedSender<EventBatch>,
}

impl Runner {
    /// Returns when the handle is dropped.
    fn run_commands(&mut self) -> Result<(), StorageError> {
        let mut queue = CommandQueue::default();
        let (mut events, mut tick_count) = (Vec::new(), 0);
        loop {
            if queue.is_empty() {
                let Ok(commands) = self.command_batches.recv() else { return Ok(()) };
                commands.into_iter().for_each(|command| queue.push(command));
            }
            let new_commands = self.command_batches.try_iter().flatten();
            self.checkpoint_results
                .try_iter()
                .chain(new_commands)
                .for_each(|command| queue.push(command));
            let Some(command) = queue.pop() else { continue };
            tick_count += usize::from(matches!(command, PageCommand::Tick));
            self.service.handle(command, &mut events)?;
            // Each batch wakes the event loop, so progress alone waits for the end of the queue.
            let has_reply = events.iter().any(|event| matches!(event, PageEvent::Fetched { .. }));
            if (has_reply && !queue.is_fetch_next()) || tick_count > 0 || queue.is_empty() {
                self.send_events(std::mem::take(&mut events), std::mem::take(&mut tick_count));
            }
        }
    }

    fn send_events(&self, mut events: Vec<PageEvent>, tick_count: usize) {
        for event in events.extract_if(.., |event| matches!(event, PageEvent::RunCheckpoint(_))) {
            if let PageEvent::RunCheckpoint(job) = event {
                self.checkpoint_worker.submit_job(job);
            }
        }
        self.event_sender.send(Ok((events, tick_count))).ok();
    }
}
