//! Decides when triggers fire.
//!
//! As in PostgreSQL, `BEFORE` triggers fire as each row is computed, `AFTER` triggers at the end of
//! the statement, and deferred ones at commit. Triggers of one kind fire in the order of their names.

use std::cell::RefCell;

use celldb_sql_catalog::{Catalog, Object, Oid, Table, Trigger};
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::Row;

use super::event_log::{Event, EventHeader, EventKind};
use super::event_queue::{EventQueue, fire_events};
use super::table_writer::RowVersions;
use super::target::ColumnIndexes;
use super::transition::TransitionList;
use crate::environment::Environment;
use crate::procedural::{TriggerEvent, fire_trigger, test_trigger_condition};

/// PostgreSQL enforces foreign keys with `AFTER` triggers whose names start like this.
const KEY_TRIGGER_NAME: &str = "RI_ConstraintTrigger";

/// The ids of the enabled triggers of one operation on one table, in firing order.
pub(super) struct TriggerSet {
    pub operation: TriggerOperation,
    before_statement: Vec<Oid>,
    before_row: Vec<Oid>,
    after_row: Vec<Oid>,
    /// The number of elements of `after_row` that precede the foreign keys.
    key_position: usize,
    after_statement: Vec<Oid>,
    /// The table, if a trigger has transition tables.
    pub transition_table_id: Option<Oid>,
}

pub(super) fn find_trigger(catalog: &Catalog, id: Oid) -> Option<&Trigger> {
    catalog.get_object(id).and_then(Object::as_trigger)
}

fn list_triggers<'a>(ids: &[Oid], catalog: &'a Catalog) -> impl Iterator<Item = &'a Trigger> {
    ids.iter().filter_map(|&id| find_trigger(catalog, id))
}

/// Disabled triggers count too.
pub(super) fn has_before_update_trigger(catalog: &Catalog, table: &Table) -> bool {
    catalog.list_table_triggers(table.id).any(|trigger| {
        trigger.is_before
            && trigger.is_per_row
            && trigger.operations.contains(&TriggerOperation::Update)
    })
}

impl TriggerSet {
    /// `updated_columns` select the triggers with `UPDATE OF`.
    pub fn new(
        catalog: &Catalog,
        table: &Table,
        operation: TriggerOperation,
        updated_columns: &ColumnIndexes,
    ) -> Self {
        let is_fired = |trigger: &&Trigger| {
            let is_listed = |&index: &usize| trigger.column_ids.contains(&table.columns[index].id);
            trigger.is_enabled
                && trigger.operations.contains(&operation)
                && (operation != TriggerOperation::Update
                    || trigger.column_ids.is_empty()
                    || updated_columns.iter().any(is_listed))
        };
        let mut triggers = Vec::from_iter(catalog.list_table_triggers(table.id).filter(is_fired));
        triggers.sort_by_key(|trigger| &trigger.name);
        let select_triggers = |kind| {
            triggers.iter().filter(move |trigger| (trigger.is_before, trigger.is_per_row) == kind)
        };
        let select_ids = |is_before, is_per_row| {
            select_triggers((is_before, is_per_row)).map(|trigger| trigger.id).collect()
        };
        Self {
            operation,
            before_statement: select_ids(true, false),
            before_row: select_ids(true, true),
            after_row: select_ids(false, true),
            key_position: select_triggers((false, true))
                .filter(|trigger| *trigger.name < *KEY_TRIGGER_NAME)
                .count(),
            after_statement: select_ids(false, false),
            transition_table_id: (triggers.iter())
                .find(|trigger| !trigger.transition_tables.is_empty())
                .map(|trigger| trigger.table_id),
        }
    }

    pub fn has_statement_triggers(&self) -> bool {
        !self.before_statement.is_empty() || !self.after_statement.is_empty()
    }

    pub fn has_before_row_triggers(&self) -> bool {
        !self.before_row.is_empty()
    }

    /// Returns whether a trigger can read the written rows.
    pub fn has_row_triggers(&self) -> bool {
        !self.before_row.is_empty()
            || !self.after_row.is_empty()
            || self.transition_table_id.is_some()
    }

    /// Skips the triggers that have already fired for the statement of `events`.
    pub fn fire_before_statement(
        &self,
        events: &RefCell<EventQueue>,
        environment: &Environment,
    ) -> SqlResult<()> {
        let event = &TriggerEvent { operation: self.operation, old_row: None, new_row: None };
        for trigger in list_triggers(&self.before_statement, environment.catalog) {
            let is_first = events.borrow_mut().record_before_statement(trigger, self.operation);
            if is_first && test_trigger_condition(trigger, event, environment)? {
                fire_trigger(trigger, event, environment)?;
            }
        }
        Ok(())
    }

