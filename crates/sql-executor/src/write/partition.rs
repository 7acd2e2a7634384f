//! Writes to partitioned tables and to partitions.
//!
//! The action of a statement is compiled once for the table that it names, which fires the statement
//! triggers, and once for each leaf, which has the constraints and the row triggers.

use std::sync::Arc;

use celldb_sql_binder::deparse::{Style, format_index_key};
use celldb_sql_binder::partition::{combine_row_id, get_key, split_row_id};
use celldb_sql_catalog::{Oid, Table};
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_planner::plan::{Arbiter, WriteAction, WriteTarget};
use celldb_sql_types::{SqlError, SqlResult, Value, count_steps, sql_error};
use celldb_transaction::{LockedRow, Row, TableLock, TableLockMode};
use rustc_hash::FxHashMap;

use super::foreign_key::KeyWatcher;
use super::insert::Insert;
use super::table_writer::{RowVersions, TableWriter};
use super::target::{ColumnIndexes, TargetCompiler};
use super::trigger::TriggerSet;
use super::violation::{add_failing_row, complete_violation, format_values};
use super::{RowAction, WriteResult};
use crate::execution::Execution;
use crate::partition_router::{PartitionRouter, Route};
use crate::procedural::TriggerEvent;
use crate::registers::Register;

/// What a [`TargetCompiler`] knows about the partitioned table that the statement names.
#[derive(Clone, Default)]
pub(super) struct PartitionScope {
    router: Option<Arc<PartitionRouter>>,
    /// Present if the table is a leaf of the named one.
    pub leaf_number: Option<usize>,
    /// Present with `leaf_number`.
    named_table_id: Option<Oid>,
    /// Present if a new row must be routed.
    pub destinations: Option<Arc<Destinations>>,
    /// Present if an update may move a row.
    move_destinations: Option<Arc<Destinations>>,
}

/// Inserts rows into the leaves of one table.
pub(super) struct Destinations {
    table_id: Oid,
    router: Arc<PartitionRouter>,
    /// The number and the action of each leaf.
    inserts: FxHashMap<Oid, (usize, Insert)>,
}

/// Passes each row that a search has found to the action of its leaf.
struct PartitionedChange {
    row_id: Register,
    /// Handles the rows of a `MERGE` that have no match.
    own_action: Box<dyn RowAction>,
    leaf_actions: Vec<Box<dyn RowAction>>,
}

/// Keeps the rows of one partition within its bounds.
pub(super) struct BoundGuard {
    table_id: Oid,
    router: Arc<PartitionRouter>,
    is_conflict_update: bool,
    /// Present if an update may move a row to another partition.
    mover: Option<RowMover>,
}

/// Deletes a row and inserts its new version. For a foreign key that refers to an ancestor of the
/// leaf, this is still an update.
pub(super) struct RowMover {
    deletion: TableWriter,
    updated_keys: KeyWatcher,
    /// The lowest table between the leaf and the named one that a foreign key refers to.
    referenced_partition_id: Option<Oid>,
    /// The named table, if its update triggers have transition tables.
    transition_table_id: Option<Oid>,
    destinations: Arc<Destinations>,
}

impl TargetCompiler<'_, '_> {
    fn get_router(&mut self) -> SqlResult<Arc<PartitionRouter>> {
        if let Some(router) = &self.partition.router {
            return Ok(Arc::clone(router));
        }
        let router = Arc::new(PartitionRouter::new(self.table, self.compiler.catalog)?);
        Ok(Arc::clone(self.partition.router.insert(router)))
    }

