//! Commits a transaction: rebases it until it is on the head, then appends its overlay.

use celldb_sql_types::{SqlError, SqlResult};

use super::host::RunMode;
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
        let mut attempt_count = 0;
        loop {
            while let Some(lock) = self.context.locks.find_revoked_lock() {
                self.context.locks.acquire_lock(lock, true)?;
            }
            let workspace = self.get_workspace();
            workspace.is_valid &= workspace.snapshot_lsn == session.database.store.get_head().lsn;
            self.update_workspace()?;
            if let Some(workspace) = &self.workspace
                && try_commit(&self.context, workspace, receipt)?
            {
                return Ok(());
            }
            self.get_workspace().is_valid = false;
            self.count_attempt(&mut attempt_count);
        }
    }
}

/// Returns `false` if the transaction was overtaken while it waited for a page or a lock.
fn try_commit(
    context: &TransactionContext,
    workspace: &Workspace,
    receipt: Option<&Receipt>,
) -> SqlResult<bool> {
    let TransactionContext { session, locks, .. } = context;
    let (database, connection) = (&session.database, &workspace.connection);
    let inputs = &mut context.create_inputs();
    let (result, is_stale) = workspace.use_host(context, RunMode::Original, inputs, |host| {
        connection.sql.check_deferred_constraints(&connection.catalog, host)
    });
    if is_stale && !result.as_ref().is_err_and(super::is_transient) {
        return Ok(false);
    }
    result.inspect_err(|_| inputs.send_notices(&*session.context))?;
    let has_locks = || locks.find_revoked_lock().is_none();
    let Some(lsn) = database.try_commit(connection, receipt, &session.interrupt, has_locks)? else {
        return Ok(false);
    };
    inputs.send_notices(&*session.context);
    locks.publish_commit(lsn);
    session.observe_database();
    Ok(true)
}
