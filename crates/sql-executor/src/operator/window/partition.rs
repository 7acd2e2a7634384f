//! The stored rows of the current partition.

use celldb_sql_types::{SqlResult, Value, count_steps};

use super::WindowNode;
use crate::execution::Execution;
use crate::operator::BoxedOperator;
use crate::registers::{read_registers, save_registers, write_registers};
use crate::rows::{RowSpool, SpoolReader};

pub(super) struct Partition<'p> {
    source: Source<'p>,
    spool: Option<RowSpool>,
}

struct Source<'p> {
    node: &'p WindowNode,
    input: BoxedOperator<'p>,
    state: InputState,
    /// The input's registers, while `is_overwritten` says that they hold an earlier row.
    newest_row: Vec<Value>,
    is_overwritten: bool,
    partition_key: Vec<Value>,
    order_key: Vec<Value>,
    group_number: i64,
    current_reader: SpoolReader,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    InPartition,
    /// The newest row is the first of the next partition.
    AfterPartition,
    Ended,
}

/// A partition, with all that reading more of its rows needs.
pub(super) struct PartitionRows<'a, 'p> {
    source: &'a mut Source<'p>,
    pub node: &'p WindowNode,
    pub spool: &'a mut RowSpool,
    pub registers: &'a mut [Value],
    pub execution: &'a Execution<'a>,
}

impl<'p> Partition<'p> {
    pub fn new(node: &'p WindowNode) -> Self {
        let source = Source {
            node,
            input: node.input.create_operator(),
            state: InputState::InPartition,
            newest_row: Vec::new(),
            is_overwritten: false,
            partition_key: Vec::new(),
            order_key: Vec::new(),
            group_number: 0,
            current_reader: SpoolReader::default(),
        };
        Self { source, spool: None }
    }

    pub fn open_rows<'a>(
        &'a mut self,
        registers: &'a mut [Value],
        execution: &'a Execution,
    ) -> PartitionRows<'a, 'p> {
        let node = self.source.node;
        let spool = self
            .spool
            .get_or_insert_with(|| RowSpool::new(node.columns.len(), execution.get_space()));
        PartitionRows { source: &mut self.source, node, spool, registers, execution }
    }

    pub fn reset(&mut self) {
        self.spool = None;
        (self.source.state, self.source.is_overwritten) = (InputState::InPartition, false);
        self.source.input.reset();
    }
}

impl PartitionRows<'_, '_> {
    /// Returns whether the partition has a row at `index`, which is then stored.
    #[inline]
    pub fn has_row(&mut self, index: usize) -> SqlResult<bool> {
        count_steps(1)?;
        while index >= self.spool.len() && self.source.state == InputState::InPartition {
            self.read_input_row()?;
        }
        Ok(index < self.spool.len())
    }

    /// Returns the number of rows in the partition, or `limit` if that is lower.
    pub fn count_rows(&mut self, limit: usize) -> SqlResult<usize> {
        self.has_row(limit.saturating_sub(1)).map(|_| self.spool.len().min(limit))
    }

    /// Returns the row for which results are being computed.
    pub fn get_current_row(&mut self, index: usize) -> SqlResult<&[Value]> {
        self.spool.get_row(index, &mut self.source.current_reader)
    }

    /// Puts the input columns of the current row in their registers.
    pub fn load_row(&mut self, index: usize) -> SqlResult<()> {
        let (source, columns) =
            (&mut *self.source, &self.node.columns[..self.node.input_column_count]);
        if !source.is_overwritten {
            if source.state == InputState::InPartition && index + 1 == self.spool.len() {
                return Ok(());
            }
            save_registers(self.registers, columns, &mut source.newest_row);
            source.is_overwritten = true;
        }
        write_registers(
            self.registers,
            columns,
            self.spool.get_row(index, &mut source.current_reader)?,
        );
        Ok(())
    }

    /// Returns whether there is another partition. The current one must have been read to its end.
    pub fn begin_next_partition(&mut self) -> SqlResult<bool> {
        self.spool.clear();
        if self.source.state == InputState::Ended {
            return Ok(false);
        }
        self.source.state = InputState::InPartition;
        self.restore_input();
        self.store_row().map(|()| true)
    }

    fn restore_input(&mut self) {
        if std::mem::take(&mut self.source.is_overwritten) {
            write_registers(self.registers, &self.node.columns, &self.source.newest_row);
        }
    }

    fn read_input_row(&mut self) -> SqlResult<()> {
        self.restore_input();
        if !self.source.input.fetch_row(self.registers, self.execution)? {
            self.source.state = InputState::Ended;
        } else if self.spool.len() == 0
            || self.node.partition_keys.is_equal_to(self.registers, &self.source.partition_key)
        {
            self.store_row()?;
        } else {
            self.source.state = InputState::AfterPartition;
        }
        Ok(())
    }

    fn store_row(&mut self) -> SqlResult<()> {
        let Self { source, node, spool, registers, execution } = self;
        if spool.len() == 0 {
            node.partition_keys.save_key(registers, &mut source.partition_key);
            (source.group_number, source.current_reader) = (-1, SpoolReader::default());
        }
        if spool.len() == 0 || !node.order_keys.is_equal_to(registers, &source.order_key) {
            node.order_keys.save_key(registers, &mut source.order_key);
            source.group_number += 1;
            registers[node.columns[node.group_index]] = Value::Int(source.group_number);
        }
        node.program.run(registers, *execution)?;
        spool.push(read_registers(registers, &node.columns))
    }
}

impl WindowNode {
    pub(super) fn get_group_number(&self, row: &[Value]) -> i64 {
        row[self.group_index].as_int().unwrap_or_default()
    }
}

/// An index into a partition that only moves forward.
#[derive(Default)]
pub(super) struct Marker {
    index: usize,
    /// The marker stops here, so that no later row is read for it.
    pub max_index: Option<usize>,
    reader: SpoolReader,
}

impl Marker {
    /// Returns the index of the first row from here on that fails `is_passed`, or the row count.
    pub fn advance_while(
        &mut self,
        rows: &mut PartitionRows,
        is_passed: impl Fn(&[Value]) -> bool,
    ) -> SqlResult<usize> {
        while self.max_index.is_none_or(|max_index| self.index < max_index)
            && rows.has_row(self.index)?
            && is_passed(rows.spool.get_row(self.index, &mut self.reader)?)
        {
            self.index += 1;
        }
        Ok(self.index)
    }

    /// Returns the index of the first row of the peer group that is `distance` groups after the current one.
    pub fn advance_to_group(
        &mut self,
        current_index: usize,
        distance: i64,
        rows: &mut PartitionRows,
    ) -> SqlResult<usize> {
        let node = rows.node;
        let target =
            node.get_group_number(rows.get_current_row(current_index)?).saturating_add(distance);
        self.advance_while(rows, |row| node.get_group_number(row) < target)
    }
}
