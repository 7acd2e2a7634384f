//! Asks a group's replicas for their commit samples.
//!
//! After an outage all groups ask at once. They take turns on one connection per node, because the
//! handshakes of separate connections would delay the replies, and a delay shifts the samples' times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use celldb_protocol::archive::{ArchiveMessage, CommitSample, DowntimeSample};
use celldb_protocol::{GroupId, NodeId};
use celldb_transport::{Channel, Event, Network, Receiver, Sender};
use jiff::Timestamp;
use tokio::time::{Instant, timeout_at};

use super::clock::{ClockReading, MAX_CLOCK_ERROR};
use super::downtime::Downtime;
use super::timeline::{Observation, Samples};

/// A reply within it matches those of other nodes, so its request is not repeated.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(200);
/// A reply's delay extends its downtime by up to that much, so a later reply contributes only samples.
const MAX_DOWNTIME_DELAY: Duration = Duration::from_millis(1600);
/// A node that reaches a majority has confirmed its replica sets within this time before a sample.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(2);

pub(super) struct SampleClient {
    sender: Sender<ArchiveMessage>,
    receiver: Receiver<ArchiveMessage>,
    /// Of the unanswered requests. A reply does not identify its request, so a node has at most one.
    send_times: BTreeMap<NodeId, Instant>,
}

/// Collects the samples of `group` since `start_time`, and the downtimes of its replicas. Each time
/// is no earlier than the true one, except for the `start_time` of a sample.
pub(super) struct SampleQuery<'a> {
    client: &'a mut SampleClient,
    group: GroupId,
    start_time: Timestamp,
    clock: ClockReading,
    /// The `max_age` of each unanswered request that this query has sent.
    max_ages: BTreeMap<NodeId, Duration>,
    fastest_replies: BTreeMap<NodeId, Reply>,
}

struct Reply {
    delay: Duration,
    samples: Samples,
    downtime: Option<Downtime>,
    /// Whether the node's next successful poll may extend the time that `samples` cover.
    is_unconfirmed: bool,
}

impl SampleClient {
    pub fn new(network: &Network) -> Self {
        let (sender, receiver) = network.open_client_channel(Channel::Control);
        Self { sender, receiver, send_times: BTreeMap::new() }
    }

    pub fn start_query(
        &mut self,
        group: GroupId,
        start_time: Timestamp,
        clock: ClockReading,
    ) -> SampleQuery<'_> {
        let (max_ages, fastest_replies) = Default::default();
        SampleQuery { client: self, group, start_time, clock, max_ages, fastest_replies }
    }
}

