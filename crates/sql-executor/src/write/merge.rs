//! `MERGE`.

use celldb_sql_planner::plan::{MergeAction, MergeClause, RowSearch};
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};
use celldb_transaction::{LockOutcome, LockedRow, Row, RowId};

use super::insert::Insert;
use super::row_search::RowReader;
use super::target::{TargetCompiler, TargetProgram};
use super::update::{ChangeOutcome, RowChange};
use super::violation::create_triggered_change_error;
use super::{RowAction, WriteResult};
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::Register;

/// Each clause has a condition, and an action unless it is `DO NOTHING`.
pub(super) struct Merge {
    row_id: Register,
    join_condition: TargetProgram,
    /// Present if the conditions of `matched_clauses` read columns. Only a row that changes is locked.
    reader: Option<RowReader>,
    matched_clauses: Vec<(TargetProgram, Option<RowChange>)>,
    unmatched_clauses: Vec<(Program, Option<Insert>)>,
}

impl TargetCompiler<'_, '_> {
    pub fn compile_merge(
        &mut self,
        search: &RowSearch,
        clauses: &[MergeClause],
    ) -> SqlResult<Merge> {
        let condition_columns =
            self.list_columns(clauses.iter().flat_map(|clause| &clause.condition));
        let tested_columns = &condition_columns | &self.list_columns(&search.recheck);
        let (mut matched_clauses, mut unmatched_clauses) = (Vec::new(), Vec::new());
        for MergeClause { is_matched, condition, action } in clauses {
            let (mut change, mut insert) = (None, None);
            match action {
                MergeAction::Insert(values) => {
                    insert = Some(self.compile_insert(values, None, None)?)
                }
                MergeAction::Update(set) => {
                    change = Some(self.compile_change(Some(set), tested_columns.clone(), false)?)
                }
                MergeAction::Delete => {
                    change = Some(self.compile_change(None, tested_columns.clone(), false)?)
                }
                MergeAction::Nothing => {}
            }
            match is_matched {
                true => {
                    matched_clauses.push((self.compile_conditions(condition.as_slice()), change))
                }
                false => unmatched_clauses
                    .push((self.compiler.compile_conditions(condition.as_slice()), insert)),
            }
        }
        Ok(Merge {
            row_id: search.row_id.get_index(),
            join_condition: self.compile_conditions(&search.recheck),
            reader: (!condition_columns.is_empty())
                .then(|| RowReader::new(&self.schema, &condition_columns)),
            matched_clauses,
            unmatched_clauses,
        })
    }
}

impl Merge {
    /// Returns the row with the columns that the conditions read.
    fn read_matched_row(&self, row_id: RowId, execution: &Execution) -> SqlResult<LockedRow> {
        let Some(reader) = &self.reader else {
            return Ok(LockedRow { row_id, values: Row::default() });
        };
        let row = reader.read_row(
            row_id,
            execution.store,
            execution.get_command()?,
            &execution.environment,
        )?;
        row.ok_or_else(|| {
            SqlError::internal(format_args!("MERGE cannot read the matched row {row_id}"))
        })
    }

    fn select_change(
        &self,
        row: &LockedRow,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Option<&RowChange>> {
        for (condition, change) in &self.matched_clauses {
            if condition.test_stored_row(row, registers, execution)? {
                return Ok(change.as_ref());
            }
        }
        Ok(None)
    }

    fn write_unmatched_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        for (condition, insert) in &self.unmatched_clauses {
            if condition.test(registers, execution)? {
                return insert
                    .as_ref()
                    .map_or(Ok(None), |insert| insert.write_row(registers, execution));
            }
        }
        Ok(None)
    }
}

impl RowAction for Merge {
    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        let Some(row_id) = registers[self.row_id].as_int() else {
            return self.write_unmatched_row(registers, execution);
        };
        let (mut row, mut is_newest) = (self.read_matched_row(row_id, execution)?, false);
        let outcome = loop {
            let Some(change) = self.select_change(&row, registers, execution)? else {
                return Ok(None);
            };
            match change.lock_row(row_id, execution)? {
                LockOutcome::Skipped => return self.write_unmatched_row(registers, execution),
                LockOutcome::Changed(newest) if !is_newest => {
                    if !self.join_condition.test_stored_row(&newest, registers, execution)? {
                        return self.write_unmatched_row(registers, execution);
                    }
                    (row, is_newest) = (newest, true);
                }
                LockOutcome::Locked(row) | LockOutcome::Changed(row) => {
                    break change.apply_to_row(row, registers, execution)?;
                }
                LockOutcome::AlreadyModified { is_same_command } => {
                    break ChangeOutcome::AlreadyModified { is_same_command };
                }
            }
        };
        match outcome {
            ChangeOutcome::Written(row) => Ok(Some(row)),
            ChangeOutcome::SkippedByTrigger => Ok(None),
            ChangeOutcome::AlreadyModified { is_same_command: true } => Err(sql_error!(
                CARDINALITY_VIOLATION,
                "MERGE command cannot affect row a second time"
            )
            .with_hint("Ensure that not more than one source row matches any one target row.")),
            ChangeOutcome::AlreadyModified { is_same_command: false } => {
                Err(create_triggered_change_error("updated or deleted"))
            }
        }
    }
}
