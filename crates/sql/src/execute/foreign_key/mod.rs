//! Enforcement of foreign keys.
//!
//! As in PostgreSQL, writes queue events, and the queue is processed at the end of the statement
//! by running SQL statements on the two tables. A cascade appends to the same queue, so a chain of
//! any length needs no recursion.

mod helper;
mod unvalidated;
mod watcher;

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use celldb_sql_parser::ast::{Deferral, ReferentialAction};
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};

use self::helper::{HelperCache, Purpose, Reference};
use self::unvalidated::ObsoleteChecks;
pub(super) use self::unvalidated::ReferencingWrite;
pub(super) use self::watcher::KeyWatcher;
use super::Executor;
use super::table_writer::format_values;
use super::transaction_state::DeferrableEvent;
use super::trigger::{TriggerQueue, fire_deferred_triggers};
use super::write::check_interrupt;
use crate::catalog::{Catalog, ColumnId, ForeignKey, Oid, Table};
use crate::environment::Environment;
use crate::host_boundary::TrackedHost;
use crate::row_buffer::MemoryBudget;
use crate::search_path::SearchPath;
use crate::{Host, SqlConnection};

/// The table of a foreign key on which a key value was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Side {
    Referencing,
    Referenced,
}

/// A key value that a referencing row has gained, or that a referenced row has lost.
pub(super) struct KeyEvent {
    /// The referencing table.
    table_id: Oid,
    constraint_id: Oid,
    side: Side,
    key: Vec<Value>,
    /// The key that an updated referenced row has instead.
    replacement: Option<Vec<Value>>,
}

impl DeferrableEvent for KeyEvent {
    fn get_rows(&self) -> impl Iterator<Item = &Vec<Value>> {
        std::iter::once(&self.key).chain(&self.replacement)
    }
}

#[derive(Default)]
pub(super) struct KeyEvents {
    /// The `AFTER` triggers, which fire between the events of `queue`.
    pub triggers: TriggerQueue,
    queue: VecDeque<KeyEvent>,
    budget: MemoryBudget,
}

impl KeyEvents {
    fn push(&mut self, event: KeyEvent) -> SqlResult<()> {
        self.budget.charge(&event.key)?;
        self.queue.push_back(event);
        self.triggers.key_event_count += 1;
        Ok(())
    }
}

/// The state of foreign keys on one connection.
#[derive(Default)]
pub(crate) struct ForeignKeyState {
    helpers: HelperCache,
}

/// When a transaction checks its deferrable constraints.
#[derive(Clone, Default)]
pub(crate) struct ConstraintTiming {
    /// The transaction's `SET CONSTRAINTS` statements, oldest first. `None` is `ALL`.
    overrides: Vec<(Option<Oid>, bool)>,
    /// The constraints with a deferred check that `SET CONSTRAINTS` has not run, each with the
    /// table whose write queued it.
    unchecked_writes: BTreeSet<(Oid, Oid)>,
}

impl ConstraintTiming {
    fn set_deferred(&mut self, constraint_ids: Option<&[Oid]>, is_deferred: bool) {
        let is_affected = |id| constraint_ids.is_none_or(|ids| ids.contains(&id));
        self.unchecked_writes.retain(|&(id, _)| is_deferred || !is_affected(id));
        match constraint_ids {
            None => self.overrides = vec![(None, is_deferred)],
            Some(ids) => {
                self.overrides.retain(|(id, _)| !id.is_some_and(is_affected));
                self.overrides.extend(ids.iter().map(|&id| (Some(id), is_deferred)));
            }
        }
    }
}

impl SqlConnection {
    pub(super) fn is_deferred(&self, constraint_id: Oid, deferral: Deferral) -> bool {
        let overrides = &self.transaction_state.borrow().constraints.overrides;
        let latest = overrides.iter().rfind(|(id, _)| id.is_none_or(|id| id == constraint_id));
        match deferral {
            Deferral::NotDeferrable => false,
            initial => latest
                .map_or(initial == Deferral::InitiallyDeferred, |&(_, is_deferred)| is_deferred),
        }
    }

