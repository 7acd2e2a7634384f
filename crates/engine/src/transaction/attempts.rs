//! Bounds how often one statement, rebase or commit starts again.

use celldb_sql_types::SqlResult;

use super::TransactionContext;
use super::run::Progress;

/// A statement runs again for each contended row that it waits for. Such an attempt gets further
/// than the earlier ones, and this many of them count as one that does not.
const PROGRESSING_ATTEMPT_RATIO: u32 = 8;

#[derive(Default)]
pub(super) struct Attempts {
    overtaken_count: u32,
    progressing_count: u32,
    best_progress: Option<Progress>,
}

impl Attempts {
    /// Counts a discarded attempt. After too many, the transaction queues for the database lock,
    /// which stops new writers.
    pub fn add_attempt(
        &mut self,
        transaction: &TransactionContext,
        progress: Progress,
    ) -> SqlResult<()> {
        metrics::counter!("celldb_compute_discarded_runs_total").increment(1);
        match self.best_progress.is_some_and(|best_progress| progress > best_progress) {
            true => self.progressing_count += 1,
            false => self.overtaken_count += 1,
        }
        self.best_progress = self.best_progress.max(Some(progress));
        let TransactionContext { session, locks, .. } = transaction;
        let attempt_count =
            self.overtaken_count + self.progressing_count / PROGRESSING_ATTEMPT_RATIO;
        if attempt_count >= session.database.engine.options.escalation.attempt_count {
            locks.lock_database_shared(true)?;
            locks.queue_for_database_lock();
        }
        Ok(())
    }
}
