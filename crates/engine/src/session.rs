//! One client's handle on a database, and the state that outlives its transactions.

mod unlock_attempts;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::Lsn;
use celldb_protocol::sequence_values::SequenceValues;
use celldb_protocol::session::{RequestPoint, SavedLockKey};
use celldb_sql_binder::{SessionActivity, SessionSignal, SessionUser, SettingDescription};
use celldb_sql_catalog::{Catalog, OWNER_ROLE_ID, Oid};
use celldb_sql_executor::{ExecutorState, Plan, RaiseLevel, SavedSettings};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Value};
use celldb_transaction::locks::{Acquisition, Lock, LockOwner, LockTable, LockTarget};

use crate::advisory_locks::{AdvisoryLocks, LockScope};
use crate::conflict_predictor::RetryHint;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::migration::save_lock_key;
use crate::preemption::run_preemptible;
use crate::seen_lsns::SeenLsns;
use crate::session_changes::SessionChanges;
use crate::storage::DatabaseStorage;
use crate::transaction::TransactionContext;
use crate::{Receipt, Transaction, TransactionOptions};

/// The settings and the identity of a client connection.
pub trait SessionContext {
    fn get_time_zone(&self) -> TimeZone;
    fn get_database_name(&self) -> String;
    fn get_user_name(&self) -> String;

    fn get_login_role_id(&self) -> Oid {
        OWNER_ROLE_ID
    }

    fn get_client_address(&self) -> Option<std::net::SocketAddr> {
        None
    }

    fn get_current_query(&self) -> Option<String> {
        None
    }

    /// See [`Credentials::get_password_scope`](celldb_protocol::credentials::Credentials::get_password_scope).
    fn get_password_scope(&self) -> Option<u64> {
        None
    }

    /// See [`Host::log_definition`](celldb_sql_executor::Host::log_definition).
    fn log_definition(&self, _role: &str, _command: &str, _objects: &str) {}

    fn get_backend_pid(&self) -> i32;
    /// Returns a number that, unlike the process id, no other session has or has had.
    fn get_session_key(&self) -> u128;
    fn get_lock_timeout(&self) -> Option<Duration>;
    /// Returns whether `session_replication_role` is `replica`.
    fn is_replica(&self) -> bool {
        false
    }
    fn get_plan_options(&self) -> celldb_sql_planner::PlanOptions {
        Default::default()
    }
    /// Precedes each wait for an advisory lock. Returns how long it has lasted on earlier owners.
    fn begin_advisory_wait(&self, _key: SavedLockKey) -> Duration {
        Duration::ZERO
    }
    /// Implements `current_setting`; `None` means that no setting is called `name`.
    fn get_setting(&self, name: &str) -> Option<String>;
    /// Returns the rows of `pg_settings`.
    fn describe_settings(&self) -> Vec<SettingDescription>;
    /// Implements `set_config`, and returns the new value. A `value` of `None` resets the setting.
    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String>;
    /// Precedes each `set_setting` that may have to be undone.
    fn save_settings(self: Rc<Self>) -> SqlResult<Rc<dyn SavedSettings>> {
        Err(SqlError::unsupported("changing a setting in a session without a client"))
    }
    /// Returns the session's row of `pg_stat_activity` without its lock wait, or `None` if it has ended.
    fn describe_activity(&self) -> Option<SessionActivity>;
    /// Returns `false` for the read-only user.
    fn is_owner(&self) -> bool;
    fn handle_signal(&self, signal: SessionSignal);
    /// Precedes each signal to a session, and fails if it could be a repetition. It may block.
    fn prepare_signal(&self) -> SqlResult<()> {
        Ok(())
    }
    /// Blocks to list the sessions of the database that have not been opened in this engine.
    fn list_detached_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        Ok(Vec::new())
    }
    /// Returns the user of such a session. It may block.
    fn find_detached_user(&self, _process_id: i32) -> SqlResult<Option<SessionUser>> {
        Ok(None)
    }
    /// Ends such a session, and returns whether it has been found earlier in this statement.
    fn terminate_detached_session(&self, _process_id: i32) -> bool {
        false
    }
    /// Returns whether the client wants `notice` now. `level` is that of `RAISE`.
    fn is_notice_reported(&self, _level: Option<RaiseLevel>, _notice: &SqlError) -> bool {
        true
    }
    /// Like `send_raised`, this does not test [`is_notice_reported`](Self::is_notice_reported).
    fn send_notice(&self, notice: SqlError);
    /// Sends the `message` of `RAISE` to the client with the severity `level`.
    fn send_raised(&self, level: RaiseLevel, message: SqlError);
    /// Precedes each `setval` that other sessions can see. Returns the running statement, if a retry
    /// could repeat it, and fails if this is such a repetition.
    fn prepare_setval(&self) -> SqlResult<Option<RequestPoint>> {
        Ok(None)
    }
    /// Precedes the deferred checks and triggers of a commit, to which `statement_timeout` does not apply.
    fn stop_statement_timer(&self) {}
    /// Adds what deferred triggers have changed in the session to the `receipt` of their commit, and
    /// the notices that they have not sent yet, each with its level if it comes from `RAISE`.
    /// `has_listen_command` tells whether the transaction, with those triggers, has run `LISTEN`.
    fn complete_receipt(
        &self,
        receipt: Receipt,
        _has_listen_command: bool,
        _notices: &[(Option<RaiseLevel>, SqlError)],
    ) -> Receipt {
        receipt
    }
}

