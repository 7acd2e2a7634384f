//! Decides when triggers fire.
//!
//! As in PostgreSQL, `BEFORE` triggers fire as each row is computed, `AFTER` triggers at the end of
//! the statement, and deferred ones at commit. Triggers of one kind fire in the order of their names.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{SqlResult, Value};

use super::Executor;
use super::procedural::{
    Access, TriggerEvent, create_conflict_error, fire_trigger, test_trigger_condition,
};
use super::search::{ColumnSet, find_target_columns};
use super::transaction_state::DeferrableEvent;
use super::write::check_interrupt;
use crate::SqlConnection;
use crate::catalog::{Catalog, Object, Oid, Table, Trigger};
use crate::environment::Environment;
use crate::row_buffer::MemoryBudget;
use crate::tree::TableRules;

/// The enabled triggers of one kind of write to one table.
#[derive(Debug)]
pub(super) struct TriggerSet {
    pub operation: TriggerOperation,
    trigger_ids: Vec<Oid>,
}

/// PostgreSQL enforces foreign keys with `AFTER` triggers whose names start like this.
const KEY_TRIGGER_NAME: &str = "RI_ConstraintTrigger";

/// The events of one statement and its cascades.
#[derive(Default)]
pub(super) struct TriggerQueue {
    /// In firing order, each with the number of events of foreign keys that precede it.
    events: VecDeque<(u64, Rc<TriggerEvent>)>,
    /// The number of events that foreign keys have queued so far.
    pub key_event_count: u64,
    /// The latest event of each `AFTER` statement trigger and operation, and whether it has been
    /// added to `events`. An earlier one that has not fired yet is skipped.
    statement_events: Vec<(Rc<TriggerEvent>, bool)>,
    /// The `BEFORE` statement triggers that have fired, which a cascade must not fire again.
    fired_triggers: Vec<(Oid, TriggerOperation)>,
    budget: MemoryBudget,
}

impl DeferrableEvent for TriggerEvent {
    fn get_rows(&self) -> impl Iterator<Item = &Vec<Value>> {
        self.old_row.iter().chain(&self.new_row)
    }
}

fn find_trigger(catalog: &Catalog, id: Oid) -> Option<&Trigger> {
    catalog.get_object(id).and_then(Object::as_trigger)
}

/// Fails if `trigger` has used a table in `used_ids` that is also in `protected_ids`.
fn check_disjoint(
    trigger: &Trigger,
    used_ids: &BTreeSet<Oid>,
    protected_ids: &BTreeSet<Oid>,
    catalog: &Catalog,
) -> SqlResult<()> {
    let table_id = used_ids.intersection(protected_ids).next();
    table_id.map_or(Ok(()), |&id| {
        Err(create_conflict_error(&format!("trigger {}", trigger.name), id, catalog))
    })
}

impl TriggerSet {
    /// `assigned_columns` are those that an update lists.
    pub fn new(
        catalog: &Catalog,
        table: &Table,
        operation: TriggerOperation,
        assigned_columns: &ColumnSet,
    ) -> Self {
        let is_affected = |trigger: &Trigger| {
            let is_listed = |&index: &usize| trigger.column_ids.contains(&table.columns[index].id);
            operation != TriggerOperation::Update
                || trigger.column_ids.is_empty()
                || assigned_columns.iter().any(is_listed)
        };
        let mut triggers: Vec<_> = catalog
            .get_triggers()
            .filter(|trigger| {
                trigger.table_id == table.id
                    && trigger.is_enabled
                    && trigger.operations.contains(&operation)
                    && is_affected(trigger)
            })
            .collect();
        triggers.sort_by_key(|trigger| &trigger.name);
        Self { operation, trigger_ids: triggers.iter().map(|trigger| trigger.id).collect() }
    }

    /// As in PostgreSQL, a generated column counts as assigned if one of its operands is, or if the
    /// table has any `BEFORE UPDATE` row trigger, which could change them.
    pub fn for_update(
        catalog: &Catalog,
        table: &Table,
        rules: &TableRules,
        assigned_columns: &ColumnSet,
    ) -> Self {
        let has_before_trigger = catalog.get_triggers().any(|trigger| {
            trigger.table_id == table.id
                && trigger.is_before
                && trigger.is_per_row
                && trigger.operations.contains(&TriggerOperation::Update)
        });
        let generated_columns = rules.generated_columns.iter().filter(|generated| {
            has_before_trigger
                || !find_target_columns([&generated.value]).is_disjoint(assigned_columns)
        });
        let mut columns = assigned_columns.clone();
        columns.extend(generated_columns.map(|generated| generated.column_index));
        Self::new(catalog, table, TriggerOperation::Update, &columns)
    }

    pub fn is_empty(&self) -> bool {
        self.trigger_ids.is_empty()
    }

