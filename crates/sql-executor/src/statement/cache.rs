//! A cache of compiled statements that is bounded by their estimated size.

mod variant_charge;

use std::hash::Hash;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use celldb_quota::STEP_BYTES;
use celldb_sql_catalog::Catalog;
use celldb_sql_types::{SharedBorrow, check_statement_failure, drop_in_background};
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) use self::variant_charge::VariantCharge;
use super::DataStatement;
use crate::rows::MAX_INLINE_DROP_BYTES;

/// These two cover a bound tree, in which views are expanded, and a first physical plan of
/// a similar size. [`VariantCharge`] has the rest.
const BYTES_PER_STATEMENT: usize = 8192;
const BYTES_PER_TREE_NODE: usize = 1024;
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

    /// Returns a weak reference if the statement has an owner besides the cache.
    fn downgrade_if_shared(self: &Arc<Self>) -> Option<Box<dyn WeakEntry<Self>>>
    where
        Self: Sized,
    {
        (Arc::strong_count(self) > 1).then(|| Box::new(Arc::downgrade(self)) as _)
    }
}

/// A reference to an evicted entry that does not keep its statement in memory.
pub(crate) trait WeakEntry<Entry>: Send {
    fn has_owner(&self) -> bool;
    fn upgrade_entry(&self) -> Option<Arc<Entry>>;
}

impl<Entry: CacheEntry> WeakEntry<Entry> for Weak<Entry> {
    fn has_owner(&self) -> bool {
        self.strong_count() > 0
    }

    fn upgrade_entry(&self) -> Option<Arc<Entry>> {
        self.upgrade()
    }
}

/// New and reused entries go to the young generation. When that holds half of the capacity, it
/// replaces the old one.
pub(crate) struct StatementCache<Key, Entry: CacheEntry> {
    usage: Arc<CacheUsage>,
    generations: Mutex<Generations<Key, Entry>>,
}

struct Generations<Key, Entry: CacheEntry> {
    /// By the hash of the catalog, and the key within it.
    young: FxHashMap<(u128, Key), CachedEntry<Entry>>,
    old: FxHashMap<(u128, Key), CachedEntry<Entry>>,
    /// The catalogs that `young_bytes` includes.
    young_catalog_hashes: FxHashSet<u128>,
    /// The size that `old` had when it was young.
    old_bytes: usize,
    /// Evicted entries that sessions still use, and that other sessions share instead of compiling a copy.
    /// Each is charged to a database, which bounds their number.
    evicted_in_use: FxHashMap<(u128, Key), Box<dyn WeakEntry<Entry>>>,
}

/// Makes a cache cover the [`VariantCharge`] of an entry for as long as it has that entry.
struct CachedEntry<Entry: CacheEntry>(Arc<Entry>);

impl<Entry: CacheEntry> Drop for CachedEntry<Entry> {
    fn drop(&mut self) {
        self.0.find_statement().inspect(|statement| statement.variant_charge.set_cache(None));
    }
}

impl<Entry: CacheEntry> CachedEntry<Entry> {
    fn get_excess_bytes(&self) -> usize {
        self.0.find_statement().map_or(0, |statement| statement.variant_charge.get_byte_count())
    }
}

/// What a cache shares with its statements, which grow when they are planned.
struct CacheUsage {
    generation_capacity_bytes: usize,
    young_bytes: AtomicUsize,
    /// Whether an entry has outgrown a whole generation.
    has_oversized_entry: AtomicBool,
}

impl CacheUsage {
    /// Follows the growth of an entry to `byte_count`. Returns whether the cache covers `growth`.
    fn add_growth(&self, growth: usize, byte_count: usize) -> bool {
        if byte_count > self.generation_capacity_bytes {
            self.has_oversized_entry.store(true, Relaxed);
            return false;
        }
        // The executions of prepared statements do not use the cache, so they start no generation.
        self.young_bytes.fetch_add(growth, Relaxed) <= self.generation_capacity_bytes
    }
}

