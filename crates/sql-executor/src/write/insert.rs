//! `INSERT` and its `ON CONFLICT` clause.

use celldb_sql_binder::tree;
use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_planner::plan::{
    self, Assignment, NodeKind, PlanNode, RowSlots, Scalar, ScalarKind, Slot, WriteAction,
};
use celldb_sql_types::{SqlResult, Value, Volatility, sql_error};
use celldb_transaction::{AccessPath, KeyConflict, LockedRow, Row};

use super::table_writer::TableWriter;
use super::target::{RowInput, TargetCompiler, TargetProgram, list_read_columns};
use super::update::{ChangeOutcome, RowChange, list_set_values, take_register};
use super::violation::{create_triggered_change_error, find_access_path};
use super::{RowAction, WriteResult};
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::Register;

pub(super) struct Insert {
    /// Computes the proposed row into `row`.
    values: Program,
    row: RowSlots,
    copy_filter: Option<TargetProgram>,
    writer: TableWriter,
    /// Present if the table is partitioned. `writer` then only has the statement triggers.
    destinations: Option<std::sync::Arc<super::partition::Destinations>>,
    on_conflict: Option<OnConflict>,
}

struct OnConflict {
    /// Each with the condition under which it applies.
    arbiters: Vec<(AccessPath, Program)>,
    has_conflict: Option<Register>,
    update: Option<ConflictUpdate>,
}

struct ConflictUpdate {
    excluded: RowInput,
    filter: TargetProgram,
    change: RowChange,
}

/// PostgreSQL computes such a value while planning, so that its error consumes no sequence value.
fn is_constant_call(value: &Scalar) -> bool {
    matches!(value.kind, ScalarKind::Call { .. })
        && value.get_volatility() == Volatility::Immutable
        && !value.may_read_tables()
        && !value.contains(&|node| node.as_slot().is_some())
}

impl TargetCompiler<'_, '_> {
    /// Returns a program that raises the errors of the constants in a `VALUES` list, if computing its
    /// earlier rows has side effects.
    pub fn compile_constant_checks(&mut self, input: &PlanNode) -> Program {
        let mut builder = self.compiler.create_builder();
        if let (NodeKind::Values { rows, .. }, WriteAction::Insert { values, .. }) =
            (&input.kind, &self.target.action)
            && rows
                .iter()
                .flatten()
                .chain(values.iter().map(|assignment| &assignment.value))
                .any(Scalar::is_volatile)
        {
            for value in rows.iter().flatten().filter(|value| is_constant_call(value)) {
                builder.add_value(value);
            }
        }
        builder.finish()
    }

    pub fn compile_insert(
        &mut self,
        values: &[Assignment],
        copy_filter: Option<&Scalar>,
        on_conflict: Option<&plan::OnConflict>,
    ) -> SqlResult<Insert> {
        let (row, mut builder) = (self.target.row, self.compiler.create_builder());
        let (constants, others): (Vec<_>, Vec<_>) =
            values.iter().partition(|assignment| is_constant_call(&assignment.value));
        for Assignment { column_index, value } in constants.into_iter().chain(others) {
            builder.add_assignment(value, row.get_slot(*column_index).get_index());
        }
        Ok(Insert {
            values: builder.finish(),
            destinations: self.partition.destinations.clone(),
            row,
            copy_filter: copy_filter
                .map(|filter| self.compile_conditions(std::slice::from_ref(filter))),
            writer: self.compile_writer(TriggerOperation::Insert, self.list_all_columns())?,
            on_conflict: on_conflict.map(|clause| self.compile_on_conflict(clause)).transpose()?,
        })
    }

    fn compile_on_conflict(&mut self, clause: &plan::OnConflict) -> SqlResult<OnConflict> {
        let mut arbiters = Vec::new();
        for plan::Arbiter { index_id, condition } in &clause.arbiters {
            let index = self.table.indexes.iter().find(|index| index.id == *index_id);
            let path = index.and_then(|index| find_access_path(self.table, &self.schema, index));
            let path = path.ok_or_else(tree::Arbiter::create_missing_error)?;
            arbiters.push((path, self.compiler.compile_conditions(condition.as_slice())));
        }
        let compile_update = |plan::ConflictUpdate { set, filter }: &_| {
            let excluded_columns =
                list_read_columns(clause.excluded, list_set_values(set).chain(filter));
            SqlResult::Ok(ConflictUpdate {
                excluded: RowInput::new(clause.excluded, &excluded_columns),
                filter: self.compile_conditions(filter.as_slice()),
                change: self.compile_change(
                    Some(set),
                    self.list_columns(filter),
                    filter.is_some(),
                )?,
            })
        };
        let update = clause.update.as_ref().map(compile_update).transpose()?;
        Ok(OnConflict { arbiters, has_conflict: clause.has_conflict.map(Slot::get_index), update })
    }
}

