//! An input that runs once, and whose rows are stored as they are fetched.

use celldb_sql_types::{SqlResult, Value, count_steps};

use super::{BoxedOperator, Node};
use crate::execution::Execution;
use crate::registers::{Register, read_registers, write_registers};
use crate::rows::{RowSpool, SpoolReader};

pub(super) struct StoredInput<'p> {
    input: BoxedOperator<'p>,
    columns: &'p [Register],
    rows: Option<RowSpool>,
    has_ended: bool,
}

/// The position of one reader in stored rows.
#[derive(Default)]
pub(crate) struct ReadPosition {
    pub next_index: usize,
    reader: SpoolReader,
}

impl ReadPosition {
    pub fn read_row<'a>(&'a mut self, rows: &'a RowSpool) -> SqlResult<Option<&'a [Value]>> {
        count_steps(1)?;
        if self.next_index >= rows.len() {
            return Ok(None);
        }
        self.next_index += 1;
        rows.get_row(self.next_index - 1, &mut self.reader).map(Some)
    }
}

impl<'p> StoredInput<'p> {
    pub fn new(input: &'p dyn Node, columns: &'p [Register]) -> Self {
        Self { input: input.create_operator(), columns, rows: None, has_ended: false }
    }

    pub fn read_row<'a>(
        &'a mut self,
        position: &'a mut ReadPosition,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Option<&'a [Value]>> {
        let rows = self
            .rows
            .get_or_insert_with(|| RowSpool::new(self.columns.len(), execution.get_space()));
        if position.next_index == rows.len() && !self.has_ended {
            self.has_ended = !self.input.fetch_row(registers, execution)?;
            if !self.has_ended {
                rows.push(read_registers(registers, self.columns))?;
            }
        }
        position.read_row(rows)
    }

    /// Returns the row in the input's own registers. A reader passes the newest row before it needs
    /// another, which restores them.
    pub fn fetch_row(
        &mut self,
        position: &mut ReadPosition,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let columns = self.columns;
        let row = self.read_row(position, registers, execution)?;
        Ok(row.map(|row| write_registers(registers, columns, row)).is_some())
    }

    /// Runs the input to its end, without storing the rows.
    pub fn discard_remaining_rows(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        while !self.has_ended {
            self.has_ended = !self.input.fetch_row(registers, execution)?;
        }
        Ok(())
    }

    pub fn reset(&mut self) {
        (self.rows, self.has_ended) = (None, false);
        self.input.reset();
    }
}