/// Bounds the locks that a retry takes in advance.
const MAX_AWAITED_LOCK_COUNT: usize = 16;

/// A cloneable handle. It runs one transaction at a time.
#[derive(Clone)]
pub struct Session(pub(crate) Rc<SessionState>);

pub(crate) struct SessionState {
    pub database: Rc<DatabaseState>,
    pub context: Rc<dyn SessionContext>,
    pub interrupt: Rc<Interrupt>,
    pub lock_owner: Rc<LockOwner>,
    pub advisory_locks: RefCell<AdvisoryLocks>,
    pub sequence_values: RefCell<SequenceValues>,
    /// What statements have changed since [`Session::set_restart_point`].
    pub changes: RefCell<SessionChanges>,
    pub transaction: RefCell<Weak<TransactionContext>>,
    pub executor_state: ExecutorState,
    /// Its temporary slots.
    pub feed: crate::feed::FeedResources,
    /// Since the restart point: the advisory locks for which the transaction has waited, and the locks
    /// of the rows that had changed since its snapshot.
    awaited_locks: RefCell<Vec<Lock>>,
    /// Whether the running attempt has failed on such a row. Otherwise its retry locks no row in advance.
    has_changed_row: Cell<bool>,
    /// The `awaited_locks` of the attempt before the last restart.
    retry_locks: RefCell<Vec<Lock>>,
    /// From the last transaction block, if its client has had to retry it.
    pub retry_hints: RefCell<Vec<RetryHint>>,
    /// See [`Session::take_lost_exclusion`].
    has_lost_exclusion: Cell<bool>,
    /// Whether a transaction has lost its tables to waiting writers. Its retry takes no database lock.
    pub has_stalled_writers: Cell<bool>,
    unlock_attempts: Cell<Option<unlock_attempts::UnlockAttempts>>,
    is_waiting_for_advisory_lock: Cell<bool>,
    pub seen_lsns: Rc<SeenLsns>,
    has_live_read: Cell<bool>,
    /// How many of the request's next statements [`Session::prefetch_pages`] has covered.
    pub prefetched_statement_count: Cell<usize>,
}

impl Session {
    pub(crate) fn new(database: Rc<DatabaseState>, context: Rc<dyn SessionContext>) -> Self {
        let session = Rc::new(SessionState {
            interrupt: Rc::new(Interrupt::new(database.tenant.clone())),
            lock_owner: Rc::new(LockOwner::new(context.get_backend_pid())),
            executor_state: database.engine.create_executor_state(),
            database,
            context,
            advisory_locks: RefCell::default(),
            feed: Default::default(),
            sequence_values: RefCell::default(),
            changes: RefCell::default(),
            transaction: RefCell::default(),
            awaited_locks: RefCell::default(),
            has_changed_row: Cell::default(),
            retry_locks: RefCell::default(),
            retry_hints: RefCell::default(),
            has_lost_exclusion: Cell::default(),
            has_stalled_writers: Cell::default(),
            unlock_attempts: Cell::default(),
            is_waiting_for_advisory_lock: Cell::default(),
            seen_lsns: Rc::default(),
            prefetched_statement_count: Cell::new(0),
            has_live_read: Cell::default(),
        });
        session.database.sessions.add_session(&session);
        Self(session)
    }

