//! The compiled statements of functions and foreign keys.

use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_sql_types::drop_in_background;
use rustc_hash::FxHashMap;

const STATEMENTS_PER_GENERATION: usize = 1024;

type Generation<StatementKey, Compiled> = FxHashMap<(u128, StatementKey), Arc<Compiled>>;

/// A young and an old generation. A full young one replaces the old one.
pub(crate) struct StatementCache<StatementKey, Compiled>(
    Mutex<[Generation<StatementKey, Compiled>; 2]>,
);

impl<StatementKey, Compiled> Default for StatementCache<StatementKey, Compiled> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<StatementKey: Copy + Eq + Hash + Send + 'static, Compiled: Send + Sync + 'static>
    StatementCache<StatementKey, Compiled>
{
    pub fn find(&self, catalog_hash: u128, key: StatementKey) -> Option<Arc<Compiled>> {
        if let Some(compiled) = self.lock_generations()[0].get(&(catalog_hash, key)) {
            return Some(Arc::clone(compiled));
        }
        let compiled = self.lock_generations()[1].remove(&(catalog_hash, key))?;
        self.insert(catalog_hash, key, Arc::clone(&compiled));
        Some(compiled)
    }

    pub fn insert(&self, catalog_hash: u128, key: StatementKey, compiled: Arc<Compiled>) {
        let [young, old] = &mut *self.lock_generations();
        if young.len() >= STATEMENTS_PER_GENERATION {
            drop_in_background(std::mem::replace(old, std::mem::take(young)));
        }
        young.insert((catalog_hash, key), compiled);
    }

    fn lock_generations(&self) -> MutexGuard<'_, [Generation<StatementKey, Compiled>; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
