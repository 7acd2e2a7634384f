//! The work of foreign keys and `AFTER` triggers at the end of a statement.
//!
//! A referential action appends to the queue of its statement, so a cascade of any depth needs no
//! recursion. A statement in a trigger has a queue of its own.

use std::rc::Rc;

use celldb_sql_catalog::{Oid, Trigger};
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::Command;

use super::deferral::{ConstraintTiming, borrow_constraints, defer_event};
use super::event_log::{Event, EventHeader, EventKind, EventLog, EventReader};
use super::exclusion::ExclusionChecker;
use super::foreign_key::{KeyChecker, KeyPrefetcher};
use super::transition::TransitionList;
use super::trigger::fire_queued_trigger;
use crate::environment::Environment;
use crate::rows::WorkSpace;

/// A trigger, its operation, and the number of closed transition tables of its table. As in PostgreSQL,
/// it fires again for the referential actions that follow the closing of one.
type StatementTrigger = (Oid, TriggerOperation, usize);

#[derive(Clone, Default)]
pub(crate) struct EventQueue {
    log: EventLog,
    has_deferrable_event: bool,
    /// The `BEFORE` statement triggers that have fired, which a cascade must not fire again.
    fired_triggers: Vec<StatementTrigger>,
    /// The position of the last event of each `AFTER` statement trigger. An earlier one that has not
    /// fired yet is skipped.
    statement_events: Vec<(StatementTrigger, usize)>,
    /// The statement is a `COPY` that continues in a later execution.
    pub(super) expects_more_rows: bool,
    pub(super) transitions: TransitionList,
}

/// How an execution relates to the statement at whose end its events fire.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StatementRole {
    Whole,
    /// It inserts one row of a `COPY`.
    CopiedRow,
    /// It inserts no row, and ends a `COPY`.
    CopyCompletion,
    /// It is the check or the action of a foreign key.
    Constraint,
}

impl StatementRole {
    /// Returns the result of `begin_command`, which only the first execution of a `COPY` calls. So a
    /// stable function sees none of the copied rows. After DDL, the command moves to the snapshot that
    /// has the trees of the new catalog.
    pub fn share_command(
        self,
        environment: &Environment,
        begin_command: impl FnOnce() -> SqlResult<Command>,
    ) -> SqlResult<Command> {
        if !matches!(self, Self::CopiedRow | Self::CopyCompletion) {
            return begin_command();
        }
        let earlier_command = borrow_constraints(environment).copy_command.take();
        let catalog_hash = environment.catalog.get_hash();
        let command = match earlier_command {
            Some((command, hash)) if hash == catalog_hash => command,
            Some((command, _)) => command.with_snapshot_of(&begin_command()?),
            None => begin_command()?,
        };
        borrow_constraints(environment).copy_command =
            (self == Self::CopiedRow).then(|| (command.clone(), catalog_hash));
        Ok(command)
    }
}

impl EventQueue {
    /// Precedes an execution, which appends to this queue.
    #[inline]
    pub fn begin_execution(&mut self, role: StatementRole, environment: &Environment) {
        if matches!(role, StatementRole::CopiedRow | StatementRole::CopyCompletion) {
            *self = std::mem::take(&mut borrow_constraints(environment).copy_events);
            self.expects_more_rows = role == StatementRole::CopiedRow;
        }
    }

