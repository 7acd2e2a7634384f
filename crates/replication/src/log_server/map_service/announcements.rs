//! Delays a voluntary change of a group's members until the group's owner has no open transaction.
//!
//! These rules affect availability only. The change fences the owner, whether or not it is ready.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::Progress;
use celldb_protocol::log::{CHANGE_GRACE_PERIOD, CHANGE_HOLD_DURATION, LogBody};
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{CellMap, Epoch, GroupId};

use super::rebalancer::REBALANCE_INTERVAL_TICKS;
use crate::Outbox;
use crate::owner::HealthView;
use crate::time::{TICKS_PER_SECOND, Tick, count_ticks};

/// An announcement ends unless its change is requested again within this time.
const REQUEST_TIMEOUT_TICKS: Tick = REBALANCE_INTERVAL_TICKS + TICKS_PER_SECOND;
/// An announcement is sent for this long after a request. Only a rebalance requests less often.
const REPEAT_TIMEOUT_TICKS: Tick = TICKS_PER_SECOND / 2;
/// How long after [`CHANGE_GRACE_PERIOD`] a change starts without the owner's reply.
const REPLY_TIMEOUT_TICKS: Tick = 30 * TICKS_PER_SECOND;
/// How long a change waits for a claim. After a repair or a handoff, the owner serves before its
/// claim has reached this node.
const CLAIM_TIMEOUT_TICKS: Tick = 3 * TICKS_PER_SECOND;

#[derive(Clone, Copy, Debug)]
struct Announcement {
    generation: u32,
    /// The last epoch of `generation` that was claimed at a request.
    epoch: Option<Epoch>,
    started_at: Tick,
    requested_at: Tick,
    ready_at: Option<Tick>,
    /// Whether the last request was granted, so that the change may be on its way to the map.
    is_granted: bool,
}

#[derive(Debug, Default)]
pub(super) struct Announcements {
    groups: BTreeMap<GroupId, Announcement>,
    /// The generation of each group, and when that began or last had a serving owner.
    claim_times: BTreeMap<GroupId, (u32, Tick)>,
    now: Tick,
}

impl Announcements {
    /// Returns whether a change of `group` may start now. Otherwise it is announced to the owner.
    pub fn request_change(&mut self, group: GroupId, map: &CellMap, health: &HealthView) -> bool {
        let Some(placement) = map.groups.get(&group) else { return true };
        let (generation, now) = (placement.generation, self.now);
        let new = Announcement {
            generation,
            epoch: None,
            started_at: now,
            requested_at: now,
            ready_at: None,
            is_granted: false,
        };
        let announcement = self.groups.entry(group).or_insert(new);
        if announcement.generation != generation {
            *announcement = new;
        }
        let epoch = find_serving_epoch(group, placement, health);
        if epoch.is_some() && std::mem::replace(&mut announcement.epoch, epoch) != epoch {
            announcement.ready_at = None;
        }
        announcement.requested_at = now;
        let is_vacant = epoch.is_none()
            && self.claim_times.get(&group).is_none_or(|&(observed_generation, time)| {
                observed_generation == generation && now - time >= CLAIM_TIMEOUT_TICKS
            });
        let timeout = count_ticks(CHANGE_GRACE_PERIOD) + REPLY_TIMEOUT_TICKS;
        announcement.is_granted = is_vacant
            || announcement.ready_at.is_some()
            || now - announcement.started_at >= timeout;
        announcement.is_granted
    }

