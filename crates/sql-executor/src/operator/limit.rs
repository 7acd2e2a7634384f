//! `LIMIT`, `OFFSET` and `WITH TIES`.

use celldb_sql_catalog::Oid;
use celldb_sql_planner::plan::{PlanNode, Scalar, Ties};
use celldb_sql_types::{SqlResult, Value, sql_error};

use super::key_columns::KeyColumns;
use super::key_tracking::SortedInput;
use super::read_narrowing::Narrowing;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Evaluation;

struct LimitNode {
    input: BoxedNode,
    limit: Option<Evaluation>,
    offset: Option<Evaluation>,
    tie_keys: Option<KeyColumns>,
    counts_groups: bool,
    /// The tables that the input locks with `SKIP LOCKED`.
    skipping_table_ids: Vec<Oid>,
    sorted_input: Option<SortedInput>,
}

struct Limit<'p> {
    node: &'p LimitNode,
    input: BoxedOperator<'p>,
    /// Absent before the first fetch.
    remaining_count: Option<i64>,
    last_key: Vec<Value>,
    narrowing: Option<Narrowing>,
}

impl Compiler<'_> {
    pub(super) fn compile_limit(
        &mut self,
        input: &PlanNode,
        limit: Option<&Scalar>,
        offset: Option<&Scalar>,
        &Ties { keys: ref tie_keys, counts_groups }: &Ties,
    ) -> SqlResult<BoxedNode> {
        let other_lock_count = self.skipping_locks.len();
        Ok(Box::new(LimitNode {
            input: self.compile_node(input)?,
            limit: limit.map(|limit| self.compile_value(limit)),
            offset: offset.map(|offset| self.compile_value(offset)),
            tie_keys: (!tie_keys.is_empty()).then(|| self.compile_keys(tie_keys)),
            counts_groups,
            sorted_input: tie_keys.is_empty().then(|| self.find_sorted_input(input)).flatten(),
            skipping_table_ids: self
                .skipping_locks
                .drain(other_lock_count..)
                .map(|lock| lock.0)
                .collect(),
        }))
    }
}

impl Node for LimitNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let input = self.input.create_operator();
        Box::new(Limit {
            node: self,
            input,
            remaining_count: None,
            last_key: Vec::new(),
            narrowing: None,
        })
    }
}

impl LimitNode {
    /// Returns the offset and the limit.
    fn evaluate_bounds(
        &self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<(i64, i64)> {
        let mut evaluate = |bound: &Option<Evaluation>| match bound {
            Some(bound) => bound.evaluate(registers, execution).map(Value::as_int),
            None => Ok(None),
        };
        let offset = evaluate(&self.offset)?.unwrap_or(0);
        if offset < 0 {
            return Err(sql_error!(
                INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
                "OFFSET must not be negative"
            ));
        }
        match evaluate(&self.limit)?.unwrap_or(i64::MAX) {
            ..0 => Err(sql_error!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative")),
            limit => Ok((offset, limit)),
        }
    }
}

impl Operator for Limit<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let node = self.node;
        let (offset, remaining_count) = match (self.remaining_count, &node.tie_keys) {
            (Some(remaining_count @ 1..), Some(keys)) if node.counts_groups => {
                let has_row = self.input.fetch_row(registers, execution)?;
                if has_row && !keys.is_equal_to(registers, &self.last_key) {
                    keys.save_key(registers, &mut self.last_key);
                    self.remaining_count = Some(remaining_count - 1);
                }
                return Ok(has_row);
            }
            (Some(0), Some(keys)) => {
                let has_row = self.input.fetch_row(registers, execution)?;
                return Ok(has_row && keys.is_equal_to(registers, &self.last_key));
            }
            (Some(remaining_count), _) => (0, remaining_count),
            (None, _) => {
                self.narrowing = (node.sorted_input.as_ref())
                    .and_then(|input| input.begin_narrowing(registers, execution));
                node.evaluate_bounds(registers, execution)?
            }
        };
        let mut skipped_count = 0;
        loop {
            if remaining_count == 0 || !self.input.fetch_row(registers, execution)? {
                return Ok(false);
            }
            if skipped_count == offset {
                break;
            }
            skipped_count += 1 + self.input.skip_rows(offset - skipped_count - 1, execution)?;
        }
        self.remaining_count = Some(remaining_count - 1);
        if let Some(keys) =
            node.tie_keys.as_ref().filter(|_| remaining_count == 1 || node.counts_groups)
        {
            keys.save_key(registers, &mut self.last_key);
        }
        if remaining_count == 1 {
            if let (Some(input), Some(narrowing)) = (&node.sorted_input, self.narrowing.take()) {
                input.finish_narrowing(narrowing, registers);
            }
            for &table_id in &node.skipping_table_ids {
                execution.store.record_limit_reached(execution.get_command()?, table_id);
            }
        }
        Ok(true)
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

    fn reset(&mut self) {
        (self.remaining_count, self.narrowing) = (None, None);
        self.input.reset();
    }
}
