//! A cache of compiled statements that is bounded by their estimated size.

use std::hash::Hash;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use celldb_sql_catalog::Catalog;
use celldb_sql_types::drop_in_background;
use rustc_hash::{FxHashMap, FxHashSet};

use super::DataStatement;
use crate::rows::MAX_INLINE_DROP_BYTES;

/// These two cover a bound tree, in which views are expanded, and its first physical plan.
const BYTES_PER_STATEMENT: usize = 8192;
const BYTES_PER_TREE_NODE: usize = 1024;
const BYTES_PER_VARIANT: usize = 2048;
const BYTES_PER_VARIANT_NODE: usize = 256;
/// A statement keeps its catalog, whose indexes no other version of the schema shares.
const BYTES_PER_CATALOG_OBJECT: usize = 256;

/// Returns the size of a statement whose bound tree has `node_count` nodes.
pub(crate) fn estimate_statement_bytes(node_count: usize) -> usize {
    BYTES_PER_STATEMENT + BYTES_PER_TREE_NODE * node_count
}

pub(crate) trait CacheEntry: Send + Sync + 'static {
    /// Returns the size without the catalog, and with one physical plan.
    fn estimate_bytes(&self) -> usize;
    fn find_catalog(&self) -> Option<&Catalog>;
    fn find_statement(&self) -> Option<&DataStatement>;
}

/// New and reused entries go to the young generation. When that holds half of the capacity, it
/// replaces the old one.
pub(crate) struct StatementCache<Key, Entry> {
    generation_capacity_bytes: usize,
    /// Each cached statement adds its further physical plans to this.
    young_bytes: Arc<AtomicUsize>,
    generations: Mutex<Generations<Key, Entry>>,
}

struct Generations<Key, Entry> {
    /// By the hash of the catalog, and the key within it.
    young: FxHashMap<(u128, Key), Arc<Entry>>,
    old: FxHashMap<(u128, Key), Arc<Entry>>,
    /// The catalogs that `young_bytes` includes.
    young_catalog_hashes: FxHashSet<u128>,
}

/// The size of a statement's physical plans after the first.
#[derive(Default)]
pub(super) struct VariantCharge {
    byte_count: AtomicUsize,
    cache_bytes: OnceLock<Arc<AtomicUsize>>,
}

impl VariantCharge {
    /// Takes the node count of each physical plan. The charge never shrinks.
    pub fn update(&self, node_counts: impl Iterator<Item = usize>) {
        let measure = |node_count| BYTES_PER_VARIANT + BYTES_PER_VARIANT_NODE * node_count;
        let byte_count: usize = node_counts.skip(1).map(measure).sum();
        let growth = byte_count.saturating_sub(self.byte_count.fetch_max(byte_count, Relaxed));
        if let Some(cache_bytes) = self.cache_bytes.get() {
            cache_bytes.fetch_add(growth, Relaxed);
        }
    }
}

impl<Key: Copy + Eq + Hash + Send + 'static, Entry: CacheEntry> StatementCache<Key, Entry> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (young, old, young_catalog_hashes) = Default::default();
        Self {
            generation_capacity_bytes: capacity_bytes / 2,
            young_bytes: Arc::default(),
            generations: Mutex::new(Generations { young, old, young_catalog_hashes }),
        }
    }

    pub fn find(&self, catalog_hash: u128, key: Key) -> Option<Arc<Entry>> {
        let mut generations = self.lock_generations(0);
        if let Some(entry) = generations.young.get(&(catalog_hash, key)) {
            return Some(Arc::clone(entry));
        }
        let entry = generations.old.remove(&(catalog_hash, key))?;
        drop(generations);
        self.insert(catalog_hash, key, Arc::clone(&entry));
        Some(entry)
    }

    pub fn insert(&self, catalog_hash: u128, key: Key, entry: Arc<Entry>) {
        let charge = entry.find_statement().map(|statement| &statement.variant_charge);
        let mut byte_count =
            entry.estimate_bytes() + charge.map_or(0, |charge| charge.byte_count.load(Relaxed));
        // One bulk statement must not evict the plans of every tenant.
        if byte_count > self.generation_capacity_bytes / 8 {
            return;
        }
        if let Some(charge) = charge {
            charge.cache_bytes.get_or_init(|| Arc::clone(&self.young_bytes));
        }
        let mut generations = self.lock_generations(byte_count);
        if let Some(catalog) = entry.find_catalog()
            && generations.young_catalog_hashes.insert(catalog_hash)
        {
            byte_count += BYTES_PER_CATALOG_OBJECT * catalog.count_objects();
        }
        self.young_bytes.fetch_add(byte_count, Relaxed);
        generations.young.insert((catalog_hash, key), entry);
    }

    /// Starts a new generation unless the young one has room for `added_bytes`. The caller must not
    /// yield while it holds the lock.
    fn lock_generations(&self, added_bytes: usize) -> MutexGuard<'_, Generations<Key, Entry>> {
        // The cache is valid between any two of its operations, so a poisoned lock is usable.
        let mut generations = self.generations.lock().unwrap_or_else(PoisonError::into_inner);
        let Generations { young, old, young_catalog_hashes } = &mut *generations;
        // One entry may exceed the capacity together with its catalog.
        if self.young_bytes.load(Relaxed) + added_bytes > self.generation_capacity_bytes
            && (added_bytes > 0 || young.len() > 1)
        {
            let evicted = std::mem::replace(old, std::mem::take(young));
            if self.generation_capacity_bytes > MAX_INLINE_DROP_BYTES {
                drop_in_background(evicted);
            }
            young_catalog_hashes.clear();
            self.young_bytes.store(0, Relaxed);
        }
        generations
    }
}

impl CacheEntry for DataStatement {
    fn estimate_bytes(&self) -> usize {
        estimate_statement_bytes(self.node_count)
    }

    fn find_catalog(&self) -> Option<&Catalog> {
        Some(&self.catalog)
    }

    fn find_statement(&self) -> Option<&DataStatement> {
        Some(self)
    }
}
