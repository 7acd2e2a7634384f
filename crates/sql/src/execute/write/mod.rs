//! Execution of `INSERT`, `UPDATE` and `DELETE`.

mod blocking_source;
mod insert;
mod late_outputs;
mod sequence_reads;
pub(super) mod update;

use std::collections::BTreeSet;

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlResult, Value};
use rustc_hash::FxHashSet;

use self::insert::{DeferredKeys, InsertPlan};
use self::update::RowUpdate;
use super::Executor;
use super::evaluate::{Inputs, RowExpr};
use super::foreign_key::{KeyEvents, KeyWatcher};
use super::search::{ColumnSet, FoundRow, RowSearch, find_target_columns};
use super::table_writer::{Change, TableWriter};
use super::trigger::TriggerSet;
use crate::bind::check_join_filter;
use crate::catalog::{Oid, Table};
use crate::lower::{Lowering, SqliteQuery};
use crate::plan::Observation;
use crate::row_buffer::MemoryBudget;
use crate::tree::{
    Action, Assignment, ColumnRef, Expr, Field, FromItem, Modification, Search, Select, SourceId,
    TableRules,
};
use crate::{LockMode, RowId, RowSink, WaitPolicy};

/// Rows between calls of [`Host::check_interrupt`](crate::Host::check_interrupt).
const INTERRUPT_INTERVAL: u64 = 64;

#[derive(Debug)]
pub(super) struct WritePlan {
    table_id: Oid,
    action: WriteAction,
    /// The columns of other sources that row expressions refer to.
    joined_columns: Vec<ColumnRef>,
    copy_filter: Option<Expr>,
    returning: Vec<RowExpr>,
}

#[derive(Debug)]
enum WriteAction {
    Insert(InsertPlan),
    Modify {
        search: RowSearch,
        /// A join can find a row more than once, and only the first time counts.
        has_join: bool,
        observation: Observation,
        operation: RowOperation,
    },
}

#[derive(Debug)]
enum RowOperation {
    Update(RowUpdate),
    Delete { writer: TableWriter, keys: KeyWatcher, triggers: TriggerSet },
}

/// What the steps of one running statement share.
pub(super) struct StatementState<'p, 'e> {
    pub executor: Executor<'e>,
    pub inputs: &'e Inputs<'e>,
    defers_writes: bool,
    deferred_changes: Vec<(Oid, &'p TableWriter, Change)>,
    /// The tables of `deferred_changes`.
    unwritten_ids: BTreeSet<Oid>,
    budget: MemoryBudget,
    /// The existing rows that the statement has changed, if it could reach one again.
    changed_rows: FxHashSet<RowId>,
    /// The keys of arbiters in the deferred rows of earlier `ON CONFLICT` parts.
    earlier_keys: DeferredKeys,
    pub events: &'e mut KeyEvents,
}

/// One execution of a [`WritePlan`].
struct WriteRun<'r, 'p, 'e> {
    plan: &'p WritePlan,
    table: &'r Table,
    executor: Executor<'r>,
    state: &'r mut StatementState<'p, 'e>,
    sink: &'r mut dyn RowSink,
    visited_count: u64,
    changed_count: u64,
}

impl WritePlan {
    pub fn new(modification: Modification, lowering: Lowering) -> SqlResult<Self> {
        let Modification {
            table_id, action, copy_filter, leading_columns, rules, returning, ..
        } = modification;
        let table = lowering.catalog.get_table(table_id)?;
        let (action, joined_columns) = match action {
            Action::Insert { source, on_conflict } => {
                let (mut plan, source_columns) =
                    InsertPlan::new(table, &rules, source, on_conflict, &returning, lowering)?;
                plan.order_values(&leading_columns);
                (WriteAction::Insert(plan), source_columns)
            }
            Action::Update { search, assignments } => {
                plan_search(table, &rules, search, Some(assignments), &returning, lowering)?
            }
            Action::Delete { search } => {
                plan_search(table, &rules, search, None, &returning, lowering)?
            }
        };
        let returning =
            returning.into_iter().map(|expr| RowExpr::new(expr, &joined_columns, lowering));
        Ok(Self {
            table_id,
            action,
            copy_filter,
            returning: returning.collect::<SqlResult<_>>()?,
            joined_columns,
        })
    }

    /// Tells an `INSERT` that neither its source nor a function depends on the rows that it writes.
    pub fn allow_streaming(&mut self) {
        if let WriteAction::Insert(insert) = &mut self.action {
            insert.allow_streaming();
        }
    }

