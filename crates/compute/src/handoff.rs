//! Passing groups to the nodes that should own them, one at a time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_placement::balance::Balancer;
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_session::{HoldScope, RequestHold, SessionServer};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::log_client::LogClient;

/// Spaces handoffs out, so that the successor warms its cache one group at a time.
const HANDOFF_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a failed attempt doubles from twice [`HANDOFF_INTERVAL`] up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A drained node aborts open transactions once its attempts have failed for this long. A slow node
/// does so at once, since its transactions outlast the hold. Other handoffs never abort any.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(24);

/// The failed attempts to hand one group off.
#[derive(Clone, Copy)]
struct Failures {
    count: u32,
    retry_time: Instant,
    /// The time of the first one since the node was drained.
    drained_since: Option<Instant>,
}

pub(crate) async fn run_handoffs(
    node: NodeId,
    balancer: Rc<RefCell<Balancer>>,
    client: Rc<LogClient>,
    sessions: Rc<SessionServer>,
) {
    let mut failures = FxHashMap::<GroupId, Failures>::default();
    loop {
        sleep(HANDOFF_INTERVAL).await;
        let is_drained = is_drained(&client.get_map(), node);
        let is_slow = client.borrow_owner().is_slow();
        let handoffs = list_handoffs(&balancer.borrow(), &client, is_drained || is_slow);
        failures.retain(|_, failures| failures.retry_time.elapsed() < DRAIN_GRACE_PERIOD);
        let is_ready = |(group, _): &(GroupId, NodeId)| {
            is_slow
                || failures.get(group).is_none_or(|failures| failures.retry_time <= Instant::now())
        };
        let count_failures =
            |(group, _): &(GroupId, NodeId)| failures.get(group).map(|failures| failures.count);
        let Some((group, target)) =
            handoffs.into_iter().filter(is_ready).min_by_key(count_failures)
        else {
            continue;
        };

        let previous = failures.remove(&group);
        let drained_since = is_drained.then(|| {
            previous.and_then(|failures| failures.drained_since).unwrap_or_else(Instant::now)
        });
        let is_forced =
            is_slow || drained_since.is_some_and(|time| time.elapsed() >= DRAIN_GRACE_PERIOD);
        let hold = if is_forced {
            let hold = sessions.hold_requests(HoldScope::Group(group));
            if !is_slow {
                hold.wait_until_idle().await;
            }
            Some(hold)
        } else {
            hold_idle_group(&sessions, group, previous.is_some()).await
        };
        if let Some(hold) = hold
            && client.borrow_owner().hand_off_to(group, target, &mut client.borrow_outbox())
        {
            balancer.borrow_mut().record_handoff(group, target);
            celldb_transport::record_handoff();
            hold.keep_until_group_drop();
            client.wake_driver();
        } else {
            let count = previous.map_or(1, |failures| failures.count + 1);
            tracing::info!(%group, %target, attempt_count = count, "postponed a handoff");
            let delay =
                HANDOFF_INTERVAL.saturating_mul(2_u32.saturating_pow(count)).min(MAX_RETRY_DELAY);
            failures.insert(
                group,
                Failures { count, retry_time: Instant::now() + delay, drained_since },
            );
        }
    }
}

/// Returns a hold under which a handoff of `group` aborts nothing, if one can be reached.
async fn hold_idle_group(
    sessions: &SessionServer,
    group: GroupId,
    should_drain: bool,
) -> Option<RequestHold<'_>> {
    if sessions.has_session_state(group) {
        return None;
    }
    let scope = HoldScope::Group(group);
    let hold = if should_drain {
        sessions.drain_and_hold_requests(scope).await
    } else {
        sessions.hold_requests(scope)
    };
    (hold.wait_until_idle().await && !sessions.has_session_state(group)).then_some(hold)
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
        map.groups[group].succession.iter().find(|node| !is_drained(map, **node)) == Some(target)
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

fn is_drained(map: &CellMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|entry| entry.is_drained)
}
