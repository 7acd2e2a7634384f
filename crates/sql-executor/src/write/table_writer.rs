//! The steps that all writes of one row share.

use std::sync::Arc;

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlResult, SqlState, Value};
use celldb_transaction::{
    ColumnSet, LockMode, LockedRow, Row, RowId, RowLockRequest, TableSchema, Uniqueness,
    WaitPolicy, WriteOutcome,
};

use super::exclusion::ExclusionRule;
use super::foreign_key::KeyWatcher;
use super::partition::{BoundGuard, RowMover};
use super::replica_identity::check_replica_identity;
use super::row_rules::RowRules;
use super::target::{ColumnIndexes, TargetCompiler};
use super::trigger::{TriggerSet, has_before_update_trigger};
use super::violation::{complete_violation, create_unique_violation};
use crate::execution::Execution;

/// Carries out one operation on one table.
pub(super) struct TableWriter {
    pub schema: Arc<TableSchema>,
    pub triggers: Arc<TriggerSet>,
    assigned_columns: ColumnIndexes,
    rules: RowRules,
    pub keys: KeyWatcher,
    bound_guard: Option<Box<BoundGuard>>,
    pub exclusion_rules: Vec<Arc<ExclusionRule>>,
}

/// The versions of a written row.
#[derive(Clone, Copy)]
pub(super) struct RowVersions<'a> {
    pub old_row: Option<&'a LockedRow>,
    pub new_row: Option<&'a LockedRow>,
}

impl TargetCompiler<'_, '_> {
    /// `assigned_columns` are all columns for an insert, and none for a delete.
    pub fn compile_writer(
        &mut self,
        operation: TriggerOperation,
        assigned_columns: ColumnIndexes,
    ) -> SqlResult<TableWriter> {
        let (catalog, table) = (self.compiler.catalog, self.table);
        let triggers = TriggerSet::new(catalog, table, operation, &self.list_updated_columns());
        let triggers = Arc::new(self.redirect_transition_rows(triggers)?);
        check_replica_identity(table, &self.schema, operation)?;
        self.trigger_sets.push(Arc::clone(&triggers));
        let mut written_columns = match operation {
            TriggerOperation::Update if triggers.has_before_row_triggers() => {
                self.list_all_columns()
            }
            _ => assigned_columns.clone(),
        };
        self.add_generated_columns(&mut written_columns);
        let mut rules = self.compile_rules(&written_columns);
        if operation != TriggerOperation::Delete {
            self.add_policy_checks(&mut rules, operation);
        }
        Ok(TableWriter {
            bound_guard: self.compile_bound_guard(
                operation,
                &written_columns,
                triggers.has_before_row_triggers(),
            )?,
            schema: Arc::clone(&self.schema),
            triggers,
            assigned_columns,
            rules,
            keys: KeyWatcher::new(catalog, table, operation, &written_columns)?,
            exclusion_rules: (table.indexes.iter())
                .filter_map(|index| {
                    ExclusionRule::new(table, index, &self.schema, catalog).transpose()
                })
                .collect::<SqlResult<_>>()?,
        })
    }

    /// Returns the columns that count for `UPDATE OF`. As in PostgreSQL, they are those of all `SET`
    /// clauses, and the generated columns that these or a `BEFORE` trigger could change.
    fn list_updated_columns(&self) -> ColumnIndexes {
        let assignments = self.list_set_clauses().into_iter().flat_map(|set| &set.assignments);
        let mut columns = assignments.map(|assignment| assignment.column_index).collect();
        self.add_generated_columns(&mut columns);
        if has_before_update_trigger(self.compiler.catalog, self.table) {
            columns.extend(
                self.target.rules.generated_columns.iter().map(|column| column.column_index),
            );
        }
        columns
    }

    /// Returns the lock on a row that `writer` may change. The statement reads `read_columns` to decide
    /// whether and how, and `is_conditional` says that it may leave the row unchanged.
    pub fn create_lock_request(
        &self,
        writer: &TableWriter,
        read_columns: impl Iterator<Item = usize>,
        is_conditional: bool,
    ) -> RowLockRequest {
        let returned_columns =
            self.list_columns(self.target.returning.iter().map(|(_, value)| value));
        let rule_columns = ColumnSet::from_iter(writer.rules.list_used_columns());
        let unique_indexes =
            self.schema.indexes.iter().filter(|index| index.uniqueness != Uniqueness::NotUnique);
        let used_columns = (unique_indexes.map(|index| index.used_columns.clone()))
            .chain(writer.exclusion_rules.iter().map(|rule| rule.list_used_columns().collect()))
            .filter(|key_columns| key_columns.intersects(&rule_columns))
            .collect::<ColumnSet>()
            .union(&rule_columns)
            .union(
                &read_columns.chain(returned_columns).chain(writer.keys.list_columns()).collect(),
            );
        // An insert of the row's key does not wait for a lock that has changed nothing.
        let may_skip = is_conditional || writer.triggers.has_before_row_triggers();
        RowLockRequest {
            mode: match (writer.triggers.operation, may_skip) {
                (TriggerOperation::Delete, true) => LockMode::Update,
                (TriggerOperation::Delete, false) => LockMode::Delete,
                (_, true) => LockMode::NoKeyLock,
                (_, false) => LockMode::NoKeyUpdate,
            },
            wait_policy: WaitPolicy::Wait,
            used_columns: if writer.triggers.has_row_triggers() {
                ColumnSet::ALL
            } else {
                used_columns
            },
        }
    }
}

