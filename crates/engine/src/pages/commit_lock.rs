//! Stops the head for a transaction that other commits would keep overtaking.
//!
//! Other transactions continue, and wait only to commit. The holder waits for nothing but pages and
//! the log, so the lock takes no part in deadlocks.

use std::cell::Cell;
use std::ptr::NonNull;

use celldb_sql_types::SqlResult;
use tokio::sync::Notify;

use crate::interrupt::Interrupt;

/// Sessions are identified by the address of their [`Interrupt`].
#[derive(Default)]
pub(crate) struct CommitLock {
    holder: Cell<Option<NonNull<Interrupt>>>,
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
            session.wait(self.released.notified())?;
        }
        Ok(())
    }

    pub fn acquire(&self, session: &Interrupt) -> SqlResult<()> {
        self.wait_until_allowed(session)?;
        if self.holder.replace(Some(NonNull::from(session))).is_none() {
            metrics::counter!("celldb_compute_commit_locks_total").increment(1);
        }
        Ok(())
    }

    /// Does nothing unless `session` is the holder.
    pub fn release(&self, session: &Interrupt) {
        if self.is_held_by(session) {
            self.holder.set(None);
            self.released.notify_waiters();
        }
    }
}
