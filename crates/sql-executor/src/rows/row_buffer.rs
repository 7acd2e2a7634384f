//! The result rows of a function or of one of its statements.

use celldb_sql_types::{Cost, RowIterator, SqlResult, Value, count_steps, drop_in_background};

use super::MemoryBudget;
use crate::RowSink;

/// A list of rows whose size is bounded.
#[derive(Default)]
pub(crate) struct RowBuffer {
    rows: Vec<Vec<Value>>,
    budget: MemoryBudget,
    cost: Cost,
}

impl RowBuffer {
    pub fn push(&mut self, row: Vec<Value>) -> SqlResult<()> {
        count_steps(row.len())?;
        self.budget.charge(&row)?;
        self.cost += Cost::of_row(&row);
        self.rows.push(row);
        Ok(())
    }

    pub fn get_rows(&self) -> &[Vec<Value>] {
        &self.rows
    }

    pub fn into_rows(mut self) -> Vec<Vec<Value>> {
        std::mem::take(&mut self.rows)
    }

    /// The rows stay charged until the iterator is dropped.
    pub fn into_row_iterator(mut self) -> RowIterator {
        self.rows.reverse();
        Box::new(std::iter::from_fn(move || self.rows.pop().map(Ok)))
    }
}

impl Drop for RowBuffer {
    fn drop(&mut self) {
        if self.cost.is_high() && !self.rows.is_empty() {
            drop_in_background(std::mem::take(&mut self.rows));
        }
    }
}

impl RowSink for RowBuffer {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.push(row.iter().map(Value::copy).collect())
    }
}
