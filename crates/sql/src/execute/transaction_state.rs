//! What a transaction's statements leave on its connection, besides their writes.

use std::collections::BTreeMap;

use celldb_sql_types::{SqlError, SqlResult};

use super::foreign_key::ConstraintTiming;
use super::procedural::Access;
use super::trigger::DeferredTriggers;
use crate::SqlConnection;
use crate::catalog::{Oid, Sequence};

/// The state that a rollback to a savepoint restores.
#[derive(Clone, Default)]
pub struct TransactionState {
    pub(crate) constraints: ConstraintTiming,
    pub(crate) deferred_triggers: DeferredTriggers,
    /// The enum and the rank of each label from `ALTER TYPE ... ADD VALUE`.
    pub(crate) new_enum_labels: Vec<(Oid, i64)>,
    /// What the `BEFORE` and the `AFTER` triggers of the running `COPY` have used.
    pub(super) copy_access: [Access; 2],
    /// By [`Sequence::state_id`].
    sequence_changes: BTreeMap<Oid, SequenceChange>,
}

/// What a transaction has done to the definition of a sequence.
///
/// After `ALTER SEQUENCE`, PostgreSQL also rolls back the position. Here other sessions go on using
/// that, so it stays, and the calls that could move it backwards are refused.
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

    pub fn get_transaction_state(&self) -> TransactionState {
        self.transaction_state.borrow().clone()
    }

    pub fn restore_transaction_state(&self, state: &TransactionState) {
        self.transaction_state.borrow_mut().clone_from(state);
    }

    /// Forgets the state and the deferred checks of a finished transaction.
    pub fn reset_transaction_state(&self) {
        self.transaction_state.take();
        self.foreign_keys.discard_deferred_checks();
    }
}
