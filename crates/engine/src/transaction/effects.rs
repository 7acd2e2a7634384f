//! Everything that one run of a statement does outside its overlay.
//!
//! A run changes the session, the database's sequences and the client's output only through its
//! [`Effects`]. What other sessions or the client could act on waits in that value. The rest takes
//! effect at once, and the value knows how to undo it. [`Effects::keep`] and [`Effects::discard`]
//! name every field, so a new kind of effect does not compile until both handle it.

use std::hash::{Hash, Hasher};

use celldb_quota::WorkingMemory;
use celldb_sql::catalog::Sequence;
use celldb_sql::{RaiseLevel, SessionSignal, SqlConnection, TransactionState};
use celldb_sql_types::{SqlError, SqlResult};
use rustc_hash::FxHashMap;

use super::TransactionContext;
use super::ordered_values::Freeze;
use super::output::RowBuffer;
use crate::SettingsRestorer;
use crate::advisory_locks::LockScope;
use crate::header::{Position, SequenceMove};
use crate::locks::{Lock, LockTarget, Mode};
use crate::session::SessionState;
use crate::session_changes::SessionChanges;

/// The session drops any further notices of one statement too.
const MAX_NOTICE_COUNT: usize = 1000;

/// A sequence on which the run has called `setval`. The run's later calls use `position`.
struct PrivateSequence {
    sequence: Sequence,
    /// What other sessions saw at the first call, or `None` for a new sequence.
    shared_position: Option<Position>,
    position: Position,
}

impl PrivateSequence {
    fn is_overtaken(&self, session: &SessionState) -> bool {
        session.database.get_sequence_position(&self.sequence).ok() != self.shared_position
    }
}

#[must_use]
pub(super) struct Effects {
    // These wait until the run is final.
    pub rows: RowBuffer,
    /// Each with its level if it comes from `RAISE`.
    notices: Vec<(Option<RaiseLevel>, SqlError)>,
    /// The charge for `notices`, and their bytes.
    notice_memory: (WorkingMemory, usize),
    private_sequences: Vec<PrivateSequence>,
    /// The releases of advisory locks that the session acquired before the run.
    pending_unlocks: FxHashMap<Lock, u64>,
    /// Each with the process id of its target.
    pub signals: Vec<(i32, SessionSignal)>,
    /// Whether the next statement must see the work of the previous holder of an advisory lock.
    pub should_refresh: bool,

    // These undo what has taken effect.
    session_changes: SessionChanges,
    restore_settings: Option<SettingsRestorer>,
    previous_state: TransactionState,
    previous_lock_count: usize,
    previous_freeze: Freeze,
    previous_id: Option<i64>,
}

impl Effects {
    pub fn new(transaction: &TransactionContext, connection: &SqlConnection) -> Self {
        Self {
            rows: RowBuffer::new(&transaction.session.database),
            notices: Vec::new(),
            notice_memory: Default::default(),
            private_sequences: Vec::new(),
            pending_unlocks: FxHashMap::default(),
            signals: Vec::new(),
            should_refresh: false,
            session_changes: SessionChanges::default(),
            restore_settings: None,
            previous_state: connection.get_transaction_state(),
            previous_lock_count: transaction.locks.get_lock_count(),
            previous_freeze: transaction.ordered_values.borrow().freeze,
            previous_id: transaction.id.get(),
        }
    }

    /// Makes all effects permanent, and returns the rows to send. It never blocks.
    pub fn keep(mut self, transaction: &TransactionContext) -> SqlResult<RowBuffer> {
        let session = &transaction.session;
        self.publish_shared_effects(session)?;
        let Self {
            rows,
            notices,
            notice_memory: _,
            should_refresh,
            private_sequences: _,
            pending_unlocks: _,
            signals: _,
            session_changes: _,
            restore_settings: _,
            previous_state: _,
            previous_lock_count: _,
            previous_freeze: _,
            previous_id: _,
        } = self;
        for notice in notices {
            match notice {
                (Some(level), message) => session.context.send_raised(level, message),
                (None, notice) => session.context.send_notice(notice),
            }
        }
        transaction.should_refresh.update(|is_set| is_set || should_refresh);
        Ok(rows)
    }

