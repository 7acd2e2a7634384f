//! Returning groups to the nodes that should own them, one at a time.

use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::{GroupId, NodeId};
use celldb_session::SessionServer;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::log_client::LogClient;

/// Spaces handoffs out, so that the successor warms its cache one group at a time.
const HANDOFF_INTERVAL: Duration = Duration::from_millis(250);
/// The longest that new transactions are held while the open ones finish.
const HOLD_TIMEOUT: Duration = Duration::from_millis(100);
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a group with a long transaction is left alone before the next attempt.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A drained node aborts open transactions at this attempt. A slow node does so at the first, since
/// its transactions outlast the hold. Other handoffs never abort any.
const FORCED_ATTEMPT_COUNT: u32 = 6;

pub(crate) async fn run_handoffs(node: NodeId, client: Rc<LogClient>, sessions: Rc<SessionServer>) {
    let mut failed_attempts = FxHashMap::<GroupId, (u32, Instant)>::default();
    loop {
        sleep(HANDOFF_INTERVAL).await;
        let due_groups: Vec<_> = client.borrow_owner().list_due_handoffs().collect();
        failed_attempts.retain(|group, _| due_groups.contains(group));
        let is_ready = |group: &GroupId| {
            failed_attempts
                .get(group)
                .is_none_or(|(_, failed_at)| failed_at.elapsed() >= RETRY_DELAY)
        };
        let Some(group) = due_groups.into_iter().find(is_ready) else { continue };

        let attempt_count = failed_attempts.get(&group).map_or(0, |(count, _)| *count) + 1;
        let is_drained = client.get_map().nodes.get(&node).is_some_and(|entry| entry.is_drained);
        sessions.hold_group(group);
        let is_slow = client.borrow_owner().is_slow();
        let is_due = is_slow
            || wait_until_idle(&sessions, group).await
            || (is_drained && attempt_count >= FORCED_ATTEMPT_COUNT);
        if is_due && client.borrow_owner().hand_off(group, &mut client.borrow_outbox()) {
            client.wake_driver();
        } else {
            sessions.release_group(group);
            failed_attempts.insert(group, (attempt_count, Instant::now()));
        }
    }
}

async fn wait_until_idle(sessions: &SessionServer, group: GroupId) -> bool {
    let deadline = Instant::now() + HOLD_TIMEOUT;
    while sessions.count_open_transactions(group) > 0 && Instant::now() < deadline {
        sleep(HOLD_POLL_INTERVAL).await;
    }
    sessions.count_open_transactions(group) == 0
}
