//! Set-returning functions, in `FROM` and in the select list.

use std::ops::Range;
use std::sync::Arc;

use celldb_sql_planner::plan::{Callee, PlanNode, Scalar, ScalarKind, SetCall, Slot};
use celldb_sql_types::{RowIterator, SqlResult, Value, count_steps};

use super::stored_input::{ReadPosition, StoredInput};
use super::system_scan::SystemScan;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, clear_registers, to_registers};

/// For each input row, returns the rows of all calls side by side.
struct SetCallsNode {
    input: BoxedNode,
    calls: Box<[Call]>,
    ordinality: Option<Register>,
}

/// Volatile calls in `FROM` that read no outer row. They run once, however often their query starts.
struct StoredCallsNode {
    calls: SetCallsNode,
    columns: Box<[Register]>,
}

struct StoredCalls<'p> {
    rows: StoredInput<'p>,
    position: ReadPosition,
}

struct Call {
    callee: Arc<Callee>,
    program: Program,
    arguments: Range<Register>,
    columns: Box<[Register]>,
    is_in_select_list: bool,
    system_scan: Option<SystemScan>,
}

struct SetCalls<'p> {
    node: &'p SetCallsNode,
    input: BoxedOperator<'p>,
    /// One for each call. It is absent after its last row.
    iterators: Vec<Option<RowIterator>>,
    /// The number of rows returned for the current input row.
    row_count: i64,
}

impl Compiler<'_> {
    /// `system_scan` is present only for a single call.
    pub(super) fn compile_set_calls(
        &mut self,
        input: Option<&PlanNode>,
        calls: &[SetCall],
        ordinality: Option<Slot>,
        mut system_scan: Option<SystemScan>,
    ) -> SqlResult<BoxedNode> {
        let is_in_select_list = input.is_some();
        let input = match input {
            Some(input) => self.compile_node(input)?,
            None => self.compile_values(&[], &[Vec::new()])?,
        };
        let compile_call = |call: &SetCall| {
            let mut builder = self.create_builder();
            Call {
                callee: Arc::clone(&call.callee),
                arguments: builder.add_values(&call.arguments),
                program: builder.finish(),
                columns: to_registers(&call.columns),
                is_in_select_list,
                system_scan: system_scan.take(),
            }
        };
        let ordinality = ordinality.map(Slot::get_index);
        let node =
            SetCallsNode { input, calls: calls.iter().map(compile_call).collect(), ordinality };
        let is_variable =
            |node: &Scalar| matches!(node.kind, ScalarKind::Slot(_) | ScalarKind::Subplan { .. });
        let arguments = || calls.iter().flat_map(|call| &call.arguments);
        let has_effects = calls.iter().any(|call| call.callee.is_volatile())
            || arguments().any(Scalar::is_volatile);
        if is_in_select_list
            || !has_effects
            || arguments().any(|argument| argument.contains(&is_variable))
        {
            return Ok(Box::new(node));
        }
        let columns =
            node.calls.iter().flat_map(|call| &call.columns).copied().chain(ordinality).collect();
        Ok(Box::new(StoredCallsNode { calls: node, columns }))
    }
}

impl Node for SetCallsNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let (input, iterators) = (self.input.create_operator(), Vec::new());
        Box::new(SetCalls { node: self, input, iterators, row_count: 0 })
    }
}

impl Call {
    fn open_rows(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<RowIterator> {
        self.program.run(registers, execution)?;
        let (arguments, environment) = (&registers[self.arguments.clone()], &execution.environment);
        if let Some(scan) = &self.system_scan {
            return scan.open_rows(arguments.first(), registers, execution);
        }
        if self.callee.returns_set() {
            let open = if self.is_in_select_list { Callee::open_values } else { Callee::open_rows };
            return open(&self.callee, arguments.iter().map(Value::copy).collect(), environment);
        }
        Ok(Box::new(std::iter::once(Ok(vec![self.callee.call(arguments, environment)?]))))
    }
}

impl Operator for SetCalls<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        while self.row_count > 0 || self.input.fetch_row(registers, execution)? {
            count_steps(1)?;
            let mut has_row = false;
            for (index, call) in self.node.calls.iter().enumerate() {
                if self.row_count == 0 {
                    self.iterators.push(Some(call.open_rows(registers, execution)?));
                }
                let iterator = &mut self.iterators[index];
                let Some(row) = iterator.as_mut().and_then(Iterator::next) else {
                    *iterator = None;
                    clear_registers(registers, &call.columns);
                    continue;
                };
                has_row = true;
                for (&column, value) in call.columns.iter().zip(row?) {
                    registers[column] = value;
                }
            }
            if has_row {
                self.row_count += 1;
                if let Some(ordinality) = self.node.ordinality {
                    registers[ordinality] = Value::Int(self.row_count);
                }
                return Ok(true);
            }
            self.iterators.clear();
            self.row_count = 0;
        }
        Ok(false)
    }

    fn reset(&mut self) {
        self.iterators.clear();
        self.row_count = 0;
        self.input.reset();
    }
}

impl Node for StoredCallsNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let rows = StoredInput::new(&self.calls, &self.columns);
        Box::new(StoredCalls { rows, position: ReadPosition::default() })
    }
}

impl Operator for StoredCalls<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        self.rows.fetch_row(&mut self.position, registers, execution)
    }

    fn reset(&mut self) {
        self.position = ReadPosition::default();
    }
}
