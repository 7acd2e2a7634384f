//! The checks and triggers that wait for `SET CONSTRAINTS` or for the commit.

use std::cell::RefMut;
use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::Deferral;
use celldb_sql_types::SqlResult;
use celldb_transaction::{Command, TableLock, TableLockMode};

use super::event_log::{Event, EventKind};
use super::event_queue::EventQueue;
use super::foreign_key::{RowMoves, find_constraint};
use crate::environment::Environment;

/// The state of a transaction's constraints, which a rollback to a savepoint restores. The cost of a
/// clone does not depend on the number of written rows.
#[derive(Clone, Default)]
pub(crate) struct ConstraintState {
    timing: ConstraintTiming,
    deferred_events: EventQueue,
    /// The constraint and the written table of each of `deferred_events`.
    pending_constraints: BTreeMap<(Oid, Oid), Deferral>,
    /// Those of the rows that the running `COPY` has inserted so far.
    pub(super) copy_events: EventQueue,
    /// With the hash of the catalog that belongs to its snapshot.
    pub(super) copy_command: Option<(Command, u128)>,
    pub(super) row_moves: RowMoves,
}

/// The transaction's `SET CONSTRAINTS` statements, oldest first. `None` is `ALL`.
#[derive(Clone, Default)]
pub(super) struct ConstraintTiming(Vec<(Option<Oid>, bool)>);

impl ConstraintTiming {
    pub fn from_transaction(environment: &Environment) -> Self {
        borrow_constraints(environment).timing.clone()
    }

    pub fn is_deferred(&self, constraint_id: Oid, deferral: Deferral) -> bool {
        let latest = self.0.iter().rfind(|(id, _)| id.is_none_or(|id| id == constraint_id));
        deferral != Deferral::NotDeferrable
            && latest
                .map_or(deferral == Deferral::InitiallyDeferred, |&(_, is_deferred)| is_deferred)
    }

    fn set_deferred(&mut self, constraint_ids: Option<&[Oid]>, is_deferred: bool) {
        let Some(ids) = constraint_ids else {
            self.0 = vec![(None, is_deferred)];
            return;
        };
        self.0.retain(|(id, _)| !id.is_some_and(|id| ids.contains(&id)));
        self.0.extend(ids.iter().map(|&id| (Some(id), is_deferred)));
    }
}

impl ConstraintState {
    /// Returns whether the commit must be preceded by [`fire_deferred_events`].
    pub fn has_deferred_events(&self) -> bool {
        !self.deferred_events.is_empty()
    }

    /// Returns whether a write to the table `table_id` still waits for a deferred check or trigger.
    pub fn has_pending_events(&self, table_id: Oid) -> bool {
        self.pending_constraints.keys().any(|&(_, id)| id == table_id)
    }

    pub fn is_pending(&self, constraint_id: Oid, table_id: Oid) -> bool {
        self.pending_constraints.contains_key(&(constraint_id, table_id))
    }

    /// Removes and returns all deferred events, if any of them is due.
    fn take_due_events(&mut self, is_commit: bool) -> Option<EventQueue> {
        let is_due = |(&(id, _), &deferral)| is_commit || !self.timing.is_deferred(id, deferral);
        self.pending_constraints.iter().any(is_due).then(|| {
            self.pending_constraints.clear();
            std::mem::take(&mut self.deferred_events)
        })
    }
}

pub(super) fn borrow_constraints<'a>(environment: &'a Environment) -> RefMut<'a, ConstraintState> {
    RefMut::map(environment.state.transaction_state.borrow_mut(), |state| &mut state.constraints)
}

pub(super) fn defer_event(event: &Event, environment: &Environment) -> SqlResult<()> {
    let Event { header, old_values, new_values, .. } = *event;
    let constraint = find_constraint(&header, environment.catalog)
        .filter(|_| header.kind == EventKind::ReferencedKey);
    let written_table_id = constraint.map_or(header.table_id, |(_, key)| key.referenced_table_id);
    // The check searches the partitions that the table has then, so none may leave it meanwhile.
    if let Some((table, _)) = constraint.filter(|(table, _)| table.is_partitioned()) {
        let lock = TableLock { table_id: table.id, mode: TableLockMode::RowShare };
        environment.store.lock_table(lock, true)?;
    }
    let mut state = borrow_constraints(environment);
    state.pending_constraints.insert((header.owner_id, written_table_id), header.deferral);
    state.deferred_events.push(
        header,
        old_values.iter(),
        new_values.iter(),
        &environment.state.space,
    )
}

/// Runs `SET CONSTRAINTS`. `constraint_ids` is `None` for `ALL`.
pub(crate) fn set_constraints(
    constraint_ids: Option<&[Oid]>,
    is_deferred: bool,
    environment: &Environment,
) -> SqlResult<()> {
    borrow_constraints(environment).timing.set_deferred(constraint_ids, is_deferred);
    fire_due_events(false, environment)
}

/// Runs the deferred checks and triggers, as a transaction must before it commits.
pub(crate) fn fire_deferred_events(environment: &Environment) -> SqlResult<()> {
    let catalog =
        &Arc::clone(environment.catalog).with_search_path(&environment.host.get_search_path());
    fire_due_events(true, &Environment { catalog, ..*environment })
}

/// The statements of a deferred trigger can defer further events.
fn fire_due_events(is_commit: bool, environment: &Environment) -> SqlResult<()> {
    let take_events = || borrow_constraints(environment).take_due_events(is_commit);
    environment.state.procedural.forbid_definitions("a deferred trigger", || {
        std::iter::from_fn(take_events)
            .try_for_each(|events| events.process_events(is_commit, environment))
    })
}
