//! Row images, with which a READ COMMITTED transaction moves its writes to a newer snapshot.
//!
//! Its statements cannot run again, because they may now match other rows. Their results can be
//! copied instead: row locks have kept the rows unchanged, and key locks have kept new keys free.

use celldb_sql::RowId;
use celldb_sql::row_image::{
    RowImage, delete_row, get_image_size, insert_row, read_row, restore_row, update_row,
};
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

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
}

impl RowChange {
    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.image.as_deref().map_or(0, get_image_size)
    }
}

/// Reads the rows of `writes`, and adds the inserted ones to `inserted_rows`.
pub(super) fn capture_changes(
    sqlite: &Connection,
    writes: &[RowWrite],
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
        Ok(RowChange { kind, table_id: row.table_id, row: reference, image })
    };
    steps.into_iter().map(capture_change).collect()
}

pub(super) fn apply_changes(
    sqlite: &Connection,
    changes: &[RowChange],
    inserted_rows: &mut InsertedRows,
) -> rusqlite::Result<()> {
    for &RowChange { kind, table_id, row, ref image } in changes {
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
        match image {
            _ if row.table_id != table_id => {}
            Some(image) if kind == ChangeKind::Restore => restore_row(sqlite, row, image)?,
            Some(image) => update_row(sqlite, row, image)?,
            None if kind == ChangeKind::Delete => delete_row(sqlite, row)?,
            None => {}
        }
    }
    Ok(())
}
