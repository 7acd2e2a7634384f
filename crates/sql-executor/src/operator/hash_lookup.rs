//! Look-ups in a hash table that is built once for all starts.

use celldb_sql_planner::plan::{PlanNode, Scalar, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::join_table::JoinTable;
use super::key_columns::KeyColumns;
use super::key_tracking::KeyTracker;
use super::read_narrowing::KeySources;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, add_column, read_registers, to_registers, write_registers};
use crate::rows::{SpilledCursor, SpilledTable};

struct HashLookupNode {
    input: BoxedNode,
    columns: Vec<Register>,
    keys: KeyColumns,
    /// Computes `probe`.
    program: Program,
    probe: KeyColumns,
    key_sources: Option<KeySources>,
}

struct HashLookup<'p> {
    node: &'p HashLookupNode,
    table: Option<LookupTable<'p>>,
    has_started: bool,
    tracker: KeyTracker,
}

struct LookupTable<'p> {
    /// The first rows of the input.
    resident_rows: JoinTable<'p>,
    /// The other rows, unless their keys have a null.
    spilled_rows: Option<SpilledTable>,
    /// The current search in `spilled_rows`.
    cursor: Option<SpilledCursor>,
    searched_key: Vec<Value>,
}

impl Compiler<'_> {
    pub(super) fn compile_hash_lookup(
        &mut self,
        input: &PlanNode,
        keys: &[Slot],
        values: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        // An empty table needs no probe, but its keys are computed for the tracker.
        let has_effect = values.iter().any(|value| value.is_volatile() || value.has_subplan());
        let key_sources = if has_effect { None } else { self.find_key_sources(input, keys) };
        let (mut columns, keys) = (to_registers(&input.output).into_vec(), self.compile_keys(keys));
        keys.registers.iter().for_each(|&register| _ = add_column(&mut columns, register));
        let input = self.compile_node(input)?;
        let mut builder = self.create_builder();
        let registers = values.iter().map(|value| builder.add_value(value)).collect();
        let probe = KeyColumns { registers, types: keys.types.clone() };
        Ok(Box::new(HashLookupNode {
            input,
            columns,
            keys,
            program: builder.finish(),
            probe,
            key_sources,
        }))
    }
}

impl Node for HashLookupNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(HashLookup {
            node: self,
            table: None,
            has_started: false,
            tracker: KeyTracker::default(),
        })
    }
}

impl HashLookupNode {
    fn build_table(
        &self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<LookupTable<'_>> {
        let (Self { keys, columns, .. }, space) = (self, execution.get_space());
        let (mut resident_rows, mut spilled_rows) = (JoinTable::new(keys, columns, space), None);
        let mut input = self.input.create_operator();
        while input.fetch_row(registers, execution)? {
            if spilled_rows.is_none() && space.should_spill(resident_rows.get_byte_count()) {
                spilled_rows = Some(SpilledTable::new(columns.len(), space));
            }
            match &mut spilled_rows {
                None => resident_rows.add_row(registers)?,
                Some(_) if keys.has_null(registers) => {}
                Some(rows) => {
                    rows.push(keys.compute_hash(registers), read_registers(registers, columns))?
                }
            }
        }
        Ok(LookupTable { resident_rows, spilled_rows, cursor: None, searched_key: Vec::new() })
    }
}

impl LookupTable<'_> {
    fn search_key(&mut self, probe: &KeyColumns, registers: &[Value]) {
        self.resident_rows.search_key(probe, registers);
        if self.spilled_rows.is_some() {
            self.cursor = Some(SpilledCursor::for_hash(probe.compute_hash(registers)));
            probe.save_key(registers, &mut self.searched_key);
        }
    }

    fn fetch_match(&mut self, node: &HashLookupNode, registers: &mut [Value]) -> SqlResult<bool> {
        if self.resident_rows.fetch_match(registers)?.is_some() {
            return Ok(true);
        }
        let (Some(rows), Some(cursor)) = (&self.spilled_rows, &mut self.cursor) else {
            return Ok(false);
        };
        while let Some(row) = rows.fetch_row(cursor)? {
            write_registers(registers, &node.columns, row);
            if node.keys.is_equal_to(registers, &self.searched_key) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Operator for HashLookup<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let table = match &mut self.table {
            Some(table) => table,
            None => {
                let tracker = KeyTracker::new(self.node.key_sources.as_ref(), registers, execution);
                let table = self.table.insert(self.node.build_table(registers, execution)?);
                self.tracker = tracker;
                table
            }
        };
        if !std::mem::replace(&mut self.has_started, true) {
            let HashLookupNode { program, probe, .. } = self.node;
            if table.resident_rows.get_row_count() > 0 {
                program.run(registers, execution)?;
                table.search_key(probe, registers);
            } else if self.tracker.get_row_count().is_some()
                && program.run(registers, execution).is_err()
            {
                self.tracker = KeyTracker::default();
            }
            self.tracker.add_key(probe, registers);
        }
        table.fetch_match(self.node, registers)
    }

    fn reset(&mut self) {
        self.has_started = false;
    }
}

impl Drop for HashLookup<'_> {
    fn drop(&mut self) {
        std::mem::take(&mut self.tracker).finish(&self.node.probe);
    }
}