impl SampleQuery<'_> {
    /// Waits for up to `MAX_PROMPT_DELAY` until each of `nodes` has replied promptly. A later call
    /// receives the replies that are still outstanding.
    pub async fn request_samples(&mut self, nodes: &BTreeSet<NodeId>) {
        let deadline = Instant::now() + MAX_PROMPT_DELAY;
        while !self.has_prompt_replies(nodes) && Instant::now() < deadline {
            // The transport drops a request while a `Disconnected` event of its node is queued.
            while let Some(event) = self.client.receiver.try_recv() {
                self.handle_event(event);
            }
            for &node in nodes {
                if !self.has_prompt_replies([&node]) {
                    self.send_request(node);
                }
            }
            if let Ok(event) = timeout_at(deadline, self.client.receiver.recv()).await {
                self.handle_event(event);
            }
        }
    }

    /// Requests the samples of `nodes` again, and receives replies for `MAX_PROMPT_DELAY`.
    pub async fn refresh_samples(&mut self, nodes: &BTreeSet<NodeId>) {
        let deadline = Instant::now() + MAX_PROMPT_DELAY;
        nodes.iter().for_each(|&node| self.send_request(node));
        while let Ok(event) = timeout_at(deadline, self.client.receiver.recv()).await {
            self.handle_event(event);
        }
    }

    /// Returns the nodes that have replied before they have confirmed their newest sample.
    pub fn list_unconfirmed_nodes(&self) -> BTreeSet<NodeId> {
        let replies = self.fastest_replies.iter().filter(|(_, reply)| reply.is_unconfirmed);
        replies.map(|(&node, _)| node).collect()
    }

    pub fn has_prompt_replies<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> bool {
        let mut replies = nodes.into_iter().map(|node| self.fastest_replies.get(node));
        replies.all(|reply| reply.is_some_and(|reply| reply.delay <= MAX_PROMPT_DELAY))
    }

    pub fn list_samples(&self) -> Samples {
        self.fastest_replies.values().flat_map(|reply| &reply.samples).copied().collect()
    }

    pub fn list_downtimes(&self) -> BTreeMap<NodeId, Downtime> {
        let replies = self.fastest_replies.iter();
        replies.filter_map(|(&node, reply)| Some((node, reply.downtime?))).collect()
    }

    fn send_request(&mut self, node: NodeId) {
        if self.client.send_times.contains_key(&node) {
            return;
        }
        let max_age = self.clock.get_current_time().duration_since(self.start_time);
        let (group, max_age) = (self.group, max_age.try_into().unwrap_or_default());
        self.max_ages.insert(node, max_age);
        self.client.send_times.insert(node, Instant::now());
        self.client.sender.send(node, &ArchiveMessage::GetCommitSamples { group, max_age });
    }

    fn handle_event(&mut self, event: Event<ArchiveMessage>) {
        let (Event::Message(node, _) | Event::Disconnected(node)) = event;
        let request = self.client.send_times.remove(&node).zip(self.max_ages.remove(&node));
        if let Some((send_time, max_age)) = request
            && let Event::Message(_, ArchiveMessage::CommitSamples(group, samples, downtime)) =
                event
            && group == self.group
        {
            let reply = self.convert_reply(node, send_time, max_age, samples, downtime);
            if self.fastest_replies.get(&node).is_none_or(|fastest| reply.should_replace(fastest)) {
                self.fastest_replies.insert(node, reply);
            }
        }
    }

    fn convert_reply(
        &self,
        node: NodeId,
        send_time: Instant,
        max_age: Duration,
        samples: Vec<CommitSample>,
        downtime: Option<DowntimeSample>,
    ) -> Reply {
        let (reply_time, delay) = (self.clock.get_current_time(), send_time.elapsed());
        let convert_age =
            |age: Duration| reply_time - Duration::from_millis(age.min(max_age).as_millis() as u64);
        let convert_sample = |CommitSample { age, duration, log_end }| {
            // The node has measured `age` at some time between the request and the reply.
            let end_time = convert_age(age);
            (node, Observation { start_time: end_time - delay - duration, end_time, log_end })
        };
        let newest_sample = samples.iter().min_by_key(|sample| sample.age);
        let is_unconfirmed =
            newest_sample.is_some_and(|sample| sample.duration > MAX_CONFIRMATION_AGE);
        let samples = samples.into_iter().map(convert_sample).collect();
        let downtime = downtime.filter(|_| delay <= MAX_DOWNTIME_DELAY);
        let downtime = downtime.filter(|downtime| downtime.min_age < max_age).map(
            |DowntimeSample { max_age: flush_age, min_age, log_end }| Downtime {
                // A flush before `start_time` dates no later record: its clock may have been slow.
                first_time: if flush_age > max_age + MAX_CLOCK_ERROR {
                    self.start_time
                } else {
                    convert_age(flush_age)
                },
                last_time: convert_age(min_age),
                reply_delay: delay,
                log_end,
            },
        );
        Reply { delay, samples, downtime, is_unconfirmed }
    }
}

impl Reply {
    /// A node that has restarted since `previous` has fewer samples.
    fn should_replace(&self, previous: &Self) -> bool {
        if previous.is_unconfirmed && previous.delay <= MAX_PROMPT_DELAY {
            self.delay <= MAX_PROMPT_DELAY && self.samples.len() >= previous.samples.len()
        } else {
            self.delay < previous.delay
        }
    }
}
