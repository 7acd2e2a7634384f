//! Immutable expressions over one row, which are also evaluated outside statements.

use std::fmt;
use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_planner::plan::{Callee, Scalar, ScalarKind, Slot};
use celldb_sql_types::{Context, SqlError, SqlResult, Value};
use celldb_transaction::RowExpression;

use super::{Evaluation, ProgramBuilder, ProgramHost};
use crate::registers::{RegisterLayout, RegisterMemory};

pub(crate) struct RowProgram {
    catalog: Arc<Catalog>,
    /// The values of the first registers.
    operands: Vec<RowOperand>,
    layout: RegisterLayout,
    evaluation: Evaluation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RowOperand {
    Column(usize),
    Constant(usize),
    Argument(usize),
}

/// Runs immutable programs outside their statement.
pub(crate) struct DetachedHost<'a> {
    pub catalog: &'a Catalog,
    pub context: &'a dyn Context,
}

impl RowProgram {
    /// `locate_operand` is called for each slot and parameter of `scalar`, which has no subplan.
    pub fn new(
        mut scalar: Scalar,
        catalog: &Arc<Catalog>,
        mut locate_operand: impl FnMut(&Scalar) -> RowOperand,
    ) -> Self {
        let mut operands = Vec::new();
        replace_operands(&mut scalar, &mut |scalar| {
            let operand = locate_operand(scalar);
            let index = operands.iter().position(|&other| other == operand);
            operands.extend(index.is_none().then_some(operand));
            Slot(index.unwrap_or(operands.len() - 1) as u32)
        });
        let mut layout = RegisterLayout::new(operands.len());
        let evaluation = ProgramBuilder::new(&mut layout, &[], None).finish_with_result(&scalar);
        Self { catalog: Arc::clone(catalog), operands, layout, evaluation }
    }

    pub fn evaluate_with(
        &self,
        row: &[Value],
        constants: &[Value],
        arguments: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Value> {
        let mut registers = self.layout.create_file(&[]);
        for (register, operand) in registers.0.iter_mut().zip(&self.operands) {
            register.assign(match *operand {
                RowOperand::Column(index) => &row[index],
                RowOperand::Constant(index) => &constants[index],
                RowOperand::Argument(index) => &arguments[index],
            });
        }
        self.evaluation
            .evaluate(&mut registers.0, &DetachedHost { catalog: &self.catalog, context })?;
        Ok(registers.0.swap_remove(self.evaluation.result))
    }
}

fn replace_operands(scalar: &mut Scalar, get_slot: &mut dyn FnMut(&Scalar) -> Slot) {
    match scalar.kind {
        ScalarKind::Slot(_) | ScalarKind::Parameter(_) => {
            scalar.kind = ScalarKind::Slot(get_slot(scalar))
        }
        _ => scalar.visit_operands_mut(&mut |operand| replace_operands(operand, get_slot)),
    }
}

impl fmt::Debug for RowProgram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("RowProgram").field(&self.operands).field(&self.evaluation).finish()
    }
}

impl RowExpression for RowProgram {
    fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value> {
        self.evaluate_with(row, &[], &[], context)
    }
}

impl ProgramHost for DetachedHost<'_> {
    fn get_context(&self) -> &dyn Context {
        self.context
    }

    fn call_routine(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value> {
        callee.call_without_host(arguments, self.catalog, self.context).unwrap_or_else(|| {
            Err(SqlError::unsupported(format!("calling {} outside a statement", callee.get_name())))
        })
    }

    fn record_large_value(&self, byte_count: usize, registers: &[Value]) -> SqlResult<()> {
        RegisterMemory::default().record_large_value(byte_count, registers)
    }

    fn call_subplan(&self, index: usize, _: &mut [Value]) -> SqlResult<Value> {
        Err(SqlError::internal(format!("subplan {index} was called outside its statement")))
    }
}
