//! `UNION ALL` of sorted inputs, in their order. The next row of each input waits in its registers.

use celldb_sql_planner::plan::{RowSource, Slot, SortKey};
use celldb_sql_types::{SqlResult, Value};

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, copy_registers, to_registers};
use crate::rows::{OrderKey, compare_keys};

struct MergeAppendNode {
    /// Each input, and the registers of its columns.
    inputs: Box<[(BoxedNode, Box<[Register]>)]>,
    columns: Vec<Register>,
    keys: Box<[OrderKey]>,
}

struct MergeAppend<'p> {
    node: &'p MergeAppendNode,
    inputs: Box<[(BoxedOperator<'p>, InputState)]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    NeedsRow,
    HasRow,
    Ended,
}

impl Compiler<'_> {
    pub(super) fn compile_merge_append(
        &mut self,
        inputs: &[RowSource],
        columns: &[Slot],
        keys: &[SortKey],
    ) -> SqlResult<BoxedNode> {
        let compile_input =
            |input: &RowSource| Ok((self.compile_node(&input.node)?, to_registers(&input.columns)));
        let inputs = inputs.iter().map(compile_input).collect::<SqlResult<_>>()?;
        let mut columns = to_registers(columns).into_vec();
        let keys = keys.iter().map(|key| self.compile_order_key(key, &mut columns)).collect();
        Ok(Box::new(MergeAppendNode { inputs, columns, keys }))
    }
}

impl Node for MergeAppendNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let inputs =
            self.inputs.iter().map(|(input, _)| (input.create_operator(), InputState::NeedsRow));
        Box::new(MergeAppend { node: self, inputs: inputs.collect() })
    }
}

impl Operator for MergeAppend<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let MergeAppendNode { inputs, columns, keys } = self.node;
        for (input, state) in
            self.inputs.iter_mut().filter(|(_, state)| *state == InputState::NeedsRow)
        {
            *state = if input.fetch_row(registers, execution)? {
                InputState::HasRow
            } else {
                InputState::Ended
            };
        }
        let compare_inputs = |&left: &usize, &right: &usize| {
            let mut orderings = keys.iter().map(|key| {
                let [left, right] =
                    [left, right].map(|index| &registers[inputs[index].1[key.index]]);
                compare_keys(left, right, key, &execution.environment)
            });
            orderings.find(|ordering| ordering.is_ne()).unwrap_or(left.cmp(&right))
        };
        let waiting = (0..inputs.len()).filter(|&index| self.inputs[index].1 == InputState::HasRow);
        let Some(index) = waiting.min_by(compare_inputs) else { return Ok(false) };
        self.inputs[index].1 = InputState::NeedsRow;
        copy_registers(registers, inputs[index].1.iter().copied().zip(columns.iter().copied()))?;
        Ok(true)
    }

    fn reset(&mut self) {
        for (input, state) in &mut self.inputs {
            input.reset();
            *state = InputState::NeedsRow;
        }
    }
}
