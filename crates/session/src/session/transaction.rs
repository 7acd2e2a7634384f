//! The state of a session's transaction block, and its savepoints.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{Isolation, SessionContext, Transaction, TransactionOptions};
use celldb_postgres_wire::backend::TransactionStatus;
use celldb_protocol::credentials::Access;
use celldb_protocol::session::{IsolationLevel, TransactionModes, TransactionState};
use celldb_quota::{Account, Charge};
use celldb_sql_parser::ast::ChannelCommand;
use celldb_sql_types::{
    BYTES_PER_STEP, SqlError, SqlResult, SqlState, TimeContext, Timestamp, count_steps,
    is_unknown_label_error, sql_error,
};

use crate::context::Context;
use crate::gate::OutputGate;
use crate::settings::Values;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Idle,
    /// Ends with the current Query message, or at the next Sync.
    Implicit,
    Explicit,
    /// An explicit block after an error.
    Failed,
}

/// What a savepoint records of the session outside its [`TransactionBlock`].
#[derive(Clone, Copy)]
pub struct SessionMark {
    /// The last portal that is older than the savepoint.
    pub last_portal_id: u64,
    pub has_temporary_objects: bool,
}

struct Savepoint {
    name: String,
    engine: celldb_engine::Savepoint,
    settings: Rc<Values>,
    modes: TransactionModes,
    session_mark: SessionMark,
    /// For the part of `settings` that the previous savepoint does not have.
    _charge: Charge,
}

pub struct TransactionBlock {
    pub status: Status,
    /// The block was open on an earlier attachment, and has been rolled back.
    is_lost: bool,
    /// The error of the last rollback to an existing savepoint, or a later error of a quota.
    rollback_error: Option<Box<SqlError>>,
    /// The block has run a statement other than `BEGIN`.
    has_statements: bool,
    /// The transaction takes the database lock.
    pub is_exclusive: bool,
    /// After this wait for the database lock, the transaction runs without it.
    pub database_lock_timeout: Option<Duration>,
    /// Why the current request may not use the database.
    pub refusal: Option<SqlError>,
    /// The current statement only releases advisory locks, so overload does not refuse it.
    pub is_releasing_locks: bool,
    /// Only such a statement has opened `transaction`. Its later requests skip admission.
    is_unadmitted: bool,
    /// Also present in an idle session that has read the catalog for a Parse or Describe.
    transaction: Option<Transaction>,
    has_snapshot: bool,
    /// The block has run a utility statement for which PostgreSQL takes a snapshot.
    pub has_utility_snapshot: bool,
    pub has_utility_statement: bool,
    /// The default, chained or restored modes, to which an error outside savepoints returns.
    initial_modes: Option<TransactionModes>,
    /// Present from a `BEGIN` that no statement of the block precedes. It outlives `transaction`.
    pub begin_time: Option<Timestamp>,
    savepoints: Vec<Savepoint>,
    engine: celldb_engine::Session,
    context: Rc<Context>,
    memory: Account,
}

impl TransactionBlock {
    pub fn new(engine: celldb_engine::Session, context: Rc<Context>, memory: &Account) -> Self {
        Self {
            status: Status::Idle,
            is_lost: false,
            rollback_error: None,
            has_statements: false,
            is_exclusive: false,
            database_lock_timeout: None,
            refusal: None,
            is_releasing_locks: false,
            is_unadmitted: false,
            transaction: None,
            has_snapshot: false,
            has_utility_snapshot: false,
            has_utility_statement: false,
            initial_modes: None,
            begin_time: None,
            savepoints: Vec::new(),
            engine,
            context,
            memory: memory.clone(),
        }
    }

    /// Returns whether there is nothing to lose: no block, or one that has run only `BEGIN`.
    pub fn is_unused(&self) -> bool {
        matches!(self.status, Status::Idle | Status::Explicit) && !self.has_statements
    }

    pub fn has_open_transaction(&self) -> bool {
        self.has_snapshot
    }

    pub fn has_writes(&self) -> bool {
        self.transaction.as_ref().is_some_and(Transaction::has_writes)
    }

    /// See [`Transaction::take_nested_schema_change`].
    pub fn take_nested_schema_change(&self) -> bool {
        self.transaction.as_ref().is_some_and(Transaction::take_nested_schema_change)
    }

    /// Returns whether the block is implicit, and has run only queries that wrote and notified nothing.
    pub fn has_only_reads(&self) -> bool {
        self.status == Status::Implicit
            && !(self.is_lost || self.has_utility_statement || self.has_writes())
            && !self.context.setval_guard.has_call.get()
            && self.list_channel_commands().is_empty()
    }

