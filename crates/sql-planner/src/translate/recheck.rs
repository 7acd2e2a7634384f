//! The conditions that a row must pass again if it has changed before its lock.
//!
//! They are a second translation, because rewrites consume the first. A subquery with side effects must
//! not run again, and a value should not be computed twice, so those are shared.

use celldb_sql_binder::tree::{Expr, ExprKind, Query};
use celldb_sql_types::SqlResult;

use super::Translator;
use crate::logical::{Logical, Subquery};
use crate::plan::{Comparison, Conditions, Scalar, ScalarKind, SubplanKind};

impl<'a> Translator<'a, '_> {
    /// `input` already applies `conditions`.
    pub(super) fn translate_recheck(
        &mut self,
        conditions: impl IntoIterator<Item = &'a Expr>,
        input: &mut Logical,
    ) -> SqlResult<Conditions> {
        let outer_level = self.recheck_level.replace(self.closures.len());
        let (mut recheck, mut matched_values) = (Vec::new(), Vec::new());
        for term in conditions.into_iter().flat_map(Expr::get_conjuncts) {
            // Sharing would prevent a join. As in PostgreSQL, the row must still match the same value.
            if let ExprKind::InQuery { operands, query } = &term.kind
                && let Some((ScalarKind::Subplan { arguments, .. }, subquery)) =
                    self.find_subquery(query)
                && subquery.has_effects
                && !subquery.is_correlated
                && arguments
                    .iter()
                    .all(|argument| !argument.is_volatile() && !argument.has_subplan())
            {
                for (operand, matched_value) in operands.iter().zip(arguments) {
                    let slot = self.planner.create_slot(matched_value.data_type);
                    matched_values.push((slot, matched_value));
                    recheck.push(Scalar::from_comparison(
                        Comparison::Equal,
                        self.translate_expression(operand)?,
                        self.planner.read_slot(slot),
                    ));
                }
            } else {
                recheck.push(self.translate_expression(term)?);
            }
        }
        self.recheck_level = outer_level;
        input.add_projection(matched_values);
        // As one expression, a false constant keeps the later terms from being folded.
        Ok(if recheck.len() > 1 { vec![Scalar::from_conjuncts(recheck)] } else { recheck })
    }

    fn find_subquery(&mut self, query: &Query) -> Option<(ScalarKind, &mut Subquery)> {
        let call = self.subplan_calls.get(&std::ptr::from_ref(query))?;
        let ScalarKind::Subplan { index, .. } = call else { return None };
        Some((call.clone(), self.planner.subqueries[*index].as_mut()?))
    }

    /// In a recheck, returns the earlier call of `query` with new `operands`, if that is to be shared.
    pub(super) fn share_subquery(
        &mut self,
        query: &Query,
        operands: &[Scalar],
    ) -> Option<ScalarKind> {
        self.recheck_level.filter(|&level| level == self.closures.len())?;
        let (mut call, subquery) = self.find_subquery(query)?;
        let is_one_value =
            !subquery.is_correlated && !matches!(subquery.kind, SubplanKind::Any { .. });
        subquery.is_shared = subquery.has_effects || is_one_value;
        if let ScalarKind::Subplan { arguments, .. } = &mut call {
            arguments[..operands.len()].clone_from_slice(operands);
        }
        subquery.is_shared.then_some(call)
    }
}
