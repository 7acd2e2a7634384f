//! Rows that a statement holds in memory.

use celldb_quota::WorkingMemory;
use celldb_sql_types::{
    Cost, RowIterator, SqlResult, Value, count_steps, drop_in_background, sql_error,
};

use crate::RowSink;

/// About five million rows of a typical table.
const MAX_BUFFERED_BYTES: usize = 1 << 30;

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

    pub fn get_mean_row_cost(&self) -> Cost {
        self.cost.divide(self.rows.len())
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

/// Values whose long arrays are freed on another thread when this is dropped.
pub(crate) struct OwnedValues<T: AsMut<[Value]>>(pub T);

impl<T: AsMut<[Value]>> Drop for OwnedValues<T> {
    #[inline]
    fn drop(&mut self) {
        self.0.as_mut().iter_mut().for_each(Value::discard_long_array);
    }
}

/// Counts the bytes of the rows in one collection, and charges them to the database.
#[derive(Clone, Default)]
pub(crate) struct MemoryBudget {
    used_bytes: usize,
    memory: WorkingMemory,
}

impl MemoryBudget {
    pub fn charge(&mut self, row: &[Value]) -> SqlResult<()> {
        self.charge_bytes(size_of::<Vec<Value>>() + row.iter().map(Value::get_size).sum::<usize>())
    }

    pub fn charge_bytes(&mut self, byte_count: usize) -> SqlResult<()> {
        self.used_bytes += byte_count;
        if self.used_bytes > MAX_BUFFERED_BYTES {
            let error = sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the statement needs more than {MAX_BUFFERED_BYTES} bytes for intermediate rows"
            );
            return Err(error.with_hint("Process the rows in several statements."));
        }
        self.memory.resize(self.used_bytes)
    }
}
