//! Finds the last commit on which a read depends (TXN-6).
//!
//! A snapshot includes commits that are not durable yet, but most reads would give the same result
//! without them, so their output need not wait. Each commit marks every prefix of the keys that it has
//! changed, and a read tests the longest prefix that all keys of its range share. Equal hashes, and
//! whatever cannot be hashed, only add dependencies.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::Bound;
use std::rc::Rc;

use celldb_sql_types::{Collation, Context, SharedCell, StoredValue, Type};
use rustc_hash::{FxHashMap, FxHasher};
use smallvec::SmallVec;

use crate::key::encode_small_field;
use crate::write_set::get_row_size;
use crate::{
    AccessPath, ColumnSet, IndexSchema, Key, KeyRange, KeySchema, KeySource, Row, RowChange, RowId,
    Storage, TableChanges, TableId, TableSchema, TransactionManager, Version,
};

/// A commit with more rows is a dependency of all reads.
const MAX_ROW_COUNT: usize = 256;
/// At this size, the marks of durable commits are removed.
const MAX_MARK_COUNT: usize = 3000;
/// The bounds on the earlier versions of updated rows, in all and for one row.
const MAX_UPDATE_COUNT: usize = 256;
const MAX_ROW_UPDATE_COUNT: usize = 16;
const MAX_OLD_ROW_BYTES: usize = 1024;

/// An update of a row by a commit that may not be durable.
struct RecentUpdate {
    version: Version,
    table_id: TableId,
    row_id: RowId,
    /// `None` if it is too large to keep.
    old_row: Option<Row>,
}

/// The changes under one prefix since it was last without a pending commit.
struct Mark {
    version: Version,
    columns: ColumnSet,
}

/// The keys that the recent commits of one database have changed.
#[derive(Default)]
pub(crate) struct RecentKeys {
    marks: FxHashMap<u64, Mark>,
    /// The last commit that `marks` may not describe.
    unknown_version: Version,
    last_version: Version,
    /// In commit order. It has all updates after `unknown_version` and `dropped_version`.
    updates: VecDeque<RecentUpdate>,
    dropped_version: Version,
}

/// The hash of a tree and of the first fields of a key. Without a field, it stands for the whole table.
#[derive(Clone)]
struct Prefix(FxHasher);

impl Prefix {
    fn from_table(table: &TableSchema) -> Self {
        let mut hasher = FxHasher::default();
        hasher.write_u32(table.id);
        Self(hasher)
    }

    fn from_row(table: &TableSchema, row_id: RowId) -> Self {
        let Self(mut hasher) = Self::from_table(table);
        hasher.write_i64(row_id);
        Self(hasher)
    }

    /// Returns the prefix of all keys from `start` to `end`.
    fn from_bounds(table: &TableSchema, path: AccessPath, start: &Key, end: &Key) -> Self {
        let mut fields =
            start.iter().zip(end).map_while(|(start, end)| (start == end).then_some(start));
        let mut prefix = Self::from_table(table);
        let AccessPath::Index(number) = path else {
            return match fields.next() {
                Some(&StoredValue::Integer(row_id)) => Self::from_row(table, row_id),
                _ => prefix,
            };
        };
        let index = &table.indexes[number];
        for (_, field) in list_hashed_keys(index).zip(fields) {
            if !prefix.try_add_field(index, field) {
                break;
            }
        }
        prefix
    }

    /// Returns `false` for a field that may equal one with other bytes.
    fn try_add_field(&mut self, index: &IndexSchema, field: &StoredValue) -> bool {
        match field {
            StoredValue::Null => index.id.hash(&mut self.0),
            StoredValue::Integer(integer) => (index.id, integer).hash(&mut self.0),
            StoredValue::Text(text) => (index.id, text).hash(&mut self.0),
            StoredValue::Blob(bytes) => (index.id, bytes).hash(&mut self.0),
            StoredValue::Real(_) => return false,
        }
        true
    }
}

/// Returns the column and the type of each leading key whose equal values have equal bytes.
fn list_hashed_keys(index: &IndexSchema) -> impl Iterator<Item = (usize, Type)> {
    index.keys.iter().map_while(|&KeySchema { ref source, data_type, .. }| {
        let is_exact = data_type.get_collation() == Collation::Binary
            && !matches!(data_type, Type::Float4 | Type::Float8);
        match *source {
            KeySource::Column(column_index) if is_exact => Some((column_index, data_type)),
            _ => None,
        }
    })
}

impl RecentKeys {
    /// Records that the commit `version` may have changed any row.
    pub fn add_unknown_commit(&mut self, version: Version) {
        (self.unknown_version, self.last_version) = (version, version);
        self.marks.clear();
        self.updates.clear();
    }

    /// Frees the memory of an idle database.
    pub fn forget_keys(&mut self) {
        (self.unknown_version, self.marks) = (self.last_version, FxHashMap::default());
        self.updates = VecDeque::new();
    }

