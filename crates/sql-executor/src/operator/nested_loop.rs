//! Nested-loop joins.

use celldb_sql_types::{SqlResult, Value};

use super::BoxedOperator;
use super::join::{JoinAlgorithm, JoinNode};
use super::read_ahead::ReadAhead;
use super::stored_input::{ReadPosition, StoredInput};
use crate::execution::Execution;

const MAX_READ_AHEAD_ROW_COUNT: usize = 256;

/// Starts the inner input again for each outer row.
pub(super) struct NestedLoop<'p> {
    outer: BoxedOperator<'p>,
    inner: BoxedOperator<'p>,
    node: &'p JoinNode,
    /// Present once the inner input has been found to fetch pages.
    read_ahead: Option<Box<ReadAhead<'p>>>,
}

/// Runs the inner input once.
pub(super) struct MaterializedLoop<'p> {
    outer: BoxedOperator<'p>,
    inner: StoredInput<'p>,
    position: ReadPosition,
    /// Whether each inner row has matched. Missing entries are false.
    marks: Vec<bool>,
}

impl<'p> NestedLoop<'p> {
    pub fn new(node: &'p JoinNode) -> Self {
        Self {
            outer: node.outer.node.create_operator(),
            inner: node.inner.node.create_operator(),
            node,
            read_ahead: None,
        }
    }
}

impl JoinAlgorithm for NestedLoop<'_> {
    fn fetch_outer_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.inner.reset();
        if self.read_ahead.is_none() && self.node.can_read_ahead && self.inner.may_block() {
            let read_ahead = ReadAhead::new(&self.node.outer.columns, MAX_READ_AHEAD_ROW_COUNT);
            self.read_ahead = Some(Box::new(read_ahead));
        }
        match &mut self.read_ahead {
            Some(rows) => {
                rows.fetch_row(&mut *self.outer, registers, execution, |starts, registers| {
                    self.inner.prefetch_starts(starts, registers, execution)
                })
            }
            None => self.outer.fetch_row(registers, execution),
        }
    }

    fn fetch_candidate(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.inner.fetch_row(registers, execution)
    }

    fn reset(&mut self) {
        self.read_ahead = None;
        self.outer.reset();
    }
}

impl<'p> MaterializedLoop<'p> {
    pub fn new(node: &'p JoinNode) -> Self {
        Self {
            outer: node.outer.node.create_operator(),
            inner: StoredInput::new(&*node.inner.node, &node.inner.columns),
            position: ReadPosition::default(),
            marks: Vec::new(),
        }
    }
}

impl JoinAlgorithm for MaterializedLoop<'_> {
    fn fetch_outer_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.position.next_index = 0;
        self.outer.fetch_row(registers, execution)
    }

    fn fetch_candidate(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.inner.fetch_row(&mut self.position, registers, execution)
    }

    fn mark_candidate(&mut self) {
        let row_count = self.position.next_index;
        self.marks.resize(self.marks.len().max(row_count), false);
        self.marks[row_count - 1] = true;
    }

    fn fetch_unmarked_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        while self.fetch_candidate(registers, execution)? {
            if self.marks.get(self.position.next_index - 1) != Some(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn reset(&mut self) {
        (self.position, self.marks) = Default::default();
        self.outer.reset();
        self.inner.reset();
    }
}