    /// Checks the deferred constraints, as a transaction must before it commits.
    pub fn check_deferred_constraints(
        &self,
        catalog: &Rc<Catalog>,
        host: &dyn Host,
    ) -> SqlResult<()> {
        let (mut catalog, host) = (Rc::clone(catalog), &TrackedHost(host));
        let has_work = {
            let state = self.transaction_state.borrow();
            !state.constraints.unchecked_writes.is_empty()
                || state.deferred_triggers.iter().next().is_some()
        };
        if has_work {
            catalog = catalog.with_search_path(&SearchPath::from_host(host));
        }
        let executor =
            Executor { connection: self, environment: &Environment::new(&catalog, host, self) };
        check_deferred(executor, |_| true)?;
        fire_deferred_triggers(executor, true)
    }

    /// Returns whether a write to the table `table_id` still waits for a deferred check.
    pub(crate) fn has_deferred_checks(&self, table_id: Oid) -> bool {
        self.transaction_state
            .borrow()
            .constraints
            .unchecked_writes
            .iter()
            .any(|&(_, id)| id == table_id)
    }
}

/// Runs `SET CONSTRAINTS`. `constraint_ids` is `None` for `ALL`.
pub(super) fn set_constraints(
    executor: Executor,
    constraint_ids: Option<&[Oid]>,
    is_deferred: bool,
) -> SqlResult<()> {
    let connection = executor.connection;
    connection.transaction_state.borrow_mut().constraints.set_deferred(constraint_ids, is_deferred);
    check_deferred(executor, |constraint| {
        !connection.is_deferred(constraint.id, constraint.deferral)
    })
}

fn check_deferred(executor: Executor, is_due: impl Fn(&ForeignKey) -> bool) -> SqlResult<()> {
    // The transaction may have dropped the constraint since.
    let find_due_reference = |event: &KeyEvent| {
        Reference::find(executor, event).filter(|reference| is_due(reference.constraint))
    };
    let state = &executor.connection.transaction_state;
    let (due_events, remaining) =
        state.borrow().deferred_checks.split_due(|event| find_due_reference(event).is_some())?;
    state.borrow_mut().deferred_checks = remaining;
    let due_ids: BTreeSet<_> = due_events.iter().map(|event| event.constraint_id).collect();
    let (writes, remaining) = state
        .borrow()
        .referencing_writes
        .split_due(|write| due_ids.contains(&write.constraint_id))?;
    state.borrow_mut().referencing_writes = remaining;
    let obsolete_checks = ObsoleteChecks::from_writes(writes.iter().map(Rc::as_ref));
    // Another transaction may have validated the constraint since, and later writes are not tracked.
    let is_obsolete = |event: &KeyEvent| {
        obsolete_checks.contains(event)
            && find_due_reference(event).is_some_and(|reference| !reference.constraint.is_validated)
    };
    let needed_events = due_events.iter().filter(|event| !is_obsolete(event));
    for (count, event) in (1..).zip(needed_events) {
        check_interrupt(executor, count)?;
        find_due_reference(event).map_or(Ok(()), |reference| check_key(reference, event))?;
    }
    Ok(())
}

