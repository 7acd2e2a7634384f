//! `DISTINCT ON` as `GROUP BY`, which can use a hash table and at worst sorts by the keys alone.
//!
//! `SELECT DISTINCT ON (k) k, v ... ORDER BY k, t` becomes `SELECT k, first(v ORDER BY t) ... GROUP BY k`.

use std::rc::Rc;

use celldb_sql_types::{Collation, Type};

use crate::routine::{AggregateMode, Callee, SortDirection, internal};
use crate::tree::{Aggregate, AggregateFunction, Expr, ExprKind, Grouping, Select, SortKey};

/// Each output reads all sort keys, so a window function is faster beyond this many values per row.
const MAX_VALUE_COUNT: usize = 64;

pub(super) fn is_groupable(select: &Select) -> bool {
    // Only SQLite's collation knows the types of the fields of a record.
    let is_simple = |key: &SortKey| {
        key.expr.data_type.get_collation() != Collation::Composite && !key.expr.has_subquery()
    };
    select.outputs.len() * select.order_by.len().max(1) <= MAX_VALUE_COUNT
        && select.order_by.iter().all(is_simple)
}

/// The outputs of `select`, `keys` and `order_by` must be columns or constants.
pub(super) fn group_by_keys(mut select: Select, keys: Vec<Expr>, order_by: Vec<SortKey>) -> Select {
    for output in select.outputs.iter_mut().filter(|output| output.is_row_dependent()) {
        // Equal keys such as 1.0 and 1.00, or 0 and -0, can differ.
        let is_identical_in_group = keys.contains(output)
            && output.data_type.get_collation() == Collation::Binary
            && !matches!(output.data_type, Type::Float4 | Type::Float8);
        if !is_identical_in_group {
            output.kind = select_first(output.clone(), &order_by);
        }
    }
    Select { grouping: Some(Grouping { keys, having: None }), ..select }
}

fn select_first(value: Expr, order_by: &[SortKey]) -> ExprKind {
    let relabel = |operand| ExprKind::Cast { operand: Box::new(operand), callee: None };
    // A document, an array or a record passes as its stored text, which needs no parsing.
    let data_type = match value.data_type.get_collation() {
        Collation::Jsonb | Collation::Composite => Type::Text,
        _ => value.data_type,
    };
    let keys = order_by.iter().map(|key| key.expr.clone());
    let arguments: Vec<_> =
        [Expr::new(relabel(value), data_type)].into_iter().chain(keys).collect();
    let directions = order_by
        .iter()
        .map(|&SortKey { is_descending, is_nulls_first, .. }| SortDirection {
            is_descending,
            is_nulls_first,
        })
        .collect();
    let types = arguments.iter().map(|argument| argument.data_type).collect();
    let callee = Callee::from_builtin(&internal::FIRST, types, vec![data_type])
        .with_options(AggregateMode::Sorted { is_distinct: false, directions }.to_options());
    let function = AggregateFunction::Custom(Rc::new(callee));
    let call = Aggregate { function, arguments, filter: None, window: None };
    relabel(Expr::new(ExprKind::Aggregate(Box::new(call)), data_type))
}
