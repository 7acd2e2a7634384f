//! The event loop's side of the readers.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::Database;
use celldb_engine::follower::{VersionGuard, VersionSource};
use celldb_protocol::Lsn;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::{Batch, Lookup, Reader, Reply};
use crate::attachment::Attachment;

const MAX_BATCH_SIZE: usize = 32;
/// A reader with this many batches that it has not started gets no more. If that is true of all
/// readers, the event loop runs the look-ups itself.
const MAX_QUEUED_BATCH_COUNT: usize = 4;
/// A look-up that takes longer runs on the event loop if it is cancelled, or if its reader has sent no
/// reply for this long. It joins the fetch for which the reader may be waiting.
const MIN_LOOKUP_TIMEOUT: Duration = Duration::from_millis(40);
/// Other look-ups wait this long, so that slow fetches do not move all of them to the event loop.
const MAX_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// `statement_timeout` starts on the event loop, so a look-up waits for only this part of it.
const STATEMENT_TIMEOUT_DIVISOR: u32 = 10;
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub enum Outcome {
    /// `output` has the messages that precede ReadyForQuery, and depends on `visible_lsn`.
    Answered {
        output: Vec<u8>,
        visible_lsn: Lsn,
    },
    Declined,
}

struct Waiter {
    sender: oneshot::Sender<Outcome>,
    attachment: Rc<Attachment>,
    timeout: Duration,
}

struct RunningBatch {
    version: VersionGuard,
    reader_index: usize,
    start_time: Instant,
    /// `None` for a look-up that has ended.
    waiters: Vec<Option<Waiter>>,
}

pub struct ReaderClient {
    source: VersionSource,
    readers: Vec<mpsc::Sender<Batch>>,
    /// For each reader, the time of its last reply.
    reply_times: Vec<Cell<Instant>>,
    next_batch: RefCell<Vec<(Lookup, Waiter)>>,
    batch_started: Notify,
    next_batch_id: Cell<u64>,
    running_batches: RefCell<BTreeMap<u64, RunningBatch>>,
    answer_counter: metrics::Counter,
    decline_counter: metrics::Counter,
}

