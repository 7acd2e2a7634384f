//! The transaction and the session, as one run of one statement sees them.

use std::time::{Duration, SystemTime};

use celldb_sql::catalog::Sequence;
use celldb_sql::{
    AdvisoryRequest, Host, KeyId, LockMark, LockMode, Plan, RaiseLevel, RowId, SettingDescription,
    WaitPolicy,
};
use celldb_sql_types::{Cost, SqlError, SqlResult, TimeZone, Timestamp, sql_error};
use rand::RngCore;

use super::inputs::{AmbientSettings, Call, Inputs, Reply};
use super::lock_set::LockingMode;
use super::row_changes::hash_row;
use super::run::Run;
use super::{Isolation, TransactionContext};
use crate::advisory_locks::create_advisory_lock;
use crate::header::Position;
use crate::locks::{Acquisition, Lock, LockTarget, Mode};
use crate::preemption::fail_statement;

pub fn read_clock() -> Timestamp {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp::from_unix_micros(unix_time.as_micros() as i64)
}

impl Run<'_> {
    /// Records the result of `perform` in an original run, and returns that result in a replay.
    pub(super) fn make_call<T: Reply>(
        &self,
        call: Call,
        perform: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        if !self.is_original() {
            return self.inputs.replay_call(&call);
        }
        let reply = perform();
        let TransactionContext { session, options, .. } = self.transaction;
        if options.isolation == Isolation::Serializable && !self.is_pinned() {
            let max_size = session.database.engine.options.max_transaction_bytes / 4;
            self.inputs.record_call(call, reply.clone(), max_size, &self.recording_charge);
        }
        reply
    }

    /// Precedes a value that grows with each call. PostgreSQL's row locks would put it in commit order.
    fn begin_ordered_call(&self) -> SqlResult<()> {
        self.transaction.ordered_values.borrow_mut().has_ordered_input = true;
        self.upgrade_blind_locks()
    }

    fn record_time(&self, time: Timestamp) -> Timestamp {
        self.transaction.ordered_values.borrow_mut().freeze_time();
        time
    }

    /// Waits for a statement whose `setval` on `sequence` has been overtaken, and that runs again.
    fn wait_for_sequence_position(&self, sequence: &Sequence) -> SqlResult<()> {
        let lock = Lock { target: LockTarget::SequencePosition(sequence.id), mode: Mode::SHARED };
        match self.transaction.locks.probe_lock(lock, !self.is_stale())? {
            Acquisition::Blocked => self.stop_if_stale(),
            _ => Ok(()),
        }
    }

    /// Remembers the content of `row`, which the run has locked and is about to change.
    fn record_row_hash(&self, row: RowId) -> SqlResult<()> {
        if !self.findings.borrow().row_hashes.contains_key(&row) {
            let hash = self.workspace.connection.use_sqlite(|sqlite| hash_row(sqlite, row))?;
            self.findings.borrow_mut().row_hashes.insert(row, hash);
        }
        Ok(())
    }

    fn acquire_advisory_lock(
        &self,
        lock: Lock,
        is_transaction_scoped: bool,
        should_wait: bool,
    ) -> SqlResult<bool> {
        let TransactionContext { session, locks, .. } = self.transaction;
        self.effects.borrow_mut().should_refresh = true;
        locks.has_limited_waits.update(|is_set| is_set || !should_wait);
        let was_held = session.advisory_locks.borrow().has_lock(lock);
        let is_held =
            self.request_lock(should_wait, |should_wait| match is_transaction_scoped {
                true => locks.acquire_advisory_lock(lock, should_wait),
                false => self.effects.borrow_mut().acquire_session_lock(session, lock, should_wait),
            })?;
        locks.release_retained_lock(lock);
        // Commits do not publish session-level locks, so this applies even without a wait.
        if is_held && !was_held {
            self.may_follow_newer_holder.set(self.is_behind_head());
        }
        Ok(is_held)
    }

    /// Returns whether the session held `lock`.
    fn release_advisory_lock(&self, lock: Lock) -> bool {
        let TransactionContext { session, locks, .. } = self.transaction;
        let is_starving_writer =
            locks.is_starving.get() && locks.get_mode() == LockingMode::Optimistic;
        if self.is_stale() || is_starving_writer {
            locks.retain_advisory_lock(lock);
        }
        self.effects.borrow_mut().release_session_lock(session, lock)
    }

    fn perform_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool> {
        let was_held = match request {
            AdvisoryRequest::Lock { key, is_shared, is_transaction_scoped, should_wait } => {
                let lock = create_advisory_lock(key, is_shared);
                return self.acquire_advisory_lock(lock, is_transaction_scoped, should_wait);
            }
            AdvisoryRequest::Unlock { key, is_shared } => {
                self.release_advisory_lock(create_advisory_lock(key, is_shared))
            }
            AdvisoryRequest::UnlockAll => {
                let advisory_locks = &self.transaction.session.advisory_locks;
                let locks: Vec<_> = advisory_locks.borrow().list_session_locks().collect();
                locks.into_iter().for_each(|lock| while self.release_advisory_lock(lock) {});
                true
            }
        };
        self.publish_if_final().map(|()| was_held)
    }
}

