//! The default names of result columns.

use celldb_sql_parser::ast::{Expr, ExprKind, Query, QueryBody, SelectItem};

const UNNAMED: &str = "?column?";

enum Name<'a> {
    /// The name of a column or a function, which an enclosing cast or `CASE` keeps.
    Strong(&'a str),
    Weak(&'a str),
}

pub(super) fn get_column_name(expr: &Expr) -> &str {
    let (Name::Strong(name) | Name::Weak(name)) = derive_name(expr);
    name
}

/// Returns the innermost operand from which `expr` can inherit its name, or else `expr`.
pub(super) fn find_name_source(expr: &Expr) -> &Expr {
    match &expr.kind {
        ExprKind::Subscript { operand, .. }
        | ExprKind::Slice { operand, .. }
        | ExprKind::Collate(operand, _)
        | ExprKind::Cast { operand, .. }
        | ExprKind::Case { otherwise: Some(operand), .. } => find_name_source(operand),
        _ => expr,
    }
}

fn derive_name(expr: &Expr) -> Name<'_> {
    let inherit = |operand, fallback| match derive_name(operand) {
        Name::Weak(_) => Name::Weak(fallback),
        strong => strong,
    };
    Name::Strong(match &expr.kind {
        ExprKind::Column { name, .. } | ExprKind::Field { name, .. } => name,
        ExprKind::WholeRow(table) => &table.name,
        ExprKind::Function(call) => &call.name.name,
        ExprKind::ValueFunction { function, .. } => function.get_name(),
        ExprKind::Subquery(query) => get_first_column_name(query),
        ExprKind::Exists(_) => "exists",
        ExprKind::Array(_) | ExprKind::ArrayQuery(_) => "array",
        ExprKind::Row(_) => "row",
        ExprKind::Grouping(_) => "grouping",
        ExprKind::Coalesce(_) => "coalesce",
        ExprKind::Greatest(_) => "greatest",
        ExprKind::Least(_) => "least",
        ExprKind::NullIf(..) => "nullif",
        ExprKind::Subscript { operand, .. }
        | ExprKind::Slice { operand, .. }
        | ExprKind::Collate(operand, _) => {
            return derive_name(operand);
        }
        ExprKind::Cast { operand, type_name } => return inherit(operand, &type_name.name.name),
        ExprKind::Case { otherwise: Some(otherwise), .. } => return inherit(otherwise, "case"),
        ExprKind::Case { otherwise: None, .. } => return Name::Weak("case"),
        _ => return Name::Weak(UNNAMED),
    })
}

fn get_first_column_name(query: &Query) -> &str {
    match &query.body {
        QueryBody::Values(_) => "column1",
        QueryBody::SetOperation { left, .. } => get_first_column_name(left),
        QueryBody::Select(select) => match select.items.first() {
            Some(SelectItem::Expr { expr, alias, .. }) => {
                alias.as_deref().unwrap_or_else(|| get_column_name(expr))
            }
            _ => UNNAMED,
        },
    }
}
