//! Bounds how often one statement, rebase or commit starts again.

use std::cell::Cell;
use std::rc::Rc;

use celldb_sql_types::SqlResult;

use super::lock_set::{LockSet, LockingMode};
use super::run::Progress;
use super::{Isolation, TransactionContext, create_serialization_error};
use crate::session::SessionState;

/// A statement runs again for each contended row that it waits for. Such an attempt gets further
/// than the earlier ones, and this many of them count as one that does not.
const PROGRESSING_ATTEMPT_RATIO: u32 = 8;
/// See [`LockSet::is_starving`].
const STARVING_ATTEMPT_COUNT: u32 = 3;
/// A reader never delays a commit. After this many attempts, it stays on its snapshot.
const MAX_READER_ATTEMPT_COUNT: u32 = 8;
/// Under the commit lock, an attempt is overtaken only while it waits for another session.
const MAX_OVERTAKEN_COUNT: u32 = 1000;

#[derive(Default)]
pub(super) struct Attempts {
    overtaken_count: u32,
    progressing_count: u32,
    best_progress: Option<Progress>,
    /// Present once these attempts have taken the commit lock, which they release at their end.
    lock_holder: Option<Rc<SessionState>>,
    /// Present if that lock is revocable.
    revocation_flag: Option<Rc<Cell<bool>>>,
    /// Present if these attempts have set [`LockSet::is_starving`].
    starving_locks: Option<Rc<LockSet>>,
}

impl Attempts {
    /// Counts a discarded attempt. After too many, a writer's next one runs under the commit lock.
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
        let is_revoked = self.revocation_flag.as_ref().is_some_and(|flag| flag.get());
        if is_revoked || self.overtaken_count >= MAX_OVERTAKEN_COUNT {
            return Err(create_serialization_error().with_detail(
                "The transaction takes too long to repeat between two other commits.",
            ));
        }
        if self.count_attempts() >= STARVING_ATTEMPT_COUNT
            && !transaction.locks.is_starving.replace(true)
        {
            self.starving_locks = Some(transaction.locks.clone());
        }
        let options = &transaction.session.database.engine.options;
        if self.count_attempts() >= options.escalation.attempt_count
            && transaction.locks.get_mode() != LockingMode::Reading
        {
            self.stop_head(transaction)?;
        }
        Ok(())
    }

    fn count_attempts(&self) -> u32 {
        self.overtaken_count + self.progressing_count / PROGRESSING_ATTEMPT_RATIO
    }

    pub fn may_reader_continue(&self) -> bool {
        self.count_attempts() < MAX_READER_ATTEMPT_COUNT
    }

    /// Delays all other commits, until the attempts end or the transaction waits for a lock. If it may
    /// fail with 40001, it delays them only for a limited time.
    pub fn stop_head(&mut self, transaction: &TransactionContext) -> SqlResult<()> {
        let TransactionContext { session, options, locks, .. } = transaction;
        if !session.has_commit_lock() {
            let is_revocable = options.isolation == Isolation::Serializable
                && !locks.is_pinned()
                && !locks.is_exclusive()
                && !transaction.locks_its_reads();
            self.revocation_flag = is_revocable.then(Rc::default);
            let commit_lock = &session.database.store.commit_lock;
            commit_lock.acquire(&session.interrupt, self.revocation_flag.clone())?;
            self.lock_holder = Some(session.clone());
        }
        Ok(())
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.starving_locks.iter().for_each(|locks| locks.stop_starving());
        if let Some(session) = &self.lock_holder {
            session.release_commit_lock();
        }
    }
}
