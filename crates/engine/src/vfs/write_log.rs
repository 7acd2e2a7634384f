//! The row writes of one run of a statement, as SQLite's update hook reports them.

use celldb_sql::RowId;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteKind {
    Insert,
    Update,
    Delete,
}

/// A change that SQLite has made to a row of a user table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowWrite {
    pub kind: WriteKind,
    pub row: RowId,
}

#[derive(Default)]
pub(super) struct WriteLog {
    pub writes: Vec<RowWrite>,
    /// The index of the first insert of each row, among the first `indexed_count` writes. It is built
    /// on demand, because many statements lock no row after an insert.
    insert_indexes: FxHashMap<RowId, usize>,
    indexed_count: usize,
}

impl WriteLog {
    pub fn has_insert(&mut self, row: RowId) -> bool {
        for (index, write) in self.writes.iter().enumerate().skip(self.indexed_count) {
            if write.kind == WriteKind::Insert {
                self.insert_indexes.entry(write.row).or_insert(index);
            }
        }
        self.indexed_count = self.writes.len();
        self.insert_indexes.contains_key(&row)
    }

    /// Forgets all but the first `write_count` writes.
    pub fn truncate(&mut self, write_count: usize) {
        for write in self.writes.drain(write_count..) {
            if self.insert_indexes.get(&write.row).is_some_and(|&index| index >= write_count) {
                self.insert_indexes.remove(&write.row);
            }
        }
        self.indexed_count = self.indexed_count.min(write_count);
    }
}