impl TableWriter {
    /// Lets the `BEFORE` triggers change `row`, completes it and checks it. Returns `None` if a trigger
    /// skips the row.
    pub fn prepare_row(
        &self,
        old_row: Option<&[Value]>,
        mut row: Row,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Option<Row>> {
        let environment = &execution.environment;
        self.rules.check_domains(
            &row,
            |index| self.assigned_columns.contains(&index),
            registers,
            execution,
        )?;
        if self.triggers.has_before_row_triggers() {
            let assigned_row = Arc::clone(&row);
            if !self.triggers.fire_before_row(old_row, Some(&mut row), environment)? {
                return Ok(None);
            }
            self.rules.check_domains(
                &row,
                |index| row[index] != assigned_row[index],
                registers,
                execution,
            )?;
        }
        // The rules of the other partition apply to a row that moves.
        if self.find_mover(&row, execution)?.is_some() {
            return Ok(Some(row));
        }
        let check_bound = |row: &Row| {
            self.bound_guard.iter().try_for_each(|guard| guard.check_row(row, execution))
        };
        if old_row.is_some() {
            check_bound(&row)?;
        }
        self.rules.complete_row(Arc::make_mut(&mut row), registers, execution)?;
        if old_row.is_none() {
            check_bound(&row)?;
        }
        Ok(Some(row))
    }

    /// Returns `None` unless the updated `row` belongs to another partition.
    #[inline]
    pub fn find_mover(&self, row: &[Value], execution: &Execution) -> SqlResult<Option<&RowMover>> {
        self.bound_guard.as_ref().map_or(Ok(None), |guard| guard.find_mover(row, execution))
    }

    /// Inserts a prepared `row`, or replaces `old_row` with it.
    pub fn store_row(
        &self,
        old_row: Option<&LockedRow>,
        row: Row,
        execution: &Execution,
    ) -> SqlResult<LockedRow> {
        let (command, environment) = (execution.get_command()?, &execution.environment);
        let exclusion_result = self
            .exclusion_rules
            .iter()
            .try_for_each(|rule| rule.check_row(old_row, &row, execution));
        // A repeated row is reported as a duplicate, so a violation waits for the unique keys.
        let violation = match exclusion_result {
            Err(error) if error.state != SqlState::EXCLUSION_VIOLATION => return Err(error),
            result => result,
        };
        let outcome = match old_row {
            Some(old_row) => {
                execution.store.update_row(command, &self.schema, old_row, &row, environment)?
            }
            None => execution.store.insert_row(command, &self.schema, &row, environment)?,
        };
        let new_row = match outcome {
            WriteOutcome::Written(row_id) => LockedRow { row_id, values: row },
            WriteOutcome::Duplicate(path) => {
                let table = environment.catalog.get_table(self.schema.id)?;
                let error = create_unique_violation(table, &self.schema, path, &row, environment)?;
                let index = table
                    .indexes
                    .iter()
                    .find(|index| Some(&index.name) == error.constraint.as_ref());
                return Err(complete_violation(error, environment.catalog, table.id, index));
            }
        };
        violation?;
        self.queue_events(RowVersions { old_row, new_row: Some(&new_row) }, execution)?;
        Ok(new_row)
    }

    pub fn delete_row(&self, old_row: &LockedRow, execution: &Execution) -> SqlResult<()> {
        execution.store.delete_row(
            execution.get_command()?,
            &self.schema,
            old_row,
            &execution.environment,
        )?;
        self.queue_events(RowVersions { old_row: Some(old_row), new_row: None }, execution)
    }

    /// If the transaction has written a row since the statement began, returns whether the statement
    /// itself has, and not one of its functions or triggers.
    pub fn find_later_write(
        &self,
        row_id: RowId,
        execution: &Execution,
    ) -> SqlResult<Option<bool>> {
        Ok(execution.store.find_later_write(execution.get_command()?, self.schema.id, row_id))
    }

    /// Queues the work of foreign keys and `AFTER` triggers.
    fn queue_events(&self, versions: RowVersions, execution: &Execution) -> SqlResult<()> {
        let (events, environment) = (&execution.shared.events, &execution.environment);
        if environment.host.is_replica_session() {
            return Ok(());
        }
        self.triggers.queue_row_events(versions, events, environment, || {
            self.keys.queue_events(versions, &mut events.borrow_mut(), environment)
        })
    }
}
