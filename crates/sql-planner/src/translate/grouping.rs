//! `GROUP BY`, aggregate calls and `HAVING`.

use celldb_sql_binder::tree::{self, Expr, ExprKind, FromItem, SourceId};
use celldb_sql_types::{SqlResult, Type, Value};

use super::Translator;
use super::select::Block;
use crate::logical::{Grouping, Operator};
use crate::plan::{AggregateCall, GroupKey, GroupingSets, OrderedScalar, Scalar, ScalarKind};

/// What the expressions above a grouping read from it.
#[derive(Default)]
struct GroupUses<'a> {
    /// Each node that equals a key, with the index of that key.
    keys: Vec<(&'a Expr, usize)>,
    aggregates: Vec<(&'a Expr, &'a tree::Aggregate)>,
    grouping_calls: Vec<(&'a Expr, &'a [Expr])>,
    /// The columns in subqueries, and those that depend on a grouped primary key.
    columns: Vec<&'a Expr>,
}

impl<'a> GroupUses<'a> {
    fn collect_uses(&mut self, node: &'a Expr, keys: &[Expr], sources: &[SourceId]) {
        if let Some(index) = keys.iter().position(|key| key == node) {
            return self.keys.push((node, index));
        }
        let mut collect_column = |node: &'a Expr| {
            if node.as_column().is_some_and(|column| sources.contains(&column.source)) {
                self.columns.push(node);
            }
        };
        match &node.kind {
            ExprKind::Aggregate(aggregate) if aggregate.window.is_none() => {
                return self.aggregates.push((node, aggregate));
            }
            ExprKind::Grouping(operands) => return self.grouping_calls.push((node, operands)),
            _ => collect_column(node),
        }
        if let Some(query) = node.get_query() {
            query.visit(&mut collect_column);
        }
        node.get_operands()
            .into_iter()
            .for_each(|operand| self.collect_uses(operand, keys, sources));
    }
}

