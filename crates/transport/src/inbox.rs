//! The queue between a channel's connections and its receiver.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use celldb_protocol::NodeId;
use tokio::sync::Notify;

/// Connections stop reading above this size, so TCP slows the senders down.
const MAX_QUEUED_BYTES: usize = 16 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Event<M> {
    Message(NodeId, M),
    /// The connection to the peer ended or could not be made. Messages in either direction may
    /// have been lost.
    Disconnected(NodeId),
}

pub(crate) struct Inbox<M> {
    /// Each event with its approximate size in memory.
    events: RefCell<VecDeque<(Event<M>, usize)>>,
    queued_bytes: Cell<usize>,
    not_empty: Notify,
    not_full: Notify,
}

impl<M> Inbox<M> {
    pub fn new() -> Self {
        Self {
            events: RefCell::default(),
            queued_bytes: Cell::new(0),
            not_empty: Notify::new(),
            not_full: Notify::new(),
        }
    }

    /// Wakes the receiver only if the queue was empty, which is once per batch.
    pub fn push(&self, event: Event<M>, encoded_length: usize) {
        let size = encoded_length + size_of::<Event<M>>();
        let mut events = self.events.borrow_mut();
        if events.is_empty() {
            self.not_empty.notify_one();
        }
        events.push_back((event, size));
        self.queued_bytes.set(self.queued_bytes.get() + size);
    }

    pub fn pop(&self) -> Option<Event<M>> {
        let (event, size) = self.events.borrow_mut().pop_front()?;
        let was_full = self.is_full();
        self.queued_bytes.set(self.queued_bytes.get() - size);
        if was_full && !self.is_full() {
            self.not_full.notify_waiters();
        }
        Some(event)
    }

    /// May return spuriously.
    pub async fn wait_for_event(&self) {
        self.not_empty.notified().await;
    }

    pub async fn wait_for_capacity(&self) {
        while self.is_full() {
            self.not_full.notified().await;
        }
    }

    fn is_full(&self) -> bool {
        self.queued_bytes.get() > MAX_QUEUED_BYTES
    }
}
