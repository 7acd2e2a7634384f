//! The plans of one node, shared by all sessions and by all databases with equal catalogs.

use std::borrow::Cow;
use std::sync::{Arc, Weak};

use celldb_sql_parser::parse_statements;
use celldb_sql_planner::SampleCache;
use celldb_sql_types::{
    SqlResult, TimeContext, Type, Value, check_interrupt, parse_text, sql_error,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::normalize::normalize_literals;
use crate::Plan;
use crate::procedural::FunctionStatementCache;
use crate::statement::{
    CacheEntry, DataStatement, StatementCache, WeakEntry, estimate_statement_bytes,
};
use crate::write::KeyStatementCache;
use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_catalog::Catalog;

const BYTES_PER_TEXT_BYTE: usize = 128;

/// Bounded caches of the plans of clients' statements, and of those of functions and foreign keys.
pub struct PlanCache {
    /// The key is a hash of the entry's fields, so that a look-up allocates nothing.
    plans: StatementCache<u64, Entry>,
    pub(crate) samples: SampleCache,
    pub(crate) function_statements: FunctionStatementCache,
    pub(crate) key_statements: KeyStatementCache,
}

struct Entry {
    search_path: Arc<[String]>,
    text: Box<str>,
    declared_types: Box<[Type]>,
    /// Errors are cached too, so that a text that cannot be normalized is not compiled twice.
    result: SqlResult<Arc<Plan>>,
}

impl CacheEntry for Entry {
    fn estimate_bytes(&self) -> usize {
        PlanCache::estimate_plan_bytes(&self.text, self.result.as_deref().ok())
    }

    fn find_catalog(&self) -> Option<&Catalog> {
        Some(self.result.as_ref().ok()?.get_catalog())
    }

    fn find_statement(&self) -> Option<&DataStatement> {
        self.result.as_ref().ok()?.find_statement()
    }

    /// A prepared statement owns the plan, not the entry.
    fn downgrade_if_shared(self: &Arc<Self>) -> Option<Box<dyn WeakEntry<Self>>> {
        let plan = self.result.as_ref().ok().filter(|plan| Arc::strong_count(plan) > 1)?;
        Some(Box::new(EvictedEntry {
            search_path: Arc::clone(&self.search_path),
            text: self.text.clone(),
            declared_types: self.declared_types.clone(),
            plan: Arc::downgrade(plan),
        }))
    }
}

struct EvictedEntry {
    search_path: Arc<[String]>,
    text: Box<str>,
    declared_types: Box<[Type]>,
    plan: Weak<Plan>,
}

impl WeakEntry<Entry> for EvictedEntry {
    fn has_owner(&self) -> bool {
        self.plan.strong_count() > 0
    }

    fn upgrade_entry(&self) -> Option<Arc<Entry>> {
        Some(Arc::new(Entry {
            result: Ok(self.plan.upgrade()?),
            search_path: Arc::clone(&self.search_path),
            text: self.text.clone(),
            declared_types: self.declared_types.clone(),
        }))
    }
}

impl PlanCache {
    /// Each of the three caches has `capacity_bytes`.
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            plans: StatementCache::new(capacity_bytes),
            samples: SampleCache::default(),
            function_statements: StatementCache::new(capacity_bytes),
            key_statements: StatementCache::new(capacity_bytes),
        }
    }

    /// Returns the estimated size of all three caches.
    pub fn get_byte_count(&self) -> usize {
        self.plans.get_byte_count()
            + self.function_statements.get_byte_count()
            + self.key_statements.get_byte_count()
    }

    /// Returns the size of the plan of `text`, which is closer if that `plan` is known.
    pub fn estimate_plan_bytes(text: &str, plan: Option<&Plan>) -> usize {
        let node_count = plan.and_then(Plan::find_statement).map_or(0, |data| data.node_count);
        let size_by_text = estimate_statement_bytes(0) + BYTES_PER_TEXT_BYTE * text.len();
        size_by_text.max(estimate_statement_bytes(node_count))
    }

    /// Returns the plan of `text`, which must be one statement. See [`compile`](crate::compile).
    pub fn prepare(
        &self,
        text: &str,
        declared_types: &[Type],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Arc<Plan>> {
        let (catalog_hash, search_path) = (catalog.get_plan_key(), catalog.get_search_path());
        let seed =
            search_path.iter().fold(0, |seed, name| xxh3_64_with_seed(name.as_bytes(), seed));
        let seed = declared_types.iter().fold(seed, |seed, data_type| {
            seed.wrapping_mul(31).wrapping_add(data_type.get_oid().into())
        });
        let key = xxh3_64_with_seed(text.as_bytes(), seed);
        if let Some(entry) = self.plans.find(catalog_hash, key)
            && entry.search_path == *search_path
            && *entry.text == *text
            && *entry.declared_types == *declared_types
        {
            return entry.result.clone();
        }
        let result = compile_text(text, declared_types, catalog);
        // A cancellation belongs to one session, and must not be cached for the others.
        if result.is_err() {
            check_interrupt()?;
        }
        let entry = Entry {
            search_path: Arc::clone(search_path),
            text: text.into(),
            declared_types: declared_types.into(),
            result: result.clone(),
        };
        self.plans.insert(catalog_hash, key, Arc::new(entry));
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