impl<'a> Translator<'a, '_> {
    pub(super) fn add_grouping(
        &mut self,
        block: &mut Block<'a>,
        grouping: &'a tree::Grouping,
    ) -> SqlResult<()> {
        let sources: Vec<_> = block
            .select
            .from
            .iter()
            .flat_map(FromItem::get_leaves)
            .filter_map(FromItem::get_id)
            .collect();
        let mut uses = GroupUses::default();
        for expression in block.select.outputs.iter().chain(&grouping.having) {
            uses.collect_uses(expression, &grouping.keys, &sources);
        }
        self.add_set_calls(&mut block.tree, &grouping.keys)?;
        let mut inputs =
            self.project_expressions(&mut block.tree, block.first_slot, &grouping.keys)?;
        let column_inputs = self.project_expressions(
            &mut block.tree,
            block.first_slot,
            uses.columns.iter().copied(),
        )?;
        let mut column_key_indexes = Vec::new();
        for (column, &slot) in uses.columns.iter().zip(&column_inputs) {
            // A cast that changes no value has the slot of its column, but a set can omit it alone.
            let is_same = |&index: &usize| {
                inputs[index] == slot
                    && (grouping.sets.len() == 1
                        || grouping
                            .keys
                            .get(index)
                            .is_none_or(|key| key.as_column() == column.as_column()))
            };
            let index = (0..inputs.len()).find(is_same).unwrap_or(inputs.len());
            inputs.extend((index == inputs.len()).then_some(slot));
            column_key_indexes.push(index);
        }
        // Without aggregates, a group is complete at its first row.
        let is_distinct =
            uses.aggregates.is_empty() && grouping.sets.len() == 1 && !inputs.is_empty();
        let mut create_output =
            |input| if is_distinct { input } else { self.planner.create_copy_slot(input) };
        let keys = Vec::from_iter(inputs.iter().enumerate().map(|(index, &input)| GroupKey {
            input,
            output: create_output(input),
            is_dependent: index >= grouping.keys.len() && grouping.sets.len() == 1,
        }));

        let mut calls: Vec<AggregateCall> = Vec::new();
        let mut shared_calls = Vec::new();
        for (node, aggregate) in uses.aggregates {
            let index = shared_calls
                .iter()
                .position(|shared| *shared == Some(aggregate))
                .unwrap_or(calls.len());
            if index == calls.len() {
                shared_calls.push((!node.is_volatile()).then_some(aggregate));
                calls.push(self.translate_aggregate(aggregate, node.data_type)?);
            }
            celldb_sql_types::count_steps(index)?;
            self.record_value(node, calls[index].output);
        }

        uses.keys.into_iter().for_each(|(node, index)| self.record_value(node, keys[index].output));
        for (column, index) in
            uses.columns.iter().filter_map(|node| node.as_column()).zip(column_key_indexes)
        {
            *self.get_column_slot(column)? = keys[index].output;
        }
        let grouping_sets = (grouping.sets.len() > 1).then(|| GroupingSets {
            sets: grouping
                .sets
                .iter()
                .map(|set| set.iter().copied().chain(grouping.keys.len()..keys.len()).collect())
                .collect(),
            set_index: self.planner.create_slot(Type::Int8),
        });
        let mut masks = Vec::new();
        for (node, operands) in uses.grouping_calls {
            let slot = self.planner.create_slot(node.data_type);
            masks.push((
                slot,
                create_grouping_mask(operands, &grouping.keys, grouping_sets.as_ref()),
            ));
            self.record_value(node, slot);
        }
        block.tree.add_operator(if is_distinct {
            Operator::Distinct { keys: inputs, is_sorted: false }
        } else {
            Operator::Aggregate(Grouping { keys, grouping_sets, calls })
        });
        block.tree.add_projection(masks);
        block.tree.add_filter(self.translate_conditions(&grouping.having)?);
        Ok(())
    }

    fn translate_aggregate(
        &mut self,
        aggregate: &'a tree::Aggregate,
        data_type: Type,
    ) -> SqlResult<AggregateCall> {
        let arguments = self.translate_list(&aggregate.arguments)?;
        let mut order_by = Vec::new();
        for tree::SortKey { expr, is_descending, is_nulls_first } in &aggregate.order_by {
            let value = match aggregate.arguments.iter().position(|argument| argument == expr) {
                Some(index) => arguments[index].clone(),
                None => self.translate_expression(expr)?,
            };
            order_by.push(OrderedScalar {
                value,
                is_descending: *is_descending,
                is_nulls_first: *is_nulls_first,
            });
        }
        Ok(AggregateCall {
            callee: aggregate.callee.clone(),
            arguments,
            filter: self.translate_optional(&aggregate.filter)?,
            is_distinct: aggregate.is_distinct,
            order_by,
            is_ordered_set: aggregate.is_ordered_set,
            output: self.planner.create_slot(data_type),
        })
    }
}

/// Returns the value of `GROUPING(operands)`, which has a bit for each operand that the set lacks.
fn create_grouping_mask(
    operands: &[Expr],
    keys: &[Expr],
    grouping_sets: Option<&GroupingSets>,
) -> Scalar {
    let create_mask = |mask| Scalar::from_constant(Value::Int(mask), Type::Int4);
    let Some(GroupingSets { sets, set_index }) = grouping_sets else { return create_mask(0) };
    let branches = sets.iter().enumerate().map(|(index, set)| {
        let is_missing =
            |operand: &Expr| set.iter().all(|&key_index| keys.get(key_index) != Some(operand));
        let mask =
            operands.iter().fold(0, |mask, operand| mask << 1 | i64::from(is_missing(operand)));
        (Scalar::from_integer(index as i64), create_mask(mask))
    });
    let operand = Some(Box::new(Scalar::from_slot(*set_index, Type::Int8)));
    let kind = ScalarKind::Case {
        operand,
        branches: branches.collect(),
        otherwise: Box::new(create_mask(0)),
    };
    Scalar { kind, data_type: Type::Int4 }
}
