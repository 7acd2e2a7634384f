//! Counts a session's advisory locks, which are reentrant and have two lifetimes.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use celldb_quota::WorkingMemory;
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::locks::{AdvisoryKey, Lock, LockTarget, Mode};
use rustc_hash::FxHashMap;

const MAX_LOCK_COUNT: usize = 65_536;
/// The memory of one lock in the lock table, in [`AdvisoryLocks`] and in the session's undo log.
const LOCK_BYTES: usize = 512;
/// A map with a smaller capacity never shrinks.
const MIN_SHRUNK_CAPACITY: usize = 256;

pub(crate) fn create_advisory_lock(key: AdvisoryKey, is_shared: bool) -> Lock {
    let mode = if is_shared { Mode::SHARED } else { Mode::EXCLUSIVE };
    Lock { target: LockTarget::Advisory(key), mode }
}

/// Returns whether the count of `key` was positive. `counts` holds no zero.
pub(crate) fn decrement_count<Key: Eq + Hash>(counts: &mut FxHashMap<Key, u64>, key: Key) -> bool {
    match counts.entry(key) {
        Entry::Vacant(_) => return false,
        Entry::Occupied(entry) if *entry.get() == 1 => _ = entry.remove(),
        Entry::Occupied(entry) => *entry.into_mut() -= 1,
    }
    shrink_sparse_map(counts);
    true
}

fn shrink_sparse_map<Key: Eq + Hash>(counts: &mut FxHashMap<Key, u64>) {
    if counts.capacity() > MIN_SHRUNK_CAPACITY.max(4 * counts.len()) {
        counts.shrink_to_fit();
    }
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
    /// The session-level acquisitions of the running request that it has not released.
    request_counts: FxHashMap<Lock, u64>,
    /// Whether the running request has released a session-level acquisition of an earlier request.
    has_released_earlier_lock: bool,
    memory: RefCell<WorkingMemory>,
}

impl AdvisoryLocks {
    /// Precedes an acquisition, and charges its memory to the database.
    pub fn check_capacity(&self) -> SqlResult<()> {
        if self.counts.len() >= MAX_LOCK_COUNT {
            return Err(sql_error!(
                OUT_OF_MEMORY,
                "a session can hold at most {MAX_LOCK_COUNT} advisory locks"
            ));
        }
        self.memory.borrow_mut().resize((self.counts.len() + 1) * LOCK_BYTES)
    }

    pub fn add_lock(&mut self, lock: Lock, scope: LockScope) {
        *self.counts.entry((lock, scope)).or_default() += 1;
        if scope == LockScope::Session {
            *self.request_counts.entry(lock).or_default() += 1;
        }
    }

    pub fn finish_request(&mut self) {
        (self.request_counts, self.has_released_earlier_lock) = Default::default();
        self.release_memory();
    }

    fn release_memory(&mut self) {
        self.memory.get_mut().shrink_to(self.counts.len() * LOCK_BYTES);
    }

    pub fn has_released_earlier_lock(&self) -> bool {
        self.has_released_earlier_lock
    }

    /// Counts the session-level acquisitions of `lock` that precede the running request.
    pub fn count_earlier_acquisitions(&self, lock: Lock) -> u64 {
        self.get_count(lock, LockScope::Session) - self.request_counts.get(&lock).unwrap_or(&0)
    }

    pub fn restore_session_lock(&mut self, lock: Lock, acquisition_count: u64) {
        self.counts.insert((lock, LockScope::Session), acquisition_count);
    }

    pub fn count_locks(&self) -> usize {
        self.counts.len()
    }

    pub fn remove_lock(&mut self, lock: Lock, scope: LockScope) {
        if decrement_count(&mut self.counts, (lock, scope)) && scope == LockScope::Session {
            self.has_released_earlier_lock |= !decrement_count(&mut self.request_counts, lock);
        }
        self.release_memory();
    }

    pub fn remove_session_locks(&mut self) -> Vec<Lock> {
        let has_earlier_lock =
            self.list_session_locks().any(|lock| self.count_earlier_acquisitions(lock) > 0);
        self.has_released_earlier_lock |= has_earlier_lock;
        self.request_counts.clear();
        let removed = self.counts.extract_if(|(_, scope), _| *scope == LockScope::Session);
        let locks = removed.map(|((lock, _), _)| lock).collect();
        shrink_sparse_map(&mut self.counts);
        self.release_memory();
        locks
    }

    pub fn list_session_locks(&self) -> impl Iterator<Item = Lock> {
        self.counts.keys().filter(|(_, scope)| *scope == LockScope::Session).map(|&(lock, _)| lock)
    }

    pub fn get_count(&self, lock: Lock, scope: LockScope) -> u64 {
        self.counts.get(&(lock, scope)).copied().unwrap_or(0)
    }

    /// Returns whether the session holds `lock` in either scope.
    pub fn has_lock(&self, lock: Lock) -> bool {
        self.get_count(lock, LockScope::Session) + self.get_count(lock, LockScope::Transaction) > 0
    }
}
