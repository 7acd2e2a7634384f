//! `UNION ALL`.

use celldb_sql_planner::plan::{RowSource, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, copy_registers, to_registers};

struct AppendNode {
    /// Each input, and the registers of its columns.
    inputs: Box<[(BoxedNode, Box<[Register]>)]>,
    columns: Box<[Register]>,
    input_index: Option<Register>,
}

struct Append<'p> {
    node: &'p AppendNode,
    inputs: Box<[BoxedOperator<'p>]>,
    input_index: usize,
}

impl Compiler<'_> {
    /// The register `input_index` receives the index of each row's input.
    pub(super) fn compile_append<'s>(
        &mut self,
        inputs: impl IntoIterator<Item = &'s RowSource>,
        columns: &[Slot],
        input_index: Option<Register>,
    ) -> SqlResult<BoxedNode> {
        let compile_input =
            |input: &RowSource| Ok((self.compile_node(&input.node)?, to_registers(&input.columns)));
        let inputs = inputs.into_iter().map(compile_input).collect::<SqlResult<_>>()?;
        Ok(Box::new(AppendNode { inputs, columns: to_registers(columns), input_index }))
    }
}

impl Node for AppendNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let inputs = self.inputs.iter().map(|(input, _)| input.create_operator()).collect();
        Box::new(Append { node: self, inputs, input_index: 0 })
    }
}

impl Operator for Append<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        while let Some(input) = self.inputs.get_mut(self.input_index) {
            if input.fetch_row(registers, execution)? {
                let (_, sources) = &self.node.inputs[self.input_index];
                copy_registers(
                    registers,
                    sources.iter().copied().zip(self.node.columns.iter().copied()),
                )?;
                if let Some(register) = self.node.input_index {
                    registers[register] = Value::Int(self.input_index as i64);
                }
                return Ok(true);
            }
            self.input_index += 1;
        }
        Ok(false)
    }

    fn reset(&mut self) {
        self.input_index = 0;
        self.inputs.iter_mut().for_each(|input| input.reset());
    }
}
