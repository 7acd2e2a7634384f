//! `VALUES`, and the single row of a query without `FROM`.

use celldb_sql_planner::plan::{Scalar, Slot};
use celldb_sql_types::{SqlResult, Value, count_steps};

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;

struct ValuesNode {
    rows: Box<[Program]>,
}

struct Values<'p> {
    rows: &'p [Program],
    next_index: usize,
}

impl Compiler<'_> {
    pub(super) fn compile_values(
        &mut self,
        columns: &[Slot],
        rows: &[Vec<Scalar>],
    ) -> SqlResult<BoxedNode> {
        let compile_row = |row: &Vec<Scalar>| {
            let mut builder = self.create_builder();
            for (scalar, column) in row.iter().zip(columns) {
                builder.add_assignment(scalar, column.get_index());
            }
            count_steps(1).map(|()| builder.finish())
        };
        Ok(Box::new(ValuesNode { rows: rows.iter().map(compile_row).collect::<SqlResult<_>>()? }))
    }
}

impl Node for ValuesNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Values { rows: &self.rows, next_index: 0 })
    }
}

impl Operator for Values<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Some(row) = self.rows.get(self.next_index) else { return Ok(false) };
        self.next_index += 1;
        count_steps(1)?;
        row.test(registers, execution)
    }

    fn reset(&mut self) {
        self.next_index = 0;
    }
}