    pub fn compile_partitioned_action(&mut self) -> SqlResult<Box<dyn RowAction>> {
        let leaves = self.compiler.catalog.list_leaves(self.table.id);
        let template = WriteTarget { partition_rules: Vec::new(), ..self.target.clone() };
        let create_target = |(number, leaf): (usize, &&Table)| {
            self.create_leaf_target(template.clone(), number, leaf)
        };
        let targets = Vec::from_iter(leaves.iter().enumerate().map(create_target));
        let action = &self.target.action;
        if matches!(action, WriteAction::Update { .. } | WriteAction::Merge { .. }) {
            let targets = Vec::from_iter(targets.iter().cloned().map(apply_update_policies));
            self.partition.move_destinations = Some(self.compile_destinations(&targets)?);
        }
        if matches!(action, WriteAction::Insert { .. } | WriteAction::Merge { .. }) {
            self.partition.destinations = Some(self.compile_destinations(&targets)?);
        }
        let own_action = self.compile_action()?;
        let Some(search) = self.target.action.get_search() else { return Ok(own_action) };
        Ok(Box::new(PartitionedChange {
            row_id: search.row_id.get_index(),
            own_action,
            leaf_actions: self.compile_leaves(&targets, |compiler| compiler.compile_action())?,
        }))
    }

    fn compile_destinations(&mut self, targets: &[WriteTarget]) -> SqlResult<Arc<Destinations>> {
        let router = self.get_router()?;
        let inserts = self.compile_leaves(targets, |compiler| {
            let on_conflict = match &compiler.target.action {
                WriteAction::Insert { on_conflict, .. } => on_conflict.as_ref(),
                _ => None,
            };
            compiler.compile_insert(&[], None, on_conflict)
        })?;
        let inserts =
            targets.iter().map(|target| target.table_id).zip(inserts.into_iter().enumerate());
        Ok(Arc::new(Destinations { table_id: self.table.id, router, inserts: inserts.collect() }))
    }

    fn create_leaf_target(
        &self,
        mut target: WriteTarget,
        number: usize,
        leaf: &Table,
    ) -> WriteTarget {
        target.table_id = leaf.id;
        if let Some(rules) = self.target.partition_rules.get(number) {
            target.rules.checks.clone_from(&rules.checks);
            target.rules.generated_columns.clone_from(&rules.generated_columns);
        }
        if let WriteAction::Insert { on_conflict: Some(clause), .. } = &mut target.action {
            if !clause.has_target {
                let indexes = leaf.indexes.iter().filter(|index| {
                    index.is_unique
                        || (index.is_exclusion() && index.get_deferral() == Deferral::NotDeferrable)
                });
                let arbiters = indexes.map(|index| Arbiter { index_id: index.id, condition: None });
                clause.arbiters = arbiters.collect();
            }
            for Arbiter { index_id, .. } in &mut clause.arbiters {
                let inherited_id = self.compiler.catalog.find_inherited_index(leaf, *index_id);
                *index_id = inherited_id.unwrap_or(*index_id);
            }
        }
        target
    }

    fn compile_leaves<T>(
        &mut self,
        targets: &[WriteTarget],
        compile: impl Fn(&mut TargetCompiler) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        let compile_leaf = |(number, target)| {
            count_steps(64)?;
            let mut compiler = TargetCompiler::new(self.compiler, target)?;
            compiler.partition = PartitionScope {
                leaf_number: Some(number),
                named_table_id: Some(self.table.id),
                ..self.partition.clone()
            };
            compile(&mut compiler)
        };
        targets.iter().enumerate().map(compile_leaf).collect()
    }

    /// Makes a leaf add its rows to the transition tables of the table that the statement names.
    pub fn redirect_transition_rows(&self, mut triggers: TriggerSet) -> SqlResult<TriggerSet> {
        if let Some(table_id) = self.partition.named_table_id {
            triggers.transition_table_id =
                self.find_transition_table(table_id, triggers.operation)?;
        }
        Ok(triggers)
    }

    fn find_transition_table(
        &self,
        table_id: Oid,
        operation: TriggerOperation,
    ) -> SqlResult<Option<Oid>> {
        let (catalog, columns) = (self.compiler.catalog, &ColumnIndexes::new());
        Ok(TriggerSet::new(catalog, catalog.get_table(table_id)?, operation, columns)
            .transition_table_id)
    }

