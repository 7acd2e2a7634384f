//! The changes of a session that no rollback undoes: sequences and session-level advisory locks.
//!
//! The server undoes them when it discards work of which the client has seen nothing, which is one
//! attempt of a statement or of a transaction.

use celldb_protocol::sequence_values::SequenceValues;
use celldb_sql_types::SqlResult;
use celldb_transaction::locks::Lock;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::advisory_locks::{LockScope, decrement_count};
use crate::header::SequenceMove;
use crate::session::SessionState;
use crate::setval_observers::ObservationFlag;

/// An undo log, whose size is bounded by the numbers of sequences and of held advisory locks.
#[derive(Default)]
pub(crate) struct SessionChanges {
    /// The values before the first change.
    previous_values: Option<SequenceValues>,
    /// For each sequence, the last moves between which no other session has moved it. In ascending
    /// order of their state ids.
    sequence_moves: SmallVec<[SequenceMove; 1]>,
    pub setval_flags: Vec<ObservationFlag>,
    /// The acquisitions of advisory locks that have not been released.
    acquired_locks: FxHashMap<Lock, u64>,
    /// The releases of earlier acquisitions. Another session may have taken such a lock since.
    /// Only the log of one statement has any.
    released_locks: FxHashMap<Lock, u64>,
    is_irreversible: bool,
}

impl SessionChanges {
    pub fn update_values(
        &mut self,
        session: &SessionState,
        update: impl FnOnce(&mut SequenceValues),
    ) {
        let mut values = session.sequence_values.borrow_mut();
        self.previous_values.get_or_insert_with(|| values.clone());
        update(&mut values);
    }

    pub fn add_sequence_move(&mut self, next: SequenceMove) {
        let moves = &mut self.sequence_moves;
        match moves.binary_search_by_key(&next.state_id, |last| last.state_id) {
            Err(index) => moves.insert(index, next),
            Ok(index) if moves[index].to == next.from => {
                let last = &mut moves[index];
                (last.to, last.has_setval) = (next.to, last.has_setval || next.has_setval);
            }
            Ok(index) => {
                self.is_irreversible |= std::mem::replace(&mut moves[index], next).has_setval
            }
        }
    }

    pub fn add_acquisition(&mut self, lock: Lock) {
        *self.acquired_locks.entry(lock).or_default() += 1;
    }

    pub fn has_acquisition(&self, lock: Lock) -> bool {
        self.acquired_locks.contains_key(&lock)
    }

    pub fn release_lock(&mut self, session: &SessionState, lock: Lock) {
        if !decrement_count(&mut self.acquired_locks, lock) {
            *self.released_locks.entry(lock).or_default() += 1;
        }
        session.release_advisory_lock(lock, LockScope::Session);
    }

    /// Records that `pg_cancel_backend` or `pg_terminate_backend` has taken effect.
    pub fn add_signal(&mut self) {
        self.is_irreversible = true;
    }

    /// Adds the log of a statement to that of its session.
    pub fn append(&mut self, later: Self) {
        let Self {
            previous_values,
            sequence_moves,
            setval_flags,
            acquired_locks,
            released_locks,
            is_irreversible,
        } = later;
        if self.previous_values.is_none() {
            self.previous_values = previous_values;
        }
        sequence_moves.into_iter().for_each(|next| self.add_sequence_move(next));
        self.setval_flags.extend(setval_flags);
        for (lock, count) in released_locks {
            for _ in 0..count {
                self.is_irreversible |= !decrement_count(&mut self.acquired_locks, lock);
            }
        }
        for (lock, count) in acquired_locks {
            *self.acquired_locks.entry(lock).or_default() += count;
        }
        self.is_irreversible |= is_irreversible;
    }

    /// Returns `false` if another session may have acted on a `setval` or on a released lock.
    pub fn is_reversible(&self, session: &SessionState) -> bool {
        let header = session.database.header.borrow();
        let is_reversible = |last: &SequenceMove| !last.has_setval || header.is_last_move(last);
        !self.is_irreversible
            && !self.setval_flags.iter().any(|flag| flag.get())
            && self.released_locks.is_empty()
            && self.sequence_moves.iter().all(is_reversible)
    }

    /// Undoes the changes. The values of `nextval` become a gap if another session has a later one.
    pub fn undo(self, session: &SessionState) -> SqlResult<()> {
        assert!(self.is_reversible(session), "discarded work has lasting effects");
        let Self { previous_values, sequence_moves, acquired_locks, .. } = self;
        if let Some(values) = previous_values {
            session.sequence_values.replace(values);
        }
        for (lock, count) in acquired_locks {
            (0..count).for_each(|_| session.release_advisory_lock(lock, LockScope::Session));
        }
        sequence_moves.iter().try_for_each(|last| session.database.undo_sequence_move(last))
    }
}
