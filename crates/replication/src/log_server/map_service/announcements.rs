//! Delays a voluntary change of a group's members until the group's owner has no open transaction.
//!
//! These rules affect availability only. The change fences the owner, whether or not it is ready.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::Progress;
use celldb_protocol::log::{CHANGE_GRACE_PERIOD, CHANGE_HOLD_DURATION, LogBody};
use celldb_protocol::{CellMap, Epoch, GroupId};

use super::rebalancer::REBALANCE_INTERVAL_TICKS;
use crate::Outbox;
use crate::owner::HealthView;
use crate::time::{TICKS_PER_SECOND, Tick, count_ticks};

/// An announcement ends unless its change is requested again within this time.
const REQUEST_TIMEOUT_TICKS: Tick = REBALANCE_INTERVAL_TICKS + TICKS_PER_SECOND;
/// How long after [`CHANGE_GRACE_PERIOD`] a change starts without the owner's reply.
const REPLY_TIMEOUT_TICKS: Tick = 30 * TICKS_PER_SECOND;

#[derive(Debug)]
struct Announcement {
    epoch: Epoch,
    started_at: Tick,
    requested_at: Tick,
    ready_at: Option<Tick>,
}

#[derive(Debug, Default)]
pub(super) struct Announcements {
    groups: BTreeMap<GroupId, Announcement>,
    now: Tick,
}

impl Announcements {
    /// Returns whether a change of `group` may start now. Otherwise it is announced to the owner.
    pub fn request_change(&mut self, group: GroupId, map: &CellMap, health: &HealthView) -> bool {
        let Some(epoch) = find_timely_epoch(group, map, health) else { return true };
        let now = self.now;
        let new = Announcement { epoch, started_at: now, requested_at: now, ready_at: None };
        let announcement = self.groups.entry(group).or_insert(new);
        if std::mem::replace(&mut announcement.epoch, epoch) != epoch {
            announcement.ready_at = None;
        }
        announcement.requested_at = now;
        let timeout = count_ticks(CHANGE_GRACE_PERIOD) + REPLY_TIMEOUT_TICKS;
        announcement.ready_at.is_some() || now - announcement.started_at >= timeout
    }

    pub fn is_announced(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group)
    }

    pub fn is_ready(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|announcement| announcement.ready_at.is_some())
    }

    pub fn record_readiness(&mut self, group: GroupId, epoch: Epoch) {
        if let Some(announcement) = self.groups.get_mut(&group).filter(|entry| entry.epoch == epoch)
        {
            announcement.ready_at = Some(self.now);
        }
    }

    /// Repeats the announcements that still apply to the committed `map`.
    pub fn send_announcements(&mut self, map: &CellMap, now: Tick, outbox: &mut Outbox) {
        self.now = now;
        // The other half of the owner's hold is for the commit and the distribution of the map.
        let ready_ticks = count_ticks(CHANGE_HOLD_DURATION) / 2;
        self.groups.retain(|group, announcement| {
            map.groups[group].generation == announcement.epoch.generation
                && now - announcement.requested_at < REQUEST_TIMEOUT_TICKS
                && announcement.ready_at.is_none_or(|time| now - time < ready_ticks)
        });
        for (&group, &Announcement { epoch, ready_at, .. }) in &self.groups {
            if ready_at.is_none() {
                outbox.send_log(epoch.node, group, LogBody::AnnounceChange { epoch });
            }
        }
    }
}

/// Returns the epoch of the owner of `group`, if it has one that commits in time.
fn find_timely_epoch(group: GroupId, map: &CellMap, health: &HealthView) -> Option<Epoch> {
    let placement = map.groups.get(&group)?;
    let reports = health.list_reports(group, placement);
    let timely_reports = reports.filter(|report| report.owner_progress == Some(Progress::Timely));
    let epoch = timely_reports.map(|report| report.promised).max();
    epoch.filter(|epoch| epoch.generation == placement.generation && placement.target.is_none())
}
