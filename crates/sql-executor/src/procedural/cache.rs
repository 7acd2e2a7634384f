//! The compiled statements of functions.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustc_hash::FxHashMap;

use super::BodyKey;
use super::compilation::Compiled;

const STATEMENTS_PER_GENERATION: usize = 1024;

/// A body or a domain, and the id of a statement within it.
pub(super) type StatementKey = (Option<BodyKey>, usize);

type Generation = FxHashMap<(u128, StatementKey), Arc<Compiled>>;

/// A young and an old generation. A full young one replaces the old one.
#[derive(Default)]
pub(crate) struct StatementCache(Mutex<[Generation; 2]>);

impl StatementCache {
    pub(super) fn find(&self, catalog_hash: u128, key: StatementKey) -> Option<Arc<Compiled>> {
        if let Some(compiled) = self.lock_generations()[0].get(&(catalog_hash, key)) {
            return Some(Arc::clone(compiled));
        }
        let compiled = self.lock_generations()[1].remove(&(catalog_hash, key))?;
        self.insert(catalog_hash, key, Arc::clone(&compiled));
        Some(compiled)
    }

    pub(super) fn insert(&self, catalog_hash: u128, key: StatementKey, compiled: Arc<Compiled>) {
        let [young, old] = &mut *self.lock_generations();
        if young.len() >= STATEMENTS_PER_GENERATION {
            *old = std::mem::take(young);
        }
        young.insert((catalog_hash, key), compiled);
    }

    fn lock_generations(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
