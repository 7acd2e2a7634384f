//! Runs the deferred checks and triggers of a transaction, and commits it with its receipt.

use celldb_sql_executor::{TransactionState, create_context, run_deferred_constraints};
use celldb_sql_parser::ast::ChannelCommand;
use celldb_sql_types::SqlResult;

use super::{Transaction, TransactionContext};
use crate::Receipt;
use crate::preemption::{check_scope_failure, run_in_host, run_preemptible};
use crate::storage::StorageCommitter;

impl Transaction {
    /// Appends the transaction to the log, with `receipt`, and releases its locks without waiting
    /// for a quorum. A transaction without writes appends only `receipt`.
    ///
    /// Returns the state after the deferred triggers. An error means that the transaction has not
    /// committed and never will.
    pub fn commit(mut self, receipt: Option<&Receipt>) -> SqlResult<TransactionState> {
        let result = self.append_commit(receipt);
        // The caller must send the notifications before any later commit sends its own.
        let has_channel_command =
            |state: &TransactionState| !state.list_channel_commands().is_empty();
        if !result.as_ref().is_ok_and(has_channel_command) {
            self.release_many_locks();
        }
        result
    }

    fn append_commit(&mut self, receipt: Option<&Receipt>) -> SqlResult<TransactionState> {
        self.check_not_failed()?;
        self.savepoints.clear();
        let context @ TransactionContext { session, .. } = &*self.context;
        if session.executor_state.has_deferred_events() {
            session.context.stop_statement_timer();
            let result = context
                .run_attempts(|| run_deferred_constraints(&context.read_catalog()?, context));
            result.inspect_err(|_| context.effects.take().keep(session))?;
        }
        let effects = context.effects.take();
        let state = self.get_sql_state();
        let receipt = receipt.map(|receipt| {
            let has_listen_command = (state.list_channel_commands().iter())
                .any(|command| matches!(**command, ChannelCommand::Listen(_)));
            session.context.complete_receipt(receipt.clone(), has_listen_command, &effects.notices)
        });
        effects.keep(session);
        if self.has_run_statement || receipt.is_some() {
            context.append_writes(receipt.as_ref())?;
        }
        context.reservations.is_committed.set(true);
        if std::mem::take(&mut self.has_run_statement) {
            session.database.usage.commit_count.update(|count| count + 1);
        }
        Ok(state)
    }
}

impl TransactionContext {
    fn append_writes(&self, receipt: Option<&Receipt>) -> SqlResult<()> {
        self.prepare_access()?;
        let (catalog, mut has_committed) = (self.read_catalog()?, false);
        let confirm = || check_scope_failure().and_then(|()| self.stall_limit.check_pages_held());
        let commit = || {
            let mut committer = StorageCommitter::new(&self.storage, receipt, &confirm);
            let version = self.rows.commit(&mut committer, &create_context(&catalog, self))?;
            version.inspect(|&lsn| self.record_committed_id(celldb_protocol::Lsn(lsn)));
            let last_time = self.times.last_time.get();
            self.session.database.last_commit_time.update(|time| time.max(last_time));
            if version.is_none() && receipt.is_some() {
                committer.commit_receipt()?;
            }
            has_committed = true;
            Ok(())
        };
        let result = run_preemptible(&self.session.interrupt, || run_in_host(commit));
        if has_committed { Ok(()) } else { result }
    }
}