    /// Begins a transaction without blocking. Its first statement takes the snapshot.
    pub fn begin(&self, options: TransactionOptions) -> Transaction {
        Transaction::new(self.0.clone(), options)
    }

    /// Returns whether [`prefetch_pages`](Self::prefetch_pages) is likely to find missing pages.
    pub fn should_prefetch(&self) -> bool {
        self.0.database.store.is_cold()
    }

    /// Blocks to fetch the pages that `statements` will search, for all of them at once.
    pub fn prefetch_pages(&self, statements: &[(Arc<Plan>, Vec<Value>)]) -> SqlResult<()> {
        let SessionState { database, interrupt, .. } = &*self.0;
        self.0.prefetched_statement_count.set(statements.len());
        let searches = statements.iter().flat_map(|(plan, values)| plan.list_key_searches(values));
        let will_commit = statements.iter().any(|(plan, _)| plan.always_writes());
        DatabaseStorage::new(database.clone(), interrupt.clone(), Rc::default())
            .prefetch_searches(&Vec::from_iter(searches), will_commit)
    }

    /// Fails the running statement with `error`, and every later one until
    /// [`clear_cancellation`](Self::clear_cancellation).
    pub fn cancel(&self, error: SqlError) {
        self.0.interrupt.cancellation.trigger(error);
    }

    /// Blocks to list all sessions of the database.
    pub fn list_sessions(&self) -> SqlResult<Vec<celldb_sql_binder::SessionActivity>> {
        self.0.list_sessions()
    }

    pub fn clear_cancellation(&self) {
        self.0.interrupt.cancellation.clear();
    }

    /// Yields if the time slice has ended, and fails if the session is cancelled.
    pub fn check_interrupt(&self) -> SqlResult<()> {
        self.0.interrupt.check()
    }

    /// Runs `function`, which may parse and compile statements. A long one yields and can be
    /// cancelled, so the caller must not hold a borrow of state that other sessions use.
    pub fn run_preemptible<T>(&self, function: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        run_preemptible(&self.0.interrupt, function)
    }

    /// Returns the LSN on which everything that this session has read or committed depends.
    pub fn get_visible_lsn(&self) -> Lsn {
        self.0.seen_lsns.get_visible_lsn()
    }

    /// Like [`get_visible_lsn`](Self::get_visible_lsn), without the commits that have changed nothing
    /// that the session has read. It covers only compilation, and data statements that have succeeded.
    pub fn get_dependency_lsn(&self) -> Lsn {
        self.0.seen_lsns.get_dependency_lsn(self.0.database.header_lsn.get())
    }

    /// Returns whether the session has used an advisory lock, a sequence or a transaction id since
    /// the last call. These are outside its snapshot.
    pub fn take_live_read(&self) -> bool {
        self.0.has_live_read.take()
    }

    /// Returns whether the session holds advisory locks, which do not survive a takeover.
    pub fn has_session_locks(&self) -> bool {
        self.0.advisory_locks.borrow().list_session_locks().next().is_some()
    }

    /// Returns whether the running request has acquired a session-level advisory lock, and still has it.
    pub fn has_new_session_lock(&self) -> bool {
        let locks = self.0.advisory_locks.borrow();
        locks.list_session_locks().any(|lock| {
            locks.count_earlier_acquisitions(lock) < locks.get_count(lock, LockScope::Session)
        })
    }

    /// Returns the newest catalog if it is in memory. It may not be durable, so no result may show it.
    pub fn find_loaded_catalog(&self) -> Option<Arc<Catalog>> {
        self.0.database.schema.borrow().as_ref().map(|schema| schema.catalog.clone())
    }

    /// Returns the waits since the last call.
    pub fn take_wait_times(&self) -> crate::WaitTimes {
        self.0.interrupt.wait_times.take()
    }

    pub fn is_waiting_for_advisory_lock(&self) -> bool {
        self.0.is_waiting_for_advisory_lock.get()
    }

    /// Returns the values with which another owner can continue the session. Those of the open
    /// transaction's new sequences are included only if it `is_committing`.
    pub fn get_sequence_values(&self, is_committing: bool) -> SequenceValues {
        let mut values = self.0.sequence_values.borrow().clone();
        values.finish_creations(is_committing);
        values
    }

    pub fn restore_sequence_values(&self, values: SequenceValues) {
        self.0.sequence_values.replace(values);
    }

