//! Passing groups to the nodes that should own them, one at a time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_placement::balance::Balancer;
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_session::{HoldScope, SessionServer};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::log_client::LogClient;

/// Spaces handoffs out, so that the successor warms its cache one group at a time.
const HANDOFF_INTERVAL: Duration = Duration::from_millis(250);
/// How long a group with a long transaction is left alone before the next attempt.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A drained node aborts open transactions at this attempt. A slow node does so at the first, since
/// its transactions outlast the hold. Other handoffs never abort any.
const FORCED_ATTEMPT_COUNT: u32 = 6;

pub(crate) async fn run_handoffs(
    node: NodeId,
    balancer: Rc<RefCell<Balancer>>,
    client: Rc<LogClient>,
    sessions: Rc<SessionServer>,
) {
    let mut failed_attempts = FxHashMap::<GroupId, (u32, Instant)>::default();
    loop {
        sleep(HANDOFF_INTERVAL).await;
        let is_drained = is_drained(&client.get_map(), node);
        let is_slow = client.borrow_owner().is_slow();
        let handoffs = list_handoffs(&balancer.borrow(), &client, is_drained || is_slow);
        failed_attempts.retain(|_, (_, failed_at)| failed_at.elapsed() < 4 * RETRY_DELAY);
        let is_ready = |(group, _): &(GroupId, NodeId)| {
            failed_attempts
                .get(group)
                .is_none_or(|(_, failed_at)| is_slow || failed_at.elapsed() >= RETRY_DELAY)
        };
        let Some((group, target)) = handoffs.into_iter().find(is_ready) else { continue };

        let previous_count = failed_attempts.remove(&group).map_or(0, |(count, _)| count);
        let attempt_count = previous_count + u32::from(is_drained);
        let hold = sessions.hold_requests(HoldScope::Group(group));
        let is_due = is_slow
            || (hold.wait_until_idle().await && !sessions.has_session_state(group))
            || (is_drained && attempt_count >= FORCED_ATTEMPT_COUNT);
        if is_due && client.borrow_owner().hand_off_to(group, target, &mut client.borrow_outbox()) {
            balancer.borrow_mut().record_handoff(group, target);
            celldb_transport::record_handoff();
            hold.keep_until_group_drop();
            client.wake_driver();
        } else {
            failed_attempts.insert(group, (attempt_count, Instant::now()));
        }
    }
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
    let shedding = balancer.plan_shedding().into_iter().filter(|_| owner.is_handoff_allowed());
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