    /// It cannot yield, so it evaluates no expression and skips large values.
    pub fn add_commit(
        &mut self,
        version: Version,
        changes: &[TableChanges],
        durable_version: Version,
        context: &dyn Context,
    ) {
        self.last_version = version;
        if self.marks.len() >= MAX_MARK_COUNT {
            self.marks.retain(|_, mark| mark.version > durable_version);
            if self.marks.len() >= MAX_MARK_COUNT / 2 {
                return self.add_unknown_commit(version);
            }
        }
        let mut add_row = |table: &TableSchema, change: &RowChange| {
            let RowChange { row_id, old_row, new_row } = change;
            let images = old_row.as_ref().zip(new_row.as_ref());
            let columns =
                images.map_or(ColumnSet::ALL, |(old, new)| ColumnSet::from_difference(old, new));
            let mut add_mark = |prefix: &Prefix| {
                let empty_mark = Mark { version, columns: ColumnSet::EMPTY };
                let mark = self.marks.entry(prefix.0.finish()).or_insert(empty_mark);
                if mark.version <= durable_version {
                    mark.columns = ColumnSet::EMPTY;
                }
                mark.columns.insert_all(&columns);
                mark.version = version;
            };
            add_mark(&Prefix::from_table(table));
            add_mark(&Prefix::from_row(table, *row_id));
            let mut add_key = |index: &IndexSchema, row: &Row| {
                let mut prefix = Prefix::from_table(table);
                list_hashed_keys(index).all(|(column_index, data_type)| {
                    let field = encode_small_field(&row[column_index], data_type, context);
                    let is_hashed = field.is_some_and(|field| prefix.try_add_field(index, &field));
                    add_mark(&prefix);
                    is_hashed
                })
            };
            table.indexes.iter().all(|index| {
                let moved_row =
                    old_row.as_ref().filter(|_| columns.intersects(&index.used_columns));
                new_row.iter().chain(moved_row).all(|row| add_key(index, row))
            })
        };
        let row_count: usize = changes.iter().map(|changes| changes.rows.len()).sum();
        let add_rows = |TableChanges { table, rows }: &TableChanges| {
            rows.iter().all(|change| add_row(table, change))
        };
        if row_count > MAX_ROW_COUNT || !changes.iter().all(add_rows) {
            return self.add_unknown_commit(version);
        }
        self.add_updates(version, changes, durable_version);
    }

    fn add_updates(
        &mut self,
        version: Version,
        changes: &[TableChanges],
        durable_version: Version,
    ) {
        for TableChanges { table, rows } in changes {
            let updates = rows.iter().filter(|row| row.old_row.is_some() && row.new_row.is_some());
            self.updates.extend(updates.map(|RowChange { row_id, old_row, .. }| RecentUpdate {
                version,
                table_id: table.id,
                row_id: *row_id,
                old_row: old_row.clone().filter(|_| get_row_size(old_row) <= MAX_OLD_ROW_BYTES),
            }));
        }
        while let Some(update) = self.updates.front()
            && (update.version <= durable_version || self.updates.len() > MAX_UPDATE_COUNT)
        {
            self.dropped_version = update.version;
            self.updates.pop_front();
        }
    }

    fn find_last_change(&self, prefix: &Prefix, columns: &ColumnSet) -> Version {
        let affects_read =
            |mark: &&Mark| mark.columns == ColumnSet::ALL || mark.columns.intersects(columns);
        let mark = self.marks.get(&prefix.0.finish()).filter(affects_read);
        mark.map_or(0, |mark| mark.version).max(self.unknown_version)
    }
}

/// Passes the dependencies of one transaction's reads to its storage. Each method takes the `version`
/// of the state that is read, and the `columns` that are used besides the key.
#[derive(Clone)]
pub(crate) struct DependencyTracker {
    pub manager: Rc<TransactionManager>,
    pub storage: Rc<dyn Storage>,
}

impl DependencyTracker {
    fn get_keys(&self) -> &SharedCell<RecentKeys> {
        &self.manager.recent_keys
    }

    /// Returns `false` if no read of `columns` can depend on a commit that is not durable.
    pub fn has_pending_change(&self, table: &TableSchema, columns: &ColumnSet) -> bool {
        let version =
            self.get_keys().borrow().find_last_change(&Prefix::from_table(table), columns);
        version > 0 && version > self.storage.get_durable_version()
    }

    /// Returns the versions of a row that the updates after the durable commit have replaced, or
    /// `None` unless all are known. Inserts and deletes are not among them.
    pub fn list_replaced_rows(
        &self,
        table_id: TableId,
        row_id: RowId,
    ) -> Option<SmallVec<[Row; 4]>> {
        let (keys, durable_version) =
            (self.get_keys().borrow(), self.storage.get_durable_version());
        if keys.unknown_version.max(keys.dropped_version) > durable_version {
            return None;
        }
        let updates = keys.updates.iter().filter(|update| {
            (update.row_id, update.table_id) == (row_id, table_id)
                && update.version > durable_version
        });
        if updates.clone().nth(MAX_ROW_UPDATE_COUNT).is_some() {
            return None;
        }
        updates.map(|update| update.old_row.clone()).collect()
    }

    pub fn record_row(
        &self,
        table: &TableSchema,
        row_id: RowId,
        columns: &ColumnSet,
        version: Version,
    ) {
        self.record_prefix(&Prefix::from_row(table, row_id), columns, version);
    }

    pub fn record_key(&self, table: &TableSchema, path: AccessPath, key: &Key, version: Version) {
        let prefix = Prefix::from_bounds(table, path, key, key);
        self.record_prefix(&prefix, &table.get_key_columns(path), version);
    }

    /// `columns` must include those of the key.
    pub fn record_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: &KeyRange<Key>,
        columns: &ColumnSet,
        version: Version,
    ) {
        let prefix = match (&range.start, &range.end) {
            (
                Bound::Included(start) | Bound::Excluded(start),
                Bound::Included(end) | Bound::Excluded(end),
            ) => Prefix::from_bounds(table, path, start, end),
            _ => Prefix::from_table(table),
        };
        self.record_prefix(&prefix, columns, version);
    }

    /// A mark of a commit after `version` may have replaced that of an earlier one.
    fn record_prefix(&self, prefix: &Prefix, columns: &ColumnSet, version: Version) {
        let last_change = self.get_keys().borrow().find_last_change(prefix, columns);
        if last_change > 0 {
            self.storage.record_dependency(last_change.min(version));
        }
    }
}
