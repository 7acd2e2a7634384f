//! `UPDATE` and `DELETE`, which lock and change the rows that their input finds.

use std::sync::Arc;

use celldb_sql_planner::plan::{RowSearch, Scalar, SetClause};
use celldb_sql_types::{Context, SqlResult, Value};
use celldb_transaction::{
    AccessPath, Command, Direction, KeyRange, LockOutcome, LockedRow, Row, RowId, RowStore,
    ScanColumn, ScanSpec, TableSchema,
};

use super::target::{ColumnIndexes, TargetCompiler, TargetProgram};
use super::update::{ChangeOutcome, RowChange, list_set_values};
use super::violation::create_triggered_change_error;
use super::{RowAction, WriteResult};
use crate::execution::Execution;
use crate::registers::Register;

pub(super) struct SearchedChange {
    pub row_id: Register,
    recheck: TargetProgram,
    pub change: RowChange,
    /// Present if an assignment is volatile. PostgreSQL computes the new values for each match of a
    /// join, although only the first is written.
    repeated_row_reader: Option<RowReader>,
}

/// Reads some columns of a row as a command sees them, without a lock.
pub(super) struct RowReader(Arc<ScanSpec>);

impl TargetCompiler<'_, '_> {
    /// Compiles an `UPDATE`, or a `DELETE` if `set` is `None`.
    pub fn compile_searched_change(
        &mut self,
        search: &RowSearch,
        set: Option<&SetClause>,
    ) -> SqlResult<SearchedChange> {
        let volatile_set = set.filter(|set| list_set_values(set).any(Scalar::is_volatile));
        Ok(SearchedChange {
            row_id: search.row_id.get_index(),
            recheck: self.compile_conditions(&search.recheck),
            change: self.compile_change(set, self.list_columns(&search.recheck), false)?,
            repeated_row_reader: volatile_set
                .map(|set| RowReader::new(&self.schema, &self.list_columns(list_set_values(set)))),
        })
    }
}

impl RowReader {
    pub fn new(table: &Arc<TableSchema>, columns: &ColumnIndexes) -> Self {
        let columns =
            columns.iter().map(|&index| ScanColumn { column_index: index, output_index: index });
        Self(Arc::new(ScanSpec {
            table: Arc::clone(table),
            path: AccessPath::Table,
            columns: columns.collect(),
        }))
    }

    /// The other columns of the result are null.
    pub fn read_row(
        &self,
        row_id: RowId,
        store: &dyn RowStore,
        command: &Command,
        context: &dyn Context,
    ) -> SqlResult<Option<LockedRow>> {
        let mut values = Row::from_iter(self.0.table.columns.iter().map(|_| Value::Null));
        let mut cursor = store.open_cursor(command, &self.0, None)?;
        cursor.seek(KeyRange::from_prefix(&[Value::Int(row_id)]), Direction::Forward, context)?;
        Ok(cursor
            .fetch_row(Arc::make_mut(&mut values), context)?
            .map(|row_id| LockedRow { row_id, values }))
    }
}

impl RowChange {
    pub fn lock_row(&self, row_id: RowId, execution: &Execution) -> SqlResult<LockOutcome> {
        execution.lock_row(&self.writer.schema, row_id, self.lock_request.clone())
    }
}

impl SearchedChange {
    fn compute_discarded_row(
        &self,
        row_id: RowId,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        if let (Some(reader), Some(assignments)) =
            (&self.repeated_row_reader, &self.change.assignments)
            && let Some(row) = reader.read_row(
                row_id,
                execution.store,
                execution.get_command()?,
                &execution.environment,
            )?
        {
            assignments.compute_row(&row, registers, execution)?;
        }
        Ok(())
    }
}

impl RowAction for SearchedChange {
    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        let Some(row_id) = registers[self.row_id].as_int() else { return Ok(None) };
        let outcome = match self.change.lock_row(row_id, execution)? {
            LockOutcome::Skipped => return Ok(None),
            LockOutcome::Changed(row)
                if !self.recheck.test_stored_row(&row, registers, execution)? =>
            {
                return Ok(None);
            }
            LockOutcome::Locked(row) | LockOutcome::Changed(row) => {
                self.change.apply_to_row(row, registers, execution)?
            }
            LockOutcome::AlreadyModified { is_same_command } => {
                self.compute_discarded_row(row_id, registers, execution)?;
                ChangeOutcome::AlreadyModified { is_same_command }
            }
        };
        match outcome {
            ChangeOutcome::Written(row) => Ok(Some(row)),
            ChangeOutcome::SkippedByTrigger
            | ChangeOutcome::AlreadyModified { is_same_command: true } => Ok(None),
            ChangeOutcome::AlreadyModified { is_same_command: false } => {
                Err(create_triggered_change_error(if self.change.assignments.is_some() {
                    "updated"
                } else {
                    "deleted"
                }))
            }
        }
    }
}
