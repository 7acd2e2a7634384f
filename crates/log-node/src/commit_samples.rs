//! Notes each group's commit LSN at intervals, so that an archiver that was down can tell when the
//! commits that it missed were made. Records carry no time.
//!
//! The sampler is an ordinary client of its own node's status, and keeps its samples in memory.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use celldb_event_loop::compute_delay;
use celldb_protocol::archive::{ArchiveMessage, CommitSample, MIN_SAMPLE_INTERVAL};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::{GroupId, Lsn, NodeId};
use celldb_transport::{Channel, Event, Network};
use tokio::time::sleep;

/// 4 MiB. With the default settings, these are the samples of about eight hours.
const MAX_LSN_COUNT: usize = 1 << 18;
/// A later reply would make the sample look newer than it is.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Samples {
    /// Oldest first. No entry has an empty list.
    entries: VecDeque<(Instant, Vec<(GroupId, Lsn)>)>,
    lsn_count: usize,
}

impl Samples {
    fn add_sample(&mut self, time: Instant, commit_lsns: Vec<(GroupId, Lsn)>) {
        self.lsn_count += commit_lsns.len();
        self.entries.push_back((time, commit_lsns));
        while self.lsn_count > MAX_LSN_COUNT
            && let Some((_, oldest_lsns)) = self.entries.pop_front()
        {
            self.lsn_count -= oldest_lsns.len();
        }
    }

    fn list_samples(&self, max_age: Duration) -> Vec<CommitSample> {
        let samples = self.entries.iter().rev().map(|(time, commit_lsns)| CommitSample {
            age: time.elapsed(),
            commit_lsns: commit_lsns.clone(),
        });
        samples.take_while(|sample| sample.age <= max_age).collect()
    }
}

pub(crate) async fn serve_commit_samples(network: Network, node: NodeId, interval: Duration) {
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    let (interval, mut samples) = (interval.max(MIN_SAMPLE_INTERVAL), Samples::default());
    loop {
        tokio::select! {
            () = sleep(compute_sample_delay(interval)) => {
                if let Some(commit_lsns) = read_commit_lsns(&network, node).await {
                    samples.add_sample(Instant::now(), commit_lsns);
                }
            }
            event = receiver.recv() => {
                if let Event::Message(peer, ArchiveMessage::GetCommitSamples { max_age }) = event {
                    sender.send(peer, &ArchiveMessage::CommitSamples(samples.list_samples(max_age)));
                }
            }
        }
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
