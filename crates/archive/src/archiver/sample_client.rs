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

use super::cell_view::Replicas;
use super::clock::{ClockReading, MAX_CLOCK_ERROR};
use super::downtime::Downtime;
use super::timeline::{MIN_REPLICA_COUNT, Observation, Samples};

/// The timeout of the first attempt. A reply within it matches those of other nodes.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(200);
/// An outage without samples can never be restored by time. Each attempt doubles the timeout.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// The same while fewer replicas than a read quorum have replied at all.
const MAX_UNANSWERED_ATTEMPT_COUNT: u32 = 6;
/// A reply's delay extends its downtime by up to that much, so a later reply contributes only samples.
const MAX_DOWNTIME_DELAY: Duration = MAX_PROMPT_DELAY.saturating_mul(1 << (MAX_ATTEMPT_COUNT - 1));

pub(super) struct SampleClient(Sender<ArchiveMessage>, Receiver<ArchiveMessage>);

struct Reply {
    delay: Duration,
    samples: Samples,
    downtime: Option<Downtime>,
}

impl SampleClient {
    pub fn new(network: &Network) -> Self {
        let (sender, receiver) = network.open_client_channel(Channel::Control);
        Self(sender, receiver)
    }

    /// Returns the samples that `replicas` have taken since `start_time`, and their downtimes. Each
    /// time is no earlier than the true one, except for the `start_time` of a sample.
    pub async fn collect_samples(
        &mut self,
        group: GroupId,
        replicas: &Replicas,
        start_time: Timestamp,
        clock: ClockReading,
    ) -> (Samples, BTreeMap<NodeId, Downtime>) {
        let mut fastest_replies = BTreeMap::<NodeId, Reply>::new();
        for attempt in 0..MAX_UNANSWERED_ATTEMPT_COUNT {
            if attempt >= MAX_ATTEMPT_COUNT && fastest_replies.len() >= MIN_REPLICA_COUNT {
                break;
            }
            let nodes = replicas.iter().map(|&(node, _)| node).collect();
            let time_limit = MAX_PROMPT_DELAY * (1 << attempt);
            for (node, reply) in
                self.request_samples(group, nodes, start_time, clock, time_limit).await
            {
                if fastest_replies.get(&node).is_none_or(|fastest| reply.delay < fastest.delay) {
                    fastest_replies.insert(node, reply);
                }
            }
            let replies = || fastest_replies.values();
            let prompt_count = replies().filter(|reply| reply.delay <= MAX_PROMPT_DELAY).count();
            // A downtime may need every replica.
            let lacks_downtime =
                replies().len() < replicas.len() && replies().any(|reply| reply.downtime.is_some());
            if prompt_count > MIN_REPLICA_COUNT && !lacks_downtime {
                break;
            }
        }
        let replies = fastest_replies.iter();
        let downtimes =
            replies.filter_map(|(&node, reply)| Some((node, reply.downtime?))).collect();
        (fastest_replies.into_values().flat_map(|reply| reply.samples).collect(), downtimes)
    }

    async fn request_samples(
        &mut self,
        group: GroupId,
        mut nodes: BTreeSet<NodeId>,
        start_time: Timestamp,
        clock: ClockReading,
        time_limit: Duration,
    ) -> Vec<(NodeId, Reply)> {
        let (Self(sender, receiver), mut replies) = (self, Vec::new());
        while receiver.try_recv().is_some() {}
        let max_age =
            clock.get_current_time().duration_since(start_time).try_into().unwrap_or_default();
        let (request, send_time) =
            (ArchiveMessage::GetCommitSamples { group, max_age }, Instant::now());
        nodes.iter().for_each(|&node| sender.send(node, &request));
        while !nodes.is_empty()
            && let Ok(event) = timeout_at(send_time + time_limit, receiver.recv()).await
        {
            match event {
                Event::Message(
                    node,
                    ArchiveMessage::CommitSamples(reply_group, samples, downtime),
                ) if reply_group == group && nodes.remove(&node) => {
                    let (reply_time, delay) = (clock.get_current_time(), send_time.elapsed());
                    let convert_age = |age: Duration| {
                        reply_time - Duration::from_millis(age.min(max_age).as_millis() as u64)
                    };
                    let convert_sample = |CommitSample { age, log_end }| {
                        // The node has measured `age` at some time between the request and the reply.
                        let end_time = convert_age(age);
                        (node, Observation { start_time: end_time - delay, end_time, log_end })
                    };
                    let samples = samples.into_iter().map(convert_sample).collect();
                    let downtime = downtime.filter(|_| delay <= MAX_DOWNTIME_DELAY);
                    let downtime = downtime.filter(|downtime| downtime.min_age < max_age).map(
                        |DowntimeSample { max_age: flush_age, min_age, log_end }| Downtime {
                            // A flush before `start_time` dates no later record: its clock may have been slow.
                            first_time: if flush_age > max_age + MAX_CLOCK_ERROR {
                                start_time
                            } else {
                                convert_age(flush_age)
                            },
                            last_time: convert_age(min_age),
                            log_end,
                        },
                    );
                    replies.push((node, Reply { delay, samples, downtime }));
                }
                Event::Message(..) => {}
                Event::Disconnected(node) => drop(nodes.remove(&node)),
            }
        }
        replies
    }
}
