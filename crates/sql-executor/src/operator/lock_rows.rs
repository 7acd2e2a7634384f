//! `FOR UPDATE` and its weaker forms.

use std::sync::Arc;

use celldb_sql_binder::partition::split_row_id;
use celldb_sql_planner::plan::{LockStrength, PlanNode, RecheckStep, RowLock, WaitPolicy};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::{
    LockMode, LockOutcome, RowLockRequest, TableLock, TableLockMode, TableSchema,
};

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{Evaluation, Program};
use crate::registers::{Register, to_registers};

struct LockRowsNode {
    input: BoxedNode,
    locks: Box<[Lock]>,
    recheck: Box<[Recheck]>,
}

/// See [`RecheckStep`].
enum Recheck {
    Test(Program),
    Assign(Register, Evaluation),
    Match(Box<[Register]>, Program),
}

struct Lock {
    table: Arc<TableSchema>,
    /// Those of a partitioned table.
    leaves: Box<[Arc<TableSchema>]>,
    row_id: Register,
    request: RowLockRequest,
    /// The index in the table and the register of each used column.
    columns: Box<[(usize, Register)]>,
}

struct LockRows<'p> {
    node: &'p LockRowsNode,
    input: BoxedOperator<'p>,
    /// The values of the input that newer versions have replaced.
    replaced_values: Vec<(Register, Value)>,
}

impl Compiler<'_> {
    pub(super) fn compile_lock_rows(
        &mut self,
        input: &PlanNode,
        locks: &[RowLock],
        recheck: &[RecheckStep],
    ) -> SqlResult<BoxedNode> {
        Ok(Box::new(LockRowsNode {
            locks: locks.iter().map(|lock| self.compile_lock(lock)).collect::<SqlResult<_>>()?,
            input: self.compile_node(input)?,
            recheck: recheck.iter().map(|step| self.compile_recheck(step)).collect(),
        }))
    }

    fn compile_recheck(&mut self, step: &RecheckStep) -> Recheck {
        let conditions = std::slice::from_ref(step.get_scalar());
        match step {
            RecheckStep::Test(_) => Recheck::Test(self.compile_conditions(conditions)),
            RecheckStep::Assign(slot, value) => {
                Recheck::Assign(slot.get_index(), self.compile_value(value))
            }
            RecheckStep::Match(slots, _) => {
                Recheck::Match(to_registers(slots), self.compile_conditions(conditions))
            }
        }
    }

    fn compile_lock(&mut self, lock: &RowLock) -> SqlResult<Lock> {
        let RowLock { table_id, row_id, strength, wait_policy, ref columns } = *lock;
        let mode = match strength {
            LockStrength::KeyShare => LockMode::KeyShare,
            LockStrength::Share => LockMode::Share,
            LockStrength::NoKeyUpdate => LockMode::NoKeyLock,
            LockStrength::Update => LockMode::Update,
        };
        let leaves = self.catalog.list_leaves(table_id);
        if wait_policy == WaitPolicy::SkipLocked {
            let table_ids = leaves.iter().map(|leaf| leaf.id).chain([table_id]);
            self.skipping_locks.extend(table_ids.map(|id| (id, row_id)));
        }
        let used_columns = columns.iter().map(|&(index, _)| index).collect();
        Ok(Lock {
            table: self.get_table_schema(table_id)?,
            leaves: leaves
                .iter()
                .map(|leaf| self.get_table_schema(leaf.id))
                .collect::<SqlResult<_>>()?,
            row_id: row_id.get_index(),
            request: RowLockRequest { mode, wait_policy, used_columns },
            columns: columns.iter().map(|&(index, slot)| (index, slot.get_index())).collect(),
        })
    }
}

impl Node for LockRowsNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let input = self.input.create_operator();
        Box::new(LockRows { node: self, input, replaced_values: Vec::new() })
    }
}

impl LockRows<'_> {
    /// Returns whether the input's row is in the result.
    fn lock_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        for Lock { table, leaves, row_id, request, columns } in &self.node.locks {
            let Some(row_id) = registers[*row_id].as_int() else { continue };
            let (table, row_id) = match (!leaves.is_empty()).then(|| split_row_id(row_id)) {
                Some((leaf_number, row_id)) => {
                    // A rollback to a savepoint between two fetches can release the scan's lock.
                    let lock = TableLock {
                        table_id: leaves[leaf_number].id,
                        mode: TableLockMode::RowShare,
                    };
                    execution.store.join_command(execution.get_command()?, &[lock])?;
                    (&leaves[leaf_number], row_id)
                }
                None => (table, row_id),
            };
            match execution.lock_row(table, row_id, request.clone())? {
                LockOutcome::Locked(_) => {}
                LockOutcome::Changed(row) => {
                    for &(index, register) in columns {
                        self.replace_value(register, row.values[index].copy(), registers);
                    }
                }
                LockOutcome::Skipped | LockOutcome::AlreadyModified { .. } => return Ok(false),
            }
        }
        Ok(self.replaced_values.is_empty() || self.recheck_row(registers, execution)?)
    }

    fn recheck_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        for step in &self.node.recheck {
            match step {
                Recheck::Test(condition) if !condition.test(registers, execution)? => {
                    return Ok(false);
                }
                Recheck::Assign(register, value) => {
                    let value = value.evaluate(registers, execution)?.copy();
                    self.replace_value(*register, value, registers);
                }
                Recheck::Match(columns, condition) if !condition.test(registers, execution)? => {
                    columns
                        .iter()
                        .for_each(|&column| self.replace_value(column, Value::Null, registers));
                }
                Recheck::Test(_) | Recheck::Match(..) => {}
            }
        }
        Ok(true)
    }

    fn replace_value(&mut self, register: Register, value: Value, registers: &mut [Value]) {
        self.replaced_values.push((register, std::mem::replace(&mut registers[register], value)));
    }
}

impl Operator for LockRows<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        loop {
            while let Some((register, value)) = self.replaced_values.pop() {
                registers[register] = value;
            }
            if !self.input.fetch_row(registers, execution)? {
                return Ok(false);
            }
            if self.lock_row(registers, execution)? {
                return Ok(true);
            }
        }
    }

    fn reset(&mut self) {
        self.replaced_values.clear();
        self.input.reset();
    }
}
