//! Stops the head for a transaction that other commits would keep overtaking.
//!
//! Other transactions continue, and wait only to commit. The holder waits for nothing but pages and
//! the log, so the lock takes no part in deadlocks.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::SqlResult;
use tokio::sync::Notify;

use crate::interrupt::Interrupt;

/// How long a commit waits for a holder whose lock is revocable.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Sessions are identified by the address of their [`Interrupt`].
#[derive(Default)]
pub(crate) struct CommitLock {
    holder: Cell<Option<NonNull<Interrupt>>>,
    /// Present if the holder's lock is revocable. A revocation sets it.
    revocation_flag: RefCell<Option<Rc<Cell<bool>>>>,
    released: Notify,
}

impl CommitLock {
    pub fn is_held_by(&self, session: &Interrupt) -> bool {
        self.holder.get() == Some(NonNull::from(session))
    }

    /// Returns whether `session` may move the head.
    pub fn allows_commit(&self, session: &Interrupt) -> bool {
        self.holder.get().is_none() || self.is_held_by(session)
    }

    pub fn wait_until_allowed(&self, session: &Interrupt) -> SqlResult<()> {
        while !self.allows_commit(session) {
            let holder = self.revocation_flag.borrow().clone();
            let released = tokio::time::timeout(REVOCATION_TIMEOUT, self.released.notified());
            if session.wait(released)?.is_err()
                && let Some(is_revoked) = holder
            {
                is_revoked.set(true);
                self.clear_holder();
            }
        }
        Ok(())
    }

    /// If there is a `revocation_flag`, a commit that has waited too long sets it and frees the lock.
    pub fn acquire(
        &self,
        session: &Interrupt,
        revocation_flag: Option<Rc<Cell<bool>>>,
    ) -> SqlResult<()> {
        self.wait_until_allowed(session)?;
        self.holder.set(Some(NonNull::from(session)));
        self.revocation_flag.replace(revocation_flag);
        metrics::counter!("celldb_compute_commit_locks_total").increment(1);
        Ok(())
    }

    /// Does nothing unless `session` is the holder.
    pub fn release(&self, session: &Interrupt) {
        if self.is_held_by(session) {
            self.clear_holder();
        }
    }

    fn clear_holder(&self) {
        self.holder.set(None);
        self.revocation_flag.take();
        self.released.notify_waiters();
    }
}
