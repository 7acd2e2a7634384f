//! Commits a transaction: rebases it until it is on the head, then appends its overlay.

use celldb_sql_types::{SqlError, SqlResult};

use super::attempts::Attempts;
use super::run::{FinishedRun, RunKind};
use super::workspace::Workspace;
use super::{Transaction, TransactionContext};
use crate::{MAX_RECEIPT_RESULT_SIZE, Receipt};

impl Transaction {
    /// Appends the transaction to the log, with `receipt`, and releases its locks without waiting
    /// for a quorum. A transaction without writes appends nothing.
    ///
    /// An error means that the transaction has not committed and never will.
    pub fn commit(mut self, receipt: Option<&Receipt>) -> SqlResult<()> {
        self.check_not_failed()?;
        if !self.has_writes() {
            return Ok(());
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
        session.interrupt.wait(session.database.log.wait_for_capacity())??;
        let mut attempts = Attempts::default();
        loop {
            while let Some(lock) = self.context.locks.find_revoked_lock() {
                self.context.locks.acquire_lock(lock, true)?;
            }
            let (_, workspace) = self.split_workspace();
            workspace.is_valid &= workspace.is_on_head(&session);
            self.update_workspace()?;
            let (context, workspace) = self.split_workspace();
            let Some(checks) = try_commit(context, workspace, receipt)? else { return Ok(()) };
            attempts.add_attempt(context, checks.discard(context, workspace)?)?;
        }
    }
}

/// Runs the deferred checks and triggers, whose effects are kept together with the commit. Returns
/// their run if the transaction was overtaken while it waited for a page or a lock.
fn try_commit(
    context: &TransactionContext,
    workspace: &Workspace,
    receipt: Option<&Receipt>,
) -> SqlResult<Option<FinishedRun<()>>> {
    assert!(workspace.is_valid, "TXN-1 violated: the overlay does not match the history");
    let TransactionContext { session, locks, .. } = context;
    let connection = &workspace.connection;
    let checks =
        workspace.run_function(context, RunKind::Original, &context.create_inputs(), |run| {
            connection.sql.check_deferred_constraints(&connection.catalog, run)
        });
    if checks.is_stale(context) {
        return Ok(Some(checks));
    }
    if checks.result.is_err() {
        return checks.keep(context)?.0.map(|()| None);
    }
    let mut pending_checks = Some(checks);
    let confirm = || {
        locks.assert_locks_held();
        let has_locks = locks.find_revoked_lock().is_none();
        let checks = pending_checks.take_if(|checks| has_locks && !checks.is_stale(context));
        Ok(checks.map(|checks| checks.keep(context)).transpose()?.is_some())
    };
    if let Some(lsn) =
        session.database.try_commit(connection, receipt, &session.interrupt, confirm)?
    {
        locks.publish_commit(lsn);
        session.observe_database();
    }
    Ok(pending_checks)
}
