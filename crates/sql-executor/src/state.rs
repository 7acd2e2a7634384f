//! What a session's statements leave behind, besides their writes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_sql_catalog::{Catalog, Oid, Sequence};
use celldb_sql_types::{SqlError, SqlResult};
use celldb_transaction::TableLock;

use crate::ddl::OpenedTables;
use crate::notification::ChannelCommands;
use crate::procedural::ProceduralState;
use crate::rows::WorkSpace;
use crate::write::ConstraintState;

/// The executor's part of a session, or of one transaction.
#[derive(Default)]
pub struct ExecutorState {
    pub(crate) transaction_state: RefCell<TransactionState>,
    pub(crate) procedural: ProceduralState,
    pub(crate) space: Rc<WorkSpace>,
    /// Present while DDL runs.
    pub(crate) opened_tables: RefCell<Option<Rc<OpenedTables>>>,
}

/// The state that is restored when a savepoint is rolled back or a run of a statement is discarded.
/// It is cloned for each run, so the cost of a clone must not depend on the number of written rows.
#[derive(Clone, Default)]
pub struct TransactionState {
    pub(crate) constraints: ConstraintState,
    pub(crate) channel_commands: ChannelCommands,
    /// The enum and the rank of each label from `ALTER TYPE ... ADD VALUE`.
    pub(crate) new_enum_labels: Vec<(Oid, i64)>,
    /// By [`Sequence::state_id`].
    sequence_changes: BTreeMap<Oid, SequenceChange>,
    /// The table of each step of DDL that has changed row ids or stored columns, oldest first.
    pub(crate) row_layout_changes: Vec<Oid>,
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

impl ExecutorState {
    pub fn new(space: Rc<WorkSpace>) -> Self {
        Self {
            transaction_state: RefCell::default(),
            procedural: ProceduralState::default(),
            space,
            opened_tables: RefCell::default(),
        }
    }

    /// See [`OpenedTables::check_access`].
    #[inline]
    pub(crate) fn check_table_access(
        &self,
        table_locks: &[TableLock],
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let opened_tables = self.opened_tables.borrow();
        opened_tables.as_ref().map_or(Ok(()), |tables| tables.check_access(table_locks, catalog))
    }

    pub(crate) fn record_row_layout_change(&self, table_id: Oid) {
        self.transaction_state.borrow_mut().row_layout_changes.push(table_id);
    }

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

    /// Returns whether a function or a block has changed the schema since the last call.
    pub fn take_nested_schema_change(&self) -> bool {
        self.procedural.has_changed_schema.take()
    }

    /// Returns whether the commit needs [`run_deferred_constraints`](crate::run_deferred_constraints).
    pub fn has_deferred_events(&self) -> bool {
        self.transaction_state.borrow().constraints.has_deferred_events()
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
