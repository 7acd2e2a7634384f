//! `INTERSECT` and `EXCEPT`, which count the occurrences of each row in both inputs.

use celldb_sql_planner::plan::{RowSource, Slot};
use celldb_sql_types::{SqlResult, Value, count_steps};

use super::hash_passes::HashPasses;
use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, write_registers};
use crate::rows::KeyTable;

struct SetOperationNode {
    /// Returns the left rows, and then the right rows.
    input: BoxedNode,
    /// Has 0 for a left row, and 1 for a right row.
    side: Register,
    keys: KeyColumns,
    deferred_columns: Box<[Register]>,
    is_intersection: bool,
    is_all: bool,
}

struct SetOperation<'p> {
    node: &'p SetOperationNode,
    input: HashPasses<'p>,
    rows: KeyTable<'p>,
    /// For each of `rows`, the number of copies that remain to be returned.
    result_counts: Vec<u64>,
    /// Absent before the first fetch.
    row_index: Option<usize>,
}

impl Compiler<'_> {
    pub(super) fn compile_set_operation(
        &mut self,
        is_intersection: bool,
        is_all: bool,
        inputs: [&RowSource; 2],
        columns: &[Slot],
    ) -> SqlResult<BoxedNode> {
        let (side, keys) = (self.layout.allocate(1), self.compile_keys(columns));
        let input = self.compile_append(inputs, columns, Some(side))?;
        let deferred_columns = keys.registers.iter().copied().chain([side]).collect();
        Ok(Box::new(SetOperationNode {
            input,
            side,
            keys,
            deferred_columns,
            is_intersection,
            is_all,
        }))
    }
}

impl Node for SetOperationNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(SetOperation {
            node: self,
            input: HashPasses::new(&*self.input, &self.deferred_columns),
            rows: KeyTable::new(&self.keys.types),
            result_counts: Vec::new(),
            row_index: None,
        })
    }
}

impl SetOperation<'_> {
    fn run_pass(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let SetOperationNode { side, keys, is_intersection, is_all, .. } = self.node;
        let mut counts: Vec<[u64; 2]> = Vec::new();
        self.rows.clear();
        while self.input.fetch_row(registers, execution)? {
            let is_right = matches!(registers[*side], Value::Int(1));
            let (hash, table_bytes) = (keys.compute_hash(registers), self.rows.get_byte_count());
            if let Some(index) = self.rows.find(hash, keys.read_key(registers)) {
                counts[index][usize::from(is_right)] += 1;
            } else if !self.input.try_defer_row(hash, table_bytes, registers, execution)?
                && !is_right
            {
                self.rows.insert(hash, keys.read_key(registers))?;
                counts.push([1, 0]);
            }
        }
        let count_results = |[left, right]: [u64; 2]| match (is_intersection, is_all) {
            (true, true) => left.min(right),
            (true, false) => (right > 0).into(),
            (false, true) => left.saturating_sub(right),
            (false, false) => (right == 0).into(),
        };
        self.result_counts = counts.into_iter().map(count_results).collect();
        self.row_index = Some(0);
        Ok(())
    }
}

impl Operator for SetOperation<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        loop {
            count_steps(1)?;
            match self.row_index.map(|index| (index, self.result_counts.get_mut(index))) {
                Some((index, Some(0))) => self.row_index = Some(index + 1),
                Some((index, Some(count))) => {
                    *count -= 1;
                    write_registers(registers, &self.node.keys.registers, self.rows.get_key(index));
                    return Ok(true);
                }
                Some(_) if !self.input.begin_next_pass() => return Ok(false),
                _ => self.run_pass(registers, execution)?,
            }
        }
    }

    fn reset(&mut self) {
        self.row_index = None;
        self.input.reset();
    }
}
