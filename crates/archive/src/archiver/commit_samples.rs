//! Notes the end of each group's log at intervals, so that a writer can tell after an outage when the
//! commits that it missed were made. Records carry no time.
//!
//! The sampler is an ordinary client of its own node's status, and keeps its samples in memory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use celldb_event_loop::compute_delay;
use celldb_protocol::archive::{CommitSample, LogEnd, MIN_SAMPLE_INTERVAL};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_transport::{Channel, Event, Network, Receiver, Sender};
use tokio::time::{sleep, timeout};

use super::cell_view::CellObserver;
use super::clock::read_local_clock;
use super::timeline::find_log_end;

/// 8 MiB. With the default settings, these are the samples of about eight hours.
const MAX_LSN_COUNT: usize = 1 << 18;
/// A later reply would make the sample look newer than it is.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

type Entry = (Instant, Vec<(GroupId, LogEnd)>);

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
        loop {
            sleep(compute_sample_delay(interval.max(MIN_SAMPLE_INTERVAL))).await;
            let Some(view) = observer.get_view() else { continue };
            let Some(log_ends) = read_log_ends(&mut channel, node, &view.map).await else {
                // A late reply must not answer the next request.
                channel = network.open_client_channel(Channel::Map);
                continue;
            };
            let mut entries = self.entries.borrow_mut();
            lsn_count += log_ends.len();
            entries.push_back((Instant::now(), log_ends));
            while lsn_count > MAX_LSN_COUNT
                && let Some((_, oldest_lsns)) = entries.pop_front()
            {
                lsn_count -= oldest_lsns.len();
            }
        }
    }

    pub fn list_samples(&self, group: GroupId, max_age: Duration) -> Vec<CommitSample> {
        let entries = self.entries.borrow();
        let samples = entries.iter().rev().filter_map(|(time, log_ends)| {
            let &(_, log_end) = log_ends.iter().find(|(other, _)| *other == group)?;
            Some(CommitSample { age: time.elapsed(), log_end })
        });
        samples.take_while(|sample| sample.age <= max_age).collect()
    }
}

/// Samples are taken at multiples of `interval` since 1970, so that those of all nodes coincide.
fn compute_sample_delay(interval: Duration) -> Duration {
    compute_delay(read_local_clock(), interval, Duration::ZERO)
}

/// Returns `None` if the reply is late or the node votes in no group.
async fn read_log_ends(
    (sender, receiver): &mut (Sender<MapMessage>, Receiver<MapMessage>),
    node: NodeId,
    map: &CellMap,
) -> Option<Vec<(GroupId, LogEnd)>> {
    let start_time = Instant::now();
    sender.send(node, &MapMessage::GetStatus);
    let reply = timeout(STATUS_TIMEOUT, receiver.recv()).await;
    let Ok(Event::Message(_, MapMessage::Status(status))) = reply else { return None };
    let replicas = status.replicas.iter();
    let log_ends: Vec<_> = replicas
        .filter_map(|replica| Some((replica.group, find_log_end(map, node, replica)?)))
        .collect();
    // After a pause of the process, a queued reply can win against the expired timeout.
    (!log_ends.is_empty() && start_time.elapsed() <= STATUS_TIMEOUT).then_some(log_ends)
}