    fn get_triggers<'a>(
        &self,
        catalog: &'a Catalog,
        is_before: bool,
        is_per_row: bool,
    ) -> impl Iterator<Item = &'a Trigger> {
        let triggers = self.trigger_ids.iter().filter_map(|&id| find_trigger(catalog, id));
        triggers.filter(move |trigger| {
            (trigger.is_before, trigger.is_per_row) == (is_before, is_per_row)
        })
    }

    pub fn has_statement_triggers(&self, catalog: &Catalog) -> bool {
        [true, false]
            .into_iter()
            .any(|is_before| self.get_triggers(catalog, is_before, false).next().is_some())
    }

    pub fn has_before_row_triggers(&self, catalog: &Catalog) -> bool {
        self.get_triggers(catalog, true, true).next().is_some()
    }

    pub fn has_before_statement_triggers(&self, catalog: &Catalog) -> bool {
        self.get_triggers(catalog, true, false).next().is_some()
    }

    /// Returns the columns of `table` that the `BEFORE` triggers may change.
    pub fn find_assigned_columns(&self, catalog: &Catalog, table: &Table) -> SqlResult<ColumnSet> {
        let mut columns = ColumnSet::new();
        for trigger in self.get_triggers(catalog, true, true) {
            let fields = &catalog.get_function(trigger.function_id)?.body.tree.assigned_fields;
            columns.extend((0..table.columns.len()).filter(|&index| {
                fields.as_ref().is_none_or(|fields| fields.contains(&table.columns[index].name))
            }));
        }
        Ok(columns)
    }

    fn create_event(
        &self,
        trigger: &Trigger,
        old_row: Option<&[Value]>,
        new_row: Option<&[Value]>,
    ) -> TriggerEvent {
        TriggerEvent {
            trigger_id: trigger.id,
            operation: self.operation,
            old_row: old_row.map(<[_]>::to_vec),
            new_row: new_row.map(<[_]>::to_vec),
        }
    }

    /// Skips the triggers that have already fired for the statement of `queue`.
    pub fn fire_before_statement(
        &self,
        environment: &Environment,
        queue: &mut TriggerQueue,
    ) -> SqlResult<()> {
        for trigger in self.get_triggers(environment.catalog, true, false) {
            if queue.fired_triggers.contains(&(trigger.id, self.operation)) {
                continue;
            }
            queue.fired_triggers.push((trigger.id, self.operation));
            let event = self.create_event(trigger, None, None);
            if test_trigger_condition(trigger, &event, environment)?
                && let (_, access) = fire_trigger(trigger, &event, environment)?
                && let Some(tables) = environment.tables
            {
                check_disjoint(trigger, &access.written, &tables.scanned, environment.catalog)?;
            }
        }
        Ok(())
    }

    /// Lets the triggers change `new_row`. Returns false if one of them skips the row.
    /// `unwritten_ids` is present if the statement defers its writes, and has the tables of those.
    pub fn fire_before_row(
        &self,
        environment: &Environment,
        old_row: Option<&[Value]>,
        mut new_row: Option<&mut Vec<Value>>,
        unwritten_ids: Option<&BTreeSet<Oid>>,
    ) -> SqlResult<bool> {
        for trigger in self.get_triggers(environment.catalog, true, true) {
            let event = self.create_event(trigger, old_row, new_row.as_deref().map(Vec::as_slice));
            if !test_trigger_condition(trigger, &event, environment)? {
                continue;
            }
            let (returned_row, access) = fire_trigger(trigger, &event, environment)?;
            self.check_access(trigger, &access, environment, unwritten_ids)?;
            let Some(returned_row) = returned_row else { return Ok(false) };
            if let Some(row) = &mut new_row {
                **row = returned_row;
            }
        }
        Ok(true)
    }

    fn check_access(
        &self,
        trigger: &Trigger,
        access: &Access,
        environment: &Environment,
        unwritten_ids: Option<&BTreeSet<Oid>>,
    ) -> SqlResult<()> {
        let check = |used_ids, protected_ids| {
            check_disjoint(trigger, used_ids, protected_ids, environment.catalog)
        };
        let own_ids = BTreeSet::from_iter(
            (self.operation != TriggerOperation::Insert).then_some(trigger.table_id),
        );
        // The statement has read its rows already, and would overwrite the trigger's changes.
        check(&access.written, &own_ids)?;
        if let (Some(unwritten_ids), Some(tables)) = (unwritten_ids, environment.tables) {
            check(&access.read, unwritten_ids)?;
            check(&access.written, &tables.written)?;
            check(&access.written, &tables.scanned)?;
        }
        Ok(())
    }

    /// Queues the `AFTER` triggers of a row. Its foreign keys have just queued their events, and
    /// `earlier_key_count` was [`TriggerQueue::key_event_count`] before that.
    pub fn queue_row_events(
        &self,
        environment: &Environment,
        [old_row, new_row]: [Option<&[Value]>; 2],
        earlier_key_count: u64,
        queue: &mut TriggerQueue,
    ) -> SqlResult<()> {
        for trigger in self.get_triggers(environment.catalog, false, true) {
            let event = self.create_event(trigger, old_row, new_row);
            if test_trigger_condition(trigger, &event, environment)? {
                let precedes_keys = *trigger.name < *KEY_TRIGGER_NAME;
                let key_event_count =
                    if precedes_keys { earlier_key_count } else { queue.key_event_count };
                charge_event(&mut queue.budget, &event)?;
                queue.events.push_back((key_event_count, Rc::new(event)));
            }
        }
        Ok(())
    }

    /// Queues the `AFTER` statement triggers, in place of their earlier events.
    pub fn queue_statement_events(
        &self,
        environment: &Environment,
        queue: &mut TriggerQueue,
    ) -> SqlResult<()> {
        for trigger in self.get_triggers(environment.catalog, false, false) {
            let event = self.create_event(trigger, None, None);
            if test_trigger_condition(trigger, &event, environment)? {
                queue.statement_events.retain(|(queued, _)| {
                    (queued.trigger_id, queued.operation) != (trigger.id, self.operation)
                });
                queue.statement_events.push((Rc::new(event), false));
            }
        }
        Ok(())
    }
}

