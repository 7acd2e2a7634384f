//! Notes each group's commit LSN at intervals, so that a writer can tell after an outage when the
//! commits that it missed were made. Records carry no time.
//!
//! The sampler is an ordinary client of its own node's status, and keeps its samples in memory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use celldb_event_loop::compute_delay;
use celldb_protocol::archive::{CommitSample, MIN_SAMPLE_INTERVAL};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::{GroupId, Lsn, NodeId};
use celldb_transport::{Channel, Network};
use tokio::time::sleep;

/// 4 MiB. With the default settings, these are the samples of about eight hours.
const MAX_LSN_COUNT: usize = 1 << 18;
/// A later reply would make the sample look newer than it is.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

type Entry = (Instant, Vec<(GroupId, Lsn)>);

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
        interval: Duration,
    ) -> Infallible {
        let mut lsn_count = 0;
        loop {
            sleep(compute_sample_delay(interval.max(MIN_SAMPLE_INTERVAL))).await;
            let Some(commit_lsns) = read_commit_lsns(network, node).await else { continue };
            let mut entries = self.entries.borrow_mut();
            lsn_count += commit_lsns.len();
            entries.push_back((Instant::now(), commit_lsns));
            while lsn_count > MAX_LSN_COUNT
                && let Some((_, oldest_lsns)) = entries.pop_front()
            {
                lsn_count -= oldest_lsns.len();
            }
        }
    }

    pub fn list_samples(&self, group: GroupId, max_age: Duration) -> Vec<CommitSample> {
        let entries = self.entries.borrow();
        let samples = entries.iter().rev().filter_map(|(time, commit_lsns)| {
            let &(_, commit_lsn) = commit_lsns.iter().find(|(other, _)| *other == group)?;
            Some(CommitSample { age: time.elapsed(), commit_lsn })
        });
        samples.take_while(|sample| sample.age <= max_age).collect()
    }
}

/// Samples are taken at multiples of `interval` since 1970, so that those of all nodes coincide.
fn compute_sample_delay(interval: Duration) -> Duration {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    compute_delay(unix_time, interval, Duration::ZERO)
}

/// Returns `None` if the reply is late or no group has a live owner.
async fn read_commit_lsns(network: &Network, node: NodeId) -> Option<Vec<(GroupId, Lsn)>> {
    let start_time = Instant::now();
    let reply = network.send_request(node, Channel::Map, &MapMessage::GetStatus, STATUS_TIMEOUT);
    let Ok(MapMessage::Status(status)) = reply.await else { return None };
    let replicas = status.replicas.iter().filter(|replica| replica.is_owner_live);
    let lsns: Vec<_> = replicas.map(|replica| (replica.group, replica.commit_lsn)).collect();
    // After a pause of the process, a queued reply can win against the expired timeout.
    (!lsns.is_empty() && start_time.elapsed() <= STATUS_TIMEOUT).then_some(lsns)
}
