//! Rows that a statement holds in memory.

use celldb_quota::WorkingMemory;
use celldb_sql_types::{SqlResult, Value, drop_in_background, sql_error};

use crate::registers::{RowSize, count_list_steps};

/// About five million rows of a typical table.
const MAX_BUFFERED_BYTES: usize = 1 << 30;
/// Bounds the copy that adding a row can cause.
const ROWS_PER_CHUNK: usize = 1024;
/// Freeing more takes about a millisecond.
pub(crate) const MAX_INLINE_DROP_BYTES: usize = 4 << 20;

/// A list of rows of one width.
pub(crate) struct RowList {
    column_count: usize,
    row_count: usize,
    chunks: Vec<Vec<Value>>,
    budget: MemoryBudget,
}

impl RowList {
    pub fn new(column_count: usize) -> Self {
        Self { column_count, row_count: 0, chunks: Vec::new(), budget: MemoryBudget::default() }
    }

    pub fn len(&self) -> usize {
        self.row_count
    }

    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.budget.used_bytes
    }

    /// Appends a copy of `row`, which must have the list's width.
    #[inline]
    pub fn push<'a>(&mut self, row: impl IntoIterator<Item = &'a Value>) -> SqlResult<()> {
        let chunk_index = self.row_count / ROWS_PER_CHUNK;
        if chunk_index == self.chunks.len() {
            let row_capacity = if chunk_index == 0 { 4 } else { ROWS_PER_CHUNK };
            self.chunks.push(Vec::with_capacity(row_capacity * self.column_count));
        }
        let (chunk, mut size) = (&mut self.chunks[chunk_index], RowSize::default());
        let old_length = chunk.len();
        for value in row {
            size.add_value(value).inspect_err(|_| chunk.truncate(old_length))?;
            chunk.push(if let &Value::Int(integer) = value {
                Value::Int(integer)
            } else {
                value.copy()
            });
        }
        let RowSize(byte_count) = size;
        self.row_count += 1;
        count_list_steps(byte_count / size_of::<Value>())?;
        self.budget.charge_bytes(byte_count)
    }

    /// Charges memory that the owner keeps for the rows, until the list is cleared.
    #[inline]
    pub fn charge_bytes(&mut self, byte_count: usize) -> SqlResult<()> {
        self.budget.charge_bytes(byte_count)
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> &[Value] {
        let start = index % ROWS_PER_CHUNK * self.column_count;
        &self.chunks[index / ROWS_PER_CHUNK][start..start + self.column_count]
    }

    pub fn clear(&mut self) {
        if self.budget.is_large() {
            drop_in_background(std::mem::take(&mut self.chunks));
        }
        self.chunks.truncate(1);
        self.chunks.iter_mut().for_each(Vec::clear);
        (self.row_count, self.budget) = (0, MemoryBudget::default());
    }
}

impl Drop for RowList {
    fn drop(&mut self) {
        self.clear();
    }
}

/// Counts the bytes of one collection, and charges them to the database.
#[derive(Clone, Default)]
pub(crate) struct MemoryBudget {
    used_bytes: usize,
    memory: WorkingMemory,
}

impl MemoryBudget {
    pub fn get_byte_count(&self) -> usize {
        self.used_bytes
    }

    /// Returns whether the collection must be freed on another thread.
    pub fn is_large(&self) -> bool {
        self.used_bytes > MAX_INLINE_DROP_BYTES
    }

    /// The database's account follows at the next charge.
    pub fn release_bytes(&mut self, byte_count: usize) {
        self.used_bytes = self.used_bytes.saturating_sub(byte_count);
    }

    pub fn charge(&mut self, row: &[Value]) -> SqlResult<()> {
        self.charge_bytes(size_of::<Vec<Value>>() + row.iter().map(Value::get_size).sum::<usize>())
    }

    #[inline]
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