    /// Classifies a statement that has only this step, and runs no function of the user's.
    pub fn get_observation(&self, scans_tables: bool) -> Observation {
        match &self.action {
            WriteAction::Modify { observation, .. } => *observation,
            WriteAction::Insert(_) if scans_tables => Observation::Anything,
            WriteAction::Insert(insert) if insert.has_conflict_clause() => {
                Observation::Target { has_only_keys: false, is_single_row: false }
            }
            WriteAction::Insert(_) => Observation::Nothing,
        }
    }

    /// Returns whether a subquery runs between the writes of two rows.
    pub fn reads_tables_for_each_row(&self) -> bool {
        self.returning.iter().any(RowExpr::reads_tables)
            || matches!(&self.action, WriteAction::Insert(insert) if insert.reads_tables_for_each_row())
    }

    /// Returns whether it matters if another write to the same table runs before or after this one,
    /// given that the other also returns true.
    pub fn is_order_sensitive(&self) -> bool {
        match &self.action {
            WriteAction::Modify { operation: RowOperation::Update(update), .. } => {
                update.is_order_sensitive()
            }
            _ => true,
        }
    }

    pub fn get_source_query(&self) -> Option<&SqliteQuery> {
        match &self.action {
            WriteAction::Insert(insert) => insert.get_source_query(),
            WriteAction::Modify { search, .. } => Some(&search.query),
        }
    }

    /// Returns the triggers of the statement's operation, and those of `ON CONFLICT DO UPDATE`.
    pub fn get_trigger_sets(&self) -> [Option<&TriggerSet>; 2] {
        match &self.action {
            WriteAction::Insert(insert) => insert.get_trigger_sets(),
            WriteAction::Modify {
                operation:
                    RowOperation::Update(RowUpdate { triggers, .. })
                    | RowOperation::Delete { triggers, .. },
                ..
            } => [Some(triggers), None],
        }
    }

    /// Returns the number of rows changed.
    pub fn run<'p>(
        &'p self,
        state: &mut StatementState<'p, '_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let StatementState { executor, inputs, .. } = *state;
        let table = executor.environment.catalog.get_table(self.table_id)?;
        let inputs = &Inputs { joined_columns: &self.joined_columns, ..*inputs };
        let trigger_sets =
            self.get_trigger_sets().into_iter().flatten().filter(|triggers| !triggers.is_empty());
        trigger_sets.clone().try_for_each(|triggers| {
            triggers.fire_before_statement(executor.environment, &mut state.events.triggers)
        })?;
        let mut run = WriteRun {
            plan: self,
            table,
            executor,
            state,
            sink,
            visited_count: 0,
            changed_count: 0,
        };
        executor.environment.track_write(self.table_id, || match &self.action {
            WriteAction::Insert(insert) => run.insert_rows(insert, inputs),
            WriteAction::Modify { search, has_join, operation, .. } => {
                search.visit_rows(executor, inputs, |row| {
                    run.modify_row(operation, *has_join, row, inputs)
                })
            }
        })?;
        for triggers in trigger_sets.rev() {
            triggers
                .queue_statement_events(executor.environment, &mut run.state.events.triggers)?;
        }
        Ok(run.changed_count)
    }
}

