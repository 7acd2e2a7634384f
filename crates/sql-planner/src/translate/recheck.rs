//! The conditions that a row must pass again if it has changed before its lock.
//!
//! They are a second translation, because rewrites consume the first. A subquery with side effects must
//! not run again, and a value should not be computed twice, so those are shared.

use celldb_sql_binder::tree::{Expr, ExprKind, FromItem, JoinKind, Query, Select, SourceId};
use celldb_sql_types::SqlResult;

use super::Translator;
use super::select::Block;
use crate::logical::{Logical, Subquery};
use crate::plan::{Comparison, Conditions, RecheckStep, Scalar, ScalarKind, Slot, SubplanKind};

/// The recheck of a `SELECT` with locks, under construction.
struct LockRecheck<'t> {
    input: &'t mut Logical,
    /// The locked tables, and the items whose columns `steps` may change.
    changed_sources: Vec<SourceId>,
    steps: Vec<RecheckStep>,
}

impl LockRecheck<'_> {
    fn is_affected(&self, expression: &Expr) -> bool {
        expression.references(|column| self.changed_sources.contains(&column.source))
    }
}

impl<'a> Translator<'a, '_> {
    pub(super) fn translate_lock_recheck(
        &mut self,
        block: &mut Block<'a>,
    ) -> SqlResult<Vec<RecheckStep>> {
        let changed_sources = block.select.locks.iter().map(|lock| lock.source).collect();
        let mut recheck =
            LockRecheck { input: &mut block.tree, changed_sources, steps: Vec::new() };
        self.recheck_select(block.select, &block.outputs, &mut recheck)?;
        Ok(recheck.steps)
    }

    /// `slots` has the outputs that are computed before the lock.
    fn recheck_select(
        &mut self,
        select: &'a Select,
        slots: &[Option<Slot>],
        recheck: &mut LockRecheck,
    ) -> SqlResult<()> {
        select.from.iter().try_for_each(|item| self.recheck_item(item, recheck))?;
        let conditions = self.translate_recheck(&select.filter, recheck.input)?;
        recheck.steps.extend(conditions.into_iter().map(RecheckStep::Test));
        for (output, slot) in select.outputs.iter().zip(slots) {
            if let Some(slot) = *slot
                && recheck.is_affected(output)
            {
                let outer_level = self.recheck_level.replace(self.closures.len());
                let value = self.translate_expression(output)?;
                self.recheck_level = outer_level;
                if value.as_slot() != Some(slot) {
                    recheck.steps.push(RecheckStep::Assign(slot, value));
                }
            }
        }
        Ok(())
    }

    fn recheck_item(&mut self, item: &'a FromItem, recheck: &mut LockRecheck) -> SqlResult<()> {
        match item {
            FromItem::Subquery { id, query } if has_source(item, &recheck.changed_sources) => {
                let Some(select) = query.as_select() else { return Ok(()) };
                let slots = Vec::from_iter(self.sources[id].columns.iter().copied().map(Some));
                self.recheck_select(select, &slots, recheck)?;
                recheck.changed_sources.push(*id);
            }
            FromItem::Join(join) if join.kind == JoinKind::Inner => {
                self.recheck_item(&join.left, recheck)?;
                self.recheck_item(&join.right, recheck)?;
                let conditions = self.translate_recheck(&join.condition, recheck.input)?;
                recheck.steps.extend(conditions.into_iter().map(RecheckStep::Test));
            }
            // No table on a nullable side is locked.
            FromItem::Join(join) if join.kind != JoinKind::Full => {
                let (preserved, nullable) = match join.kind {
                    JoinKind::Left => (&join.left, &join.right),
                    _ => (&join.right, &join.left),
                };
                self.recheck_item(preserved, recheck)?;
                if join.condition.as_ref().is_some_and(|condition| recheck.is_affected(condition)) {
                    let ids = Vec::from_iter(
                        nullable.get_leaves().into_iter().filter_map(FromItem::get_id),
                    );
                    let slots =
                        ids.iter().flat_map(|id| &self.sources[id].columns).copied().collect();
                    let conditions = self.translate_recheck(&join.condition, recheck.input)?;
                    recheck
                        .steps
                        .push(RecheckStep::Match(slots, Scalar::from_conjuncts(conditions)));
                    recheck.changed_sources.extend(ids);
                }
            }
            _ => {}
        }
        Ok(())
    }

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

/// Returns whether `item` is one of `sources`, or has one in its `FROM`.
fn has_source(item: &FromItem, sources: &[SourceId]) -> bool {
    item.get_leaves().into_iter().any(|leaf| match leaf {
        FromItem::Subquery { query, .. } => query
            .as_select()
            .is_some_and(|select| select.from.iter().any(|item| has_source(item, sources))),
        _ => leaf.get_id().is_some_and(|id| sources.contains(&id)),
    })
}
