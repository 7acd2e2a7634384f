//! Aggregation of one group, or of groups whose rows are adjacent.

use celldb_sql_planner::plan::Aggregate;
use celldb_sql_types::{SqlResult, Value};

use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::aggregate::{Aggregates, CallState};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, to_registers, write_registers};

struct SortedAggregateNode {
    input: BoxedNode,
    keys: KeyColumns,
    key_outputs: Box<[Register]>,
    aggregates: Aggregates,
}

struct SortedAggregate<'p> {
    node: &'p SortedAggregateNode,
    input: BoxedOperator<'p>,
    /// Whether the input is at the first row of another group. Absent before the first fetch.
    has_next_group: Option<bool>,
    key: Vec<Value>,
    next_key: Vec<Value>,
    states: Vec<CallState<'p>>,
}

impl Compiler<'_> {
    pub(super) fn compile_aggregate(&mut self, plan: &Aggregate) -> SqlResult<BoxedNode> {
        if plan.grouping_sets.is_some() || !(plan.is_sorted || plan.keys.is_empty()) {
            return self.compile_hash_aggregate(plan);
        }
        Ok(Box::new(SortedAggregateNode {
            input: self.compile_node(&plan.input)?,
            keys: self.compile_keys(plan.keys.iter().map(|key| &key.input)),
            key_outputs: to_registers(plan.keys.iter().map(|key| &key.output)),
            aggregates: Aggregates::new(&plan.calls, self)?,
        }))
    }
}

impl Node for SortedAggregateNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(SortedAggregate {
            node: self,
            input: self.input.create_operator(),
            has_next_group: None,
            key: Vec::new(),
            next_key: Vec::new(),
            states: Vec::new(),
        })
    }
}

impl Operator for SortedAggregate<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let SortedAggregateNode { keys, key_outputs, aggregates, .. } = self.node;
        let mut has_row = match self.has_next_group {
            Some(false) => return Ok(false),
            Some(true) => {
                // The key may have been returned in the input's registers.
                write_registers(registers, &keys.registers, &self.next_key);
                true
            }
            None => self.input.fetch_row(registers, execution)?,
        };
        if !has_row && !key_outputs.is_empty() {
            return Ok(false);
        }
        keys.save_key(registers, &mut self.key);
        self.states.clear();
        self.states.extend(aggregates.create_states());
        while has_row && (key_outputs.is_empty() || keys.is_equal_to(registers, &self.key)) {
            aggregates.program.run(registers, execution)?;
            aggregates.add_row(&mut self.states, registers, execution)?;
            has_row = self.input.fetch_row(registers, execution)?;
        }
        self.has_next_group = Some(has_row);
        keys.save_key(registers, &mut self.next_key);
        write_registers(registers, key_outputs, &self.key);
        aggregates.write_results(&mut self.states, registers, execution)?;
        Ok(true)
    }

    fn reset(&mut self) {
        self.has_next_group = None;
        self.input.reset();
    }
}
