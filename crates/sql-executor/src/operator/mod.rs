//! The operators. Each has an immutable [`Node`], which plans share, and an [`Operator`] with the state
//! of one execution.
//!
//! An operator returns a row by leaving it in registers, where it stays until the next fetch. So a
//! join copies nothing. An operator that overwrites the registers of an unfinished input restores them
//! before it fetches from that input again.

mod aggregate;
mod append;
mod common_table;
mod distinct;
pub(crate) mod filter_arguments;
mod function_scan;
mod hash_aggregate;
mod hash_join;
mod hash_lookup;
mod hash_passes;
mod join;
mod join_table;
mod key_columns;
mod key_ranges;
mod key_tracking;
mod limit;
mod lock_rows;
mod merge_append;
mod merge_join;
mod nested_loop;
mod partition_scan;
mod profile;
mod project;
mod read_ahead;
mod read_filter;
mod read_narrowing;
mod recursion;
mod result_cache;
mod scan;
mod set_operation;
mod sort;
mod stored_input;
mod subplan;
mod system_scan;
mod values;
mod window;

use celldb_sql_planner::plan::{NodeKind, PlanNode, Scalar};
use celldb_sql_types::{SqlResult, Value, count_steps};

pub(crate) use self::common_table::{CommonTableNode, CommonTableRows};
pub(crate) use self::profile::Profile;
pub(crate) use self::read_ahead::{ReadAhead, RowLoader, is_repeatable};
pub(crate) use self::read_narrowing::NarrowingFilters;
pub(crate) use self::recursion::WorkTables;
pub(crate) use self::subplan::{SubplanCall, SubplanNode};
pub(crate) use self::system_scan::SchemaFilters;
use crate::compiler::Compiler;
use crate::execution::Execution;

pub(crate) type BoxedNode = Box<dyn Node>;
pub(crate) type BoxedOperator<'p> = Box<dyn Operator + 'p>;

pub(crate) trait Node: Send + Sync {
    /// Returns an operator before its first row.
    fn create_operator(&self) -> BoxedOperator<'_>;
}

pub(crate) trait Operator {
    /// Returns whether there is another row. After `false` or an error, only `reset` may follow.
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool>;

    /// Passes up to `max_count` rows that are cheaper to skip than to fetch. Returns their number.
    fn skip_rows(&mut self, _max_count: i64, _execution: &Execution) -> SqlResult<i64> {
        Ok(0)
    }

    /// Makes the next fetch start again, with the outer slots as they are then.
    fn reset(&mut self);

    /// Returns the total number of rows that the filter of a scan has rejected.
    fn count_rejected_rows(&self) -> u64 {
        0
    }

    /// Returns whether a start may have to fetch pages that `prefetch_starts` can request.
    fn may_block(&self) -> bool {
        false
    }

    /// Requests the pages of several later starts. Each call of `starts` sets the outer slots of one,
    /// or returns `false`.
    fn prefetch_starts(
        &mut self,
        _starts: &mut dyn FnMut(&mut [Value]) -> bool,
        _registers: &mut [Value],
        _execution: &Execution,
    ) -> SqlResult<()> {
        Ok(())
    }
}

impl Compiler<'_> {
    pub fn compile_node(&mut self, plan: &PlanNode) -> SqlResult<BoxedNode> {
        self.compile_filter_input(plan, &[])
    }

    /// Compiles `plan` for a consumer that discards each row that fails one of `conditions`.
    fn compile_filter_input(
        &mut self,
        plan: &PlanNode,
        conditions: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        count_steps(1)?;
        let node = match &plan.kind {
            NodeKind::Scan(scan) => self.compile_scan(scan),
            NodeKind::PartitionScan(scan) => self.compile_partition_scan(scan, &plan.output),
            NodeKind::Values { columns, rows } => self.compile_values(columns, rows),
            NodeKind::FunctionScan { calls, ordinality } => {
                let system_scan = system_scan::SystemScan::new(plan, conditions, self);
                self.compile_set_calls(None, calls, *ordinality, system_scan)
            }
            NodeKind::ProjectSet { input, calls } => {
                self.compile_set_calls(Some(input), calls, None, None)
            }
            NodeKind::Filter { input, conditions } => self.compile_filter(input, conditions),
            NodeKind::OneTimeFilter { input, conditions } => {
                self.compile_one_time_filter(input, conditions)
            }
            NodeKind::Project { input, projection } => self.compile_project(input, projection),
            NodeKind::Join(join) => {
                self.schema_filters.derive_from_join(plan);
                self.compile_join(join)
            }
            NodeKind::HashLookup { input, keys, values } => {
                self.compile_hash_lookup(input, keys, values)
            }
            NodeKind::Sort { input, keys, presorted_key_count, limit_terms } => {
                self.compile_sort(input, keys, *presorted_key_count, limit_terms)
            }
            NodeKind::Limit { input, limit, offset, ties } => {
                self.compile_limit(input, limit.as_ref(), offset.as_ref(), ties)
            }
            NodeKind::Aggregate(aggregate) => self.compile_aggregate(aggregate),
            NodeKind::Distinct { input, keys, is_sorted } => {
                self.compile_distinct(input, keys, *is_sorted)
            }
            NodeKind::Window { input, partition_keys, order_keys, calls } => {
                self.compile_window(input, partition_keys, order_keys, calls)
            }
            NodeKind::Append { inputs, columns, merge_keys } => match &merge_keys[..] {
                [] => self.compile_append(inputs, columns, None),
                keys => self.compile_merge_append(inputs, columns, keys),
            },
            NodeKind::SetOperation { is_intersection, is_all, left, right, columns } => {
                self.compile_set_operation(*is_intersection, *is_all, [left, right], columns)
            }
            NodeKind::CommonTableScan { index, columns } => {
                Ok(common_table::compile_scan(*index, columns, &plan.output))
            }
            NodeKind::ResetCommonTables { input, indexes } => {
                self.compile_table_reset(input, indexes)
            }
            NodeKind::RecursiveUnion { work_table_id, is_all, initial, recursive, columns } => {
                self.compile_recursion(*work_table_id, *is_all, initial, recursive, columns)
            }
            NodeKind::WorkTableScan { work_table_id, columns } => {
                Ok(recursion::compile_scan(*work_table_id, columns))
            }
            NodeKind::LockRows { input, locks, recheck } => {
                self.compile_lock_rows(input, locks, recheck)
            }
            NodeKind::Modify(modification) => self.compile_modification(modification),
        }?;
        Ok(match &mut self.profile {
            Some(profile) => profile.add_counters(plan, node),
            None => node,
        })
    }
}
