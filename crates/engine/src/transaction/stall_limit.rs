//! Bounds how long a pinned transaction stops writers on the empty cache of a new owner.
//!
//! Past the bound it loses the locks that PostgreSQL would not hold, and can no longer commit. Its
//! statement still runs to the end before it fails, so that a retry finds the pages in the cache.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::TableLockMode;
use celldb_transaction::locks::{Lock, LockTarget, Mode};

use super::TransactionContext;
use crate::session::SessionState;

/// The bound ends this long after a takeover, so that work on more pages than the cache holds succeeds.
const WARM_UP_PERIOD: Duration = Duration::from_secs(60);
/// The total time for which writers wait. Together with the takeover, it must stay below 30 s.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct StallLimit {
    is_started: Cell<bool>,
    has_lost_pages: Cell<bool>,
}

impl StallLimit {
    pub fn check_pages_held(&self) -> SqlResult<()> {
        if self.has_lost_pages.get() {
            return Err(sql_error!(
                SERIALIZATION_FAILURE,
                "the transaction has delayed other writers for too long after a takeover"
            )
            .with_hint("The transaction might succeed if retried."));
        }
        Ok(())
    }
}

impl TransactionContext {
    /// Must precede a lock on a whole table or database that PostgreSQL would not take.
    pub(super) fn start_stall_limit(&self) {
        if !self.stall_limit.is_started.replace(true) && is_warming_up(&self.session) {
            tokio::task::spawn_local(limit_stall(self.session.transaction.borrow().clone()));
        }
    }
}

pub(super) fn is_warming_up(session: &SessionState) -> bool {
    session.database.log.get_epoch_age() < WARM_UP_PERIOD
}

async fn limit_stall(transaction: Weak<TransactionContext>) {
    let mut stall_duration = Duration::ZERO;
    loop {
        let start_time = tokio::time::Instant::now();
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(transaction) = transaction.upgrade() else { return };
        let (session, has_lost_pages) =
            (&transaction.session, &transaction.stall_limit.has_lost_pages);
        if !is_warming_up(session) && !has_lost_pages.get() {
            return;
        }
        let stalling_locks = list_stalling_locks(session);
        if stalling_locks.is_empty() {
            continue;
        }
        stall_duration += start_time.elapsed();
        let is_fetching = session.interrupt.is_waiting_for_pages() && !session.has_commit_lock();
        if has_lost_pages.get() || (stall_duration >= MAX_STALL_DURATION && is_fetching) {
            has_lost_pages.set(true);
            session.has_stalled_writers.set(true);
            session.give_up_exclusion();
            stalling_locks.into_iter().for_each(|lock| session.release_lock(lock));
        }
    }
}

/// Returns the locks of `session` whose release would let a waiting writer continue.
fn list_stalling_locks(session: &SessionState) -> Vec<Lock> {
    let lock_owner = &session.lock_owner;
    let has_locked_table = |table_id| {
        session.get_locks().list_holders(LockTarget::Table(table_id)).iter().any(
            |(holder, mode)| {
                Rc::ptr_eq(holder, lock_owner)
                    && matches!(*mode, Mode::Table(mode) if mode >= TableLockMode::Share)
            },
        )
    };
    let mut locks = session.get_locks().list_contended_locks(lock_owner);
    locks.retain(|lock| match lock.target {
        LockTarget::TablePages(table_id) => !has_locked_table(table_id),
        target => target == LockTarget::Database,
    });
    locks
}
