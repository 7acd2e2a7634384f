//! Nested calls on numbers, such as `round(amount * 0.029 + 0.30, 2)`, as one call from SQLite.
//!
//! Separate calls would format and parse each intermediate `numeric`, which costs more than the
//! arithmetic. See [`CallStep`](crate::routine::CallStep).

use celldb_sql_types::{SqlResult, Type, Volatility};

use super::Writer;
use super::index_use::has_expression_index;
use crate::routine::{ARGUMENT_STEP, Callee, STEP_SEPARATOR};
use crate::tree::{ColumnRef, Expr, ExprKind, Field};

/// SQLite limits the arguments of a function. Further operands are calls of their own.
const MAX_STEP_COUNT: usize = 32;

#[derive(Default)]
struct Steps<'a> {
    descriptors: Vec<String>,
    arguments: Vec<&'a Expr>,
}

impl Writer<'_> {
    /// Writes the call and returns true, if it has nested calls that can be combined with it.
    pub(super) fn try_write_nested_call(
        &mut self,
        callee: &Callee,
        arguments: &[Expr],
    ) -> SqlResult<bool> {
        if !self.qualifies_columns
            || !can_combine(callee)
            || !arguments.iter().any(|argument| get_numeric_call(argument).is_some())
            || arguments.iter().any(|argument| {
                argument.has_subquery() || argument.references(|column| self.may_be_indexed(column))
            })
        {
            return Ok(false);
        }
        let mut steps = Steps::default();
        steps.add_call(callee, arguments);
        write!(self, "call_nested('{}'", steps.descriptors.join(STEP_SEPARATOR))?;
        self.write_list(", ", steps.arguments, Self::write_expr)?;
        self.push(")").map(|()| true)
    }

    /// Indexes store separate calls, and SQLite uses an index only for the same expression.
    fn may_be_indexed(&self, column: ColumnRef) -> bool {
        let (Field::Table { .. }, Some(table)) = (column.field, self.tables.get(&column.source))
        else {
            return true;
        };
        has_expression_index(table)
    }
}

impl<'a> Steps<'a> {
    fn add_call(&mut self, callee: &Callee, arguments: &'a [Expr]) {
        self.descriptors.push(callee.to_string());
        for (argument, data_type) in arguments.iter().zip(&callee.argument_types) {
            match get_numeric_call(argument) {
                Some((callee, arguments)) if self.descriptors.len() < MAX_STEP_COUNT => {
                    self.add_call(callee, arguments)
                }
                _ => {
                    self.descriptors.push(format!("{ARGUMENT_STEP}{}", data_type.get_oid()));
                    self.arguments.push(argument);
                }
            }
        }
    }
}

fn can_combine(callee: &Callee) -> bool {
    let is_number = |data_type: &Type| data_type.is_integer() || *data_type == Type::Numeric;
    callee.volatility == Volatility::Immutable
        && callee.argument_types.len() <= 2
        && callee.argument_types.iter().chain(&callee.result_types).all(is_number)
}

/// Skips a call on constants, which SQLite computes only once.
fn get_numeric_call(expr: &Expr) -> Option<(&Callee, &[Expr])> {
    let (callee, arguments) = match &expr.skip_relabeling().kind {
        ExprKind::Call { callee, arguments } => (callee, &arguments[..]),
        ExprKind::Cast { operand, callee: Some(callee) } => {
            (callee, std::slice::from_ref(&**operand))
        }
        _ => return None,
    };
    let is_unchanged = callee.get_result_type().is_integer() == expr.data_type.is_integer();
    (can_combine(callee) && is_unchanged && expr.is_row_dependent() && !expr.is_reduced_to_null())
        .then_some((callee, arguments))
}