impl RowAction for Insert {
    fn prepare_run(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        let arbiters = self.on_conflict.as_ref().map_or(&[][..], |clause| &clause.arbiters);
        for (_, condition) in arbiters {
            if condition.test(registers, execution)? {
                return Ok(());
            }
        }
        if arbiters.is_empty() { Ok(()) } else { Err(tree::Arbiter::create_missing_error()) }
    }

    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        self.values.run(registers, execution)?;
        let row: Row =
            self.row.get_range().map(|register| take_register(registers, register)).collect();
        if let Some(filter) = &self.copy_filter
            && !filter.test_row(&row, registers, execution)?
        {
            return Ok(None);
        }
        match &self.destinations {
            Some(destinations) => destinations.insert_row(row, registers, execution),
            None => self.insert_row(row, registers, execution),
        }
    }
}

impl Insert {
    #[inline]
    pub fn insert_row(
        &self,
        row: Row,
        registers: &mut [Value],
        execution: &Execution,
    ) -> WriteResult {
        let Some(row) = self.writer.prepare_row(None, row, registers, execution)? else {
            return Ok(None);
        };
        if let Some(clause) = &self.on_conflict {
            let conflict = self.find_conflict(clause, &row, registers, execution)?;
            if let Some(register) = clause.has_conflict {
                registers[register] = Value::Bool(conflict.is_some());
            }
            match (conflict.map(|conflict| conflict.locked_row), &clause.update) {
                (Some(Some(existing)), Some(update)) => {
                    return update.update_row(existing, &row, registers, execution);
                }
                (Some(_), _) => return Ok(None),
                (None, _) => {}
            }
        }
        self.writer.store_row(None, row, execution).map(Some)
    }

    /// If there is no conflict, the keys of `row` in all arbiters stay locked.
    fn find_conflict(
        &self,
        clause: &OnConflict,
        row: &[Value],
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Option<KeyConflict>> {
        let (command, context) = (execution.get_command()?, &execution.environment);
        let request = clause.update.as_ref().map(|update| update.change.lock_request.clone());
        for (path, condition) in &clause.arbiters {
            let rule = self.writer.exclusion_rules.iter().find(|rule| rule.get_path() == *path);
            // `DO UPDATE` needs an equal entry. For another equal key, the insert fails.
            if let Some(rule) = rule.filter(|rule| !rule.is_unique() || clause.update.is_none()) {
                if rule.rejects_row(row, execution)? {
                    return Ok(Some(KeyConflict { locked_row: None }));
                }
            } else if condition.test(registers, execution)?
                && let Some(conflict) = execution.store.find_conflict(
                    command,
                    &self.writer.schema,
                    *path,
                    row,
                    request.clone(),
                    context,
                )?
            {
                return Ok(Some(conflict));
            }
        }
        Ok(None)
    }
}

impl ConflictUpdate {
    fn update_row(
        &self,
        existing: LockedRow,
        excluded: &[Value],
        registers: &mut [Value],
        execution: &Execution,
    ) -> WriteResult {
        if self.change.writer.find_later_write(existing.row_id, execution)?.is_some() {
            return Err(sql_error!(
                CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time"
            )
            .with_hint(
                "Ensure that no rows proposed for insertion within the same command have \
                     duplicate constrained values.",
            ));
        }
        self.excluded.load_row(excluded, registers);
        if !self.filter.test_stored_row(&existing, registers, execution)? {
            return Ok(None);
        }
        match self.change.apply_to_row(existing, registers, execution)? {
            ChangeOutcome::Written(row) => Ok(Some(row)),
            ChangeOutcome::SkippedByTrigger
            | ChangeOutcome::AlreadyModified { is_same_command: true } => Ok(None),
            ChangeOutcome::AlreadyModified { is_same_command: false } => {
                Err(create_triggered_change_error("updated"))
            }
        }
    }
}
