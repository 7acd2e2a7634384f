//! Lowering of conditions. Only their truth matters, which allows forms that use indexes.

use celldb_sql_types::{SqlResult, Type};

use super::Writer;
use super::selectivity::COMMON_VALUE_FRACTION;
use crate::routine::{Callee, Routine, internal, subplan};
use crate::tree::{Expr, ExprKind, Field, Query};

/// Each level of nested connectives doubles the text.
pub(crate) const MAX_ORDERED_DEPTH: usize = 8;
/// SQLite limits the depth of expressions.
pub(crate) const MAX_ORDERED_OPERAND_COUNT: usize = 64;

impl Writer<'_> {
    pub(super) fn write_condition(&mut self, condition: &Expr) -> SqlResult<()> {
        if !self.selects_common_value(condition) {
            return self.write_test(condition);
        }
        self.write_between("likelihood(", |writer| writer.write_test(condition), ", ")?;
        write!(self, "{COMMON_VALUE_FRACTION})")
    }

    fn write_test(&mut self, condition: &Expr) -> SqlResult<()> {
        match &condition.kind {
            _ if condition.is_reduced_to_null() => self.push("NULL"),
            ExprKind::And(operands) => self.write_connective(" AND ", operands),
            // The order prevents an index search for each operand.
            ExprKind::Or(operands) if condition.has_subquery() && self.needs_order(operands) => {
                self.write_in_order(operands, true)
            }
            ExprKind::Or(operands) => {
                self.disjunction_depth += 1;
                self.write_disjunction(operands)?;
                self.disjunction_depth -= 1;
                Ok(())
            }
            ExprKind::InQuery { operands, query } => self.write_membership_test(operands, query),
            ExprKind::Compare { .. } => self.write_comparison_test(condition),
            ExprKind::Column(_) => self.write_wrapped("(", condition, " = 1)"),
            ExprKind::Not(operand) if operand.as_column().is_some() => {
                self.write_wrapped("(", operand, " = 0)")
            }
            ExprKind::Call { callee, arguments } if has_indexable_prefix(callee, arguments) => {
                self.write_like(condition, &arguments[0], &arguments[1])
            }
            _ => self.write_expr(condition),
        }
    }

    /// Writes a balanced tree, because SQLite limits the depth of expressions.
    pub(super) fn write_connective(&mut self, keyword: &str, operands: &[Expr]) -> SqlResult<()> {
        if let [operand] = operands {
            return self.write_condition(operand);
        }
        let (left, right) = operands.split_at(operands.len() / 2);
        self.write_between("(", |writer| writer.write_connective(keyword, left), keyword)?;
        self.write_between("", |writer| writer.write_connective(keyword, right), ")")
    }

    /// Writes `AND` or `OR` as a value. SQLite would then evaluate every operand, so that
    /// `x = 0 OR 1 / x > 0` would fail; a `CASE` stops at the first `decisive_value`.
    pub(super) fn write_connective_value(
        &mut self,
        connective: &Expr,
        operands: &[Expr],
        decisive_value: bool,
    ) -> SqlResult<()> {
        if self.needs_order(operands) {
            return self.write_in_order(operands, decisive_value);
        }
        let may_fail = operands[1..]
            .iter()
            .any(|operand| operand.contains(&|node| node.get_callee().is_some()));
        if !may_fail || self.is_repeating || connective.has_subquery() || connective.is_volatile() {
            return self.write_condition(connective);
        }
        self.is_repeating = true;
        let decisive_value = u8::from(decisive_value);
        write!(self, "(CASE {decisive_value}")?;
        for operand in operands {
            self.write_wrapped(" WHEN ", operand, "")?;
            write!(self, " THEN {decisive_value}")?;
        }
        self.write_between(" ELSE ", |writer| writer.write_condition(connective), " END)")?;
        self.is_repeating = false;
        Ok(())
    }

    /// Returns whether skipping `expr` may skip a volatile call, even that of a common table.
    pub(super) fn may_have_effects(&self, expr: &Expr) -> bool {
        expr.has_callee(&subplan::may_have_effects)
            || expr.contains(&|node| {
                node.get_query().is_some_and(|query| self.reads_volatile_table(query))
            })
    }

    pub(super) fn reads_volatile_table(&self, query: &Query) -> bool {
        !self.volatile_tables.is_empty()
            && query
                .find_outer_references()
                .common_table_ids
                .iter()
                .any(|id| self.volatile_tables.contains(id))
    }

    /// Returns whether it matters which of `operands` run. SQLite evaluates all operands of a value,
    /// nested ones included, and those with a subquery last.
    fn needs_order(&self, operands: &[Expr]) -> bool {
        self.ordered_depth < MAX_ORDERED_DEPTH
            && operands.len() <= MAX_ORDERED_OPERAND_COUNT
            && operands.iter().any(|operand| self.may_have_effects(operand))
    }

    /// Writes a connective that evaluates each operand at most once, from left to right. The text of
    /// the last operand appears twice, for a null and for an indecisive value of the others.
    fn write_in_order(&mut self, operands: &[Expr], decisive_value: bool) -> SqlResult<()> {
        let [earlier @ .., last] = operands else { return Ok(()) };
        if earlier.is_empty() {
            return self.write_expr(last);
        }
        let (decisive, indecisive) = (u8::from(decisive_value), u8::from(!decisive_value));
        self.write_between("(CASE ", |writer| writer.write_in_order(earlier, decisive_value), "")?;
        write!(self, " WHEN {decisive} THEN {decisive} WHEN {indecisive} THEN ")?;
        self.ordered_depth += 1;
        self.write_expr(last)?;
        self.write_wrapped(" ELSE nullif(", last, &format!(", {indecisive}) END)"))?;
        self.ordered_depth -= 1;
        Ok(())
    }

    /// Adds the range of strings that start with the pattern's literal prefix. The range is implied
    /// by the match, so the value of the condition does not change.
    fn write_like(&mut self, like: &Expr, column: &Expr, pattern: &Expr) -> SqlResult<()> {
        let write_bound = |writer: &mut Self, builtin| {
            let callee = Callee::from_builtin(builtin, vec![Type::Text], vec![Type::Text]);
            writer.write_call(&callee, std::slice::from_ref(pattern))
        };
        self.write_between(
            "(",
            |writer| writer.write_left_operand(column, std::slice::from_ref(pattern)),
            " >= ",
        )?;
        write_bound(self, &internal::LIKE_START)?;
        self.write_between(
            " AND ",
            |writer| writer.write_left_operand(column, std::slice::from_ref(pattern)),
            " < coalesce(",
        )?;
        write_bound(self, &internal::LIKE_END)?;
        // Every blob sorts after every string.
        self.write_wrapped(", x'') AND ", like, ")")
    }
}

fn has_indexable_prefix(callee: &Callee, arguments: &[Expr]) -> bool {
    let (Routine::Operator(operator), [operand, pattern]) = (callee.routine, arguments) else {
        return false;
    };
    operator.name == "~~"
        && operand.data_type == Type::Text
        && operand
            .skip_relabeling()
            .as_column()
            .is_some_and(|column| matches!(column.field, Field::Table { .. }))
        && !pattern.is_row_dependent()
        && pattern
            .as_constant()
            .is_none_or(|pattern| !internal::get_like_prefix(pattern).is_empty())
}
