//! A hash table that numbers distinct keys.

use std::hash::{BuildHasher, Hasher};

use celldb_sql_types::{Cost, SqlResult, Type, Value, are_equal, hash_value, run_with_cost};
use foldhash::quality::FixedState;
use hashbrown::HashTable;

use super::RowList;

/// An entry and its control byte, in a table that is half full.
const BYTES_PER_ENTRY: usize = 18;

/// Hashes `key` so that equal keys of `types` have equal hashes.
#[inline]
pub(crate) fn hash_key<'a>(key: impl IntoIterator<Item = &'a Value>, types: &[Type]) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    for (value, &data_type) in key.into_iter().zip(types) {
        match value {
            Value::Int(integer) => hasher.write_i64(*integer),
            Value::Text(text) if !data_type.has_comparison_key() => hasher.write(text.as_bytes()),
            _ => run_with_cost(Cost::of_value(value), || hash_value(value, data_type, &mut hasher)),
        }
    }
    hasher.finish()
}

/// Like [`are_equal`], but a large value is compared on a worker.
#[inline]
pub(crate) fn are_keys_equal(left: &Value, right: &Value, data_type: Type) -> bool {
    match left {
        Value::Jsonb(_) | Value::Array(_) | Value::Record(_) => {
            run_with_cost(Cost::of_value(left), || are_equal(left, right, data_type))
        }
        _ => are_equal(left, right, data_type),
    }
}

/// Keys are numbered in the order of insertion. Null equals null.
pub(crate) struct KeyTable<'p> {
    types: &'p [Type],
    entries: HashTable<Entry>,
    keys: RowList,
}

struct Entry {
    /// The low half. Partitions use the other.
    hash: u32,
    index: u32,
}

/// The table takes a bucket from the low bits of a hash, and a tag from the high bits.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<'p> KeyTable<'p> {
    pub fn new(types: &'p [Type]) -> Self {
        Self::with_column_count(types, types.len())
    }

    /// The columns after those of `types` are stored with a key, but do not identify it.
    pub fn with_column_count(types: &'p [Type], column_count: usize) -> Self {
        Self { types, entries: HashTable::new(), keys: RowList::new(column_count) }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.keys.get_byte_count()
    }

    pub fn get_key(&self, index: usize) -> &[Value] {
        self.keys.get_row(index)
    }

    /// Returns the number of `key`, whose [`hash_key`] is `hash`.
    #[inline]
    pub fn find<'a>(
        &self,
        hash: u64,
        key: impl Iterator<Item = &'a Value> + Clone,
    ) -> Option<usize> {
        let is_match = |entry: &Entry| {
            let mut fields = key.clone().zip(self.get_key(entry.index as usize)).zip(self.types);
            entry.hash == hash as u32
                && fields.all(|((left, right), &data_type)| are_keys_equal(left, right, data_type))
        };
        self.entries.find(widen_hash(hash as u32), is_match).map(|entry| entry.index as usize)
    }

    /// Adds `key`, which must be absent, and returns its number.
    #[inline]
    pub fn insert<'a>(
        &mut self,
        hash: u64,
        key: impl Iterator<Item = &'a Value>,
    ) -> SqlResult<usize> {
        let index = self.keys.len();
        self.keys.push(key)?;
        self.keys.charge_bytes(BYTES_PER_ENTRY)?;
        if index == self.entries.capacity() {
            let entries = &mut self.entries;
            run_with_cost(Cost::of_bytes(2 * index), || {
                entries.reserve(1, |entry| widen_hash(entry.hash))
            });
        }
        let entry = Entry { hash: hash as u32, index: index as u32 };
        self.entries.insert_unique(widen_hash(entry.hash), entry, |entry| widen_hash(entry.hash));
        Ok(index)
    }

    /// Adds `key` unless it is present. Returns whether it was added.
    #[inline]
    pub fn add<'a>(&mut self, key: impl Iterator<Item = &'a Value> + Clone) -> SqlResult<bool> {
        let hash = hash_key(key.clone(), self.types);
        if self.find(hash, key.clone()).is_some() {
            return Ok(false);
        }
        self.insert(hash, key).map(|_| true)
    }

    pub fn clear(&mut self) {
        self.entries = HashTable::new();
        self.keys.clear();
    }
}
