//! Dates the log across a stop of the whole cell, during which no node takes samples.
//!
//! Each flush of a log node stores its time. A replica's log has thus ended where the node finds it
//! at its start, from the last flush of the previous process until the first change in this one.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use celldb_protocol::archive::{DowntimeSample, LogEnd};
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::Member;
use celldb_protocol::map_service::ReplicaStatus;
use celldb_protocol::{GroupId, NodeId};
use celldb_transport::{Channel, Network};
use jiff::Timestamp;
use tokio::time::sleep;

use super::clock::read_local_clock;
use super::commit_samples::request_replicas;
use super::timeline::{MIN_REPLICA_COUNT, Observation, get_log_end};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What a log node has found on its disk, before it has handled any message.
pub struct LoadedLog {
    /// By the node's own clock. Earlier releases have stored none.
    pub flush_unix_time: Option<Duration>,
    pub replicas: Vec<ReplicaStatus>,
}

pub(super) struct DowntimeTracker {
    flush_unix_time: Duration,
    /// The loaded end of each log, and the last instant at which that is known to have been its end.
    log_ends: RefCell<BTreeMap<GroupId, (LogEnd, Instant)>>,
}

/// The log of one replica has ended at `log_end` from `first_time` to `last_time`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Downtime {
    pub first_time: Timestamp,
    pub last_time: Timestamp,
    /// Both times may be this much later than the true ones.
    pub reply_delay: Duration,
    pub log_end: LogEnd,
}

impl DowntimeTracker {
    /// Call it before the node handles any message.
    pub fn new(LoadedLog { flush_unix_time, replicas }: LoadedLog) -> Self {
        let replicas =
            replicas.iter().filter(|replica| flush_unix_time.is_some() && is_intact(replica));
        let log_ends =
            replicas.map(|replica| (replica.group, (get_log_end(replica), Instant::now())));
        Self {
            flush_unix_time: flush_unix_time.unwrap_or_default(),
            log_ends: RefCell::new(log_ends.collect()),
        }
    }

    /// Extends each replica's downtime until its log changes or it serves an owner, because the
    /// other nodes may start much later.
    pub async fn extend_downtimes(&self, network: &Network, node: NodeId) {
        let mut groups = Vec::from_iter(self.log_ends.borrow().keys().copied());
        let mut channel = network.open_client_channel(Channel::Map);
        while !groups.is_empty() {
            sleep(POLL_INTERVAL).await;
            let request_time = Instant::now();
            let Some(replicas) = request_replicas(&mut channel, node).await else {
                // A late reply must not answer the next request.
                channel = network.open_client_channel(Channel::Map);
                continue;
            };
            groups.retain(|&group| {
                let replica = replicas.iter().find(|replica| replica.group == group);
                replica.is_some_and(|replica| self.extend_downtime(replica, request_time))
            });
        }
    }

    /// Returns whether the downtime of `replica` may continue after `request_time`.
    fn extend_downtime(&self, replica: &ReplicaStatus, request_time: Instant) -> bool {
        let mut log_ends = self.log_ends.borrow_mut();
        let Some((log_end, last_instant)) =
            log_ends.get_mut(&replica.group).filter(|_| is_intact(replica))
        else {
            log_ends.remove(&replica.group);
            return false;
        };
        if get_position(get_log_end(replica)) != get_position(*log_end) {
            return false;
        }
        *last_instant = request_time;
        !(replica.state == ReplicaState::Voting && replica.is_owner_live)
    }

    pub fn find_sample(&self, group: GroupId) -> Option<DowntimeSample> {
        let &(log_end, last_instant) = self.log_ends.borrow().get(&group)?;
        let max_age = read_local_clock().checked_sub(self.flush_unix_time)?;
        Some(DowntimeSample { max_age, min_age: last_instant.elapsed(), log_end })
    }
}

fn is_intact(replica: &ReplicaStatus) -> bool {
    matches!(replica.state, ReplicaState::Recovering | ReplicaState::Voting)
}

fn get_position(log_end: LogEnd) -> impl Ord {
    (log_end.marker_lsn, log_end.tail_lsn)
}

/// Returns an observation for each start and end of a downtime that enough of `members` share.
pub(super) fn merge_downtimes(
    downtimes: &BTreeMap<NodeId, Downtime>,
    members: &[Member],
) -> Vec<Observation> {
    let downtimes = Vec::from_iter(members.iter().filter_map(|member| downtimes.get(&member.node)));
    let times = downtimes.iter().flat_map(|downtime| [downtime.first_time, downtime.last_time]);
    let observe_time = |time| {
        let covering = downtimes
            .iter()
            .filter(|downtime| (downtime.first_time..=downtime.last_time).contains(&time));
        let proven_time =
            covering.clone().map(|downtime| downtime.last_time - downtime.reply_delay).min()?;
        let log_end = select_log_end(covering.map(|downtime| downtime.log_end), members.len())?;
        Some(Observation { start_time: proven_time.min(time), end_time: time, log_end })
    };
    times.filter_map(observe_time).collect()
}

