//! The positions of the operands and subqueries of an expression.

use celldb_sql_types::{SqlResult, Value, count_steps};

use super::conditions::{
    FOLDED_CONSTANT, may_be_restructured, may_become_constant, may_become_null, may_share_conjunct,
};
use super::planner::depends_on_row;
use super::{Checker, Demand, Mismatch, Position};
use crate::lower::{MAX_ORDERED_DEPTH, MAX_ORDERED_OPERAND_COUNT};
use crate::routine::{Callee, subplan};
use crate::tree::{Aggregate, ColumnRef, Expr, ExprKind, Query, SourceId};

/// PostgreSQL evaluates the arguments of these only for the rows that they select.
const ROW_SELECTING_FUNCTIONS: [&str; 6] =
    ["lag", "lead", "first_value", "last_value", "nth_value", "ntile"];

impl<'q> Checker<'q, '_> {
    /// `source_ids` are the items for whose rows `expr` is evaluated. Aggregate calls are skipped.
    pub(super) fn check_expr(
        &mut self,
        expr: &'q Expr,
        position: Position,
        source_ids: &[SourceId],
    ) -> SqlResult<()> {
        count_steps(1)?;
        if expr.is_folded_to_null() {
            return Ok(());
        }
        let position = match self.is_null_call(expr) {
            true => position.add_start_mismatch(Mismatch::in_every_plan("beside a NULL argument")),
            false => position,
        };
        // One evaluation more may be the only one that reaches an operand.
        let branch = position.enter_branch().add_start_mismatch(position.count_mismatch);
        let add_mismatch =
            |construct| position.add_start_mismatch(Mismatch::in_every_plan(construct));
        // The positions of the first operand and of the others.
        let (first, later) = match &expr.kind {
            ExprKind::Constant(_)
            | ExprKind::Parameter(_)
            | ExprKind::Column(_)
            | ExprKind::Aggregate(_) => return Ok(()),
            ExprKind::Call { callee, .. } => {
                match subplan::find_index(callee) {
                    Some(index) => {
                        self.check_query(self.get_subplan_query(index), position, &[])?
                    }
                    None => self.check_call(callee, position),
                }
                (position, position)
            }
            ExprKind::Cast { .. }
            | ExprKind::Compare { .. }
            | ExprKind::IsDistinct { .. }
            | ExprKind::Not(_)
            | ExprKind::IsNull(_)
            | ExprKind::IsBoolean { .. } => (position, position),
            ExprKind::Case { operand: Some(operand), .. } if self.is_null_call(operand) => {
                (position, add_mismatch("beside a NULL argument"))
            }
            ExprKind::Case { .. } | ExprKind::Coalesce(_) => (position, branch),
            ExprKind::Or(_) if may_be_restructured(expr) => {
                let mismatch = Mismatch::in_some_plans(FOLDED_CONSTANT);
                (position.add_start_mismatch(mismatch), branch.add_start_mismatch(mismatch))
            }
            ExprKind::Or(operands) if may_share_conjunct(operands) => {
                let mismatch = Mismatch::in_some_plans("in OR whose operands share a condition");
                (position.add_start_mismatch(mismatch), branch.add_start_mismatch(mismatch))
            }
            ExprKind::And(operands) | ExprKind::Or(operands) => {
                let is_ordered = operands.len() <= MAX_ORDERED_OPERAND_COUNT
                    && !is_nested_deeper(expr, MAX_ORDERED_DEPTH);
                (position, if is_ordered { branch } else { add_mismatch("in so long a condition") })
            }
            ExprKind::CompareRows { .. } => {
                (position, add_mismatch("after the first field of a row comparison"))
            }
            // PostgreSQL repeats the operand for each value that has a column.
            ExprKind::InList { list, .. } => {
                let has_column = list.iter().any(|value| value.references(|_| true));
                let mismatch = Mismatch::in_every_plan("before IN with a list of columns");
                (
                    position.add_start_mismatch(mismatch.filter(|_| has_column)),
                    add_mismatch("in the list of IN"),
                )
            }
            ExprKind::InQuery { query, .. } => {
                let is_correlated = !query.find_outer_references().columns.is_empty();
                // PostgreSQL stops at the first match, unless it expects the rows to fit in a hash table.
                let mismatch = match is_correlated {
                    true => Mismatch::in_every_plan("in a correlated subquery of IN"),
                    false => {
                        Mismatch::in_some_plans("in a subquery of IN with a set-returning function")
                            .filter(|_| self.expands_rows(query))
                    }
                };
                let mismatch = mismatch.max(
                    Mismatch::in_some_plans("in a subquery of IN with a constant output")
                        .filter(|_| self.has_constant_output(query)),
                );
                let demand = mismatch.map_or(Demand::All, Demand::Unequal);
                self.check_subquery(
                    query,
                    Position { demand, is_joined: true, ..position }.enter_operand(),
                    source_ids,
                )?;
                let mismatch = Mismatch::in_some_plans("before IN with a subquery");
                (position.add_count_mismatch(mismatch), position.add_count_mismatch(mismatch))
            }
            ExprKind::Exists(query) => {
                let position = Position { demand: Demand::Prefix, skips_outputs: true, ..position };
                return self.check_subquery(query, position, source_ids);
            }
            ExprKind::Subquery(query) => return self.check_subquery(query, position, source_ids),
        };
        let operands = expr.get_operands();
        // A constant can remove the other operands of these.
        let is_foldable = match &expr.kind {
            ExprKind::Call { callee, .. } => self.is_strict(callee),
            ExprKind::And(_) | ExprKind::Or(_) | ExprKind::Compare { .. } => true,
            _ => false,
        };
        let is_constant = |operand: &Expr| {
            is_foldable
                && !operand.is_folded_to_null()
                && may_become_constant(operand)
                && (matches!(expr.kind, ExprKind::And(_) | ExprKind::Or(_))
                    || may_become_null(operand))
        };
        let constant_count = operands.iter().filter(|operand| is_constant(operand)).count()
            + usize::from(
                matches!(expr.kind, ExprKind::And(_))
                    && operands.iter().any(|operand| operand.is_folded_to_null()),
            );
        for (index, operand) in operands.into_iter().enumerate() {
            let has_constant_sibling = constant_count > usize::from(is_constant(operand));
            let mismatch = expr
                .get_callee()
                .and_then(|callee| self.find_argument_mismatch(callee, index, operand))
                .max(Mismatch::in_some_plans(FOLDED_CONSTANT).filter(|_| has_constant_sibling));
            let position = if index == 0 { first } else { later };
            self.check_expr(operand, position.add_start_mismatch(mismatch), source_ids)?;
        }
        Ok(())
    }

    fn is_strict(&self, callee: &Callee) -> bool {
        callee.is_strict_scalar()
            || self.binder.find_user_function(callee).is_some_and(|function| function.is_strict)
    }

    /// Returns whether PostgreSQL replaces `expr` with a null while it plans.
    fn is_null_call(&self, expr: &Expr) -> bool {
        let has_null_operand = || {
            expr.get_operands().iter().any(|operand| self.is_null_call(operand.skip_relabeling()))
        };
        match &expr.kind {
            ExprKind::Constant(value) => *value == Value::Null,
            ExprKind::Compare { .. } | ExprKind::Cast { .. } | ExprKind::Not(_) => {
                has_null_operand()
            }
            ExprKind::Call { callee, .. } => self.is_strict(callee) && has_null_operand(),
            _ => false,
        }
    }

    fn check_subquery(
        &mut self,
        query: &'q Query,
        mut position: Position,
        source_ids: &[SourceId],
    ) -> SqlResult<()> {
        if !source_ids.is_empty() {
            position.loop_depth += 1;
            // PostgreSQL runs a subquery again only for other values of its outer columns.
            let is_row_column = |column: ColumnRef| {
                source_ids.contains(&column.source) && self.find_constant_column(column).is_none()
            };
            if query.is_volatile()
                && !query
                    .get_expressions()
                    .into_iter()
                    .any(|expr| depends_on_row(expr, &is_row_column))
            {
                position = position.add_count_mismatch(Mismatch::in_every_plan(
                    "in a subquery that reads no column of the query around it",
                ));
            }
        }
        self.check_query(query, position, &[])
    }

    /// Checks the operands of the aggregate and window calls in `expr`, which are evaluated for
    /// each input row, in the position `aggregated` or `windowed`.
    pub(super) fn check_aggregates(
        &mut self,
        expr: &'q Expr,
        [aggregated, windowed]: [Position; 2],
        source_ids: &[SourceId],
    ) -> SqlResult<()> {
        let operands = expr.get_operands();
        for (index, &operand) in operands.iter().enumerate() {
            self.check_aggregates(operand, [aggregated, windowed], source_ids)?;
            let ExprKind::Aggregate(call) = &expr.kind else { continue };
            let position = if call.window.is_none() {
                // PostgreSQL computes an argument that is also a sort key once.
                let is_repeated = operand.is_volatile() && operands[..index].contains(&operand);
                let mismatch = Mismatch::in_every_plan("that one aggregate call repeats");
                aggregated.add_count_mismatch(mismatch.filter(|_| is_repeated))
            } else if index < call.arguments.len() && reads_each_row_once(call) {
                windowed
            } else {
                windowed.add_start_mismatch(Mismatch::in_every_plan("in this window function"))
            };
            self.check_expr(operand, position, source_ids)?;
        }
        Ok(())
    }
}

fn reads_each_row_once(call: &Aggregate) -> bool {
    call.filter.is_none()
        && call.window.as_ref().is_some_and(|window| window.frame.is_none())
        && !ROW_SELECTING_FUNCTIONS.contains(&call.function.get_name())
}

/// Returns whether `expr` has over `max_depth` levels of `AND` and `OR`.
fn is_nested_deeper(expr: &Expr, max_depth: usize) -> bool {
    let is_connective = matches!(expr.kind, ExprKind::And(_) | ExprKind::Or(_));
    max_depth.checked_sub(is_connective.into()).is_none_or(|depth| {
        expr.get_operands().iter().any(|operand| is_nested_deeper(operand, depth))
    })
}
