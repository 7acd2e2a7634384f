//! Counts a session's advisory locks, which are reentrant and have two lifetimes.

use celldb_sql::{AdvisoryKey, LockMode};
use celldb_sql_types::{SqlResult, sql_error};
use rustc_hash::FxHashMap;

use crate::locks::{Lock, LockTarget};

const MAX_LOCK_COUNT: usize = 65_536;

pub(crate) fn create_advisory_lock(key: AdvisoryKey, is_shared: bool) -> Lock {
    let mode = if is_shared { LockMode::Share } else { LockMode::Update };
    Lock { target: LockTarget::Advisory(key), mode }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockScope {
    Session,
    Transaction,
}

/// The session holds a lock in the lock table while it has a count in either scope.
#[derive(Default)]
pub(crate) struct AdvisoryLocks {
    counts: FxHashMap<(Lock, LockScope), u64>,
}

impl AdvisoryLocks {
    pub fn check_capacity(&self) -> SqlResult<()> {
        if self.counts.len() >= MAX_LOCK_COUNT {
            return Err(sql_error!(
                OUT_OF_MEMORY,
                "a session can hold at most {MAX_LOCK_COUNT} advisory locks"
            ));
        }
        Ok(())
    }

    pub fn add_lock(&mut self, lock: Lock, scope: LockScope) {
        *self.counts.entry((lock, scope)).or_default() += 1;
    }

    /// Returns whether the count was positive.
    pub fn remove_lock(&mut self, lock: Lock, scope: LockScope) -> bool {
        let Some(count) = self.counts.remove(&(lock, scope)) else { return false };
        if count > 1 {
            self.counts.insert((lock, scope), count - 1);
        }
        true
    }

    pub fn remove_session_locks(&mut self) -> Vec<Lock> {
        let removed = self.counts.extract_if(|(_, scope), _| *scope == LockScope::Session);
        removed.map(|((lock, _), _)| lock).collect()
    }

    pub fn has_lock(&self, lock: Lock, scope: LockScope) -> bool {
        self.counts.contains_key(&(lock, scope))
    }

    pub fn has_session_locks(&self) -> bool {
        self.counts.keys().any(|(_, scope)| *scope == LockScope::Session)
    }
}
