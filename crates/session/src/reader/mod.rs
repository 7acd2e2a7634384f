//! The reader: a second thread that answers the look-ups of one busy database.
//!
//! The event loop collects the look-ups of one turn, and sends them together with the update that
//! moves the reader's [`Follower`] to the head. Each therefore sees every commit that preceded its
//! arrival. Its answer returns to the event loop and leaves through the output gate (I2).
//! See `journal/hot-tenant.md`.

mod backoff;
mod lookup;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::follower::{Feed, Follower, Update};
use celldb_engine::{Database, EngineOptions};
use celldb_protocol::{DatabaseId, Lsn, PageNumber};
use celldb_sql_executor::PlanCache;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

pub use self::backoff::Backoff;
pub use self::lookup::{Lookup, LookupMessages, StatementSource};

/// Further look-ups run on the event loop, so both threads work if the reader is the slower one.
const MAX_BATCH_SIZE: usize = 128;
/// The reader declines the look-ups of a batch that it has not started in this time.
const BATCH_TIME_SLICE: Duration = Duration::from_millis(2);
/// The look-ups of a batch that takes longer run on the event loop, as do all until it has ended.
const BATCH_TIMEOUT: Duration = Duration::from_millis(5);
const PLAN_CACHE_BYTES: usize = 8 << 20;

struct Batch {
    update: Update,
    lookups: Vec<Lookup>,
    reply: oneshot::Sender<BatchReply>,
}

struct BatchReply {
    /// The messages for each look-up that was started, or `None` if it was declined.
    outputs: Vec<Option<Vec<u8>>>,
    missing_pages: BTreeSet<PageNumber>,
}

pub struct Answer {
    /// The messages that precede ReadyForQuery.
    pub output: Vec<u8>,
    /// The LSN on which `output` depends.
    pub visible_lsn: Lsn,
}

/// The work of the reader's thread.
pub struct Reader {
    database: DatabaseId,
    batches: mpsc::Receiver<Batch>,
}

impl Reader {
    /// Answers look-ups until the server stops sending them. It must run on a `LocalSet`.
    pub async fn run(mut self, options: EngineOptions) {
        let mut follower = Follower::new(self.database, options);
        let plans = Rc::new(PlanCache::new(PLAN_CACHE_BYTES));
        while let Some(Batch { update, lookups, reply }) = self.batches.recv().await {
            follower.apply_update(update);
            let mut outputs = Vec::with_capacity(lookups.len());
            let deadline = Instant::now() + BATCH_TIME_SLICE;
            for lookup in lookups.into_iter().take_while(|_| Instant::now() < deadline) {
                let (settings, plans) = (lookup.settings.clone(), Rc::clone(&plans));
                outputs.push(
                    follower.run_query(settings, move |query| lookup.run(query, &plans)).await,
                );
            }
            reply.send(BatchReply { outputs, missing_pages: follower.take_missing_pages() }).ok();
        }
    }
}

/// The event loop's side of a [`Reader`].
pub struct ReaderClient {
    feed: Feed,
    batches: mpsc::Sender<Batch>,
    /// Dropping a sender declines its look-up.
    queue: RefCell<Vec<(Lookup, oneshot::Sender<Answer>)>>,
    queue_filled: Notify,
    is_stalled: Cell<bool>,
}

impl ReaderClient {
    pub fn new(database: &Database) -> (Self, Reader) {
        let (sender, receiver) = mpsc::channel(1);
        let client = Self {
            feed: Feed::open(database),
            batches: sender,
            queue: RefCell::default(),
            queue_filled: Notify::new(),
            is_stalled: Cell::new(false),
        };
        (client, Reader { database: database.get_id(), batches: receiver })
    }

    pub fn accepts_lookup(&self, database: &Database) -> bool {
        self.feed.is_from_database(database)
            && !self.is_stalled.get()
            && self.queue.borrow().len() < MAX_BATCH_SIZE
    }

    /// The result fails if the look-up is declined.
    pub fn submit_lookup(&self, lookup: Lookup) -> oneshot::Receiver<Answer> {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.queue.borrow_mut();
        if queue.is_empty() {
            self.queue_filled.notify_one();
        }
        queue.push((lookup, sender));
        receiver
    }

    /// Sends one batch at a time, until the reader has ended.
    pub async fn send_batches(&self) {
        let answer_counter = metrics::counter!("celldb_compute_reader_answers_total");
        let decline_counter = metrics::counter!("celldb_compute_reader_declines_total");
        loop {
            self.queue_filled.notified().await;
            let (lookups, mut senders): (Vec<_>, Vec<_>) =
                self.queue.borrow_mut().drain(..).unzip();
            let Some(update) = self.feed.take_update() else { continue };
            let (visible_lsn, lookup_count) = (update.visible_lsn, lookups.len() as u64);
            let Some(reply) = self.run_batch(update, lookups, || senders.clear()).await else {
                return;
            };
            self.feed.add_pages(reply.missing_pages);
            let mut answer_count = 0;
            for (sender, output) in senders.into_iter().zip(reply.outputs) {
                let Some(output) = output else { continue };
                sender.send(Answer { output, visible_lsn }).ok();
                answer_count += 1;
            }
            answer_counter.increment(answer_count);
            decline_counter.increment(lookup_count - answer_count);
        }
    }

    /// Returns `None` if the reader has ended. Calls `decline_batch` after [`BATCH_TIMEOUT`].
    async fn run_batch(
        &self,
        update: Update,
        lookups: Vec<Lookup>,
        decline_batch: impl FnOnce(),
    ) -> Option<BatchReply> {
        let (reply, mut receiver) = oneshot::channel();
        self.batches.try_send(Batch { update, lookups, reply }).ok()?;
        if let Ok(reply) = tokio::time::timeout(BATCH_TIMEOUT, &mut receiver).await {
            return reply.ok();
        }
        decline_batch();
        self.queue.take();
        self.is_stalled.set(true);
        receiver.await.ok().inspect(|_| self.is_stalled.set(false))
    }
}
