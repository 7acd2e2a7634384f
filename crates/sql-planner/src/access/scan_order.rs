//! The order in which a scan returns its rows.
//!
//! A tree stores null as the lowest value, whatever the index declares, and SQL's default is the
//! opposite. A scan can read the nulls of one key separately; those of later keys end the known order.

use super::index_shape::{IndexShape, KeyShape};
use super::key_ranges::IndexMatch;
use crate::optimize::Goal;
use crate::plan::{KeyValues, NullEntries, Scalar, ScalarKind};

/// Returns how many keys of `goal` the scan satisfies, and whether it must run backward for that.
pub(super) fn match_order(
    shape: &IndexShape,
    conditions: &[&Scalar],
    matched: &mut IndexMatch,
    goal: &Goal,
) -> (usize, bool) {
    if goal.order.is_empty() || matched.is_unique {
        return (goal.order.len(), false);
    }
    let is_constant = |value: &Scalar| {
        let key = KeyShape { value: value.clone(), is_descending: false, is_nullable: true };
        let mut tests = conditions.iter().filter(|test| {
            !matches!(test.kind, ScalarKind::InList { .. } | ScalarKind::InArray { .. })
        });
        !shape.scan.is_read_by(value)
            || tests.any(|test| {
                shape.match_values(&key, test).as_ref().is_some_and(KeyValues::is_single_value)
            })
    };
    let is_nullable = |key: &KeyShape| {
        key.is_nullable
            && !conditions
                .iter()
                .any(|condition| condition.rejects_null(&|node| node.is_equivalent(&key.value)))
    };
    let has_unique_keys = shape.is_unique && !shape.keys.iter().any(is_nullable);
    let row_id_key = shape.row_id_key.as_ref().filter(|_| !has_unique_keys);
    let is_total_order = has_unique_keys || row_id_key.is_some();
    let mut keys =
        shape.keys.iter().chain(row_id_key).enumerate().filter(|(_, key)| !is_constant(&key.value));
    if goal.is_grouping {
        let mut missing: Vec<_> =
            goal.order.iter().map(|key| &key.value).filter(|value| !is_constant(value)).collect();
        let uses_all_keys = keys.all(|(_, key)| {
            missing.extract_if(.., |value| value.is_equivalent(&key.value)).count() > 0
        });
        let is_grouped = missing.is_empty() || (uses_all_keys && is_total_order);
        return (if is_grouped { goal.order.len() } else { 0 }, false);
    }
    let mut is_backward = None;
    for (count, expected) in
        goal.order.iter().enumerate().filter(|(_, expected)| !is_constant(&expected.value))
    {
        let result = (count, is_backward.unwrap_or(false));
        let Some((position, key)) = keys.next() else {
            return if is_total_order { (goal.order.len(), result.1) } else { result };
        };
        let needs_backward = key.is_descending != expected.is_descending;
        if !key.value.is_equivalent(&expected.value)
            || is_backward.is_some_and(|is_backward| is_backward != needs_backward)
        {
            return result;
        }
        let has_stored_null_order = expected.is_nulls_first != expected.is_descending;
        let is_range_key = position == matched.ranges.prefix.len();
        if is_range_key && is_nullable(key) && (matched.has_bounds() || !has_stored_null_order) {
            matched.ranges.nulls =
                if expected.is_nulls_first { NullEntries::First } else { NullEntries::Last };
        } else if is_nullable(key) && !has_stored_null_order {
            return result;
        }
        is_backward = Some(needs_backward);
    }
    (goal.order.len(), is_backward.unwrap_or(false))
}
