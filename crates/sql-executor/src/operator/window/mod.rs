//! Window functions. The rows of a partition are read only as far as the functions need them.

mod frame;
mod function;
mod partition;

use celldb_sql_planner::plan::{FrameBound, FrameUnit, PlanNode, Slot, SortKey, WindowCall};
use celldb_sql_types::{SqlResult, Value};

use self::function::{Call, CallState, find_deferred_argument};
use self::partition::{Marker, Partition};
use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, add_column, to_registers};
use crate::rows::OrderKey;

struct WindowNode {
    input: BoxedNode,
    partition_keys: KeyColumns,
    order_keys: KeyColumns,
    /// The first of `order_keys`, to which `RANGE` offsets apply.
    range_key: Option<OrderKey>,
    /// Computes the arguments, filters and frame boundaries for an input row.
    program: Program,
    /// The registers of a stored row. The first `input_column_count` are those of the input.
    columns: Vec<Register>,
    input_column_count: usize,
    /// The position in a stored row of the number of its peer group, which counts from 0.
    group_index: usize,
    calls: Box<[Call]>,
    /// Reads all peers of a row before returning it. PostgreSQL does so for each frame that ends
    /// with them, which shows only if the input is volatile.
    reads_peers: bool,
}

struct Window<'p> {
    node: &'p WindowNode,
    partition: Partition<'p>,
    /// Empty before the first row of a partition.
    states: Vec<CallState<'p>>,
    next_index: usize,
    peer_end: Marker,
}

impl Compiler<'_> {
    pub(super) fn compile_window(
        &mut self,
        input: &PlanNode,
        partition_keys: &[Slot],
        order_keys: &[SortKey],
        calls: &[WindowCall],
    ) -> SqlResult<BoxedNode> {
        let mut columns = to_registers(&input.output).into_vec();
        let range_key = order_keys.first().map(|key| self.compile_order_key(key, &mut columns));
        let group_index = add_column(&mut columns, self.layout.allocate(1));
        let parts = Vec::from_iter(calls.iter().map(|call| {
            let argument =
                find_deferred_argument(call).map(|argument| self.compile_value(argument));
            (self.compile_frame(&call.frame), argument)
        }));
        let ends_with_peers = |WindowCall { frame, .. }: &WindowCall| {
            frame.unit != FrameUnit::Rows && frame.end == FrameBound::CurrentRow
        };
        let reads_peers =
            !order_keys.is_empty() && calls.iter().any(ends_with_peers) && is_volatile(input);
        let mut builder = self.create_builder();
        let compile_call = |(call, (frame, argument))| {
            Call::new(call, frame, argument, &mut builder, &mut columns)
        };
        Ok(Box::new(WindowNode {
            calls: calls.iter().zip(parts).map(compile_call).collect::<SqlResult<_>>()?,
            program: builder.finish(),
            input: self.compile_node(input)?,
            partition_keys: self.compile_keys(partition_keys),
            order_keys: self.compile_keys(order_keys.iter().map(|key| &key.slot)),
            range_key,
            reads_peers,
            columns,
            input_column_count: input.output.len(),
            group_index,
        }))
    }
}

fn is_volatile(node: &PlanNode) -> bool {
    let mut is_found = false;
    node.kind.visit_scalars(&mut |scalar| is_found |= scalar.is_volatile());
    is_found || node.list_inputs().into_iter().any(is_volatile)
}

impl Node for WindowNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Window {
            node: self,
            partition: Partition::new(self),
            states: Vec::new(),
            next_index: 0,
            peer_end: Marker::default(),
        })
    }
}

impl Operator for Window<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let mut rows = self.partition.open_rows(registers, execution);
        if !rows.has_row(self.next_index)? {
            if !rows.begin_next_partition()? {
                return Ok(false);
            }
            self.next_index = 0;
        }
        if self.next_index == 0 {
            self.states.clear();
            self.peer_end = Marker::default();
            for call in &self.node.calls {
                self.states.push(CallState::new(call, &mut rows)?);
            }
        }
        for state in &mut self.states {
            state.write_result(self.next_index, &mut rows)?;
        }
        if self.node.reads_peers {
            self.peer_end.advance_to_group(self.next_index, 1, &mut rows)?;
        }
        rows.load_row(self.next_index)?;
        self.next_index += 1;
        Ok(true)
    }

    fn reset(&mut self) {
        self.next_index = 0;
        self.partition.reset();
    }
}
