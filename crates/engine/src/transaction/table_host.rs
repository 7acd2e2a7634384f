//! The table locks of one run.

use std::cell::Cell;

use celldb_sql::TableLockMode::{AccessExclusive, AccessShare};
use celldb_sql::catalog::Oid;
use celldb_sql::{IndexBuild, Plan, RowProbe, TableHost, TableLock, TableScan, TableWrite};
use celldb_sql_types::{SqlResult, sql_error};

use super::lock_set::LockingMode;
use super::pinning::PrefixState;
use super::run::{Run, RunKind};
use super::table_set::get_pinning_lock;
use super::{Isolation, TransactionContext, create_serialization_error};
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

    fn needs_newer_tables(&self, tables: &[TableLock], is_self_contained: bool) -> bool {
        let is_self_locking = self.plan.and_then(Plan::find_self_locking_row_count).is_some();
        !(is_self_locking && is_self_contained)
            && self.workspace.has_stale_table(&self.transaction.locks, tables)
    }

    fn open_shared_table(&self, table: TableLock) -> SqlResult<()> {
        let TransactionContext { session, locks, .. } = self.transaction;
        if self.kind == RunKind::ReplayWithoutLocks {
            locks.tables.borrow_mut().record_use(table);
            return Ok(());
        }
        if table.mode != AccessShare {
            self.begin_writing()?;
        }
        let open_table = |should_wait| locks.open_table(table, should_wait);
        let is_outdated = match self.request_grant(true, open_table)? {
            Some(Grant::AfterWait) => self.may_leave_snapshot(),
            Some(Grant::Immediate) if locks.get_mode() != LockingMode::Reading => {
                !self.workspace.has_newest_schema(session)
                    || (locks.is_exclusive()
                        && locks.is_stale(Lock::on_table(table), self.workspace.get_snapshot_lsn()))
            }
            _ => false,
        };
        if is_outdated && self.is_behind_head() { self.stop_as_stale() } else { Ok(()) }
    }

    /// A read takes no lock if `may_read_snapshot`. It then sees the version at its start.
    fn open_pinned_tables(
        &self,
        tables: &[TableLock],
        may_read_snapshot: bool,
        is_self_contained: bool,
    ) -> SqlResult<()> {
        let TransactionContext { session, locks, prefix_state, .. } = self.transaction;
        let mut unlocked_ids = Vec::new();
        for &table in tables {
            self.check_prefix(Some(table.table_id))?;
            locks.tables.borrow_mut().record_use(table);
            if self.kind != RunKind::ReplayWithoutLocks {
                let lock = Lock::on_table(table);
                self.request_grant(true, |should_wait| locks.hold_lock(lock, should_wait))?;
            }
            if prefix_state.get() == PrefixState::Replaying {
                continue;
            }
            if table.mode == AccessShare && may_read_snapshot {
                unlocked_ids.push(table.table_id);
            } else {
                let lock = get_pinning_lock(table);
                self.lock_and_advance(|should_wait| locks.lock_pages(lock, should_wait))?;
            }
        }
        if !unlocked_ids.is_empty() && self.unlocked_reads.borrow().is_empty() {
            self.workspace.advance(session)?;
        }
        if !is_self_contained {
            let unlocked_reads = &mut *self.unlocked_reads.borrow_mut();
            unlocked_ids.retain(|table_id| !unlocked_reads.contains(table_id));
            unlocked_reads.extend(unlocked_ids);
        }
        Ok(())
    }

    /// Locks the `unlocked_reads`, which must be unchanged, so that the run can leave their version.
    pub fn lock_unlocked_reads(&self) -> SqlResult<()> {
        let locks = &self.transaction.locks;
        let table_ids = self.unlocked_reads.borrow().clone();
        for table_id in table_ids {
            self.has_locked_reads.set(true);
            let lock = get_pinning_lock(TableLock { table_id, mode: AccessShare });
            self.request_grant(true, |should_wait| locks.lock_pages(lock, should_wait))?;
            if locks
                .is_table_stale(table_id, self.workspace.connection.get_view().get_snapshot_lsn())
            {
                if self.kind == RunKind::Guarded && self.plan.is_some_and(Plan::only_validates_rows)
                {
                    self.transaction.has_repeated_validation.set(true);
                    return self.stop_as_stale();
                }
                return Err(create_serialization_error());
            }
        }
        self.unlocked_reads.borrow_mut().clear();
        Ok(())
    }

    /// Moves a pinned run to the newest version.
    fn advance_snapshot(&self) -> SqlResult<()> {
        self.lock_unlocked_reads()?;
        self.workspace.advance(&self.transaction.session)
    }

    fn lock_and_advance(&self, acquire: impl Fn(bool) -> SqlResult<Acquisition>) -> SqlResult<()> {
        self.lock_unlocked_reads()?;
        match self.request_grant(true, acquire)? {
            Some(Grant::Earlier) => Ok(()),
            _ => self.advance_snapshot(),
        }
    }
}

impl TableHost for Run<'_> {
    fn open_tables(&self, tables: &[TableLock], is_self_contained: bool) -> SqlResult<()> {
        self.findings.borrow_mut().add_tables(tables, is_self_contained);
        self.record_table_reads(tables);
        if !self.is_pinned() {
            if self.needs_current_tables.get() && !self.is_stale() {
                self.check_current_tables()?;
            }
            if self.workspace.is_outdated && self.needs_newer_tables(tables, is_self_contained) {
                self.stop_as_stale()?;
            }
            return tables.iter().try_for_each(|&table| self.open_shared_table(table));
        }
        let TransactionContext { options, is_serialized_at_snapshot, .. } = self.transaction;
        // Other writers cannot invalidate the result of a validation, since they obey the constraint.
        let is_at_snapshot =
            *is_serialized_at_snapshot || self.plan.is_some_and(Plan::only_validates_rows);
        let may_read_snapshot = (is_at_snapshot && !self.has_locked_reads.get())
            || (is_self_contained && options.isolation == Isolation::ReadCommitted);
        self.open_pinned_tables(tables, may_read_snapshot, is_self_contained)
    }

    fn record_write(&self, write: &TableWrite) {
        self.transaction.ordered_values.borrow_mut().add_write(write, self.is_original());
    }

    fn record_scan(&self, scan: &TableScan, probe: &mut RowProbe) -> SqlResult<()> {
        self.check_scan(scan, probe)
    }

    fn begin_claim(&self, row_limit: Option<u64>) {
        self.open_claim(row_limit);
    }

    fn end_claim(&self) {
        self.close_claim();
    }

    fn lock_table_explicitly(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool> {
        let TransactionContext { session, locks, .. } = self.transaction;
        self.findings.borrow_mut().has_effects = true;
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
        self.findings.borrow_mut().add_written_table(lock);
        let locks = &self.transaction.locks;
        self.check_prefix(Some(lock.table_id))?;
        if !self.workspace.is_scanning() {
            // The validation or the query has ended.
            self.unlocked_reads.borrow_mut().clear();
        }
        self.lock_and_advance(|should_wait| locks.hold_lock(Lock::on_table(lock), should_wait))?;
        // `LOCK TABLE` may have taken the lock.
        self.advance_snapshot()
    }

    fn build_concurrently(&self, table_id: Oid, build: &mut dyn IndexBuild) -> SqlResult<()> {
        self.build_index(table_id, build)
    }

    fn lock_database(&self) -> SqlResult<()> {
        let locks = &self.transaction.locks;
        self.check_prefix(None)?;
        self.request_grant(true, |should_wait| locks.lock_database_for_definition(should_wait))?;
        self.advance_snapshot()
    }
}
