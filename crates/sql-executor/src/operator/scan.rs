//! Scans of tables and indexes.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_planner::plan::{Slot, TableScan, TermCondition};
use celldb_sql_types::{SqlResult, Value, count_steps, sql_error};
use celldb_transaction::{AccessPath, Cursor, KeyRange, ScanColumn, ScanSpec};

use super::key_ranges::{RangeQueue, RangesNode};
use super::read_filter::{LateConditions, LateFilter, ScanExpression};
use super::read_narrowing::{ScanId, add_condition};
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::Register;
use crate::table_schema::find_access_path;

struct ScanNode {
    spec: Arc<ScanSpec>,
    row_id: Option<Register>,
    ranges: RangesNode,
    term_search: Option<TermSearch>,
    filter: Program,
    has_filter: bool,
    id: ScanId,
    read_filter: Option<ScanExpression>,
    late_conditions: Option<LateConditions>,
    is_unique: bool,
    skips_locked_rows: bool,
}

/// The operands of the `conditions` are in the registers of [`RangesNode::equal_key`].
struct TermSearch {
    index_number: usize,
    conditions: Vec<TermCondition>,
}

struct Scan<'p> {
    node: &'p ScanNode,
    cursor: Option<Cursor>,
    /// Absent if there is only one range.
    queue: Option<Box<RangeQueue>>,
    /// Present until the first matching row.
    late_filter: Option<Rc<LateFilter>>,
    phase: Phase,
    rejected_row_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Start,
    InRange,
    BetweenRanges,
}

impl Compiler<'_> {
    pub(super) fn compile_scan(&mut self, scan: &TableScan) -> SqlResult<BoxedNode> {
        let table = self.get_table_schema(scan.table_id)?;
        let create_column = |&(column_index, slot): &(usize, Slot)| ScanColumn {
            column_index,
            output_index: slot.get_index(),
        };
        let columns = scan.columns.iter().map(create_column).collect();
        let definition = self.catalog.get_table(scan.table_id)?;
        if !definition.is_populated() {
            let name = &definition.name;
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \"{name}\" has not been populated"
            )
            .with_hint("Use the REFRESH MATERIALIZED VIEW command."));
        }
        let (path, term_search) = match find_access_path(&table, scan.index_id)? {
            AccessPath::Index(index_number) if !scan.term_conditions.is_empty() => (
                AccessPath::Table,
                Some(TermSearch { index_number, conditions: scan.term_conditions.clone() }),
            ),
            path => (path, None),
        };
        let spec = ScanSpec { path, table, columns };
        Ok(Box::new(ScanNode {
            row_id: scan.row_id.map(Slot::get_index),
            ranges: self.compile_ranges(scan, &spec),
            spec: Arc::new(spec),
            term_search,
            filter: self.compile_conditions(&scan.filter),
            has_filter: !scan.filter.is_empty(),
            id: ScanId::new(scan),
            read_filter: ScanExpression::from_filter(scan, self),
            late_conditions: LateConditions::new(scan, self),
            is_unique: scan.is_unique,
            skips_locked_rows: self.skipping_locks.iter().any(|lock| Some(lock.1) == scan.row_id),
        }))
    }
}

impl Node for ScanNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Scan {
            node: self,
            cursor: None,
            queue: None,
            late_filter: None,
            phase: Phase::Start,
            rejected_row_count: 0,
        })
    }
}

impl ScanNode {
    fn open_cursor<'c>(
        &self,
        cursor: &'c mut Option<Cursor>,
        execution: &Execution,
    ) -> SqlResult<&'c mut Cursor> {
        if let Some(cursor) = cursor {
            return Ok(cursor);
        }
        let cursor = cursor.insert(execution.store.open_cursor(
            execution.get_command()?,
            &self.spec,
            None,
        )?);
        if self.skips_locked_rows {
            cursor.set_skips_locked_rows();
        }
        Ok(cursor)
    }
}

/// Returns `None` if no entry can equal `key`.
fn create_equal_range(key: &[Value]) -> Option<KeyRange<&[Value]>> {
    match key {
        [] => Some(KeyRange::ALL),
        _ => (!key.iter().any(Value::is_null)).then(|| KeyRange::from_prefix(key)),
    }
}

