//! The memory of a statement beyond [`estimate_statement_bytes`], such as a scan for each partition.
//!
//! It counts towards the capacity of the cache that has the statement. Otherwise, as when only a
//! prepared statement or a cursor keeps it, it is charged to the database that has planned it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_quota::{Account, Charge, STEP_BYTES, find_account};

use super::{CacheUsage, estimate_statement_bytes};

const BYTES_PER_VARIANT: usize = 2048;
const BYTES_PER_VARIANT_NODE: usize = 256;

pub(in crate::statement) struct VariantCharge(Mutex<ChargeState>);

#[derive(Default)]
struct ChargeState {
    /// The measured size of the schemas of the statement's tables.
    schema_bytes: usize,
    /// The largest measured size of one physical plan.
    max_compiled_bytes: usize,
    /// It never shrinks.
    byte_count: usize,
    cache: Option<Arc<CacheUsage>>,
    /// The part of `byte_count` that `cache` covers.
    cached_bytes: usize,
    /// The remainder, in whole steps.
    charge: Option<Charge>,
}

impl VariantCharge {
    /// `tree_node_count` is the size of the statement's bound tree.
    pub fn new(schema_bytes: usize, tree_node_count: usize) -> Self {
        let schema_bytes = schema_bytes.saturating_sub(get_allowance_bytes(tree_node_count));
        let mut state = ChargeState { schema_bytes, ..ChargeState::default() };
        state.grow_to(schema_bytes);
        Self(Mutex::new(state))
    }

    /// Takes the node count of each physical plan, and the measured size of the newest one.
    pub fn update(
        &self,
        node_counts: impl Iterator<Item = usize>,
        compiled_bytes: usize,
        tree_node_count: usize,
    ) {
        let state = &mut *self.lock_state();
        state.max_compiled_bytes = state.max_compiled_bytes.max(compiled_bytes);
        let measure_variant = |node_count| {
            state.max_compiled_bytes.max(BYTES_PER_VARIANT + BYTES_PER_VARIANT_NODE * node_count)
        };
        let mut sizes = node_counts.map(measure_variant);
        let first_bytes =
            sizes.next().unwrap_or(0).saturating_sub(get_allowance_bytes(tree_node_count));
        let byte_count = state.schema_bytes + first_bytes + sizes.sum::<usize>();
        state.grow_to(byte_count);
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.lock_state().byte_count
    }

    /// `cache` has already counted the current size.
    pub(super) fn set_cache(&self, cache: Option<&Arc<CacheUsage>>) {
        let state = &mut *self.lock_state();
        state.cached_bytes = cache.map_or(0, |_| state.byte_count);
        state.cache = cache.cloned();
        state.update_charge();
    }

    /// The caller must not yield while it holds the lock.
    fn lock_state(&self) -> MutexGuard<'_, ChargeState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns what the statement's estimate includes for its schemas, and again for its first plan.
fn get_allowance_bytes(tree_node_count: usize) -> usize {
    estimate_statement_bytes(tree_node_count) / 2
}

impl ChargeState {
    fn grow_to(&mut self, byte_count: usize) {
        let growth = byte_count.saturating_sub(self.byte_count);
        self.byte_count += growth;
        if self.cache.as_ref().is_some_and(|cache| cache.add_growth(growth, self.byte_count)) {
            self.cached_bytes += growth;
        }
        if self.charge.is_none() && self.byte_count >= STEP_BYTES {
            self.charge = find_account().as_ref().map(Account::create_charge);
        }
        self.update_charge();
    }

    /// The memory already exists. Its measurement has checked the database's limit.
    fn update_charge(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.force_resize((self.byte_count - self.cached_bytes) / STEP_BYTES * STEP_BYTES);
        }
    }
}