/// Plans an `UPDATE`, or a `DELETE` if `assignments` is `None`. Also returns the joined columns.
fn plan_search(
    table: &Table,
    rules: &TableRules,
    search: Search,
    mut assignments: Option<Vec<Assignment>>,
    returning: &[Expr],
    lowering: Lowering,
) -> SqlResult<(WriteAction, Vec<ColumnRef>)> {
    let has_join = !search.joined.is_empty();
    if has_join {
        check_join_filter(search.filter.as_ref())?;
    }
    let is_simple = !has_join && !search.filter.iter().chain(returning).any(Expr::has_subquery);
    let observed_columns =
        is_simple.then(|| find_target_columns(search.filter.iter().chain(returning)));
    let key_columns = find_target_columns(rules.unique_keys.iter().flat_map(|key| &key.keys));
    let assigns_subquery =
        assignments.iter().flatten().any(|assignment| assignment.value.has_subquery());
    let observation = match observed_columns.as_ref().filter(|_| !assigns_subquery) {
        Some(columns) => Observation::Target {
            has_only_keys: columns.is_subset(&key_columns),
            is_single_row: search.filter.as_ref().is_some_and(|filter| {
                filter.fixes_unique_key(SourceId::TARGET, table, |value| !value.is_row_dependent())
            }),
        },
        None => Observation::Anything,
    };
    let (outputs, joined_columns) = select_joined_values(
        &search.joined,
        assignments.as_deref_mut().unwrap_or_default(),
        returning,
    );
    let mut columns = find_target_columns(returning);
    let operation = match assignments {
        Some(assignments) => {
            let update = RowUpdate::new(
                table,
                rules,
                assignments,
                observed_columns.as_ref(),
                &joined_columns,
                lowering,
            )?;
            columns.extend(&update.required_columns);
            RowOperation::Update(update)
        }
        None => {
            let keys = KeyWatcher::for_delete(table, lowering.catalog)?;
            columns.extend(keys.get_columns());
            let triggers = TriggerSet::new(
                lowering.catalog,
                table,
                TriggerOperation::Delete,
                &ColumnSet::new(),
            );
            columns.extend((0..table.columns.len()).filter(|_| !triggers.is_empty()));
            RowOperation::Delete {
                writer: TableWriter::new(
                    table,
                    rules,
                    ColumnSet::new(),
                    &ColumnSet::new(),
                    lowering,
                )?,
                keys,
                triggers,
            }
        }
    };
    let select =
        Select { outputs, from: search.joined, filter: search.filter, ..Select::default() };
    let search = RowSearch::new(table, SourceId::TARGET, &columns, select, lowering)?;
    Ok((WriteAction::Modify { search, has_join, observation, operation }, joined_columns))
}

/// Returns the values that the search must compute besides the target's columns, and the
/// references by which row expressions find them. The new values that have subqueries are among
/// them, so that all subqueries run before the first write.
fn select_joined_values(
    joined: &[FromItem],
    assignments: &mut [Assignment],
    returning: &[Expr],
) -> (Vec<Expr>, Vec<ColumnRef>) {
    let (mut outputs, mut columns) = (Vec::new(), Vec::new());
    for Assignment { value, .. } in
        assignments.iter_mut().filter(|assignment| assignment.value.has_subquery())
    {
        let reference = Expr::from_column(
            SourceId::TARGET,
            Field::Output(outputs.len()),
            value.data_type,
            true,
        );
        columns.extend(reference.as_column());
        outputs.push(std::mem::replace(value, reference));
    }
    let source_ids: Vec<_> =
        joined.iter().flat_map(FromItem::get_leaves).filter_map(FromItem::get_id).collect();
    for expr in assignments.iter().map(|assignment| &assignment.value).chain(returning) {
        expr.visit(&mut |node| {
            if let Some(column) = node
                .as_column()
                .filter(|column| source_ids.contains(&column.source) && !columns.contains(column))
            {
                columns.push(column);
                outputs.push(node.clone());
            }
        });
    }
    (outputs, columns)
}

impl<'e> StatementState<'_, 'e> {
    pub fn new(
        executor: Executor<'e>,
        inputs: &'e Inputs<'e>,
        defers_writes: bool,
        events: &'e mut KeyEvents,
    ) -> Self {
        let (deferred_changes, unwritten_ids, budget, changed_rows) = Default::default();
        Self {
            executor,
            inputs,
            defers_writes,
            deferred_changes,
            unwritten_ids,
            budget,
            changed_rows,
            earlier_keys: DeferredKeys::default(),
            events,
        }
    }

    pub fn apply_deferred_changes(self) -> SqlResult<()> {
        let executor = self.executor;
        for (count, (table_id, writer, change)) in (1..).zip(&self.deferred_changes) {
            check_interrupt(executor, count)?;
            writer.apply(executor, executor.environment.catalog.get_table(*table_id)?, change)?;
        }
        Ok(())
    }
}

pub(super) fn check_interrupt(executor: Executor, row_count: u64) -> SqlResult<()> {
    if row_count.is_multiple_of(INTERRUPT_INTERVAL) {
        executor.environment.host.check_interrupt()
    } else {
        Ok(())
    }
}

impl<'p> WriteRun<'_, 'p, '_> {
    fn visit_row(&mut self) -> SqlResult<()> {
        self.executor.environment.check_skipped_row()?;
        self.visited_count += 1;
        check_interrupt(self.executor, self.visited_count)
    }

