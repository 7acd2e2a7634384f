//! Notes the end of each group's log at intervals, so that a writer can tell after an outage when the
//! commits that it missed were made. Records carry no time.
//!
//! The sampler is an ordinary client of its own node's status, and keeps its samples in memory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, Instant};

use celldb_event_loop::compute_delay;
use celldb_protocol::archive::{CommitSample, LogEnd, MIN_SAMPLE_INTERVAL};
use celldb_protocol::map_service::{MapMessage, ReplicaStatus};
use celldb_protocol::{GroupId, NodeId};
use celldb_transport::{Channel, Event, Network, Receiver, Sender};
use tokio::time::{sleep, timeout};
use tracing::info;

use super::cell_view::CellObserver;
use super::clock::read_local_clock;
use super::membership::ConfirmationTime;
use super::timeline::get_log_end;

/// 10 MiB. With the default settings, these are the samples of about eight hours.
const MAX_LSN_COUNT: usize = 1 << 18;
/// A sample that has taken longer dates little, so the next one starts at once.
const MAX_STATUS_DELAY: Duration = Duration::from_millis(500);
/// Until then a request keeps its connection, whose handshake can exceed `MAX_STATUS_DELAY`.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// The instants of the request and of the reply, and the ends in that reply.
type Entry = (Range<Instant>, Vec<(GroupId, LogEnd, ConfirmationTime)>);

#[derive(Default)]
pub(super) struct CommitSampler {
    /// Oldest first. No entry has an empty list.
    entries: RefCell<VecDeque<Entry>>,
}

impl CommitSampler {
    pub async fn take_samples(
        &self,
        network: &Network,
        node: NodeId,
        observer: &CellObserver,
        interval: Duration,
    ) -> Infallible {
        let (mut lsn_count, mut channel) = (0, network.open_client_channel(Channel::Map));
        let mut delay = Duration::ZERO;
        loop {
            sleep(delay).await;
            let start_time = Instant::now();
            let replicas = request_replicas(&mut channel, node).await;
            let reply_time = Instant::now();
            delay = compute_sample_delay(interval.max(MIN_SAMPLE_INTERVAL));
            let Some(replicas) = replicas else {
                // A late reply must not answer the next request.
                channel = network.open_client_channel(Channel::Map);
                continue;
            };
            let log_ends = Vec::from_iter(replicas.iter().filter_map(|replica| {
                let time = observer.membership.borrow().find_confirmation_time(replica)?;
                Some((replica.group, get_log_end(replica), time))
            }));
            if log_ends.is_empty() {
                continue;
            }
            if reply_time > start_time + MAX_STATUS_DELAY {
                delay = Duration::ZERO;
            }
            let mut entries = self.entries.borrow_mut();
            if entries.is_empty() {
                info!("took the first sample of the logs");
            }
            lsn_count += log_ends.len();
            entries.push_back((start_time..reply_time, log_ends));
            while lsn_count > MAX_LSN_COUNT
                && let Some((_, oldest_lsns)) = entries.pop_front()
            {
                lsn_count -= oldest_lsns.len();
            }
        }
    }

    pub fn list_samples(&self, group: GroupId, max_age: Duration) -> Vec<CommitSample> {
        let entries = self.entries.borrow();
        let samples = entries.iter().rev().filter_map(|(times, log_ends)| {
            let (_, log_end, confirmation_time) =
                log_ends.iter().find(|(other, ..)| *other == group)?;
            Some(CommitSample {
                age: times.end.elapsed(),
                duration: times.end - times.start.min(confirmation_time.get()),
                log_end: *log_end,
            })
        });
        samples.take_while(|sample| sample.age <= max_age).collect()
    }
}

/// Samples are taken at multiples of `interval` since 1970, so that those of all nodes coincide.
fn compute_sample_delay(interval: Duration) -> Duration {
    compute_delay(read_local_clock(), interval, Duration::ZERO)
}

/// Returns `None` if `node` has disconnected or has not replied within `STATUS_TIMEOUT`.
pub(super) async fn request_replicas(
    (sender, receiver): &mut (Sender<MapMessage>, Receiver<MapMessage>),
    node: NodeId,
) -> Option<Vec<ReplicaStatus>> {
    sender.send(node, &MapMessage::GetStatus);
    match timeout(STATUS_TIMEOUT, receiver.recv()).await {
        Ok(Event::Message(_, MapMessage::Status(status))) => Some(status.replicas),
        _ => None,
    }
}
