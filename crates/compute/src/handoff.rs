//! Passing groups to the nodes that should own them, one at a time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_placement::balance::Balancer;
use celldb_protocol::{GroupId, NodeId};
use celldb_session::{HoldScope, RequestHold, SessionServer};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::database_log::DatabaseLogHandle;
use crate::directory::{Directory, Suspension};
use crate::log_client::LogClient;
use crate::member_change::prepare_member_change;

/// Spaces handoffs out, so that the successor warms its cache one group at a time.
const HANDOFF_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a failed attempt doubles from twice [`HANDOFF_INTERVAL`] up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// It doubles after this many attempts, because each one fails by chance on a saturated node.
const ATTEMPTS_PER_DELAY: u32 = 3;
/// A drained node aborts open transactions once its attempts have failed for this long. A slow node
/// does so at once, since its transactions outlast the hold. Other handoffs never abort any.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(24);
/// The same for a group that has yet to wait for its transactions, which groups do one at a time.
const MAX_DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(60);

/// The failed attempts to hand one group off.
#[derive(Clone, Copy)]
pub(crate) struct Failures {
    count: u32,
    retry_time: Instant,
    /// The time of the first one since the node was drained.
    drained_since: Option<Instant>,
}

impl Failures {
    fn is_grace_period_over(&self, now: Instant) -> bool {
        let period = if self.count > 1 { DRAIN_GRACE_PERIOD } else { MAX_DRAIN_GRACE_PERIOD };
        self.drained_since.is_some_and(|time| now >= time + period)
    }
}

/// Orders the attempts, and decides when one may abort transactions.
#[derive(Default)]
pub(crate) struct Schedule(FxHashMap<GroupId, Failures>);

impl Schedule {
    /// Returns the next of `handoffs`, and its earlier failures.
    pub fn select_handoff(
        &mut self,
        handoffs: &[(GroupId, NodeId)],
        is_slow: bool,
        now: Instant,
    ) -> Option<(GroupId, NodeId, Option<Failures>)> {
        // A group that waits for its turn keeps its failures, or its grace period would never end.
        self.0.retain(|group, failures| {
            now < failures.retry_time + DRAIN_GRACE_PERIOD
                || handoffs.iter().any(|(other, _)| other == group)
        });
        let (group, target, _) = (handoffs.iter())
            .map(|&(group, target)| (group, target, self.0.get(&group)))
            .filter(|(.., failures)| is_slow || failures.is_none_or(|last| last.retry_time <= now))
            .min_by_key(|(.., failures)| {
                failures.map(|last| (!last.is_grace_period_over(now), last.count))
            })?;
        Some((group, target, self.0.remove(&group)))
    }

    /// Returns the number of failed attempts.
    pub fn record_failure(
        &mut self,
        group: GroupId,
        previous: Option<Failures>,
        is_drained: bool,
        now: Instant,
    ) -> u32 {
        let count = previous.map_or(1, |failures| failures.count + 1);
        let delay = HANDOFF_INTERVAL
            .saturating_mul(2_u32.saturating_pow(count.div_ceil(ATTEMPTS_PER_DELAY)))
            .min(MAX_RETRY_DELAY);
        let drained_since =
            is_drained.then(|| previous.and_then(|failures| failures.drained_since).unwrap_or(now));
        self.0.insert(group, Failures { count, retry_time: now + delay, drained_since });
        count
    }
}

pub(crate) async fn run_handoffs(
    node: NodeId,
    balancer: Rc<RefCell<Balancer>>,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
    sessions: Rc<SessionServer>,
) {
    let (mut schedule, mut change_schedule) = (Schedule::default(), Schedule::default());
    loop {
        sleep(HANDOFF_INTERVAL).await;
        // A slow node's handoffs come first, because a change of members may wait for transactions.
        if !client.borrow_owner().is_slow()
            || list_handoffs(&balancer.borrow(), &client, true).is_empty()
        {
            prepare_member_change(&mut change_schedule, &client, &directory, &sessions).await;
        }
        let is_drained = client.borrow_owner().is_drained(node);
        let is_slow = client.borrow_owner().is_slow();
        let handoffs = list_handoffs(&balancer.borrow(), &client, is_drained || is_slow);
        let now = Instant::now();
        let Some((group, target, previous)) = schedule.select_handoff(&handoffs, is_slow, now)
        else {
            continue;
        };

        let is_forced = is_slow
            || (is_drained && previous.is_some_and(|failures| failures.is_grace_period_over(now)));
        let hold = if is_forced {
            let hold = sessions.hold_requests(HoldScope::Group(group));
            if !is_slow {
                hold.wait_until_migratable().await;
            }
            Some(hold)
        } else {
            hold_idle_group(&sessions, group, previous.is_some(), is_drained).await
        };
        let _suspensions = match hold.is_some() && (is_drained || is_slow) {
            true => migrate_sessions(&directory, &sessions, group).await,
            false => Vec::new(),
        };
        if let Some(hold) = hold
            && client.borrow_owner().hand_off_to(group, target, &mut client.borrow_outbox())
        {
            balancer.borrow_mut().record_handoff(group, target);
            celldb_transport::record_handoff();
            hold.keep_until_group_drop();
            client.wake_driver();
        } else {
            balancer.borrow_mut().record_failed_handoff(group);
            let attempt_count =
                schedule.record_failure(group, previous, is_drained, Instant::now());
            tracing::info!(%group, %target, attempt_count, "postponed a handoff");
        }
    }
}

