//! Row images, with which a READ COMMITTED transaction moves its writes to a newer snapshot.
//!
//! Its statements cannot run again, because they may now match other rows. Their results can be
//! copied instead: row locks have kept the rows unchanged, and key locks have kept new keys free.
//! A hash of each row as it was locked verifies that, so a fault in locking overwrites no commit.

use std::hash::{Hash, Hasher};

use celldb_sql::RowId;
use celldb_sql::row_image::{
    RowImage, delete_row, get_image_size, insert_row, read_row, restore_row, update_row,
};
use celldb_sql_types::SqlResult;
use rusqlite::Connection;
use rusqlite::types::Value;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3Default;

use super::create_serialization_error;
use crate::vfs::{RowWrite, WriteKind};

/// No table has id 0, so this matches nothing.
const ABSENT_ROW: RowId = RowId { table_id: 0, rowid: 0 };

/// The rows that the transaction has inserted. They get new rowids on each snapshot.
#[derive(Default)]
pub(super) struct InsertedRows {
    rows: Vec<RowId>,
    indexes: FxHashMap<RowId, usize>,
}

impl InsertedRows {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn list_rows(&self) -> impl Iterator<Item = RowId> {
        self.rows.iter().copied()
    }

    pub fn contains(&self, row: RowId) -> bool {
        self.indexes.contains_key(&row)
    }

    pub fn add_inserts(&mut self, writes: &[RowWrite]) {
        let inserts = writes.iter().filter(|write| write.kind == WriteKind::Insert);
        inserts.for_each(|write| self.add_row(write.row));
    }

    /// Keeps the indexes of the later rows, although `changes` are not applied.
    pub fn skip_inserts(&mut self, changes: &[RowChange]) {
        let inserts = changes.iter().filter(|change| change.kind == ChangeKind::Insert);
        inserts.for_each(|_| self.add_row(ABSENT_ROW));
    }

    fn add_row(&mut self, row: RowId) {
        self.indexes.insert(row, self.rows.len());
        self.rows.push(row);
    }

    pub fn truncate(&mut self, length: usize) {
        if length < self.rows.len() {
            self.rows.truncate(length);
            self.indexes = self.rows.iter().copied().zip(0..).collect();
        }
    }
}

/// Identifies a row on every snapshot.
#[derive(Clone, Copy)]
enum RowReference {
    Committed { rowid: i64 },
    Inserted { index: usize },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChangeKind {
    Insert,
    Update,
    Delete,
    /// Adds a row that a `Delete` of the same statement has removed, with the same rowid.
    Restore,
}

impl From<WriteKind> for ChangeKind {
    fn from(kind: WriteKind) -> Self {
        match kind {
            WriteKind::Insert => Self::Insert,
            WriteKind::Update => Self::Update,
            WriteKind::Delete => Self::Delete,
        }
    }
}

pub(super) struct RowChange {
    kind: ChangeKind,
    table_id: u32,
    row: RowReference,
    /// The row at the end of its statement, or `None` if it no longer existed.
    image: Option<RowImage>,
    /// The [`hash_row`] of a committed row before its statement changed it.
    previous_hash: Option<u64>,
}

impl RowChange {
    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.image.as_deref().map_or(0, get_image_size)
    }
}

/// Returns a hash of the columns of `row`, which need not exist.
pub(super) fn hash_row(sqlite: &Connection, row: RowId) -> rusqlite::Result<u64> {
    let mut hasher = Xxh3Default::new();
    for value in read_row(sqlite, row)?.iter().flatten() {
        std::mem::discriminant(value).hash(&mut hasher);
        match value {
            Value::Null => {}
            Value::Integer(integer) => integer.hash(&mut hasher),
            Value::Real(real) => real.to_bits().hash(&mut hasher),
            Value::Text(text) => text.hash(&mut hasher),
            Value::Blob(bytes) => bytes.hash(&mut hasher),
        }
    }
    Ok(hasher.finish())
}

/// Returns a hash of the rows of `writes`. It depends neither on their order, nor on the rowids of the
/// rows that they insert or that `earlier_rows` has. An insert can reuse the rowid of a deleted row.
pub(super) fn hash_writes(
    sqlite: &Connection,
    writes: &[RowWrite],
    earlier_rows: &InsertedRows,
) -> rusqlite::Result<u64> {
    let deletes = writes.iter().enumerate().filter(|(_, write)| write.kind == WriteKind::Delete);
    let last_deletes: FxHashMap<_, _> = deletes.map(|(index, write)| (write.row, index)).collect();
    let mut new_rows = FxHashSet::default();
    writes.iter().enumerate().try_fold(0, |sum: u64, (index, &RowWrite { kind, row })| {
        new_rows.extend((kind == WriteKind::Insert).then_some(row));
        let rowid = (!earlier_rows.contains(row) && !new_rows.contains(&row)).then_some(row.rowid);
        let is_deleted = last_deletes.get(&row).is_some_and(|&last_index| last_index >= index);
        let content_hash = (!is_deleted).then(|| hash_row(sqlite, row)).transpose()?;
        let mut hasher = Xxh3Default::new();
        (row.table_id, rowid, content_hash).hash(&mut hasher);
        Ok(sum.wrapping_add(hasher.finish()))
    })
}