    fn get_row_id(&self, rowid: i64) -> RowId {
        RowId { table_id: self.table.id, rowid }
    }

    fn lock_row(&self, rowid: i64, mode: LockMode) -> SqlResult<()> {
        let host = self.executor.environment.host;
        if host.needs_locks() {
            host.lock_row(self.get_row_id(rowid), mode, WaitPolicy::Wait)?;
        }
        Ok(())
    }

    fn modify_row(
        &mut self,
        operation: &'p RowOperation,
        has_join: bool,
        row: &FoundRow,
        inputs: &Inputs,
    ) -> SqlResult<()> {
        self.visit_row()?;
        let row_id = self.get_row_id(row.rowid);
        let (target, joined) = row.values.split_at(self.table.columns.len());
        let inputs = &Inputs { target, joined, ..*inputs };
        if (has_join || self.state.defers_writes) && !self.state.changed_rows.insert(row_id) {
            // PostgreSQL computes the new values before it finds that the row has been changed.
            let RowOperation::Update(update) = operation else { return Ok(()) };
            return update
                .list_volatile_values()
                .try_for_each(|value| self.executor.compute(value, inputs).map(drop));
        }
        let earlier_count = self.changed_count;
        match operation {
            RowOperation::Update(update) => {
                self.update_row(update, row.rowid, inputs)?;
            }
            RowOperation::Delete { writer, keys, triggers } => {
                self.lock_row(row.rowid, LockMode::Delete)?;
                if self.fire_before_triggers(triggers, Some(target), None)? {
                    self.queue_row_events(keys, triggers, Some(target), None)?;
                    self.finish_row(writer, Change::Delete { rowid: row.rowid }, inputs)?;
                }
            }
        }
        // A later match may change a row that a trigger has skipped.
        if self.changed_count == earlier_count {
            self.state.changed_rows.remove(&row_id);
        }
        Ok(())
    }

    /// Returns false if a trigger skips the row.
    fn fire_before_triggers(
        &self,
        triggers: &TriggerSet,
        old_row: Option<&[Value]>,
        new_row: Option<&mut Vec<Value>>,
    ) -> SqlResult<bool> {
        let unwritten_ids = self.state.defers_writes.then_some(&self.state.unwritten_ids);
        Ok(triggers.is_empty()
            || triggers.fire_before_row(
                self.executor.environment,
                old_row,
                new_row,
                unwritten_ids,
            )?)
    }

    /// Queues the work of foreign keys and `AFTER` triggers for a changed row.
    fn queue_row_events(
        &mut self,
        keys: &KeyWatcher,
        triggers: &TriggerSet,
        old_row: Option<&[Value]>,
        new_row: Option<&[Value]>,
    ) -> SqlResult<()> {
        let events = &mut *self.state.events;
        let earlier_key_count = events.triggers.key_event_count;
        keys.record(self.executor, old_row, new_row, events)?;
        triggers.queue_row_events(
            self.executor.environment,
            [old_row, new_row],
            earlier_key_count,
            &mut events.triggers,
        )
    }

    /// Writes or defers `change`, and returns the row to the client. Returns the row's new rowid
    /// if it is written.
    fn finish_row(
        &mut self,
        writer: &'p TableWriter,
        change: Change,
        inputs: &Inputs,
    ) -> SqlResult<Option<i64>> {
        let rowid = (!self.state.defers_writes)
            .then(|| writer.apply(self.executor, self.table, &change))
            .transpose()?;
        let row = match &change {
            Change::Insert { row } | Change::Update { row, .. } => row,
            Change::Delete { .. } => inputs.target,
        };
        // A function in `RETURNING` sees the row in PostgreSQL.
        if !self.state.defers_writes {
            self.executor.environment.call_history.upserted_row.set(None);
        } else if self.state.unwritten_ids.insert(self.table.id) {
            self.executor.connection.procedural.add_unwritten_table(self.table.id);
        }
        if !self.plan.returning.is_empty() {
            let inputs = &Inputs { target: row, ..*inputs };
            let values = self.plan.returning.iter().map(|expr| self.executor.compute(expr, inputs));
            self.sink.write_row(&values.collect::<SqlResult<Vec<Value>>>()?)?;
        }
        if self.state.defers_writes {
            self.state.budget.charge(row)?;
            self.state.deferred_changes.push((self.table.id, writer, change));
        }
        self.changed_count += 1;
        Ok(rowid)
    }
}