    /// Returns `None` if no write of `written_columns` can leave the bounds of the table.
    pub fn compile_bound_guard(
        &mut self,
        operation: TriggerOperation,
        written_columns: &ColumnIndexes,
        has_before_triggers: bool,
    ) -> SqlResult<Option<Box<BoundGuard>>> {
        let is_routed =
            self.partition.leaf_number.is_some() && operation == TriggerOperation::Insert;
        if self.table.get_parent_id().is_none()
            || written_columns.is_empty()
            || self.table.is_partitioned()
            || (is_routed && !has_before_triggers)
        {
            return Ok(None);
        }
        let (router, is_update) = (self.get_router()?, operation == TriggerOperation::Update);
        if router.key_columns.is_disjoint(written_columns) {
            return Ok(None);
        }
        let destinations = self.partition.move_destinations.clone().filter(|_| is_update);
        Ok(Some(Box::new(BoundGuard {
            table_id: self.table.id,
            router,
            is_conflict_update: is_update
                && matches!(self.target.action, WriteAction::Insert { .. }),
            mover: destinations.map(|destinations| self.compile_mover(destinations)).transpose()?,
        })))
    }

    fn compile_mover(&mut self, destinations: Arc<Destinations>) -> SqlResult<RowMover> {
        let catalog = self.compiler.catalog;
        let mut deletion = self.compile_writer(TriggerOperation::Delete, ColumnIndexes::new())?;
        deletion.keys.retain_referenced_keys(|id| id == self.table.id);
        let mut updated_keys = KeyWatcher::new(
            catalog,
            self.table,
            TriggerOperation::Update,
            &self.list_all_columns(),
        )?;
        updated_keys.retain_referenced_keys(|id| id != self.table.id);
        let referenced_partition_id = (catalog.list_ancestors(self.table).map(|table| table.id))
            .take_while(|&id| id != destinations.table_id)
            .find(|&id| updated_keys.list_referenced_table_ids().any(|other| other == id));
        let transition_table_id =
            self.find_transition_table(destinations.table_id, TriggerOperation::Update)?;
        Ok(RowMover {
            transition_table_id,
            deletion,
            updated_keys,
            referenced_partition_id,
            destinations,
        })
    }
}

/// A row that moves is inserted, but must pass the policies of an update.
fn apply_update_policies(mut target: WriteTarget) -> WriteTarget {
    let checks = &mut target.rules.policy_checks;
    checks.retain(|(operation, _)| operation.is_none_or(|own| own == TriggerOperation::Update));
    checks.iter_mut().for_each(|(operation, _)| *operation = None);
    target
}

fn add_leaf_number(number: usize, row: LockedRow) -> LockedRow {
    LockedRow { row_id: combine_row_id(number, row.row_id), ..row }
}

impl Destinations {
    pub fn insert_row(
        &self,
        row: Row,
        registers: &mut [Value],
        execution: &Execution,
    ) -> WriteResult {
        let environment = &execution.environment;
        if !self.router.contains_row(self.table_id, &row, environment)? {
            return Err(create_bound_violation(self.table_id, &row, execution)?);
        }
        let table_id = match self.router.route_row(self.table_id, &row, environment)? {
            Route::Leaf(table_id) => table_id,
            Route::Missing(table_id, key) => {
                return Err(create_routing_error(table_id, &key, execution)?);
            }
        };
        let lock = TableLock { table_id, mode: TableLockMode::RowExclusive };
        execution.store.join_command(execution.get_command()?, &[lock])?;
        let (number, insert) = &self.inserts[&table_id];
        Ok(insert.insert_row(row, registers, execution)?.map(|row| add_leaf_number(*number, row)))
    }
}

impl RowAction for PartitionedChange {
    fn prepare_run(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<()> {
        self.own_action.prepare_run(registers, execution)
    }

    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        let Some(row_id) = registers[self.row_id].as_int() else {
            return self.own_action.write_row(registers, execution);
        };
        let (number, leaf_row_id) = split_row_id(row_id);
        registers[self.row_id] = Value::Int(leaf_row_id);
        let row = self.leaf_actions[number].write_row(registers, execution)?;
        registers[self.row_id] = Value::Int(row_id);
        Ok(row.map(|row| add_leaf_number(number, row)))
    }
}

impl BoundGuard {
    /// Returns `None` unless `row` must move to another partition.
    pub fn find_mover(&self, row: &[Value], execution: &Execution) -> SqlResult<Option<&RowMover>> {
        let Some(mover) = &self.mover else { return Ok(None) };
        let is_inside = self.router.contains_row(self.table_id, row, &execution.environment)?;
        Ok((!is_inside).then_some(mover))
    }

