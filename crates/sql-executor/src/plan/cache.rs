//! The plans of one node, shared by all sessions and by all databases with equal catalogs.

use std::borrow::Cow;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_sql_parser::parse_statements;
use celldb_sql_planner::SampleCache;
use celldb_sql_types::{
    SqlResult, TimeContext, Type, Value, check_interrupt, parse_text, sql_error,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::normalize::normalize_literals;
use crate::Plan;
use crate::procedural::FunctionStatementCache;
use crate::write::KeyStatementCache;
use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_catalog::Catalog;

/// A plan's size is estimated from its text, or from its bound tree, in which views are expanded.
const BYTES_PER_PLAN: usize = 8192;
const BYTES_PER_TEXT_BYTE: usize = 128;
const BYTES_PER_NODE: usize = 1024;
/// A plan keeps its catalog, whose indexes no other version of the schema shares.
const BYTES_PER_CATALOG_OBJECT: usize = 256;

/// A bounded cache of plans.
///
/// It has two generations. New and reused entries go to the young one; when that holds half of the
/// capacity, it replaces the old one.
pub struct PlanCache {
    generation_capacity_bytes: usize,
    generations: Mutex<Generations>,
    pub(crate) samples: SampleCache,
    pub(crate) function_statements: FunctionStatementCache,
    pub(crate) key_statements: KeyStatementCache,
}

#[derive(Default)]
struct Generations {
    young: Entries,
    young_bytes: usize,
    /// The catalogs that `young_bytes` includes.
    young_catalog_hashes: HashSet<u128>,
    old: Entries,
}

/// The key is a hash of the entry's fields, so that a look-up allocates nothing.
type Entries = HashMap<u64, Entry>;

struct Entry {
    catalog_hash: u128,
    search_path: Arc<[String]>,
    text: Box<str>,
    declared_types: Box<[Type]>,
    /// Errors are cached too, so that a text that cannot be normalized is not compiled twice.
    result: SqlResult<Arc<Plan>>,
}

impl PlanCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            generation_capacity_bytes: capacity_bytes / 2,
            generations: Mutex::default(),
            samples: SampleCache::default(),
            function_statements: FunctionStatementCache::default(),
            key_statements: KeyStatementCache::default(),
        }
    }

    /// The cache is valid between any two of its operations, so a poisoned lock is usable.
    fn lock_generations(&self) -> MutexGuard<'_, Generations> {
        self.generations.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the size of the plan of `text`, which is closer if that `plan` is known.
    pub fn estimate_plan_bytes(text: &str, plan: Option<&Plan>) -> usize {
        let tree_bytes = BYTES_PER_NODE * plan.map_or(0, |plan| plan.node_count);
        BYTES_PER_PLAN + tree_bytes.max(BYTES_PER_TEXT_BYTE * text.len())
    }

    /// Returns the plan of `text`, which must be one statement. See [`compile`](crate::compile).
    pub fn prepare(
        &self,
        text: &str,
        declared_types: &[Type],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Arc<Plan>> {
        let (catalog_hash, search_path) = (catalog.get_hash(), catalog.get_search_path());
        let seed = search_path
            .iter()
            .fold(catalog_hash as u64, |seed, name| xxh3_64_with_seed(name.as_bytes(), seed));
        let seed = declared_types.iter().fold(seed, |seed, data_type| {
            seed.wrapping_mul(31).wrapping_add(data_type.get_oid().into())
        });
        let key = xxh3_64_with_seed(text.as_bytes(), seed);
        let is_match = |entry: &Entry| {
            entry.catalog_hash == catalog_hash
                && entry.search_path == *search_path
                && *entry.text == *text
                && *entry.declared_types == *declared_types
        };
        if let Some(entry) = self.lock_generations().young.get(&key).filter(|entry| is_match(entry))
        {
            return entry.result.clone();
        }
        let old_entry = self.lock_generations().old.remove(&key).filter(is_match);
        let entry = match old_entry {
            Some(entry) => entry,
            None => {
                // Compilation may yield, so the cache is not borrowed here.
                let result = compile_text(text, declared_types, catalog);
                // A cancellation belongs to one session, and must not be cached for the others.
                if result.is_err() {
                    check_interrupt()?;
                }
                Entry {
                    catalog_hash,
                    search_path: Arc::clone(search_path),
                    text: text.into(),
                    declared_types: declared_types.into(),
                    result,
                }
            }
        };
        let result = entry.result.clone();
        self.lock_generations().insert(key, entry, self.generation_capacity_bytes);
        result
    }

    /// Returns a plan in which the literals of `text` are parameters, and their values, so that
    /// statements that differ only in literals are compiled once.
    ///
    /// Returns `None` if the caller must use [`PlanCache::prepare`] instead: for anything but one
    /// data statement without parameters, for every error, and if the literals affect the plan.
    pub fn prepare_with_literals(
        &self,
        text: &str,
        catalog: &Arc<Catalog>,
        context: &dyn TimeContext,
    ) -> Option<(Arc<Plan>, Vec<Value>)> {
        let normalized = normalize_literals(text)?;
        let plan = self.prepare(&normalized.text, &normalized.types, catalog).ok()?;
        let types = plan.get_parameter_types();
        if plan.needs_literals() || types.iter().copied().any(is_object_name) {
            return None;
        }
        let parse =
            |(literal, &data_type): (&Cow<str>, _)| parse_text(literal, data_type, context).ok();
        let values = normalized.literals.iter().zip(types).map(parse).collect::<Option<_>>()?;
        Some((plan, values))
    }
}

impl Generations {
    fn insert(&mut self, key: u64, entry: Entry, capacity_bytes: usize) {
        let plan = entry.result.as_deref().ok();
        let entry_bytes = PlanCache::estimate_plan_bytes(&entry.text, plan);
        // One bulk statement must not evict the plans of every tenant.
        if entry_bytes > capacity_bytes / 8 {
            return;
        }
        if self.young_bytes + entry_bytes > capacity_bytes {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
            self.young_catalog_hashes.clear();
        }
        if let Some(plan) = plan
            && self.young_catalog_hashes.insert(entry.catalog_hash)
        {
            self.young_bytes += BYTES_PER_CATALOG_OBJECT * plan.get_catalog().get_objects().count();
        }
        self.young_bytes += entry_bytes;
        self.young.insert(key, entry);
    }
}

fn compile_text(
    text: &str,
    declared_types: &[Type],
    catalog: &Arc<Catalog>,
) -> SqlResult<Arc<Plan>> {
    let Ok([parsed]) = <[_; 1]>::try_from(parse_statements(text)?) else {
        return Err(sql_error!(
            SYNTAX_ERROR,
            "cannot insert multiple commands into a prepared statement"
        ));
    };
    Plan::new(Arc::new(parsed.statement), declared_types, catalog).map(Arc::new)
}
