//! Rewrites that need no costs. Each module is one rule.

mod convert_anti_joins;
mod convert_keyset_conditions;
mod decorrelate_subqueries;
mod derive_equalities;
mod derive_restrictions;
mod detect_increments;
mod flatten_joins;
mod fold_constants;
mod inline_projections;
mod limit_window_rows;
mod postpone_outputs;
mod prune_columns;
mod pull_up_correlation;
mod pull_up_projections;
mod push_down_filters;
mod reduce_outer_joins;
mod simplify_conditions;
mod specialize_parameters;

use celldb_sql_types::{SqlResult, count_steps};

pub(crate) use detect_increments::detect_increment;
pub(crate) use fold_constants::fold_scalar;
pub(crate) use push_down_filters::push_down_all_filters;
pub(crate) use simplify_conditions::simplify_condition;

use crate::logical::{Logical, Operator};
use crate::plan::{Conditions, Projection, Scalar};
use crate::planner::Planner;
use crate::scalar_analysis::{MAX_COPIED_NODE_COUNT, Substitution};
use crate::verification::verify_order_is_kept;

/// Rewrites a tree whose results are already in `planner.used_slots`.
pub(crate) fn rewrite_tree(tree: &mut Logical, planner: &mut Planner) -> SqlResult<()> {
    simplify_expressions(tree, planner)?;
    verify_order_is_kept(tree, |tree| rewrite_operators(tree, planner))
}

fn rewrite_operators(tree: &mut Logical, planner: &mut Planner) -> SqlResult<()> {
    if planner.request.options.enable_decorrelation {
        decorrelate_subqueries::decorrelate_subqueries(tree, planner)?;
    }
    if planner.request.options.enable_rewrites {
        // Conditions and outer joins decide which joins can merge, and merged joins give more conditions.
        if tree
            .contains(|operator| matches!(operator, Operator::Join { .. } | Operator::FullJoin(_)))
        {
            push_down_all_filters(tree)?;
            apply_bottom_up(tree, &|node| {
                pull_up_projections::pull_up_projections(node);
                let join = if let Operator::Project(_) = node.operator {
                    &mut node.inputs[0]
                } else {
                    node
                };
                flatten_joins::flatten_joins(join);
                pull_up_correlation::pull_up_correlation(join);
            })?;
        }
        apply_top_down(tree, &|node| {
            inline_projections::inline_projections(node);
            push_down_filters::push_down_filter(node);
            limit_window_rows::limit_window_rows(node, planner);
            reduce_outer_joins::reduce_outer_joins(node);
            derive_equalities::derive_equalities(node);
            derive_restrictions::derive_restrictions(node);
            derive_restrictions::restrict_full_join(node);
            push_down_filters::distribute_join_conditions(node);
        })?;
        apply_top_down(tree, &postpone_outputs::postpone_outputs)?;
    } else if !planner.protected_row_ids.is_empty() {
        // This rule is what takes each policy to its scan.
        push_down_all_filters(tree)?;
    }
    let mut used_slots = std::mem::take(&mut planner.used_slots);
    prune_columns::prune_columns(tree, &mut used_slots, planner);
    planner.used_slots = used_slots;
    count_steps(1)
}

fn simplify_expressions(tree: &mut Logical, planner: &Planner) -> SqlResult<()> {
    if planner.request.options.enable_rewrites {
        specialize_parameters::specialize_sort_keys(tree, planner)?;
    }
    match &mut tree.operator {
        Operator::Filter(conditions) | Operator::FullJoin(conditions) => {
            simplify_filter(conditions, planner)?
        }
        Operator::Join { members, conditions } => {
            for conditions in
                members.iter_mut().map(|member| &mut member.conditions).chain([conditions])
            {
                simplify_filter(conditions, planner)?;
            }
        }
        operator => {
            let mut result = Ok(());
            operator.visit_scalars_mut(&mut |scalar| {
                if result.is_ok() {
                    result = fold_scalar(scalar, planner);
                }
            });
            result?;
        }
    }
    tree.inputs.iter_mut().try_for_each(|input| simplify_expressions(input, planner))
}

fn simplify_filter(conditions: &mut Conditions, planner: &Planner) -> SqlResult<()> {
    let mut filter = Scalar::from_conjuncts(std::mem::take(conditions));
    fold_scalar(&mut filter, planner)?;
    let mut terms = Vec::new();
    filter.append_conjuncts(&mut terms);
    for mut term in terms {
        if planner.request.options.enable_rewrites {
            specialize_parameters::specialize_parameters(&mut term, planner)?;
            convert_keyset_conditions::convert_keyset_condition(&mut term, planner);
        }
        simplify_condition(term).append_conjuncts(conditions);
    }
    Ok(())
}

fn apply_top_down(tree: &mut Logical, rule: &dyn Fn(&mut Logical)) -> SqlResult<()> {
    count_steps(1)?;
    rule(tree);
    tree.inputs.iter_mut().try_for_each(|input| apply_top_down(input, rule))
}

fn apply_bottom_up(tree: &mut Logical, rule: &dyn Fn(&mut Logical)) -> SqlResult<()> {
    tree.inputs.iter_mut().try_for_each(|input| apply_bottom_up(input, rule))?;
    rule(tree);
    count_steps(1)
}

fn create_substitution(projection: &Projection) -> Substitution {
    projection.iter().cloned().collect()
}

/// Returns whether `substitution` repeats no side effect in `scalar`, and keeps it small.
fn can_substitute(scalar: &Scalar, substitution: &Substitution) -> bool {
    let (mut added_node_count, mut is_volatile) = (0, false);
    scalar.visit_slots(&mut |slot| {
        if let Some(value) = substitution.get(&slot)
            && added_node_count <= MAX_COPIED_NODE_COUNT
        {
            added_node_count += value.count_nodes() - 1;
            is_volatile |= value.is_volatile();
        }
    });
    !is_volatile
        && (added_node_count == 0
            || scalar.count_nodes() + added_node_count <= MAX_COPIED_NODE_COUNT)
}