    pub fn check_row(&self, row: &[Value], execution: &Execution) -> SqlResult<()> {
        if self.router.contains_row(self.table_id, row, &execution.environment)? {
            return Ok(());
        }
        if self.is_conflict_update {
            let error = sql_error!(FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification");
            return Err(error.with_detail(
                "The result tuple would appear in a different partition than the original tuple.",
            ));
        }
        Err(create_bound_violation(self.table_id, row, execution)?)
    }
}

impl RowMover {
    /// Returns `None` if a trigger skips the deletion or the insertion.
    pub fn move_row(
        &self,
        old_row: &LockedRow,
        row: Row,
        registers: &mut [Value],
        execution: &Execution,
    ) -> WriteResult {
        let (Self { deletion, updated_keys, transition_table_id, destinations, .. }, environment) =
            (self, &execution.environment);
        if !deletion.triggers.fire_before_row(Some(&old_row.values), None, environment)? {
            return Ok(None);
        }
        if deletion.find_later_write(old_row.row_id, execution)?.is_some() {
            return Err(super::violation::create_triggered_change_error("deleted"));
        }
        let events = &execution.shared.events;
        events.borrow_mut().transitions.is_suspended = true;
        execution.store.record_partition_move(deletion.schema.id, old_row.row_id);
        deletion.delete_row(old_row, execution)?;
        let new_row = destinations.insert_row(row.clone(), registers, execution)?;
        events.borrow_mut().transitions.is_suspended = false;
        if !environment.host.is_replica_session() {
            if let Some(table_id) = self.referenced_partition_id
                && !destinations.router.contains_row(table_id, &row, environment)?
            {
                return Err(SqlError::unsupported(format!(
                    "moving a row out of the partitioned partition \"{}\", which a foreign key refers to,",
                    execution.catalog.get_table(table_id)?.name
                )));
            }
            if new_row.is_none() && updated_keys.list_columns().next().is_some() {
                return Err(SqlError::unsupported(
                    "a trigger that skips a referenced row which moves to its partition",
                ));
            }
            if let Some((table_id, new_row)) = transition_table_id.zip(new_row.as_ref()) {
                let (old_row, new_row) = (Some(&old_row.values[..]), Some(&new_row.values[..]));
                let event = TriggerEvent { operation: TriggerOperation::Update, old_row, new_row };
                events.borrow_mut().transitions.add_row(table_id, &event, execution.get_space())?;
            }
            let versions = RowVersions { old_row: Some(old_row), new_row: new_row.as_ref() };
            updated_keys.queue_events(versions, &mut events.borrow_mut(), environment)?;
        }
        Ok(new_row)
    }
}

#[cold]
fn create_bound_violation(
    table_id: Oid,
    row: &[Value],
    execution: &Execution,
) -> SqlResult<SqlError> {
    let table = execution.catalog.get_table(table_id)?;
    let name = &table.name;
    let error = sql_error!(
        CHECK_VIOLATION,
        "new row for relation \"{name}\" violates partition constraint"
    );
    let error = add_failing_row(error, row, &execution.environment);
    Ok(complete_violation(error, execution.catalog, table_id, None))
}

#[cold]
fn create_routing_error(
    table_id: Oid,
    key: &[Value],
    execution: &Execution,
) -> SqlResult<SqlError> {
    let (catalog, table) = (execution.catalog, execution.catalog.get_table(table_id)?);
    let format_name = |key| format_index_key(table, key, catalog, Style::Pretty);
    let names = get_key(table)?.keys.iter().map(format_name).collect::<SqlResult<Vec<_>>>()?;
    let detail = format!(
        "Partition key of the failing row contains ({}) = ({}).",
        names.join(", "),
        format_values(key, &execution.environment)
    );
    let name = &table.name;
    let error = sql_error!(CHECK_VIOLATION, "no partition of relation \"{name}\" found for row");
    Ok(complete_violation(error.with_detail(detail), catalog, table_id, None))
}