    /// Undoes all effects. The locks are retained, so that the next run does not queue for them again.
    pub fn discard(
        self,
        transaction: &TransactionContext,
        connection: &SqlConnection,
    ) -> SqlResult<()> {
        let Self {
            rows: _,
            notices: _,
            notice_memory: _,
            private_sequences,
            pending_unlocks: _,
            signals: _,
            should_refresh: _,
            session_changes,
            restore_settings,
            previous_state,
            previous_lock_count,
            previous_freeze,
            previous_id,
        } = self;
        let TransactionContext { session, locks, ordered_values, id, .. } = transaction;
        ordered_values.borrow_mut().freeze = previous_freeze;
        id.set(previous_id);
        restore_settings.into_iter().for_each(|restore| restore());
        connection.restore_transaction_state(&previous_state);
        locks.retain_later_locks(previous_lock_count);
        session_changes.list_acquired_locks().for_each(|lock| locks.retain_advisory_lock(lock));
        for private in private_sequences.iter().filter(|private| private.is_overtaken(session)) {
            let target = LockTarget::SequencePosition(private.sequence.id);
            locks.try_retain_lock(Lock { target, mode: Mode::EXCLUSIVE });
        }
        session_changes.undo(session)
    }

    /// Lets other sessions see the calls of `setval`, releases and signals so far. The run must be final.
    pub fn publish_shared_effects(&mut self, session: &SessionState) -> SqlResult<()> {
        let changes = &mut *session.changes.borrow_mut();
        changes.append(std::mem::take(&mut self.session_changes));
        for PrivateSequence { sequence, shared_position, position } in
            self.private_sequences.drain(..)
        {
            // A retry may repeat a call that only its own transaction has seen.
            let is_shared = session.database.header.borrow().is_sequence_committed(&sequence);
            let caller = if is_shared { session.context.prepare_setval()? } else { None };
            session.database.set_sequence_position(&sequence, position, caller)?;
            session.observe_database();
            if let Some(from) = shared_position {
                let state_id = sequence.state_id;
                changes.add_sequence_move(SequenceMove {
                    state_id,
                    from,
                    to: position,
                    has_setval: true,
                });
            }
        }
        for (process_id, signal) in self.signals.drain(..) {
            if let Ok(Some(target)) = session.database.sessions.find_session(process_id) {
                target.context.handle_signal(signal);
                changes.add_signal();
            } else if signal == SessionSignal::Terminate
                && session.context.terminate_detached_session(process_id)
            {
                changes.add_signal();
            }
        }
        for (lock, count) in self.pending_unlocks.drain() {
            (0..count).for_each(|_| changes.release_lock(session, lock));
        }
        Ok(())
    }

    /// Returns whether another session has used a sequence since the run called `setval` on it.
    pub fn has_sequence_conflict(&self, session: &SessionState) -> bool {
        self.private_sequences.iter().any(|private| private.is_overtaken(session))
    }

    /// Drops a notice that exceeds the limit on their number or the database's memory.
    pub fn add_notice(&mut self, level: Option<RaiseLevel>, notice: SqlError) {
        let fields =
            [&notice.detail, &notice.hint, &notice.constraint, &notice.table, &notice.column];
        let texts = fields.into_iter().flatten().chain([&notice.message]);
        let (memory, byte_count) = &mut self.notice_memory;
        let new_byte_count = *byte_count + texts.map(String::len).sum::<usize>();
        if self.notices.len() < MAX_NOTICE_COUNT && memory.resize(new_byte_count).is_ok() {
            *byte_count = new_byte_count;
            self.notices.push((level, notice));
        }
    }

    pub fn get_notices(&self) -> &[(Option<RaiseLevel>, SqlError)] {
        &self.notices
    }

