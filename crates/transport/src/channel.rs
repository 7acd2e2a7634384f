//! The two halves of an open channel.

use std::rc::Rc;

use celldb_protocol::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::AbortHandle;

use crate::Event;
use crate::link::Links;

/// A type that a channel can carry.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {}
impl<M: Serialize + DeserializeOwned + Send + 'static> Message for M {}

/// Sends messages. It must be used on the `LocalSet` on which the channel was opened.
pub struct Sender<M> {
    pub(crate) links: Rc<Links<M>>,
}

impl<M> Clone for Sender<M> {
    fn clone(&self) -> Self {
        Self { links: Rc::clone(&self.links) }
    }
}

impl<M: Message> Sender<M> {
    /// Queues `message` and dials `peer` if necessary. It never blocks; a queue that overflows
    /// resets the connection, so bulk senders check [`get_queued_bytes`](Self::get_queued_bytes).
    pub fn send(&self, peer: NodeId, message: &M) {
        let Some(link) = self.links.prepare_link(peer) else { return };
        if self.links.is_outdated(&link) {
            self.links.disconnect(peer, &link, &"the peer lacks the active format version", true);
        } else if let Err(error) = link.outbox.push(message, self.links.take_padded_size(&link)) {
            self.links.disconnect(peer, &link, &error, true);
        }
    }

    /// Dials `peer` unless it is connected, so that a later message does not wait for a handshake.
    pub fn connect(&self, peer: NodeId) {
        self.links.prepare_link(peer);
    }

    /// Closes the connection to `peer` as if it had failed, with a `Disconnected` event.
    pub fn reset(&self, peer: NodeId) {
        if let Some(link) = self.links.find_link(peer) {
            self.links.disconnect(peer, &link, &"reset locally", false);
        }
    }

    /// Returns the number of bytes for `peer` that the kernel has not accepted yet.
    pub fn get_queued_bytes(&self, peer: NodeId) -> usize {
        self.links.find_link(peer).map_or(0, |link| link.outbox.get_queued_bytes())
    }

    /// Returns why `peer` is not connected, for error messages.
    pub fn get_last_error(&self, peer: NodeId) -> Option<String> {
        self.links.find_link(peer)?.last_error.borrow().clone()
    }
}

/// Receives events. Dropping it closes the channel and all its connections.
pub struct Receiver<M: Message> {
    pub(crate) links: Rc<Links<M>>,
    pub(crate) accept_task: Option<AbortHandle>,
}

impl<M: Message> Receiver<M> {
    /// Waits for the next event. It is cancel safe.
    pub async fn recv(&mut self) -> Event<M> {
        loop {
            if let Some(event) = self.try_recv() {
                return event;
            }
            self.links.inbox.wait_for_event().await;
        }
    }

    pub fn try_recv(&mut self) -> Option<Event<M>> {
        let event = self.links.inbox.pop()?;
        if let Event::Disconnected(peer) = event {
            self.links.acknowledge_disconnect(peer);
        }
        Some(event)
    }
}

impl<M: Message> Drop for Receiver<M> {
    fn drop(&mut self) {
        self.links.close();
        if let Some(task) = &self.accept_task {
            task.abort();
        }
    }
}
