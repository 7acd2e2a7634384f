//! What a transaction's statements leave on its connection, besides their writes.

use super::foreign_key::ConstraintTiming;
use super::trigger::TriggerQueue;
use crate::SqlConnection;
use crate::catalog::Oid;

/// The state that a rollback to a savepoint restores.
#[derive(Clone, Default)]
pub struct TransactionState {
    pub(crate) constraints: ConstraintTiming,
    pub(crate) deferred_triggers: TriggerQueue,
    /// The enum and the rank of each label from `ALTER TYPE ... ADD VALUE`.
    pub(crate) new_enum_labels: Vec<(Oid, i64)>,
}

impl SqlConnection {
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
