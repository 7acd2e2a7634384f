//! Hash aggregation. Grouping sets share one table, whose last key is the index of the set.
//!
//! A full table defers the rows of new groups to later passes. If the states of its own groups keep
//! growing, it sorts their remaining rows by group, and adds them just before it returns each group.

use celldb_sql_planner::plan::Aggregate;
use celldb_sql_types::{SqlResult, Type, Value, count_steps};

use super::hash_passes::HashPasses;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::aggregate::{Aggregates, CallState};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::registers::{Register, add_column, read_registers, to_registers, write_registers};
use crate::rows::{KeyTable, MemoryBudget, OrderKey, SortedRows, Sorter, hash_key};

/// A late row is the index of its group, followed by the deferred columns.
const LATE_ROW_ORDER: &[OrderKey] =
    &[OrderKey { index: 0, data_type: Type::Int8, is_descending: false, is_nulls_first: false }];

struct HashAggregateNode {
    input: BoxedNode,
    /// The registers of each set's key.
    set_keys: Vec<Box<[Register]>>,
    /// The sets that have a group even without rows.
    empty_set_indexes: Vec<usize>,
    /// Omits the dependent keys, which are stored but neither hashed nor compared.
    key_types: Vec<Type>,
    key_outputs: Vec<Register>,
    aggregates: Aggregates,
    /// Has the set for which a row is deferred.
    deferred_set: Register,
    deferred_columns: Vec<Register>,
}

struct HashAggregate<'p> {
    node: &'p HashAggregateNode,
    input: HashPasses<'p>,
    groups: KeyTable<'p>,
    /// The states of all calls, group after group.
    states: Vec<CallState<'p>>,
    state_budget: MemoryBudget,
    /// The rows of `groups` that arrive after their states have filled the memory.
    late_rows: Option<Sorter<'p>>,
    /// The same after the pass, with the row that has been fetched and not yet added.
    sorted_late_rows: Option<(SortedRows<'p>, Vec<Value>)>,
    /// Absent before the first fetch.
    next_group_index: Option<usize>,
}

impl Compiler<'_> {
    pub(super) fn compile_hash_aggregate(&mut self, plan: &Aggregate) -> SqlResult<BoxedNode> {
        let keys = self.compile_keys(plan.keys.iter().map(|key| &key.input));
        let mut node = HashAggregateNode {
            input: self.compile_node(&plan.input)?,
            set_keys: vec![keys.registers.clone()],
            empty_set_indexes: Vec::new(),
            key_types: keys.types.into(),
            key_outputs: to_registers(plan.keys.iter().map(|key| &key.output)).into(),
            aggregates: Aggregates::new(&plan.calls, self)?,
            deferred_set: self.layout.allocate(1),
            deferred_columns: keys.registers.to_vec(),
        };
        node.key_types.truncate(plan.keys.iter().take_while(|key| !key.is_dependent).count());
        for register in node.aggregates.list_inputs().chain([node.deferred_set]) {
            add_column(&mut node.deferred_columns, register);
        }
        if let Some(grouping) = &plan.grouping_sets {
            let null = self.add_constant(Value::Null);
            node.key_types.push(Type::Int8);
            node.key_outputs.push(grouping.set_index.get_index());
            node.set_keys.clear();
            for (set_index, set) in grouping.sets.iter().enumerate() {
                let mut key = vec![null; keys.registers.len()];
                set.iter().for_each(|&index| key[index] = keys.registers[index]);
                key.push(self.add_constant(Value::Int(set_index as i64)));
                node.set_keys.push(key.into());
                node.empty_set_indexes.extend(set.is_empty().then_some(set_index));
            }
        }
        Ok(Box::new(node))
    }
}

impl Node for HashAggregateNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(HashAggregate {
            node: self,
            input: HashPasses::new(&*self.input, &self.deferred_columns),
            groups: KeyTable::with_column_count(&self.key_types, self.key_outputs.len()),
            states: Vec::new(),
            state_budget: MemoryBudget::default(),
            late_rows: None,
            sorted_late_rows: None,
            next_group_index: None,
        })
    }
}

