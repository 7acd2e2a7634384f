//! `WITH` queries whose rows are stored, and their scans.

use std::cell::RefCell;

use celldb_sql_planner::plan::{CommonTable, PlanNode, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::stored_input::{ReadPosition, StoredInput};
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::execution::borrow_state;
use crate::registers::{Register, to_registers};

pub(crate) struct CommonTableNode {
    source: BoxedNode,
    columns: Box<[Register]>,
    pub is_modification: bool,
}

/// The state of a common table, which its scans share.
pub(crate) trait CommonTableRows {
    /// `columns` has the index and the target of each needed column.
    fn fetch_row(
        &self,
        position: &mut ReadPosition,
        columns: &[(usize, Register)],
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool>;
    fn run_to_end(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<()>;
    fn discard_rows(&self) -> SqlResult<()>;
}

struct ScanNode {
    table_index: usize,
    columns: Box<[(usize, Register)]>,
}

struct Scan<'p> {
    node: &'p ScanNode,
    position: ReadPosition,
}

struct TableResetNode {
    input: BoxedNode,
    table_indexes: Box<[usize]>,
}

struct TableReset<'p> {
    input: BoxedOperator<'p>,
    table_indexes: &'p [usize],
    has_started: bool,
}

pub(super) fn compile_scan(table_index: usize, columns: &[Slot], output: &[Slot]) -> BoxedNode {
    let needed_columns = columns.iter().enumerate().filter(|(_, slot)| output.contains(slot));
    let columns = needed_columns.map(|(index, slot)| (index, slot.get_index())).collect();
    Box::new(ScanNode { table_index, columns })
}

impl Compiler<'_> {
    pub fn compile_common_table(&mut self, table: &CommonTable) -> SqlResult<CommonTableNode> {
        Ok(CommonTableNode {
            source: self.compile_node(&table.source.node)?,
            columns: to_registers(&table.source.columns),
            is_modification: table.is_modification,
        })
    }

    pub(super) fn compile_table_reset(
        &mut self,
        input: &PlanNode,
        table_indexes: &[usize],
    ) -> SqlResult<BoxedNode> {
        let input = self.compile_node(input)?;
        Ok(Box::new(TableResetNode { input, table_indexes: table_indexes.into() }))
    }
}

impl CommonTableNode {
    pub fn create_state(&self) -> Box<dyn CommonTableRows + '_> {
        Box::new(RefCell::new(StoredInput::new(&*self.source, &self.columns)))
    }
}

impl CommonTableRows for RefCell<StoredInput<'_>> {
    fn fetch_row(
        &self,
        position: &mut ReadPosition,
        columns: &[(usize, Register)],
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let mut rows = borrow_state(self)?;
        let Some(row) = rows.read_row(position, registers, execution)? else { return Ok(false) };
        columns.iter().for_each(|&(index, target)| registers[target].assign(&row[index]));
        Ok(true)
    }

    fn run_to_end(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        borrow_state(self)?.discard_remaining_rows(registers, execution)
    }

    fn discard_rows(&self) -> SqlResult<()> {
        borrow_state(self).map(|mut rows| rows.reset())
    }
}

impl Node for ScanNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Scan { node: self, position: ReadPosition::default() })
    }
}

impl Operator for Scan<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let table = execution.get_common_table(self.node.table_index)?;
        table.fetch_row(&mut self.position, &self.node.columns, registers, execution)
    }

    fn reset(&mut self) {
        self.position = ReadPosition::default();
    }
}

impl Node for TableResetNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let input = self.input.create_operator();
        Box::new(TableReset { input, table_indexes: &self.table_indexes, has_started: false })
    }
}

impl Operator for TableReset<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        if !std::mem::replace(&mut self.has_started, true) {
            for &index in self.table_indexes {
                execution.get_common_table(index)?.discard_rows()?;
            }
        }
        self.input.fetch_row(registers, execution)
    }

    fn reset(&mut self) {
        self.has_started = false;
        self.input.reset();
    }
}
