//! Remembers which locks recent commits held, to tell whether a snapshot is too old for a lock.

use celldb_protocol::Lsn;
use rustc_hash::FxHashMap;

use crate::locks::{Lock, LockTarget, Mode, are_conflicting};

const MAX_TARGET_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct RecentCommits {
    /// For each mode, the last commit that held the target in that mode.
    targets: FxHashMap<LockTarget, [Lsn; Mode::COUNT]>,
    /// Commits up to this LSN are forgotten, and count as having held every lock.
    horizon: Lsn,
}

impl RecentCommits {
    /// Returns whether a commit after `snapshot_lsn` may have held a lock that conflicts with `lock`.
    pub fn has_conflict(&self, lock: Lock, snapshot_lsn: Lsn) -> bool {
        snapshot_lsn < self.horizon
            || self.targets.get(&lock.target).is_some_and(|lsns| {
                let mut commits = lock.mode.list_family().into_iter().zip(lsns);
                commits.any(|(mode, &lsn)| lsn > snapshot_lsn && are_conflicting(mode, lock.mode))
            })
    }

    pub fn add_commit(&mut self, lsn: Lsn, locks: &[Lock], oldest_snapshot_lsn: Lsn) {
        if self.targets.len() + locks.len() > MAX_TARGET_COUNT {
            self.targets.retain(|_, lsns| lsns.iter().any(|&lsn| lsn > oldest_snapshot_lsn));
            if self.targets.len() + locks.len() > MAX_TARGET_COUNT / 2 {
                return self.forget_commits(lsn);
            }
        }
        for lock in locks.iter().filter(|lock| !lock.target.is_coarse()) {
            self.targets.entry(lock.target).or_default()[lock.mode.get_index()] = lsn;
        }
    }

    pub fn forget_commits(&mut self, last_lsn: Lsn) {
        *self = Self { targets: FxHashMap::default(), horizon: last_lsn };
    }
}
