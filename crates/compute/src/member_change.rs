//! Brings a group to a state in which an announced change of its members aborts nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::log::{CHANGE_GRACE_PERIOD, CHANGE_HOLD_DURATION, LogBody};
use celldb_protocol::{Epoch, GroupId, NodeId};
use celldb_replication::TICK_INTERVAL;
use celldb_session::{HoldScope, SessionServer};
use tokio::time::{Instant, sleep};

use crate::directory::Directory;
use crate::handoff::{Schedule, hold_idle_group, migrate_sessions};
use crate::log_client::LogClient;

/// An announcement that has not been repeated for this long ends, also without a withdrawal.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct AnnouncedChange {
    map_owner: NodeId,
    epoch: Epoch,
    first_time: Instant,
    last_time: Instant,
    is_withdrawn: bool,
}

#[derive(Default)]
pub(crate) struct AnnouncedChanges(RefCell<BTreeMap<GroupId, AnnouncedChange>>);

impl AnnouncedChanges {
    pub fn record_announcement(&self, map_owner: NodeId, group: GroupId, epoch: Epoch) {
        let (changes, last_time) = (&mut *self.0.borrow_mut(), Instant::now());
        let previous = changes.get(&group).filter(|change| change.epoch == epoch);
        let first_time = previous.map_or(last_time, |change| change.first_time);
        changes.insert(
            group,
            AnnouncedChange { map_owner, epoch, first_time, last_time, is_withdrawn: false },
        );
    }

    pub fn record_withdrawal(&self, map_owner: NodeId, group: GroupId, epoch: Epoch) {
        if let Some(change) = self.0.borrow_mut().get_mut(&group) {
            change.is_withdrawn |= (change.map_owner, change.epoch) == (map_owner, epoch);
        }
    }

    fn is_withdrawn(&self, group: GroupId) -> bool {
        self.0.borrow().get(&group).is_some_and(|change| change.is_withdrawn)
    }

    /// Returns those that are still announced, for an epoch that `directory` serves.
    fn list_changes(&self, directory: &Directory) -> BTreeMap<GroupId, AnnouncedChange> {
        let changes = &mut *self.0.borrow_mut();
        changes.retain(|&group, change| {
            change.last_time.elapsed() < ANNOUNCEMENT_TIMEOUT
                && directory.find_log(group).is_some_and(|log| log.get_epoch() == change.epoch)
        });
        let pending_changes = changes.iter().filter(|(_, change)| !change.is_withdrawn);
        pending_changes.map(|(group, change)| (*group, *change)).collect()
    }
}

/// Makes one attempt, if one is due. It must not overlap with a handoff, which uses the same holds.
pub(crate) async fn prepare_member_change(
    schedule: &mut Schedule,
    client: &LogClient,
    directory: &Rc<Directory>,
    sessions: &Rc<SessionServer>,
) {
    let changes = client.announced_changes.list_changes(directory);
    let is_overdue = |change: &AnnouncedChange| change.first_time.elapsed() >= CHANGE_GRACE_PERIOD;
    let is_forced = changes.values().any(is_overdue);
    let candidates = changes.iter().filter(|(_, change)| !is_forced || is_overdue(change));
    let candidates = Vec::from_iter(candidates.map(|(&group, change)| (group, change.map_owner)));
    let Some((group, _, previous)) = schedule.select_handoff(&candidates, false, Instant::now())
    else {
        return;
    };
    if !hold_until_changed(group, is_forced, client, directory, sessions).await {
        let attempt_count = schedule.record_failure(group, previous, false, Instant::now());
        tracing::info!(%group, attempt_count, "postponed a change of members");
    }
}

/// Returns whether the epoch of `group` has ended under the hold.
async fn hold_until_changed(
    group: GroupId,
    is_forced: bool,
    client: &LogClient,
    directory: &Rc<Directory>,
    sessions: &Rc<SessionServer>,
) -> bool {
    let _hold = if is_forced {
        let hold = sessions.hold_requests(HoldScope::Group(group));
        hold.wait_until_migratable().await;
        hold
    } else {
        let Some(hold) = hold_idle_group(sessions, group, true, true).await else { return false };
        hold
    };
    let Some(AnnouncedChange { map_owner, epoch, .. }) =
        client.announced_changes.list_changes(directory).remove(&group)
    else {
        return false;
    };
    let _suspensions = migrate_sessions(directory, sessions, group).await;
    client.borrow_outbox().send_log(map_owner, group, LogBody::ReadyForChange { epoch });
    client.wake_driver();
    let deadline = Instant::now() + CHANGE_HOLD_DURATION;
    let has_ended = || directory.find_log(group).is_none_or(|log| log.get_epoch() != epoch);
    while !has_ended() && !client.announced_changes.is_withdrawn(group) && Instant::now() < deadline
    {
        sleep(TICK_INTERVAL).await;
    }
    has_ended()
}
