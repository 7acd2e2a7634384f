//! Builds an index while other transactions keep writing its table.
//!
//! The build is one pinned transaction, so a failure or a takeover leaves nothing but reserved pages.
//! It indexes a snapshot, and then catches up in rounds: it removes the entries of the rows that have
//! changed since, moves to the newest version, and adds their entries there. Only the last round, of
//! a few rows, delays the table's writers. Those that are open by then add their own entries when
//! they rebase on the new schema.

use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql::catalog::Oid;
use celldb_sql::{IndexBuild, TableLock, TableLockMode};
use celldb_sql_types::SqlResult;

use super::TransactionContext;
use super::run::Run;
use crate::locks::{Lock, LockTarget, Mode, are_conflicting};
use crate::row_watch::RowWatch;
use crate::session::SessionState;

/// The pages of this many rows are fetched together. A round with no more rows is the last one.
const BATCH_ROW_COUNT: usize = 64;
/// If the writers are faster than the build in this many rounds, the next one is the last.
const MAX_LOST_ROUND_COUNT: u32 = 4;

impl Run<'_> {
    pub(super) fn build_index(&self, table_id: Oid, build: &mut dyn IndexBuild) -> SqlResult<()> {
        let TransactionContext { session, locks, .. } = self.transaction;
        let lock = TableLock { table_id, mode: TableLockMode::Share };
        wait_for_open_writers(session, Lock::on_pages(lock))?;
        self.workspace.advance(session)?;
        let watch = RowWatch::start(&session.database, table_id);
        build.create_index()?;

        let (mut previous_count, mut lost_round_count) = (usize::MAX, 0);
        loop {
            self.workspace.connection.stage_writes()?;
            // Commits that are ready go first, instead of waiting for the last round.
            session.interrupt.check()?;
            let row_count = watch.count_rows();
            lost_round_count += u32::from(row_count >= previous_count);
            if row_count <= BATCH_ROW_COUNT || lost_round_count == MAX_LOST_ROUND_COUNT {
                break;
            }
            previous_count = row_count;
            self.catch_up(&watch, build)?;
        }
        // The build changes no row, so it need not wait for the end of any writer.
        let is_other = |owner: &_| !Rc::ptr_eq(owner, &session.lock_owner);
        session.database.locks.revoke_locks(Lock::on_pages(lock), is_other);
        self.request_grant(true, |should_wait| locks.lock_pages(lock, should_wait))?;
        self.catch_up(&watch, build)
    }

    /// Moves the index and the snapshot to the version that is the head at the call.
    fn catch_up(&self, watch: &RowWatch, build: &dyn IndexBuild) -> SqlResult<()> {
        let session = &self.transaction.session;
        let (rowids, head) = (watch.take_rowids()?, session.database.store.open_snapshot());
        metrics::counter!("celldb_compute_index_catch_up_rows_total")
            .increment(rowids.len() as u64);
        self.change_rows(&rowids, build, |rowid| build.remove_row(rowid))?;
        self.workspace.advance_to(head, session)?;
        self.change_rows(&rowids, build, |rowid| build.add_row(rowid))
    }

    fn change_rows(
        &self,
        rowids: &BTreeSet<i64>,
        build: &dyn IndexBuild,
        change_row: impl Fn(i64) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut rowids = rowids.iter().copied();
        while rowids.len() > 0 {
            let batch: Vec<_> = rowids.by_ref().take(BATCH_ROW_COUNT).collect();
            self.transaction.session.interrupt.check()?;
            self.workspace.connection.prefetch_pages(&batch, |&rowid| build.visit_row(rowid))?;
            batch.into_iter().try_for_each(&change_row)?;
        }
        Ok(())
    }
}

/// Waits for the transactions whose locks now conflict with `lock`, and delays no later one. As in
/// PostgreSQL, a unique index therefore judges the rows that those have written.
fn wait_for_open_writers(session: &SessionState, lock: Lock) -> SqlResult<()> {
    let (locks, target) = (&session.database.locks, LockTarget::EarlierWriters);
    for (owner, mode) in locks.list_holders(lock.target) {
        if are_conflicting(mode, lock.mode) {
            locks.try_acquire(&owner, Lock { target, mode: Mode::SHARED });
        }
    }
    session.probe_lock(Lock { target, mode: Mode::EXCLUSIVE }, true).map(drop)
}
