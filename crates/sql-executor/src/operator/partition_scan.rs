//! Scans of partitioned tables. A leaf is locked when it is first read.

use std::sync::Arc;

use celldb_sql_binder::partition::{combine_row_id, is_leaf_row_id};
use celldb_sql_catalog::Oid;
use celldb_sql_planner::plan::{self, PlanNode, Pruning, Slot};
use celldb_sql_types::{SqlError, SqlResult, Value, count_steps};
use celldb_transaction::{AccessPath, Direction, KeyRange, ScanSpec, TableLock, TableLockMode};
use rustc_hash::FxHashMap;

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, to_registers};
use crate::rows::{OrderKey, compare_rows};

struct PartitionScanNode {
    pruning: Arc<Pruning>,
    operands: Program,
    first_operand: Register,
    inputs: Box<[Input]>,
    /// By the id of the leaf.
    input_indexes: FxHashMap<Oid, usize>,
    row_id: Option<Register>,
    /// They refer to `merged_columns`. If there are none, the inputs are read in turn.
    merge_keys: Box<[OrderKey]>,
    merged_columns: Vec<Register>,
    /// The partitioned table's own tree, which is empty.
    own_scan: Arc<ScanSpec>,
}

struct Input {
    node: BoxedNode,
    lock: TableLock,
    leaf_number: usize,
}

struct PartitionScan<'p> {
    node: &'p PartitionScanNode,
    /// For the inputs that some start has selected, by their index.
    operators: FxHashMap<usize, BoxedOperator<'p>>,
    has_started: bool,
    /// The selected inputs that have not started, the first one last.
    pending_indexes: Vec<usize>,
    /// The input of the last returned row.
    current: Option<(usize, BoxedOperator<'p>)>,
    /// The next row of each other input of a merge, the first one last.
    waiting_rows: Vec<(usize, Vec<Value>)>,
    /// The memory of the last returned row of a merge.
    spare_row: Vec<Value>,
}

impl Compiler<'_> {
    pub(super) fn compile_partition_scan(
        &mut self,
        scan: &plan::PartitionScan,
        output: &[Slot],
    ) -> SqlResult<BoxedNode> {
        let plan::PartitionScan { pruning, inputs, leaves, row_id, merge_keys } = scan;
        let lock = self.table_locks.iter().find(|lock| lock.table_id == pruning.table_id);
        let mode = lock.map_or(TableLockMode::AccessShare, |lock| lock.mode);
        let compile_input = |(node, &(table_id, leaf_number)): (&PlanNode, _)| {
            let lock = TableLock { table_id, mode };
            Ok(Input { node: self.compile_node(node)?, lock, leaf_number })
        };
        let inputs = inputs.iter().zip(leaves).map(compile_input).collect::<SqlResult<_>>()?;
        let mut builder = self.create_builder();
        let first_operand = builder.add_values(&pruning.operands).start;
        let (operands, mut merged_columns) = (builder.finish(), to_registers(output).into_vec());
        let table = self.get_table_schema(pruning.table_id)?;
        Ok(Box::new(PartitionScanNode {
            pruning: Arc::clone(pruning),
            operands,
            first_operand,
            inputs,
            input_indexes: leaves.iter().map(|leaf| leaf.0).zip(0..).collect(),
            row_id: output.contains(row_id).then(|| row_id.get_index()),
            merge_keys: (merge_keys.iter())
                .map(|key| self.compile_order_key(key, &mut merged_columns))
                .collect(),
            merged_columns,
            own_scan: Arc::new(ScanSpec { table, path: AccessPath::Table, columns: Vec::new() }),
        }))
    }
}

impl Node for PartitionScanNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(PartitionScan {
            node: self,
            operators: FxHashMap::default(),
            has_started: false,
            pending_indexes: Vec::new(),
            current: None,
            waiting_rows: Vec::new(),
            spare_row: Vec::new(),
        })
    }
}

