//! The part of a scan's filter with which its transaction tests later commits for conflicts.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_planner::plan::{Scalar, ScalarKind, TableScan};
use celldb_sql_types::{Context, SqlResult, Value, Volatility};
use celldb_transaction::RowFilter;

use crate::compiler::Compiler;
use crate::expression::{RowOperand, RowProgram};
use crate::registers::{Register, add_column, read_registers};

pub(super) struct ReadFilter {
    program: Arc<RowProgram>,
    /// The parameters and outer slots that the conditions read.
    arguments: Vec<Register>,
}

struct BoundFilter {
    program: Arc<RowProgram>,
    arguments: Vec<Value>,
}

impl ReadFilter {
    /// Returns `None` if no condition is immutable.
    pub fn new(scan: &TableScan, compiler: &mut Compiler) -> Option<Self> {
        let is_unavailable = |part: &Scalar| match &part.kind {
            ScalarKind::Call { callee, .. } => {
                callee.volatility != Volatility::Immutable
                    || callee.get_user_function_id().is_some()
            }
            ScalarKind::Slot(slot) => {
                scan.row_id == Some(*slot) && scan.columns.iter().all(|column| column.1 != *slot)
            }
            kind => matches!(kind, ScalarKind::Subplan { .. }),
        };
        let conditions: Vec<_> = scan
            .filter
            .iter()
            .filter(|condition| !condition.contains(&is_unavailable))
            .cloned()
            .collect();
        let condition =
            Scalar { data_type: conditions.first()?.data_type, kind: ScalarKind::And(conditions) };
        let mut arguments = Vec::new();
        let program = RowProgram::new(condition, compiler.catalog, |operand| {
            match scan.columns.iter().find(|column| Some(column.1) == operand.as_slot()) {
                Some(&(column_index, _)) => RowOperand::Column(column_index),
                None => RowOperand::Argument(add_column(
                    &mut arguments,
                    compiler.create_builder().add_value(operand),
                )),
            }
        });
        Some(Self { program: Arc::new(program), arguments })
    }

    pub fn bind_values(&self, registers: &[Value]) -> Rc<dyn RowFilter> {
        let arguments = read_registers(registers, &self.arguments).map(Value::copy).collect();
        Rc::new(BoundFilter { program: Arc::clone(&self.program), arguments })
    }
}

impl RowFilter for BoundFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        Ok(matches!(self.program.evaluate_with(row, &self.arguments, context)?, Value::Bool(true)))
    }
}
