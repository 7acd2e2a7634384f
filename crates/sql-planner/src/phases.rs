//! Runs the rewrites and the optimizer over a statement and all the trees that it refers to.

use celldb_sql_types::SqlResult;

use crate::assumptions::MAX_SMALL_ROW_COUNT;
use crate::estimate::{Measure, Probe};
use crate::logical::{Logical, Operator, StoredQuery, Subquery};
use crate::optimize::Goal;
use crate::plan::{
    CommonTable, KeyValues, NodeKind, PlanNode, RowSource, Scalar, ScalarKind, Slot, Subplan,
    SubplanKind, TableScan,
};
use crate::planner::{Planner, check_height};
use crate::rewrite::{fold_scalar, rewrite_tree};

/// A statement with more scans is planned with statistics at once.
const MAX_LOOKUP_COUNT: usize = 6;

/// A rewritten tree that other trees refer to by `index`.
enum Dependency {
    Subquery { index: usize, subquery: Subquery },
    CommonTable { index: usize, query: StoredQuery },
}

/// The trees that a statement needs. Each follows those that it refers to.
pub(crate) struct Dependencies {
    trees: Vec<Dependency>,
    subquery_heights: Vec<usize>,
    table_heights: Vec<usize>,
}

impl Dependencies {
    pub fn new(planner: &Planner) -> Self {
        let (subquery_heights, table_heights) =
            (vec![0; planner.subqueries.len()], vec![0; planner.stored_queries.len()]);
        Self { trees: Vec::new(), subquery_heights, table_heights }
    }

    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    /// Rewrites `tree` and what it refers to. Returns its height with theirs.
    pub fn rewrite_tree(
        &mut self,
        tree: &mut Logical,
        columns: &[Slot],
        planner: &mut Planner,
    ) -> SqlResult<usize> {
        planner.used_slots.extend(columns);
        rewrite_tree(tree, planner)?;
        let (mut subquery_indexes, mut table_indexes) = (Vec::new(), Vec::new());
        tree.visit_scalars(&mut |scalar| collect_subplans(scalar, &mut subquery_indexes));
        tree.visit_operators(&mut |operator| {
            if let Operator::CommonTableScan { index, .. } = operator {
                table_indexes.push(*index);
            }
        });
        let mut height = self.rewrite_subqueries(subquery_indexes, planner)?;
        for index in table_indexes {
            height = height.max(self.rewrite_common_table(index, planner)?);
        }
        height += tree.measure_height();
        check_height(height)?;
        Ok(height)
    }

    /// Rewrites an expression that no operator has, and returns the height of its subqueries.
    pub fn rewrite_scalar(
        &mut self,
        scalar: &mut Scalar,
        planner: &mut Planner,
    ) -> SqlResult<usize> {
        fold_scalar(scalar, planner)?;
        let mut indexes = Vec::new();
        collect_subplans(scalar, &mut indexes);
        self.rewrite_subqueries(indexes, planner)
    }

    fn rewrite_subqueries(
        &mut self,
        indexes: Vec<usize>,
        planner: &mut Planner,
    ) -> SqlResult<usize> {
        for &index in &indexes {
            if let Some(mut subquery) = planner.subqueries[index].take() {
                let test_height = match &mut subquery.kind {
                    SubplanKind::Any { test } => self.rewrite_scalar(test, planner)?,
                    _ => 0,
                };
                let height =
                    self.rewrite_tree(&mut subquery.root, &list_columns(&subquery.kind), planner)?;
                self.subquery_heights[index] = height.max(test_height + 1);
                self.trees.push(Dependency::Subquery { index, subquery });
            }
        }
        Ok(indexes.iter().map(|&index| self.subquery_heights[index]).max().unwrap_or(0))
    }

    fn rewrite_common_table(&mut self, index: usize, planner: &mut Planner) -> SqlResult<usize> {
        if let Some(mut query) = planner.stored_queries[index].take() {
            if planner.is_ordered(&query.root) {
                planner.ordered_table_indexes.push(index);
            }
            self.table_heights[index] =
                self.rewrite_tree(&mut query.root, &query.columns, planner)?;
            self.trees.push(Dependency::CommonTable { index, query });
        }
        Ok(self.table_heights[index])
    }

    /// Adds the common tables that run even if nothing reads them.
    pub fn rewrite_modifications(&mut self, planner: &mut Planner) -> SqlResult<()> {
        for index in 0..planner.stored_queries.len() {
            if planner.stored_queries[index].as_ref().is_some_and(is_modification) {
                self.rewrite_common_table(index, planner)?;
            }
        }
        Ok(())
    }

    /// Optimizes the dependencies and then `tree`.
    ///
    /// Statistics cost page fetches, so they are used only if the plan for default estimates could be
    /// slow, and some table is not small. All databases with small tables thus share one plan.
    pub fn optimize(
        &self,
        tree: &Logical,
        columns: &[Slot],
        planner: &mut Planner,
    ) -> SqlResult<PlanNode> {
        let mut default_root = None;
        if planner.scans.len() <= MAX_LOOKUP_COUNT {
            let root = self.optimize_all(tree, columns, planner)?;
            if !planner.has_choices.get() || is_always_efficient(&root, planner) {
                return Ok(root);
            }
            default_root = Some(root);
        }
        let row_counts = planner
            .scans
            .iter()
            .filter_map(|scan| planner.run_probe(Probe::Table(scan.table_id, Measure::RowCount)));
        planner.uses_statistics = row_counts.fold(0.0, f64::max) > MAX_SMALL_ROW_COUNT;
        match default_root {
            Some(root) if !planner.uses_statistics => Ok(root),
            _ => self.optimize_all(tree, columns, planner),
        }
    }

