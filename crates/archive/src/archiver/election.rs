//! Decides when this node starts to archive a group.
//!
//! A writer announces its groups only while its heads reach the store. When the announcements stop,
//! for whatever reason, the group's members try in turn. Two may try at once, and one is fenced.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::map::Member;
use celldb_protocol::{GroupId, NodeId};
use jiff::Timestamp;
use tokio::time::Instant;

pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// The silence after which the first candidate tries.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Each further candidate waits this much longer.
const CANDIDATE_DELAY: Duration = Duration::from_millis(250);
/// The first candidate takes its group back once it has run this long without losing it.
const REBALANCE_DELAY: Duration = Duration::from_mins(5);

pub(super) struct Election {
    pub node: NodeId,
    start_time: Instant,
    announcements: BTreeMap<GroupId, Announcement>,
    /// When this node's writer of each group last ended.
    exit_times: BTreeMap<GroupId, Instant>,
}

struct Announcement {
    arrival_time: Instant,
    complete_time: Timestamp,
}

impl Election {
    pub fn new(node: NodeId, now: Instant) -> Self {
        Self { node, start_time: now, announcements: BTreeMap::new(), exit_times: BTreeMap::new() }
    }

    /// `times` is the content of `ArchiveMessage::Progress`.
    pub fn record_progress(&mut self, times: &[(GroupId, i64)], now: Instant) {
        for &(group, milliseconds) in times {
            let complete_time = Timestamp::from_millisecond(milliseconds).unwrap_or_default();
            self.announcements.insert(group, Announcement { arrival_time: now, complete_time });
        }
    }

    pub fn forget_progress(&mut self) {
        self.announcements.clear();
    }

    /// Called while the node cannot archive, so that not all members try at once when that ends.
    pub fn restart_timers(&mut self, now: Instant) {
        self.start_time = now;
        self.exit_times.clear();
    }

    pub fn record_exit(&mut self, group: GroupId, now: Instant) {
        self.exit_times.insert(group, now);
    }

    /// Returns the time up to which the last announcement said that `group` is archived.
    pub fn get_complete_time(&self, group: GroupId) -> Option<Timestamp> {
        self.announcements.get(&group).map(|announcement| announcement.complete_time)
    }

    /// Returns whether this node, which does not archive `group`, should start to.
    pub fn is_elected(&self, group: GroupId, members: &[Member], now: Instant) -> bool {
        let Some(index) = members.iter().position(|member| member.node == self.node) else {
            return false;
        };
        let rank = (index + usize::from(group.0)) % members.len();
        let exit_time = self.exit_times.get(&group).copied().unwrap_or(self.start_time);
        let announcement = self.announcements.get(&group);
        let last_event_time =
            announcement.map_or(exit_time, |last| exit_time.max(last.arrival_time));
        now >= last_event_time + SILENCE_TIMEOUT + CANDIDATE_DELAY * rank as u32
            || (rank == 0 && now >= exit_time + REBALANCE_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::ZoneId;

    use super::*;

    const GROUP: GroupId = GroupId(6);

    fn is_elected(election: &Election, now: Instant) -> bool {
        let build_member =
            |node| Member { node: NodeId(node), zone: ZoneId(0), keeps_pages: false };
        election.is_elected(GROUP, &[0, 1, 2, 3, 4, 5].map(build_member), now)
    }

    #[test]
    fn members_try_in_turn_after_silence() {
        let start_time = Instant::now();
        let list_elected = |silence| -> Vec<_> {
            let nodes = (0..9).filter(|&node| {
                let mut election = Election::new(NodeId(node), start_time);
                election.record_progress(&[(GROUP, 0)], start_time + SILENCE_TIMEOUT);
                is_elected(&election, start_time + SILENCE_TIMEOUT + silence)
            });
            nodes.collect()
        };
        assert!(list_elected(SILENCE_TIMEOUT / 2).is_empty());
        assert_eq!(list_elected(SILENCE_TIMEOUT + CANDIDATE_DELAY), [0, 1]);
        assert_eq!(list_elected(10 * SILENCE_TIMEOUT), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn only_first_candidate_takes_group_from_live_writer() {
        let (start_time, end_time) = (Instant::now(), Instant::now() + REBALANCE_DELAY);
        for node in 0..2 {
            let mut election = Election::new(NodeId(node), start_time);
            election.record_progress(&[(GROUP, 0)], end_time);
            assert_eq!(is_elected(&election, end_time), node == 0);
            election.record_exit(GROUP, start_time + REBALANCE_DELAY / 2);
            assert!(!is_elected(&election, end_time));
        }
    }
}