/// Returns an end that includes every acknowledged commit even if one of `ends` is from a disk that
/// was rolled back. Three replicas must have reached it, since one zone's clocks may have jumped.
fn select_log_end(ends: impl Iterator<Item = LogEnd>, member_count: usize) -> Option<LogEnd> {
    let mut ends = Vec::from_iter(ends);
    ends.sort_by_key(|&end| Reverse(get_position(end)));
    let attested_end = *ends.get(MIN_REPLICA_COUNT - 1)?;
    let ahead_count = ends.partition_point(|&end| get_position(end) > get_position(attested_end));
    // That disk and the members without a report may have been ahead too. A write quorum is a majority.
    let max_ahead_count = ahead_count + 1 + (member_count - ends.len());
    (max_ahead_count <= member_count / 2).then_some(attested_end)
}

#[cfg(test)]
mod tests {
    use celldb_protocol::{Lsn, ZoneId};

    use super::*;

    fn build_log_end(marker_lsn: u64, tail_lsn: u64) -> LogEnd {
        LogEnd { marker_lsn: Lsn(marker_lsn), commit_lsn: Lsn(marker_lsn), tail_lsn: Lsn(tail_lsn) }
    }

    #[test]
    fn selects_end_that_three_have_reached_and_no_write_quorum_has_passed() {
        for (tail_lsns, expected) in [
            (&[9, 8, 7, 6, 5, 4][..], Some(7)),
            (&[9, 8, 8, 6, 5], Some(8)),
            (&[9, 8, 7, 6, 5], None),
            (&[8, 8, 8, 5], Some(8)),
            (&[9, 8, 8, 8], None),
            (&[8, 8, 8], None),
        ] {
            let end = select_log_end(tail_lsns.iter().map(|&lsn| build_log_end(1, lsn)), 6);
            assert_eq!(end.map(|end| end.tail_lsn.0), expected, "{tail_lsns:?}");
        }
        let ends = [(1, 9), (1, 9), (5, 6), (5, 6), (5, 7), (5, 7)];
        let ends = ends.into_iter().map(|(marker_lsn, lsn)| build_log_end(marker_lsn, lsn));
        assert_eq!(select_log_end(ends, 6), Some(build_log_end(5, 6)));
    }

    #[test]
    fn observes_only_times_that_enough_members_share() {
        let members = Vec::from_iter((0..6).map(|id| Member {
            node: NodeId(id),
            zone: ZoneId(0),
            keeps_pages: true,
        }));
        // Nodes 0 and 1 have clocks that have jumped, and node 6 is no member.
        let seconds = [(1, 99), (2, 98), (10, 50), (11, 51), (12, 52), (13, 53), (0, 100)];
        let downtimes = (0..).map(NodeId).zip(seconds).map(|(node, (first, last))| {
            let [first_time, last_time] =
                [first, last].map(|second| Timestamp::from_second(second).unwrap());
            let log_end = build_log_end(1, if node.0 < 2 { 20 } else { 8 });
            (node, Downtime { first_time, last_time, reply_delay: Duration::ZERO, log_end })
        });
        let observations = merge_downtimes(&downtimes.collect(), &members);
        let observations =
            observations.iter().map(|item| (item.end_time.as_second(), item.log_end.tail_lsn.0));
        assert_eq!(Vec::from_iter(observations), [(50, 8), (13, 8)]);
    }

    #[test]
    fn excludes_reply_delay_from_covered_time() {
        let build_member = |id| Member { node: NodeId(id), zone: ZoneId(0), keeps_pages: true };
        let members = Vec::from_iter((0..6).map(build_member));
        let [first_time, last_time] =
            [10, 50].map(|second| Timestamp::from_second(second).unwrap());
        let (reply_delay, log_end) = (Duration::from_secs(1), build_log_end(1, 8));
        let downtime = Downtime { first_time, last_time, reply_delay, log_end };
        let downtimes = members.iter().map(|member| (member.node, downtime)).collect();
        let observations = merge_downtimes(&downtimes, &members).into_iter();
        let seconds =
            observations.map(|item| (item.start_time.as_second(), item.end_time.as_second()));
        assert_eq!(seconds.max(), Some((49, 50)));
    }
}