    pub fn is_announced(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group)
    }

    pub fn is_ready(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|announcement| announcement.ready_at.is_some())
    }

    pub fn record_readiness(&mut self, group: GroupId, epoch: Epoch) {
        if let Some(announcement) =
            self.groups.get_mut(&group).filter(|entry| entry.epoch == Some(epoch))
        {
            announcement.ready_at = Some(self.now);
        }
    }

    /// Records the claims, and ends the announcements that no longer apply to the committed `map`.
    pub fn observe_cell(&mut self, map: &CellMap, health: &HealthView, now: Tick) {
        self.now = now;
        for (&group, placement) in &map.groups {
            let generation = placement.generation;
            if self.claim_times.get(&group).is_none_or(|(observed, _)| *observed != generation)
                || find_serving_epoch(group, placement, health).is_some()
            {
                self.claim_times.insert(group, (generation, now));
            }
        }
        // The other half of the owner's hold is for the commit and the distribution of the map.
        let ready_ticks = count_ticks(CHANGE_HOLD_DURATION) / 2;
        self.groups.retain(|group, announcement| {
            map.groups[group].generation == announcement.generation
                && now - announcement.requested_at < REQUEST_TIMEOUT_TICKS
                && announcement.ready_at.is_none_or(|time| now - time < ready_ticks)
        });
    }

    /// Repeats the announcements whose change is still requested, including that of `rebalanced_group`,
    /// and withdraws the others.
    pub fn send_announcements(&mut self, rebalanced_group: Option<GroupId>, outbox: &mut Outbox) {
        for (&group, announcement) in &mut self.groups {
            if let Some(epoch) = announcement.epoch
                && !announcement.is_granted
                && rebalanced_group != Some(group)
                && self.now - announcement.requested_at >= REPEAT_TIMEOUT_TICKS
            {
                announcement.ready_at = None;
                outbox.send_log(epoch.node, group, LogBody::WithdrawChange { epoch });
            }
        }
        for (group, epoch) in self.list_awaited_epochs(rebalanced_group) {
            outbox.send_log(epoch.node, group, LogBody::AnnounceChange { epoch });
        }
    }

    fn list_awaited_epochs(
        &self,
        rebalanced_group: Option<GroupId>,
    ) -> impl Iterator<Item = (GroupId, Epoch)> {
        self.groups.iter().filter_map(move |(&group, announcement)| {
            let is_requested = rebalanced_group == Some(group)
                || self.now - announcement.requested_at < REPEAT_TIMEOUT_TICKS;
            (is_requested && announcement.ready_at.is_none())
                .then_some((group, announcement.epoch?))
        })
    }
}

/// Returns the epoch of the owner of `group`, unless it has none or a stalled one.
fn find_serving_epoch(
    group: GroupId,
    placement: &GroupPlacement,
    health: &HealthView,
) -> Option<Epoch> {
    let reports = health.list_reports(group, placement);
    let serving_reports = reports.filter(|report| report.owner_progress >= Some(Progress::Slow));
    let epoch = serving_reports.map(|report| report.promised).max();
    epoch.filter(|epoch| epoch.generation == placement.generation && placement.target.is_none())
}

#[cfg(test)]
mod tests {
    use celldb_protocol::heartbeat::{LogHeartbeat, ReplicaReport};
    use celldb_protocol::log::LogMessage;
    use celldb_protocol::map::Member;
    use celldb_protocol::{NodeId, ZoneId};

    use super::*;
    use crate::Message;
    use crate::time::HEARTBEAT_TICKS;

    const GROUP: GroupId = GroupId(1);
    const MEMBER: Member = Member { node: NodeId(1), zone: ZoneId(0), keeps_pages: true };
    const TIMELY: Option<Progress> = Some(Progress::Timely);

    fn create_epoch(generation: u32, node: NodeId) -> Epoch {
        Epoch { generation, node, ..Epoch::default() }
    }

    /// Requests a change in `generation`, after one more heartbeat with the given report.
    fn request_after_heartbeat(
        announcements: &mut Announcements,
        generation: u32,
        promised: Epoch,
        owner_progress: Option<Progress>,
    ) -> bool {
        let now = announcements.now + HEARTBEAT_TICKS;
        let placement = GroupPlacement {
            generation,
            members: vec![MEMBER],
            target: None,
            succession: Vec::new(),
        };
        let map = CellMap { groups: [(GROUP, placement)].into(), ..CellMap::default() };
        let report = ReplicaReport {
            group: GROUP,
            promised,
            is_durable: true,
            owner_progress,
            truncated_generation: 0,
            has_current_pages: true,
            usage: Default::default(),
            stored_page_bytes: 0,
            has_timely_checkpoints: true,
        };
        let mut health = HealthView::new(TICKS_PER_SECOND);
        let heartbeat = LogHeartbeat { replicas: vec![report], ..LogHeartbeat::default() };
        health.record_heartbeat(MEMBER.node, heartbeat, now);
        announcements.observe_cell(&map, &health, now);
        announcements.request_change(GROUP, &map, &health)
    }

