//! Merge joins.

use std::cmp::Ordering;

use celldb_sql_types::{SqlResult, Value, compare_values};

use super::BoxedOperator;
use super::join::{JoinAlgorithm, JoinNode};
use super::stored_input::ReadPosition;
use crate::execution::Execution;
use crate::registers::{read_registers, save_registers, write_registers};
use crate::rows::RowSpool;

pub(super) struct MergeJoin<'p> {
    node: &'p JoinNode,
    outer: BoxedOperator<'p>,
    inner: BoxedOperator<'p>,
    /// Whether `next_row` holds the first inner row after the group. Absent before the first fetch.
    has_next_row: Option<bool>,
    next_row: Vec<Value>,
    /// The inner rows that have `group_key`.
    group: Option<RowSpool>,
    /// The latest outer key without a null.
    group_key: Option<Vec<Value>>,
    /// Absent if the outer key has a null.
    position: Option<ReadPosition>,
}

impl<'p> MergeJoin<'p> {
    pub fn new(node: &'p JoinNode) -> Self {
        Self {
            node,
            outer: node.outer.node.create_operator(),
            inner: node.inner.node.create_operator(),
            has_next_row: None,
            next_row: Vec::new(),
            group: None,
            group_key: None,
            position: None,
        }
    }

    /// Collects the inner rows that have the outer row's key, and returns their number.
    fn read_group(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<usize> {
        let JoinNode { outer, inner, .. } = self.node;
        outer.keys.save_key(registers, self.group_key.get_or_insert_default());
        let group = self
            .group
            .get_or_insert_with(|| RowSpool::new(inner.columns.len(), execution.get_space()));
        group.clear();
        let mut has_row = match self.has_next_row {
            Some(has_row) => {
                write_registers(registers, &inner.columns, &self.next_row);
                has_row
            }
            None => self.inner.fetch_row(registers, execution)?,
        };
        while has_row {
            match compare_inner_with_outer(self.node, registers, execution)? {
                Ordering::Less => {}
                Ordering::Equal => group.push(read_registers(registers, &inner.columns))?,
                Ordering::Greater => break,
            }
            has_row = self.inner.fetch_row(registers, execution)?;
        }
        save_registers(registers, &inner.columns, &mut self.next_row);
        self.has_next_row = Some(has_row);
        Ok(group.len())
    }
}

/// An inner key with a null is less, so that it is skipped wherever it occurs.
fn compare_inner_with_outer(
    node: &JoinNode,
    registers: &[Value],
    execution: &Execution,
) -> SqlResult<Ordering> {
    let (inner, outer) = (&node.inner.keys, &node.outer.keys);
    if inner.has_null(registers) {
        return Ok(Ordering::Less);
    }
    for ((left, right), &data_type) in
        inner.read_key(registers).zip(outer.read_key(registers)).zip(&outer.types)
    {
        let ordering = compare_values(left, right, data_type, &execution.environment)?;
        if ordering.is_ne() {
            return Ok(ordering);
        }
    }
    Ok(Ordering::Equal)
}

impl JoinAlgorithm for MergeJoin<'_> {
    fn fetch_outer_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        if !self.outer.fetch_row(registers, execution)? {
            return Ok(false);
        }
        let outer = &self.node.outer;
        self.position = (!outer.keys.has_null(registers)).then(ReadPosition::default);
        if self.position.is_none()
            || self.group_key.as_ref().is_some_and(|key| outer.keys.is_equal_to(registers, key))
        {
            return Ok(true);
        }
        let row_count = self.read_group(registers, execution)?;
        Ok(row_count > 0 || self.has_next_row == Some(true) || outer.is_preserved)
    }

    fn fetch_candidate(&mut self, registers: &mut [Value], _: &Execution) -> SqlResult<bool> {
        let (Some(position), Some(group)) = (&mut self.position, &self.group) else {
            return Ok(false);
        };
        let row = position.read_row(group)?;
        Ok(row.map(|row| write_registers(registers, &self.node.inner.columns, row)).is_some())
    }

    fn reset(&mut self) {
        (self.has_next_row, self.group_key) = (None, None);
        self.outer.reset();
        self.inner.reset();
    }
}