impl Scan<'_> {
    /// Returns whether there is another range.
    fn seek_next_range(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let (ScanNode { ranges, read_filter, .. }, context) = (self.node, &execution.environment);
        let cursor = self.node.open_cursor(&mut self.cursor, execution)?;
        if self.phase == Phase::Start {
            ranges.program.run(registers, execution)?;
            if execution.store.records_reads() {
                let bound = read_filter
                    .as_ref()
                    .and_then(|filter| filter.bind_values(registers, execution));
                let mut filter = bound.map(|filter| Rc::new(filter) as _);
                if self.node.late_conditions.is_some() {
                    filter = add_condition(filter, self.late_filter.insert(Rc::default()).clone());
                }
                let filters = &execution.shared.narrowing_filters;
                cursor.set_filter(filters.narrow_filter(self.node.id, filter));
            }
            if let Some(key) = ranges.equal_key.clone() {
                if let Some(TermSearch { index_number, conditions }) = &self.node.term_search {
                    let mut groups = Vec::new();
                    for (TermCondition { key, symbol }, operand) in
                        conditions.iter().zip(&registers[key])
                    {
                        groups.extend(key.list_required_terms(symbol, operand, context)?);
                    }
                    return cursor.seek_terms(*index_number, &groups, context).map(|()| true);
                }
                let Some(range) = create_equal_range(&registers[key]) else { return Ok(false) };
                return cursor.seek(range, ranges.direction, context).map(|()| true);
            }
            self.queue.get_or_insert_default().start(ranges, registers, context);
        }
        let Some(queue) = &mut self.queue else { return Ok(false) };
        loop {
            if let Some(range) = queue.take_range() {
                return cursor.seek(range, ranges.direction, context).map(|()| true);
            }
            if !queue.fill_batch(ranges, registers, execution)? {
                return Ok(false);
            }
            if queue.list_ranges().len() > 1 && cursor.may_block() {
                cursor.prefetch_ranges(queue.list_ranges(), context)?;
            }
        }
    }
}

impl Operator for Scan<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let node = self.node;
        loop {
            if let (Phase::InRange, Some(cursor)) = (self.phase, &mut self.cursor) {
                while let Some(row_id) = cursor.fetch_row(registers, &execution.environment)? {
                    count_steps(1)?;
                    execution.shared.read_row_count.update(|count| count + 1);
                    if let Some(register) = node.row_id {
                        registers[register].assign(&Value::Int(row_id));
                    }
                    let is_match = node.filter.test(registers, execution)?;
                    if node.is_unique {
                        self.phase = Phase::BetweenRanges;
                    }
                    if is_match {
                        if let Some(conditions) = &node.late_conditions
                            && let Some(filter) = self.late_filter.take()
                        {
                            conditions.bind_filter(&filter, registers, execution)?;
                        }
                        return Ok(true);
                    }
                    self.rejected_row_count += 1;
                }
                self.phase = Phase::BetweenRanges;
            }
            if !self.seek_next_range(registers, execution)? {
                return Ok(false);
            }
            self.phase = Phase::InRange;
        }
    }

    fn skip_rows(&mut self, max_count: i64, execution: &Execution) -> SqlResult<i64> {
        let mut count = 0;
        if let (Phase::InRange, Some(cursor), false) =
            (self.phase, &mut self.cursor, self.node.has_filter)
        {
            while count < max_count && cursor.try_skip_row()? {
                count_steps(1)?;
                count += 1;
            }
            execution.shared.read_row_count.update(|total| total + count as u64);
        }
        Ok(count)
    }

    fn reset(&mut self) {
        self.phase = Phase::Start;
    }

    fn count_rejected_rows(&self) -> u64 {
        self.rejected_row_count
    }

    fn may_block(&self) -> bool {
        self.cursor.as_ref().is_some_and(Cursor::may_block)
    }

    fn prefetch_starts(
        &mut self,
        starts: &mut dyn FnMut(&mut [Value]) -> bool,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let (ranges, context) = (&self.node.ranges, &execution.environment);
        let (mut queue, mut announced) = (RangeQueue::default(), Vec::new());
        let copy_range = |range: KeyRange<&[Value]>| {
            [range.start, range.end].map(|bound| bound.map(<[_]>::to_vec))
        };
        while ranges.skipped_keys.is_none() && self.node.term_search.is_none() && starts(registers)
        {
            // The start itself reports the error, if it is ever reached.
            if ranges.program.run(registers, execution).is_err() {
                break;
            }
            if let Some(key) = ranges.equal_key.clone() {
                announced.extend(create_equal_range(&registers[key]).map(copy_range));
            } else {
                queue.start(ranges, registers, context);
                queue.fill_batch(ranges, registers, execution)?;
                announced.extend(queue.list_ranges().map(copy_range));
            }
        }
        let announced = announced.iter().map(|bounds| {
            let [start, end] = bounds.each_ref().map(|bound| bound.as_ref().map(Vec::as_slice));
            KeyRange { start, end }
        });
        self.node.open_cursor(&mut self.cursor, execution)?.prefetch_ranges(announced, context)
    }
}
