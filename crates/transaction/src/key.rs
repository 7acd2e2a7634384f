//! Keys and ranges of keys, in the stored order.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Bound;

use celldb_btree::FieldOrder;
use celldb_sql_types::{
    Collation, Context, Cost, SqlResult, StoredValue, Type, Value, decode_storage, encode_storage,
    hash_value,
};
use smallvec::{SmallVec, smallvec};

use crate::{AccessPath, RowId, TableSchema};

/// The fields of a key or of a prefix of one. The key of a table is one `Integer`, the row id.
pub type Key = SmallVec<[StoredValue<'static>; 2]>;

/// A range in the order of a tree, so `start` has the higher values of a descending key.
///
/// A bound is a prefix, and includes or excludes all keys that begin with it. If an index has its equal
/// keys in the order of their rows, a bound of a scan may have a row id after all the keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeyRange<K> {
    pub start: Bound<K>,
    pub end: Bound<K>,
}

impl<K: Clone> KeyRange<K> {
    pub const ALL: Self = Self { start: Bound::Unbounded, end: Bound::Unbounded };

    pub fn from_prefix(prefix: K) -> Self {
        Self { start: Bound::Included(prefix.clone()), end: Bound::Included(prefix) }
    }
}

impl KeyRange<Key> {
    /// Returns the range of whole keys that contains this one.
    pub(crate) fn remove_row_ids(&self, table: &TableSchema, path: AccessPath) -> Self {
        let key_count = match path {
            AccessPath::Table => 1,
            AccessPath::Index(number) => table.indexes[number].keys.len(),
        };
        let widen_bound = |bound: &Bound<Key>| match bound {
            Bound::Included(key) | Bound::Excluded(key) if key.len() > key_count => {
                Bound::Included(key[..key_count].iter().cloned().collect())
            }
            _ => bound.clone(),
        };
        Self { start: widen_bound(&self.start), end: widen_bound(&self.end) }
    }
}

impl KeyRange<&[Value]> {
    pub(crate) fn encode(
        self,
        table: &TableSchema,
        path: AccessPath,
        context: &dyn Context,
    ) -> SqlResult<KeyRange<Key>> {
        let encode_prefix = |values: &[Value]| -> SqlResult<Key> {
            let mut key = Key::new();
            for (index, value) in values.iter().enumerate() {
                key.push(encode_field(value, get_field_type(table, path, index), context)?);
            }
            Ok(key)
        };
        let encode_bound = |bound| match bound {
            Bound::Included(values) => encode_prefix(values).map(Bound::Included),
            Bound::Excluded(values) => encode_prefix(values).map(Bound::Excluded),
            Bound::Unbounded => Ok(Bound::Unbounded),
        };
        Ok(KeyRange { start: encode_bound(self.start)?, end: encode_bound(self.end)? })
    }
}

/// The order of the keys of one tree.
#[derive(Clone, Debug)]
pub struct KeyOrder(SmallVec<[FieldOrder; 8]>);

impl KeyOrder {
    pub fn new(table: &TableSchema, path: AccessPath) -> Self {
        let AccessPath::Index(number) = path else { return Self(smallvec![FieldOrder::BINARY]) };
        let orders = table.indexes[number].keys.iter().map(|key| FieldOrder {
            collation: key.data_type.get_collation(),
            is_descending: key.is_descending,
        });
        Self(orders.collect())
    }

    /// Compares the fields that both keys have.
    pub fn compare_keys(&self, left: &[StoredValue], right: &[StoredValue]) -> Ordering {
        let fields = self.0.iter().zip(left.iter().zip(right));
        fields
            .map(|(order, (left, right))| order.compare_fields(left.into(), right.into()))
            .find(|ordering| ordering.is_ne())
            .unwrap_or(Ordering::Equal)
    }

    /// Returns whether `key` is before, within or after `range`.
    pub fn locate_key(&self, key: &[StoredValue], range: &KeyRange<Key>) -> Ordering {
        let is_outside = |bound: &Bound<Key>, side: Ordering| match bound {
            Bound::Included(prefix) => self.compare_keys(key, prefix) == side,
            Bound::Excluded(prefix) => self.compare_keys(key, prefix) != side.reverse(),
            Bound::Unbounded => false,
        };
        if is_outside(&range.start, Ordering::Less) {
            Ordering::Less
        } else if is_outside(&range.end, Ordering::Greater) {
            Ordering::Greater
        } else {
            Ordering::Equal
        }
    }
}

