//! Look-ups in a hash table that is built once for all starts.

use celldb_sql_planner::plan::{PlanNode, Scalar, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::join_table::JoinTable;
use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, to_registers};

struct HashLookupNode {
    input: BoxedNode,
    columns: Box<[Register]>,
    keys: KeyColumns,
    /// Computes `probe`.
    program: Program,
    probe: KeyColumns,
}

struct HashLookup<'p> {
    node: &'p HashLookupNode,
    table: Option<JoinTable<'p>>,
    has_started: bool,
}

impl Compiler<'_> {
    pub(super) fn compile_hash_lookup(
        &mut self,
        input: &PlanNode,
        keys: &[Slot],
        values: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        let (columns, keys) = (to_registers(&input.output), self.compile_keys(keys));
        let input = self.compile_node(input)?;
        let mut builder = self.create_builder();
        let registers = values.iter().map(|value| builder.add_value(value)).collect();
        let probe = KeyColumns { registers, types: keys.types.clone() };
        Ok(Box::new(HashLookupNode { input, columns, keys, program: builder.finish(), probe }))
    }
}

impl Node for HashLookupNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(HashLookup { node: self, table: None, has_started: false })
    }
}

impl HashLookupNode {
    fn build_table(
        &self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<JoinTable<'_>> {
        let mut table = JoinTable::new(&self.keys, &self.columns, execution.get_space());
        let mut input = self.input.create_operator();
        while input.fetch_row(registers, execution)? {
            table.add_row(registers)?;
        }
        Ok(table)
    }
}

impl Operator for HashLookup<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let table = match &mut self.table {
            Some(table) => table,
            None => self.table.insert(self.node.build_table(registers, execution)?),
        };
        if !std::mem::replace(&mut self.has_started, true) && table.get_row_count() > 0 {
            self.node.program.run(registers, execution)?;
            table.search_key(&self.node.probe, registers);
        }
        Ok(table.fetch_match(registers)?.is_some())
    }

    fn reset(&mut self) {
        self.has_started = false;
    }
}
