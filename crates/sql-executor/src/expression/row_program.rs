//! Immutable expressions over one row, which are also evaluated outside statements.

use std::fmt;
use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_planner::plan::{Callee, Scalar, ScalarKind, Slot};
use celldb_sql_types::{Context, SqlError, SqlResult, Value, Volatility};
use celldb_transaction::RowExpression;
use rustc_hash::FxHashMap;

use super::{Evaluation, ProgramBuilder, ProgramHost};
use crate::registers::{RegisterFile, RegisterLayout, RegisterMemory};

pub(crate) struct RowProgram {
    catalog: Arc<Catalog>,
    /// The values of the first registers.
    operands: Vec<RowOperand>,
    layout: RegisterLayout,
    evaluation: Evaluation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
        let (mut operands, mut indexes) = (Vec::new(), FxHashMap::default());
        replace_operands(&mut scalar, &mut |scalar| {
            let operand = locate_operand(scalar);
            let index = *indexes.entry(operand).or_insert_with(|| {
                operands.push(operand);
                operands.len() - 1
            });
            match operand {
                RowOperand::Column(_) => ScalarKind::Slot(Slot(index as u32)),
                RowOperand::Constant(_) | RowOperand::Argument(_) => ScalarKind::Parameter(index),
            }
        });
        let (mut layout, mut hoisted_volatility) = (RegisterLayout::new(operands.len()), None);
        for (index, operand) in operands.iter().enumerate() {
            if !matches!(operand, RowOperand::Column(_)) {
                layout.set_parameter(index, index);
                hoisted_volatility = Some(Volatility::Immutable);
            }
        }
        let builder = ProgramBuilder::new(&mut layout, &[], hoisted_volatility);
        let evaluation = builder.finish_with_result(&scalar);
        Self { catalog: Arc::clone(catalog), operands, layout, evaluation }
    }

    /// Returns the registers for any number of calls of [`Self::evaluate_row`].
    pub fn create_registers(&self, constants: &[Value], arguments: &[Value]) -> RegisterFile {
        let mut registers = self.layout.create_constant_file();
        for (register, operand) in registers.0.iter_mut().zip(&self.operands) {
            match *operand {
                RowOperand::Column(_) => {}
                RowOperand::Constant(index) => register.assign(&constants[index]),
                RowOperand::Argument(index) => register.assign(&arguments[index]),
            }
        }
        registers
    }

    /// After an error, `registers` must not be used again.
    pub fn evaluate_row<'r>(
        &self,
        row: &[Value],
        registers: &'r mut RegisterFile,
        context: &dyn Context,
    ) -> SqlResult<&'r Value> {
        for (register, operand) in registers.0.iter_mut().zip(&self.operands) {
            if let RowOperand::Column(index) = *operand {
                register.assign(&row[index]);
            }
        }
        self.evaluation
            .evaluate(&mut registers.0, &DetachedHost { catalog: &self.catalog, context })
    }

    pub fn evaluate_with(
        &self,
        row: &[Value],
        constants: &[Value],
        arguments: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Value> {
        let mut registers = self.create_registers(constants, arguments);
        self.evaluate_row(row, &mut registers, context)?;
        Ok(registers.0.swap_remove(self.evaluation.result))
    }
}

fn replace_operands(scalar: &mut Scalar, get_kind: &mut dyn FnMut(&Scalar) -> ScalarKind) {
    match scalar.kind {
        ScalarKind::Slot(_) | ScalarKind::Parameter(_) => scalar.kind = get_kind(scalar),
        _ => scalar.visit_operands_mut(&mut |operand| replace_operands(operand, get_kind)),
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