    /// Must follow the end of each transaction.
    pub fn finish_sequence_creations(&self, is_committed: bool) {
        self.0.sequence_values.borrow_mut().finish_creations(is_committed);
    }

    /// Returns whether another session waits for one of this session's locks.
    pub fn holds_contended_lock(&self) -> bool {
        self.0.get_locks().holds_contended_lock(&self.0.lock_owner)
    }

    /// Makes an [exclusive](TransactionOptions::is_exclusive) transaction an ordinary one. Must precede
    /// each wait for the client. Returns whether there was one.
    pub fn stop_excluding_writers(&self) -> bool {
        let transaction = self.0.transaction.borrow().upgrade();
        transaction.is_some_and(|transaction| transaction.stop_excluding_writers())
    }

    /// Follows each request. The open transaction stops excluding writers, and only its client can
    /// retry it from now on.
    pub fn begin_client_wait(&self) {
        let transaction = self.0.transaction.borrow().upgrade();
        if let Some(transaction) = transaction {
            transaction.stop_excluding_writers();
            transaction.record_client_wait();
        }
    }

    /// Returns whether a transaction has stopped excluding writers since the last call, in order to
    /// wait for an advisory lock or a table lock.
    pub fn take_lost_exclusion(&self) -> bool {
        self.0.has_lost_exclusion.take()
    }

    /// Marks the state of sequences and advisory locks from which a transaction may run again.
    pub fn set_restart_point(&self) {
        self.0.changes.take();
        self.0.awaited_locks.take();
        self.0.has_changed_row.set(false);
    }

    /// Returns `false` if another session may have acted on a change since the restart point.
    pub fn can_restore_restart_point(&self) -> bool {
        self.0.changes.borrow().is_reversible(&self.0)
    }

    /// Undoes what a rollback does not. It requires
    /// [`can_restore_restart_point`](Self::can_restore_restart_point).
    pub fn restore_restart_point(&self) -> SqlResult<()> {
        let mut locks = self.0.awaited_locks.take();
        if !self.0.has_changed_row.take() {
            locks.retain(|lock| !is_row_lock(lock));
        }
        self.0.retry_locks.replace(locks);
        self.0.changes.take().undo(&self.0)
    }

    /// Releases the session's advisory locks and forgets its `currval` results.
    pub fn reset(&self) {
        self.0.release_session_locks();
        self.discard_sequence_values();
    }

    /// Forgets the session's `currval` results.
    pub fn discard_sequence_values(&self) {
        self.0.sequence_values.take();
        self.set_restart_point();
    }
}

impl SessionState {
    pub fn get_locks(&self) -> &LockTable {
        &self.database.transactions.locks
    }

    /// Records that the session may have seen everything that the database has appended.
    pub fn observe_database(&self) {
        self.seen_lsns.record_dependency(self.database.last_lsn.get());
    }

    /// Records that the session has seen the position of a sequence, which depends on no later commit.
    pub fn observe_header(&self) {
        self.has_live_read.set(true);
        self.seen_lsns.record_dependency(self.database.header_lsn.get());
    }

