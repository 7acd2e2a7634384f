//! `SELECT`. The position of each output among the operators decides when its side effects happen.

use std::sync::Arc;

use celldb_sql_binder::bind::bind_function_expression;
use celldb_sql_binder::tree::{self, Expr, ExprKind, Select};
use celldb_sql_types::{SqlResult, Volatility};

use super::{Relation, SelectScope, Translator};
use crate::logical::{Logical, Operator};
use crate::plan::{RowLock, SetCall, Slot, SortKey, Ties};

/// A `SELECT` under construction.
pub(super) struct Block<'a> {
    pub select: &'a Select,
    pub tree: Logical,
    /// Lower slots are outer ones.
    pub first_slot: Slot,
    /// The slot of each output that has been computed.
    pub outputs: Vec<Option<Slot>>,
}

impl Block<'_> {
    fn list_slots(&self, output_indexes: impl IntoIterator<Item = usize>) -> Vec<Slot> {
        output_indexes.into_iter().filter_map(|index| self.outputs[index]).collect()
    }
}

impl<'a> Translator<'a, '_> {
    pub(super) fn translate_select(
        &mut self,
        select: &'a Select,
        column_count: usize,
    ) -> SqlResult<Relation> {
        let outer_values = std::mem::take(&mut self.computed_values);
        let first_slot = self.planner.get_next_slot();
        let scope = SelectScope {
            first_slot,
            level: self.closures.len(),
            indexes: Vec::new(),
            bindings: Vec::new(),
        };
        let outer_scope = self.select_scope.replace(scope);
        let mut tree = self.translate_from(None, &select.from)?;
        tree.add_filter(self.translate_conditions(&select.filter)?);
        let mut block =
            Block { select, tree, first_slot, outputs: vec![None; select.outputs.len()] };
        if let Some(grouping) = &select.grouping {
            self.add_grouping(&mut block, grouping)?;
        }
        self.add_windows(&mut block)?;
        self.add_ordering(&mut block)?;
        self.add_locks(&mut block)?;
        self.compute_outputs(&mut block, |_, _| true)?;
        self.add_limit(&mut block)?;
        self.computed_values = outer_values;
        if let Some(SelectScope { indexes, bindings, .. }) =
            std::mem::replace(&mut self.select_scope, outer_scope)
            && !indexes.is_empty()
        {
            block.tree.add_operator(Operator::ResetCommonTables { indexes, bindings });
        }
        let columns = block.list_slots(0..column_count);
        Ok((block.tree, columns))
    }

    /// Computes the outputs that `is_needed` selects, unless they already have slots.
    fn compute_outputs(
        &mut self,
        block: &mut Block<'a>,
        is_needed: impl Fn(usize, &Expr) -> bool,
    ) -> SqlResult<()> {
        let pending = block
            .select
            .outputs
            .iter()
            .enumerate()
            .filter(|(index, _)| block.outputs[*index].is_none());
        let (indexes, outputs): (Vec<_>, Vec<_>) =
            pending.filter(|(index, output)| is_needed(*index, output)).unzip();
        if outputs.iter().any(|output| self.has_pending_set_call(output)) {
            self.add_set_calls(&mut block.tree, &block.select.outputs)?;
        }
        let slots = self.project_expressions(&mut block.tree, block.first_slot, outputs)?;
        indexes.into_iter().zip(slots).for_each(|(index, slot)| block.outputs[index] = Some(slot));
        Ok(())
    }

    fn has_pending_set_call(&self, expression: &Expr) -> bool {
        !self.is_computed(expression)
            && (expression.is_set_call()
                || expression
                    .get_operands()
                    .into_iter()
                    .any(|operand| self.has_pending_set_call(operand)))
    }

    /// Calls at the same depth of nesting run side by side.
    pub(super) fn add_set_calls(
        &mut self,
        tree: &mut Logical,
        expressions: &'a [Expr],
    ) -> SqlResult<()> {
        let mut levels = Vec::new();
        for expression in expressions {
            self.collect_set_calls(expression, &mut levels);
        }
        for level in levels {
            let mut calls = Vec::new();
            for node in level {
                let ExprKind::Call { callee, arguments } = &node.kind else { continue };
                let columns = self.create_slots(callee.result_types.iter().copied());
                self.record_value(node, columns[0]);
                calls.push(SetCall {
                    callee: Arc::clone(callee),
                    arguments: self.translate_list(arguments)?,
                    columns,
                });
            }
            tree.add_operator(Operator::ProjectSet(calls));
        }
        Ok(())
    }

    /// Returns the number of levels that `expression` needs.
    fn collect_set_calls(&self, expression: &'a Expr, levels: &mut Vec<Vec<&'a Expr>>) -> usize {
        if self.is_computed(expression) {
            return 0;
        }
        let operands = expression.get_operands().into_iter();
        let level =
            operands.map(|operand| self.collect_set_calls(operand, levels)).max().unwrap_or(0);
        if !expression.is_set_call() {
            return level;
        }
        levels.resize(levels.len().max(level + 1), Vec::new());
        levels[level].push(expression);
        level + 1
    }

    /// Adds `ORDER BY` and `DISTINCT`.
    fn add_ordering(&mut self, block: &mut Block<'a>) -> SqlResult<()> {
        let Select { order_by, distinct, outputs, .. } = block.select;
        if order_by.is_empty() && distinct.is_none() {
            return Ok(());
        }
        let is_distinct_key = |index| distinct.as_ref().is_some_and(|keys| keys.contains(&index));
        let is_key =
            |index| order_by.iter().any(|key| key.output_index == index) || is_distinct_key(index);
        let has_effects =
            |output: &Expr| output.is_volatile() || output.contains(&Expr::is_set_call);
        // PostgreSQL postpones the outputs with effects, and beside those or a limit also the expensive ones.
        // It computes the others before the sort, which can show only if they call a stable function.
        let postpones_expensive_outputs =
            block.select.limit.is_some() || outputs.iter().any(has_effects);
        let catalog = self.planner.request.catalog;
        let is_expensive = |output: &Expr| {
            output.has_subquery()
                || output.has_callee(&|callee| {
                    let function = callee.find_user_function(catalog);
                    function.is_some_and(|function| {
                        bind_function_expression(&function, catalog).is_none()
                    })
                })
        };
        let is_early = |output: &Expr| {
            output.get_volatility() == Volatility::Stable
                && !has_effects(output)
                && !(postpones_expensive_outputs && is_expensive(output))
        };
        // Only `ORDER BY` postpones them, and the sort of a bare `DISTINCT ON` does not.
        self.compute_outputs(block, |index, output| {
            is_key(index) || is_early(output) || (order_by.is_empty() && has_effects(output))
        })?;
        for key_index in
            (0..outputs.len()).filter(|&index| is_key(index) && outputs[index].is_volatile())
        {
            for index in (0..outputs.len()).filter(|&index| outputs[index] == outputs[key_index]) {
                block.outputs[index] = block.outputs[index].or(block.outputs[key_index]);
            }
        }
        let sort_slots = block.list_slots(order_by.iter().map(|key| key.output_index));
        let mut sort_keys = Vec::from_iter(order_by.iter().zip(&sort_slots).map(|(key, &slot)| {
            SortKey { slot, is_descending: key.is_descending, is_nulls_first: key.is_nulls_first }
        }));
        let keys = block.list_slots(distinct.iter().flatten().copied());
        if distinct.is_some() && !(0..outputs.len()).all(is_distinct_key) {
            sort_keys.extend(
                keys.iter()
                    .filter(|slot| !sort_slots.contains(slot))
                    .copied()
                    .map(SortKey::from_slot),
            );
            block.tree.add_operator(Operator::Sort(sort_keys));

            block.tree.add_operator(Operator::Distinct { keys, is_sorted: true });
            return Ok(());
        }
        if distinct.is_some() {
            block.tree.add_operator(Operator::Distinct { keys, is_sorted: false });
        }
        if !sort_keys.is_empty() {
            block.tree.add_operator(Operator::Sort(sort_keys));
        }
        Ok(())
    }

    fn add_locks(&mut self, block: &mut Block<'a>) -> SqlResult<()> {
        let locks = &block.select.locks;
        if locks.is_empty() {
            return Ok(());
        }
        let row_ids = self.project_expressions(
            &mut block.tree,
            block.first_slot,
            locks.iter().map(|lock| &lock.rowid),
        )?;
        let locks = Vec::from_iter(locks.iter().zip(row_ids).map(|(lock, row_id)| {
            let columns = self
                .sources
                .get(&lock.source)
                .into_iter()
                .flat_map(|source| source.columns.iter().copied());
            let tree::RowLock { table_id, strength, wait_policy, .. } = *lock;
            RowLock {
                table_id,
                row_id,
                strength,
                wait_policy,
                columns: columns.enumerate().collect(),
            }
        }));
        let recheck = self.translate_lock_recheck(block)?;
        block.tree.add_operator(Operator::LockRows { locks, recheck });
        Ok(())
    }

    fn add_limit(&mut self, block: &mut Block<'a>) -> SqlResult<()> {
        let Select { limit, offset, order_by, has_ties, .. } = block.select;
        if limit.is_some() || offset.is_some() {
            let tie_keys =
                block.list_slots(order_by.iter().filter(|_| *has_ties).map(|key| key.output_index));
            let (limit, offset) =
                (self.translate_optional(limit)?, self.translate_optional(offset)?);
            block.tree.add_operator(Operator::Limit {
                limit,
                offset,
                ties: Ties { keys: tie_keys, counts_groups: false },
            });
        }
        Ok(())
    }
}
