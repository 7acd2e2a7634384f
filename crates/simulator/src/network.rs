//! A network that loses, delays, duplicates, reorders and holds messages.

use std::collections::VecDeque;

use celldb_protocol::NodeId;
use celldb_protocol::session::SessionMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_replication::Message;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::time::{SECOND, Step};

/// Long enough for a message to outlive an epoch or a restart.
const MAX_DELAY: Step = 3 * SECOND;
/// TCP's first retransmission timeout. It doubles with each further loss.
const RETRANSMISSION_TIMEOUT: Step = SECOND / 5;
/// The socket buffers of a paused node. Further messages are lost.
const MAX_INBOX_LENGTH: usize = 256;

#[derive(Clone, Debug)]
pub struct Envelope<M = Message> {
    pub sender: NodeId,
    pub recipient: NodeId,
    pub message: M,
}

/// The default delivers every message in the next step, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NetworkConditions {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability of a delay of up to 3 s.
    pub delay_probability: f64,
    /// Every message is delayed by up to this much.
    pub jitter: Step,
}

/// What is wrong with one direction of a link that is not cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    Delay(Step),
    /// A full send queue delays the log channel, while heartbeats pass.
    Backlog(Step),
    /// No page copy makes progress, like one of a database that takes hours to copy.
    StalledPageCopies,
    /// Single messages are lost, which TCP never does but replication must tolerate. For session
    /// messages this is `PacketLoss`.
    MessageLoss {
        percent: u32,
    },
    /// Each loss holds up the link until TCP has retransmitted the packet.
    PacketLoss {
        percent: u32,
    },
}

/// The messages that have arrived at a node, with their senders.
#[derive(Default)]
pub(crate) struct Inbox {
    pub messages: Vec<(NodeId, Message)>,
    pub session_messages: Vec<(NodeId, SessionMessage)>,
}

/// One direction between two nodes, with the sums of its active faults.
#[derive(Clone, Default)]
struct Link {
    cut_count: i32,
    copy_stall_count: i32,
    backlog: Step,
    delay: Step,
    message_loss_percent: u32,
    packet_loss_percent: u32,
    /// When the last lost packet of each [`Stream`] is retransmitted.
    blocked_until: [Step; 2],
}

#[derive(Clone, Copy)]
enum Stream {
    Replication,
    Session,
}

/// The messages that arrive in each of the next steps.
struct DelayQueue<M>(VecDeque<Vec<Envelope<M>>>);

type Filter = Box<dyn Fn(&Envelope) -> bool>;

pub(crate) struct Network {
    pub conditions: NetworkConditions,
    pub inboxes: Vec<Inbox>,
    queue: DelayQueue<Message>,
    session_queue: DelayQueue<SessionMessage>,
    /// By sender and then recipient.
    links: Vec<Vec<Link>>,
    hold_filters: Vec<Filter>,
    held_messages: Vec<Envelope>,
    now: Step,
}

impl Network {
    pub fn new(node_count: usize) -> Network {
        Network {
            conditions: NetworkConditions::default(),
            inboxes: (0..node_count).map(|_| Inbox::default()).collect(),
            queue: DelayQueue(VecDeque::new()),
            session_queue: DelayQueue(VecDeque::new()),
            links: vec![vec![Link::default(); node_count]; node_count],
            hold_filters: Vec::new(),
            held_messages: Vec::new(),
            now: 0,
        }
    }

    pub fn send(&mut self, envelope: Envelope, random: &mut SmallRng) {
        if self.hold_filters.iter().any(|is_held| is_held(&envelope)) {
            return self.held_messages.push(envelope);
        }
        let link = &mut self.links[envelope.sender.0 as usize][envelope.recipient.0 as usize];
        let is_copy =
            matches!(envelope.message, Message::Transfer(TransferMessage::PageService(_)));
        if link.cut_count > 0
            || (is_copy && link.copy_stall_count > 0)
            || draw_loss(link.message_loss_percent, random)
        {
            return;
        }
        let link_delay =
            link.draw_delay(link.packet_loss_percent, Stream::Replication, self.now, random)
                + if matches!(envelope.message, Message::Log(_)) { link.backlog } else { 0 };
        if random.random_bool(self.conditions.loss_probability) {
            return;
        }
        if random.random_bool(self.conditions.duplication_probability) {
            self.enqueue(envelope.clone(), random.random_range(0..MAX_DELAY));
        }
        let is_late = random.random_bool(self.conditions.delay_probability);
        let max_delay = if is_late { MAX_DELAY } else { self.conditions.jitter };
        self.enqueue(envelope, link_delay + random.random_range(0..=max_delay));
    }