impl Run<'_> {
    /// A read-only transaction of the owner may change a temporary `sequence`.
    fn check_sequence_writable(&self, sequence: &Sequence, command: &str) -> SqlResult<()> {
        self.inputs.check_writable(command).or_else(|error| {
            let is_allowed = self.transaction.session.context.is_owner()
                && self.workspace.connection.catalog.is_temporary(sequence.id);
            is_allowed.then_some(()).ok_or(error)
        })
    }
}

impl Host for Run<'_> {
    fn get_transaction_time(&self) -> Timestamp {
        self.transaction.ordered_values.borrow_mut().freeze_time()
    }

    fn get_statement_time(&self) -> Timestamp {
        let Inputs { statement_time, is_statement_time_fixed, .. } = self.inputs;
        if !is_statement_time_fixed.replace(true) {
            statement_time
                .update(|time| self.transaction.ordered_values.borrow().move_to_snapshot(time));
        }
        self.record_time(statement_time.get())
    }

    fn get_clock_time(&self) -> Timestamp {
        self.begin_ordered_call().unwrap_or_else(fail_statement);
        let time = self.make_call(Call::GetClockTime, || Ok(read_clock().0)).unwrap_or_default();
        self.record_time(Timestamp(time))
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        let create_generator = || Box::new(self.inputs.create_random_generator());
        self.random_generator.borrow_mut().get_or_insert_with(create_generator).fill_bytes(buffer);
    }

    fn sleep(&self, duration: Duration) -> SqlResult<()> {
        if self.is_original() { self.wait_for_timer(duration) } else { Ok(()) }
    }

    fn check_interrupt(&self) -> SqlResult<()> {
        self.escalate_if_large()?;
        self.transaction.session.interrupt.check()
    }

    fn run_compilation(&self, cost: Cost, compile: &mut (dyn FnMut() + Send)) {
        crate::preemption::run_compilation(cost, compile);
    }

    fn get_time_zone(&self) -> TimeZone {
        self.record_setting_read("timezone");
        self.record_setting_read("intervalstyle");
        self.settings.borrow().time_zone.clone()
    }

    fn get_database_name(&self) -> String {
        self.transaction.session.context.get_database_name()
    }

    fn get_user_name(&self) -> String {
        self.transaction.session.context.get_user_name()
    }

    fn get_session_key(&self) -> u128 {
        self.transaction.session.context.get_session_key()
    }

    fn get_backend_pid(&self) -> i32 {
        self.transaction.session.context.get_backend_pid()
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        let context = &self.transaction.session.context;
        self.record_setting_read(name);
        let call = Call::GetSetting { name: name.to_owned() };
        self.make_call(call, || Ok(context.get_setting(name))).ok()?
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        let context = &self.transaction.session.context;
        let settings = self
            .make_call(Call::DescribeSettings, || Ok(context.describe_settings()))
            .unwrap_or_default();
        settings.iter().for_each(|setting| self.record_setting_read(setting.name));
        settings
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        let TransactionContext { session, id, .. } = self.transaction;
        if let Some(id) = id.get() {
            return Ok(id);
        }
        self.begin_ordered_call()?;
        let new_id = session.database.allocate_transaction_id();
        session.observe_header();
        new_id.inspect(|&new_id| {
            id.set(Some(new_id));
            self.transaction.ordered_values.borrow_mut().freeze_at_head();
        })
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        let session = &self.transaction.session;
        if name.to_ascii_lowercase().ends_with("_timeout") {
            self.transaction.locks.has_limited_waits.set(true);
        }
        let call =
            Call::SetSetting { name: name.to_owned(), value: value.map(str::to_owned), is_local };
        let (new_value, settings) = self.make_call(call, || {
            let new_value =
                self.effects.borrow_mut().set_setting(session, name, value, is_local)?;
            Ok((new_value, AmbientSettings::from_context(&*session.context)))
        })?;
        self.settings.replace(settings);
        Ok(new_value)
    }

    fn send_raised(&self, level: RaiseLevel, message: SqlError) {
        self.effects.borrow_mut().add_notice(Some(level), message);
    }

    fn send_notice(&self, notice: SqlError) {
        self.effects.borrow_mut().add_notice(None, notice);
    }

    fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<i64> {
        self.begin_ordered_call()?;
        self.make_call(Call::AdvanceSequence { id: sequence.id }, || {
            self.check_sequence_writable(sequence, "nextval()")?;
            self.lock_sequence(sequence)?;
            self.wait_for_sequence_position(sequence)?;
            let value =
                self.effects.borrow_mut().advance_sequence(&self.transaction.session, sequence)?;
            self.transaction.ordered_values.borrow_mut().freeze_at_head();
            Ok(value)
        })
    }

    fn set_sequence(&self, sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()> {
        self.make_call(Call::SetSequence { id: sequence.id, value, is_called }, || {
            self.check_sequence_writable(sequence, "setval()")?;
            self.begin_writing()?;
            self.lock_sequence(sequence)?;
            self.wait_for_sequence_position(sequence)?;
            let (session, position) = (&self.transaction.session, Position { value, is_called });
            self.effects.borrow_mut().set_sequence_position(session, sequence, position);
            self.publish_if_final()
        })
    }

    fn get_sequence_state(&self, sequence: &Sequence) -> SqlResult<(i64, bool)> {
        self.begin_ordered_call()?;
        let position = self.make_call(Call::GetSequenceState { id: sequence.id }, || {
            self.effects.borrow_mut().get_sequence_position(&self.transaction.session, sequence)
        })?;
        Ok((position.value, position.is_called))
    }

    fn get_session_sequence_value(&self, &Sequence { id, .. }: &Sequence) -> Option<i64> {
        self.record_sequence_value_read();
        let read_value = || Ok(self.transaction.session.sequence_values.borrow().get_value(id));
        self.make_call(Call::GetSessionSequenceValue { id }, read_value).ok()?
    }

    fn clear_session_sequence_value(&self, sequence_id: u32) {
        self.effects.borrow_mut().clear_sequence_value(&self.transaction.session, sequence_id);
    }

    fn get_last_sequence_id(&self) -> Option<u32> {
        self.record_sequence_value_read();
        let read_id = || Ok(self.transaction.session.sequence_values.borrow().last_sequence_id);
        self.make_call(Call::GetLastSequenceId, read_id).ok()?
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        self.inputs.check_writable(command)?;
        self.begin_writing()
    }

    fn check_temporary_write(&self, command: &str) -> SqlResult<()> {
        if !self.transaction.session.context.is_owner() {
            self.inputs.check_writable(command)?;
        }
        self.begin_writing()
    }

    fn get_activity_host(&self) -> SqlResult<&dyn celldb_sql::ActivityHost> {
        Ok(self)
    }

    fn needs_locks(&self) -> bool {
        // A replay must skip the rows that `SKIP LOCKED` skipped, whatever it has locked since.
        !self.is_original()
            || !self.is_pinned()
            || self.transaction.session.database.locks.has_revoked_locks()
            || self.transaction.session.has_commit_lock()
    }

    fn lock_row(&self, row: RowId, mode: LockMode, policy: WaitPolicy) -> SqlResult<bool> {
        if self.is_own_row(row) {
            return Ok(true);
        }
        let is_read_committed = self.transaction.options.isolation == Isolation::ReadCommitted;
        // Another blind update could change anything else that the statement has observed.
        let may_be_blind = || !is_read_committed && self.plan.is_some_and(Plan::observes_only_keys);
        let mode = match mode {
            LockMode::BlindUpdate if !may_be_blind() => LockMode::NoKeyUpdate,
            _ => mode,
        };
        let lock = Lock { target: LockTarget::Row(row), mode: Mode::Row(mode) };
        if policy != WaitPolicy::Wait {
            self.transaction.locks.has_limited_waits.set(true);
        }
        if policy == WaitPolicy::SkipLocked {
            let try_lock = || self.acquire_lock(lock, false);
            if !self.claim_row(row, try_lock)? {
                return Ok(false);
            }
        } else if !self.acquire_lock(lock, policy == WaitPolicy::Wait)? {
            return Err(sql_error!(LOCK_NOT_AVAILABLE, "could not obtain lock on row"));
        }
        self.check_locked_row(row);
        let precedes_write = matches!(mode, LockMode::NoKeyUpdate | LockMode::Delete);
        if precedes_write && is_read_committed && !self.is_pinned() {
            self.record_row_hash(row)?;
        }
        Ok(true)
    }

    fn lock_key(&self, key: KeyId) -> SqlResult<()> {
        self.acquire_lock(Lock { target: LockTarget::Key(key), mode: Mode::EXCLUSIVE }, true)
            .map(drop)
    }

    fn create_lock_mark(&self) -> LockMark {
        LockMark {
            lock_count: self.transaction.locks.get_lock_count(),
            write_count: self.workspace.connection.vfs.get_recorded_count(),
            omitted_lock_count: self.omitted_lock_count.get(),
        }
    }

    fn release_later_locks(&self, mark: LockMark) {
        self.omitted_lock_count.set(mark.omitted_lock_count);
        if self.is_original() && mark.lock_count < self.transaction.locks.get_lock_count() {
            self.inputs.has_undone_locks.set(true);
        }
        // Without their locks, a rebase must not copy these rows over newer versions.
        self.workspace.connection.vfs.truncate_recording(mark.write_count);
        match self.is_stale() {
            true => self.transaction.locks.retain_later_locks(mark.lock_count),
            false => self.transaction.locks.give_up_later_locks(mark.lock_count),
        }
    }

    fn refresh_snapshot(&self) -> SqlResult<()> {
        self.require_new_snapshot()
    }

    fn handle_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool> {
        self.make_call(Call::Advisory(request), || self.perform_advisory_request(request))
    }
}
