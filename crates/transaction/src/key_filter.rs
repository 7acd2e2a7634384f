//! Tells by one comparison of hashes that a committed change is outside the ranges of point reads.
//!
//! A transaction is validated against each commit during its life, so a database with many open
//! transactions makes far more of these tests than reads.

use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::Arc;

use celldb_sql_types::{Collation, Context, StoredValue};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::history::CommittedChange;
use crate::key::encode_small_field;
use crate::{AccessPath, IndexSchema, Key, KeyRange, KeySource, Row, RowId, TableSchema};

/// For each index, the hashes of the first key field in the old and the new row, if they have one.
pub(crate) type KeyHashes = SmallVec<[Option<[u32; 2]>; 2]>;

/// The first key field of all entries in a range.
enum Point {
    Row(RowId),
    Index { number: usize, hash: u32 },
}

pub(crate) struct KeyFilter<'a> {
    table: &'a Arc<TableSchema>,
    points: SmallVec<[Point; 4]>,
}

impl<'a> KeyFilter<'a> {
    /// Returns `None` unless each of `ranges` fixes its first field.
    pub fn new(
        table: &'a Arc<TableSchema>,
        ranges: impl Iterator<Item = (AccessPath, &'a KeyRange<Key>)>,
    ) -> Option<Self> {
        let get_first_field = |bound: &'a Bound<Key>| match bound {
            Bound::Included(key) | Bound::Excluded(key) => key.first(),
            Bound::Unbounded => None,
        };
        let create_point = |(path, range): (_, &'a KeyRange<Key>)| {
            let end = get_first_field(&range.end)?;
            match (path, get_first_field(&range.start).filter(|&start| start == end)?) {
                (AccessPath::Table, &StoredValue::Integer(row_id)) => Some(Point::Row(row_id)),
                (AccessPath::Table, _) => None,
                (AccessPath::Index(number), field) => {
                    Some(Point::Index { number, hash: hash_field(&table.indexes[number], field)? })
                }
            }
        };
        Some(Self { table, points: ranges.map(create_point).collect::<Option<_>>()? })
    }

    /// Returns `false` only if both images of `change` are outside all the ranges.
    pub fn may_match(&self, change: &CommittedChange, context: &dyn Context) -> bool {
        self.points.iter().any(|point| match *point {
            Point::Row(row_id) => change.row.row_id == row_id,
            // The numbers of the indexes belong to one schema.
            Point::Index { .. } if !Arc::ptr_eq(&change.table, self.table) => true,
            Point::Index { number, hash } => {
                let hashes = change.key_hashes.get_or_init(|| hash_keys(change, context));
                hashes[number].is_none_or(|hashes| hashes.contains(&hash))
            }
        })
    }
}

/// It runs under a borrow of the history, so it evaluates no expression and skips large values.
fn hash_keys(change: &CommittedChange, context: &dyn Context) -> KeyHashes {
    let (old_row, new_row) = (change.row.old_row.as_ref(), change.row.new_row.as_ref());
    let hash_index = |index: &IndexSchema| {
        let key = index.keys.first().filter(|_| !index.has_expression())?;
        let KeySource::Column(column_index) = key.source else { return None };
        let hash_row = |row: &Row| {
            hash_field(index, &encode_small_field(&row[column_index], key.data_type, context)?)
        };
        let first_hash = hash_row(old_row.or(new_row)?)?;
        Some([first_hash, old_row.and(new_row).map_or(Some(first_hash), hash_row)?])
    };
    change.table.indexes.iter().map(hash_index).collect()
}

/// Returns `None` for a field that may equal one with other bytes.
fn hash_field(index: &IndexSchema, field: &StoredValue) -> Option<u32> {
    let is_binary = index.keys.first()?.data_type.get_collation() == Collation::Binary;
    let hash = match field {
        StoredValue::Null => 0,
        StoredValue::Integer(integer) => FxBuildHasher.hash_one(integer),
        StoredValue::Text(text) if is_binary => FxBuildHasher.hash_one(text),
        StoredValue::Blob(bytes) if is_binary => FxBuildHasher.hash_one(bytes),
        _ => return None,
    };
    Some(hash as u32)
}