    pub fn get_modes(&self) -> TransactionModes {
        self.context.settings.borrow().get_transaction_modes()
    }

    /// Returns the modes without the changes since the first savepoint, which a rollback undoes.
    pub fn get_outermost_modes(&self) -> TransactionModes {
        self.savepoints.first().map_or_else(|| self.get_modes(), |savepoint| savepoint.modes)
    }

    pub fn get_wire_status(&self) -> TransactionStatus {
        match self.status {
            Status::Idle | Status::Implicit => TransactionStatus::Idle,
            Status::Explicit => TransactionStatus::InBlock,
            Status::Failed => TransactionStatus::Failed,
        }
    }

    /// Returns what the gateway saves. A portal cannot be restored, so it makes a block used.
    pub fn get_state(&self, has_bound_portal: bool) -> TransactionState {
        match self.status {
            Status::Idle => TransactionState::Idle,
            Status::Implicit => TransactionState::Implicit,
            Status::Explicit if self.has_statements || has_bound_portal => {
                TransactionState::Explicit(self.get_modes())
            }
            Status::Explicit => TransactionState::Begun(self.get_modes()),
            Status::Failed => TransactionState::Failed(self.get_modes()),
        }
    }

    /// Continues from `state` in an idle session.
    pub fn restore_state(
        &mut self,
        state: TransactionState,
        begin_time: Option<Timestamp>,
        gate: &mut OutputGate,
    ) {
        (self.status, self.initial_modes) = match state {
            TransactionState::Idle => return,
            TransactionState::Begun(modes) => {
                self.begin_time = begin_time;
                return self.begin_explicit(modes, gate);
            }
            TransactionState::Implicit => (Status::Implicit, None),
            TransactionState::Explicit(modes) => (Status::Explicit, Some(modes)),
            TransactionState::Failed(modes) => (Status::Failed, Some(modes)),
        };
        self.context.settings.borrow_mut().transaction_modes = self.initial_modes;
        (self.is_lost, self.has_statements) = (true, true);
    }

    /// Fails unless the block may run a statement other than one that ends it.
    pub fn check_usable(&self) -> SqlResult<()> {
        if self.status == Status::Failed {
            return Err(sql_error!(
                IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            ));
        }
        self.check_not_lost()
    }

    pub fn check_not_lost(&self) -> SqlResult<()> {
        if self.is_lost { Err(create_takeover_error()) } else { Ok(()) }
    }

    /// Fails the `COMMIT` of a failed block that PostgreSQL might have kept usable, and so ends it.
    /// Drivers ignore errors of `ROLLBACK TO SAVEPOINT` and `DEALLOCATE`, and then take the tag
    /// `ROLLBACK` for success.
    pub fn check_failed_commit(&mut self) -> SqlResult<()> {
        let result = self.rollback_error.take().map_or(Ok(()), |error| Err(*error));
        self.check_not_lost().and(result).inspect_err(|_| self.status = Status::Implicit)
    }

    pub fn begin_implicit(&mut self) {
        if self.status == Status::Idle {
            self.status = Status::Implicit;
            let modes = self.get_modes();
            self.initial_modes = Some(modes);
            self.context.settings.borrow_mut().transaction_modes = Some(modes);
        }
    }

    /// Begins a block that has no statements yet. This fixes `now()`, but reads nothing.
    pub fn begin_explicit(&mut self, modes: TransactionModes, gate: &mut OutputGate) {
        self.initial_modes.get_or_insert(modes);
        self.status = Status::Explicit;
        self.context.settings.borrow_mut().transaction_modes = Some(modes);
        self.take_transaction();
        let time = self.get_transaction(gate).get_begin_time();
        self.begin_time = Some(time);
    }

