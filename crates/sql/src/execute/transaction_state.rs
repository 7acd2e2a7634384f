//! What a transaction's statements leave on its connection, besides their writes.

use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, Value, count_steps};
use rpds::List;

use super::foreign_key::{ConstraintTiming, KeyEvent, ReferencingWrite};
use super::notification::ChannelCommands;
use super::procedural::{CopyAccess, TriggerEvent};
use super::unfetched_rows::LockedResult;
use crate::SqlConnection;
use crate::catalog::{Oid, Sequence};
use crate::row_buffer::MemoryBudget;

/// The state that is restored when a savepoint is rolled back or a run of a statement is discarded.
/// It is cloned for each run, so the cost of a clone must not depend on the number of written rows.
#[derive(Clone, Default)]
pub struct TransactionState {
    pub(crate) constraints: ConstraintTiming,
    pub(super) deferred_checks: DeferredEvents<KeyEvent>,
    pub(super) referencing_writes: DeferredEvents<ReferencingWrite>,
    pub(super) deferred_triggers: DeferredEvents<TriggerEvent>,
    pub(super) channel_commands: ChannelCommands,
    /// The enum and the rank of each label from `ALTER TYPE ... ADD VALUE`.
    pub(crate) new_enum_labels: Vec<(Oid, i64)>,
    pub(super) copy_access: CopyAccess,
    pub(super) locked_results: Vec<LockedResult>,
    /// By [`Sequence::state_id`].
    sequence_changes: BTreeMap<Oid, SequenceChange>,
}

/// The events that wait for `SET CONSTRAINTS` or for the commit. Clones share their events.
pub(super) struct DeferredEvents<Event> {
    /// Newest first.
    events: List<Rc<Event>>,
    budget: MemoryBudget,
}

impl<Event> Default for DeferredEvents<Event> {
    fn default() -> Self {
        Self { events: List::new(), budget: MemoryBudget::default() }
    }
}

impl<Event> Clone for DeferredEvents<Event> {
    fn clone(&self) -> Self {
        Self { events: self.events.clone(), budget: self.budget.clone() }
    }
}

/// An event of a deferrable constraint.
pub(super) trait DeferrableEvent {
    /// Returns the rows or keys that the event holds in memory.
    fn get_rows(&self) -> impl Iterator<Item = &Vec<Value>>;
}

impl<Event: DeferrableEvent> DeferredEvents<Event> {
    pub fn push(&mut self, event: Rc<Event>) -> SqlResult<()> {
        event.get_rows().try_for_each(|row| self.budget.charge(row))?;
        self.events.push_front_mut(event);
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Rc<Event>> {
        self.events.iter()
    }

    /// Returns the events that satisfy `is_due`, oldest first, and the remaining ones.
    pub fn split_due(&self, is_due: impl Fn(&Event) -> bool) -> SqlResult<(Vec<Rc<Event>>, Self)> {
        let (mut due_events, mut remaining) = (Vec::new(), Self::default());
        for event in Vec::from_iter(self.iter().cloned()).into_iter().rev() {
            count_steps(1)?;
            match is_due(&event) {
                true => due_events.push(event),
                false => remaining.push(event)?,
            }
        }
        Ok((due_events, remaining))
    }
}

/// What a transaction has done to the definition of a sequence.
///
/// After `ALTER SEQUENCE`, PostgreSQL also rolls back the position. Here it is outside the
/// transaction, so it stays, and the calls that could move it backwards are refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SequenceChange {
    Altered,
    /// It now cycles, or counts in the other direction.
    Reversed,
    /// It has a position of its own, which a rollback discards.
    Restarted,
}

impl SqlConnection {
    pub(crate) fn record_sequence_change(&self, sequence: &Sequence, change: SequenceChange) {
        let changes = &mut self.transaction_state.borrow_mut().sequence_changes;
        let entry = changes.entry(sequence.state_id).or_insert(change);
        *entry = change.max(*entry);
    }

    /// Checks a call of `setval` if `sets_position`, and otherwise of `nextval`.
    pub(crate) fn check_sequence_use(
        &self,
        sequence: &Sequence,
        sets_position: bool,
    ) -> SqlResult<()> {
        match (
            self.transaction_state.borrow().sequence_changes.get(&sequence.state_id),
            sets_position,
        ) {
            (Some(SequenceChange::Reversed), _) | (Some(SequenceChange::Altered), true) => {
                Err(SqlError::unsupported(format!(
                    "moving sequence \"{}\" in the transaction that has altered it",
                    sequence.name
                ))
                .with_hint("Use ALTER SEQUENCE ... RESTART, or commit first."))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a deferred check or trigger, or a cursor, refers to rows of earlier statements.
    pub fn has_pending_rows(&self) -> bool {
        let state = self.transaction_state.borrow();
        !(state.deferred_checks.events.is_empty()
            && state.referencing_writes.events.is_empty()
            && state.deferred_triggers.events.is_empty()
            && state.locked_results.is_empty())
    }

    pub fn get_transaction_state(&self) -> TransactionState {
        self.transaction_state.borrow().clone()
    }

    pub fn restore_transaction_state(&self, state: &TransactionState) {
        self.transaction_state.borrow_mut().clone_from(state);
    }

    /// Forgets the state of a finished transaction.
    pub fn reset_transaction_state(&self) {
        self.transaction_state.take();
    }
}