impl ReaderClient {
    /// The receiver is for [`serve_readers`](Self::serve_readers).
    pub(crate) fn new(
        database: &Database,
        reader_count: usize,
    ) -> (Self, Vec<Reader>, mpsc::UnboundedReceiver<Reply>) {
        let (reply_sender, replies) = mpsc::unbounded_channel();
        let create_reader = |_| {
            let (sender, batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
            (sender, Reader { database: database.get_id(), batches, replies: reply_sender.clone() })
        };
        let (senders, readers) = (0..reader_count).map(create_reader).unzip();
        let client = Self {
            source: VersionSource::new(database),
            readers: senders,
            reply_times: vec![Cell::new(Instant::now()); reader_count],
            next_batch: RefCell::default(),
            batch_started: Notify::new(),
            next_batch_id: Cell::new(0),
            running_batches: RefCell::default(),
            answer_counter: metrics::counter!("celldb_compute_reader_answers_total"),
            decline_counter: metrics::counter!("celldb_compute_reader_declines_total"),
        };
        (client, readers, replies)
    }

    pub fn accepts_lookup(&self, database: &Database) -> bool {
        self.source.is_from_database(database)
            && (!self.next_batch.borrow().is_empty() || self.choose_reader().is_some())
    }

    /// Prefers the first reader, so that the others sleep while it keeps up.
    fn choose_reader(&self) -> Option<(usize, &mpsc::Sender<Batch>)> {
        let readers = self.readers.iter().enumerate().rev();
        let readers = readers.filter(|(_, reader)| reader.capacity() > 0 && !reader.is_closed());
        readers.max_by_key(|(_, reader)| reader.capacity())
    }

    /// The result fails if no reader has finished the look-up, whatever its statement.
    pub(crate) fn submit_lookup(
        &self,
        lookup: Lookup,
        attachment: Rc<Attachment>,
        statement_timeout: Option<Duration>,
    ) -> oneshot::Receiver<Outcome> {
        let (sender, receiver) = oneshot::channel();
        let timeout = statement_timeout.map_or(MAX_LOOKUP_TIMEOUT, |timeout| {
            MAX_LOOKUP_TIMEOUT.min(timeout / STATEMENT_TIMEOUT_DIVISOR)
        });
        self.next_batch.borrow_mut().push((lookup, Waiter { sender, attachment, timeout }));
        let batch_size = self.next_batch.borrow().len();
        match batch_size {
            1 => self.batch_started.notify_one(),
            MAX_BATCH_SIZE => self.send_batch(),
            _ => {}
        }
        receiver
    }

    /// Sends batches and fetches, and delivers the replies, until all readers have ended.
    pub(crate) async fn serve_readers(&self, mut replies: mpsc::UnboundedReceiver<Reply>) {
        let send_batches = async {
            let mut ticker = interval(TIMEOUT_CHECK_INTERVAL);
            ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    biased;
                    () = self.batch_started.notified() => self.send_batch(),
                    _ = ticker.tick() => self.drop_expired_lookups(),
                }
            }
        };
        let deliver_replies = async {
            let mut received = Vec::new();
            while replies.recv_many(&mut received, usize::MAX).await > 0 {
                let now = Instant::now();
                received.drain(..).for_each(|reply| self.deliver_reply(reply, now));
            }
        };
        tokio::select! {
            biased;
            () = self.source.serve_fetches() => {}
            () = deliver_replies => {}
            () = send_batches => {}
        }
    }

    fn send_batch(&self) {
        let mut next_batch = self.next_batch.borrow_mut();
        let (lookups, waiters): (Vec<_>, Vec<_>) =
            next_batch.drain(..).map(|(lookup, waiter)| (lookup, Some(waiter))).unzip();
        if !lookups.is_empty()
            && let Some((reader_index, reader)) = self.choose_reader()
            && let Some((version, guard)) = self.source.share_head()
            && let id = self.next_batch_id.replace(self.next_batch_id.get() + 1)
            && reader.try_send(Batch { id, version, lookups }).is_ok()
        {
            let batch =
                RunningBatch { version: guard, reader_index, start_time: Instant::now(), waiters };
            self.running_batches.borrow_mut().insert(id, batch);
        }
    }

    fn deliver_reply(&self, Reply { batch_id, index, output }: Reply, now: Instant) {
        let mut batches = self.running_batches.borrow_mut();
        let Some(batch) = batches.get_mut(&batch_id) else { return };
        self.reply_times[batch.reader_index].set(now);
        let Some(waiter) = batch.waiters[index].take() else { return };
        let visible_lsn = batch.version.visible_lsn;
        let (outcome, counter) = match output {
            Some(output) => (Outcome::Answered { output, visible_lsn }, &self.answer_counter),
            None => (Outcome::Declined, &self.decline_counter),
        };
        counter.increment(1);
        waiter.sender.send(outcome).ok();
        if batch.waiters.iter().all(Option::is_none) {
            batches.remove(&batch_id);
        }
    }

    fn drop_expired_lookups(&self) {
        let now = Instant::now();
        self.running_batches.borrow_mut().retain(|_, batch| {
            let age = now - batch.start_time;
            if age < MIN_LOOKUP_TIMEOUT {
                return true;
            }
            let is_stalled = now - self.reply_times[batch.reader_index].get() >= MIN_LOOKUP_TIMEOUT;
            let is_expired = |waiter: &mut Waiter| {
                is_stalled || age >= waiter.timeout || waiter.attachment.is_cancelled()
            };
            let expired = batch.waiters.iter_mut().filter_map(|waiter| waiter.take_if(is_expired));
            self.decline_counter.increment(expired.count() as u64);
            batch.waiters.iter().any(Option::is_some)
        });
    }
}
