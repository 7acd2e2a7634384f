//! Lets the retry of a transaction run without other writers, so that it cannot conflict again.

use std::time::Duration;

use celldb_sql_types::SqlResult;
use celldb_transaction::locks::LockTarget;

use super::{Transaction, TransactionContext, TransactionOptions};

impl Transaction {
    /// Makes an unused transaction [exclusive](TransactionOptions::is_exclusive), unless the other
    /// writers could then queue behind a third one for more than `timeout`. Returns whether it is.
    pub fn try_exclude_writers(&mut self, timeout: Duration) -> SqlResult<bool> {
        let context @ TransactionContext { session, storage, rows, .. } = &*self.context;
        if !context.may_write() {
            return Ok(false);
        }
        storage.admit_transaction()?;
        session.acquire_retry_locks()?;
        // The transaction might have to wait for the tables of a pinned one.
        let has_pinned_transaction = || session.get_locks().is_locked(LockTarget::Maintenance);
        if session.has_stalled_writers.take()
            || session.has_retry_row_lock()
            || has_pinned_transaction()
            || !rows.exclude_writers(Some(timeout))?
        {
            return Ok(false);
        }
        if has_pinned_transaction() {
            rows.admit_writers();
            return Ok(false);
        }
        context.record_exclusion();
        Ok(true)
    }
}

impl TransactionContext {
    /// A transaction for which this is false never delays the writers of its own accord.
    pub(super) fn may_write(&self) -> bool {
        !self.options.get().is_read_only && self.session.context.is_owner()
    }

    pub(super) fn exclude_writers_if_requested(&self) -> SqlResult<()> {
        if self.options.get().is_exclusive && !self.excludes_writers.get() && self.may_write() {
            self.session.acquire_retry_locks()?;
            self.rows.exclude_writers(None)?;
            self.record_exclusion();
        }
        Ok(())
    }

    fn record_exclusion(&self) {
        self.options.update(|options| TransactionOptions { is_exclusive: true, ..options });
        self.excludes_writers.set(true);
        self.start_stall_limit();
    }

    /// Turns an exclusive transaction into an ordinary one. Returns whether it was exclusive.
    pub fn stop_excluding_writers(&self) -> bool {
        self.session.release_retry_locks();
        if self.excludes_writers.take() {
            self.rows.admit_writers();
        }
        let options = TransactionOptions { is_exclusive: false, ..self.options.get() };
        self.options.replace(options).is_exclusive
    }
}