impl HashAggregate<'_> {
    fn clear_groups(&mut self) {
        self.groups.clear();
        (self.states, self.state_budget, self.late_rows, self.sorted_late_rows) =
            Default::default();
    }

    fn run_pass(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let node = self.node;
        while self.input.fetch_row(registers, execution)? {
            let set_indexes = if self.input.is_first_pass() {
                node.aggregates.program.run(registers, execution)?;
                0..node.set_keys.len()
            } else {
                let set_index = registers[node.deferred_set].as_int().unwrap_or_default() as usize;
                set_index..set_index + 1
            };
            count_steps(set_indexes.len())?;
            for set_index in set_indexes {
                self.add_row(set_index, registers, execution)?;
            }
        }
        if let Some(sorter) = self.late_rows.take() {
            let mut rows = sorter.finish(&execution.environment)?;
            let first_row = rows.fetch_row(&execution.environment)?.map(<[_]>::to_vec);
            self.sorted_late_rows = first_row.map(|row| (rows, row));
        }
        if self.groups.len() == 0 {
            for &set_index in &node.empty_set_indexes {
                let key = read_registers(registers, &node.set_keys[set_index]);
                self.add_group(hash_key(key.clone(), &node.key_types), key)?;
            }
        }
        Ok(())
    }

    fn add_group<'a>(
        &mut self,
        hash: u64,
        key: impl Iterator<Item = &'a Value>,
    ) -> SqlResult<usize> {
        let first_index = self.states.len();
        self.states.extend(self.node.aggregates.create_states());
        let states = &self.states[first_index..];
        self.state_budget.charge_bytes(size_of_val(states) + measure_states(states))?;
        self.groups.insert(hash, key)
    }

    #[inline]
    fn add_row(
        &mut self,
        set_index: usize,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let HashAggregateNode { set_keys, key_types, aggregates, deferred_set, .. } = self.node;
        let key = &set_keys[set_index];
        let hash = hash_key(read_registers(registers, key), key_types);
        let group_index = match self.groups.find(hash, read_registers(registers, key)) {
            Some(group_index) => group_index,
            None => {
                let table_bytes = self.groups.get_byte_count() + self.state_budget.get_byte_count();
                registers[*deferred_set] = Value::Int(set_index as i64);
                if self.input.try_defer_row(hash, table_bytes, registers, execution)? {
                    return Ok(());
                }
                self.add_group(hash, read_registers(registers, key))?
            }
        };
        if !aggregates.has_fixed_size && self.try_postpone_row(group_index, registers, execution)? {
            return Ok(());
        }
        let call_count = aggregates.get_call_count();
        let states = &mut self.states[group_index * call_count..][..call_count];
        if aggregates.has_fixed_size {
            return aggregates.add_row(states, registers, execution);
        }
        let old_size = measure_states(states);
        aggregates.add_row(states, registers, execution)?;
        self.state_budget.release_bytes(old_size);
        self.state_budget.charge_bytes(measure_states(states))
    }

    /// Makes the current row a late row if the states are too large. Returns whether it did.
    fn try_postpone_row(
        &mut self,
        group_index: usize,
        registers: &[Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let (columns, space) = (&self.node.deferred_columns, execution.get_space());
        // The states may take twice the size at which new groups are deferred, so that a table of
        // states that hardly grow needs no sort.
        if self.late_rows.is_none()
            && self.groups.len() > 1
            && space.should_spill(self.state_budget.get_byte_count() / 2)
        {
            self.late_rows =
                Some(Sorter::new(1 + columns.len(), LATE_ROW_ORDER, usize::MAX, space));
        }
        let Some(sorter) = &mut self.late_rows else { return Ok(false) };
        let group = Value::Int(group_index as i64);
        let get_value = |index| if index == 0 { &group } else { &registers[columns[index - 1]] };
        sorter.push(get_value, &execution.environment).map(|()| true)
    }

    fn add_late_rows(
        &mut self,
        group_index: usize,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let Some((rows, next_row)) = &mut self.sorted_late_rows else { return Ok(()) };
        let HashAggregateNode { aggregates, deferred_columns, .. } = self.node;
        let states = &mut self.states[group_index * aggregates.get_call_count()..];
        while next_row.first().and_then(Value::as_int) == Some(group_index as i64) {
            write_registers(registers, deferred_columns, &next_row[1..]);
            aggregates.add_row(states, registers, execution)?;
            next_row.clear();
            let row = rows.fetch_row(&execution.environment)?.unwrap_or_default();
            next_row.extend(row.iter().map(Value::copy));
        }
        Ok(())
    }
}

fn measure_states(states: &[CallState]) -> usize {
    states.iter().map(CallState::get_heap_size).sum()
}

impl Operator for HashAggregate<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let group_index = loop {
            match self.next_group_index {
                Some(index) if index < self.groups.len() => break index,
                Some(_) => {
                    self.clear_groups();
                    if !self.input.begin_next_pass() {
                        return Ok(false);
                    }
                }
                None => {}
            }
            self.run_pass(registers, execution)?;
            self.next_group_index = Some(0);
        };
        count_steps(1)?;
        self.next_group_index = Some(group_index + 1);
        self.add_late_rows(group_index, registers, execution)?;
        let HashAggregateNode { key_outputs, aggregates, .. } = self.node;
        write_registers(registers, key_outputs, self.groups.get_key(group_index));
        let states = &mut self.states[group_index * aggregates.get_call_count()..];
        aggregates.write_results(states, registers, execution).map(|()| true)
    }

    fn reset(&mut self) {
        self.clear_groups();
        self.next_group_index = None;
        self.input.reset();
    }
}
