//! The statistics of a partitioned table, from some of its leaves.

use celldb_sql_catalog::{Catalog, Oid, Table};
use celldb_sql_planner::{SAMPLE_ROW_COUNT, Statistics};
use celldb_sql_types::Value;
use celldb_transaction::{KeyRange, Row};

/// Each estimate of each execution descends a tree of this many leaves.
const MAX_SAMPLED_LEAF_COUNT: usize = 12;

pub(super) struct PartitionSample {
    pub table_id: Oid,
    leaf_ids: Vec<Oid>,
    /// The number of leaves for which each of `leaf_ids` stands.
    weight: f64,
}

impl PartitionSample {
    pub fn new(table: &Table, catalog: &Catalog) -> Self {
        let leaves = catalog.list_leaves(table.id);
        let count = leaves.len().min(MAX_SAMPLED_LEAF_COUNT);
        Self {
            table_id: table.id,
            leaf_ids: (0..count).map(|index| leaves[index * leaves.len() / count].id).collect(),
            weight: leaves.len() as f64 / count.max(1) as f64,
        }
    }

    pub fn estimate_range(
        &self,
        statistics: &dyn Statistics,
        catalog: &Catalog,
        index_id: Option<Oid>,
        range: KeyRange<&[Value]>,
    ) -> Option<f64> {
        let estimate_leaf = |&leaf_id: &Oid| {
            let leaf = catalog.get_table(leaf_id).ok()?;
            let index_id = match index_id {
                Some(id) => Some(catalog.find_inherited_index(leaf, id)?),
                None => None,
            };
            statistics.estimate_range(leaf, index_id, range)
        };
        Some(self.leaf_ids.iter().map(estimate_leaf).sum::<Option<f64>>()? * self.weight)
    }

    /// Takes rows from each leaf in proportion to its size.
    pub fn sample_rows(
        &self,
        statistics: &dyn Statistics,
        catalog: &Catalog,
        sample_leaf: impl Fn(&Table, usize) -> Option<Vec<Row>>,
    ) -> Option<Vec<Row>> {
        let total_count =
            self.estimate_range(statistics, catalog, None, KeyRange::ALL)? / self.weight;
        let mut rows = Vec::new();
        for &leaf_id in &self.leaf_ids {
            let leaf = catalog.get_table(leaf_id).ok()?;
            let share = statistics.estimate_row_count(leaf)? / total_count.max(1.0);
            let row_count = (share * SAMPLE_ROW_COUNT as f64).round() as usize;
            if row_count > 0 {
                rows.extend(sample_leaf(leaf, row_count)?);
            }
        }
        Some(rows)
    }
}
