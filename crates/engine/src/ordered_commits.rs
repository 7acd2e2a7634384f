//! The recent commits, with their rows. Each is kept until no open transaction has an older snapshot.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{RowId, TableWrite};
use smallvec::SmallVec;

/// Bounds the commits that a database keeps, and those that one transaction keeps.
pub(crate) const MAX_HISTORY_BYTES: usize = 4 << 20;

pub(crate) enum WrittenRows {
    /// The last `inserted_count` rows are new.
    Rows { rows: Box<[RowId]>, inserted_count: usize },
    /// A pinned transaction does not record its rows.
    Tables(Box<[Oid]>),
}

pub(crate) struct OrderedCommit {
    pub lsn: Lsn,
    /// Orders the commit among the statements.
    pub position: i64,
    /// One entry for each table.
    pub writes: SmallVec<[TableWrite; 4]>,
    pub rows: WrittenRows,
    /// For each table, the end of the last statement that has written it. Deferred triggers have none.
    pub write_positions: SmallVec<[(Oid, i64); 4]>,
    /// The tables that it has searched, or read by a key.
    pub read_table_ids: SmallVec<[Oid; 4]>,
}

impl OrderedCommit {
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + match &self.rows {
                WrittenRows::Rows { rows, .. } => size_of_val(&**rows),
                WrittenRows::Tables(table_ids) => size_of_val(&**table_ids),
            }
    }
}

#[derive(Default)]
pub(crate) struct OrderedCommits {
    /// In the order of their LSNs.
    commits: VecDeque<Rc<OrderedCommit>>,
    size: usize,
    /// The last commit that was dropped while a transaction still needed it.
    horizon: Lsn,
    /// The number of open transactions with each snapshot.
    snapshot_counts: BTreeMap<Lsn, usize>,
    last_position: i64,
}

impl OrderedCommits {
    /// Returns the position of a statement or a commit.
    pub fn allocate_position(&mut self) -> i64 {
        self.last_position += 1;
        self.last_position
    }

    /// Keeps the commits after `lsn`, until [`remove_snapshot`](Self::remove_snapshot).
    pub fn add_snapshot(&mut self, lsn: Lsn) {
        *self.snapshot_counts.entry(lsn).or_default() += 1;
    }

    pub fn remove_snapshot(&mut self, lsn: Lsn) {
        match self.snapshot_counts.get_mut(&lsn) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.snapshot_counts.remove(&lsn),
        }
        let Some(&oldest_lsn) = self.snapshot_counts.keys().next() else {
            return *self = Self { last_position: self.last_position, ..Self::default() };
        };
        while let Some(commit) = self.commits.pop_front_if(|commit| commit.lsn <= oldest_lsn) {
            self.size -= commit.get_size();
        }
    }

    pub fn has_snapshots(&self) -> bool {
        !self.snapshot_counts.is_empty()
    }

    pub fn add_commit(&mut self, commit: OrderedCommit) {
        self.size += commit.get_size();
        self.commits.push_back(Rc::new(commit));
        while let Some(commit) = self.commits.pop_front_if(|_| self.size > MAX_HISTORY_BYTES) {
            (self.size, self.horizon) = (self.size - commit.get_size(), commit.lsn);
        }
    }

    /// Returns the commits after `snapshot_lsn`, or `None` if some of them have been dropped.
    pub fn list_commits(
        &self,
        snapshot_lsn: Lsn,
    ) -> Option<impl Iterator<Item = &Rc<OrderedCommit>>> {
        let index = self.commits.partition_point(|commit| commit.lsn <= snapshot_lsn);
        (self.horizon <= snapshot_lsn).then(|| self.commits.range(index..))
    }
}
