//! Window function calls.

use celldb_sql_binder::tree::{self, Expr, ExprKind};
use celldb_sql_types::SqlResult;

use super::Translator;
use super::select::Block;
use crate::logical::Operator;
use crate::plan::{
    Frame, FrameBound, FrameExclusion, FrameOffset, FrameUnit, Slot, SortKey, WindowCall,
};
use crate::planner::check_height;

struct WindowUse<'a> {
    node: &'a Expr,
    call: &'a tree::Aggregate,
    window: &'a tree::Window,
}

/// The calls that need the same order. A key is an index into the distinct key expressions.
struct WindowGroup<'a> {
    /// The index, `is_descending` and `is_nulls_first` of each key.
    keys: Vec<(usize, bool, bool)>,
    partition_key_count: usize,
    uses: Vec<WindowUse<'a>>,
}

impl<'a> Translator<'a, '_> {
    pub(super) fn add_windows(&mut self, block: &mut Block<'a>) -> SqlResult<()> {
        let mut uses = Vec::new();
        block.select.outputs.iter().for_each(|output| collect_window_uses(output, &mut uses));
        if uses.is_empty() {
            return Ok(());
        }
        let (expressions, groups) = group_window_uses(uses)?;
        let slots = self.project_expressions(&mut block.tree, block.first_slot, expressions)?;
        for WindowGroup { keys, partition_key_count, uses } in groups {
            let (partition_keys, order_keys) = keys.split_at(partition_key_count);
            let partition_keys: Vec<Slot> =
                partition_keys.iter().map(|&(index, ..)| slots[index]).collect();
            let create_key = |&(index, is_descending, is_nulls_first): &(usize, _, _)| SortKey {
                slot: slots[index],
                is_descending,
                is_nulls_first,
            };
            let order_keys = order_keys.iter().map(create_key).collect();
            let calls = uses
                .iter()
                .map(|window_use| self.translate_window_call(window_use))
                .collect::<SqlResult<_>>()?;
            block.tree.add_operator(Operator::Window { partition_keys, order_keys, calls });
        }
        Ok(())
    }

    fn translate_window_call(
        &mut self,
        &WindowUse { node, call, window }: &WindowUse<'a>,
    ) -> SqlResult<WindowCall> {
        let frame = match &window.frame {
            Some(tree::Frame { unit, start, end, exclusion }) => Frame {
                unit: *unit,
                start: self.translate_bound(start)?,
                end: self.translate_bound(end)?,
                exclusion: *exclusion,
            },
            None => Frame {
                unit: FrameUnit::Range,
                start: FrameBound::UnboundedPreceding,
                end: FrameBound::CurrentRow,
                exclusion: FrameExclusion::NoOthers,
            },
        };
        let (arguments, filter) =
            (self.translate_list(&call.arguments)?, self.translate_optional(&call.filter)?);
        let output = self.planner.create_slot(node.data_type);
        self.record_value(node, output);
        Ok(WindowCall { callee: call.callee.clone(), arguments, filter, frame, output })
    }

    fn translate_bound(&mut self, bound: &'a tree::FrameBound) -> SqlResult<FrameBound> {
        let mut translate_offset = |offset: &'a tree::FrameOffset| -> SqlResult<FrameOffset> {
            Ok(FrameOffset {
                distance: self.translate_expression(&offset.value)?,
                boundary: self.translate_optional(&offset.boundary_key)?,
            })
        };
        Ok(match bound {
            tree::FrameBound::UnboundedPreceding => FrameBound::UnboundedPreceding,
            tree::FrameBound::Preceding(offset) => FrameBound::Preceding(translate_offset(offset)?),
            tree::FrameBound::CurrentRow => FrameBound::CurrentRow,
            tree::FrameBound::Following(offset) => FrameBound::Following(translate_offset(offset)?),
            tree::FrameBound::UnboundedFollowing => FrameBound::UnboundedFollowing,
        })
    }
}

fn collect_window_uses<'a>(node: &'a Expr, uses: &mut Vec<WindowUse<'a>>) {
    match &node.kind {
        ExprKind::Aggregate(call) => {
            uses.extend(call.window.as_ref().map(|window| WindowUse { node, call, window }))
        }
        _ => node.get_operands().into_iter().for_each(|operand| collect_window_uses(operand, uses)),
    }
}

/// Returns the distinct key expressions, and the groups in the order of their evaluation. As in
/// PostgreSQL, an order precedes its prefixes, which then need no sort.
fn group_window_uses(uses: Vec<WindowUse<'_>>) -> SqlResult<(Vec<&Expr>, Vec<WindowGroup<'_>>)> {
    let (mut expressions, mut groups) = (Vec::new(), Vec::<WindowGroup>::new());
    for window_use in uses {
        let tree::Window { partition_by, order_by, .. } = window_use.window;
        let order_keys =
            order_by.iter().map(|key| (&key.expr, key.is_descending, key.is_nulls_first));
        let keys = partition_by.iter().map(|key| (key, false, false)).chain(order_keys);
        let keys = Vec::from_iter(keys.map(|(key, is_descending, is_nulls_first)| {
            let index = expressions.iter().position(|&other| other == key).unwrap_or_else(|| {
                expressions.push(key);
                expressions.len() - 1
            });
            (index, is_descending, is_nulls_first)
        }));
        let partition_key_count = partition_by.len();
        match groups
            .iter_mut()
            .find(|group| group.keys == keys && group.partition_key_count == partition_key_count)
        {
            Some(group) => group.uses.push(window_use),
            None => groups.push(WindowGroup { keys, partition_key_count, uses: vec![window_use] }),
        }
        check_height(groups.len())?;
        celldb_sql_types::count_steps(expressions.len() + groups.len())?;
    }
    groups.sort_by(|left, right| right.keys.cmp(&left.keys));
    Ok((expressions, groups))
}
