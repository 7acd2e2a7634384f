//! The part of a scan's filter with which its transaction tests later commits for conflicts.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_planner::plan::{Comparison, Scalar, ScalarKind, Slot, TableScan};
use celldb_sql_types::{Context, SqlResult, Type, Value, Volatility};
use celldb_transaction::{ColumnEquality, RowFilter};
use rustc_hash::FxHashMap;

use super::filter_arguments::FilterArguments;
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{Program, RowOperand, RowProgram};
use crate::registers::{Register, RegisterFile};

/// Validation builds an index of the changed rows for the column of each equality.
const MAX_EQUALITY_COUNT: usize = 8;

/// An immutable expression over a row of a scan, which can be evaluated after its statement.
pub(super) struct ScanExpression {
    code: Arc<ExpressionCode>,
    /// The parameters that it reads, and other values that are the same for each start of the scan.
    constants: Vec<Register>,
    /// The other slots that it reads.
    arguments: Vec<Register>,
}

struct ExpressionCode {
    program: RowProgram,
    /// Conjuncts of `program`: the index of a column, its type, and what it equals.
    equalities: Vec<(usize, Type, EqualOperand)>,
}

enum EqualOperand {
    Literal(Value),
    Constant(usize),
    Argument(usize),
}

pub(super) struct BoundExpression {
    code: Arc<ExpressionCode>,
    constants: FilterArguments,
    arguments: FilterArguments,
}

/// Keeps the registers of `expression` between rows.
struct SeriesFilter<'a> {
    expression: &'a BoundExpression,
    registers: Cell<Option<RegisterFile>>,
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
    let is_undecoded = |slot| scan.columns.iter().all(|column| column.1 != slot);
    let is_row_id = |slot| scan.row_id == Some(slot) && is_undecoded(slot);
    is_immutable(scalar) && !scalar.contains(&|part| part.as_slot().is_some_and(is_row_id))
}

/// Returns whether `scalar` depends only on its slots and parameters, and runs no user's code.
pub(super) fn is_immutable(scalar: &Scalar) -> bool {
    !scalar.contains(&|part| match &part.kind {
        ScalarKind::Call { callee, .. } => {
            callee.volatility != Volatility::Immutable || callee.get_user_function_id().is_some()
        }
        kind => matches!(kind, ScalarKind::Subplan { .. }),
    })
}

impl ScanExpression {
    /// `constant_slots` have the same values throughout an execution.
    pub fn new(
        scalar: Scalar,
        columns: &[(usize, Slot)],
        constant_slots: &[Slot],
        compiler: &mut Compiler,
    ) -> Self {
        let (mut constants, mut arguments) = (Vec::new(), Vec::new());
        let (catalog, mut operands) = (compiler.catalog, FxHashMap::default());
        let mut locate_operand = |operand: &Scalar| {
            let slot = operand.as_slot();
            if let Some(&(index, _)) = columns.iter().find(|column| Some(column.1) == slot) {
                return RowOperand::Column(index);
            }
            let register = compiler.create_builder().add_value(operand);
            *operands.entry(register).or_insert_with(|| {
                if slot.is_none_or(|slot| constant_slots.contains(&slot)) {
                    constants.push(register);
                    RowOperand::Constant(constants.len() - 1)
                } else {
                    arguments.push(register);
                    RowOperand::Argument(arguments.len() - 1)
                }
            })
        };
        let conjuncts = if let ScalarKind::And(all) = &scalar.kind { &all[..] } else { &[] };
        let equalities =
            conjuncts.iter().filter_map(|part| find_equality(part, &mut locate_operand));
        let equalities = equalities.take(MAX_EQUALITY_COUNT).collect();
        let program = RowProgram::new(scalar, catalog, locate_operand);
        Self { code: Arc::new(ExpressionCode { program, equalities }), constants, arguments }
    }

