//! Finds the columns in which a statement may store a sequence value, a time or a transaction id.
//!
//! A client can pass any such value back, in any form. An assigned column therefore counts as holding
//! the values of all sources, unless the statement computes it from nothing but calls of known ones.

use std::borrow::Cow;

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::Volatility;

use super::column_tests::skip_casts;
use super::table_access::{ColumnMask, ValueSource, is_repeatable};
use super::trigger::TriggerSet;
use crate::catalog::{Catalog, ColumnId, Oid};
use crate::tree::{
    Action, Assignment, ColumnRef, Expr, ExprKind, Field, FromItem, InsertSource, Modification,
    Query, QueryBody, SourceId,
};

#[derive(Clone, Debug, Default)]
pub struct StoredColumns {
    any_source: ColumnMask,
    by_source: Vec<(ValueSource, ColumnMask)>,
}

impl StoredColumns {
    /// Returns the columns that may get a value of `source`, or one that is computed from it.
    pub fn get_columns(&self, source: ValueSource) -> ColumnMask {
        let entry = self.by_source.iter().find(|(other, _)| *other == source);
        entry.map_or(self.any_source, |&(_, columns)| self.any_source | columns)
    }

    /// Returns the sequence from whose calls alone all of `columns` are computed.
    pub(super) fn find_sequence(&self, columns: ColumnMask) -> Option<ValueSource> {
        let mut entries = self.by_source.iter().filter(|(_, mask)| mask.intersects(columns));
        let &(source, mask) = entries.next().filter(|_| entries.next().is_none())?;
        (matches!(source, ValueSource::Sequence(_))
            && mask.contains(columns)
            && !self.any_source.intersects(columns))
        .then_some(source)
    }

    pub fn merge(&mut self, other: &Self) {
        self.any_source |= other.any_source;
        other.by_source.iter().for_each(|&(source, columns)| self.add_columns(source, columns));
    }

    fn add_columns(&mut self, source: ValueSource, columns: ColumnMask) {
        match self.by_source.iter_mut().find(|(other, _)| *other == source) {
            Some((_, mask)) => *mask |= columns,
            None => self.by_source.push((source, columns)),
        }
    }

    fn add_value(&mut self, column_id: ColumnId, value: &Expr) {
        let column = ColumnMask::from_iter([column_id]);
        match list_value_sources(value) {
            Some(sources) => {
                sources.into_iter().for_each(|source| self.add_columns(source, column))
            }
            None => self.any_source |= column,
        }
    }
}

#[derive(Debug)]
pub struct TableWrite {
    pub table_id: Oid,
    pub inserted: StoredColumns,
    pub updated: StoredColumns,
}

impl TableWrite {
    /// Returns `None` for a `DELETE`.
    pub(super) fn new(modification: &Modification, catalog: &Catalog) -> Option<Self> {
        let Modification { table_id, action, rules, .. } = modification;
        let (rows, assignments) = match action {
            Action::Insert { source, on_conflict } => {
                let rows = list_inserted_rows(source);
                let update = on_conflict.as_ref().and_then(|conflict| conflict.update.as_ref());
                (rows, update.map_or(&[][..], |update| &update.assignments))
            }
            Action::Update { assignments, .. } => (Cow::default(), &assignments[..]),
            Action::Delete { .. } => return None,
        };
        let table = catalog.get_table(*table_id).ok()?;
        let columns = &table.columns;
        let collect = |operation, values: Vec<(usize, &Expr)>, is_used: bool| {
            let mut stored = StoredColumns::default();
            let generated = rules.generated_columns.iter().filter(|_| is_used);
            let generated = generated.map(|item| (item.column_index, &item.value));
            for (index, value) in values.into_iter().chain(generated) {
                stored.add_value(columns[index].id, value);
            }
            if is_used {
                let triggers =
                    TriggerSet::new(catalog, table, operation, &(0..columns.len()).collect());
                stored.any_source |= triggers
                    .find_assigned_columns(catalog, table)
                    .map_or(ColumnMask::ALL, |indexes| {
                        indexes.into_iter().map(|index| columns[index].id).collect()
                    });
            }
            stored
        };
        let inserted_values = rows.iter().flat_map(|row| row.iter().enumerate()).collect();
        let assigned_values = (assignments.iter().filter(|item| !is_increment(item)))
            .map(|item| (item.column_index, &item.value))
            .collect();
        Some(Self {
            table_id: *table_id,
            inserted: collect(TriggerOperation::Insert, inserted_values, !rows.is_empty()),
            updated: collect(TriggerOperation::Update, assigned_values, !assignments.is_empty()),
        })
    }
}

