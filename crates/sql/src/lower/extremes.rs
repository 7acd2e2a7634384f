//! `min` and `max` from the ends of an index.
//!
//! SQLite does that only for a query with one aggregate, and only for its own `min` and `max`. A
//! query such as `SELECT min(at), max(at) FROM t` therefore becomes one subquery for each.

use super::Writer;
use crate::catalog::{ColumnId, Table};
use crate::tree::{
    Aggregate, AggregateFunction, Comparison, Expr, ExprKind, Field, FromItem, Grouping, Query,
    Select, SourceId,
};

/// The rows of one table that have given values in some columns.
struct KeyRange<'a> {
    select: &'a Select,
    source: SourceId,
    table: &'a Table,
    fixed_columns: Vec<ColumnId>,
}

impl Writer<'_> {
    /// Returns the equivalent of `select` if each of its aggregates is one end of an index range.
    pub(super) fn separate_extremes(&self, select: &Select) -> Option<Select> {
        let (&[FromItem::Table { id: source, table_id }], Some(Grouping { keys, having: None })) =
            (&select.from[..], &select.grouping)
        else {
            return None;
        };
        let is_single_native_call = matches!(&select.outputs[..], [output]
            if matches!(get_aggregate(output), Some(Aggregate { function: AggregateFunction::Native { .. }, .. })));
        if !keys.is_empty() || is_single_native_call {
            return None;
        }
        let conjuncts = select.filter.iter().flat_map(Expr::get_conjuncts);
        let range = KeyRange {
            select,
            source,
            table: self.catalog.get_table(table_id).ok()?,
            fixed_columns: conjuncts
                .map(|conjunct| find_fixed_column(conjunct, source))
                .collect::<Option<_>>()?,
        };
        let mut outer = Select { from: Vec::new(), filter: None, grouping: None, ..select.clone() };
        outer.get_projection_mut().try_for_each(|expr| range.replace_extremes(expr))?;
        Some(outer)
    }
}

impl KeyRange<'_> {
    fn replace_extremes(&self, expr: &mut Expr) -> Option<()> {
        if expr.get_query().is_some() {
            return None;
        }
        let Some(call) = get_aggregate(expr) else {
            let mut operands = expr.get_operands_mut().into_iter();
            return operands.try_for_each(|operand| self.replace_extremes(operand));
        };
        let name = match &call.function {
            AggregateFunction::Native { name, .. } => name,
            AggregateFunction::Custom(callee) => callee.get_name(),
        };
        let ("min" | "max", [argument], None) = (name, &call.arguments[..], &call.filter) else {
            return None;
        };
        self.is_sorted_by(get_column_id(argument, self.source)?).then_some(())?;
        // Of equal values such as 1.0 and 1.00, PostgreSQL also returns the one that the index has
        // at that end.
        let function = AggregateFunction::Native { name, is_distinct: false };
        let call = ExprKind::Aggregate(Box::new(Aggregate { function, ..call.clone() }));
        expr.kind = ExprKind::Subquery(Box::new(Query::from_select(Select {
            outputs: vec![Expr::new(call, expr.data_type)],
            from: self.select.from.clone(),
            filter: self.select.filter.clone(),
            grouping: Some(Grouping::default()),
            ..Select::default()
        })));
        Some(())
    }

    /// Returns whether an index starts with the fixed columns and continues with `column_id`.
    fn is_sorted_by(&self, column_id: ColumnId) -> bool {
        self.table.indexes.iter().filter(|index| index.predicate.is_none()).any(|index| {
            let key_ids: Vec<_> = index.keys.iter().map(|key| key.get_column_id()).collect();
            key_ids.split_at_checked(self.fixed_columns.len()).is_some_and(|(prefix, rest)| {
                rest.first() == Some(&Some(column_id))
                    && prefix.iter().all(|id| id.is_some_and(|id| self.fixed_columns.contains(&id)))
            })
        })
    }
}

fn get_aggregate(expr: &Expr) -> Option<&Aggregate> {
    match &expr.kind {
        ExprKind::Aggregate(call) if call.window.is_none() => Some(call),
        _ => None,
    }
}

fn get_column_id(expr: &Expr, source: SourceId) -> Option<ColumnId> {
    let column = expr.skip_relabeling().as_column().filter(|column| column.source == source)?;
    if let Field::Table { id, .. } = column.field { Some(id) } else { None }
}

/// Returns the column of `source` that `condition` equates with a value from outside the table.
fn find_fixed_column(condition: &Expr, source: SourceId) -> Option<ColumnId> {
    let ExprKind::Compare { operator: Comparison::Equal, left, right } = &condition.kind else {
        return None;
    };
    let is_fixed = |value: &Expr| {
        !(value.references(|column| column.source == source)
            || value.has_subquery()
            || value.is_volatile())
    };
    [(left, right), (right, left)]
        .into_iter()
        .find_map(|(column, value)| get_column_id(column, source).filter(|_| is_fixed(value)))
}
