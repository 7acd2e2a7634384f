//! Scans of tables and indexes.

use std::sync::Arc;

use celldb_sql_catalog::Oid;
use celldb_sql_types::TermKey;

use super::{Conditions, Scalar, Slot};

#[derive(Clone, Debug, PartialEq)]
pub struct TableScan {
    pub table_id: Oid,
    pub alias: Option<Arc<str>>,
    /// `None` for the table's own tree, whose only key is the row id.
    pub index_id: Option<Oid>,
    /// The columns to decode, by their index in the table, in ascending order.
    pub columns: Vec<(usize, Slot)>,
    pub row_id: Option<Slot>,
    pub ranges: KeyRanges,
    /// Not empty if the index is inverted. `ranges.prefix` then has the operand of each, and the scan
    /// returns rows in the order of the table.
    pub term_conditions: Vec<TermCondition>,
    pub is_backward: bool,
    /// The conditions that `ranges` does not already enforce.
    pub filter: Conditions,
    /// `ranges` is an equality on a whole unique key, so the scan can end after one entry.
    pub is_unique: bool,
    /// The estimated number of entries that one start reads, under any limit. It sizes read-ahead.
    pub expected_entry_count: f64,
}

/// A condition `key <symbol> operand`, which is also in the filter.
#[derive(Clone, Debug, PartialEq)]
pub struct TermCondition {
    pub key: TermKey,
    pub symbol: Arc<str>,
}

/// One range of entries for each combination of the values in `prefix`.
///
/// The ranges are read in the order of the scan, and no entry twice. The expressions are evaluated
/// at each start. They have the stored form of their key, but may be wider integers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeyRanges {
    /// Restricts the leading keys.
    pub prefix: Vec<KeyValues>,
    /// Restricts the *range key*, which follows `prefix`, and after all keys is the row id. It bounds
    /// the lowest *values*, so it is the end of the range if that key is descending.
    pub lower: Option<KeyBound>,
    pub upper: Option<KeyBound>,
    pub nulls: NullEntries,
}

#[derive(Clone, Debug, PartialEq)]
pub enum KeyValues {
    /// Null matches nothing.
    Equal(Scalar),
    /// Null matches null.
    NotDistinct(Scalar),
    /// Nulls match nothing, and duplicates count once.
    List(Vec<Scalar>),
    /// Like `List`, for the elements of an array, which may be null.
    Array(Scalar),
    /// A skip scan: each distinct value of the key, null included, which a seek beyond the previous
    /// one finds. The key is the table's column `column_index`. Such keys are consecutive, and only
    /// `Equal` and `NotDistinct` precede them.
    Each { column_index: usize },
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyBound {
    /// A row comparison has several values, for keys with the same direction. If the first is null,
    /// no value matches. A later null ends the list and makes the bound inclusive; the comparison is
    /// then also in the filter.
    pub values: Vec<Scalar>,
    pub is_inclusive: bool,
    /// A null value means instead that there is no bound, as for a `LIKE` pattern without a prefix.
    pub is_optional: bool,
}

/// When a scan returns the entries whose range key is null, within each range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NullEntries {
    /// Where they are stored, which is as the lowest values. The range has no bound.
    #[default]
    Stored,
    Excluded,
    /// Before the entries within the bounds, whatever the direction of the scan.
    First,
    Last,
}
