//! The rows of one attempt of a statement, which must not restart once the client has one.

use celldb_sql_executor::RowSink;
use celldb_sql_types::{SqlResult, Value};

use super::TransactionContext;
use crate::memory::MemoryCharge;

/// A statement with a larger result gives up its restart.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

pub(super) struct StatementOutput<'a> {
    transaction: &'a TransactionContext,
    client: &'a mut dyn RowSink,
    /// Read before the first row, because the client's limit falls with each.
    fetch_limit: u64,
    /// `None` once rows go directly to the client.
    rows: Option<Vec<Vec<Value>>>,
    byte_count: usize,
    memory: MemoryCharge,
}

impl<'a> StatementOutput<'a> {
    /// Only a statement that `may_lock_rows` can find a reason to restart after its first row.
    pub fn new(
        transaction: &'a TransactionContext,
        client: &'a mut dyn RowSink,
        may_lock_rows: bool,
    ) -> Self {
        Self {
            transaction,
            fetch_limit: client.get_fetch_limit(),
            client,
            rows: may_lock_rows.then(Vec::new),
            byte_count: 0,
            memory: MemoryCharge::new(&transaction.session.database.memory),
        }
    }

    /// Sends the buffered rows.
    pub fn flush_rows(&mut self) -> SqlResult<()> {
        self.rows.take().iter().flatten().try_for_each(|row| self.write_row(row))
    }
}

impl RowSink for StatementOutput<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        if let Some(rows) = &mut self.rows {
            self.byte_count +=
                size_of::<Vec<Value>>() + row.iter().map(Value::get_size).sum::<usize>();
            if self.byte_count <= MAX_BUFFERED_BYTES {
                self.memory.resize(self.byte_count)?;
                return rows.write_row(row);
            }
            self.flush_rows()?;
        }
        self.transaction.stall_limit.check_pages_held()?;
        self.transaction.rows.forbid_restart();
        self.client.write_row(row)
    }

    fn get_fetch_limit(&self) -> u64 {
        self.fetch_limit
    }
}
