//! Remembers which locks recent commits held and which tables they wrote, to tell whether a snapshot
//! is too old for a lock or a table.

use std::cmp::Reverse;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use rustc_hash::FxHashMap;

use crate::locks::{Lock, LockTarget, Mode, are_conflicting};

const MAX_TARGET_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct RecentCommits {
    /// For each mode, the last commit that held the target in that mode.
    targets: FxHashMap<LockTarget, [Lsn; Mode::COUNT]>,
    /// Commits up to this LSN are forgotten, and count as having held every lock.
    horizon: Lsn,
    /// The last commit that wrote each table.
    tables: FxHashMap<Oid, Lsn>,
    /// Commits up to this LSN count as having written every table.
    table_horizon: Lsn,
}

impl RecentCommits {
    /// Returns whether a commit after `snapshot_lsn` may have changed the table `table_id`.
    pub fn has_changed_table(&self, table_id: Oid, snapshot_lsn: Lsn) -> bool {
        snapshot_lsn < self.table_horizon
            || self.tables.get(&table_id).is_some_and(|&lsn| lsn > snapshot_lsn)
    }

    pub fn add_written_tables(&mut self, lsn: Lsn, table_ids: impl Iterator<Item = Oid>) {
        self.tables.extend(table_ids.map(|table_id| (table_id, lsn)));
    }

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
            let Some(kept_count) = (MAX_TARGET_COUNT / 2).checked_sub(locks.len()) else {
                (self.targets, self.horizon) = (FxHashMap::default(), lsn);
                return;
            };
            self.advance_horizon(kept_count, oldest_snapshot_lsn);
        }
        for lock in locks.iter().filter(|lock| !lock.target.is_coarse()) {
            self.targets.entry(lock.target).or_default()[lock.mode.get_index()] = lsn;
        }
    }

    /// Forgets the commits up to `min_horizon`, and as many more as leave `kept_count` targets.
    fn advance_horizon(&mut self, kept_count: usize, min_horizon: Lsn) {
        let get_last_lsn =
            |lsns: &[Lsn; Mode::COUNT]| lsns.iter().copied().fold(Lsn::ZERO, Lsn::max);
        let mut last_lsns: Vec<_> = self.targets.values().map(get_last_lsn).collect();
        let (_, &mut horizon, _) =
            last_lsns.select_nth_unstable_by_key(kept_count, |&lsn| Reverse(lsn));
        self.horizon = horizon.max(min_horizon);
        self.targets.retain(|_, lsns| get_last_lsn(lsns) > self.horizon);
    }

    pub fn forget_commits(&mut self, last_lsn: Lsn) {
        *self = Self { horizon: last_lsn, table_horizon: last_lsn, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use celldb_sql::{LockMode, RowId};

    use super::*;

    #[test]
    fn old_snapshot_does_not_make_recent_ones_stale() {
        let create_lock = |rowid| Lock {
            target: LockTarget::Row(RowId { table_id: 1, rowid: rowid as i64 }),
            mode: Mode::Row(LockMode::Update),
        };
        let mut commits = RecentCommits::default();
        for lsn in 1..3 * MAX_TARGET_COUNT as u64 {
            commits.add_commit(Lsn(lsn), &[create_lock(lsn)], Lsn::ZERO);
            assert!(commits.targets.len() <= MAX_TARGET_COUNT);
            assert!(!commits.has_conflict(create_lock(0), Lsn(lsn.saturating_sub(1000))));
            for commit_lsn in [1, lsn.div_ceil(2), lsn] {
                assert!(commits.has_conflict(create_lock(commit_lsn), Lsn(commit_lsn - 1)));
            }
        }
    }
}
