//! The table locks of one run.

use std::cell::Cell;

use celldb_sql::TableLockMode::{AccessExclusive, AccessShare};
use celldb_sql::catalog::Oid;
use celldb_sql::{IndexBuild, Plan, TableHost, TableLock};
use celldb_sql_types::{SqlResult, sql_error};

use super::lock_set::LockingMode;
use super::pinning::PrefixState;
use super::run::{Run, RunKind};
use super::table_set::get_pinning_lock;
use super::{Isolation, TransactionContext};
use crate::locks::{Acquisition, Lock};

/// How a run has come to hold a lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grant {
    Earlier,
    Immediate,
    AfterWait,
}

impl Run<'_> {
    /// Calls `acquire`, whose argument says whether it may wait. Returns `None` if the lock is not
    /// held, which it always is if `should_wait`.
    pub fn request_grant(
        &self,
        should_wait: bool,
        acquire: impl Fn(bool) -> SqlResult<Acquisition>,
    ) -> SqlResult<Option<Grant>> {
        let grant = Cell::new(None);
        self.request_lock(should_wait, |should_wait| {
            grant.set(match acquire(should_wait)? {
                Acquisition::Blocked => None,
                _ if should_wait => Some(Grant::AfterWait),
                Acquisition::Granted => Some(Grant::Immediate),
                Acquisition::AlreadyHeld => Some(Grant::Earlier),
            });
            Ok(grant.get().is_some())
        })?;
        Ok(grant.get())
    }

    /// Returns whether a rebase is permitted, so that a statement sees what it has waited for.
    pub fn may_leave_snapshot(&self) -> bool {
        let TransactionContext { options, locks, .. } = self.transaction;
        locks.get_mode() != LockingMode::Reading
            || options.isolation == Isolation::ReadCommitted
            || locks.tables.borrow().step_index == 0
    }

    fn open_shared_table(&self, table: TableLock) -> SqlResult<()> {
        let TransactionContext { session, options, locks, .. } = self.transaction;
        if self.kind == RunKind::ReplayWithoutLocks {
            locks.tables.borrow_mut().record_use(table);
            return Ok(());
        }
        if table.mode != AccessShare {
            self.begin_writing()?;
        }
        let open_table = |should_wait| locks.open_table(table, *options, should_wait);
        let is_outdated = match self.request_grant(true, open_table)? {
            Some(Grant::AfterWait) => self.may_leave_snapshot(),
            Some(Grant::Immediate) if locks.get_mode() != LockingMode::Reading => {
                !self.workspace.has_newest_schema(session)
                    || (options.is_exclusive
                        && locks.is_stale(Lock::on_table(table), self.workspace.snapshot_lsn))
            }
            _ => false,
        };
        if is_outdated && self.is_behind_head() { self.stop_as_stale() } else { Ok(()) }
    }

    /// A read takes no lock if `may_read_snapshot`. It then sees the version at its start.
    fn open_pinned_tables(&self, tables: &[TableLock], may_read_snapshot: bool) -> SqlResult<()> {
        let TransactionContext { session, locks, prefix_state, .. } = self.transaction;
        let mut should_advance = false;
        for &table in tables {
            self.check_prefix(Some(table.table_id))?;
            if self.kind != RunKind::ReplayWithoutLocks {
                let lock = Lock::on_table(table);
                self.request_grant(true, |should_wait| locks.hold_lock(lock, should_wait))?;
            }
            if prefix_state.get() == PrefixState::Replaying {
                continue;
            }
            if table.mode == AccessShare && may_read_snapshot {
                should_advance = true;
            } else {
                let lock = get_pinning_lock(table);
                self.lock_and_advance(|should_wait| locks.lock_pages(lock, should_wait))?;
            }
        }
        if should_advance { self.workspace.advance(session) } else { Ok(()) }
    }

    fn lock_and_advance(&self, acquire: impl Fn(bool) -> SqlResult<Acquisition>) -> SqlResult<()> {
        if self.request_grant(true, acquire)? != Some(Grant::Earlier) {
            self.workspace.advance(&self.transaction.session)?;
        }
        Ok(())
    }
}

impl TableHost for Run<'_> {
    fn open_tables(&self, tables: &[TableLock], is_self_contained: bool) -> SqlResult<()> {
        self.findings.borrow_mut().has_hidden_reads |= !is_self_contained;
        if !self.is_pinned() {
            return tables.iter().try_for_each(|&table| self.open_shared_table(table));
        }
        // Other writers cannot invalidate the result of a validation, since they obey the constraint.
        let must_serialize = self.transaction.options.isolation == Isolation::Serializable
            && !self.transaction.is_serialized_at_snapshot
            && !self.plan.is_some_and(Plan::only_validates_rows);
        self.open_pinned_tables(tables, is_self_contained && !must_serialize)
    }

    fn lock_table_explicitly(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool> {
        let TransactionContext { session, locks, .. } = self.transaction;
        if lock.mode != AccessShare && !session.context.is_owner() {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "a read-only user can lock a table only in ACCESS SHARE mode"
            ));
        }
        if self.kind == RunKind::ReplayWithoutLocks {
            return Ok(true);
        }
        let hold_lock = |should_wait| locks.hold_lock(Lock::on_table(lock), should_wait);
        let Some(grant) = self.request_grant(should_wait, hold_lock)? else { return Ok(false) };
        if lock.mode == AccessExclusive {
            self.request_grant(true, |should_wait| locks.lock_reads(lock.table_id, should_wait))?;
        }
        if grant != Grant::Earlier && (lock.mode != AccessShare || self.may_leave_snapshot()) {
            if self.is_behind_head() && !self.workspace.has_newest_schema(session) {
                self.stop_as_stale()?;
            }
            self.effects.borrow_mut().should_refresh = true;
            self.may_follow_newer_holder.set(self.is_behind_head());
        }
        Ok(true)
    }

    fn begin_definition(&self) -> SqlResult<()> {
        if !self.is_pinned() || !self.is_original() {
            return self.stop_until_pinned();
        }
        self.workspace.runs_definition.set(true);
        Ok(())
    }

    fn lock_table(&self, lock: TableLock) -> SqlResult<()> {
        assert!(self.is_pinned(), "TXN-6 violated: DDL runs unpinned");
        let TransactionContext { session, locks, .. } = self.transaction;
        self.check_prefix(Some(lock.table_id))?;
        self.lock_and_advance(|should_wait| locks.hold_lock(Lock::on_table(lock), should_wait))?;
        // `LOCK TABLE` may have taken the lock.
        self.workspace.advance(session)
    }

    fn build_concurrently(&self, table_id: Oid, build: &mut dyn IndexBuild) -> SqlResult<()> {
        self.build_index(table_id, build)
    }

    fn lock_database(&self) -> SqlResult<()> {
        let locks = &self.transaction.locks;
        self.check_prefix(None)?;
        self.request_grant(true, |should_wait| locks.lock_database_exclusively(should_wait))
            .map(drop)
    }
}
