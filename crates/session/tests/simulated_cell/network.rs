//! A model of the transport: ordered connections that can be delayed, reset or cut.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::FormatVersion;
use celldb_protocol::NodeId;
use celldb_protocol::session::{SessionMessage, ToCompute, TransactionState};
use celldb_session::{EventSource, MessageSender};
use celldb_transport::Event;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::cell::{Environment, Mutation};

/// One direction of a connection.
struct Pipe {
    messages: UnboundedSender<(Instant, SessionMessage)>,
    task: JoinHandle<()>,
    /// New messages arrive no earlier than this.
    resume_time: Instant,
    /// When the last message will have been transmitted.
    idle_time: Instant,
}

/// The rate of every connection, which is 10 MB/s.
const BYTES_PER_MICROSECOND: u64 = 10;

type Direction = (NodeId, NodeId);

pub struct Network {
    environment: Rc<Environment>,
    inboxes: RefCell<BTreeMap<NodeId, UnboundedSender<Event<SessionMessage>>>>,
    pipes: RefCell<BTreeMap<Direction, Pipe>>,
    cuts: RefCell<BTreeSet<Direction>>,
}

pub struct Endpoint {
    network: Rc<Network>,
    node: NodeId,
}

pub struct Inbox(UnboundedReceiver<Event<SessionMessage>>);

impl Network {
    pub fn new(environment: Rc<Environment>) -> Rc<Self> {
        Rc::new(Self {
            environment,
            inboxes: RefCell::default(),
            pipes: RefCell::default(),
            cuts: RefCell::default(),
        })
    }

    pub fn add_node(self: &Rc<Self>, node: NodeId) -> (Endpoint, Inbox) {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.inboxes.borrow_mut().insert(node, sender);
        (Endpoint { network: Rc::clone(self), node }, Inbox(receiver))
    }

    /// Holds the messages that `source` sends to `target` during the next `duration`.
    pub fn delay_messages(&self, source: NodeId, target: NodeId, duration: Duration) {
        self.use_pipe((source, target), |pipe| pipe.resume_time = Instant::now() + duration);
    }

    /// Silently drops the messages from `source` to `target`, or ends that.
    pub fn set_cut(&self, source: NodeId, target: NodeId, is_cut: bool) {
        let mut cuts = self.cuts.borrow_mut();
        if is_cut {
            cuts.insert((source, target))
        } else {
            cuts.remove(&(source, target))
        };
    }

    /// Ends the connection, and tells only `node`. What `node` has sent may still arrive, even
    /// after messages that it sends later.
    pub fn reset_connection(&self, node: NodeId, peer: NodeId, should_drop_sent: bool) {
        let mut pipes = self.pipes.borrow_mut();
        let outgoing = pipes.remove(&(node, peer)).filter(|_| should_drop_sent);
        outgoing.into_iter().chain(pipes.remove(&(peer, node))).for_each(|pipe| pipe.task.abort());
        self.inboxes.borrow()[&node].send(Event::Disconnected(peer)).unwrap();
    }

    fn use_pipe(&self, direction: Direction, action: impl FnOnce(&mut Pipe)) {
        action(self.pipes.borrow_mut().entry(direction).or_insert_with(|| {
            let (messages, mut receiver) = mpsc::unbounded_channel();
            let inbox = self.inboxes.borrow()[&direction.1].clone();
            let task = tokio::task::spawn_local(async move {
                while let Some((arrival_time, message)) = receiver.recv().await {
                    sleep_until(arrival_time).await;
                    inbox.send(Event::Message(direction.0, message)).unwrap();
                }
            });
            Pipe { messages, task, resume_time: Instant::now(), idle_time: Instant::now() }
        }));
    }
}

impl MessageSender for Endpoint {
    fn send(&self, peer: NodeId, message: &SessionMessage) {
        let Network { environment, cuts, .. } = &*self.network;
        if cuts.borrow().contains(&(self.node, peer)) {
            return;
        }
        let mut message = message.clone();
        environment
            .mutation
            .into_iter()
            .for_each(|mutation| mutate_message(&mut message, peer, mutation));
        let latency = Duration::from_millis(environment.draw_number(1..=3));
        let mut bytes = Vec::new();
        FormatVersion::NEWEST.encode_into(&message, &mut bytes);
        let duration = Duration::from_micros(bytes.len() as u64 / BYTES_PER_MICROSECOND);
        self.network.use_pipe((self.node, peer), |pipe| {
            pipe.idle_time = pipe.idle_time.max(Instant::now()) + duration;
            let arrival_time = pipe.idle_time + latency;
            // This fails only while the simulation shuts down.
            let _ = pipe.messages.send((arrival_time.max(pipe.resume_time), message));
        });
    }

    fn get_queued_bytes(&self, peer: NodeId) -> usize {
        let idle_time =
            self.network.pipes.borrow().get(&(self.node, peer)).map(|pipe| pipe.idle_time);
        let backlog = idle_time.map_or(Duration::ZERO, |time| time.duration_since(Instant::now()));
        (backlog.as_micros() as u64 * BYTES_PER_MICROSECOND) as usize
    }
}

impl EventSource for Inbox {
    async fn receive(&mut self) -> Event<SessionMessage> {
        self.0.recv().await.unwrap()
    }

    fn try_receive(&mut self) -> Option<Event<SessionMessage>> {
        self.0.try_recv().ok()
    }
}

/// Removes from `message` what the rule behind `mutation` relies on.
fn mutate_message(message: &mut SessionMessage, receiver: NodeId, mutation: Mutation) {
    match (message, mutation) {
        // The compute node takes each generation for the link of another gateway.
        (SessionMessage::ToCompute(envelope), Mutation::IgnoreLinkGeneration)
            if receiver == envelope.link.compute =>
        {
            envelope.link.gateway.0 |= (envelope.link.generation as u32) << 8;
        }
        (SessionMessage::ToGateway(envelope), Mutation::IgnoreLinkGeneration) => {
            envelope.link.gateway.0 &= 0xff
        }
        (SessionMessage::ToCompute(envelope), _) => {
            let ToCompute::Request(_, request) = &mut envelope.body else { return };
            let Some(attachment) = &mut request.attachment else { return };
            match mutation {
                // No receipt has the changed sequence number.
                Mutation::SkipReceiptLookup if attachment.retry.is_some() => {
                    request.sequence |= 1 << 40
                }
                // The owner takes each gateway's session for one of another database.
                Mutation::IgnoreEarlierGateway => {
                    attachment.database.0 += attachment.state.resumption_count.map_or(0, u64::from)
                }
                Mutation::ForgetOpenTransaction => {
                    attachment.state.transaction = TransactionState::Idle
                }
                Mutation::ForgetDeliveredReplies => {
                    attachment
                        .retry
                        .iter_mut()
                        .for_each(|retry| (retry.reply_count, retry.message_offset) = (0, 0));
                }
                _ => {}
            }
        }
        _ => {}
    }
}