/// Reads the rows of `writes`, and adds the inserted ones to `inserted_rows`. `previous_hashes` has
/// the [`hash_row`] of each row that the statement has locked for a write.
pub(super) fn capture_changes(
    sqlite: &Connection,
    writes: &[RowWrite],
    previous_hashes: &FxHashMap<RowId, u64>,
    inserted_rows: &mut InsertedRows,
) -> rusqlite::Result<Vec<RowChange>> {
    let mut written_rows = FxHashSet::default();
    let first_writes: Vec<_> =
        writes.iter().filter(|write| written_rows.insert(write.row)).collect();
    // Only each row's last image is known, and in the order of the writes those could collide in a
    // unique index. So if a row was written twice, all old rows are removed before any is added.
    let steps: Vec<_> = if first_writes.len() == writes.len() {
        writes.iter().map(|write| (write.kind.into(), write.row)).collect()
    } else {
        let select_rows = |is_new: bool, kind| {
            first_writes
                .iter()
                .filter(move |write| (write.kind == WriteKind::Insert) == is_new)
                .map(move |write| (kind, write.row))
        };
        select_rows(false, ChangeKind::Delete)
            .chain(select_rows(false, ChangeKind::Restore))
            .chain(select_rows(true, ChangeKind::Insert))
            .collect()
    };
    let capture_change = |(kind, row): (ChangeKind, RowId)| {
        if kind == ChangeKind::Insert {
            inserted_rows.add_row(row);
        }
        let image = match kind {
            ChangeKind::Delete => None,
            ChangeKind::Insert | ChangeKind::Update | ChangeKind::Restore => read_row(sqlite, row)?,
        };
        let reference = match inserted_rows.indexes.get(&row) {
            Some(&index) => RowReference::Inserted { index },
            None => RowReference::Committed { rowid: row.rowid },
        };
        let replaces_committed_row = matches!(reference, RowReference::Committed { .. })
            && matches!(kind, ChangeKind::Update | ChangeKind::Delete);
        let previous_hash = previous_hashes.get(&row).copied().filter(|_| replaces_committed_row);
        debug_assert_eq!(previous_hash.is_some(), replaces_committed_row, "{row:?} has no lock");
        Ok(RowChange { kind, table_id: row.table_id, row: reference, image, previous_hash })
    };
    steps.into_iter().map(capture_change).collect()
}

/// The inner result is an error if another transaction has changed one of the rows.
pub(super) fn apply_changes(
    sqlite: &Connection,
    changes: &[RowChange],
    inserted_rows: &mut InsertedRows,
) -> rusqlite::Result<SqlResult<()>> {
    for &RowChange { kind, table_id, row, ref image, previous_hash } in changes {
        if kind == ChangeKind::Insert {
            // A row that its own statement has deleted has no image.
            let inserted =
                image.as_ref().map(|image| insert_row(sqlite, table_id, image)).transpose()?;
            inserted_rows.add_row(inserted.unwrap_or(ABSENT_ROW));
            continue;
        }
        let row = match row {
            RowReference::Committed { rowid } => RowId { table_id, rowid },
            RowReference::Inserted { index } => inserted_rows.rows[index],
        };
        if previous_hash.is_some() && previous_hash != Some(hash_row(sqlite, row)?) {
            let detail = format!("A locked row of the table with OID {table_id} has changed.");
            return Ok(Err(create_serialization_error().with_detail(detail)));
        }
        match image {
            _ if row.table_id != table_id => {}
            Some(image) if kind == ChangeKind::Restore => restore_row(sqlite, row, image)?,
            Some(image) => update_row(sqlite, row, image)?,
            None if kind == ChangeKind::Delete => delete_row(sqlite, row)?,
            None => {}
        }
    }
    Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;

    #[test]
    fn refuses_to_replace_a_row_that_has_changed_since_its_lock() {
        let row = RowId { table_id: 1, rowid: 1 };
        for kind in [WriteKind::Update, WriteKind::Delete] {
            for (other_commit, is_accepted) in
                [("", true), ("UPDATE t1 SET balance = 7", false), ("DELETE FROM t1", false)]
            {
                let sqlite = Connection::open_in_memory().unwrap();
                sqlite
                    .execute_batch("CREATE TABLE t1 (balance); INSERT INTO t1 VALUES (5)")
                    .unwrap();
                let hashes = FxHashMap::from_iter([(row, hash_row(&sqlite, row).unwrap())]);
                let inserted_rows = &mut InsertedRows::default();
                let changes =
                    capture_changes(&sqlite, &[RowWrite { kind, row }], &hashes, inserted_rows);
                sqlite.execute_batch(other_commit).unwrap();
                let result = apply_changes(&sqlite, &changes.unwrap(), inserted_rows).unwrap();
                let expected = (!is_accepted).then_some(SqlState::SERIALIZATION_FAILURE);
                assert_eq!(result.err().map(|error| error.state), expected, "{other_commit}");
            }
        }
    }
}
