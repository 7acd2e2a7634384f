//! The update or deletion of one existing row, for any statement.

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_planner::plan::{MergeAction, Scalar, SetClause, WriteAction};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::{LockedRow, Row, RowLockRequest};

use super::table_writer::TableWriter;
use super::target::{ColumnIndexes, TargetCompiler, TargetProgram};
use crate::execution::Execution;
use crate::expression::ProgramHost;
use crate::registers::Register;

pub(super) struct RowChange {
    pub writer: TableWriter,
    /// The lock that must precede [`RowChange::apply_to_row`].
    pub lock_request: RowLockRequest,
    /// `None` for a deletion.
    pub assignments: Option<Assignments>,
}

pub(super) struct Assignments {
    program: TargetProgram,
    /// For each column, the register in which `program` leaves its new value.
    sources: Box<[Option<Register>]>,
}

pub(super) enum ChangeOutcome {
    /// Has the new version of an updated row, or the last version of a deleted one.
    Written(LockedRow),
    SkippedByTrigger,
    /// As in [`LockOutcome`](celldb_transaction::LockOutcome).
    AlreadyModified {
        is_same_command: bool,
    },
}

pub(super) fn list_set_values(set: &SetClause) -> impl Iterator<Item = &Scalar> {
    let row_values = set.row_values.iter().map(|(_, value)| value);
    row_values.chain(set.assignments.iter().map(|assignment| &assignment.value))
}

impl<'c> TargetCompiler<'c, '_> {
    /// Compiles an update, or a deletion if `set` is `None`. The statement's conditions read
    /// `tested_columns`, and `is_conditional` says that it tests them after the lock.
    pub fn compile_change(
        &mut self,
        set: Option<&SetClause>,
        tested_columns: ColumnIndexes,
        is_conditional: bool,
    ) -> SqlResult<RowChange> {
        let operation =
            if set.is_some() { TriggerOperation::Update } else { TriggerOperation::Delete };
        let assignments = set.iter().flat_map(|set| &set.assignments);
        let writer = self.compile_writer(
            operation,
            assignments.map(|assignment| assignment.column_index).collect(),
        )?;
        let read_columns = self.list_columns(set.into_iter().flat_map(list_set_values));
        let lock_request = self.create_lock_request(
            &writer,
            read_columns.into_iter().chain(tested_columns),
            is_conditional,
        );
        Ok(RowChange {
            writer,
            lock_request,
            assignments: set.map(|set| self.compile_assignments(set)),
        })
    }

    pub fn compile_assignments(&mut self, set: &SetClause) -> Assignments {
        let mut sources = vec![None; self.table.columns.len()];
        let first_register = self.compiler.layout.allocate(set.assignments.len());
        let mut builder = self.compiler.create_builder();
        for (slot, value) in &set.row_values {
            builder.add_assignment(value, slot.get_index());
        }
        for (assignment, register) in set.assignments.iter().zip(first_register..) {
            builder.add_assignment(&assignment.value, register);
            sources[assignment.column_index] = Some(register);
        }
        let program = builder.finish();
        Assignments {
            program: self.attach_program(program, &self.list_columns(list_set_values(set))),
            sources: sources.into(),
        }
    }

    pub fn list_set_clauses(&self) -> Vec<&'c SetClause> {
        match &self.target.action {
            WriteAction::Insert { on_conflict, .. } => on_conflict
                .iter()
                .flat_map(|clause| &clause.update)
                .map(|update| &update.set)
                .collect(),
            WriteAction::Update { set, .. } => vec![set],
            WriteAction::Delete { .. } => Vec::new(),
            WriteAction::Merge { clauses, .. } => (clauses.iter())
                .filter_map(|clause| match &clause.action {
                    MergeAction::Update(set) => Some(set),
                    _ => None,
                })
                .collect(),
        }
    }
}

/// Moves a value out of a register that its program writes again for each row.
#[inline]
pub(super) fn take_register(registers: &mut [Value], register: Register) -> Value {
    std::mem::replace(&mut registers[register], Value::Null)
}

impl Assignments {
    pub fn compute_row(
        &self,
        old_row: &LockedRow,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Row> {
        self.program.test_stored_row(old_row, registers, execution)?;
        let select_value = |(source, old_value): (&Option<Register>, &Value)| match *source {
            Some(register) => take_register(registers, register),
            None => old_value.copy(),
        };
        Ok(self.sources.iter().zip(old_row.values.iter()).map(select_value).collect())
    }

    /// Like [`compute_row`](Self::compute_row), but overwrites `row`.
    pub fn overwrite_row(
        &self,
        row: &mut [Value],
        registers: &mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<()> {
        self.program.test_row(row, registers, host)?;
        for (value, source) in row.iter_mut().zip(&self.sources) {
            if let Some(register) = *source {
                *value = take_register(registers, register);
            }
        }
        Ok(())
    }
}

impl RowChange {
    pub fn apply_to_row(
        &self,
        old_row: LockedRow,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<ChangeOutcome> {
        let (writer, old_values) = (&self.writer, Some(&old_row.values[..]));
        let mut new_row = None;
        let is_accepted = match &self.assignments {
            Some(assignments) => {
                let row = assignments.compute_row(&old_row, registers, execution)?;
                new_row = writer.prepare_row(old_values, row, registers, execution)?;
                new_row.is_some()
            }
            None => writer.triggers.fire_before_row(old_values, None, &execution.environment)?,
        };
        if !is_accepted {
            return Ok(ChangeOutcome::SkippedByTrigger);
        }
        // The assignments or the triggers may have changed the row since its lock.
        if let Some(is_same_command) = writer.find_later_write(old_row.row_id, execution)? {
            return Ok(ChangeOutcome::AlreadyModified { is_same_command });
        }
        Ok(ChangeOutcome::Written(match new_row {
            Some(row) if let Some(mover) = writer.find_mover(&row, execution)? => {
                match mover.move_row(&old_row, row, registers, execution)? {
                    Some(row) => row,
                    None => return Ok(ChangeOutcome::SkippedByTrigger),
                }
            }
            Some(row) => writer.store_row(Some(&old_row), row, execution)?,
            None => writer.delete_row(&old_row, execution).map(|()| old_row)?,
        }))
    }
}