impl<Key: Copy + Eq + Hash + Send + 'static, Entry: CacheEntry> StatementCache<Key, Entry> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (young, old, young_catalog_hashes, old_bytes, evicted_in_use) = Default::default();
        Self {
            usage: Arc::new(CacheUsage {
                generation_capacity_bytes: capacity_bytes / 2,
                young_bytes: AtomicUsize::new(0),
                has_oversized_entry: AtomicBool::new(false),
            }),
            generations: Mutex::new(Generations {
                young,
                old,
                young_catalog_hashes,
                old_bytes,
                evicted_in_use,
            }),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.lock_generations(0).old_bytes + self.usage.young_bytes.load(Relaxed)
    }

    pub fn find(&self, catalog_hash: u128, key: Key) -> Option<Arc<Entry>> {
        let mut generations = self.lock_generations(0);
        if let Some(entry) = generations.young.get(&(catalog_hash, key)) {
            return Some(Arc::clone(&entry.0));
        }
        let Some(entry) =
            generations.old.remove(&(catalog_hash, key)).map(|entry| Arc::clone(&entry.0))
        else {
            // It stays outside the generations, where it would only evict another entry.
            return generations.evicted_in_use.get(&(catalog_hash, key))?.upgrade_entry();
        };
        drop(generations);
        self.add_to_young_generation(catalog_hash, key, Arc::clone(&entry));
        Some(entry)
    }

    /// Does nothing if the running statement has failed, because that may have changed `entry`.
    pub fn insert(&self, catalog_hash: u128, key: Key, entry: Arc<Entry>) {
        if check_statement_failure().is_ok() {
            self.add_to_young_generation(catalog_hash, key, entry);
        }
    }

    fn add_to_young_generation(&self, catalog_hash: u128, key: Key, entry: Arc<Entry>) {
        let (entry, capacity_bytes) = (CachedEntry(entry), self.usage.generation_capacity_bytes);
        let (estimated_bytes, excess_bytes) = (entry.0.estimate_bytes(), entry.get_excess_bytes());
        // One bulk statement must not evict the plans of every tenant. A short statement on thousands of
        // partitions may be larger, because it is likely to run again.
        if estimated_bytes > capacity_bytes / 8 || excess_bytes > capacity_bytes {
            return;
        }
        let mut byte_count = estimated_bytes + excess_bytes;
        let mut generations = self.lock_generations(byte_count);
        if let Some(catalog) = entry.0.find_catalog()
            && generations.young_catalog_hashes.insert(catalog_hash)
        {
            byte_count += BYTES_PER_CATALOG_OBJECT * catalog.count_objects();
        }
        self.usage.young_bytes.fetch_add(byte_count, Relaxed);
        if let Some(statement) = entry.0.find_statement() {
            statement.variant_charge.set_cache(Some(&self.usage));
        }
        generations.young.insert((catalog_hash, key), entry);
    }

    /// Starts a new generation unless the young one has room for `added_bytes`.
    fn lock_generations(
        &self,
        added_bytes: usize,
    ) -> SharedBorrow<MutexGuard<'_, Generations<Key, Entry>>> {
        // The cache is valid between any two of its operations, so a poisoned lock is usable.
        let mut generations =
            SharedBorrow::new(self.generations.lock().unwrap_or_else(PoisonError::into_inner));
        let Generations { young, old, young_catalog_hashes, old_bytes, evicted_in_use } =
            &mut *generations;
        let mut record_eviction = |key: &(u128, Key), entry: &CachedEntry<Entry>| {
            if entry.get_excess_bytes() >= STEP_BYTES
                && let Some(weak_entry) = entry.0.downgrade_if_shared()
            {
                evicted_in_use.insert(*key, weak_entry);
            }
        };
        let mut has_evicted = false;
        let CacheUsage { generation_capacity_bytes, young_bytes, has_oversized_entry } =
            &*self.usage;
        if has_oversized_entry.load(Relaxed) {
            has_oversized_entry.store(false, Relaxed);
            has_evicted = true;
            for entries in [&mut *young, &mut *old] {
                let oversized = entries
                    .extract_if(|_, entry| entry.get_excess_bytes() > *generation_capacity_bytes)
                    .inspect(|(key, entry)| record_eviction(key, entry));
                drop_in_background(Vec::from_iter(oversized));
            }
        }
        // One entry may exceed the capacity together with its catalog.
        if young_bytes.load(Relaxed) + added_bytes > *generation_capacity_bytes
            && (added_bytes > 0 || young.len() > 1)
        {
            let evicted = std::mem::replace(old, std::mem::take(young));
            evicted.iter().for_each(|(key, entry)| record_eviction(key, entry));
            has_evicted = true;
            if *generation_capacity_bytes > MAX_INLINE_DROP_BYTES {
                drop_in_background(evicted);
            }
            young_catalog_hashes.clear();
            *old_bytes = young_bytes.swap(0, Relaxed);
        }
        if has_evicted {
            evicted_in_use.retain(|_, entry| entry.has_owner());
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
