//! Collects the keys that joins, look-ups and limited sorts have used, and narrows their reads.

use std::sync::Arc;

use celldb_sql_planner::plan::{NodeKind, PlanNode};
use celldb_sql_types::Value;

use super::key_columns::KeyColumns;
use super::read_narrowing::{KeySources, Narrowing, RelevantKeys};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::rows::OrderKey;

/// These bound the time and the memory that one run of an operator spends on its keys.
const MAX_TRACKED_ROW_COUNT: usize = 1024;
const MAX_TRACKED_KEY_COUNT: usize = 128;

/// The keys of some rows, which narrow the reads of the input that they are matched with.
#[derive(Default)]
pub(super) struct KeyTracker {
    /// Absent once the rows are too many.
    narrowing: Option<Narrowing>,
    hashes: Vec<u64>,
    row_count: usize,
}

impl KeyTracker {
    pub fn new(sources: Option<&KeySources>, registers: &[Value], execution: &Execution) -> Self {
        let narrowing = sources.and_then(|sources| sources.begin_narrowing(registers, execution));
        Self { narrowing, ..Self::default() }
    }

    /// Returns `None` if it can narrow no read.
    pub fn get_row_count(&self) -> Option<usize> {
        self.narrowing.as_ref().map(|_| self.row_count)
    }

    #[inline]
    pub fn add_key(&mut self, keys: &KeyColumns, registers: &[Value]) {
        if self.narrowing.is_none() {
            return;
        }
        let hash = keys.compute_hash(registers);
        if let Err(index) = self.hashes.binary_search(&hash) {
            self.hashes.insert(index, hash);
        }
        self.row_count += 1;
        if self.row_count > MAX_TRACKED_ROW_COUNT || self.hashes.len() > MAX_TRACKED_KEY_COUNT {
            self.narrowing = None;
        }
    }

    /// Declares that no other key has been matched.
    pub fn finish(self, keys: &KeyColumns) {
        if let Some(narrowing) = self.narrowing {
            narrowing
                .finish(RelevantKeys::Hashes { hashes: self.hashes, types: keys.types.clone() });
        }
    }
}

/// The sort below a `LIMIT`.
pub(super) struct SortedInput {
    sources: KeySources,
    keys: KeyColumns,
    order: Arc<[OrderKey]>,
}

impl Compiler<'_> {
    pub(super) fn find_sorted_input(&mut self, node: &PlanNode) -> Option<SortedInput> {
        match &node.kind {
            NodeKind::Filter { input, .. }
            | NodeKind::Project { input, .. }
            | NodeKind::LockRows { input, .. } => self.find_sorted_input(input),
            NodeKind::Sort { input, keys, .. } => {
                let slots = Vec::from_iter(keys.iter().map(|key| key.slot));
                let order = keys.iter().enumerate().map(|(index, key)| OrderKey {
                    index,
                    ..self.compile_order_key(key, &mut Vec::new())
                });
                let (order, keys) = (order.collect(), self.compile_keys(&slots));
                Some(SortedInput { sources: self.find_key_sources(input, &slots)?, keys, order })
            }
            _ => None,
        }
    }
}

impl SortedInput {
    pub fn begin_narrowing(&self, registers: &[Value], execution: &Execution) -> Option<Narrowing> {
        self.sources.begin_narrowing(registers, execution)
    }

    /// Declares that the row in `registers` is the last one to be fetched.
    pub fn finish_narrowing(&self, narrowing: Narrowing, registers: &[Value]) {
        let mut last_key = Vec::new();
        self.keys.save_key(registers, &mut last_key);
        narrowing.finish(RelevantKeys::UpTo { last_key, order: Arc::clone(&self.order) });
    }
}
