//! Bounds how often one statement, rebase or commit starts again.

use std::rc::Rc;

use celldb_sql_types::SqlResult;

use super::TransactionContext;
use super::run::Progress;
use crate::session::SessionState;

/// A statement runs again for each contended row that it waits for. Such an attempt gets further
/// than the earlier ones, and this many of them count as one that does not.
const PROGRESSING_ATTEMPT_RATIO: u32 = 8;

#[derive(Default)]
pub(super) struct Attempts {
    overtaken_count: u32,
    progressing_count: u32,
    best_progress: Option<Progress>,
    /// Present once these attempts have taken the commit lock, which they release at their end.
    lock_holder: Option<Rc<SessionState>>,
}

impl Attempts {
    /// Counts a discarded attempt. After too many, the next one runs under the commit lock.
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
        let session = &transaction.session;
        let attempt_count =
            self.overtaken_count + self.progressing_count / PROGRESSING_ATTEMPT_RATIO;
        if attempt_count >= session.database.engine.options.escalation.attempt_count {
            self.stop_head(session)?;
        }
        Ok(())
    }

    /// Delays all other commits, until the attempts end or the transaction waits for a lock.
    pub fn stop_head(&mut self, session: &Rc<SessionState>) -> SqlResult<()> {
        if !session.has_commit_lock() {
            session.database.store.commit_lock.acquire(&session.interrupt)?;
            self.lock_holder = Some(session.clone());
        }
        Ok(())
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        if let Some(session) = &self.lock_holder {
            session.release_commit_lock();
        }
    }
}