/// An entry of an index in memory, or a position between entries.
#[derive(Clone, Debug)]
pub(crate) struct IndexEntry {
    order: KeyOrder,
    pub key: Key,
    suffix: Suffix,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suffix {
    BeforeAll,
    Row(RowId),
    AfterAll,
}

impl IndexEntry {
    pub fn new(order: &KeyOrder, key: Key, row_id: RowId) -> Self {
        Self { order: order.clone(), key, suffix: Suffix::Row(row_id) }
    }

    /// Returns the positions before and after the entries of `range`.
    pub fn from_range(order: &KeyOrder, range: &KeyRange<Key>) -> [Self; 2] {
        let create_position = |bound: &Bound<Key>, outside, inside, step| {
            let (mut key, mut suffix) = match bound {
                Bound::Included(prefix) => (prefix.clone(), outside),
                Bound::Excluded(prefix) => (prefix.clone(), inside),
                Bound::Unbounded => (Key::new(), outside),
            };
            if let Some(&StoredValue::Integer(row_id)) = key.get(order.0.len()) {
                key.pop();
                let excluded_id =
                    if suffix == inside { Some(row_id) } else { row_id.checked_add(step) };
                suffix = excluded_id.map_or(outside, Suffix::Row);
            }
            Self { order: order.clone(), key, suffix }
        };
        [
            create_position(&range.start, Suffix::BeforeAll, Suffix::AfterAll, -1),
            create_position(&range.end, Suffix::AfterAll, Suffix::BeforeAll, 1),
        ]
    }

    pub fn get_row_id(&self) -> RowId {
        match self.suffix {
            Suffix::Row(row_id) => row_id,
            suffix => unreachable!("the position {suffix:?} is stored as an entry"),
        }
    }

    pub fn compare_with(&self, key: &Key, row_id: RowId) -> Ordering {
        self.order.compare_keys(&self.key, key).then(self.suffix.cmp(&Suffix::Row(row_id)))
    }
}

impl Ord for IndexEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        // The further fields of the longer key lie between the two positions of the shorter one.
        let get_suffix = |entry: &Self, other: &Self| {
            if entry.key.len() > other.key.len() { Suffix::Row(0) } else { entry.suffix }
        };
        (self.order.compare_keys(&self.key, &other.key))
            .then_with(|| get_suffix(self, other).cmp(&get_suffix(other, self)))
    }
}

impl PartialOrd for IndexEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for IndexEntry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for IndexEntry {}

pub(crate) fn create_row_key(row_id: RowId) -> Key {
    smallvec![StoredValue::Integer(row_id)]
}

/// Like [`encode_field`], for code that cannot wait for a worker. Returns `None` if `value` needs one.
pub(crate) fn encode_small_field(
    value: &Value,
    data_type: Type,
    context: &dyn Context,
) -> Option<StoredValue<'static>> {
    (!Cost::of_value(value).is_high()).then(|| encode_field(value, data_type, context).ok())?
}

pub(crate) fn encode_field(
    value: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<StoredValue<'static>> {
    Ok(match encode_storage(value, data_type, context)? {
        StoredValue::Null => StoredValue::Null,
        StoredValue::Integer(integer) => StoredValue::Integer(integer),
        StoredValue::Real(real) => StoredValue::Real(real),
        StoredValue::Text(text) => StoredValue::Text(Cow::Owned(text.into_owned())),
        StoredValue::Blob(bytes) => StoredValue::Blob(Cow::Owned(bytes.into_owned())),
    })
}

/// Returns a hash that is the same for keys that compare as equal.
pub(crate) fn hash_key(
    table: &TableSchema,
    path: AccessPath,
    key: &Key,
    context: &dyn Context,
) -> SqlResult<u64> {
    let mut hasher = std::hash::DefaultHasher::new();
    for (index, field) in key.iter().enumerate() {
        let data_type = get_field_type(table, path, index);
        match field {
            StoredValue::Integer(integer) => integer.hash(&mut hasher),
            StoredValue::Blob(bytes) => bytes.hash(&mut hasher),
            StoredValue::Text(text) if data_type.get_collation() == Collation::Binary => {
                text.hash(&mut hasher)
            }
            _ => {
                let value = decode_storage(field.clone(), data_type, context)?;
                hash_value(&value, data_type, &mut hasher)
            }
        }
    }
    Ok(hasher.finish())
}

fn get_field_type(table: &TableSchema, path: AccessPath, field_index: usize) -> Type {
    match path {
        AccessPath::Table => Type::Int8,
        AccessPath::Index(number) => {
            table.indexes[number].keys.get(field_index).map_or(Type::Int8, |key| key.data_type)
        }
    }
}