    /// Follows the last write of an execution.
    #[inline]
    pub fn finish_execution(
        &mut self,
        role: StatementRole,
        environment: &Environment,
    ) -> SqlResult<()> {
        match role {
            StatementRole::Whole => fire_events(std::mem::take(self), environment)?,
            StatementRole::CopyCompletion => {
                // This execution shares the command only if it may run functions itself.
                borrow_constraints(environment).copy_command = None;
                fire_events(std::mem::take(self), environment)?
            }
            StatementRole::CopiedRow => {
                borrow_constraints(environment).copy_events = std::mem::take(self)
            }
            StatementRole::Constraint => {}
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.log.get_end() == 0
    }

    pub(super) fn push<'a>(
        &mut self,
        header: EventHeader,
        old_values: impl ExactSizeIterator<Item = &'a Value>,
        new_values: impl ExactSizeIterator<Item = &'a Value>,
        space: &Rc<WorkSpace>,
    ) -> SqlResult<()> {
        if header.kind == EventKind::StatementTrigger {
            let trigger = self.identify_trigger(header.owner_id, header.table_id, header.operation);
            self.statement_events.retain(|&(other, _)| other != trigger);
            self.statement_events.push((trigger, self.log.get_end()));
        }
        self.has_deferrable_event |= header.deferral != Deferral::NotDeferrable;
        self.log.push(header, old_values, new_values, space)
    }

    fn identify_trigger(
        &self,
        trigger_id: Oid,
        table_id: Oid,
        operation: TriggerOperation,
    ) -> StatementTrigger {
        (trigger_id, operation, self.transitions.count_closed_tables(table_id, operation))
    }

    /// Returns false if the `BEFORE` statement trigger `trigger` has already fired.
    pub(super) fn record_before_statement(
        &mut self,
        trigger: &Trigger,
        operation: TriggerOperation,
    ) -> bool {
        let trigger = self.identify_trigger(trigger.id, trigger.table_id, operation);
        let is_first = !self.fired_triggers.contains(&trigger);
        self.fired_triggers.extend(is_first.then_some(trigger));
        is_first
    }

    /// Fires the events, and those that they add. Unless `is_commit`, deferred ones move to the
    /// transaction instead.
    pub(super) fn process_events(
        mut self,
        is_commit: bool,
        environment: &Environment,
    ) -> SqlResult<()> {
        let (mut reader, mut key_checker) = (EventReader::default(), KeyChecker::default());
        let mut exclusion_checker = ExclusionChecker::default();
        let mut key_prefetcher = KeyPrefetcher::default();
        while reader.position < self.log.get_end() {
            let (start, end) = (reader.position, self.log.get_end());
            let timing = (self.has_deferrable_event && !is_commit)
                .then(|| ConstraintTiming::from_transaction(environment));
            // As in PostgreSQL, they precede the deferred events of the triggers that fire below.
            if let Some(timing) = &timing {
                while let Some(event) = reader.read_event(&self.log, end)? {
                    if timing.is_deferred(event.header.owner_id, event.header.deferral) {
                        defer_event(&event, environment)?;
                    }
                }
                reader.position = start;
            }
            while let Some(event) = reader.read_event(&self.log, end)? {
                let EventHeader { kind, owner_id, deferral, .. } = event.header;
                match kind {
                    _ if timing
                        .as_ref()
                        .is_some_and(|timing| timing.is_deferred(owner_id, deferral)) => {}
                    EventKind::RowMove => {}
                    EventKind::ExclusionKey => {
                        // The pending triggers may still remove that row, so its check comes last.
                        if let Some(key) = exclusion_checker.handle_event(&event, environment)? {
                            let space = &environment.state.space;
                            self.push(event.header, std::iter::empty(), key.iter(), space)?
                        }
                    }
                    EventKind::StatementTrigger if self.is_replaced(&event) => {}
                    EventKind::RowTrigger | EventKind::StatementTrigger => {
                        fire_queued_trigger(&event, &mut self.transitions, environment)?
                    }
                    EventKind::ReferencingKey | EventKind::ReferencedKey => {
                        key_prefetcher.prefetch_batch(&self.log, event.position, environment)?;
                        key_checker.handle_event(&event, &mut self, environment)?
                    }
                }
            }
        }
        Ok(())
    }

    fn is_replaced(&self, event: &Event) -> bool {
        self.statement_events.iter().all(|&(_, position)| position != event.position)
    }
}

/// Ends a statement: runs its checks, referential actions and `AFTER` triggers.
#[inline]
pub(super) fn fire_events(events: EventQueue, environment: &Environment) -> SqlResult<()> {
    if events.is_empty() { Ok(()) } else { events.process_events(false, environment) }
}
