//! The input of an operator that keeps a hash table of keys. Once the table is full, the rows with
//! other keys are deferred to later passes, each of which starts with an empty table.

use celldb_sql_types::{SqlResult, Value};

use super::{BoxedOperator, Node};
use crate::execution::Execution;
use crate::registers::{Register, read_registers, write_registers};
use crate::rows::{Partition, PartitionWriter};

pub(super) struct HashPasses<'p> {
    input: BoxedOperator<'p>,
    /// The registers of a deferred row.
    columns: &'p [Register],
    /// Absent in the first pass, which reads `input`.
    current: Option<Partition>,
    deferred_rows: Option<PartitionWriter>,
    pending: Vec<Partition>,
}

impl<'p> HashPasses<'p> {
    pub fn new(input: &'p dyn Node, columns: &'p [Register]) -> Self {
        let input = input.create_operator();
        Self { input, columns, current: None, deferred_rows: None, pending: Vec::new() }
    }

    pub fn is_first_pass(&self) -> bool {
        self.current.is_none()
    }

    /// Returns whether the current pass has another row.
    #[inline]
    pub fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Some(partition) = &mut self.current else {
            return self.input.fetch_row(registers, execution);
        };
        Ok(partition
            .fetch_row()?
            .map(|row| write_registers(registers, self.columns, row))
            .is_some())
    }

    /// Defers the current row, whose key is new, if a table of `table_bytes` is full. Returns whether
    /// it did.
    pub fn try_defer_row(
        &mut self,
        hash: u64,
        table_bytes: usize,
        registers: &[Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let (level, space) =
            (self.current.as_ref().map_or(0, |rows| rows.level), execution.get_space());
        if self.deferred_rows.is_none()
            && space.should_spill(table_bytes)
            && level < PartitionWriter::MAX_LEVEL
        {
            self.deferred_rows = Some(PartitionWriter::new(self.columns.len(), level, space));
        }
        let Some(writer) = &mut self.deferred_rows else { return Ok(false) };
        writer.push(hash, read_registers(registers, self.columns)).map(|()| true)
    }

    /// Returns whether there is another pass.
    pub fn begin_next_pass(&mut self) -> bool {
        let partitions = self.deferred_rows.take().into_iter().flat_map(PartitionWriter::finish);
        self.pending.extend(partitions.filter(|partition| !partition.is_empty()));
        self.current = self.pending.pop();
        self.current.is_some()
    }

    pub fn reset(&mut self) {
        (self.current, self.deferred_rows) = (None, None);
        self.pending.clear();
        self.input.reset();
    }
}