/// Returns a hold under which a handoff of `group` aborts nothing, if one can be reached. Unless it
/// `should_migrate` sessions, their state prevents it.
pub(crate) async fn hold_idle_group(
    sessions: &Rc<SessionServer>,
    group: GroupId,
    should_drain: bool,
    should_migrate: bool,
) -> Option<RequestHold<'_>> {
    let would_lose_state = || match should_migrate {
        true => sessions.has_held_cursor(group),
        false => sessions.has_session_state(group),
    };
    if would_lose_state() {
        return None;
    }
    let scope = HoldScope::Group(group);
    let hold = if should_drain {
        sessions.drain_and_hold_requests(scope).await
    } else {
        sessions.hold_requests(scope)
    };
    let is_idle = match should_migrate {
        true => hold.wait_until_migratable().await,
        false => hold.wait_while_transactions_end().await,
    };
    (is_idle && !would_lose_state()).then_some(hold)
}

/// The databases whose sessions migrate stay closed for as long as the result lives.
pub(crate) async fn migrate_sessions(
    directory: &Rc<Directory>,
    sessions: &SessionServer,
    group: GroupId,
) -> Vec<Suspension> {
    let Some(log) = directory.find_log(group) else { return Vec::new() };
    let migration = sessions.migrate_sessions(HoldScope::Group(group));
    let suspend_database =
        |database| directory.suspend_database(&DatabaseLogHandle::new(Rc::clone(&log), database));
    let suspensions = migration.list_databases().map(suspend_database).collect();
    migration.wait_for_confirmation().await;
    suspensions
}

/// A node that `must_release_groups` gives every group away. Any other sheds groups while it is busy, and
/// returns a group only to the first node of its succession order, once that has room.
fn list_handoffs(
    balancer: &Balancer,
    client: &LogClient,
    must_release_groups: bool,
) -> Vec<(GroupId, NodeId)> {
    let owner = client.borrow_owner();
    let map = owner.get_map();
    let due_handoffs =
        owner.list_due_handoffs().filter_map(|group| Some((group, owner.find_successor(group)?)));
    if must_release_groups {
        return due_handoffs.collect();
    }
    let returns = due_handoffs.filter(|(group, target)| {
        map.groups[group].succession.iter().find(|node| !owner.is_drained(**node)) == Some(target)
            && balancer.can_return_group(*group, *target)
    });
    // The loss of a zone also undoes recent handoffs, and must not stop the next ones.
    let may_shed = owner.is_handoff_allowed() || balancer.has_recent_failover();
    let shedding = balancer.plan_shedding().into_iter().filter(|_| may_shed);
    // The next owner would have to copy a moving database from the start.
    let has_move = |group: &GroupId| {
        let mut moves = map.moves.list_active_moves();
        moves.any(|(id, _)| map.databases.get(&id).is_some_and(|entry| entry.group == *group))
    };
    returns.chain(shedding).filter(|(group, _)| !has_move(group)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_postponed_handoff_nine_times_in_ten_seconds() {
        let (mut schedule, start_time) = (Schedule::default(), Instant::now());
        let (handoffs, mut attempt_count) = ([(GroupId(1), NodeId(1))], 0);
        for now in (0..40).map(|index| start_time + HANDOFF_INTERVAL * index) {
            if let Some((group, _, previous)) = schedule.select_handoff(&handoffs, false, now) {
                attempt_count = schedule.record_failure(group, previous, false, now);
            }
        }
        assert_eq!(attempt_count, 9);
    }

    #[test]
    fn forces_every_handoff_of_drained_node_whose_groups_are_never_idle() {
        for group_count in [1, 2, 4, 8, 64] {
            let mut handoffs = Vec::from_iter((1..=group_count).map(|id| (GroupId(id), NodeId(1))));
            let (mut schedule, start_time) = (Schedule::default(), Instant::now());
            let mut now = start_time;
            while !handoffs.is_empty() {
                now += HANDOFF_INTERVAL;
                assert!(now - start_time < Duration::from_secs(120), "{group_count} groups");
                let Some((group, _, previous)) = schedule.select_handoff(&handoffs, false, now)
                else {
                    continue;
                };
                if previous.is_some_and(|failures| failures.is_grace_period_over(now)) {
                    assert!(now - start_time >= DRAIN_GRACE_PERIOD);
                    handoffs.retain(|(other, _)| *other != group);
                    now += Duration::from_millis(100);
                } else {
                    now += Duration::from_millis(if previous.is_some() { 10_100 } else { 100 });
                    schedule.record_failure(group, previous, true, now);
                }
            }
        }
    }
}
