//! Moves a connection between its event loop and the [`LinkThread`](crate::LinkThread).
//!
//! The link's task stays on the event loop, and relays frames and messages. Aborting it therefore
//! ends the deliveries at once, wherever the socket is.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::{io, mem};

use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::connection::{Connection, LocalQueues, MAX_RETAINED_BYTES, Queues};
use crate::link_thread::{ThreadHandle, lock, watch_active_thread};
use crate::{Channel, Message, Stream};

/// The link thread stops reading from a connection while the event loop leaves this much unrelayed.
const MAX_INPUT_BYTES: usize = 1 << 20;

/// Moves frames in both directions until the connection fails.
pub(crate) async fn serve_connection<M: Message>(
    stream: Stream,
    channel: Channel,
    queues: &LocalQueues<'_, M>,
) -> io::Result<Infallible> {
    let mut connection = Connection::new::<M>(stream, queues.outbox)?;
    let mut active_thread = watch_active_thread();
    loop {
        let thread = active_thread.borrow_and_update().clone();
        let change = async { drop(active_thread.changed().await) };
        match thread {
            Some(thread) => {
                let relay = Relay::new(thread, channel);
                connection = relay.serve_until(change, connection, queues).await?;
            }
            None => tokio::select! {
                biased;
                error = connection.transfer_frames(queues) => return Err(error),
                () = change => {}
            },
        }
    }
}

/// The queues between the two threads, for one connection.
struct Relay<M> {
    thread: ThreadHandle,
    /// Whether output ends the link thread's sleep.
    is_urgent: bool,
    /// The outbox counts these frames as queued, which bounds them.
    frames: Mutex<Vec<u8>>,
    input: Mutex<Input<M>>,
    has_frames: Arc<Notify>,
    has_input: Arc<Notify>,
    has_capacity: Arc<Notify>,
    should_return: Notify,
}

struct Input<M> {
    /// Each with its encoded length.
    messages: Vec<(M, usize)>,
    size: usize,
}

/// Dropping it closes the connection.
struct RemoteTask(JoinHandle<io::Result<Connection>>);

impl Drop for RemoteTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<M: Message> Relay<M> {
    fn new(thread: ThreadHandle, channel: Channel) -> Arc<Self> {
        Arc::new(Self {
            thread,
            // A round is already paced, and must reach the group commit of its period.
            is_urgent: channel == Channel::Log,
            frames: Mutex::default(),
            input: Mutex::new(Input { messages: Vec::new(), size: 0 }),
            has_frames: Arc::default(),
            has_input: Arc::default(),
            has_capacity: Arc::default(),
            should_return: Notify::new(),
        })
    }

    /// Lets the link thread serve `connection` until `stop` completes or the connection fails.
    async fn serve_until(
        self: Arc<Self>,
        stop: impl Future<Output = ()>,
        connection: Connection,
        queues: &LocalQueues<'_, M>,
    ) -> io::Result<Connection> {
        let mut task = RemoteTask(self.thread.runtime.spawn(Arc::clone(&self).run(connection)));
        let result = tokio::select! {
            biased;
            never = self.relay_frames(queues) => match never {},
            never = self.relay_messages(queues) => match never {},
            result = &mut task.0 => result,
            () = stop => {
                self.should_return.notify_one();
                (&mut task.0).await
            }
        };
        self.deliver_messages(&mut Vec::new(), queues);
        let mut connection = result.map_err(io::Error::other)??;
        connection.append_frames(&lock(&self.frames));
        connection.stream.register_with_current_runtime();
        Ok(connection)
    }

    /// Runs on the link thread.
    async fn run(self: Arc<Self>, mut connection: Connection) -> io::Result<Connection> {
        connection.stream.register_with_current_runtime();
        tokio::select! {
            biased;
            () = self.should_return.notified() => Ok(connection),
            error = connection.transfer_frames(&*self) => Err(error),
        }
    }

    async fn relay_frames(&self, queues: &LocalQueues<'_, M>) -> Infallible {
        let mut batch = Vec::new();
        loop {
            queues.take_frames(&mut batch).await;
            self.push_frames(&mut batch);
            batch.shrink_to(MAX_RETAINED_BYTES);
            if self.is_urgent {
                self.thread.thread.unpark();
            }
        }
    }

    /// Leaves `batch` empty.
    fn push_frames(&self, batch: &mut Vec<u8>) {
        let mut frames = lock(&self.frames);
        if frames.is_empty() {
            mem::swap(&mut *frames, batch);
            drop(frames);
            self.thread.notifications.for_link_thread.push(&self.has_frames);
        } else {
            frames.append(batch);
        }
    }

    async fn relay_messages(&self, queues: &LocalQueues<'_, M>) -> Infallible {
        let mut messages = Vec::new();
        loop {
            self.has_input.notified().await;
            queues.wait_for_capacity().await;
            self.deliver_messages(&mut messages, queues);
        }
    }

    /// `messages` is an empty buffer.
    fn deliver_messages(&self, messages: &mut Vec<(M, usize)>, queues: &LocalQueues<'_, M>) {
        let size = {
            let mut input = lock(&self.input);
            mem::swap(&mut input.messages, messages);
            mem::take(&mut input.size)
        };
        if size > MAX_INPUT_BYTES {
            self.thread.notifications.for_link_thread.push(&self.has_capacity);
        }
        messages.drain(..).for_each(|(message, length)| queues.push_message(message, length));
    }
}

/// The link thread's side.
impl<M> Queues<M> for Relay<M> {
    async fn take_frames(&self, batch: &mut Vec<u8>) {
        while lock(&self.frames).is_empty() {
            self.has_frames.notified().await;
        }
        mem::swap(batch, &mut lock(&self.frames));
    }

    async fn wait_for_capacity(&self) {
        while lock(&self.input).size > MAX_INPUT_BYTES {
            self.has_capacity.notified().await;
        }
    }

    fn push_message(&self, message: M, encoded_length: usize) {
        let mut input = lock(&self.input);
        input.messages.push((message, encoded_length));
        input.size += encoded_length + size_of::<(M, usize)>();
        if input.messages.len() == 1 {
            drop(input);
            self.thread.notifications.for_event_loop.push(&self.has_input);
        }
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::NodeId;
    use futures_util::FutureExt;
    use tokio::task::LocalSet;

    use super::*;
    use crate::connection::Outbox;
    use crate::inbox::Inbox;
    use crate::{Event, LinkThread};

    #[tokio::test]
    async fn stops_reading_while_the_inbox_is_full() {
        let test = async {
            let thread = LinkThread::start().unwrap();
            thread.set_poll_period(Some(std::time::Duration::from_millis(1)));
            let relay = Relay::new(watch_active_thread().borrow().clone().unwrap(), Channel::Pages);
            let (outbox, inbox) = (Outbox::default(), Inbox::new());
            let queues = LocalQueues { peer: NodeId(1), outbox: &outbox, inbox: &inbox };
            let test = async {
                queues.push_message(0, 1 << 30);
                relay.push_message(1, MAX_INPUT_BYTES);
                relay.has_input.notify_one();
                tokio::task::yield_now().await;
                assert!(relay.wait_for_capacity().now_or_never().is_none());

                assert_eq!(inbox.pop(), Some(Event::Message(NodeId(1), 0)));
                relay.wait_for_capacity().await;
                assert_eq!(inbox.pop(), Some(Event::Message(NodeId(1), 1)));
            };
            tokio::select! {
                biased;
                never = relay.relay_messages(&queues) => match never {},
                () = test => {}
            }
        };
        LocalSet::new().run_until(test).await;
    }
}
