//! Candidate plans, and what their consumer prefers.

use std::rc::Rc;

use crate::estimate::cost;
use crate::plan::{Estimate, NodeKind, OrderedScalar, PlanNode, Scalar, SortKey};

/// A candidate plan, whose operators are built only if it is chosen.
#[derive(Clone)]
pub(crate) struct Path {
    pub estimate: Estimate,
    /// The rows are sorted by this many keys of [`Goal::order`].
    pub sorted_key_count: usize,
    /// There is certainly at most one row.
    pub is_single_row: bool,
    build_kind: Rc<dyn Fn() -> NodeKind>,
}

impl Path {
    pub fn new(estimate: Estimate, build_kind: impl Fn() -> NodeKind + 'static) -> Self {
        Self {
            estimate,
            sorted_key_count: 0,
            is_single_row: false,
            build_kind: Rc::new(build_kind),
        }
    }

    pub fn with_order(self, sorted_key_count: usize) -> Self {
        Self { sorted_key_count, ..self }
    }

    pub fn with_single_row(self, is_single_row: bool) -> Self {
        Self { is_single_row, ..self }
    }

    /// Corrects the estimate for `factor` times as many rows.
    pub fn scale_rows(self, factor: f64) -> Self {
        let estimate = self.estimate;
        // A look-up that starts with a sort or a filter delays its first row with the size.
        let seek_cost = estimate.startup_cost.min(cost::SEEK);
        let startup_cost = seek_cost + (estimate.startup_cost - seek_cost) * factor;
        Self {
            estimate: Estimate::new(
                estimate.row_count * factor,
                startup_cost,
                estimate.get_run_cost() * factor,
            ),
            ..self
        }
    }

    /// Adds an operator that keeps the order of the rows.
    pub fn add_operator(
        self,
        estimate: Estimate,
        build_kind: impl Fn(Box<PlanNode>) -> NodeKind + 'static,
    ) -> Self {
        let sorted_key_count = self.sorted_key_count;
        Self::new(estimate, move || build_kind(Box::new(self.build_node())))
            .with_order(sorted_key_count)
    }