    /// Only the faults of its link apply to a session message, and not `conditions`.
    pub fn send_session_message(
        &mut self,
        envelope: Envelope<SessionMessage>,
        random: &mut SmallRng,
    ) {
        let link = &mut self.links[envelope.sender.0 as usize][envelope.recipient.0 as usize];
        if link.cut_count == 0 {
            let loss_percent = link.packet_loss_percent + link.message_loss_percent;
            let delay = link.draw_delay(loss_percent, Stream::Session, self.now, random);
            self.session_queue.push(envelope, delay);
        }
    }

    /// Advances by one step, and moves the messages that arrive in it to `inboxes`.
    pub fn run_step(&mut self) {
        self.now += 1;
        self.queue.deliver_arrivals(&mut self.inboxes, |inbox| &mut inbox.messages);
        self.session_queue.deliver_arrivals(&mut self.inboxes, |inbox| &mut inbox.session_messages);
    }

    pub fn is_cut(&self, sender: NodeId, recipient: NodeId) -> bool {
        self.links[sender.0 as usize][recipient.0 as usize].cut_count > 0
    }

    /// Starts a fault if `sign` is 1, and ends it if `sign` is -1. No `impairment` means a cut.
    pub fn change_links(
        &mut self,
        senders: &[NodeId],
        recipients: &[NodeId],
        impairment: Option<Impairment>,
        sign: i32,
    ) {
        for sender in senders {
            for recipient in recipients {
                self.links[sender.0 as usize][recipient.0 as usize].change_fault(impairment, sign);
            }
        }
    }

    pub fn hold_messages(&mut self, is_held: Filter) {
        self.hold_filters.push(is_held);
    }

    /// Stops holding messages, and returns those held so far.
    pub fn take_held_messages(&mut self) -> Vec<Envelope> {
        self.hold_filters.clear();
        std::mem::take(&mut self.held_messages)
    }

    pub fn enqueue(&mut self, envelope: Envelope, delay: Step) {
        self.queue.push(envelope, delay);
    }
}

fn draw_loss(percent: u32, random: &mut SmallRng) -> bool {
    percent > 0 && random.random_range(0..100) < percent
}

impl Link {
    /// Messages that queue behind a lost packet travel with its retransmission.
    fn draw_delay(
        &mut self,
        loss_percent: u32,
        stream: Stream,
        now: Step,
        random: &mut SmallRng,
    ) -> Step {
        let blocked_until = &mut self.blocked_until[stream as usize];
        if *blocked_until < now {
            let timeouts = (0..4).map(|loss_count| RETRANSMISSION_TIMEOUT << loss_count);
            *blocked_until =
                now + timeouts.take_while(|_| draw_loss(loss_percent, random)).sum::<Step>();
        }
        *blocked_until - now + self.delay
    }

    fn change_fault(&mut self, impairment: Option<Impairment>, sign: i32) {
        let add_percent = |sum: &mut u32, percent: u32| {
            *sum = sum.strict_add_signed(sign * percent.cast_signed())
        };
        let add_delay = |sum: &mut Step, delay: Step| {
            *sum = sum.strict_add_signed(i64::from(sign) * delay.cast_signed())
        };
        match impairment {
            None => self.cut_count += sign,
            Some(Impairment::StalledPageCopies) => self.copy_stall_count += sign,
            Some(Impairment::Delay(delay)) => add_delay(&mut self.delay, delay),
            Some(Impairment::Backlog(delay)) => add_delay(&mut self.backlog, delay),
            Some(Impairment::MessageLoss { percent }) => {
                add_percent(&mut self.message_loss_percent, percent)
            }
            Some(Impairment::PacketLoss { percent }) => {
                add_percent(&mut self.packet_loss_percent, percent)
            }
        }
    }
}

impl<M> DelayQueue<M> {
    fn push(&mut self, envelope: Envelope<M>, delay: Step) {
        self.0.resize_with(self.0.len().max(delay as usize + 1), Vec::new);
        self.0[delay as usize].push(envelope);
    }

    fn deliver_arrivals(
        &mut self,
        inboxes: &mut [Inbox],
        select_messages: fn(&mut Inbox) -> &mut Vec<(NodeId, M)>,
    ) {
        for Envelope { sender, recipient, message } in self.0.pop_front().unwrap_or_default() {
            let messages = select_messages(&mut inboxes[recipient.0 as usize]);
            if messages.len() < MAX_INBOX_LENGTH {
                messages.push((sender, message));
            }
        }
    }
}