    /// Returns `None` if no condition of `scan` is immutable.
    pub fn from_filter(scan: &TableScan, compiler: &mut Compiler) -> Option<Self> {
        let conditions = scan.filter.iter().filter(|condition| is_detachable(condition, scan));
        let conditions = Vec::from_iter(conditions.cloned());
        let condition =
            Scalar { data_type: conditions.first()?.data_type, kind: ScalarKind::And(conditions) };
        Some(Self::new(condition, &scan.columns, &[], compiler))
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
            code: Arc::clone(&self.code),
        })
    }
}

impl BoundExpression {
    pub fn has_equal_operands(&self, other: &Self) -> bool {
        *self.constants == *other.constants && *self.arguments == *other.arguments
    }

    pub fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value> {
        self.code.program.evaluate_with(row, &self.constants, &self.arguments, context)
    }
}

impl RowFilter for BoundExpression {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        Ok(matches!(self.evaluate(row, context)?, Value::Bool(true)))
    }

    fn list_equalities(&self) -> Vec<ColumnEquality<'_>> {
        let equalities =
            self.code.equalities.iter().map(|&(column_index, data_type, ref operand)| {
                let value = match *operand {
                    EqualOperand::Literal(ref value) => value,
                    EqualOperand::Constant(index) => &self.constants[index],
                    EqualOperand::Argument(index) => &self.arguments[index],
                };
                ColumnEquality { column_index, data_type, value }
            });
        equalities.collect()
    }

    fn begin_series(&self) -> Option<Rc<dyn RowFilter + '_>> {
        Some(Rc::new(SeriesFilter { expression: self, registers: Cell::new(None) }))
    }
}

impl RowFilter for SeriesFilter<'_> {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        let BoundExpression { code, constants, arguments } = self.expression;
        let create_registers = || code.program.create_registers(constants, arguments);
        let mut registers = self.registers.take().unwrap_or_else(create_registers);
        let result = code.program.evaluate_row(row, &mut registers, context)?;
        let is_match = matches!(result, Value::Bool(true));
        self.registers.set(Some(registers));
        Ok(is_match)
    }
}

/// Returns the parts of `condition`, if it equates a column with a value that is the same for all rows.
fn find_equality(
    condition: &Scalar,
    locate_operand: &mut impl FnMut(&Scalar) -> RowOperand,
) -> Option<(usize, Type, EqualOperand)> {
    let ScalarKind::Compare { operator: Comparison::Equal, left, right } = &condition.kind else {
        return None;
    };
    let data_type = left.data_type;
    let have_equal_hashes = match data_type {
        Type::Array(_) | Type::Record | Type::Unknown => false,
        Type::Text | Type::Varchar => matches!(right.data_type, Type::Text | Type::Varchar),
        _ if data_type.is_integer() => right.data_type.is_integer(),
        _ => right.data_type == data_type,
    };
    if !have_equal_hashes {
        return None;
    }
    [(left, right), (right, left)].into_iter().find_map(|(column, other)| {
        let RowOperand::Column(index) = column.as_slot().map(|_| locate_operand(column))? else {
            return None;
        };
        let operand = match &other.kind {
            ScalarKind::Constant(value) => EqualOperand::Literal(value.copy()),
            ScalarKind::Slot(_) | ScalarKind::Parameter(_) => match locate_operand(other) {
                RowOperand::Column(_) => return None,
                RowOperand::Constant(index) => EqualOperand::Constant(index),
                RowOperand::Argument(index) => EqualOperand::Argument(index),
            },
            _ => return None,
        };
        Some((index, data_type, operand))
    })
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
            condition: ScanExpression::new(condition, &scan.columns, &constant_slots, compiler),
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

    fn list_equalities(&self) -> Vec<ColumnEquality<'_>> {
        self.0.get().map(RowFilter::list_equalities).unwrap_or_default()
    }

    fn begin_series(&self) -> Option<Rc<dyn RowFilter + '_>> {
        self.0.get()?.begin_series()
    }
}
