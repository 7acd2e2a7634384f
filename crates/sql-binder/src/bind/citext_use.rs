//! Finds the comparisons in a query that use the operators of `citext`.

use std::collections::BTreeMap;
use std::ptr;

use celldb_sql_parser::ast::{Expr, ExprKind, Literal, Query};
use celldb_sql_types::Type;

const PATTERN_OPERATORS: [&str; 8] = ["~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*"];

/// The extension has its own versions of these.
pub(super) const CITEXT_AGGREGATES: [&str; 2] = ["min", "max"];

#[derive(Debug, Default)]
pub struct CitextUses {
    /// By character position.
    pub comparisons: BTreeMap<u32, Expr>,
    /// For each of `comparisons` that has row constructors, the indexes of the fields of `citext`.
    pub row_fields: BTreeMap<u32, Vec<usize>>,
    /// The type of each bound expression and one-column subquery, by the address of its syntax.
    expression_types: BTreeMap<usize, Type>,
    query_types: BTreeMap<usize, Type>,
}

impl CitextUses {
    pub(super) fn record_query(&mut self, query: &Query, data_type: Type) {
        self.query_types.insert(ptr::from_ref(query).addr(), data_type);
    }

    /// The operands of `expr` must have been recorded.
    #[inline(never)]
    pub(super) fn record_expression(&mut self, expr: &Expr, data_type: Type) {
        self.expression_types.insert(ptr::from_ref(expr).addr(), data_type);
        let get_type = |operand: &Expr| {
            let data_type = self.expression_types.get(&ptr::from_ref(operand).addr());
            data_type.map_or(Type::Record, |found| found.get_element_type().unwrap_or(*found))
        };
        let is_scalar = |operand: &Expr| {
            self.expression_types.get(&ptr::from_ref(operand).addr()) == Some(&get_type(operand))
        };
        let are_citext = |operands: &[&Expr]| {
            let mut types = operands.iter().map(|operand| get_type(operand));
            operands.iter().all(|operand| is_scalar(operand))
                && types.clone().any(Type::is_citext)
                && types.all(|data_type| data_type.is_citext() || data_type == Type::Unknown)
        };
        if let Some(rows) = list_compared_rows(expr) {
            let is_citext = |&index: &usize| {
                are_citext(&Vec::from_iter(rows.iter().map(|fields| &fields[index])))
            };
            let indexes = Vec::from_iter((0..rows[0].len()).filter(is_citext));
            if !indexes.is_empty() {
                self.row_fields.insert(expr.position.0, indexes);
                self.comparisons.insert(expr.position.0, expr.clone());
            }
            return;
        }
        let (left, mut types) = match &expr.kind {
            ExprKind::NullIf(_, right) if right.kind == ExprKind::Literal(Literal::Null) => return,
            ExprKind::NullIf(left, right) => (&**left, vec![get_type(right)]),
            ExprKind::Function(call)
                if let [argument] = &call.arguments[..]
                    && call.name.schema.is_none()
                    && CITEXT_AGGREGATES.contains(&call.name.name.as_str()) =>
            {
                (argument, Vec::new())
            }
            ExprKind::Binary { operator, left, .. }
            | ExprKind::QuantifiedArray { operator, left, .. }
                if PATTERN_OPERATORS.contains(&operator.as_str()) =>
            {
                (&**left, Vec::new())
            }
            _ if data_type != Type::Bool && !matches!(expr.kind, ExprKind::Case { .. }) => return,
            ExprKind::Binary { left, right, .. }
            | ExprKind::IsDistinct { left, right, .. }
            | ExprKind::QuantifiedArray { left, array: right, .. } => {
                (&**left, vec![get_type(right)])
            }
            ExprKind::QuantifiedQuery { left, query, .. } => (
                &**left,
                Vec::from_iter(self.query_types.get(&ptr::from_ref(&**query).addr()).copied()),
            ),
            ExprKind::InList { operand, list, .. } => {
                (&**operand, list.iter().map(get_type).collect())
            }
            ExprKind::Between { operand, low, high, .. } => {
                (&**operand, vec![get_type(low), get_type(high)])
            }
            ExprKind::Case { operand: Some(operand), branches, .. } => {
                (&**operand, branches.iter().map(|branch| get_type(&branch.condition)).collect())
            }
            _ => return,
        };
        types.push(get_type(left));
        // Beside another string type, `citext` is compared as `text`.
        types.retain(|&data_type| data_type != Type::Unknown);
        if is_scalar(left) && !types.is_empty() && types.into_iter().all(Type::is_citext) {
            self.comparisons.insert(expr.position.0, expr.clone());
        }
    }
}

/// Returns the fields of the operands of `expr`, if it compares row constructors of equal length.
fn list_compared_rows(expr: &Expr) -> Option<Vec<&[Expr]>> {
    let operands = match &expr.kind {
        ExprKind::Binary { left, right, .. } | ExprKind::IsDistinct { left, right, .. } => {
            vec![&**left, right]
        }
        ExprKind::InList { operand, list, .. } => [&**operand].into_iter().chain(list).collect(),
        ExprKind::Between { operand, low, high, .. } => vec![&**operand, low, high],
        _ => return None,
    };
    let has_star =
        |field: &Expr| matches!(field.kind, ExprKind::WholeRow(_) | ExprKind::AllFields(_));
    let rows = operands.into_iter().map(|operand| match &operand.kind {
        ExprKind::Row(fields) if !fields.iter().any(has_star) => Some(&fields[..]),
        _ => None,
    });
    rows.collect::<Option<Vec<_>>>()
        .filter(|rows| rows.iter().all(|row| row.len() == rows[0].len()))
}