    /// Returns [`Acquisition::Blocked`] only if `should_wait` is false.
    pub fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        self.continue_acquisition(lock, should_wait, Duration::ZERO)
    }

    /// Like [`acquire_lock`](Self::acquire_lock), with a timeout that is shorter by `elapsed`.
    fn continue_acquisition(
        &self,
        lock: Lock,
        should_wait: bool,
        elapsed: Duration,
    ) -> SqlResult<Acquisition> {
        let locks = self.get_locks();
        let acquisition = locks.try_acquire(&self.lock_owner, lock);
        if acquisition != Acquisition::Blocked || !should_wait {
            return Ok(acquisition);
        }
        let timeout =
            self.begin_lock_wait(lock.target).map(|timeout| timeout.saturating_sub(elapsed));
        locks.wait_for_lock(&self.lock_owner, lock, timeout, &*self.interrupt)?;
        Ok(Acquisition::Granted)
    }

    /// Precedes each wait for a lock on `target`, and returns its timeout.
    pub fn begin_lock_wait(&self, target: LockTarget) -> Option<Duration> {
        self.database.store.commit_lock.release(&self.interrupt);
        let default_timeout = self.database.engine.options.table_lock_timeout;
        self.context.get_lock_timeout().or(target.is_coarse().then_some(default_timeout))
    }

    /// Releases `lock`, or withdraws the request for it. Neither has to exist.
    pub fn release_lock(&self, lock: Lock) {
        self.get_locks().release(&self.lock_owner, lock);
    }

    pub fn has_commit_lock(&self) -> bool {
        self.database.store.commit_lock.is_held_by(&self.interrupt)
    }

    pub fn acquire_advisory_lock(
        &self,
        lock: Lock,
        scope: LockScope,
        should_wait: bool,
    ) -> SqlResult<bool> {
        self.advisory_locks.borrow().check_capacity()?;
        self.has_live_read.set(true);
        if self.acquire_lock(lock, false)? == Acquisition::Blocked {
            if !should_wait {
                return Ok(false);
            }
            // The holder may be about to write.
            self.give_up_exclusion();
            self.wait_for_advisory_lock(lock)?;
        }
        self.advisory_locks.borrow_mut().add_lock(lock, scope);
        Ok(true)
    }

    /// Admits other writers beside an exclusive transaction, which may then have to run again.
    pub fn give_up_exclusion(&self) {
        let transaction = self.transaction.borrow().upgrade();
        if transaction.is_some_and(|transaction| transaction.stop_excluding_writers()) {
            self.has_lost_exclusion.set(true);
        }
    }

    fn wait_for_advisory_lock(&self, lock: Lock) -> SqlResult<Acquisition> {
        self.is_waiting_for_advisory_lock.set(true);
        let elapsed = self.context.begin_advisory_wait(save_lock_key(lock));
        let result =
            self.interrupt.wait_deliberately(|| self.continue_acquisition(lock, true, elapsed));
        self.is_waiting_for_advisory_lock.set(false);
        result.inspect(|_| self.record_awaited_lock(lock))
    }

    /// Makes a retry take `lock` in advance, unless it could not honour `lock_timeout` there.
    pub fn record_changed_row(&self, lock: Lock) {
        if self.context.get_lock_timeout().is_none() {
            self.has_changed_row.set(true);
            self.record_awaited_lock(lock);
        }
    }

    fn record_awaited_lock(&self, lock: Lock) {
        let awaited_locks = &mut *self.awaited_locks.borrow_mut();
        if awaited_locks.len() < MAX_AWAITED_LOCK_COUNT && !awaited_locks.contains(&lock) {
            awaited_locks.push(lock);
        }
    }

    /// Returns whether the previous attempt has failed on a row that this one locks in advance.
    pub fn has_retry_row_lock(&self) -> bool {
        self.retry_locks.borrow().iter().any(is_row_lock)
    }

    /// Queues a retry for the awaited locks of its previous attempt before it reads anything, so that
    /// their other holders cannot make it fail again.
    pub fn acquire_retry_locks(&self) -> SqlResult<()> {
        let locks = self.retry_locks.borrow().clone();
        for lock in locks {
            let acquisition = match is_row_lock(&lock) {
                true => {
                    self.acquire_lock(lock, true).inspect(|_| self.record_awaited_lock(lock))?
                }
                false => self.wait_for_advisory_lock(lock)?,
            };
            if acquisition == Acquisition::Granted {
                self.get_locks().make_optional(&self.lock_owner, lock);
            }
        }
        Ok(())
    }

    /// Releases the locks of [`acquire_retry_locks`](Self::acquire_retry_locks) that are still unused.
    pub fn release_retry_locks(&self) {
        let retry_locks = self.retry_locks.borrow();
        if !retry_locks.is_empty() {
            self.get_locks()
                .release_optional_locks(&self.lock_owner, |lock| retry_locks.contains(&lock));
        }
    }

    pub fn release_advisory_lock(&self, lock: Lock, scope: LockScope) {
        self.advisory_locks.borrow_mut().remove_lock(lock, scope);
        self.release_if_unused(lock);
    }

    fn release_session_locks(&self) {
        let locks = self.advisory_locks.borrow_mut().remove_session_locks();
        locks.into_iter().for_each(|lock| self.release_if_unused(lock));
    }

    fn release_if_unused(&self, lock: Lock) {
        if !self.advisory_locks.borrow().has_lock(lock) {
            self.release_lock(lock);
        }
    }
}

fn is_row_lock(lock: &Lock) -> bool {
    matches!(lock.target, LockTarget::Row(..))
}

impl Drop for SessionState {
    fn drop(&mut self) {
        self.database.sessions.remove_session(self);
        self.release_session_locks();
    }
}
