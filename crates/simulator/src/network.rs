//! A network that loses, delays, duplicates, reorders and holds messages.

use std::collections::VecDeque;

use celldb_protocol::NodeId;
use celldb_replication::Message;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::time::{SECOND, Step};

/// Long enough for a message to outlive an epoch or a restart.
const MAX_DELAY: Step = 3 * SECOND;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub sender: NodeId,
    pub recipient: NodeId,
    pub message: Message,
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

type Filter = Box<dyn Fn(&Envelope) -> bool>;

pub(crate) struct Network {
    pub conditions: NetworkConditions,
    /// The messages that arrive in each of the next steps.
    queues: VecDeque<Vec<Envelope>>,
    /// The number of active faults that cut each link, by sender and then recipient.
    cut_counts: Vec<Vec<i32>>,
    /// The delay that active faults add to each link, indexed like `cut_counts`.
    link_delays: Vec<Vec<Step>>,
    hold_filters: Vec<Filter>,
    held_messages: Vec<Envelope>,
}

impl Network {
    pub fn new(node_count: usize) -> Network {
        Network {
            conditions: NetworkConditions::default(),
            queues: VecDeque::new(),
            cut_counts: vec![vec![0; node_count]; node_count],
            link_delays: vec![vec![0; node_count]; node_count],
            hold_filters: Vec::new(),
            held_messages: Vec::new(),
        }
    }

    pub fn send(&mut self, envelope: Envelope, random: &mut SmallRng) {
        if self.hold_filters.iter().any(|is_held| is_held(&envelope)) {
            return self.held_messages.push(envelope);
        }
        if self.is_cut(envelope.sender, envelope.recipient)
            || random.random_bool(self.conditions.loss_probability)
        {
            return;
        }
        if random.random_bool(self.conditions.duplication_probability) {
            self.enqueue(envelope.clone(), random.random_range(0..MAX_DELAY));
        }
        let is_late = random.random_bool(self.conditions.delay_probability);
        let max_delay = if is_late { MAX_DELAY } else { self.conditions.jitter };
        let link_delay =
            self.link_delays[envelope.sender.0 as usize][envelope.recipient.0 as usize];
        self.enqueue(envelope, link_delay + random.random_range(0..=max_delay));
    }

    /// Advances by one step and returns the messages that arrive in it.
    pub fn take_arrivals(&mut self) -> Vec<Envelope> {
        self.queues.pop_front().unwrap_or_default()
    }

    pub fn is_cut(&self, sender: NodeId, recipient: NodeId) -> bool {
        self.cut_counts[sender.0 as usize][recipient.0 as usize] > 0
    }

    pub fn change_cut_counts(&mut self, senders: &[NodeId], recipients: &[NodeId], change: i32) {
        for sender in senders {
            for recipient in recipients {
                self.cut_counts[sender.0 as usize][recipient.0 as usize] += change;
            }
        }
    }

    /// Adds `change` to the delay between `nodes` and all others, in both directions.
    pub fn change_link_delays(&mut self, nodes: &[NodeId], change: i64) {
        for (delays, sender) in self.link_delays.iter_mut().zip((0..).map(NodeId)) {
            for (delay, recipient) in delays.iter_mut().zip((0..).map(NodeId)) {
                if nodes.contains(&sender) != nodes.contains(&recipient) {
                    *delay = delay.strict_add_signed(change);
                }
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
        self.queues.resize_with(self.queues.len().max(delay as usize + 1), Vec::new);
        self.queues[delay as usize].push(envelope);
    }
}
