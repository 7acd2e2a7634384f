//! Computes the volatile outputs of the source of an `INSERT` just before each row is inserted.
//!
//! The source may be buffered, whereas in PostgreSQL its calls alternate with defaults and triggers.

use celldb_sql_types::{SqlResult, Value, Volatility};

use crate::ResultColumn;
use crate::catalog::{Catalog, Table};
use crate::execute::Executor;
use crate::execute::evaluate::{Inputs, RowExpr};
use crate::lower::Lowering;
use crate::routine::{Callee, internal, subplan};
use crate::tree::{ColumnRef, CommonTable, Expr, ExprKind, Field, FromItem, Query, QueryBody};

/// SQLite's limit on the result columns of a query.
const MAX_COLUMN_COUNT: usize = 2000;

#[derive(Debug)]
pub(super) struct LateOutputs {
    /// With their indexes in the select list.
    outputs: Vec<(usize, RowExpr)>,
    /// The columns that `outputs` read. The query returns them after its original outputs.
    input_columns: Vec<ColumnRef>,
}

pub(super) fn may_change_state(callee: &Callee) -> bool {
    callee.is_volatile_user_function() || callee.is_session_write()
}

fn may_observe_state(callee: &Callee) -> bool {
    (subplan::may_have_effects(callee)
        && !callee.is_random()
        && callee.get_name() != internal::LOCK_ROW.name)
        || callee.get_user_function_id().is_some()
        || callee.get_name() == "current_setting"
}

/// A function that is not volatile must not see the rows that the statement has written.
fn is_movable(output: &Expr) -> bool {
    output.get_volatility() != Volatility::Immutable
        && !output.has_subquery()
        && !output.contains(&|node| matches!(node.kind, ExprKind::Aggregate(_)))
        && !output
            .has_callee(&|callee| callee.get_user_function_id().is_some() && !callee.is_volatile())
}

/// Returns whether `expr`, in `query`, reads a column that a view or subquery computes on demand.
fn reads_computed_column(expr: &Expr, query: &Query, tables: &[&CommonTable]) -> bool {
    expr.references(|column| {
        let Field::Output(index) = column.field else { return false };
        match query.get_leaves().find(|item| item.get_id() == Some(column.source)) {
            Some(FromItem::Subquery { query, .. }) => is_computed_output(query, index, tables),
            Some(FromItem::CommonTable { common_table_id, .. }) => {
                // Without the table and its successors, the search of a recursive one ends.
                let position = tables.iter().position(|table| table.id == *common_table_id);
                position.is_none_or(|position| {
                    is_computed_output(&tables[position].query, index, &tables[..position])
                })
            }
            _ => false,
        }
    })
}

fn is_computed_output(query: &Query, index: usize, tables: &[&CommonTable]) -> bool {
    let tables = Vec::from_iter(tables.iter().copied().chain(&query.common_tables));
    match &query.body {
        QueryBody::Values(_) => false,
        QueryBody::SetOperation { operands, .. } => {
            operands.iter().any(|operand| is_computed_output(operand, index, &tables))
        }
        QueryBody::Select(select) => {
            select.grouping.is_none()
                && select.outputs.get(index).map(Expr::skip_relabeling).is_some_and(|output| {
                    !matches!(output.kind, ExprKind::Column(_) | ExprKind::Constant(_))
                        || reads_computed_column(output, query, &tables)
                })
        }
    }
}

/// Returns whether `output` may skip a computed column. As an input, that column would be computed
/// for every row, and could fail.
fn may_skip_computed_column(output: &Expr, query: &Query, tables: &[&CommonTable]) -> bool {
    output.contains(&|node| {
        let is_conditional = matches!(
            node.kind,
            ExprKind::Case { .. }
                | ExprKind::Coalesce(_)
                | ExprKind::And(_)
                | ExprKind::Or(_)
                | ExprKind::InList { .. }
                | ExprKind::CompareRows { .. }
        );
        // The first operand is always evaluated.
        is_conditional
            && (node.get_operands().into_iter().skip(1))
                .any(|operand| reads_computed_column(operand, query, tables))
    })
}