    #[test]
    fn change_waits_for_owner_whose_claim_is_late_after_repair_or_handoff() {
        let first = create_epoch(0, NodeId(10));
        for second in [create_epoch(2, NodeId(10)), create_epoch(0, NodeId(11))] {
            let (announcements, generation) = (&mut Announcements::default(), second.generation);
            for _ in 0..2 * CLAIM_TIMEOUT_TICKS / HEARTBEAT_TICKS {
                assert!(!request_after_heartbeat(announcements, 0, first, TIMELY));
            }
            assert!(!request_after_heartbeat(announcements, generation, first, TIMELY));
            assert!(!request_after_heartbeat(announcements, generation, second, None));
            assert!(!request_after_heartbeat(announcements, generation, second, TIMELY));
            announcements.record_readiness(GROUP, first);
            assert!(!request_after_heartbeat(announcements, generation, second, TIMELY));
            announcements.record_readiness(GROUP, second);
            assert!(request_after_heartbeat(announcements, generation, second, TIMELY));
            assert!(!request_after_heartbeat(announcements, generation + 2, second, TIMELY));
        }
    }

    #[test]
    fn change_that_is_no_longer_requested_is_not_announced() {
        let (announcements, epoch) = (&mut Announcements::default(), create_epoch(0, NodeId(10)));
        assert!(!request_after_heartbeat(announcements, 0, epoch, TIMELY));
        announcements.now += HEARTBEAT_TICKS;
        assert!(announcements.list_awaited_epochs(None).eq([(GROUP, epoch)]));
        announcements.now += REPEAT_TIMEOUT_TICKS;
        assert_eq!(announcements.list_awaited_epochs(None).count(), 0);
        assert!(announcements.list_awaited_epochs(Some(GROUP)).eq([(GROUP, epoch)]));
    }

    #[test]
    fn withdraws_change_that_was_never_granted() {
        for is_granted in [false, true] {
            let (announcements, epoch) =
                (&mut Announcements::default(), create_epoch(0, NodeId(10)));
            assert!(!request_after_heartbeat(announcements, 0, epoch, TIMELY));
            announcements.record_readiness(GROUP, epoch);
            assert!(!is_granted || request_after_heartbeat(announcements, 0, epoch, TIMELY));
            announcements.now += REPEAT_TIMEOUT_TICKS;
            let mut outbox = Outbox::default();
            announcements.send_announcements(None, &mut outbox);
            let is_withdrawn = matches!(
                &outbox.messages[..],
                [(_, Message::Log(LogMessage { body: LogBody::WithdrawChange { .. }, .. }))]
            );
            assert_eq!((is_withdrawn, announcements.is_ready(GROUP)), (!is_granted, is_granted));
        }
    }

    #[test]
    fn change_starts_after_timeout_without_claim_or_reply() {
        let reply_ticks = count_ticks(CHANGE_GRACE_PERIOD) + REPLY_TIMEOUT_TICKS;
        for (claims, expected_ticks) in [
            ([None, Some(Progress::Stalled)], CLAIM_TIMEOUT_TICKS),
            ([Some(Progress::Slow); 2], reply_ticks),
            ([TIMELY, TIMELY], reply_ticks),
            ([None, TIMELY], reply_ticks),
        ] {
            let (announcements, epoch) =
                (&mut Announcements::default(), create_epoch(0, NodeId(10)));
            let wait_ticks = (0..=reply_ticks)
                .zip(claims.into_iter().cycle())
                .find(|(_, progress)| request_after_heartbeat(announcements, 0, epoch, *progress))
                .map(|(heartbeat_count, _)| heartbeat_count * HEARTBEAT_TICKS);
            assert_eq!(wait_ticks, Some(expected_ticks), "{claims:?}");
        }
    }
}
