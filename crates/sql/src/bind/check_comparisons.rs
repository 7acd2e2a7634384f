//! Lets the executor repeat an inequality such as `get_balance(payer) >= amount`.
//!
//! Each debit changes the result of that [buffered check](super::BufferedCheck), but the statement
//! depends only on the result of the comparison.

use celldb_sql_types::{Type, Volatility};

use super::TableUse;
use super::call::get_types;
use crate::catalog::Oid;
use crate::routine::{Callee, internal};
use crate::tree::{
    Action, Comparison, Expr, ExprKind, FromItem, InsertSource, Query, QueryBody, Statement, Step,
};

const MAX_INPUT_COUNT: usize = 16;

/// Turns a comparison into one of [`TableUse::check_comparisons`].
#[derive(Default)]
struct TemplateBuilder {
    function_id: Option<Oid>,
    inputs: Vec<Expr>,
}

/// Returns whether `expr` is a column, a parameter, or a repeatable `CASE`, `COALESCE` or subquery.
fn is_input(expr: &Expr) -> bool {
    let reads_only_tables = |query: &Query| {
        let mut items = query.list_queries().into_iter().flat_map(Query::get_leaves);
        items.all(|item| matches!(item, FromItem::Table { .. } | FromItem::Subquery { .. }))
    };
    matches!(expr.kind, ExprKind::Column(_) | ExprKind::Parameter(_))
        || ((matches!(expr.kind, ExprKind::Case { .. } | ExprKind::Coalesce(_))
            || expr.get_query().is_some())
            && !expr.has_callee(&|callee| {
                callee.volatility == Volatility::Volatile || callee.get_user_function_id().is_some()
            })
            && !expr.contains(&|node| {
                matches!(node.kind, ExprKind::Aggregate(_))
                    || !node.get_query().is_none_or(reads_only_tables)
            }))
}

impl TemplateBuilder {
    /// Replaces the only call of a user's function in `expr` with parameter 0, and its
    /// inputs with the following ones. Returns false if the rest of `expr` cannot be repeated.
    fn replace_inputs(&mut self, expr: &mut Expr) -> bool {
        match &expr.kind {
            ExprKind::Call { callee, .. } if let Some(id) = callee.get_user_function_id() => {
                expr.kind = ExprKind::Parameter(0);
                self.function_id.replace(id).is_none()
            }
            _ if is_input(expr) => {
                self.inputs.push(expr.clone());
                expr.kind = ExprKind::Parameter(self.inputs.len());
                self.inputs.len() <= MAX_INPUT_COUNT
            }
            ExprKind::Call { callee, .. } if callee.volatility != Volatility::Immutable => false,
            // As an input, a skipped column of a view would be computed, and could fail.
            ExprKind::Coalesce(operands)
                if operands
                    .iter()
                    .skip(1)
                    .any(|operand| operand.is_row_dependent() || operand.has_subquery()) =>
            {
                false
            }
            ExprKind::Call { .. }
            | ExprKind::Cast { .. }
            | ExprKind::Coalesce(_)
            | ExprKind::Compare { .. }
            | ExprKind::IsNull(_)
            | ExprKind::Constant(_) => {
                expr.get_operands_mut().into_iter().all(|operand| self.replace_inputs(operand))
            }
            _ => false,
        }
    }
}

impl TableUse {
    /// Wraps the inequalities on [`TableUse::buffered_checks`] in [`internal::RECORD_COMPARISON`].
    pub(super) fn wrap_check_comparisons(&mut self, statement: &mut Statement) {
        if self.buffered_checks.is_empty() {
            return;
        }
        self.mark_intermediate_columns(statement);
        statement.common_tables.iter_mut().for_each(|table| self.wrap_query(&mut table.query));
        statement.subplans.iter_mut().for_each(|subplan| self.wrap_query(&mut subplan.query));
        let stored_steps = statement.stored_tables.iter_mut().map(|table| &mut table.step);
        for step in stored_steps.chain([&mut statement.main]) {
            match step {
                Step::Query(query) => self.wrap_query(query),
                Step::Modification(modification) => match &mut modification.action {
                    Action::Insert { source: InsertSource::Query { query, .. }, .. } => {
                        self.wrap_query(query)
                    }
                    Action::Insert { .. } => {}
                    Action::Update { search, .. } | Action::Delete { search } => {
                        search.joined.iter_mut().for_each(|item| self.wrap_item(item));
                        search.filter.iter_mut().for_each(|filter| self.wrap_expr(filter));
                    }
                },
            }
        }
    }

    fn wrap_query(&mut self, query: &mut Query) {
        query.common_tables.iter_mut().for_each(|table| self.wrap_query(&mut table.query));
        match &mut query.body {
            QueryBody::Select(select) => {
                select.from.iter_mut().for_each(|item| self.wrap_item(item));
                select.get_projection_mut().for_each(|expr| self.wrap_expr(expr));
                select.filter.iter_mut().for_each(|filter| self.wrap_expr(filter));
            }
            QueryBody::Values(rows) => {
                rows.iter_mut().flatten().for_each(|value| self.wrap_expr(value))
            }
            QueryBody::SetOperation { operands, .. } => {
                operands.iter_mut().for_each(|operand| self.wrap_query(operand))
            }
        }
    }

    fn wrap_item(&mut self, item: &mut FromItem) {
        match item {
            FromItem::Subquery { query, .. } => self.wrap_query(query),
            FromItem::Join(join) => {
                self.wrap_item(&mut join.left);
                self.wrap_item(&mut join.right);
                join.condition.iter_mut().for_each(|condition| self.wrap_expr(condition));
            }
            _ => {}
        }
    }

    fn wrap_expr(&mut self, expr: &mut Expr) {
        if let Some(call) = self.create_recording_call(expr) {
            return *expr = call;
        }
        if let Some(query) = expr.get_query_mut() {
            self.wrap_query(query);
        }
        expr.get_operands_mut().into_iter().for_each(|operand| self.wrap_expr(operand));
    }

    fn create_recording_call(&mut self, comparison: &Expr) -> Option<Expr> {
        // An equality may be the key of a join or of an index search.
        if !matches!(comparison.kind, ExprKind::Compare { operator, .. } if operator != Comparison::Equal)
            && !matches!(comparison.kind, ExprKind::IsNull(_))
        {
            return None;
        }
        let (mut template, mut builder) = (comparison.clone(), TemplateBuilder::default());
        let function_id =
            builder.replace_inputs(&mut template).then_some(builder.function_id)??;
        self.buffered_checks.get(&function_id).filter(|check| check.is_repeatable)?;
        // Equal expressions must stay equal, such as a sort key and its output.
        let templates = &mut self.check_comparisons;
        let index = templates.iter().position(|other| *other == template).unwrap_or_else(|| {
            templates.push(template);
            templates.len() - 1
        });
        let arguments = Vec::from_iter([comparison.clone()].into_iter().chain(builder.inputs));
        let callee = Callee::from_builtin(
            &internal::RECORD_COMPARISON,
            get_types(&arguments),
            vec![Type::Bool],
        );
        Some(Expr::from_call(
            callee.with_options(vec![function_id.into(), index as i64]),
            arguments,
        ))
    }
}
