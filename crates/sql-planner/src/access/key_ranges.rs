//! Turns conditions into the key ranges of one index.

use celldb_sql_types::{Type, Value};

use super::index_shape::{IndexShape, KeyShape};
use super::local_time::{create_local_bound, find_local_operand};
use super::text_prefix::create_prefix_bounds;
use crate::plan::{Comparison, KeyBound, KeyRanges, KeyValues, NullEntries, Scalar, ScalarKind};
use crate::planner::Planner;
use crate::scalar_analysis::swap_comparison;

/// A second list is left to the filter if the combinations would exceed this number.
const MAX_COMBINATION_COUNT: f64 = 1000.0;

pub(super) struct IndexMatch<'a> {
    pub ranges: KeyRanges,
    /// The conditions that `ranges` comes from.
    pub key_conditions: Vec<&'a Scalar>,
    /// The conditions that neither `ranges` nor the predicate of the index enforces.
    pub filter: Vec<&'a Scalar>,
    /// Each range has at most one entry.
    pub has_unique_ranges: bool,
    /// There is one such range.
    pub is_unique: bool,
}

impl<'a> IndexMatch<'a> {
    pub fn from_filter(conditions: &[&'a Scalar]) -> Self {
        let (ranges, key_conditions) = Default::default();
        Self {
            ranges,
            key_conditions,
            filter: conditions.to_vec(),
            has_unique_ranges: false,
            is_unique: false,
        }
    }

    pub fn has_bounds(&self) -> bool {
        self.ranges.lower.is_some() || self.ranges.upper.is_some()
    }

    /// Returns whether the ranges depend on other rows.
    pub fn is_correlated(&self) -> bool {
        self.ranges
            .list_scalars()
            .any(|value| value.reads_slot(|_| true) || value.may_read_tables())
    }

    pub fn is_restricted(&self) -> bool {
        !self.key_conditions.is_empty()
    }

    fn use_condition(&mut self, condition: &'a Scalar, is_enforced: bool) {
        self.key_conditions.retain(|other| !std::ptr::eq(*other, condition));
        self.key_conditions.push(condition);
        self.filter.retain(|other| !is_enforced || !std::ptr::eq(*other, condition));
    }
}

/// One end of a range that a condition implies.
struct BoundMatch {
    is_lower: bool,
    bound: KeyBound,
    /// The bound, without nulls, is equivalent to the condition.
    is_exact: bool,
}

/// The first keys that have no values are `skipped_columns`, and take each of their values.
pub(super) fn match_index<'a>(
    shape: &IndexShape,
    conditions: &[&'a Scalar],
    skipped_columns: &[usize],
    planner: &Planner,
) -> IndexMatch<'a> {
    let mut matched = IndexMatch::from_filter(conditions);
    let (mut combination_count, mut skipped_columns) = (1.0, skipped_columns.iter());
    for key in &shape.keys {
        let count_values = |values: &KeyValues| match values {
            KeyValues::Array(array) => planner.estimate_array_length(array) + 1.0,
            _ => values.get_scalars().len() as f64,
        };
        let options = matched
            .filter
            .iter()
            .filter_map(|&condition| Some((condition, shape.match_values(key, condition)?)));
        let best = options
            .min_by(|(_, left), (_, right)| count_values(left).total_cmp(&count_values(right)));
        let is_affordable = |(_, values): &(_, KeyValues)| {
            values.is_single_value()
                || combination_count == 1.0
                || combination_count * count_values(values) <= MAX_COMBINATION_COUNT
        };
        if let Some((condition, values)) = best.filter(is_affordable) {
            combination_count *= count_values(&values);
            matched.use_condition(condition, true);
            matched.ranges.prefix.push(values);
        } else if let Some(&column_index) = skipped_columns.next() {
            matched.ranges.prefix.push(KeyValues::Each { column_index });
        } else {
            break;
        }
    }
    let prefix = &matched.ranges.prefix;
    if prefix.len() == shape.keys.len() {
        let excludes_null = |values: &KeyValues| {
            !matches!(values, KeyValues::NotDistinct(_) | KeyValues::Each { .. })
        };
        matched.has_unique_ranges = shape.is_unique && prefix.iter().all(excludes_null);
        matched.is_unique =
            matched.has_unique_ranges && prefix.iter().all(KeyValues::is_single_value);
    }
    if !matched.has_unique_ranges {
        add_bounds(shape, &mut matched, planner);
    }
    matched.filter.retain(|condition| !shape.predicate.contains(condition));
    matched
}

