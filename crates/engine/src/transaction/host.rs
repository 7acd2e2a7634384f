//! The transaction and the session, as one run of one statement sees them.

use std::cell::{Cell, RefCell};
use std::time::{Duration, SystemTime};

use celldb_protocol::Lsn;
use celldb_sql::catalog::Sequence;
use celldb_sql::{
    AdvisoryRequest, Host, KeyId, LockMark, LockMode, RaiseLevel, RowId, SettingDescription,
    WaitPolicy,
};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp, sql_error};
use rand::RngCore;

use super::inputs::{CALL_SIZE, Call, Inputs, Reply};
use super::row_changes::InsertedRows;
use super::{Isolation, TransactionContext};
use crate::advisory_locks::{LockScope, create_advisory_lock};
use crate::connection::Connection;
use crate::header::Position;
use crate::locks::{Lock, LockTarget};
use crate::vfs::VfsHandle;

/// A writer whose overlay has this part of its limit, 64 MiB, queues for the database lock.
const ESCALATION_OVERLAY_DIVISOR: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunMode {
    /// The client has seen nothing of the statement yet.
    Original,
    Replay,
    /// Replays a statement whose writes were rolled back, and whose locks were released.
    ReplayWithoutLocks,
}

/// Something after which a function expects to see what other transactions have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    AdvisoryLock,
    Sleep,
}

pub(super) struct StatementHost<'a> {
    pub transaction: &'a TransactionContext,
    pub mode: RunMode,
    pub connection: &'a Connection,
    pub inputs: RefCell<&'a mut Inputs>,
    pub inserted_rows: &'a InsertedRows,
    pub snapshot_lsn: Lsn,
    pub vfs: &'a VfsHandle,
    /// Whether the statement has locked something that changed after its snapshot. It runs on, to
    /// collect its other locks, and then runs again.
    pub is_stale: Cell<bool>,
    /// The last wait that ended with a newer version than the snapshot.
    pub last_wait: Cell<Option<Wait>>,
    /// The zone that `set_config` has selected during this run.
    pub new_time_zone: RefCell<Option<TimeZone>>,
}

pub(super) fn read_clock() -> Timestamp {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp::from_unix_micros(unix_time.as_micros() as i64)
}

