//! Pinned transactions: DDL and bulk writes, which lock whole tables and never rebase.
//!
//! A transaction often changes a few rows of a busy table before its bulk work on another. Locking
//! both would stop the busy table's writers until the end. At READ COMMITTED, such leading steps are
//! therefore left out of the overlay, as its [`Prefix`]. They keep their row locks, and their rows are
//! copied at the commit, or before the first statement that needs one of their tables.
//!
//! A serializable transaction has no prefix. Its statements would have to run again at the commit,
//! where they could reach rows that it has not locked.

use std::rc::Rc;
use std::time::Duration;

use celldb_sql::catalog::{Catalog, Oid};
use celldb_sql::{Plan, TableLock};
use celldb_sql_types::{SqlResult, SqlState};

use super::history::Step;
use super::run::{Run, RunKind};
use super::{Transaction, create_serialization_error};
use crate::locks::Lock;
use crate::session::SessionState;

/// How long DDL keeps its tables locked while it waits for the maintenance lock. Without any wait,
/// several statements could pass both locks to each other for ever.
const MAINTENANCE_HANDOVER_TIMEOUT: Duration = Duration::from_millis(10);

/// The leading steps of a history, which share no table with the later ones.
pub(super) struct Prefix {
    pub steps: Vec<Step>,
    /// The schema before the transaction's own DDL, which the steps must not see.
    pub catalog: Rc<Catalog>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PrefixState {
    /// The overlay lacks the prefix, or the transaction is not pinned yet.
    #[default]
    Pending,
    Replaying,
    Applied,
}

impl Transaction {
    /// Pins the transaction before DDL that begins with `table_locks`. Their holders may need the
    /// maintenance lock, so it waits for them without that lock, and after one failure with an optional one.
    pub(super) fn pin_for_definition(&mut self, table_locks: &[TableLock]) -> SqlResult<()> {
        let (session, locks) = (&self.context.session, &self.context.locks);
        if locks.is_pinned() {
            return Ok(());
        }
        self.check_replayable()?;
        locks.tables.borrow_mut().step_index = self.history.steps.len();
        let lock_count = locks.get_lock_count();
        let SessionState { database, lock_owner, interrupt, .. } = &**session;
        let mut is_first_attempt = true;
        loop {
            locks.prepare_to_wait()?;
            if std::mem::take(&mut is_first_attempt) {
                session.probe_lock(Lock::MAINTENANCE, true)?;
            } else {
                session.acquire_lock(Lock::MAINTENANCE, true)?;
                database.locks.make_optional(lock_owner, Lock::MAINTENANCE);
            }
            let lock_table = |&lock| locks.hold_lock(Lock::on_table(lock), true).map(drop);
            (locks.begin_writing(true))
                .and_then(|_| table_locks.iter().try_for_each(lock_table))
                .inspect_err(|_| locks.release_optional_locks(|lock| lock == Lock::MAINTENANCE))?;
            let timeout = Some(MAINTENANCE_HANDOVER_TIMEOUT);
            match database.locks.wait_for_lock(lock_owner, Lock::MAINTENANCE, timeout, interrupt) {
                Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    locks.release_later_locks(lock_count)
                }
                result => return result.and_then(|()| self.pin()),
            }
        }
    }

    /// Waits for the locks of a pinned transaction, and rebuilds the overlay under them.
    pub(super) fn pin(&mut self) -> SqlResult<()> {
        self.check_replayable()?;
        self.context.locks.wait_for_pinning_locks(self.context.options.isolation)?;
        self.update_workspace().map(drop)
    }

    pub(super) fn has_pending_prefix(&self) -> bool {
        self.context.prefix.borrow().is_some()
            && self.context.prefix_state.get() == PrefixState::Pending
    }

    /// Applies the prefix if `plan` needs it. Returns whether that can only be found out by a run,
    /// which must then be [`RunKind::Guarded`].
    pub(super) fn prepare_prefix(&mut self, plan: &Plan) -> SqlResult<bool> {
        if !self.has_pending_prefix() {
            return Ok(false);
        }
        let mut table_ids = plan.get_table_locks().iter().map(|lock| lock.table_id);
        let needs_prefix = table_ids.any(|id| self.context.is_in_prefix(id));
        let may_need_prefix = plan.may_use_other_tables();
        // A savepoint for each row of a `COPY` would keep its pages from being staged.
        if needs_prefix || (may_need_prefix && plan.is_row_insert()) {
            return self.lock_and_apply_prefix().map(|()| false);
        }
        Ok(may_need_prefix)
    }

    pub(super) fn lock_and_apply_prefix(&mut self) -> SqlResult<()> {
        let prefix_locks = self.context.prefix_locks.borrow().clone();
        for lock in prefix_locks {
            let (context, workspace) = self.split_workspace();
            context.locks.lock_pages(lock, true)?;
            workspace.advance(&context.session)?;
        }
        self.replay_prefix()
    }
}

impl Run<'_> {
    /// Precedes a pinned run's use of the table `table_id`, or of any table.
    pub(super) fn check_prefix(&self, table_id: Option<Oid>) -> SqlResult<()> {
        let context = self.transaction;
        let is_in_prefix = match table_id {
            Some(id) => context.is_in_prefix(id),
            None => !context.prefix_locks.borrow().is_empty(),
        };
        match (context.prefix_state.get(), is_in_prefix) {
            (PrefixState::Pending, true) if self.kind == RunKind::Guarded => self.stop_as_stale(),
            // A replay has taken another path, on which the order of the steps matters.
            (PrefixState::Pending, true) | (PrefixState::Replaying, false) => {
                Err(create_serialization_error())
            }
            _ => Ok(()),
        }
    }
}
