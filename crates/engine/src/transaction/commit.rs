//! Commits a transaction: rebases it until it is on the head, then appends its overlay.

use celldb_sql::TransactionState;
use celldb_sql_types::{SqlError, SqlResult};

use super::attempts::Attempts;
use super::lock_set::LockingMode;
use super::run::{FinishedRun, RunKind};
use super::workspace::Workspace;
use super::{Transaction, TransactionContext};
use crate::LogError;
use crate::connection::SchemaFingerprint;
use crate::ordered_commits::WrittenRows;
use crate::{MAX_RECEIPT_RESULT_SIZE, Receipt};

/// The replay of a transaction with this many locks yields, so other commits would overtake it.
const LONG_REPLAY_LOCK_COUNT: usize = 256;

impl Transaction {
    /// Appends the transaction to the log, with `receipt`, and releases its locks without waiting
    /// for a quorum. A transaction without writes appends only `receipt`.
    ///
    /// Returns the state of the runs that have committed, which a replay may have changed. An error
    /// means that the transaction has not committed and never will.
    pub fn commit(mut self, receipt: Option<&Receipt>) -> SqlResult<TransactionState> {
        self.append_writes(receipt).map(|()| self.get_sql_state())
    }

    fn append_writes(&mut self, receipt: Option<&Receipt>) -> SqlResult<()> {
        self.check_not_failed()?;
        self.context.locks.check_pages_held()?;
        if !self.has_writes() {
            if self.context.locks.get_mode() != LockingMode::Reading {
                check_later_reads(&self.context)?;
            }
            if receipt.is_none() {
                return Ok(());
            }
            self.become_empty_writer()?;
        }
        if let Some(size) = receipt
            .map(|receipt| receipt.result.len())
            .filter(|&size| size > MAX_RECEIPT_RESULT_SIZE)
        {
            return Err(SqlError::internal(format!(
                "receipt of {size} bytes exceeds {MAX_RECEIPT_RESULT_SIZE} bytes"
            )));
        }
        let session = self.context.session.clone();
        // An error does not apply to a commit that frees pages.
        let capacity = session.interrupt.wait(session.database.log.wait_for_capacity())?;
        let mut attempts = Attempts::default();
        while !self.context.locks.is_pinned() {
            let locks = &self.context.locks;
            session.regain_revoked_locks(true)?;
            while let Some(lock) = locks.find_revoked_lock() {
                locks.acquire_lock(lock, true)?;
            }
            if locks.get_lock_count() >= LONG_REPLAY_LOCK_COUNT {
                attempts.stop_head(&self.context)?;
            }
            session.database.store.commit_lock.wait_until_allowed(&session.interrupt)?;
            let (_, workspace) = self.split_workspace();
            workspace.is_valid &= workspace.is_on_head(&session);
            if !workspace.is_valid {
                self.update_workspace()?;
                if self.context.locks.is_pinned() {
                    break;
                }
            }
            let (context, workspace) = self.split_workspace();
            let Some(checks) = try_commit(context, workspace, receipt, capacity)? else {
                return Ok(());
            };
            attempts.add_attempt(context, checks.discard(context, workspace)?)?;
        }
        self.commit_pinned(receipt, capacity, attempts)
    }

    /// Lets a transaction without writes commit a receipt. It keeps its locks, and stays serialized
    /// at its snapshot, so its reads are not replayed.
    fn become_empty_writer(&mut self) -> SqlResult<()> {
        (self.history, self.savepoints) = Default::default();
        self.context.ordered_values.borrow_mut().later_reads = Default::default();
        self.context.locks.begin_writing(true)?;
        // The first schema change creates the table of receipts.
        if self.update_workspace()?.connection.schema == Some(SchemaFingerprint::default()) {
            self.pin_for_definition(&[])?;
            self.split_workspace().1.connection.schema = None;
        }
        Ok(())
    }

