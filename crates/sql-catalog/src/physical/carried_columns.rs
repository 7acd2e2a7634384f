//! The columns that an index carries after its keys, so that a range needs no read of the table.
//!
//! No answer depends on this choice, so the catalog does not record it. An index that was built for
//! another definition of its table, or by an earlier release, lacks values that a scan then reads
//! from the table. See `journal/cold-reads.md`.

use celldb_sql_types::Type;
use celldb_transaction::CarriedColumn;

use super::layout::MAX_CARRIED_BYTES;
use crate::{Column, ColumnDefault, Index, Table};

/// The assumed size of a value whose type does not limit it to [`MAX_CARRIED_BYTES`].
const TYPICAL_VALUE_BYTES: usize = MAX_CARRIED_BYTES / 2;
/// A leaf holds about 20 rows of this size.
const MAX_ROW_BYTES: usize = 176;
/// Bounds the copies of a row, and the leaves that an update of it changes.
const MAX_COVERING_INDEX_COUNT: usize = 2;

/// Returns the columns that follow the keys of `index`, which need not be in `table` yet.
pub fn list_carried_columns(table: &Table, index: &Index) -> Vec<CarriedColumn> {
    // A unique index is read one row at a time.
    if index.is_unique || index.is_inverted() {
        return Vec::new();
    }
    let is_covering = should_cover_table(table, index);
    if !is_covering && index.included_column_ids.is_empty() {
        return Vec::new();
    }
    let is_rowid = |column: &Column| table.rowid_column_id == Some(column.id);
    let is_carried = |(_, column): &(usize, &Column)| {
        (is_covering || is_rowid(column) || index.included_column_ids.contains(&column.id))
            && index.keys.iter().all(|key| key.get_column_id() != Some(column.id))
    };
    let mut columns: Vec<_> = table.columns.iter().enumerate().filter(is_carried).collect();
    // Entries with equal keys stay in the order of their rowids.
    columns.sort_by_key(|(_, column)| !is_rowid(column));
    let describe_column = |(column_index, column)| CarriedColumn {
        column_index,
        may_be_long: estimate_bounded_size(column).is_none(),
    };
    columns.into_iter().map(describe_column).collect()
}

fn should_cover_table(table: &Table, index: &Index) -> bool {
    let earlier_indexes = table.indexes.iter().take_while(|other| other.id != index.id);
    let estimate_size = |column| estimate_bounded_size(column).unwrap_or(TYPICAL_VALUE_BYTES);
    is_history_index(table, index)
        && earlier_indexes.filter(|other| is_history_index(table, other)).count()
            < MAX_COVERING_INDEX_COUNT
        && table.columns.iter().map(estimate_size).sum::<usize>() <= MAX_ROW_BYTES
}

/// Returns whether `index` lists the rows of each owner in chronological order, as `(account_id, id)`
/// does. Such an index is read in ranges, and each row of a range is on another page of the table.
///
/// Carried values must not reorder its entries. Timestamps have ties, which only a rowid can break.
fn is_history_index(table: &Table, index: &Index) -> bool {
    let [first, .., last] = &index.keys[..] else { return false };
    let [Some(first), Some(last)] = [first, last].map(|key| table.find_key_column(key)) else {
        return false;
    };
    let is_in_order = match table.rowid_column_id {
        Some(id) => first.id != id && (last.id == id || is_chronological(last)),
        None => has_sequence(last),
    };
    is_in_order && !is_chronological(first) && !index.is_unique && index.predicate.is_none()
}

/// Returns whether later rows are likely to have higher values.
pub fn is_chronological(column: &Column) -> bool {
    matches!(column.data_type, Type::Timestamptz | Type::Timestamp | Type::Date)
        || has_sequence(column)
}

fn has_sequence(column: &Column) -> bool {
    match &column.default {
        Some(ColumnDefault::Identity { .. }) => true,
        Some(ColumnDefault::Expression(default)) => default.text.starts_with("nextval("),
        Some(ColumnDefault::Generated(_)) | None => false,
    }
}

/// Returns the approximate limit of the stored size, or `None` if it exceeds [`MAX_CARRIED_BYTES`].
fn estimate_bounded_size(column: &Column) -> Option<usize> {
    use Type::*;
    const TYPE_MODIFIER_OFFSET: i32 = 4;
    let modifier = usize::try_from(column.type_modifier - TYPE_MODIFIER_OFFSET).ok();
    let size = match column.data_type {
        Bool | Enum(_) => 1,
        Int2 | Int4 | Date => 4,
        Int8 | Float4 | Float8 | Time | Timestamp | Timestamptz => 8,
        Uuid => 16,
        // The high 16 bits hold the precision.
        Numeric => modifier? >> 16,
        Varchar | Bpchar => modifier?,
        _ => return None,
    };
    (size <= MAX_CARRIED_BYTES).then_some(size)
}
