//! `DISTINCT` and `DISTINCT ON`: the first row with each key.

use celldb_sql_planner::plan::{PlanNode, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::hash_passes::HashPasses;
use super::key_columns::KeyColumns;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, to_registers};
use crate::rows::KeyTable;

struct DistinctNode {
    input: BoxedNode,
    columns: Box<[Register]>,
    keys: KeyColumns,
    is_sorted: bool,
}

struct SortedDistinct<'p> {
    keys: &'p KeyColumns,
    input: BoxedOperator<'p>,
    previous_key: Option<Vec<Value>>,
}

struct HashDistinct<'p> {
    keys: &'p KeyColumns,
    input: HashPasses<'p>,
    seen_keys: KeyTable<'p>,
}

impl Compiler<'_> {
    pub(super) fn compile_distinct(
        &mut self,
        input: &PlanNode,
        keys: &[Slot],
        is_sorted: bool,
    ) -> SqlResult<BoxedNode> {
        let (columns, keys) = (to_registers(&input.output), self.compile_keys(keys));
        Ok(Box::new(DistinctNode { input: self.compile_node(input)?, columns, keys, is_sorted }))
    }
}

impl Node for DistinctNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let Self { input, columns, keys, is_sorted } = self;
        if *is_sorted {
            return Box::new(SortedDistinct {
                keys,
                input: input.create_operator(),
                previous_key: None,
            });
        }
        let input = HashPasses::new(&**input, columns);
        Box::new(HashDistinct { keys, input, seen_keys: KeyTable::new(&keys.types) })
    }
}

impl Operator for SortedDistinct<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        while self.input.fetch_row(registers, execution)? {
            if self.previous_key.as_ref().is_none_or(|key| !self.keys.is_equal_to(registers, key)) {
                self.keys.save_key(registers, self.previous_key.get_or_insert_default());
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn reset(&mut self) {
        self.previous_key = None;
        self.input.reset();
    }
}

impl Operator for HashDistinct<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Self { keys, input, seen_keys } = self;
        loop {
            while input.fetch_row(registers, execution)? {
                let hash = keys.compute_hash(registers);
                if seen_keys.find(hash, keys.read_key(registers)).is_none()
                    && !input.try_defer_row(
                        hash,
                        seen_keys.get_byte_count(),
                        registers,
                        execution,
                    )?
                {
                    return seen_keys.insert(hash, keys.read_key(registers)).map(|_| true);
                }
            }
            seen_keys.clear();
            if !input.begin_next_pass() {
                return Ok(false);
            }
        }
    }

    fn reset(&mut self) {
        self.seen_keys.clear();
        self.input.reset();
    }
}