fn add_bounds(shape: &IndexShape, matched: &mut IndexMatch, planner: &Planner) {
    let declared_keys = &shape.keys[matched.ranges.prefix.len()..];
    let is_declared = |row_id: &&KeyShape| shape.keys.iter().any(|key| key.value == row_id.value);
    let row_id_key = shape.row_id_key.as_ref().filter(|key| !is_declared(key));
    let keys = &Vec::from_iter(declared_keys.iter().chain(row_id_key).cloned());
    if keys.is_empty() {
        return;
    }
    let is_key = |value: &Scalar| value.is_equivalent(&keys[0].value);
    let rejects_null = !keys[0].is_nullable
        || matched.filter.iter().any(|condition| condition.rejects_null(&is_key));
    let mut chosen: [Option<(&Scalar, BoundMatch)>; 2] = [None, None];
    for &condition in &matched.filter {
        for found in shape.match_bounds(keys, condition) {
            let current = &mut chosen[usize::from(found.is_lower)];
            if current.as_ref().is_none_or(|(_, current)| is_tighter(&found, current, planner)) {
                *current = Some((condition, found));
            }
        }
    }
    for (condition, BoundMatch { is_lower, bound, is_exact }) in chosen.into_iter().flatten() {
        // A transaction records its reads by whole keys and filters.
        matched.use_condition(condition, is_exact && !declared_keys.is_empty());
        *(if is_lower { &mut matched.ranges.lower } else { &mut matched.ranges.upper }) =
            Some(bound);
        matched.ranges.nulls = match rejects_null {
            _ if declared_keys.is_empty() => NullEntries::Stored,
            true => NullEntries::Excluded,
            false => NullEntries::Last,
        };
    }
    let is_null_exclusion = |condition: &&Scalar| matches!(&condition.kind, ScalarKind::Not(test) if matches!(&test.kind, ScalarKind::IsNull(value) if is_key(value)));
    if let Some(condition) =
        matched.filter.iter().copied().find(is_null_exclusion).filter(|_| keys[0].is_nullable)
    {
        matched.use_condition(condition, true);
        matched.ranges.nulls = NullEntries::Excluded;
    }
    matched.filter.retain(|condition| !is_null_exclusion(condition));
}

/// Judges by the current parameters. A row comparison or an outer value is usually the moving end.
fn is_tighter(new: &BoundMatch, current: &BoundMatch, planner: &Planner) -> bool {
    let get_rank =
        |found: &BoundMatch| (found.bound.values.len(), found.bound.values[0].reads_slot(|_| true));
    if get_rank(new) != get_rank(current) {
        return get_rank(new) > get_rank(current);
    }
    let operator = if new.is_lower { Comparison::Greater } else { Comparison::Less };
    let test = Scalar::from_comparison(
        operator,
        new.bound.values[0].clone(),
        current.bound.values[0].clone(),
    );
    matches!(planner.request.create_evaluator().evaluate_truth(&test), Ok(Some(true)))
}

impl IndexShape {
    /// Returns whether `value` stays the same during a scan.
    fn is_fixed(&self, value: &Scalar) -> bool {
        !self.scan.is_read_by(value) && !value.is_volatile()
    }

    /// Returns the values that `condition` allows for `key`, if it says nothing else.
    pub(super) fn match_values(&self, key: &KeyShape, condition: &Scalar) -> Option<KeyValues> {
        let is_key = |value: &Scalar| value.is_equivalent(&key.value);
        let find_value = |left: &Scalar, right: &Scalar| {
            [(left, right), (right, left)]
                .into_iter()
                .find(|(key, value)| is_key(key) && self.is_fixed(value))
                .map(|(_, value)| value.clone())
        };
        match &condition.kind {
            _ if is_key(condition) => Some(KeyValues::Equal(Scalar::from_bool(true))),
            ScalarKind::Compare { operator: Comparison::Equal, left, right } => {
                find_value(left, right).map(KeyValues::Equal)
            }
            ScalarKind::IsNull(operand) if is_key(operand) => {
                Some(KeyValues::NotDistinct(Scalar::from_constant(Value::Null, operand.data_type)))
            }
            ScalarKind::IsBoolean { operand, value } if is_key(operand) => {
                Some(KeyValues::Equal(Scalar::from_bool(*value)))
            }
            ScalarKind::Not(operand) if is_key(operand) => {
                Some(KeyValues::Equal(Scalar::from_bool(false)))
            }
            ScalarKind::Not(operand)
                if let ScalarKind::IsDistinct { left, right } = &operand.kind =>
            {
                find_value(left, right).map(if key.is_nullable {
                    KeyValues::NotDistinct
                } else {
                    KeyValues::Equal
                })
            }
            ScalarKind::InList { operand, list }
                if is_key(operand) && list.iter().all(|value| self.is_fixed(value)) =>
            {
                Some(KeyValues::List(list.clone()))
            }
            ScalarKind::InArray { operand, array } if is_key(operand) && self.is_fixed(array) => {
                Some(KeyValues::Array((**array).clone()))
            }
            _ => None,
        }
    }