impl StatementHost<'_> {
    /// Lets a transaction that holds the database lock stage pages, and makes a large one queue for it.
    pub fn prepare_staging(&self) {
        let view = self.connection.get_view();
        if view.get_overlay_bytes() > self.get_max_transaction_bytes() / ESCALATION_OVERLAY_DIVISOR
        {
            self.transaction.locks.request_exclusive_access();
        }
        if self.transaction.is_pinned_at(self.snapshot_lsn) {
            view.enable_staging();
        }
    }

    /// Keeps the memory of a long statement bounded. If the head has moved before the statement got the
    /// database lock, it fails as a stale one, and its next run can stage pages.
    fn limit_memory(&self) -> SqlResult<()> {
        let (locks, max_bytes) = (&self.transaction.locks, self.get_max_transaction_bytes());
        let byte_count = self.connection.get_view().get_overlay_bytes();
        if byte_count > max_bytes / 4 * 3 {
            locks.lock_database_exclusively(true)?;
        }
        self.prepare_staging();
        if self.transaction.is_pinned_at(self.snapshot_lsn) {
            self.connection.vfs.stop_recording();
        } else if locks.is_exclusive() && byte_count > max_bytes / ESCALATION_OVERLAY_DIVISOR {
            self.is_stale.set(true);
            return Err(SqlError::internal("the statement must run again on the newest version"));
        }
        Ok(())
    }

    fn get_max_transaction_bytes(&self) -> usize {
        self.transaction.session.database.engine.options.max_transaction_bytes
    }

    /// Returns the recorded reply to `call`, or records the result of `perform`.
    fn make_call(
        &self,
        call: Call,
        perform: impl FnOnce() -> SqlResult<Reply>,
    ) -> SqlResult<Reply> {
        let mut inputs = self.inputs.borrow_mut();
        if let Some(reply) = inputs.find_reply(&call) {
            return reply;
        }
        if self.mode != RunMode::Original {
            return inputs.reject_call();
        }
        let reply = perform();
        let max_size = self.get_max_transaction_bytes() / 4;
        let is_pinned = self.transaction.is_pinned_at(self.snapshot_lsn);
        inputs.record_call(call, reply.clone(), if is_pinned { 0 } else { max_size / CALL_SIZE });
        reply
    }

    fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        let locks = &self.transaction.locks;
        let is_acquired =
            self.mode == RunMode::ReplayWithoutLocks || locks.acquire_lock(lock, should_wait)?;
        if is_acquired
            && self.mode != RunMode::ReplayWithoutLocks
            && locks.is_stale(lock, self.snapshot_lsn)
        {
            self.is_stale.set(true);
        }
        Ok(is_acquired)
    }

    fn record_wait(&self, wait: Wait) {
        if self.snapshot_lsn != self.transaction.session.database.store.get_head().lsn {
            self.last_wait.set(Some(wait));
        }
    }

    fn perform_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool> {
        let TransactionContext { session, locks, should_refresh, .. } = self.transaction;
        match request {
            AdvisoryRequest::Lock { key, is_shared, is_transaction_scoped, should_wait } => {
                let lock = create_advisory_lock(key, is_shared);
                // The client expects its next statement to see the work of the previous holder.
                should_refresh.set(true);
                let was_held = [LockScope::Session, LockScope::Transaction]
                    .into_iter()
                    .any(|scope| session.has_advisory_lock(lock, scope));
                let is_held = match is_transaction_scoped {
                    true => locks.acquire_advisory_lock(lock, should_wait),
                    false => session.acquire_advisory_lock(lock, LockScope::Session, should_wait),
                }?;
                if is_held && !was_held {
                    self.record_wait(Wait::AdvisoryLock);
                }
                Ok(is_held)
            }
            AdvisoryRequest::Unlock { key, is_shared } => Ok(session
                .release_advisory_lock(create_advisory_lock(key, is_shared), LockScope::Session)),
            AdvisoryRequest::UnlockAll => {
                session.release_session_locks();
                Ok(true)
            }
        }
    }
}

