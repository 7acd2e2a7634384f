//! Reads the rows of an operator in advance, so that the pages for them are fetched in batches.

use celldb_sql_planner::plan::{NodeKind, PlanNode};
use celldb_sql_types::{SqlError, SqlResult, Value};

use super::Operator;
use crate::execution::Execution;
use crate::registers::{Register, read_registers, write_registers};
use crate::rows::RowList;

/// Batches grow from this size, so that a small `LIMIT` wastes little.
const MIN_BATCH_SIZE: usize = 16;
const MAX_BATCH_BYTES: usize = 256 << 10;

/// Each call writes the next row of a batch to the registers, or returns `false`.
pub(crate) type RowLoader<'a> = &'a mut dyn FnMut(&mut [Value]) -> bool;

pub(crate) struct ReadAhead<'p> {
    columns: &'p [Register],
    max_batch_size: usize,
    rows: RowList,
    next_index: usize,
    /// What the fetch after `rows` has returned, unless that is still to come.
    end: Option<Result<(), SqlError>>,
}

/// Returns whether it cannot be observed when and how often the rows of `plan` are computed.
pub(crate) fn is_repeatable(plan: &PlanNode) -> bool {
    let mut is_pure = true;
    let mut inspect = |node: &PlanNode| {
        is_pure &= !matches!(
            node.kind,
            NodeKind::LockRows { .. } | NodeKind::Modify(_) | NodeKind::CommonTableScan { .. }
        );
        node.kind.visit_scalars(&mut |scalar| is_pure &= !scalar.is_volatile());
        if let NodeKind::FunctionScan { calls, .. } | NodeKind::ProjectSet { calls, .. } =
            &node.kind
        {
            is_pure &= !calls.iter().any(|call| call.callee.is_volatile());
        }
    };
    plan.visit_nodes(&mut inspect);
    is_pure
}

impl<'p> ReadAhead<'p> {
    pub fn new(columns: &'p [Register], max_batch_size: usize) -> Self {
        Self {
            columns,
            max_batch_size,
            rows: RowList::new(columns.len()),
            next_index: 0,
            end: None,
        }
    }

    /// Calls `prefetch_batch` before the first row of each batch.
    pub fn fetch_row(
        &mut self,
        outer: &mut dyn Operator,
        registers: &mut [Value],
        execution: &Execution,
        prefetch_batch: impl FnOnce(RowLoader, &mut [Value]) -> SqlResult<()>,
    ) -> SqlResult<bool> {
        if self.next_index == self.rows.len() && self.end.is_none() {
            self.read_batch(outer, registers, execution)?;
            let mut rows = (0..self.rows.len()).map(|index| self.rows.get_row(index));
            let mut load_row = |registers: &mut [Value]| {
                rows.next().map(|row| write_registers(registers, self.columns, row)).is_some()
            };
            prefetch_batch(&mut load_row, registers)?;
        }
        if self.next_index == self.rows.len() {
            return self.end.take().unwrap_or(Ok(())).map(|()| false);
        }
        write_registers(registers, self.columns, self.rows.get_row(self.next_index));
        self.next_index += 1;
        Ok(true)
    }

    fn read_batch(
        &mut self,
        outer: &mut dyn Operator,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let batch_size = (4 * self.rows.len()).max(MIN_BATCH_SIZE).min(self.max_batch_size);
        self.rows.clear();
        self.next_index = 0;
        while self.end.is_none()
            && self.rows.len() < batch_size
            && self.rows.get_byte_count() < MAX_BATCH_BYTES
        {
            match outer.fetch_row(registers, execution) {
                Ok(true) => self.rows.push(read_registers(registers, self.columns))?,
                result => self.end = Some(result.map(drop)),
            }
        }
        Ok(())
    }
}
