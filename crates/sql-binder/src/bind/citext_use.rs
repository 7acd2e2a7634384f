//! Finds the comparisons in a query that use the operators of `citext`.

use std::collections::BTreeMap;
use std::ptr;

use celldb_sql_parser::ast::{Expr, ExprKind, Literal, Query};
use celldb_sql_types::Type;

use super::using_join::UsingJoins;

const PATTERN_OPERATORS: [&str; 8] = ["~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*"];

/// The extension has its own versions of these.
pub(super) const CITEXT_AGGREGATES: [&str; 2] = ["min", "max"];

#[derive(Debug, Default)]
pub struct CitextUses {
    /// By character position.
    pub comparisons: BTreeMap<u32, Expr>,
    /// For each of `comparisons` that has row constructors, the indexes of the fields of `citext`.
    pub row_fields: BTreeMap<u32, Vec<usize>>,
    pub joins: UsingJoins,
    /// The types of each bound expression and subquery, by the address of its syntax.
    expression_types: BTreeMap<usize, Type>,
    query_types: BTreeMap<usize, Vec<Type>>,
}

impl CitextUses {
    pub(super) fn record_query(&mut self, query: &Query, types: Vec<Type>) {
        self.query_types.insert(ptr::from_ref(query).addr(), types);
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
        let row_indexes = list_compared_rows(expr).map(|rows| {
            let is_citext = |&index: &usize| {
                are_citext(&Vec::from_iter(rows.iter().map(|fields| &fields[index])))
            };
            Vec::from_iter((0..rows[0].len()).filter(is_citext))
        });
        let query_indexes = find_compared_query(expr).map(|(fields, query)| {
            let types = self.query_types.get(&ptr::from_ref(query).addr()).into_iter().flatten();
            let pairs = fields.iter().zip(types).enumerate().filter(|(_, (field, data_type))| {
                data_type.is_citext() && (get_type(field) == Type::Unknown || are_citext(&[field]))
            });
            Vec::from_iter(pairs.map(|(index, _)| index))
        });
        if let Some(indexes) = row_indexes.or(query_indexes) {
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
                self.query_types.get(&ptr::from_ref(&**query).addr()).cloned().unwrap_or_default(),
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

/// Returns the fields of a row constructor, and the subquery with which `expr` compares it.
pub fn find_compared_query(expr: &Expr) -> Option<(&[Expr], &Query)> {
    let (left, query) = match &expr.kind {
        ExprKind::QuantifiedQuery { left, query, .. } => (left, query),
        ExprKind::Binary { left, right, .. } if let ExprKind::Subquery(query) = &right.kind => {
            (left, query)
        }
        _ => return None,
    };
    match &left.kind {
        ExprKind::Row(fields) if !fields.iter().any(has_star) => Some((fields, query)),
        _ => None,
    }
}

fn has_star(field: &Expr) -> bool {
    matches!(field.kind, ExprKind::WholeRow(_) | ExprKind::AllFields(_))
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
    let rows = operands.into_iter().map(|operand| match &operand.kind {
        ExprKind::Row(fields) if !fields.iter().any(has_star) => Some(&fields[..]),
        _ => None,
    });
    rows.collect::<Option<Vec<_>>>()
        .filter(|rows| rows.iter().all(|row| row.len() == rows[0].len()))
}
