//! Hash joins. If the inner rows do not fit in memory, both inputs are partitioned by their keys.

use celldb_sql_types::{SqlResult, Value};

use super::BoxedOperator;
use super::join::{JoinAlgorithm, JoinInput, JoinNode};
use super::join_table::JoinTable;
use super::key_tracking::KeyTracker;
use crate::execution::Execution;
use crate::registers::{read_registers, write_registers};
use crate::rows::{Partition, PartitionWriter};

pub(super) struct HashJoin<'p> {
    node: &'p JoinNode,
    outer: Side<'p>,
    inner: Side<'p>,
    has_started: bool,
    /// Absent if the current partition has no results.
    table: Option<JoinTable<'p>>,
    candidate_index: usize,
    /// Whether each row of the table has matched, if the inner input is preserved.
    marks: Vec<bool>,
    next_unmarked_index: usize,
    /// Outer and inner rows.
    pending: Vec<(Partition, Partition)>,
}

/// The rows of one input, or of its current partition.
struct Side<'p> {
    input: &'p JoinInput,
    operator: BoxedOperator<'p>,
    partition: Option<Partition>,
    /// The next row is already in the registers.
    has_fetched_row: bool,
    /// Narrows the reads of the other side.
    tracker: KeyTracker,
    has_ended: bool,
}

impl<'p> Side<'p> {
    fn new(input: &'p JoinInput) -> Self {
        Self {
            input,
            operator: input.node.create_operator(),
            partition: None,
            has_fetched_row: false,
            tracker: KeyTracker::default(),
            has_ended: false,
        }
    }

    #[inline]
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Some(partition) = &mut self.partition else {
            if !std::mem::take(&mut self.has_fetched_row) {
                if !self.operator.fetch_row(registers, execution)? {
                    self.has_ended = true;
                    return Ok(false);
                }
                self.tracker.add_key(&self.input.keys, registers);
            }
            return Ok(true);
        };
        let row = partition.fetch_row()?;
        Ok(row.map(|row| write_registers(registers, &self.input.columns, row)).is_some())
    }

    fn get_level(&self) -> u32 {
        self.partition.as_ref().map_or(0, |partition| partition.level)
    }

    fn create_writer(&self, execution: &Execution) -> PartitionWriter {
        PartitionWriter::new(self.input.columns.len(), self.get_level(), execution.get_space())
    }

    fn is_row_needed(&self, registers: &[Value]) -> bool {
        self.input.is_preserved || !self.input.keys.has_null(registers)
    }

    fn write_row(&self, writer: &mut PartitionWriter, registers: &[Value]) -> SqlResult<()> {
        let JoinInput { columns, keys, .. } = self.input;
        writer.push(keys.compute_hash(registers), read_registers(registers, columns))
    }

    fn write_remaining_rows(
        &mut self,
        writer: &mut PartitionWriter,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        while self.fetch_row(registers, execution)? {
            if self.is_row_needed(registers) {
                self.write_row(writer, registers)?;
            }
        }
        Ok(())
    }

    fn reset(&mut self) {
        (self.partition, self.has_fetched_row, self.has_ended) = (None, false, false);
        self.operator.reset();
    }
}

impl<'p> HashJoin<'p> {
    pub fn new(node: &'p JoinNode) -> Self {
        Self {
            node,
            outer: Side::new(&node.outer),
            inner: Side::new(&node.inner),
            has_started: false,
            table: None,
            candidate_index: 0,
            marks: Vec::new(),
            next_unmarked_index: 0,
            pending: Vec::new(),
        }
    }

    /// Like PostgreSQL, this skips the inner input if it can cheaply tell that the outer one is empty.
    fn start_join(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let JoinNode { outer, inner, has_cheap_outer_start, .. } = self.node;
        self.has_started = true;
        self.outer.tracker = KeyTracker::new(inner.key_sources.as_ref(), registers, execution);
        self.inner.tracker = KeyTracker::new(outer.key_sources.as_ref(), registers, execution);
        if !inner.is_preserved && (outer.is_preserved || *has_cheap_outer_start) {
            self.outer.has_fetched_row = self.outer.fetch_row(registers, execution)?;
            if !self.outer.has_fetched_row {
                return Ok(());
            }
        }
        self.build_table(registers, execution)
    }