impl<'p> PartitionScan<'p> {
    fn select_inputs(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let (node, context) = (self.node, &execution.environment);
        node.operands.run(registers, execution)?;
        let operands = &registers[node.first_operand..];
        let leaf_ids = node.pruning.select_leaves(&|index| operands.get(index), context)?;
        self.pending_indexes.extend(leaf_ids.iter().filter_map(|id| node.input_indexes.get(id)));
        self.pending_indexes.sort_unstable_by(|left, right| right.cmp(left));
        // A new partition conflicts with the reads of its siblings, or else with this one.
        if self.pending_indexes.is_empty() && execution.store.records_reads() {
            let mut cursor =
                execution.store.open_cursor(execution.get_command()?, &node.own_scan, None)?;
            cursor.seek(KeyRange::ALL, Direction::Forward, context)?;
            cursor.fetch_row(registers, context)?;
        }
        Ok(())
    }

    fn switch_input(&mut self, next: Option<(usize, BoxedOperator<'p>)>) {
        self.operators.extend(std::mem::replace(&mut self.current, next));
    }

    /// Returns whether there is another input, which is then the current one.
    fn start_next_input(&mut self, execution: &Execution) -> SqlResult<bool> {
        self.switch_input(None);
        let Some(index) = self.pending_indexes.pop() else { return Ok(false) };
        count_steps(4)?;
        let input = &self.node.inputs[index];
        let operator = match self.operators.remove(&index) {
            Some(mut operator) => {
                operator.reset();
                operator
            }
            None => {
                execution.store.join_command(execution.get_command()?, &[input.lock])?;
                input.node.create_operator()
            }
        };
        self.current = Some((index, operator));
        Ok(true)
    }

    fn fetch_current(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Some((index, operator)) = &mut self.current else { return Ok(false) };
        if !operator.fetch_row(registers, execution)? {
            return Ok(false);
        }
        if let Some(register) = self.node.row_id {
            let row_id = registers[register].as_int().filter(|&row_id| is_leaf_row_id(row_id));
            let row_id =
                row_id.ok_or_else(|| SqlError::internal("a row id violates PARTITION-3"))?;
            let leaf_number = self.node.inputs[*index].leaf_number;
            registers[register] = Value::Int(combine_row_id(leaf_number, row_id));
        }
        Ok(true)
    }

    /// Adds the next row of the current input to `waiting_rows`.
    fn queue_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let has_row = self.fetch_current(registers, execution)?;
        let (true, &Some((index, _))) = (has_row, &self.current) else { return Ok(()) };
        let PartitionScanNode { merge_keys, merged_columns, .. } = self.node;
        let mut row = std::mem::take(&mut self.spare_row);
        row.resize(merged_columns.len(), Value::Null);
        row.iter_mut()
            .zip(merged_columns)
            .for_each(|(value, &column)| value.assign(&registers[column]));
        let position = self.waiting_rows.partition_point(|(other_index, other)| {
            let ordering = compare_rows(other, &row, merge_keys, &execution.environment);
            ordering.then(other_index.cmp(&index)).is_gt()
        });
        self.waiting_rows.insert(position, (index, row));
        Ok(())
    }

    fn merge_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        self.queue_row(registers, execution)?;
        while !self.pending_indexes.is_empty() && self.start_next_input(execution)? {
            self.queue_row(registers, execution)?;
        }
        let Some((index, mut row)) = self.waiting_rows.pop() else { return Ok(false) };
        for (value, &column) in row.iter_mut().zip(&self.node.merged_columns) {
            std::mem::swap(value, &mut registers[column]);
        }
        self.spare_row = row;
        if let Some(next) = self.operators.remove_entry(&index) {
            self.switch_input(Some(next));
        }
        Ok(true)
    }
}

impl Operator for PartitionScan<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.select_inputs(registers, execution)?;
        }
        if !self.node.merge_keys.is_empty() {
            return self.merge_row(registers, execution);
        }
        while !self.fetch_current(registers, execution)? {
            if !self.start_next_input(execution)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn skip_rows(&mut self, max_count: i64, execution: &Execution) -> SqlResult<i64> {
        match &mut self.current {
            Some((_, input)) if self.node.merge_keys.is_empty() => {
                input.skip_rows(max_count, execution)
            }
            _ => Ok(0),
        }
    }

    fn reset(&mut self) {
        self.switch_input(None);
        self.has_started = false;
        self.pending_indexes.clear();
        self.waiting_rows.clear();
    }
}