impl Host for StatementHost<'_> {
    fn get_transaction_time(&self) -> Timestamp {
        self.transaction.start_time
    }

    fn get_statement_time(&self) -> Timestamp {
        self.inputs.borrow().statement_time
    }

    fn get_clock_time(&self) -> Timestamp {
        let reply = self.make_call(Call::GetClockTime, || Ok(Reply::from_integer(read_clock().0)));
        Timestamp(reply.unwrap_or_default().integer)
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        let reply = self.make_call(Call::FillRandom { length: buffer.len() }, || {
            rand::rng().fill_bytes(buffer);
            Ok(Reply { bytes: (&*buffer).into(), ..Reply::default() })
        });
        if let Ok(reply) = reply {
            buffer.copy_from_slice(&reply.bytes);
        }
    }

    fn sleep(&self, duration: Duration) -> SqlResult<()> {
        match self.mode {
            RunMode::Original => {
                self.transaction.session.interrupt.wait(tokio::time::sleep(duration))?;
                self.record_wait(Wait::Sleep);
                Ok(())
            }
            RunMode::Replay | RunMode::ReplayWithoutLocks => Ok(()),
        }
    }

    fn check_interrupt(&self) -> SqlResult<()> {
        if self.mode == RunMode::Original && self.transaction.locks.is_writer() {
            self.limit_memory()?;
        }
        self.transaction.session.interrupt.check()
    }

    fn run_compilation(&self, compile: &mut dyn FnMut()) {
        crate::preemption::run_compilation(compile);
    }

    fn get_time_zone(&self) -> TimeZone {
        self.new_time_zone
            .borrow()
            .clone()
            .unwrap_or_else(|| self.inputs.borrow().time_zone.clone())
    }

    fn get_database_name(&self) -> String {
        self.transaction.session.context.get_database_name()
    }

    fn get_user_name(&self) -> String {
        self.transaction.session.context.get_user_name()
    }

    fn get_backend_pid(&self) -> i32 {
        self.transaction.session.context.get_backend_pid()
    }

    fn searches_user_schema(&self) -> bool {
        // The setting may have changed since the original run, which has checked it.
        self.mode != RunMode::Original || self.transaction.session.context.searches_user_schema()
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        let context = &self.transaction.session.context;
        let call = Call::GetSetting { name: name.to_owned() };
        self.make_call(call, || Ok(Reply::from_text(context.get_setting(name)))).ok()?.into_text()
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        self.transaction.session.context.describe_settings()
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        let TransactionContext { session, id, .. } = self.transaction;
        if let Some(id) = id.get() {
            return Ok(id);
        }
        let new_id = session.database.allocate_transaction_id();
        session.observe_database();
        new_id.inspect(|&new_id| id.set(Some(new_id)))
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        let context = &self.transaction.session.context;
        let call = Call::SetSetting { name: name.to_owned(), value: value.map(str::to_owned) };
        let reply = self.make_call(call, || {
            context.set_setting(name, value, is_local).map(Some).map(Reply::from_text)
        })?;
        let new_value = reply.into_text().unwrap_or_default();
        if name.eq_ignore_ascii_case("timezone") {
            self.new_time_zone.replace(Some(TimeZone::parse_setting(&new_value)?));
        }
        Ok(new_value)
    }

    fn send_raised(&self, level: RaiseLevel, message: SqlError) {
        if self.mode == RunMode::Original {
            self.inputs.borrow_mut().add_notice((Some(level), message));
        }
    }

    fn send_notice(&self, notice: SqlError) {
        if self.mode == RunMode::Original {
            self.inputs.borrow_mut().add_notice((None, notice));
        }
    }

    fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<i64> {
        let session = &self.transaction.session;
        let reply = self.make_call(Call::AdvanceSequence { id: sequence.id }, || {
            self.transaction.check_writable("nextval()")?;
            let value = session.database.advance_sequence(sequence);
            session.observe_database();
            value.map(Reply::from_integer)
        })?;
        if self.mode == RunMode::Original {
            session.set_sequence_value(Some(sequence), reply.integer);
            session.set_sequence_value(None, reply.integer);
        }
        Ok(reply.integer)
    }

    fn set_sequence(&self, sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()> {
        let session = &self.transaction.session;
        let reply = self.make_call(Call::SetSequence { id: sequence.id, value, is_called }, || {
            self.transaction.check_writable("setval()")?;
            session.database.set_sequence_position(sequence, Position { value, is_called })?;
            session.observe_database();
            if is_called {
                session.set_sequence_value(Some(sequence), value);
            }
            Ok(Reply::default())
        });
        reply.map(drop)
    }

    fn get_sequence_state(&self, sequence: &Sequence) -> SqlResult<(i64, bool)> {
        let session = &self.transaction.session;
        let reply = self.make_call(Call::GetSequenceState { id: sequence.id }, || {
            session.observe_database();
            let Position { value, is_called } =
                session.database.header.borrow().get_sequence_position(sequence)?;
            Ok(Reply { flag: is_called, ..Reply::from_integer(value) })
        })?;
        Ok((reply.integer, reply.flag))
    }

    fn get_session_sequence_value(&self, sequence: Option<&Sequence>) -> Option<i64> {
        let call = Call::GetSessionSequenceValue { id: sequence.map(|sequence| sequence.id) };
        let reply = self.make_call(call, || {
            let value = self.transaction.session.get_sequence_value(sequence);
            Ok(Reply { flag: value.is_some(), ..Reply::from_integer(value.unwrap_or(0)) })
        });
        reply.ok().filter(|reply| reply.flag).map(|reply| reply.integer)
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        // The transaction may have become read-only since the original run.
        if self.mode == RunMode::Original {
            self.transaction.check_writable(command)
        } else {
            Ok(())
        }
    }

    fn needs_locks(&self) -> bool {
        // A replay must skip the rows that `SKIP LOCKED` skipped, whatever it has locked since.
        self.mode != RunMode::Original || !self.transaction.locks.is_exclusive()
    }

    fn lock_row(&self, row: RowId, mode: LockMode, policy: WaitPolicy) -> SqlResult<bool> {
        // No other transaction sees the row, and its rowid may be in use for one of theirs.
        if self.inserted_rows.contains(row) {
            return Ok(true);
        }
        let mode = match (mode, self.transaction.options.isolation) {
            (LockMode::BlindUpdate, Isolation::ReadCommitted) => LockMode::NoKeyUpdate,
            _ => mode,
        };
        let lock = Lock { target: LockTarget::Row(row), mode };
        if policy == WaitPolicy::SkipLocked {
            let unskipped_rows = &mut self.inputs.borrow_mut().unskipped_rows;
            let is_available = self.mode == RunMode::Original || unskipped_rows.contains(&row);
            let is_acquired = is_available && self.acquire_lock(lock, false)?;
            unskipped_rows.extend(is_acquired.then_some(row));
            return Ok(is_acquired);
        }
        match self.acquire_lock(lock, policy == WaitPolicy::Wait)? {
            true => Ok(true),
            false => Err(sql_error!(LOCK_NOT_AVAILABLE, "could not obtain lock on row")),
        }
    }

    fn lock_key(&self, key: KeyId) -> SqlResult<()> {
        self.acquire_lock(Lock { target: LockTarget::Key(key), mode: LockMode::Update }, true)
            .map(drop)
    }

    fn create_lock_mark(&self) -> LockMark {
        LockMark {
            lock_count: self.transaction.locks.get_lock_count(),
            write_count: self.vfs.get_recorded_count(),
        }
    }

    fn release_later_locks(&self, mark: LockMark) {
        // A stale run is discarded, and the next one must not queue for these locks again.
        if self.mode == RunMode::Original && self.is_stale.get() {
            return;
        }
        // Without their locks, a rebase must not copy these rows over newer versions.
        self.vfs.truncate_recording(mark.write_count);
        if self.transaction.locks.get_lock_count() > mark.lock_count {
            self.transaction.locks.release_later_locks(mark.lock_count);
        }
    }

    fn refresh_snapshot(&self) -> SqlResult<()> {
        match (self.last_wait.take(), self.transaction.options.isolation) {
            (Some(Wait::AdvisoryLock), _) if !self.inputs.borrow().is_streamed => {
                self.is_stale.set(true)
            }
            (Some(_), Isolation::ReadCommitted) => {
                return Err(SqlError::unsupported(
                    "reading a table in a function at READ COMMITTED, after another transaction has committed during this wait,",
                ));
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool> {
        if let AdvisoryRequest::Lock { key, is_shared, is_transaction_scoped: true, .. } = request
            && self.mode == RunMode::Original
        {
            let lock = create_advisory_lock(key, is_shared);
            match self.transaction.session.has_advisory_lock(lock, LockScope::Transaction) {
                true => _ = self.transaction.locks.acquire_advisory_lock(lock, false)?,
                // A handler may have released the lock that a recorded reply stands for.
                false => self.inputs.borrow_mut().discard_unused_calls(),
            }
        }
        let reply = self.make_call(Call::Advisory(request), || {
            self.perform_advisory_request(request).map(|flag| Reply { flag, ..Reply::default() })
        });
        reply.map(|reply| reply.flag)
    }
}