    /// Lets the triggers replace `new_row`. Returns false if one of them skips the row.
    pub fn fire_before_row(
        &self,
        old_row: Option<&[Value]>,
        mut new_row: Option<&mut Row>,
        environment: &Environment,
    ) -> SqlResult<bool> {
        for trigger in list_triggers(&self.before_row, environment.catalog) {
            let event = &TriggerEvent {
                operation: self.operation,
                old_row,
                new_row: new_row.as_ref().map(|row| &row[..]),
            };
            if !test_trigger_condition(trigger, event, environment)? {
                continue;
            }
            let Some(returned_row) = fire_trigger(trigger, event, environment)? else {
                return Ok(false);
            };
            if let Some(row) = &mut new_row {
                **row = returned_row.into();
            }
        }
        Ok(true)
    }

    /// Queues the `AFTER` triggers of a row, and calls `queue_key_events` at its position among them.
    #[inline]
    pub fn queue_row_events(
        &self,
        versions: RowVersions,
        events: &RefCell<EventQueue>,
        environment: &Environment,
        queue_key_events: impl FnOnce() -> SqlResult<()>,
    ) -> SqlResult<()> {
        let [old_row, new_row] =
            [versions.old_row, versions.new_row].map(|row| row.map(|row| &row.values[..]));
        let event = &TriggerEvent { operation: self.operation, old_row, new_row };
        if let Some(table_id) = self.transition_table_id {
            events.borrow_mut().transitions.add_row(table_id, event, &environment.state.space)?;
        }
        let (earlier_ids, later_ids) = self.after_row.split_at(self.key_position);
        queue_triggers(earlier_ids, event, events, environment)?;
        queue_key_events()?;
        queue_triggers(later_ids, event, events, environment)
    }

    pub fn queue_statement_events(
        &self,
        events: &RefCell<EventQueue>,
        environment: &Environment,
    ) -> SqlResult<()> {
        if events.borrow().expects_more_rows {
            return Ok(());
        }
        let event = &TriggerEvent { operation: self.operation, old_row: None, new_row: None };
        queue_triggers(&self.after_statement, event, events, environment)
    }
}

#[inline]
fn queue_triggers(
    ids: &[Oid],
    event: &TriggerEvent,
    events: &RefCell<EventQueue>,
    environment: &Environment,
) -> SqlResult<()> {
    for trigger in list_triggers(ids, environment.catalog) {
        if !test_trigger_condition(trigger, event, environment)? {
            continue;
        }
        let header = EventHeader {
            kind: if trigger.is_per_row {
                EventKind::RowTrigger
            } else {
                EventKind::StatementTrigger
            },
            operation: event.operation,
            deferral: trigger.deferral.unwrap_or(Deferral::NotDeferrable),
            owner_id: trigger.id,
            table_id: trigger.table_id,
            row_id: match trigger.transition_tables.is_empty() {
                true => 0,
                false => {
                    events.borrow_mut().transitions.open_rows(trigger.table_id, event.operation)
                        as i64
                }
            },
        };
        events.borrow_mut().push(
            header,
            event.old_row.unwrap_or_default().iter(),
            event.new_row.unwrap_or_default().iter(),
            &environment.state.space,
        )?;
    }
    Ok(())
}

/// Does nothing if the transaction has dropped the trigger since it queued `event`.
pub(super) fn fire_queued_trigger(
    event: &Event,
    transitions: &mut TransitionList,
    environment: &Environment,
) -> SqlResult<()> {
    let EventHeader { operation, owner_id, .. } = event.header;
    let Some(trigger) = find_trigger(environment.catalog, owner_id) else { return Ok(()) };
    let has_row = |absent_operation| trigger.is_per_row && operation != absent_operation;
    let old_row = has_row(TriggerOperation::Insert).then_some(event.old_values);
    let new_row = has_row(TriggerOperation::Delete).then_some(event.new_values);
    let fire = || fire_trigger(trigger, &TriggerEvent { operation, old_row, new_row }, environment);
    if trigger.transition_tables.is_empty() {
        return fire().map(drop);
    }
    let rows = transitions.close_rows(event.header.row_id as usize);
    environment.state.procedural.run_with_transition_rows(rows, fire).map(drop)
}

/// Fires the `BEFORE` or the `AFTER` triggers of the truncation of the tables `table_ids`.
pub(crate) fn fire_truncate_triggers(
    table_ids: &[Oid],
    is_before: bool,
    environment: &Environment,
) -> SqlResult<()> {
    let (events, catalog) = (RefCell::default(), environment.catalog);
    for &id in table_ids {
        let (table, columns) = (catalog.get_table(id)?, &ColumnIndexes::new());
        let triggers = TriggerSet::new(catalog, table, TriggerOperation::Truncate, columns);
        match is_before {
            true => triggers.fire_before_statement(&events, environment)?,
            false => triggers.queue_statement_events(&events, environment)?,
        }
    }
    fire_events(events.into_inner(), environment)
}