    /// Implements `SET TRANSACTION`, and the modes of a `BEGIN` inside a block.
    pub fn set_modes(&mut self, modes: TransactionModes) -> SqlResult<()> {
        let has_query = (self.has_statements && self.has_snapshot) || self.has_utility_snapshot;
        if has_query && modes.isolation_level != self.get_modes().isolation_level {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            ));
        }
        let options = self.create_options(modes);
        match &mut self.transaction {
            Some(transaction) if self.has_statements || !self.has_snapshot => {
                transaction.set_options(options)?
            }
            _ => drop(self.take_transaction()),
        }
        self.context.settings.borrow_mut().transaction_modes = Some(modes);
        Ok(())
    }

    pub fn has_statements(&self) -> bool {
        self.has_statements
    }

    pub fn record_statement(&mut self) {
        self.has_statements = true;
    }

    /// Returns whether overload refuses the current request, or the block has not been admitted.
    pub fn is_overloaded(&self) -> bool {
        (self.refusal.as_ref())
            .map_or(self.is_unadmitted, |error| error.state == SqlState::INSUFFICIENT_RESOURCES)
    }

    /// Returns the transaction for reading or writing. The gate learns of every access.
    pub fn access_database(&mut self, gate: &mut OutputGate) -> SqlResult<&mut Transaction> {
        gate.record_untracked_read();
        self.access_tracked_state(gate)
    }

    /// Like [`access_database`](Self::access_database), for the catalog and for data statements.
    pub fn access_tracked_state(&mut self, gate: &mut OutputGate) -> SqlResult<&mut Transaction> {
        self.check_not_lost()?;
        if self.is_releasing_locks {
            self.is_unadmitted |= !self.has_snapshot;
        } else if self.refusal.is_some() || self.is_unadmitted {
            // A refusal invites a retry, which a client that has cancelled does not want.
            self.engine.check_interrupt()?;
            return Err(self.refusal.clone().unwrap_or_else(create_overload_error));
        }
        if let Some(timeout) = self.database_lock_timeout
            && !self.has_snapshot
        {
            self.is_exclusive = self.get_transaction(gate).try_exclude_writers(timeout)?;
        }
        Ok(self.record_access(gate))
    }

    /// Ignores `refusal`, which does not apply to the end of a savepoint.
    fn record_access(&mut self, gate: &mut OutputGate) -> &mut Transaction {
        if self.get_transaction(gate).get_options().isolation == Isolation::ReadCommitted {
            gate.begin_snapshot();
        }
        gate.record_access();
        self.has_snapshot = true;
        self.get_transaction(gate)
    }

    pub fn create_time_context(&mut self, gate: &mut OutputGate) -> impl TimeContext + use<> {
        let time_zone = self.context.get_time_zone();
        self.get_transaction(gate).create_time_context(time_zone)
    }

    /// Drops a transaction that has only read the catalog.
    pub fn release_unused_snapshot(&mut self) {
        if self.is_unused() && self.has_snapshot {
            self.take_transaction();
        }
    }

    pub fn list_channel_commands(&self) -> Vec<Rc<ChannelCommand>> {
        let state = self.transaction.as_ref().map(Transaction::get_sql_state);
        state.map_or_else(Vec::new, |state| state.list_channel_commands())
    }

    /// Dropping the result rolls the transaction back.
    pub fn take_transaction(&mut self) -> Option<Transaction> {
        (self.has_snapshot, self.is_unadmitted) = (false, false);
        self.transaction.take()
    }

    /// Enters the failed state. The locks since the last savepoint, or all, are released at once.
    pub fn fail(&mut self, error: &SqlError) {
        if is_unknown_label_error(error) {
            self.record_failed_binding();
        }
        // A quota may have refused the Parse or Bind of a `ROLLBACK TO SAVEPOINT`.
        if !self.savepoints.is_empty() && is_quota_error(error) {
            self.rollback_error = Some(Box::new(error.clone()));
        }
        if let Some(modes) =
            self.savepoints.last().map(|savepoint| savepoint.modes).or(self.initial_modes)
        {
            self.context.settings.borrow_mut().transaction_modes = Some(modes);
        }
        self.status = Status::Failed;
        self.has_statements = true;
        match &mut self.transaction {
            Some(transaction) if !self.savepoints.is_empty() => transaction.fail(),
            _ => self.take_transaction().into_iter().for_each(Transaction::roll_back),
        }
    }

    /// See [`Transaction::record_failed_binding`]. It matters only to a block with a savepoint.
    pub fn record_failed_binding(&self) {
        self.transaction.iter().for_each(Transaction::record_failed_binding);
    }

    /// Ends the block, and rolls back its transaction unless that has been taken.
    pub fn finish(&mut self) {
        self.take_transaction().into_iter().for_each(Transaction::roll_back);
        self.truncate_savepoints(0);
        (self.savepoints, self.has_utility_statement) = (Vec::new(), false);
        (self.has_utility_snapshot, self.initial_modes, self.begin_time) = (false, None, None);
        self.context.setval_guard.has_call.set(false);
        self.status = Status::Idle;
        (self.is_lost, self.has_statements, self.is_exclusive) = (false, false, false);
        (self.database_lock_timeout, self.rollback_error) = (None, None);
    }

    pub fn create_savepoint(
        &mut self,
        name: &str,
        session_mark: SessionMark,
        gate: &mut OutputGate,
    ) -> SqlResult<()> {
        if self.is_lost {
            return Ok(());
        }
        let settings = Rc::clone(self.context.settings.borrow().get_values());
        let previous = self.savepoints.last();
        let growth = previous.map_or(0, |previous| settings.measure_growth(&previous.settings));
        let _charge = self.memory.charge(growth)?;
        let engine = self.access_tracked_state(gate)?.create_savepoint()?;
        let modes = self.get_modes();
        self.savepoints.push(Savepoint {
            name: name.to_owned(),
            engine,
            settings,
            modes,
            session_mark,
            _charge,
        });
        Ok(())
    }

    pub fn release_savepoint(&mut self, name: &str, gate: &mut OutputGate) -> SqlResult<()> {
        if self.is_lost {
            return Ok(());
        }
        let index = self.find_savepoint(name)?;
        let Savepoint { engine: savepoint, modes, .. } = self.savepoints[index];
        self.context.settings.borrow_mut().transaction_modes = Some(modes);
        self.truncate_savepoints(index);
        self.record_access(gate).release_savepoint(savepoint)
    }

    /// Returns the `session_mark` with which the savepoint was created.
    ///
    /// A lost block accepts any `name` and stays lost, so that its next statement or its `COMMIT` gets
    /// the error. Drivers ignore an error here, and psycopg may then roll back the outer block silently.
    pub fn roll_back_to_savepoint(
        &mut self,
        name: &str,
        gate: &mut OutputGate,
    ) -> SqlResult<SessionMark> {
        if self.is_lost {
            self.status = Status::Explicit;
            return Ok(SessionMark { last_portal_id: u64::MAX, has_temporary_objects: true });
        }
        let result = self.restore_savepoint(self.find_savepoint(name)?, gate);
        self.rollback_error = result.as_ref().err().cloned().map(Box::new);
        result
    }

    fn restore_savepoint(&mut self, index: usize, gate: &mut OutputGate) -> SqlResult<SessionMark> {
        self.truncate_savepoints(index + 1);
        let Savepoint { engine, ref settings, modes, session_mark, .. } = self.savepoints[index];
        let settings = Rc::clone(settings);
        self.record_access(gate).rollback_to_savepoint(engine)?;
        self.context.settings.borrow_mut().transaction_modes = Some(modes);
        self.context.settings.borrow_mut().roll_back_to(settings);
        self.status = Status::Explicit;
        Ok(session_mark)
    }

    /// Each savepoint may have its own copy of the settings, so freeing many of them yields.
    fn truncate_savepoints(&mut self, savepoint_count: usize) {
        if self.savepoints.len() <= savepoint_count + 1 {
            return self.savepoints.truncate(savepoint_count);
        }
        // A cancellation stops nothing here, and fails the next statement if it still applies.
        let _ = self.engine.run_preemptible(|| {
            for Savepoint { settings, .. } in self.savepoints.drain(savepoint_count..) {
                let freed_bytes =
                    Rc::into_inner(settings).map_or(0, |values| values.measure_bytes());
                count_steps(freed_bytes / BYTES_PER_STEP).ok();
            }
            Ok(())
        });
    }

    fn find_savepoint(&self, name: &str) -> SqlResult<usize> {
        let index = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        index.ok_or_else(|| {
            sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }

    fn get_transaction(&mut self, gate: &mut OutputGate) -> &mut Transaction {
        let options = self.create_options(self.get_modes());
        self.transaction.get_or_insert_with(|| {
            gate.begin_snapshot();
            let mut transaction = self.engine.begin(options);
            if let Some(time) = self.begin_time {
                transaction.set_begin_time(time);
            }
            transaction
        })
    }

    fn create_options(&self, modes: TransactionModes) -> TransactionOptions {
        let isolation = match modes.isolation_level {
            IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted => {
                Isolation::ReadCommitted
            }
            IsolationLevel::RepeatableRead | IsolationLevel::Serializable => {
                Isolation::Serializable
            }
        };
        TransactionOptions {
            isolation,
            is_read_only: modes.is_read_only || self.context.login.access == Access::ReadOnly,
            is_exclusive: self.is_exclusive,
        }
    }
}

fn is_quota_error(error: &SqlError) -> bool {
    [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.state)
}

pub fn create_overload_error() -> SqlError {
    sql_error!(INSUFFICIENT_RESOURCES, "the compute node is overloaded")
        .with_hint("Retry the transaction after a delay.")
}

pub fn create_takeover_error() -> SqlError {
    sql_error!(SERIALIZATION_FAILURE, "the transaction was rolled back by a failover")
        .with_hint("Roll back and retry the transaction.")
}
