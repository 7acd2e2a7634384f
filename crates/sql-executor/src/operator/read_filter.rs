//! The part of a scan's filter with which its transaction tests later commits for conflicts.

use std::cell::OnceCell;
use std::sync::Arc;

use celldb_sql_planner::plan::{Scalar, ScalarKind, Slot, TableScan};
use celldb_sql_types::{Context, SqlResult, Value, Volatility};
use celldb_transaction::RowFilter;

use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{Program, RowOperand, RowProgram};
use crate::registers::{Register, add_column, read_registers};

/// An immutable expression over a row of a scan, which can be evaluated after its statement.
pub(super) struct ScanExpression {
    program: Arc<RowProgram>,
    /// The parameters and outer slots that it reads.
    arguments: Vec<Register>,
}

pub(super) struct BoundExpression {
    program: Arc<RowProgram>,
    arguments: Vec<Value>,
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
    pub fn new(scalar: Scalar, scan: &TableScan, compiler: &mut Compiler) -> Self {
        let mut arguments = Vec::new();
        let program = RowProgram::new(scalar, compiler.catalog, |operand| {
            match scan.columns.iter().find(|column| Some(column.1) == operand.as_slot()) {
                Some(&(column_index, _)) => RowOperand::Column(column_index),
                None => RowOperand::Argument(add_column(
                    &mut arguments,
                    compiler.create_builder().add_value(operand),
                )),
            }
        });
        Self { program: Arc::new(program), arguments }
    }

    /// Returns `None` if no condition of `scan` is immutable.
    pub fn from_filter(scan: &TableScan, compiler: &mut Compiler) -> Option<Self> {
        let conditions = scan.filter.iter().filter(|condition| is_detachable(condition, scan));
        let conditions = Vec::from_iter(conditions.cloned());
        let condition =
            Scalar { data_type: conditions.first()?.data_type, kind: ScalarKind::And(conditions) };
        Some(Self::new(condition, scan, compiler))
    }

    pub fn bind_values(&self, registers: &[Value]) -> BoundExpression {
        let arguments = read_registers(registers, &self.arguments).map(Value::copy).collect();
        BoundExpression { program: Arc::clone(&self.program), arguments }
    }
}

impl BoundExpression {
    pub fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value> {
        self.program.evaluate_with(row, &self.arguments, context)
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
        Some(Self {
            operands: compiler.compile_projection(&operands),
            condition: ScanExpression::new(condition, scan, compiler),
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
        filter.0.get_or_init(|| self.condition.bind_values(registers));
        Ok(())
    }
}

impl RowFilter for LateFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.0.get().map_or(Ok(true), |condition| condition.matches_row(row, context))
    }
}
