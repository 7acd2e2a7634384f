//! `LIMIT` and `OFFSET`.

use std::sync::Arc;

use celldb_sql_binder::routine::{Body, Builtin};
use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::{Goal, Path, PathSet};
use crate::logical::Logical;
use crate::plan::{Callee, Estimate, NodeKind, Scalar, ScalarKind, Ties};
use crate::planner::Planner;

/// PostgreSQL's assumption about a count that is unknown.
const DEFAULT_FRACTION: f64 = 0.1;

/// The sum of a limit and an offset, or null if that is no bound.
static FETCHED_COUNT: Builtin = Builtin {
    name: "fetched_count",
    volatility: Volatility::Immutable,
    is_strict: false,
    body: Body::Catalog(|_, terms, _, _| {
        let sum =
            terms[0].as_int().and_then(|limit| limit.checked_add(terms[1].as_int().unwrap_or(0)));
        Ok(sum.filter(|&sum| sum >= 0).map_or(Value::Null, Value::Int))
    }),
};

/// Returns the number of rows that a consumer with these [`Goal::limit_terms`] fetches.
pub(super) fn sum_limit_terms(terms: &[Scalar]) -> Option<Scalar> {
    let [_, _] = terms else { return terms.first().cloned() };
    let callee =
        Arc::new(Callee::from_builtin(&FETCHED_COUNT, vec![Type::Int8; 2], vec![Type::Int8]));
    Some(Scalar {
        kind: ScalarKind::Call { callee, arguments: terms.to_vec() },
        data_type: Type::Int8,
    })
}

impl Planner<'_> {
    pub(super) fn plan_limit(
        &self,
        input: &Logical,
        limit: &Option<Scalar>,
        offset: &Option<Scalar>,
        ties: &Ties,
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let mut input_goal = goal.translate_order(|key| Some(key.clone()));
        input_goal.is_partial |= limit.is_some();
        let is_repeatable = |term: &Scalar| {
            !term.is_volatile()
                && !term.may_read_tables()
                && !term.contains(&|node| matches!(node.kind, ScalarKind::Slot(_)))
        };
        if limit.is_some() && ties.keys.is_empty() && limit.iter().chain(offset).all(is_repeatable)
        {
            input_goal.limit_terms = limit.iter().chain(offset).cloned().collect();
        }
        let paths = self.plan_tree(input, &input_goal)?;

        let (_, fetched_count) = self.estimate_limit(paths.get_cheapest(), limit, offset);
        Ok(PathSet::from_path(self.add_limit(
            paths.select_path(fetched_count).clone(),
            limit,
            offset,
            ties,
        )))
    }

    /// Ends `path` after [`Goal::kept_count`] rows, if it has the whole order of `goal`.
    pub(crate) fn limit_sorted_path(&self, path: Path, goal: &Goal) -> Path {
        if goal.kept_count.is_none()
            || path.sorted_key_count < goal.order.len()
            || path.estimate.row_count <= 1.0
        {
            return path;
        }
        self.add_limit(path, &goal.kept_count, &None, &Ties::default())
    }

    /// Returns how many rows of `path` are skipped, and how many are fetched in all.
    fn estimate_limit(
        &self,
        path: &Path,
        limit: &Option<Scalar>,
        offset: &Option<Scalar>,
    ) -> (f64, f64) {
        let estimate_term =
            |term| self.observe_size(term).unwrap_or(path.estimate.row_count * DEFAULT_FRACTION);
        let skipped_count =
            offset.as_ref().map(estimate_term).filter(|count| count.is_finite()).unwrap_or(0.0);
        (
            skipped_count,
            skipped_count + limit.as_ref().map_or(f64::INFINITY, estimate_term).max(1.0),
        )
    }

    fn add_limit(
        &self,
        path: Path,
        limit: &Option<Scalar>,
        offset: &Option<Scalar>,
        ties: &Ties,
    ) -> Path {
        let (skipped_count, fetched_count) = self.estimate_limit(&path, limit, offset);
        let startup_cost = path.estimate.get_partial_cost(skipped_count);
        let run_cost = path.estimate.get_partial_cost(fetched_count) - startup_cost;
        let estimate = Estimate::new(
            fetched_count.min(path.estimate.row_count) - skipped_count,
            startup_cost,
            run_cost,
        );
        let (limit, offset, ties) = (limit.clone(), offset.clone(), ties.clone());
        path.add_operator(estimate, move |input| NodeKind::Limit {
            input,
            limit: limit.clone(),
            offset: offset.clone(),
            ties: ties.clone(),
        })
    }
}