/// Runs the checks, the referential actions and the `AFTER` triggers of a statement.
pub(super) fn process_events(
    executor: Executor,
    mut events: KeyEvents,
    is_copy: bool,
) -> SqlResult<()> {
    let connection = executor.connection;
    let mut event_count = 0;
    loop {
        events.triggers.fire_or_defer(executor, event_count)?;
        let Some(event) = events.queue.pop_front() else { return Ok(()) };
        event_count += 1;
        check_interrupt(executor, event_count)?;
        let reference = Reference::find(executor, &event)
            .ok_or_else(|| SqlError::internal("a foreign key is missing"))?;
        let action = match (event.side, &event.replacement) {
            (Side::Referencing, _) => ReferentialAction::NoAction,
            (Side::Referenced, None) => reference.constraint.on_delete,
            (Side::Referenced, Some(_)) => reference.constraint.on_update,
        };
        match action {
            ReferentialAction::NoAction
                if connection
                    .is_deferred(reference.constraint.id, reference.constraint.deferral) =>
            {
                let (written_table, _) = reference.get_side(event.side);
                let state = &mut *connection.transaction_state.borrow_mut();
                state.constraints.unchecked_writes.insert((event.constraint_id, written_table.id));
                state.deferred_checks.push(Rc::new(event))?;
            }
            ReferentialAction::NoAction
                if is_copy && reference.table.id == reference.referenced_table.id =>
            {
                connection.transaction_state.borrow_mut().deferred_checks.push(Rc::new(event))?;
            }
            ReferentialAction::NoAction => check_key(reference, &event)?,
            ReferentialAction::Restrict => check_unreferenced(reference, &event)?,
            ReferentialAction::Cascade => match &event.replacement {
                None => reference.modify(Purpose::Delete, &event.key, &mut events)?,
                Some(replacement) => reference.modify(
                    Purpose::Replace,
                    &[&event.key[..], replacement].concat(),
                    &mut events,
                )?,
            },
            ReferentialAction::SetNull => {
                reference.modify(Purpose::SetNull, &event.key, &mut events)?
            }
            ReferentialAction::SetDefault => {
                reference.modify(Purpose::SetDefault, &event.key, &mut events)?;
                // The default may be the very key that was removed.
                check_key(reference, &event)?;
            }
        }
    }
}

/// Checks that the key of `event` exists in the referenced table, or that no row refers to it.
fn check_key(reference: Reference, event: &KeyEvent) -> SqlResult<()> {
    if reference.exists(Purpose::LockReferenced(event.side), &event.key)? {
        return Ok(());
    }
    check_unreferenced(reference, event)
}

fn check_unreferenced(reference: Reference, event: &KeyEvent) -> SqlResult<()> {
    if !reference.exists(Purpose::FindReferencing(event.side), &event.key)? {
        return Ok(());
    }
    let Reference { executor, table, referenced_table, constraint } = reference;
    let values = format_values(executor, &event.key);
    let (name, table_name, referenced_name) =
        (&constraint.name, &table.name, &referenced_table.name);
    Err(match event.side {
        Side::Referencing => create_missing_key_error(table, constraint).with_detail(format!(
            "Key ({})=({values}) is not present in table \"{referenced_name}\".",
            format_column_names(table, &constraint.column_ids)?
        )),
        Side::Referenced => sql_error!(
            FOREIGN_KEY_VIOLATION,
            "update or delete on table \"{referenced_name}\" violates foreign key constraint \"{name}\" on table \"{table_name}\""
        )
        .with_detail(format!(
            "Key ({})=({values}) is still referenced from table \"{table_name}\".",
            format_column_names(referenced_table, &constraint.referenced_column_ids)?
        ))
        .with_constraint(name)
        .with_table(table_name),
    })
}

fn create_missing_key_error(table: &Table, constraint: &ForeignKey) -> SqlError {
    let (name, table_name) = (&constraint.name, &table.name);
    sql_error!(
        FOREIGN_KEY_VIOLATION,
        "insert or update on table \"{table_name}\" violates foreign key constraint \"{name}\""
    )
    .with_constraint(name)
    .with_table(table_name)
}

fn format_column_names(table: &Table, column_ids: &[ColumnId]) -> SqlResult<String> {
    let names = column_ids.iter().map(|&id| Ok(table.get_column(id)?.name.as_str()));
    Ok(names.collect::<SqlResult<Vec<_>>>()?.join(", "))
}