fn is_session_access(name: &str) -> bool {
    ["currval", "current_setting", "lastval", "nextval", "set_config", "setval"].contains(&name)
}

/// Returns whether the insert of a row into `table` and the outputs of `query` for a later row may
/// affect each other. `exprs` are evaluated for each inserted row.
pub(super) fn is_order_observable<'e>(
    query: &Query,
    table: &Table,
    exprs: impl IntoIterator<Item = &'e Expr>,
    has_conflict_clause: bool,
    catalog: &Catalog,
) -> bool {
    let may_run_function = |callee: &Callee| {
        callee.get_user_function_id().is_some() || subplan::find_index(callee).is_some()
    };
    let mut uses_shared_state = has_conflict_clause;
    for expr in exprs {
        if expr.has_callee(&may_run_function) {
            return true;
        }
        uses_shared_state |= expr.has_callee(&|callee| is_session_access(callee.get_name()));
    }
    let may_use_shared_state = |callee: &Callee| match callee.get_user_function_id() {
        Some(id) => catalog.get_function(id).ok().is_none_or(|function| {
            catalog.may_write_rows(function) || catalog.may_reach_word(function, is_session_access)
        }),
        None => is_session_access(callee.get_name()),
    };
    catalog.get_triggers().any(|trigger| trigger.table_id == table.id && trigger.is_before)
        || (uses_shared_state && query.has_callee(&may_use_shared_state))
}

impl LateOutputs {
    /// Moves the outputs out of `query`, if nothing that remains in it can observe their order.
    pub fn extract(query: &mut Query, lowering: Lowering) -> SqlResult<Option<Self>> {
        let is_applicable = query.as_select().is_some_and(|select| {
            !select.is_distinct
                && !select.from.is_empty()
                && select.grouping.is_none()
                && select.order_by.is_empty()
                && select.offset.is_none()
                && select.outputs.iter().any(|output| output.has_callee(&may_change_state))
        });
        let Some(mut rest) = is_applicable.then(|| query.clone()) else { return Ok(None) };
        let QueryBody::Select(select) = &mut rest.body else { return Ok(None) };
        let (mut outputs, mut inputs) = (Vec::new(), Vec::new());
        let tables = Vec::from_iter(lowering.common_tables.iter().chain(&query.common_tables));
        for (index, output) in select.outputs.iter_mut().enumerate() {
            if is_movable(output) && !may_skip_computed_column(output, query, &tables) {
                output.visit(&mut |node| {
                    if node.as_column().is_some() && !inputs.contains(node) {
                        inputs.push(node.clone());
                    }
                });
                let null = Expr::from_constant(Value::Null, output.data_type);
                outputs.push((index, std::mem::replace(output, null)));
            }
        }
        let input_columns = Vec::from_iter(inputs.iter().filter_map(Expr::as_column));
        rest.columns.extend(inputs.iter().map(|input| ResultColumn::new("", input)));
        select.outputs.extend(inputs);
        if rest.columns.len() > MAX_COLUMN_COUNT
            || rest.has_callee(&may_observe_state)
            || lowering.common_tables.iter().any(|table| table.query.has_callee(&may_observe_state))
        {
            return Ok(None);
        }
        *query = rest;
        let outputs = (outputs.into_iter())
            .map(|(index, output)| Ok((index, RowExpr::new(output, &input_columns, lowering)?)))
            .collect::<SqlResult<_>>()?;
        Ok(Some(Self { outputs, input_columns }))
    }

    /// Returns the row of the original query for `row` of the remaining one.
    pub fn complete_row(
        &self,
        executor: Executor,
        row: &[Value],
        inputs: &Inputs,
    ) -> SqlResult<Vec<Value>> {
        let (values, joined) = row.split_at(row.len() - self.input_columns.len());
        let inputs = &Inputs { joined, joined_columns: &self.input_columns, ..*inputs };
        let mut values = values.to_vec();
        for (index, output) in &self.outputs {
            values[*index] = executor.compute(output, inputs)?;
        }
        Ok(values)
    }
}