fn charge_event(budget: &mut MemoryBudget, event: &TriggerEvent) -> SqlResult<()> {
    event.get_rows().try_for_each(|row| budget.charge(row))
}

impl TriggerQueue {
    /// Ends the writes of a statement or of a cascade. Its statement events follow its row events.
    pub(super) fn finish_writes(&mut self) {
        for (event, is_queued) in &mut self.statement_events {
            if !std::mem::replace(is_queued, true) {
                self.events.push_back((self.key_event_count, Rc::clone(event)));
            }
        }
    }

    fn is_replaced(&self, event: &Rc<TriggerEvent>) -> bool {
        event.old_row.is_none()
            && event.new_row.is_none()
            && !self.statement_events.iter().any(|(latest, _)| Rc::ptr_eq(latest, event))
    }

    /// Fires the triggers that follow the first `key_event_count` events of foreign keys, and keeps
    /// the deferred ones for the commit.
    pub(super) fn fire_or_defer(
        &mut self,
        executor: Executor,
        key_event_count: u64,
    ) -> SqlResult<()> {
        let Executor { connection, environment } = executor;
        while let Some((_, event)) =
            self.events.pop_front_if(|(count, _)| *count <= key_event_count)
        {
            check_interrupt(executor, self.events.len() as u64 + 1)?;
            let trigger = find_trigger(environment.catalog, event.trigger_id);
            let Some(trigger) = trigger.filter(|_| !self.is_replaced(&event)) else { continue };
            if connection.is_trigger_deferred(trigger) {
                connection.transaction_state.borrow_mut().deferred_triggers.push(event)?;
                continue;
            }
            fire_trigger(trigger, &event, environment)?;
        }
        Ok(())
    }
}

impl SqlConnection {
    fn is_trigger_deferred(&self, trigger: &Trigger) -> bool {
        self.is_deferred(trigger.id, trigger.deferral.unwrap_or(Deferral::NotDeferrable))
    }

    pub(crate) fn has_deferred_triggers(&self, table_id: Oid, catalog: &Catalog) -> bool {
        let events = &self.transaction_state.borrow().deferred_triggers;
        events
            .iter()
            .filter_map(|event| find_trigger(catalog, event.trigger_id))
            .any(|trigger| trigger.table_id == table_id)
    }
}

/// Fires the deferred triggers that are no longer deferred, or all of them for a commit. These
/// triggers cannot write rows.
pub(super) fn fire_deferred_triggers(executor: Executor, is_commit: bool) -> SqlResult<()> {
    let Executor { connection, environment } = executor;
    let find_due_trigger = |event: &TriggerEvent| {
        find_trigger(environment.catalog, event.trigger_id)
            .filter(|trigger| is_commit || !connection.is_trigger_deferred(trigger))
    };
    let state = &connection.transaction_state;
    let (due_events, remaining) =
        state.borrow().deferred_triggers.split_due(|event| find_due_trigger(event).is_some())?;
    state.borrow_mut().deferred_triggers = remaining;
    let was_committing = connection.procedural.is_committing.replace(true);
    let result = due_events.iter().try_for_each(|event| {
        find_due_trigger(event)
            .map_or(Ok(()), |trigger| fire_trigger(trigger, event, environment).map(drop))
    });
    connection.procedural.is_committing.set(was_committing);
    result
}

/// Runs `truncate`, which empties the tables `table_ids`, between their triggers.
pub(crate) fn run_with_truncate_triggers(
    environment: &Environment,
    table_ids: &[Oid],
    truncate: impl FnOnce() -> SqlResult<()>,
) -> SqlResult<()> {
    let mut queue = TriggerQueue::default();
    for &table_id in table_ids {
        let table = environment.catalog.get_table(table_id)?;
        let triggers = TriggerSet::new(
            environment.catalog,
            table,
            TriggerOperation::Truncate,
            &ColumnSet::new(),
        );
        triggers.fire_before_statement(environment, &mut queue)?;
        triggers.queue_statement_events(environment, &mut queue)?;
    }
    truncate()?;
    queue.finish_writes();
    queue.fire_or_defer(Executor { connection: environment.connection, environment }, 0)
}
