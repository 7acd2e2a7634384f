//! Bounds how long a pinned transaction stops writers on the empty cache of a new owner.
//!
//! Past the bound it loses the locks that PostgreSQL would not hold, and can no longer commit or leave
//! its snapshot. Its statement still runs to the end, so that a retry finds the pages in the cache.

use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_sql::TableLockMode;

use super::LockSet;
use crate::locks::{Lock, LockTarget, Mode, are_conflicting};
use crate::session::SessionState;

/// The bound ends this long after a takeover, so that work on more pages than the cache holds succeeds.
const WARM_UP_PERIOD: Duration = Duration::from_secs(60);
/// The total time for which writers wait. Together with the takeover, it must stay below 30 s.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Follows the pinning of the transaction of `session`.
pub(super) fn start_stall_limit(session: &SessionState) {
    if is_warming_up(session) {
        tokio::task::spawn_local(limit_stall(session.transaction_locks.borrow().clone()));
    }
}

fn is_warming_up(session: &SessionState) -> bool {
    session.database.log.get_epoch_age() < WARM_UP_PERIOD
}

async fn limit_stall(locks: Weak<LockSet>) {
    let mut stall_duration = Duration::ZERO;
    loop {
        let start_time = tokio::time::Instant::now();
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(locks) = locks.upgrade() else { return };
        let session = &locks.session;
        if !is_warming_up(session) && !locks.has_lost_pages.get() {
            return;
        }
        let stalling_locks = list_stalling_locks(session);
        if stalling_locks.is_empty() {
            continue;
        }
        stall_duration += start_time.elapsed();
        let is_fetching = session.interrupt.is_waiting_for_pages() && !session.has_commit_lock();
        if locks.has_lost_pages.get() || (stall_duration >= MAX_STALL_DURATION && is_fetching) {
            locks.has_lost_pages.set(true);
            session.has_stalled_writers.set(true);
            session.give_up_exclusion();
            stalling_locks.into_iter().for_each(|lock| session.release_lock(lock));
        }
    }
}

/// Returns the locks of `session` whose release would let a waiting writer continue.
fn list_stalling_locks(session: &SessionState) -> Vec<Lock> {
    let SessionState { database, lock_owner, .. } = session;
    let has_locked_table = |table_id| {
        database.locks.list_holders(LockTarget::Table(table_id)).iter().any(|(holder, mode)| {
            Rc::ptr_eq(holder, lock_owner)
                && are_conflicting(*mode, Mode::Table(TableLockMode::RowExclusive))
        })
    };
    let mut locks = database.locks.list_contended_locks(lock_owner);
    locks.retain(|lock| match lock.target {
        LockTarget::TablePages(table_id) => !has_locked_table(table_id),
        target => target == LockTarget::Database,
    });
    locks
}
