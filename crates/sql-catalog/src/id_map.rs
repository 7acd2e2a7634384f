//! A map by id whose copies share their unchanged parts.
//!
//! A change, a comparison of two copies and a new hash each read the list of chunks and the changed
//! chunks, instead of every value.

use std::sync::{Arc, OnceLock};

use sha2::{Digest, Sha256};

use super::object_index::count_object_steps;

/// A chunk has the ids that are equal apart from this many low bits.
const CHUNK_BIT_COUNT: u32 = 8;

/// The cryptographic hash and the size of some content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    pub hash: u128,
    pub byte_count: usize,
}

impl Summary {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { hash: finish_hash(Sha256::new_with_prefix(bytes)), byte_count: bytes.len() }
    }

    fn combine(parts: impl Iterator<Item = (u32, Self)>) -> Self {
        let (mut hasher, mut byte_count) = (Sha256::new(), 0);
        for (id, part) in parts {
            hasher.update(id.to_le_bytes());
            hasher.update(part.hash.to_le_bytes());
            byte_count += part.byte_count;
        }
        Self { hash: finish_hash(hasher), byte_count }
    }
}

/// Returns the first half of the SHA-256.
fn finish_hash(hasher: Sha256) -> u128 {
    hasher.finalize()[..16].iter().fold(0, |hash, &byte| hash << 8 | u128::from(byte))
}

/// In ascending order of the key.
type Entries<T> = Vec<(u32, Arc<T>)>;

#[derive(Debug)]
struct Chunk<T> {
    /// It is never empty.
    values: Entries<T>,
    summary: OnceLock<Summary>,
}

#[derive(Debug)]
pub(crate) struct IdMap<T>(Entries<Chunk<T>>);

impl<T> Default for IdMap<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Clone for IdMap<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: PartialEq> PartialEq for IdMap<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_atomically().eq(other.iter_atomically())
    }
}

impl<T> IdMap<T> {
    #[inline]
    pub fn get(&self, id: u32) -> Option<&Arc<T>> {
        find_entry(&find_entry(&self.0, id >> CHUNK_BIT_COUNT)?.values, id)
    }

    /// Returns the values in ascending order of their ids. A long list may yield.
    pub fn iter(&self) -> impl Iterator<Item = &(u32, Arc<T>)> {
        count_object_steps(self.iter_atomically())
    }

    pub fn iter_atomically(&self) -> impl Iterator<Item = &(u32, Arc<T>)> {
        self.0.iter().flat_map(|(_, chunk)| &chunk.values)
    }

    pub fn count_values(&self) -> usize {
        self.0.iter().map(|(_, chunk)| chunk.values.len()).sum()
    }

    /// Inserts, replaces or, without a `value`, removes an entry. Returns its old value.
    pub fn replace(&mut self, id: u32, value: Option<Arc<T>>) -> Option<Arc<T>> {
        let chunk_id = id >> CHUNK_BIT_COUNT;
        let old_chunk = find_entry(&self.0, chunk_id);
        let mut values = old_chunk.map_or_else(Vec::new, |chunk| chunk.values.clone());
        let old_value = replace_entry(&mut values, id, value);
        let chunk =
            (!values.is_empty()).then(|| Arc::new(Chunk { values, summary: OnceLock::new() }));
        replace_entry(&mut self.0, chunk_id, chunk);
        old_value
    }

    /// Returns the ids whose value `self` and `other` do not share, in ascending order.
    pub fn list_changed_ids(&self, other: &Self) -> Vec<u32> {
        let list_ids = |chunk_id| {
            let [values, other_values] = [self, other]
                .map(|map| find_entry(&map.0, chunk_id).map_or(&[][..], |chunk| &chunk.values));
            list_changed_keys(values, other_values)
        };
        list_changed_keys(&self.0, &other.0).into_iter().flat_map(list_ids).collect()
    }

    /// Returns at least the values that no call of [`summarize`](Self::summarize) has covered.
    pub fn list_unsummarized(&self) -> impl Iterator<Item = &(u32, Arc<T>)> {
        let chunks = self.0.iter().filter(|(_, chunk)| chunk.summary.get().is_none());
        chunks.flat_map(|(_, chunk)| &chunk.values)
    }

    /// The result depends only on the content. `summarize_value` must be the same in all calls.
    pub fn summarize(&self, summarize_value: impl Fn(&T) -> Summary) -> Summary {
        Summary::combine(self.0.iter().map(|(chunk_id, chunk)| {
            let parts = chunk.values.iter().map(|(id, value)| (*id, summarize_value(value)));
            (*chunk_id, *chunk.summary.get_or_init(|| Summary::combine(parts)))
        }))
    }
}

#[inline]
fn find_entry<T>(entries: &[(u32, Arc<T>)], key: u32) -> Option<&Arc<T>> {
    entries.binary_search_by_key(&key, |entry| entry.0).ok().map(|index| &entries[index].1)
}

fn replace_entry<T>(entries: &mut Entries<T>, key: u32, value: Option<Arc<T>>) -> Option<Arc<T>> {
    let index = entries.partition_point(|entry| entry.0 < key);
    let old_count = usize::from(entries.get(index).is_some_and(|entry| entry.0 == key));
    let mut removed = entries.splice(index..index + old_count, value.map(|value| (key, value)));
    removed.next().map(|entry| entry.1)
}

fn list_changed_keys<'a, T>(
    mut left: &'a [(u32, Arc<T>)],
    mut right: &'a [(u32, Arc<T>)],
) -> Vec<u32> {
    let mut changed_keys = Vec::new();
    while let Some(key) = left.first().into_iter().chain(right.first()).map(|entry| entry.0).min() {
        let [left_address, right_address] = [&mut left, &mut right].map(|entries| {
            let ((_, value), rest) = entries.split_first().filter(|(first, _)| first.0 == key)?;
            *entries = rest;
            Some(Arc::as_ptr(value))
        });
        changed_keys.extend((left_address != right_address).then_some(key));
    }
    changed_keys
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn summarize_map(map: &IdMap<u32>) -> Summary {
        map.summarize(|value| Summary::from_bytes(&value.to_le_bytes()))
    }

    #[test]
    fn content_differences_and_hash_are_independent_of_the_history() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (IdMap::default(), BTreeMap::new());
        for round in 0..300 {
            let (old_map, old_expected) = (map.clone(), expected.clone());
            for _ in 0..3 {
                let id = random.random_range(0..40) * 100;
                let value = random.random_bool(0.5).then_some(round);
                let old_value = expected.remove(&id);
                expected.extend(value.map(|value| (id, value)));
                assert_eq!(map.replace(id, value.map(Arc::new)).map(|value| *value), old_value);
            }
            let ids = expected.keys().chain(old_expected.keys()).copied();
            let changed_ids =
                BTreeSet::from_iter(ids.filter(|id| expected.get(id) != old_expected.get(id)));
            assert_eq!(map.list_changed_ids(&old_map), Vec::from_iter(changed_ids.clone()));
            assert_eq!(summarize_map(&map) == summarize_map(&old_map), changed_ids.is_empty());
            let mut rebuilt = IdMap::default();
            for (&id, &value) in expected.iter().rev() {
                rebuilt.replace(id, Some(Arc::new(value)));
            }
            assert_eq!((summarize_map(&map), &map), (summarize_map(&rebuilt), &rebuilt));
        }
    }
}
