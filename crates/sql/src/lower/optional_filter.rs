//! Filters of the form `$1 IS NULL OR account_id = $1`, which a null parameter switches off.
//!
//! SQLite uses no index for such an `OR`. Whenever the parameter has a value, the statement runs
//! with the equivalent `$1 IS NOT NULL AND account_id = $1`, which SQLite plans separately.

use celldb_sql_types::{SqlResult, Type};

use super::index_use::is_column;
use super::{SqliteQuery, Writer};
use crate::sqlite::StatementText;
use crate::tree::{Expr, ExprKind};

const GENERAL_CONNECTIVE: &str = " IS NULL OR ";
const CONNECTIVE_FOR_VALUE: &str = " IS NOT NULL AND ";

#[derive(Debug)]
pub(crate) struct OptionalFilter {
    parameter_index: usize,
    /// The offset of [`GENERAL_CONNECTIVE`] in the statement.
    offset: usize,
}

impl SqliteQuery {
    /// Returns the text for parameters of which some satisfy `has_value`, if it is not `self.text`.
    pub fn specialize_text(&self, has_value: impl Fn(usize) -> bool) -> Option<StatementText> {
        let mut filters = self
            .optional_filters
            .iter()
            .filter(|filter| has_value(filter.parameter_index))
            .peekable();
        filters.peek()?;
        let (general_text, mut text, mut copied_length) = (self.text.as_str(), String::new(), 0);
        for filter in filters {
            text.extend([&general_text[copied_length..filter.offset], CONNECTIVE_FOR_VALUE]);
            copied_length = filter.offset + GENERAL_CONNECTIVE.len();
        }
        Some(self.text.create_variant(text + &general_text[copied_length..]))
    }
}

impl Writer<'_> {
    /// Adds `$1 IS NULL OR id = $1`, which is implied, to a filter written as `id = coalesce($1, id)`.
    pub(super) fn write_comparison_test(&mut self, comparison: &Expr) -> SqlResult<()> {
        if let ExprKind::Compare { operator, left, right } = &comparison.kind
            && let ExprKind::Coalesce(operands) = &right.kind
            && let [parameter, default] = &operands[..]
            && default == &**left
            && is_column(left)
            && get_parameter_index(parameter).is_some()
        {
            let is_absent = Expr::from_condition(ExprKind::IsNull(Box::new(parameter.clone())));
            let filter = Expr::from_comparison(*operator, default.clone(), parameter.clone());
            self.write_between(
                "(",
                |writer| writer.write_disjunction(&[is_absent, filter]),
                " AND ",
            )?;
            return self.write_wrapped("", comparison, ")");
        }
        self.write_expr(comparison)
    }

    pub(super) fn write_disjunction(&mut self, operands: &[Expr]) -> SqlResult<()> {
        let find_test = |(index, operand)| Some((index, get_tested_parameter(operand)?));
        let Some((test_index, (parameter, parameter_index))) =
            operands.iter().enumerate().find_map(find_test).filter(|_| operands.len() > 1)
        else {
            return self.write_connective(" OR ", operands);
        };
        let filters = [&operands[..test_index], &operands[test_index + 1..]].concat();
        self.write_wrapped("(", parameter, "")?;
        self.optional_filters.push(OptionalFilter { parameter_index, offset: self.text.len() });
        self.write_between(
            GENERAL_CONNECTIVE,
            |writer| writer.write_connective(" OR ", &filters),
            ")",
        )
    }
}

/// Returns the operand of `condition` and the index of its parameter, if `condition` is true exactly
/// when that parameter is null.
fn get_tested_parameter(condition: &Expr) -> Option<(&Expr, usize)> {
    let ExprKind::IsNull(operand) = &condition.kind else { return None };
    Some((operand, get_parameter_index(operand)?))
}

fn get_parameter_index(expr: &Expr) -> Option<usize> {
    match &expr.kind {
        ExprKind::Parameter(index) => Some(*index),
        // A cast can turn JSON's null into SQL's.
        ExprKind::Cast { operand, .. } if operand.data_type != Type::Jsonb => {
            get_parameter_index(operand)
        }
        _ => None,
    }
}
