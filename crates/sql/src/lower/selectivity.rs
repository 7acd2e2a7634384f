//! Estimates from the schema. SQLite has no statistics, so it takes every index to be selective.

use celldb_sql_parser::ast::{self, ExprKind as Syntax, Literal};
use celldb_sql_types::{Category, Type};

use super::Writer;
use crate::catalog::{Column, ColumnDefault, Table};
use crate::tree::{Comparison, Expr, ExprKind, Field};

/// The assumed fraction of rows that have one value of a column such as a status. An index on the
/// column is then better than a scan, and worse than any other equality or range.
pub(super) const COMMON_VALUE_FRACTION: f64 = 0.03125;

impl Writer<'_> {
    /// Returns whether `condition` selects values of a column that has only a few.
    pub(super) fn selects_common_value(&self, condition: &Expr) -> bool {
        let operand = match &condition.kind {
            ExprKind::Column(_) => condition,
            ExprKind::Not(operand) | ExprKind::InList { operand, .. } => operand,
            ExprKind::Compare { operator: Comparison::Equal, left, right }
                if !right.is_row_dependent() =>
            {
                left
            }
            _ => return false,
        };
        let Some(column) = operand.skip_relabeling().as_column() else { return false };
        match (self.tables.get(&column.source), column.field) {
            (Some(table), Field::Table { index, .. }) => {
                table.columns.get(index).is_some_and(|column| has_few_values(table, column))
            }
            _ => false,
        }
    }
}

/// Judges by the column's type, by a check or an index predicate that lists its values, or by a
/// string as its default.
fn has_few_values(table: &Table, column: &Column) -> bool {
    let checks = table.checks.iter().map(|check| &check.condition);
    let mut conditions = checks.chain(table.indexes.iter().flat_map(|index| &index.predicate));
    let has_value_list = conditions.any(|condition| lists_values(&condition.expr, column));
    let has_label_default = column.data_type.get_category() == Category::String
        && matches!(&column.default, Some(ColumnDefault::Expression(default))
            if matches!(skip_casts(&default.expr), Syntax::Literal(Literal::String(label)) if !label.is_empty()));
    let is_unique_key = table.indexes.iter().any(|index| {
        index.is_unique && index.keys.iter().any(|key| key.get_column_id() == Some(column.id))
    });
    (matches!(column.data_type, Type::Bool | Type::Enum(_)) || has_value_list || has_label_default)
        && !is_unique_key
}

/// Stored conditions have `= ANY` in place of `IN`.
fn lists_values(condition: &ast::Expr, column: &Column) -> bool {
    match &condition.kind {
        Syntax::And(operands) => operands.iter().any(|operand| lists_values(operand, column)),
        Syntax::QuantifiedArray { operator, left, array: right, .. }
        | Syntax::Binary { operator, left, right } => {
            operator == "="
                && matches!(skip_casts(left), Syntax::Column { name, .. } if *name == column.name)
                && matches!(skip_casts(right), Syntax::Literal(_) | Syntax::Array(_))
        }
        _ => false,
    }
}

fn skip_casts(expr: &ast::Expr) -> &Syntax {
    if let Syntax::Cast { operand, .. } = &expr.kind { skip_casts(operand) } else { &expr.kind }
}