    fn optimize_all(
        &self,
        tree: &Logical,
        columns: &[Slot],
        planner: &mut Planner,
    ) -> SqlResult<PlanNode> {
        planner.definitions.subplans = vec![None; self.subquery_heights.len()];
        planner.definitions.common_tables = vec![None; self.table_heights.len()];
        for dependency in &self.trees {
            match dependency {
                Dependency::Subquery { index, subquery } => {
                    planner.definitions.subplans[*index] =
                        Some(optimize_subquery(subquery, planner)?);
                }
                Dependency::CommonTable { index, query } => {
                    let node =
                        planner.optimize_tree(&query.root, &query.columns, &Goal::default())?;
                    let source = RowSource { node, columns: query.columns.clone() };
                    planner.definitions.common_tables[*index] = Some(CommonTable {
                        name: query.name.clone(),
                        source,
                        is_modification: is_modification(query),
                    });
                }
            }
        }
        planner.optimize_tree(tree, columns, &Goal::default())
    }
}

fn is_modification(query: &StoredQuery) -> bool {
    matches!(query.root.operator, Operator::Modify(_))
}

fn collect_subplans(scalar: &Scalar, indexes: &mut Vec<usize>) {
    scalar.visit_nodes(&mut |node| {
        if let ScalarKind::Subplan { index, .. } = node.kind {
            indexes.push(index);
        }
    });
}

/// Returns the slots that the caller of a subplan reads.
fn list_columns(kind: &SubplanKind) -> Vec<Slot> {
    let mut columns = Vec::new();
    match kind {
        SubplanKind::Exists => {}
        SubplanKind::Value(slot) | SubplanKind::Array(slot) => columns.push(*slot),
        SubplanKind::Any { test } => test.visit_slots(&mut |slot| columns.push(slot)),
        SubplanKind::HashedIn { columns: slots, .. } => columns.extend(slots),
    }
    columns
}

fn optimize_subquery(subquery: &Subquery, planner: &Planner) -> SqlResult<Subplan> {
    let Subquery { parameters, kind, is_correlated, .. } = subquery;
    let goal = Goal {
        is_partial: *kind == SubplanKind::Exists,
        is_repeated: *is_correlated,
        ..Goal::default()
    };
    let root = planner.optimize_tree(&subquery.root, &list_columns(kind), &goal)?;
    let find_pair = |term: &Scalar| {
        let (operand, column) = term.as_equality()?;
        let pair = operand.as_slot().zip(column.as_slot());
        pair.filter(|(operand, column)| {
            parameters.contains(operand) && !parameters.contains(column)
        })
    };
    let kind = match kind {
        SubplanKind::Any { test }
            if !is_correlated
                && planner.request.options.enable_hash_join
                && let Some((operands, columns)) =
                    test.get_conjuncts().iter().map(find_pair).collect() =>
        {
            SubplanKind::HashedIn { operands, columns }
        }
        _ => kind.clone(),
    };
    Ok(Subplan {
        parameters: parameters.clone(),
        root,
        kind,
        is_correlated: *is_correlated,
        is_recheck: subquery.is_recheck,
    })
}

/// Returns whether no distribution of the rows has a much better plan: all scans are look-ups by unique
/// keys, or the only scan returns each row that it reads, straight to a limit.
fn is_always_efficient(root: &PlanNode, planner: &Planner) -> bool {
    let has_unique_ranges = |scan: &TableScan| {
        let table = planner.request.catalog.get_table(scan.table_id);
        let index = table
            .iter()
            .flat_map(|table| &table.indexes)
            .find(|index| Some(index.id) == scan.index_id);
        let prefix = &scan.ranges.prefix;
        index.map_or(prefix.len() == 1, |index| index.is_unique && prefix.len() == index.keys.len())
            && !prefix
                .iter()
                .any(|values| matches!(values, KeyValues::NotDistinct(_) | KeyValues::Each { .. }))
    };
    let mut other_scans = Vec::new();
    for root in planner.definitions.list_roots().chain([root]) {
        root.visit_nodes(&mut |node| match &node.kind {
            NodeKind::Scan(scan) if !has_unique_ranges(scan) => other_scans.push(scan),
            _ => {}
        });
    }
    let (mut node, mut has_limit) = (root, false);
    while let NodeKind::Limit { input, .. }
    | NodeKind::Project { input, .. }
    | NodeKind::LockRows { input, .. } = &node.kind
    {
        has_limit |= matches!(node.kind, NodeKind::Limit { limit: Some(_), .. });
        node = input;
    }
    match (&other_scans[..], &node.kind) {
        ([], _) => true,
        ([_], NodeKind::Scan(scan)) => {
            has_limit
                && !has_unique_ranges(scan)
                && scan.filter.is_empty()
                && scan.ranges.prefix.iter().all(KeyValues::is_single_value)
        }
        _ => false,
    }
}