/// Returns the rows of `source`. A reference to a query output that is only a call, such as `nextval`
/// or `now`, is replaced with that call, so that it has the form of a column default.
pub(super) fn list_inserted_rows(source: &InsertSource) -> Cow<'_, [Vec<Expr>]> {
    match source {
        InsertSource::Values(rows) => Cow::Borrowed(rows),
        InsertSource::Query { id, query, row } => {
            let values = row.iter().map(|value| {
                resolve_source_call(value, &[(*id, query)]).unwrap_or_else(|| value.clone())
            });
            Cow::Owned(vec![values.collect()])
        }
    }
}

/// Returns `value` without references to the outputs of `queries`, if only casts separate it from a
/// call that has no input but a sequence id. Any other operand could be an early value.
fn resolve_source_call(value: &Expr, queries: &[(SourceId, &Query)]) -> Option<Expr> {
    let operand = skip_casts(value);
    match &operand.kind {
        ExprKind::Call { callee, arguments }
            if arguments.is_empty() || callee.get_name() == "nextval" =>
        {
            list_value_sources(operand).map(|_| value.clone())
        }
        ExprKind::Column(ColumnRef { source, field: Field::Output(index), .. }) => {
            let (_, query) = queries.iter().find(|(id, _)| id == source)?;
            let call = resolve_output_call(query, *index)?;
            let mut value = value.clone();
            value.replace_columns(&mut |column| *column = call.clone());
            Some(value)
        }
        _ => None,
    }
}

/// Applies [`resolve_source_call`] to the output `index` of `query`. All its rows must have the same call.
fn resolve_output_call(query: &Query, index: usize) -> Option<Expr> {
    let subqueries = Vec::from_iter(query.get_leaves().filter_map(|item| match item {
        FromItem::Subquery { id, query } => Some((*id, &**query)),
        _ => None,
    }));
    let mut calls: Vec<Expr> = match &query.body {
        QueryBody::SetOperation { operands, .. } => (operands.iter())
            .map(|operand| resolve_output_call(operand, index))
            .collect::<Option<_>>()?,
        _ => (query.list_outputs(index).into_iter())
            .map(|output| resolve_source_call(output, &subqueries))
            .collect::<Option<_>>()?,
    };
    calls.pop().filter(|call| calls.iter().all(|other| other == call))
}

/// Returns the sources that `value` calls, or `None` if it may also depend on other such values.
fn list_value_sources(value: &Expr) -> Option<Vec<ValueSource>> {
    let (mut sources, mut has_constant) = (Vec::new(), false);
    let mut pending_nodes = vec![value];
    while let Some(node) = pending_nodes.pop() {
        if node.get_callee().is_some_and(|callee| callee.get_user_function_id().is_some()) {
            return None;
        }
        match &node.kind {
            ExprKind::Constant(constant) => has_constant |= !constant.is_null(),
            ExprKind::Cast { operand, .. } => pending_nodes.push(operand),
            ExprKind::Call { callee, arguments } => match callee.get_name() {
                "nextval" => {
                    let id = arguments.first()?.skip_relabeling().as_constant()?.as_int()?;
                    sources.push(ValueSource::Sequence(id.try_into().ok()?));
                }
                "now" | "transaction_timestamp" | "statement_timestamp" | "clock_timestamp" => {
                    sources.push(ValueSource::Clock)
                }
                "txid_current" | "pg_current_xact_id" => sources.push(ValueSource::TransactionIds),
                "gen_random_uuid" => {}
                // These are stable only because of the time zone.
                "+" | "-" | "date_trunc" | "extract" => pending_nodes.extend(arguments),
                _ if callee.volatility == Volatility::Immutable => pending_nodes.extend(arguments),
                _ => return None,
            },
            _ => return None,
        }
    }
    (!sources.is_empty() || !has_constant).then_some(sources)
}

/// Returns whether `assignment` only adds a given amount to its column, or subtracts one.
pub(super) fn is_increment(Assignment { column_index, value }: &Assignment) -> bool {
    let mut value = value;
    while let ExprKind::Cast { operand, .. } = &value.kind {
        value = operand;
    }
    let is_own_column = |column: ColumnRef| {
        column.source == SourceId::TARGET
            && matches!(column.field, Field::Table { index, .. } if index == *column_index)
    };
    value.get_callee().is_some_and(|callee| ["+", "-"].contains(&callee.get_name()))
        && value.references(is_own_column)
        && is_repeatable(value)
}