    pub fn build_node(&self) -> PlanNode {
        PlanNode { kind: (self.build_kind)(), output: Vec::new(), estimate: self.estimate }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Goal {
    /// An order that would save the consumer work.
    pub order: Vec<OrderedScalar>,
    /// Rows with equal keys need only be adjacent. A path then has all the keys or none.
    pub is_grouping: bool,
    /// The consumer may stop early, so a low startup cost is an advantage.
    pub is_partial: bool,
    /// See [`NodeKind::Sort`].
    pub limit_terms: Vec<Scalar>,
    /// The consumer keeps only this many rows: the first in `order`.
    pub kept_count: Option<Scalar>,
    /// The plan is started many times, with different outer slots.
    pub is_repeated: bool,
}

impl Goal {
    /// Returns the goal for an input that is read to its end, in any order.
    pub fn for_whole_input(&self) -> Self {
        Self { is_repeated: self.is_repeated, ..Self::default() }
    }

    /// Returns the goal for an input that is read only as far as needed.
    pub fn for_streamed_input(&self, order: Vec<OrderedScalar>) -> Self {
        Self { order, is_partial: self.is_partial, ..self.for_whole_input() }
    }

    /// Returns the goal for an input whose order is kept. It has the leading keys that `translate` maps.
    pub fn translate_order(&self, translate: impl Fn(&Scalar) -> Option<Scalar>) -> Self {
        let translate_key =
            |key: &OrderedScalar| Some(OrderedScalar { value: translate(&key.value)?, ..*key });
        let order: Vec<_> = self.order.iter().map_while(translate_key).collect();
        let is_useless = self.is_grouping && order.len() < self.order.len();
        Self {
            is_grouping: self.is_grouping,
            ..self.for_streamed_input(if is_useless { Vec::new() } else { order })
        }
    }

    /// Like [`Goal::translate_order`], for an operator that passes on every row.
    pub fn translate_ranking(&self, translate: impl Fn(&Scalar) -> Option<Scalar>) -> Self {
        let goal = self.translate_order(translate);
        Self {
            kept_count: self.kept_count.clone().filter(|_| goal.order.len() == self.order.len()),
            ..goal
        }
    }

    /// Returns `order`, if all its keys are slots.
    pub fn list_sort_keys(&self) -> Option<Vec<SortKey>> {
        let convert = |&OrderedScalar { ref value, is_descending, is_nulls_first }| {
            Some(SortKey { slot: value.as_slot()?, is_descending, is_nulls_first })
        };
        self.order.iter().map(convert).collect()
    }

    /// Returns the [`Path::sorted_key_count`] of rows that have the order `actual`.
    pub fn count_sorted_keys(&self, actual: &[OrderedScalar]) -> usize {
        if !self.is_grouping {
            let mut actual = actual.iter().peekable();
            let is_sorted = |expected: &&OrderedScalar| {
                actual.next_if_eq(expected).is_some() || !expected.value.reads_slot(|_| true)
            };
            return self.order.iter().take_while(is_sorted).count();
        }
        let leading_keys = &actual[..self.order.len().min(actual.len())];
        let includes = |all: &[OrderedScalar], some: &[OrderedScalar]| {
            some.iter().all(|key| all.iter().any(|other| other.value == key.value))
        };
        if includes(leading_keys, &self.order) && includes(&self.order, leading_keys) {
            self.order.len()
        } else {
            0
        }
    }
}

/// The paths for one result, of which none is better than another in every respect.
#[derive(Clone, Default)]
pub(crate) struct PathSet(Vec<Path>);

impl PathSet {
    pub fn from_path(path: Path) -> Self {
        Self(vec![path])
    }

    /// Returns whether a path with these properties would be added. Of two similar paths the first stays.
    pub fn accepts(&self, estimate: Estimate, sorted_key_count: usize, goal: &Goal) -> bool {
        !self.0.iter().any(|path| {
            path.sorted_key_count >= sorted_key_count && is_as_cheap(path.estimate, estimate, goal)
        })
    }

    pub fn add(&mut self, new_path: Path, goal: &Goal) {
        if self.accepts(new_path.estimate, new_path.sorted_key_count, goal) {
            self.0.retain(|path| {
                path.sorted_key_count > new_path.sorted_key_count
                    || !is_as_cheap(new_path.estimate, path.estimate, goal)
            });
            self.0.push(new_path);
        }
    }

    /// Returns the paths that cost less than `max_cost`, if there are any.
    pub fn retain_cheaper(mut self, max_cost: f64) -> Option<Self> {
        self.0.retain(|path| path.estimate.total_cost < max_cost);
        (!self.0.is_empty()).then_some(self)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Path> {
        self.0.iter()
    }

    pub fn map(self, goal: &Goal, mut transform: impl FnMut(Path) -> Path) -> Self {
        let mut paths = Self::default();
        self.0.into_iter().for_each(|path| paths.add(transform(path), goal));
        paths
    }

    /// Returns the best path for a consumer that fetches at most `row_count` rows.
    pub fn select_path(&self, row_count: f64) -> &Path {
        let get_cost = |path: &Path| path.estimate.get_partial_cost(row_count);
        let best = self.0.iter().min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
        best.expect("every operator has at least one path")
    }

    pub fn get_cheapest(&self) -> &Path {
        self.select_path(f64::INFINITY)
    }
}

fn is_as_cheap(left: Estimate, right: Estimate, goal: &Goal) -> bool {
    const TOLERANCE: f64 = 1.001;
    left.total_cost <= right.total_cost * TOLERANCE
        && (!goal.is_partial
            || left.get_partial_cost(1.0) <= right.get_partial_cost(1.0) * TOLERANCE)
}
