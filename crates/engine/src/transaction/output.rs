//! The rows of one run. They reach the client only once the run is final.

use std::hash::{Hash, Hasher};

use celldb_sql::{CursorPosition, RowSink};
use celldb_sql_types::{Cost, SqlResult, Value, run_with_cost, sql_error};
use xxhash_rust::xxh3::Xxh3Default;

use super::history::estimate_size;
use super::run::Run;
use crate::database::DatabaseState;
use crate::memory::MemoryCharge;

/// Holds the rows of a run that may be discarded.
pub(super) struct RowBuffer {
    rows: Vec<Vec<Value>>,
    size: usize,
    max_size: usize,
    charge: MemoryCharge,
}

impl RowBuffer {
    pub fn new(database: &DatabaseState) -> Self {
        let max_size = database.engine.options.max_transaction_bytes;
        Self { rows: Vec::new(), size: 0, max_size, charge: MemoryCharge::new(&database.memory) }
    }

    fn add_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.size += estimate_size(row);
        if self.size > self.max_size {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the result of a statement that writes or locks rows exceeds {} bytes",
                self.max_size
            ));
        }
        self.charge.resize(self.size)?;
        self.rows.write_row(row)
    }

    pub fn send_rows(self, client: &mut dyn RowSink) -> SqlResult<()> {
        self.rows.iter().try_for_each(|row| client.write_row(row))
    }
}

/// Hashes the rows of a run, and streams or buffers them.
pub(super) struct RunOutput<'a> {
    run: &'a Run<'a>,
    hasher: Xxh3Default,
    row_count: u64,
    /// `None` in a replay.
    client: Option<&'a mut dyn RowSink>,
}

impl<'a> RunOutput<'a> {
    pub fn new(run: &'a Run<'a>, client: Option<&'a mut dyn RowSink>) -> Self {
        Self { run, hasher: Xxh3Default::new(), row_count: 0, client }
    }

    /// Returns the hash of the run's rows and notices.
    pub fn finish_hash(&mut self) -> u64 {
        self.run.effects.borrow().hash_notices(&mut self.hasher);
        self.hasher.finish()
    }
}

impl RowSink for RunOutput<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        run_with_cost(Cost::of_row(row), || row.hash(&mut self.hasher));
        let (row_index, sink_failure) = (self.row_count, &self.run.inputs.sink_failure);
        self.row_count += 1;
        let Some(client) = &mut self.client else {
            let failure = sink_failure.borrow().clone().filter(|(index, _)| *index == row_index);
            return failure.map_or(Ok(()), |(_, error)| Err(error));
        };
        let has_buffered_rows = !self.run.effects.borrow().rows.rows.is_empty();
        match !has_buffered_rows && self.run.try_finalize() {
            true => client.write_row(row).inspect_err(|error| {
                sink_failure.replace(Some((row_index, error.clone())));
            }),
            false => self.run.effects.borrow_mut().rows.add_row(row),
        }
    }

    fn get_cursor_position(&self) -> Option<CursorPosition> {
        self.run.inputs.cursor_position
    }

    fn get_fetch_limit(&self) -> u64 {
        self.run.inputs.fetch_limit
    }
}