    /// `keys` starts with the range key.
    fn match_bounds(&self, keys: &[KeyShape], condition: &Scalar) -> Vec<BoundMatch> {
        let match_both_ways =
            |operator, left: &[Scalar], right: &[Scalar]| {
                let found = self.match_comparison(keys, left, operator, right);
                Vec::from_iter(found.or_else(|| {
                    self.match_comparison(keys, right, swap_comparison(operator), left)
                }))
            };
        let is_key = |value: &Scalar| value.is_equivalent(&keys[0].value);
        match &condition.kind {
            _ if let Some(found) = self.match_local_time(&keys[0], condition) => vec![found],
            ScalarKind::Compare { operator, left, right } => {
                match_both_ways(*operator, std::slice::from_ref(left), std::slice::from_ref(right))
            }
            ScalarKind::CompareRows { operator, left, right } => {
                match_both_ways(*operator, left, right)
            }
            ScalarKind::Or(alternatives) if let [first, second] = &alternatives[..] => {
                let is_null_test = |test: &Scalar| matches!(&test.kind, ScalarKind::IsNull(value) if is_key(value));
                let pair = [(first, second), (second, first)]
                    .into_iter()
                    .find(|(test, _)| is_null_test(test));
                let bounds = pair.into_iter().flat_map(|(_, other)| self.match_bounds(keys, other));
                bounds.map(|found| BoundMatch { is_exact: false, ..found }).collect()
            }
            ScalarKind::Call { callee, arguments }
                if let [operand, pattern] = &arguments[..]
                    && operand.data_type == Type::Text
                    && is_key(operand)
                    && self.is_fixed(pattern)
                    && let Some([lower, upper]) = create_prefix_bounds(callee, pattern) =>
            {
                [(true, lower), (false, upper)]
                    .map(|(is_lower, bound)| BoundMatch { is_lower, bound, is_exact: false })
                    .into()
            }
            _ => Vec::new(),
        }
    }

    fn match_local_time(&self, key: &KeyShape, condition: &Scalar) -> Option<BoundMatch> {
        let is_cast_key = |value| {
            find_local_operand(value).is_some_and(|operand| operand.is_equivalent(&key.value))
        };
        let (cast, operator, value) =
            condition.list_comparison_forms().find(|(cast, ..)| is_cast_key(cast))?;
        let cast_key = KeyShape { value: cast.clone(), ..*key };
        let BoundMatch { is_lower, .. } = self.match_comparison(
            &[cast_key],
            std::slice::from_ref(cast),
            operator,
            std::slice::from_ref(value),
        )?;
        Some(BoundMatch {
            is_lower,
            bound: create_local_bound(value, key.value.data_type, is_lower),
            is_exact: false,
        })
    }

    fn match_comparison(
        &self,
        keys: &[KeyShape],
        left: &[Scalar],
        operator: Comparison,
        right: &[Scalar],
    ) -> Option<BoundMatch> {
        let (is_lower, is_inclusive) = match operator {
            Comparison::Greater => (true, false),
            Comparison::GreaterOrEqual => (true, true),
            Comparison::Less => (false, false),
            Comparison::LessOrEqual => (false, true),
            Comparison::Equal | Comparison::NotEqual => return None,
        };
        let pairs = keys.iter().zip(left).zip(right).take_while(|((key, column), value)| {
            column.is_equivalent(&key.value)
                && key.is_descending == keys[0].is_descending
                && self.is_fixed(value)
        });
        let values: Vec<_> = pairs.map(|(_, value)| value.clone()).collect();
        let is_inclusive = is_inclusive || values.len() < left.len();
        (!values.is_empty()).then_some(BoundMatch {
            is_lower,
            bound: KeyBound { values, is_inclusive, is_optional: false },
            is_exact: left.len() == 1,
        })
    }
}