    /// A pinned transaction has one attempt, so the head stands still during it.
    fn commit_pinned(
        &mut self,
        receipt: Option<&Receipt>,
        capacity: Result<(), LogError>,
        mut attempts: Attempts,
    ) -> SqlResult<()> {
        // Deferred checks may take long, or wait for a lock.
        if self.update_workspace()?.connection.sql.has_pending_rows() {
            if self.has_pending_prefix() {
                self.lock_and_apply_prefix()?;
            }
            let (context, workspace) = self.split_workspace();
            run_deferred_checks(context, workspace).keep(context)?.0?;
        }
        let (context, workspace) = self.split_workspace();
        workspace.connection.stage_writes()?;
        context.session.regain_revoked_locks(true)?;
        attempts.stop_head(context)?;
        context.locks.check_pages_held()?;
        workspace.advance(&context.session)?;
        if self.has_pending_prefix() {
            self.replay_prefix()?;
        }
        let (context, workspace) = self.split_workspace();
        let pending_checks = try_commit(context, workspace, receipt, capacity)?;
        assert!(pending_checks.is_none(), "TXN-6 violated: a pinned commit was overtaken");
        Ok(())
    }
}

fn run_deferred_checks(context: &TransactionContext, workspace: &Workspace) -> FinishedRun<()> {
    let connection = &workspace.connection;
    if connection.sql.has_pending_rows() {
        context.session.context.stop_statement_timer();
    }
    workspace.run_function(context, RunKind::Original, None, &context.create_inputs(), |run| {
        connection.sql.check_deferred_constraints(&connection.catalog, run)
    })
}

fn check_later_reads(context: &TransactionContext) -> SqlResult<()> {
    let result = context.ordered_values.borrow().later_reads.check_reads();
    result.inspect_err(|_| context.locks.save_row_locks_for_retry())
}

/// Runs the deferred checks and triggers, whose effects are kept together with the commit. Returns
/// their run if the transaction was overtaken while it waited for a page or a lock.
fn try_commit(
    context: &TransactionContext,
    workspace: &Workspace,
    receipt: Option<&Receipt>,
    capacity: Result<(), LogError>,
) -> SqlResult<Option<FinishedRun<()>>> {
    assert!(workspace.is_valid, "TXN-1 violated: the overlay does not match the history");
    let TransactionContext { session, locks, .. } = context;
    let connection = &workspace.connection;
    let checks = run_deferred_checks(context, workspace);
    if checks.is_stale(context) {
        return Ok(Some(checks));
    }
    if checks.result.is_err() {
        return checks.keep(context)?.0.map(|()| None);
    }
    check_later_reads(context)?;
    context
        .ordered_values
        .borrow()
        .claims
        .check_skips(locks.tables.borrow().list_written_tables())?;
    let receipt = receipt.map(|receipt| {
        session.context.complete_receipt(receipt.clone(), checks.effects.get_notices())
    });
    let mut pending_checks = Some(checks);
    let confirm = |is_freeing: bool| {
        if !is_freeing {
            capacity?;
        }
        locks.check_pages_held()?;
        locks.assert_locks_held();
        let has_locks = locks.find_revoked_lock().is_none()
            && session.lock_owner.find_revoked_lock().is_none()
            && session.database.store.commit_lock.allows_commit(&session.interrupt);
        let checks = pending_checks.take_if(|checks| has_locks && !checks.is_stale(context));
        Ok(checks.map(|checks| checks.keep(context)).transpose()?.is_some())
    };
    if let Some(lsn) =
        session.database.try_commit(connection, receipt.as_ref(), &session.interrupt, confirm)?
    {
        locks.publish_commit(lsn);
        // By TXN-4, it has locked each existing row that it has changed.
        let list_rows =
            || (locks.list_written_rows().into_iter()).chain(workspace.inserted_rows.list_rows());
        if let Some(watch) = session.database.row_watch.borrow().upgrade() {
            watch.add_rows(list_rows());
        }
        context.ordered_values.borrow_mut().publish_commit(lsn, || match locks.is_pinned() {
            true => WrittenRows::Tables(locks.tables.borrow().list_written_tables().collect()),
            false => WrittenRows::Rows {
                rows: list_rows().collect(),
                inserted_count: workspace.inserted_rows.len(),
            },
        });
        session.observe_database();
    }
    Ok(pending_checks)
}