    /// Narrows only one side, because a commit may add a matching row to each.
    fn narrow_reads(&mut self) {
        let trackers = [&mut self.outer, &mut self.inner].map(|side| {
            let tracker = std::mem::take(&mut side.tracker);
            Some((tracker.get_row_count().filter(|_| side.has_ended)?, tracker))
        });
        if let Some((_, tracker)) = trackers.into_iter().flatten().min_by_key(|(count, _)| *count) {
            tracker.finish(&self.node.outer.keys);
        }
    }

    fn build_table(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let (JoinNode { outer, inner, .. }, space) = (self.node, execution.get_space());
        let mut table = JoinTable::new(&inner.keys, &inner.columns, space);
        let can_split = self.inner.get_level() < PartitionWriter::MAX_LEVEL;
        while self.inner.fetch_row(registers, execution)? {
            if self.inner.is_row_needed(registers) {
                table.add_row(registers)?;
            }
            if space.should_spill(table.get_byte_count()) && table.get_key_count() > 1 && can_split
            {
                return self.split_inputs(table, registers, execution);
            }
        }
        self.marks = vec![false; if inner.is_preserved { table.get_row_count() } else { 0 }];
        self.next_unmarked_index = 0;
        self.table = (table.get_row_count() > 0 || outer.is_preserved).then_some(table);
        Ok(())
    }

    fn split_inputs(
        &mut self,
        mut table: JoinTable,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let mut inner_rows = self.inner.create_writer(execution);
        // The last of these rows restores the registers of the inner input.
        for row_index in 0..table.get_row_count() {
            table.load_row(row_index, registers)?;
            self.inner.write_row(&mut inner_rows, registers)?;
        }
        drop(table);
        self.inner.write_remaining_rows(&mut inner_rows, registers, execution)?;
        let mut outer_rows = self.outer.create_writer(execution);
        self.outer.write_remaining_rows(&mut outer_rows, registers, execution)?;
        self.pending.extend(outer_rows.finish().zip(inner_rows.finish()));
        Ok(())
    }
}

impl JoinAlgorithm for HashJoin<'_> {
    #[inline]
    fn fetch_outer_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        if !self.has_started {
            self.start_join(registers, execution)?;
        }
        let Some(table) = &mut self.table else { return Ok(false) };
        let has_row = self.outer.fetch_row(registers, execution)?;
        if has_row {
            table.search_key(&self.node.outer.keys, registers);
        }
        Ok(has_row)
    }

    #[inline]
    fn fetch_candidate(&mut self, registers: &mut [Value], _: &Execution) -> SqlResult<bool> {
        let Some(table) = &mut self.table else { return Ok(false) };
        Ok(table.fetch_match(registers)?.map(|index| self.candidate_index = index).is_some())
    }

    fn mark_candidate(&mut self) {
        self.marks[self.candidate_index] = true;
    }

    fn fetch_unmarked_row(&mut self, registers: &mut [Value], _: &Execution) -> SqlResult<bool> {
        let row_index =
            (self.next_unmarked_index..self.marks.len()).find(|&index| !self.marks[index]);
        let (Some(table), Some(row_index)) = (&mut self.table, row_index) else { return Ok(false) };
        self.next_unmarked_index = row_index + 1;
        table.load_row(row_index, registers).map(|()| true)
    }

    fn begin_next_partition(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.table = None;
        let Some((outer_rows, inner_rows)) = self.pending.pop() else { return Ok(false) };
        if !outer_rows.is_empty() || self.node.inner.is_preserved {
            (self.outer.partition, self.inner.partition) = (Some(outer_rows), Some(inner_rows));
            self.build_table(registers, execution)?;
        }
        Ok(true)
    }

    fn reset(&mut self) {
        self.narrow_reads();
        (self.has_started, self.table) = (false, None);
        self.pending.clear();
        self.outer.reset();
        self.inner.reset();
    }
}

impl Drop for HashJoin<'_> {
    fn drop(&mut self) {
        self.narrow_reads();
    }
}
