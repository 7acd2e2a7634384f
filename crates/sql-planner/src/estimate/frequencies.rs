//! Probes of how often the values of some columns occur.

use celldb_sql_catalog::{Index, Oid, Table};
use celldb_sql_types::Value;
use celldb_transaction::{KeyRange, Row};
use hashlink::LinkedHashMap;

use super::probe::MAX_MEASURED_RANGE_COUNT;
use crate::PlanRequest;
use crate::evaluate::Evaluator;
use crate::plan::Scalar;

/// A value that a sample has less often may be a rare one.
const MIN_FREQUENT_COUNT: usize = 3;
const MAX_FREQUENT_VALUE_COUNT: usize = 8;
/// Of the rows that have a frequent value, this many are tested.
const MAX_TESTED_ROW_COUNT: usize = 4;

/// Asks how many rows of another table join a table's rows, counting only its frequent keys.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct FrequentKeys {
    pub column_indexes: Vec<usize>,
    pub other_table_id: Oid,
    /// The index of the other table that finds a key's rows, and the values of its leading keys.
    /// Without one, the other table's sample is searched.
    pub lookup: Option<(Option<Oid>, Vec<Scalar>)>,
    /// The join's equalities and the other table's filter. In these and in `lookup`, the slots are
    /// the other table's columns, followed by the key.
    pub condition: Scalar,
}

impl FrequentKeys {
    /// Returns the average number of such matches for a row of `table`.
    pub fn count_matches(&self, table: &Table, request: &PlanRequest) -> Option<f64> {
        let (statistics, other_table) =
            (request.statistics, request.catalog.get_table(self.other_table_id).ok()?);
        let rows = statistics.sample_rows(table)?;
        let mut groups = Vec::from_iter(group_rows(&rows, &self.column_indexes));
        groups.retain(|(key, group)| {
            group.len() >= MIN_FREQUENT_COUNT && !key.iter().any(Value::is_null)
        });
        groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
        let mut match_count = 0.0;
        for (key, group) in groups.into_iter().take(MAX_FREQUENT_VALUE_COUNT) {
            let mut row = [vec![Value::Null; other_table.columns.len()], key].concat();
            let (candidates, total_count) = match &self.lookup {
                Some((index_id, prefix)) => {
                    let evaluator = Evaluator { row: &row, ..request.create_evaluator() };
                    let prefix = prefix
                        .iter()
                        .map(|value| evaluator.evaluate(value).ok())
                        .collect::<Option<Vec<_>>>()?;
                    let candidates = statistics.peek_rows(
                        other_table,
                        *index_id,
                        &prefix,
                        MAX_TESTED_ROW_COUNT,
                    )?;
                    let total_count = match candidates.len() {
                        MAX_TESTED_ROW_COUNT => statistics.estimate_range(
                            other_table,
                            *index_id,
                            KeyRange::from_prefix(&prefix),
                        )?,
                        count => count as f64,
                    };
                    (candidates.into(), total_count)
                }
                None => (
                    statistics.sample_rows(other_table)?,
                    statistics.estimate_row_count(other_table)?,
                ),
            };
            let mut passed_count = 0;
            for candidate in candidates.iter() {
                row[..candidate.len()].clone_from_slice(candidate);
                let truth = Evaluator { row: &row, ..request.create_evaluator() }
                    .evaluate_truth(&self.condition);
                passed_count += usize::from(truth.ok()? == Some(true));
            }
            match_count +=
                total_count * (group.len() * passed_count) as f64 / candidates.len().max(1) as f64;
        }
        Some(match_count / rows.len().max(1) as f64)
    }
}

fn project_row(row: &Row, column_indexes: &[usize]) -> Vec<Value> {
    column_indexes.iter().map(|&index| row[index].clone()).collect()
}

fn group_rows<'r>(
    rows: &'r [Row],
    column_indexes: &[usize],
) -> LinkedHashMap<Vec<Value>, Vec<&'r Row>> {
    let mut groups = LinkedHashMap::<_, Vec<_>>::new();
    rows.iter().for_each(|row| {
        groups.entry(project_row(row, column_indexes)).or_insert_with(Vec::new).push(row)
    });
    groups
}

/// A value that the sample repeats counts once. Each other one stands for as many unsampled values as
/// its frequency allows, which an index gives, or else Chao's estimator.
pub(super) fn count_distinct_values(
    table: &Table,
    column_indexes: &[usize],
    request: &PlanRequest,
) -> Option<f64> {
    let rows = request.statistics.sample_rows(table)?;
    let groups = group_rows(&rows, column_indexes);
    let list_rows = |frequency| {
        groups.values().filter(move |group| group.len() == frequency).map(|group| group[0])
    };
    let (single_count, double_count) = (list_rows(1).count(), list_rows(2).count());
    let rows_per_sample =
        (request.statistics.estimate_row_count(table)? / rows.len().max(1) as f64).max(1.0);
    let prefixes = table
        .indexes
        .iter()
        .filter_map(|index| Some((index, find_prefix(table, index, column_indexes, &rows)?)));
    let values_per_single = match prefixes.min_by_key(|(_, prefix)| prefix.len()) {
        _ if single_count == 0 => 1.0,
        Some((index, prefix)) => {
            let index_id = (!table.is_rowid_index(index)).then_some(index.id);
            let (mut sum, mut count) = (0.0, 0.0);
            for row in list_rows(1).step_by(single_count.div_ceil(MAX_MEASURED_RANGE_COUNT)) {
                let key = project_row(row, &prefix);
                let frequency = request.statistics.estimate_range(
                    table,
                    index_id,
                    KeyRange::from_prefix(&key),
                )?;
                sum += rows_per_sample / frequency.max(1.0);
                count += 1.0;
            }
            sum / count
        }
        None => single_count as f64 / (2.0 * double_count as f64),
    };
    let unsampled_count =
        single_count as f64 * (values_per_single.clamp(1.0, rows_per_sample) - 1.0);
    Some((groups.len() as f64 + unsampled_count).max(1.0))
}

/// Returns the leading columns of `index`, if they are `column_indexes` and nearly constant ones.
fn find_prefix(
    table: &Table,
    index: &Index,
    column_indexes: &[usize],
    rows: &[Row],
) -> Option<Vec<usize>> {
    let mut prefix = Vec::new();
    for key in index.keys.iter().filter(|_| index.is_ordered() && index.predicate.is_none()) {
        let column_index = table.get_column_index(key.get_column_id()?).ok()?;
        let is_dominated =
            || group_rows(rows, &[column_index]).values().any(|group| 2 * group.len() > rows.len());
        if !column_indexes.contains(&column_index) && !is_dominated() {
            return None;
        }
        prefix.push(column_index);
        if column_indexes.iter().all(|index| prefix.contains(index)) {
            return Some(prefix);
        }
    }
    None
}
