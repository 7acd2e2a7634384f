//! The sort order of rows.

use std::cmp::Ordering;

use celldb_sql_types::{Context, Type, Value, compare_for_sort};

#[derive(Clone, Copy, Debug)]
pub(crate) struct OrderKey {
    /// The position of the key in a row.
    pub index: usize,
    pub data_type: Type,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

#[inline]
pub(crate) fn compare_keys(
    left: &Value,
    right: &Value,
    key: &OrderKey,
    context: &dyn Context,
) -> Ordering {
    if left.is_null() || right.is_null() {
        let nulls_last = left.is_null().cmp(&right.is_null());
        return if key.is_nulls_first { nulls_last.reverse() } else { nulls_last };
    }
    let ordering = compare_for_sort(left, right, key.data_type, context);
    if key.is_descending { ordering.reverse() } else { ordering }
}

#[inline]
pub(crate) fn compare_rows(
    left: &[Value],
    right: &[Value],
    keys: &[OrderKey],
    context: &dyn Context,
) -> Ordering {
    let mut orderings =
        keys.iter().map(|key| compare_keys(&left[key.index], &right[key.index], key, context));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}
