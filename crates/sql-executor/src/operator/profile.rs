//! The counters of `EXPLAIN ANALYZE`. Other executions have no node that counts.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use celldb_sql_planner::NodeCounters;
use celldb_sql_planner::plan::PlanNode;
use celldb_sql_types::{SqlResult, Value};
use rustc_hash::FxHashMap;

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::execution::Execution;

/// Identifies the nodes of one physical plan by their addresses.
#[derive(Default)]
pub(crate) struct Profile(FxHashMap<*const PlanNode, Arc<Mutex<NodeCounters>>>);

struct CountingNode {
    input: BoxedNode,

    counters: Arc<Mutex<NodeCounters>>,
}

struct CountingOperator<'p> {
    node: &'p CountingNode,
    input: BoxedOperator<'p>,
    has_started: bool,
}

impl Profile {
    pub(super) fn add_counters(&mut self, plan: &PlanNode, input: BoxedNode) -> BoxedNode {
        let counters = Arc::clone(self.0.entry(plan).or_default());
        Box::new(CountingNode { input, counters })
    }

    pub fn find_counters(&self, plan: &PlanNode) -> Option<NodeCounters> {
        let counters = self.0.get(&std::ptr::from_ref(plan))?;
        Some(*counters.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Node for CountingNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(CountingOperator {
            node: self,
            input: self.input.create_operator(),
            has_started: false,
        })
    }
}

impl Operator for CountingOperator<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let (old_pages, old_row_count) =
            (execution.host.count_page_reads(), self.input.count_rejected_rows());
        let start_time = Instant::now();
        let has_row = self.input.fetch_row(registers, execution)?;
        let (duration, pages) = (start_time.elapsed(), execution.host.count_page_reads());
        let mut counters = self.node.counters.lock().unwrap_or_else(PoisonError::into_inner);
        if !std::mem::replace(&mut self.has_started, true) {
            counters.start_count += 1;
            counters.first_row_time += duration;
        }
        counters.rejected_row_count += self.input.count_rejected_rows() - old_row_count;
        counters.row_count += u64::from(has_row);
        counters.total_time += duration;
        counters.cached_page_count += pages.cached_count - old_pages.cached_count;
        counters.fetched_page_count += pages.fetched_count - old_pages.fetched_count;
        Ok(has_row)
    }

    fn reset(&mut self) {
        self.has_started = false;
        self.input.reset();
    }

    fn may_block(&self) -> bool {
        self.input.may_block()
    }

    fn prefetch_starts(
        &mut self,
        starts: &mut dyn FnMut(&mut [Value]) -> bool,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        self.input.prefetch_starts(starts, registers, execution)
    }
}
