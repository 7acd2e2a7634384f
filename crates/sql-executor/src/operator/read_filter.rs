//! The part of a scan's filter with which its transaction tests later commits for conflicts.

use std::cell::OnceCell;
use std::sync::Arc;

use celldb_sql_planner::plan::{Scalar, ScalarKind, Slot, TableScan};
use celldb_sql_types::{Context, SqlResult, Value, Volatility};
use celldb_transaction::RowFilter;

use super::filter_arguments::FilterArguments;
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{Program, RowOperand, RowProgram};
use crate::registers::{Register, add_column};

/// An immutable expression over a row of a scan, which can be evaluated after its statement.
pub(super) struct ScanExpression {
    program: Arc<RowProgram>,
    /// The parameters that it reads, and other values that are the same for each start of the scan.
    constants: Vec<Register>,
    /// The other slots that it reads.
    arguments: Vec<Register>,
}

pub(super) struct BoundExpression {
    program: Arc<RowProgram>,
    constants: FilterArguments,
    arguments: FilterArguments,
}

/// The comparisons with a stable expression or an uncorrelated subquery. They are bound after the first
/// matching row, which has evaluated those operands, so that binding has no effect of its own.
pub(super) struct LateConditions {
    operands: Program,
    condition: ScanExpression,
}

/// Matches all rows until it is bound.
#[derive(Default)]
pub(super) struct LateFilter(OnceCell<BoundExpression>);

/// Returns whether `scalar` can become a [`ScanExpression`].
pub(super) fn is_detachable(scalar: &Scalar, scan: &TableScan) -> bool {
    !scalar.contains(&|part| match &part.kind {
        ScalarKind::Call { callee, .. } => {
            callee.volatility != Volatility::Immutable || callee.get_user_function_id().is_some()
        }
        ScalarKind::Slot(slot) => {
            scan.row_id == Some(*slot) && scan.columns.iter().all(|column| column.1 != *slot)
        }
        kind => matches!(kind, ScalarKind::Subplan { .. }),
    })
}

impl ScanExpression {
    /// `constant_slots` have the same values throughout an execution.
    pub fn new(
        scalar: Scalar,
        scan: &TableScan,
        constant_slots: &[Slot],
        compiler: &mut Compiler,
    ) -> Self {
        let (mut constants, mut arguments) = (Vec::new(), Vec::new());
        let program = RowProgram::new(scalar, compiler.catalog, |operand| {
            let slot = operand.as_slot();
            if let Some(&(index, _)) = scan.columns.iter().find(|column| Some(column.1) == slot) {
                return RowOperand::Column(index);
            }
            let register = compiler.create_builder().add_value(operand);
            match slot.is_none_or(|slot| constant_slots.contains(&slot)) {
                true => RowOperand::Constant(add_column(&mut constants, register)),
                false => RowOperand::Argument(add_column(&mut arguments, register)),
            }
        });
        Self { program: Arc::new(program), constants, arguments }
    }

    /// Returns `None` if no condition of `scan` is immutable.
    pub fn from_filter(scan: &TableScan, compiler: &mut Compiler) -> Option<Self> {
        let conditions = scan.filter.iter().filter(|condition| is_detachable(condition, scan));
        let conditions = Vec::from_iter(conditions.cloned());
        let condition =
            Scalar { data_type: conditions.first()?.data_type, kind: ScalarKind::And(conditions) };
        Some(Self::new(condition, scan, &[], compiler))
    }

    /// Returns `None` if the values are too large to keep. The read then covers its whole range.
    pub fn bind_values(
        &self,
        registers: &[Value],
        execution: &Execution,
    ) -> Option<BoundExpression> {
        let copies = &execution.shared.argument_copies;
        Some(BoundExpression {
            constants: copies.share_constants(registers, &self.constants)?,
            arguments: copies.copy_values(registers, &self.arguments)?,
            program: Arc::clone(&self.program),
        })
    }
}

impl BoundExpression {
    pub fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value> {
        self.program.evaluate_with(row, &self.constants, &self.arguments, context)
    }
}

impl RowFilter for BoundExpression {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        Ok(matches!(self.evaluate(row, context)?, Value::Bool(true)))
    }
}

impl LateConditions {
    pub fn new(scan: &TableScan, compiler: &mut Compiler) -> Option<Self> {
        let max_volatility = compiler.hoisted_volatility.unwrap_or(Volatility::Immutable);
        let may_vary = |part: &Scalar| match &part.kind {
            ScalarKind::Call { callee, .. } => {
                callee.volatility > max_volatility || callee.get_user_function_id().is_some()
            }
            ScalarKind::Slot(slot) => {
                scan.row_id == Some(*slot) || scan.columns.iter().any(|column| column.1 == *slot)
            }
            ScalarKind::Subplan { arguments, .. } => !arguments.is_empty() || part.is_volatile(),
            _ => false,
        };
        let (mut conditions, mut operands) = (Vec::new(), Vec::new());
        for condition in scan.filter.iter().filter(|condition| !is_detachable(condition, scan)) {
            let mut condition = condition.clone();
            let (ScalarKind::Compare { left, right, .. }
            | ScalarKind::InArray { operand: left, array: right }) = &mut condition.kind
            else {
                continue;
            };
            let (own, other) =
                if is_detachable(left, scan) { (left, right) } else { (right, left) };
            if is_detachable(own, scan) && !other.contains(&may_vary) {
                let slot = Slot(compiler.layout.allocate(1) as u32);
                let value = Scalar::from_slot(slot, other.data_type);
                operands.push((slot, std::mem::replace(&mut **other, value)));
                conditions.push(condition);
            }
        }
        let condition =
            Scalar { data_type: conditions.first()?.data_type, kind: ScalarKind::And(conditions) };
        let constants =
            operands.iter().filter(|(_, value)| !value.contains(&|part| part.as_slot().is_some()));
        let constant_slots = Vec::from_iter(constants.map(|(slot, _)| *slot));
        Some(Self {
            operands: compiler.compile_projection(&operands),
            condition: ScanExpression::new(condition, scan, &constant_slots, compiler),
        })
    }

    /// Follows a row that has passed the whole filter of the scan.
    pub fn bind_filter(
        &self,
        filter: &LateFilter,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        self.operands.run(registers, execution)?;
        if let Some(condition) = self.condition.bind_values(registers, execution) {
            filter.0.get_or_init(|| condition);
        }
        Ok(())
    }
}

impl RowFilter for LateFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.0.get().map_or(Ok(true), |condition| condition.matches_row(row, context))
    }
}
