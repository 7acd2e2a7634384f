//! What the planner can learn about a database's rows. Nothing is stored: each answer takes a few
//! descents of a B-tree, so there is no `ANALYZE`, and nothing to rebuild after a takeover.

use std::sync::Arc;

use celldb_sql_catalog::{Oid, Table};
use celldb_sql_types::Value;
use celldb_transaction::{KeyRange, Row};

/// Values that at least 3% of the rows have are very likely to be in a sample of this size.
pub const SAMPLE_ROW_COUNT: usize = 128;

/// No answer affects a query's result. `None` means that it is not available, for whatever reason.
pub trait Statistics {
    /// Each execution of a cached plan calls this, unless the plan has only key look-ups.
    fn estimate_row_count(&self, table: &Table) -> Option<f64>;

    /// Estimates the entries in a range of an index, or of the table's own tree.
    fn estimate_range(
        &self,
        table: &Table,
        index_id: Option<Oid>,
        range: KeyRange<&[Value]>,
    ) -> Option<f64>;

    /// Returns the first `row_count` rows whose keys in an index start with `key`.
    fn peek_rows(
        &self,
        _table: &Table,
        _index_id: Option<Oid>,
        _key: &[Value],
        _row_count: usize,
    ) -> Option<Vec<Row>> {
        None
    }

    /// Returns about [`SAMPLE_ROW_COUNT`] rows from all over the table, in stored order, or all its rows.
    fn sample_rows(&self, table: &Table) -> Option<Arc<[Row]>>;
}

/// Makes the planner use default estimates.
pub struct NoStatistics;

impl Statistics for NoStatistics {
    fn estimate_row_count(&self, _: &Table) -> Option<f64> {
        None
    }

    fn estimate_range(&self, _: &Table, _: Option<Oid>, _: KeyRange<&[Value]>) -> Option<f64> {
        None
    }

    fn sample_rows(&self, _: &Table) -> Option<Arc<[Row]>> {
        None
    }
}
