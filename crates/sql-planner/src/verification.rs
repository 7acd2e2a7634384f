//! Checks the guarantees that no rewrite and no access path may break. A violation is a bug of the
//! planner, and fails the statement with XX000 before it reads a row.

use celldb_sql_types::{SqlError, SqlResult};

use crate::logical::{Logical, Operator};
use crate::plan::{Definitions, NodeKind, PlanNode, Scalar, WriteAction};
use crate::scalar_analysis::SlotSet;

fn create_violation(description: &str) -> SqlError {
    SqlError::internal(format_args!("invalid plan: {description}"))
}

/// `protected_row_ids` has the row id of each scan to which policies apply.
pub(crate) fn verify_plan(
    root: Option<&PlanNode>,
    definitions: &Definitions,
    protected_row_ids: &SlotSet,
) -> SqlResult<()> {
    let mut pending_nodes = Vec::from_iter(definitions.list_roots().chain(root));
    while let Some(node) = pending_nodes.pop() {
        match &node.kind {
            // Constant folding removes the other conditions beside a false one.
            NodeKind::OneTimeFilter { conditions, .. }
                if conditions.iter().any(rejects_all_rows) =>
            {
                continue;
            }
            NodeKind::Scan(scan)
                if scan.row_id.is_some_and(|row_id| protected_row_ids.contains(&row_id))
                    && !scan.filter.first().is_some_and(Scalar::is_policy_filter) =>
            {
                return Err(create_violation("a scan does not test its row policies first"));
            }
            NodeKind::Modify(modification) => {
                if let WriteAction::Update { increment: Some(increment), .. } =
                    &modification.target.action
                    && increment.operands.iter().any(|(_, value)| value.is_volatile())
                {
                    return Err(create_violation("an increment has a volatile operand"));
                }
            }
            _ => {}
        }
        pending_nodes.extend(node.list_inputs());
    }
    Ok(())
}

fn rejects_all_rows(condition: &Scalar) -> bool {
    condition.is_bool(false) || condition.is_null()
}

/// Runs `rewrite`, and fails if that puts a join above a sort that had none. A join has no order.
pub(crate) fn verify_order_is_kept(
    tree: &mut Logical,
    rewrite: impl FnOnce(&mut Logical) -> SqlResult<()>,
) -> SqlResult<()> {
    let sort_count = count_sorts_above_joins(tree);
    rewrite(tree)?;
    if count_sorts_above_joins(tree) < sort_count {
        return Err(create_violation("a rewrite has discarded the order of a subquery"));
    }
    Ok(())
}

fn count_sorts_above_joins(tree: &Logical) -> usize {
    let nodes = std::iter::successors(Some(tree), |node| node.find_ordering_input());
    nodes.filter(|node| matches!(node.operator, Operator::Sort(_))).count()
}