    pub fn hash_notices(&self, hasher: &mut impl Hasher) {
        for (_, notice) in &self.notices {
            (&notice.message, &notice.detail, &notice.hint).hash(hasher);
        }
    }

    /// Drops the notices of a replay, which the client has received from the original run.
    pub fn clear_notices(&mut self) {
        self.notices.clear();
        self.notice_memory = Default::default();
    }

    /// Implements `set_config`, and returns the new value.
    pub fn set_setting(
        &mut self,
        session: &SessionState,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        self.restore_settings.get_or_insert_with(|| session.context.clone().save_settings());
        session.context.set_setting(name, value, is_local)
    }

    fn find_private_sequence(&mut self, sequence: &Sequence) -> Option<&mut PrivateSequence> {
        self.private_sequences
            .iter_mut()
            .find(|private| private.sequence.state_id == sequence.state_id)
    }

    pub fn get_sequence_position(
        &mut self,
        session: &SessionState,
        sequence: &Sequence,
    ) -> SqlResult<Position> {
        session.observe_header();
        match self.find_private_sequence(sequence) {
            Some(private) => Ok(private.position),
            None => session.database.header.borrow().get_last_position(sequence),
        }
    }

    /// Implements `nextval`.
    pub fn advance_sequence(
        &mut self,
        session: &SessionState,
        sequence: &Sequence,
    ) -> SqlResult<i64> {
        let value = if let Some(private) = self.find_private_sequence(sequence) {
            private.position = private.position.advance(sequence)?;
            private.position.value
        } else {
            let result = session.database.advance_sequence(sequence);
            session.observe_header();
            result.inspect(|&next| self.session_changes.add_sequence_move(next))?.to.value
        };
        self.session_changes.update_values(session, |values| {
            values.set_value(sequence.id, value);
            values.last_sequence_id = Some(sequence.id);
        });
        Ok(value)
    }

    /// Implements `setval`.
    pub fn set_sequence_position(
        &mut self,
        session: &SessionState,
        sequence: &Sequence,
        position: Position,
    ) {
        match self.find_private_sequence(sequence) {
            Some(private) => private.position = position,
            None => self.private_sequences.push(PrivateSequence {
                sequence: sequence.clone(),
                shared_position: session.database.get_sequence_position(sequence).ok(),
                position,
            }),
        }
        if position.is_called {
            self.session_changes
                .update_values(session, |values| values.set_value(sequence.id, position.value));
        }
    }

    /// A rollback frees ids, so any session may have a value from an earlier sequence with this one.
    pub fn clear_sequence_value(&mut self, session: &SessionState, sequence_id: u32) {
        self.session_changes.update_values(session, |values| {
            values.remove_value(sequence_id);
            values.created_ids.push(sequence_id);
        });
        for other in session.database.sessions.list_sessions() {
            other.sequence_values.borrow_mut().remove_value(sequence_id);
        }
    }

    /// Takes a session-level advisory lock. Returns whether it is held.
    pub fn acquire_session_lock(
        &mut self,
        session: &SessionState,
        lock: Lock,
        should_wait: bool,
    ) -> SqlResult<bool> {
        let is_acquired = session.acquire_advisory_lock(lock, LockScope::Session, should_wait)?;
        if is_acquired {
            self.session_changes.add_acquisition(lock);
        }
        Ok(is_acquired)
    }

    /// Releases one acquisition of a session-level advisory lock. Returns whether there was one.
    pub fn release_session_lock(&mut self, session: &SessionState, lock: Lock) -> bool {
        if self.session_changes.has_acquisition(lock) {
            self.session_changes.release_lock(session, lock);
            return true;
        }
        let pending_count = self.pending_unlocks.get(&lock).copied().unwrap_or(0);
        let is_held =
            session.advisory_locks.borrow().get_count(lock, LockScope::Session) > pending_count;
        if is_held {
            self.pending_unlocks.insert(lock, pending_count + 1);
        }
        is_held
    }
}
