//! Finds the [buffered checks](super::BufferedCheck) whose results are numeric outputs of subqueries
//! that the statement neither returns nor stores.

use std::collections::BTreeSet;

use celldb_sql_types::Type;

use super::TableUse;
use crate::catalog::Oid;
use crate::routine::{internal, subplan};
use crate::tree::{
    Action, Expr, ExprKind, Field, FromItem, Query, QueryBody, SourceId, Statement, Step,
};

/// Returns the expressions that `query` may return in its column `index`.
fn list_outputs(query: &Query, index: usize) -> Vec<&Expr> {
    match &query.body {
        QueryBody::Select(select) => Vec::from_iter(select.outputs.get(index)),
        QueryBody::Values(rows) => rows.iter().filter_map(|row| row.get(index)).collect(),
        QueryBody::SetOperation { operands, .. } => {
            operands.iter().flat_map(|operand| list_outputs(operand, index)).collect()
        }
    }
}

fn list_all_outputs(query: &Query) -> impl Iterator<Item = &Expr> {
    (0..query.columns.len()).flat_map(|index| list_outputs(query, index))
}

/// Returns the arguments of the user's volatile functions in `expr`, which may store them.
fn list_volatile_arguments(expr: &Expr) -> Vec<&Expr> {
    let mut arguments = Vec::new();
    expr.visit(&mut |node| {
        if node.get_callee().is_some_and(|callee| callee.is_volatile_user_function()) {
            arguments.extend(node.get_operands());
        }
    });
    arguments
}

/// Returns the user's functions whose results reach `pending` other than through a comparison.
/// `sources` has the query behind each `FROM` item to follow, and `items` has the table functions.
fn list_reaching_functions<'q>(
    mut pending: Vec<&'q Expr>,
    sources: &[(SourceId, &'q Query)],
    items: &[&'q FromItem],
) -> BTreeSet<Oid> {
    let (mut function_ids, mut visited_columns) = (BTreeSet::new(), BTreeSet::new());
    let mut visited_nodes = BTreeSet::new();
    while let Some(expr) = pending.pop() {
        if !visited_nodes.insert(std::ptr::from_ref(expr)) {
            continue;
        }
        if matches!(expr.kind, ExprKind::Compare { .. }) {
            pending.extend(list_volatile_arguments(expr));
            continue;
        }
        if let Some(column) = expr.as_column()
            && let Field::Output(index) = column.field
            && visited_columns.insert((column.source, index))
        {
            let queries = sources.iter().filter(|(id, _)| *id == column.source);
            pending.extend(queries.flat_map(|(_, query)| list_outputs(query, index)));
            pending.extend(items.iter().filter_map(|item| match item {
                FromItem::Function { id, call }
                    if *id == column.source && subplan::find_index(&call.callee).is_none() =>
                {
                    Some(&call.arguments)
                }
                _ => None,
            }));
        }
        function_ids.extend(expr.get_callee().and_then(|callee| callee.get_user_function_id()));
        pending.extend(expr.get_query().into_iter().flat_map(list_all_outputs));
        pending.extend(expr.get_operands());
    }
    function_ids
}

impl TableUse {
    /// Sets [`is_intermediate_column`](super::BufferedCheck::is_intermediate_column).
    pub(super) fn mark_intermediate_columns(&mut self, statement: &Statement) {
        let mut roots = Vec::from_iter(statement.common_tables.iter().map(|table| &table.query));
        roots.extend(statement.subplans.iter().map(|subplan| &subplan.query));
        let (mut items, mut results) = (Vec::new(), Vec::new());
        results.extend(statement.main.find_source_query().into_iter().flat_map(list_all_outputs));
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        for step in stored_steps.chain([&statement.main]) {
            roots.extend(step.find_source_query());
            let Step::Modification(modification) = step else { continue };
            results.extend(&modification.returning);
            results.extend(step.find_source_query().into_iter().flat_map(list_all_outputs));
            if let Action::Update { assignments, .. } = &modification.action {
                results.extend(assignments.iter().map(|assignment| &assignment.value));
            }
            if let Action::Update { search, .. } | Action::Delete { search } = &modification.action
            {
                items.extend(search.joined.iter().flat_map(FromItem::get_leaves));
                if let Some(filter) = &search.filter {
                    filter.visit(&mut |node| roots.extend(node.get_query()));
                }
            }
        }
        for &item in &items {
            if let FromItem::Subquery { query, .. } = item {
                roots.push(query);
            }
        }
        let queries = Vec::from_iter(roots.into_iter().flat_map(Query::list_queries));
        items.extend(queries.iter().flat_map(|query| query.get_leaves()));
        let nested_tables = queries.iter().flat_map(|query| &query.common_tables);
        let tables = Vec::from_iter(statement.common_tables.iter().chain(nested_tables));
        let sources = Vec::from_iter(items.iter().filter_map(|&item| {
            let query = match item {
                FromItem::Subquery { query, .. } => &**query,
                FromItem::CommonTable { common_table_id, .. } => {
                    &tables.iter().find(|table| table.id == *common_table_id)?.query
                }
                FromItem::Computed { callee, .. }
                    if callee.get_name() == internal::STORED_ROWS.name =>
                {
                    statement
                        .stored_tables
                        .get(callee.options[0] as usize)?
                        .step
                        .find_source_query()?
                }
                _ => &statement.subplans.get(subplan::find_index(item.get_callee()?)?)?.query,
            };
            Some((item.get_id()?, query))
        }));
        let numbers = queries.iter().copied().flat_map(list_all_outputs).filter(|output| {
            output.data_type.is_integer()
                || matches!(output.data_type, Type::Numeric | Type::Float4 | Type::Float8)
        });
        let output_ids = list_reaching_functions(numbers.collect(), &[], &[]);
        let outputs = queries.iter().copied().flat_map(list_all_outputs);
        results.extend(outputs.flat_map(list_volatile_arguments));
        for item in &items {
            let FromItem::Function { call, .. } = item else { continue };
            results.extend(list_volatile_arguments(&call.arguments));
            results.extend(call.callee.is_volatile_user_function().then_some(&call.arguments));
        }
        let result_ids = list_reaching_functions(results, &sources, &items);
        for (id, check) in &mut self.buffered_checks {
            check.is_intermediate_column = output_ids.contains(id) && !result_ids.contains(id);
        }
    }
}
