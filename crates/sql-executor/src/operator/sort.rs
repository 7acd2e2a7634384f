//! Full, incremental and top-N sorts.

use celldb_sql_planner::plan::{PlanNode, Scalar, SortKey};
use celldb_sql_types::{SqlResult, Value};

use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Evaluation;
use crate::registers::{Register, add_column, save_registers, to_registers, write_registers};
use crate::rows::{OrderKey, SortedRows, Sorter};

struct SortNode {
    input: BoxedNode,
    columns: Vec<Register>,
    /// The input is in this order, so each run of equal keys is a batch that is sorted by itself.
    presorted_keys: KeyColumns,
    keys: Box<[OrderKey]>,
    limit_terms: Box<[Evaluation]>,
}

struct Sort<'p> {
    node: &'p SortNode,
    input: BoxedOperator<'p>,
    input_state: InputState,
    batch: Option<SortedRows<'p>>,
    /// The first row of the next batch.
    next_row: Vec<Value>,
    batch_key: Vec<Value>,
    /// No more rows than this will be fetched.
    remaining_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    Unread,
    AtNextRow,
    Ended,
}

impl Compiler<'_> {
    pub(super) fn compile_sort(
        &mut self,
        input: &PlanNode,
        keys: &[SortKey],
        presorted_key_count: usize,
        limit_terms: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        let (presorted_keys, keys) = keys.split_at(presorted_key_count);
        let mut columns = to_registers(&input.output).into_vec();
        Ok(Box::new(SortNode {
            input: self.compile_node(input)?,
            presorted_keys: self.compile_keys(presorted_keys.iter().map(|key| &key.slot)),
            keys: keys.iter().map(|key| self.compile_order_key(key, &mut columns)).collect(),
            columns,
            limit_terms: limit_terms.iter().map(|term| self.compile_value(term)).collect(),
        }))
    }

    /// Adds the key to the stored `columns` unless it is there.
    pub(super) fn compile_order_key(&self, key: &SortKey, columns: &mut Vec<Register>) -> OrderKey {
        let SortKey { slot, is_descending, is_nulls_first } = *key;
        let index = add_column(columns, slot.get_index());
        OrderKey { index, data_type: self.get_type(slot), is_descending, is_nulls_first }
    }
}

impl Node for SortNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Sort {
            node: self,
            input: self.input.create_operator(),
            input_state: InputState::Unread,
            batch: None,
            next_row: Vec::new(),
            batch_key: Vec::new(),
            remaining_count: 0,
        })
    }
}

impl SortNode {
    fn evaluate_limit(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<usize> {
        let mut limit = if self.limit_terms.is_empty() { usize::MAX } else { 0 };
        for term in &self.limit_terms {
            let count = term.evaluate(registers, execution)?.as_int();
            let count = count.and_then(|count| usize::try_from(count).ok());
            limit = limit.saturating_add(count.unwrap_or(usize::MAX));
        }
        Ok(limit)
    }
}

impl Sort<'_> {
    /// Sorts the batch whose first row is in the registers.
    fn sort_batch(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let SortNode { columns, presorted_keys, keys, .. } = self.node;
        let context = &execution.environment;
        let mut sorter =
            Sorter::new(columns.len(), keys, self.remaining_count, execution.get_space());
        presorted_keys.save_key(registers, &mut self.batch_key);
        self.input_state = loop {
            sorter.push(|index| &registers[columns[index]], context)?;
            if !self.input.fetch_row(registers, execution)? {
                break InputState::Ended;
            }
            if !presorted_keys.is_equal_to(registers, &self.batch_key) {
                save_registers(registers, columns, &mut self.next_row);
                break InputState::AtNextRow;
            }
        };
        self.batch = Some(sorter.finish(context)?);
        Ok(())
    }
}

impl Operator for Sort<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        loop {
            if let Some(batch) = &mut self.batch
                && let Some(row) = batch.fetch_row(&execution.environment)?
            {
                write_registers(registers, &self.node.columns, row);
                self.remaining_count = self.remaining_count.saturating_sub(1);
                return Ok(true);
            }
            self.batch = None;
            match self.input_state {
                InputState::Unread if self.input.fetch_row(registers, execution)? => {
                    self.remaining_count = self.node.evaluate_limit(registers, execution)?;
                }
                InputState::AtNextRow => {
                    write_registers(registers, &self.node.columns, &self.next_row)
                }
                _ => return Ok(false),
            }
            self.sort_batch(registers, execution)?;
        }
    }

    fn reset(&mut self) {
        (self.batch, self.input_state) = (None, InputState::Unread);
        self.input.reset();
    }
}
