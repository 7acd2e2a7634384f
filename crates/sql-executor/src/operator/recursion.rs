//! `WITH RECURSIVE`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use celldb_sql_planner::plan::{RowSource, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::key_columns::KeyColumns;
use super::stored_input::ReadPosition;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, to_registers, write_registers};
use crate::rows::{KeySet, RowSpool};

/// The rows of the previous iteration of each recursive query, by its id.
#[derive(Default)]
pub(crate) struct WorkTables(RefCell<BTreeMap<usize, RowSpool>>);

struct RecursionNode {
    work_table_id: usize,
    is_all: bool,
    initial: BoxedNode,
    recursive: BoxedNode,
    columns: KeyColumns,
}

struct Recursion<'p> {
    node: &'p RecursionNode,
    initial: BoxedOperator<'p>,
    recursive: BoxedOperator<'p>,
    is_recursing: bool,
    /// The rows of the current iteration.
    new_rows: Option<RowSpool>,
    /// Without `ALL`, every row so far.
    seen_rows: KeySet<'p>,
}

struct ScanNode {
    work_table_id: usize,
    columns: Box<[Register]>,
}

struct Scan<'p> {
    node: &'p ScanNode,
    position: ReadPosition,
}

pub(super) fn compile_scan(work_table_id: usize, columns: &[Slot]) -> BoxedNode {
    Box::new(ScanNode { work_table_id, columns: to_registers(columns) })
}

impl Compiler<'_> {
    pub(super) fn compile_recursion(
        &mut self,
        work_table_id: usize,
        is_all: bool,
        initial: &RowSource,
        recursive: &RowSource,
        columns: &[Slot],
    ) -> SqlResult<BoxedNode> {
        Ok(Box::new(RecursionNode {
            work_table_id,
            is_all,
            initial: self.compile_append([initial], columns, None)?,
            recursive: self.compile_append([recursive], columns, None)?,
            columns: self.compile_keys(columns),
        }))
    }
}

impl Node for RecursionNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Recursion {
            node: self,
            initial: self.initial.create_operator(),
            recursive: self.recursive.create_operator(),
            is_recursing: false,
            new_rows: None,
            seen_rows: KeySet::new(&self.columns.types),
        })
    }
}

impl Operator for Recursion<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let RecursionNode { work_table_id, is_all, columns, .. } = self.node;
        loop {
            let input = if self.is_recursing { &mut self.recursive } else { &mut self.initial };
            if !input.fetch_row(registers, execution)? {
                let Some(rows) = self.new_rows.take() else { return Ok(false) };
                execution.get_work_tables().0.borrow_mut().insert(*work_table_id, rows);
                self.is_recursing = true;
                self.recursive.reset();
            } else if *is_all
                || self.seen_rows.add(columns.read_key(registers), execution.get_space())?
            {
                let create_spool = || RowSpool::new(columns.types.len(), execution.get_space());
                self.new_rows.get_or_insert_with(create_spool).push(columns.read_key(registers))?;
                return Ok(true);
            }
        }
    }

    fn reset(&mut self) {
        (self.is_recursing, self.new_rows) = (false, None);
        self.seen_rows.clear();
        self.initial.reset();
    }
}

impl Node for ScanNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Scan { node: self, position: ReadPosition::default() })
    }
}

impl Operator for Scan<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let tables = execution.get_work_tables().0.borrow();
        let Some(rows) = tables.get(&self.node.work_table_id) else { return Ok(false) };
        let row = self.position.read_row(rows)?;
        Ok(row.map(|row| write_registers(registers, &self.node.columns, row)).is_some())
    }

    fn reset(&mut self) {
        self.position = ReadPosition::default();
    }
}
