//! Estimates for the planner, which include the transaction's own inserts.

use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Value};

use super::Transaction;
use crate::{
    AccessPath, Direction, Key, KeyOrder, KeyRange, RangeEstimate, Row, ScanSpec, TableId,
    TableSchema,
};

/// An estimate tests this many of the inserts.
const SAMPLED_INSERT_COUNT: usize = 64;

impl Transaction {
    /// Returns the approximate size of the new rows of `table_id` that are not in the draft.
    pub fn measure_buffered_inserts(&self, table_id: TableId) -> usize {
        let Some(writes) = self.writes.borrow().find_table(table_id) else { return 0 };
        let writes = writes.borrow();
        let inserts =
            writes.list_final_writes().into_iter().filter(|write| write.stored_row.is_none());
        let rows = inserts.filter_map(|write| write.new_row.as_ref());
        rows.flat_map(|row| row.iter()).map(Value::get_size).sum()
    }

    pub(super) fn estimate_entries(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: &KeyRange<Key>,
        context: &dyn Context,
    ) -> SqlResult<RangeEstimate> {
        let mut estimate = self.get_catalog_snapshot()?.estimate_range(table, path, range)?;
        let Some(writes) = self.writes.borrow().find_table(table.id) else { return Ok(estimate) };
        let (writes, order) = (writes.borrow(), KeyOrder::new(table, path));
        let (inserts, weight) = writes.sample_inserts(SAMPLED_INSERT_COUNT);
        let range = &range.remove_row_ids(table, path);
        for (row_id, row) in inserts {
            let key = table.compute_key(path, row_id, row, context)?;
            if key.is_some_and(|key| order.locate_key(&key, range).is_eq()) {
                estimate.entry_count += weight as f64;
            }
        }
        Ok(estimate)
    }

    pub(super) fn read_first_rows(
        &self,
        scan: &Arc<ScanSpec>,
        range: &KeyRange<Key>,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        let mut cursor = self.get_catalog_snapshot()?.clone().open_cursor(scan)?;
        let (mut rows, mut row_id) = (Vec::new(), cursor.seek(range, Direction::Forward)?);
        while row_id.is_some() && rows.len() < row_count {
            let mut values = vec![Value::Null; scan.table.columns.len()];
            cursor.read_columns(&mut values, context)?;
            rows.push(values.into());
            row_id = cursor.advance(range)?;
        }
        Ok(rows)
    }

    pub(super) fn sample_table(
        &self,
        table: &TableSchema,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        let mut rows = self.get_catalog_snapshot()?.sample_rows(table, row_count, context)?;
        if let Some(writes) = self.writes.borrow().find_table(table.id) {
            let missing_count = row_count.saturating_sub(rows.len());
            rows.extend(
                writes.borrow().sample_inserts(missing_count).0.map(|(_, row)| row.clone()),
            );
        }
        Ok(rows)
    }
}
