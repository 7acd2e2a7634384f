//! Questions to [`Statistics`](crate::Statistics). A cached plan keeps them with their answers, and
//! serves every database and all parameter values that give similar answers.

use std::ops::Bound;

use celldb_sql_catalog::{Oid, Table};
use celldb_sql_types::{Value, compare_values};
use celldb_transaction::KeyRange;

use super::frequencies::{FrequentKeys, count_distinct_values};
use crate::PlanRequest;
use crate::evaluate::{EvaluationError, Evaluator};
use crate::plan::{KeyBound, KeyRanges, KeyValues, NullEntries, Scalar, ScalarKind};

/// Of a list of ranges or of values, this many are measured.
pub(super) const MAX_MEASURED_RANGE_COUNT: usize = 6;

/// A parameter is copied for each row of a sample.
const MAX_TESTED_PARAMETER_BYTES: usize = 8192;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Probe {
    Table(Oid, Measure),
    /// The value of an integer such as a limit, for which null is infinite, or the length of an array.
    Size(Scalar),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Measure {
    RowCount,
    /// `is_descending` is the direction of the range key.
    EntryCount {
        index_id: Option<Oid>,
        ranges: KeyRanges,
        is_descending: bool,
    },
    /// The fraction of the sample that passes a condition, in which a column's index is its slot.
    Selectivity(Scalar),
    DistinctCount {
        column_indexes: Vec<usize>,
    },
    FrequentMatches(Box<FrequentKeys>),
    /// The fraction of the sampled rows in which a column is higher than in the previous one.
    Clustering {
        column_index: usize,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Observation {
    pub probe: Probe,
    pub answer: Option<f64>,
}

impl Probe {
    pub fn run(&self, request: &PlanRequest) -> Option<f64> {
        let (table, measure) = match self {
            Self::Table(id, measure) => (request.catalog.get_table(*id).ok()?, measure),
            Self::Size(scalar) => return measure_size(scalar, request),
        };
        match measure {
            Measure::RowCount => request.statistics.estimate_row_count(table),
            Measure::EntryCount { index_id, ranges, is_descending } => {
                count_entries(table, *index_id, ranges, *is_descending, request)
            }
            Measure::Selectivity(condition) => measure_selectivity(table, condition, request),
            Measure::DistinctCount { column_indexes } => {
                count_distinct_values(table, column_indexes, request)
            }

            Measure::FrequentMatches(keys) => keys.count_matches(table, request),
            Measure::Clustering { column_index } => {
                measure_clustering(table, *column_index, request)
            }
        }
    }
}

fn measure_size(scalar: &Scalar, request: &PlanRequest) -> Option<f64> {
    let value = match scalar.kind {
        ScalarKind::Parameter(index) => request.parameters.get(index)?,
        _ => &request.create_evaluator().evaluate(scalar).ok()?,
    };
    match value {
        &Value::Int(count) => Some(count.max(0) as f64),
        Value::Array(elements) => Some(elements.len() as f64),
        Value::Null if scalar.data_type.is_integer() => Some(f64::INFINITY),
        _ => None,
    }
}

fn count_entries(
    table: &Table,
    index_id: Option<Oid>,
    ranges: &KeyRanges,
    is_descending: bool,
    request: &PlanRequest,
) -> Option<f64> {
    let evaluator = request.create_evaluator();
    let lists = ranges
        .prefix
        .iter()
        .map(|values| list_key_values(values, &evaluator))
        .collect::<Option<Vec<_>>>()?;
    let evaluate_bound = |bound: &Option<KeyBound>| -> Option<Option<(Vec<Value>, bool)>> {
        let Some(bound) = bound else { return Some(None) };
        let values: Vec<_> = bound
            .values
            .iter()
            .map(|value| evaluator.evaluate(value).ok())
            .collect::<Option<_>>()?;
        Some((!values[0].is_null()).then_some((values, bound.is_inclusive)))
    };
    let above_null = (ranges.nulls == NullEntries::Excluded).then(|| (vec![Value::Null], false));
    let (lower, upper) =
        (evaluate_bound(&ranges.lower)?.or(above_null), evaluate_bound(&ranges.upper)?);
    let (start, end) = if is_descending { (upper, lower) } else { (lower, upper) };
    let range_count: f64 = lists.iter().map(|list| list.len() as f64).product();
    let measured_count = (range_count as usize).min(MAX_MEASURED_RANGE_COUNT);
    let mut entry_count = 0.0;
    for number in 0..measured_count {
        let prefix: Vec<_> =
            lists.iter().map(|list| list[number * list.len() / measured_count].clone()).collect();
        let [start, end] = [&start, &end].map(|bound| match bound {
            Some((values, true)) => Bound::Included([&prefix[..], values].concat()),
            Some((values, false)) => Bound::Excluded([&prefix[..], values].concat()),
            None if prefix.is_empty() => Bound::Unbounded,
            None => Bound::Included(prefix.clone()),
        });
        let range = KeyRange {
            start: start.as_ref().map(Vec::as_slice),
            end: end.as_ref().map(Vec::as_slice),
        };
        entry_count += request.statistics.estimate_range(table, index_id, range)?;
    }
    Some(entry_count * range_count / measured_count.max(1) as f64)
}

fn list_key_values(values: &KeyValues, evaluator: &Evaluator) -> Option<Vec<Value>> {
    let mut list = match values {
        KeyValues::NotDistinct(value) => return Some(vec![evaluator.evaluate(value).ok()?]),
        KeyValues::Equal(value) => vec![evaluator.evaluate(value).ok()?],
        KeyValues::List(list) => {
            list.iter().map(|value| evaluator.evaluate(value).ok()).collect::<Option<_>>()?
        }
        KeyValues::Array(array) => match evaluator.evaluate(array).ok()? {
            Value::Array(elements) => elements,
            _ => Vec::new(),
        },
        KeyValues::Each { .. } => return None,
    };
    list.retain(|value| !value.is_null());
    Some(list)
}

fn measure_selectivity(table: &Table, condition: &Scalar, request: &PlanRequest) -> Option<f64> {
    let is_large = |index: usize| {
        request
            .parameters
            .get(index)
            .is_none_or(|value| value.get_size() > MAX_TESTED_PARAMETER_BYTES)
    };
    if condition
        .contains(&|node| matches!(node.kind, ScalarKind::Parameter(index) if is_large(index)))
    {
        return None;
    }
    let rows = request.statistics.sample_rows(table)?;
    let mut match_count = 0;
    for row in rows.iter() {
        match (Evaluator { row, ..request.create_evaluator() }).evaluate_truth(condition) {
            Ok(truth) => match_count += usize::from(truth == Some(true)),
            Err(EvaluationError::Failed(_)) => {}
            Err(EvaluationError::Unknown) => return None,
        }
    }
    Some(match_count as f64 / rows.len().max(1) as f64)
}

fn measure_clustering(table: &Table, column_index: usize, request: &PlanRequest) -> Option<f64> {
    let rows = request.statistics.sample_rows(table)?;
    let values: Vec<_> =
        rows.iter().map(|row| &row[column_index]).filter(|value| !value.is_null()).collect();
    let data_type = table.columns[column_index].data_type;
    let is_ascending = |pair: &&[&Value]| {
        compare_values(pair[0], pair[1], data_type, request.context)
            .is_ok_and(|ordering| ordering.is_lt())
    };
    Some(values.windows(2).filter(is_ascending).count() as f64 / values.len().max(1) as f64)
}
