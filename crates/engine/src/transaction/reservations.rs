//! Makes an interactive transaction wait for its busy rows while its snapshot can still advance.
//!
//! Without that, all transactions that have frozen their snapshots fail once one of them commits, and
//! the work per commit grows with the number of clients.
//!
//! A transaction reserves only a row that it is likely to lock exclusively and to commit within one
//! lease. Once reservations have used their share of the time for which the row's ordinary writers may
//! be blocked, they are suspended for a cooldown.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_sql_executor::Plan;
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::locks::{LockTarget, ReservationTimeouts};
use celldb_transaction::{RowUse, TableId, TableLockMode};
use smallvec::SmallVec;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep};

use super::{Isolation, Transaction, TransactionContext};
use crate::conflict_predictor::{
    ConflictPredictor, MAX_RETRY_ROW_COUNT, RetryHint, RowKey, RowList, StatementFeatures,
};
use crate::database::DatabaseState;

/// A database gets a predictor after this many failures, each within [`EXPIRY_PERIOD`] of the last.
const MIN_FAILURE_COUNT: u32 = 3;
/// It loses the predictor after this long without a failure or a wait for a reservation.
const EXPIRY_PERIOD: Duration = Duration::from_secs(10);
/// A reservation lasts for this multiple of the usual remaining duration of its transaction.
const LEASE_FACTOR: u32 = 4;
const MIN_LEASE: Duration = Duration::from_millis(100);
const MAX_LEASE: Duration = Duration::from_secs(1);
/// Any lock is held for about this long, so only a reservation's further time counts as a writer's delay.
const ORDINARY_HOLD_TIME: Duration = Duration::from_millis(3);
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WAIT: Duration = Duration::from_secs(10);
const MAX_TRACED_STATEMENT_COUNT: usize = 32;

/// The recent failures of one database's interactive transactions.
#[derive(Default)]
pub(crate) struct Contention {
    failure_count: Cell<u32>,
    /// The last failure, or wait for a reservation.
    last_time: Cell<Option<Instant>>,
    predictor: RefCell<Option<Box<ConflictPredictor>>>,
}

impl Contention {
    fn is_expired(&self) -> bool {
        self.last_time.get().is_none_or(|time| time.elapsed() >= EXPIRY_PERIOD)
    }

    fn record_failure(&self) {
        let earlier_count = if self.is_expired() { 0 } else { self.failure_count.get() };
        self.failure_count.set(earlier_count.saturating_add(1));
        self.last_time.set(Some(Instant::now()));
    }
}

/// Returns whether `database` has a predictor, which this creates if its failures call for one.
fn start_predictor(database: &Rc<DatabaseState>) -> bool {
    let contention = &database.contention;
    if contention.failure_count.get() < MIN_FAILURE_COUNT {
        return false;
    }
    contention.predictor.borrow_mut().get_or_insert_with(|| {
        spawn_local(expire_predictor(Rc::downgrade(database)));
        Box::default()
    });
    true
}

async fn expire_predictor(database: Weak<DatabaseState>) {
    loop {
        sleep(EXPIRY_PERIOD).await;
        let Some(database) = database.upgrade() else { return };
        if database.contention.is_expired() {
            database.contention.failure_count.set(0);
            database.contention.predictor.take();
            return;
        }
    }
}

async fn expire_reservations(transaction: Weak<TransactionContext>, lease: Duration) {
    sleep(lease).await;
    if let Some(transaction) = transaction.upgrade() {
        transaction.reservations.is_lease_expired.set(true);
        transaction.end_lease(&[]);
    }
}

async fn end_cooldown(database: Weak<DatabaseState>, row: RowKey, mut cooldown: Duration) {
    loop {
        sleep(cooldown).await;
        let Some(database) = database.upgrade() else { return };
        cooldown = (database.contention.predictor.borrow_mut().as_mut())
            .map_or(Duration::ZERO, |predictor| predictor.get_cooldown(row));
        if cooldown.is_zero() {
            return database.transactions.locks.resume_reservations(create_target(row));
        }
    }
}

/// A statement before which the snapshot could advance.
struct TracedStatement {
    features: StatementFeatures,
    /// After the wait for its reservations.
    start_time: Instant,
    first_use_index: usize,
    /// The tables that are read without a lock from this statement to the next traced one.
    read_table_ids: SmallVec<[TableId; 4]>,
    retry_rows: RowList,
    /// The row on which the session has last failed, after a statement that differs from this one.
    session_row: Option<RowKey>,
}

#[derive(Default)]
pub(super) struct ReservationState {
    has_block_statement: Cell<bool>,
    /// Whether the client has seen a result, so that the server cannot run the transaction again.
    is_interactive: Cell<bool>,
    statements: RefCell<Vec<TracedStatement>>,
    pub is_committed: Cell<bool>,
    lease: RefCell<Option<Box<Lease>>>,
    /// A transaction gets only one lease.
    is_lease_expired: Cell<bool>,
}

/// Lasts from a transaction's first reservation, and is never extended.
struct Lease {
    deadline: Instant,
    timer: AbortHandle,
    /// The reserved rows, each with the time from which its writers' delay has not been recorded.
    measurement_times: Vec<(RowKey, Instant)>,
}

fn create_target((table_id, row_id): RowKey) -> LockTarget {
    LockTarget::Row(table_id, row_id)
}

impl Transaction {
    /// Precedes each statement of an explicit block, and waits for the rows on which the transaction
    /// is predicted to fail otherwise. It fails only if the statement is cancelled.
    pub fn reserve_rows(
        &mut self,
        plan: &Plan,
        parameters: &[Value],
        statement_timeout: Option<Duration>,
    ) -> SqlResult<()> {
        let context @ TransactionContext { session, rows, reservations, .. } = &*self.context;
        let options = context.options.get();
        if options.isolation != Isolation::Serializable
            || options.is_exclusive
            || !context.may_write()
        {
            return Ok(());
        }
        reservations.has_block_statement.set(true);
        context.measure_writer_delays(&[]);
        if !start_predictor(&session.database) {
            return Ok(());
        }
        if rows.can_advance_snapshot(plan.always_writes() || plan.locks_rows())
            && reservations.statements.borrow().len() < MAX_TRACED_STATEMENT_COUNT
        {
            let statement = context.reserve_predicted_rows(plan, parameters, statement_timeout)?;
            reservations.statements.borrow_mut().push(statement);
        }
        if let Some(statement) = reservations.statements.borrow_mut().last_mut() {
            for lock in plan.get_table_locks() {
                if lock.mode == TableLockMode::AccessShare
                    && !statement.read_table_ids.contains(&lock.table_id)
                {
                    statement.read_table_ids.push(lock.table_id);
                }
            }
        }
        Ok(())
    }
}

impl TransactionContext {
    pub fn record_client_wait(&self) {
        self.reservations.is_interactive.set(self.reservations.has_block_statement.get());
    }

    fn reserve_predicted_rows(
        &self,
        plan: &Plan,
        parameters: &[Value],
        statement_timeout: Option<Duration>,
    ) -> SqlResult<TracedStatement> {
        let session = &*self.session;
        let text = session.context.get_current_query().unwrap_or_default();
        let features = StatementFeatures::new(plan, &text, parameters);
        let (mut rows, mut retry_rows) = (RowList::new(), RowList::new());
        let (mut lease, mut session_row) = (MIN_LEASE, None);
        // A locking clause may have `NOWAIT` or `SKIP LOCKED`, and otherwise waits for its own rows.
        if !plan.locks_rows()
            && let Some(predictor) = &mut *session.database.contention.predictor.borrow_mut()
            && let Some(duration) = predictor.find_duration(features.shape)
        {
            let hints = &mut *session.retry_hints.borrow_mut();
            let index = hints.iter().position(|hint| hint.shape == features.shape);
            let hint = index.map(|index| hints.remove(index));
            let is_repeated = |hint: &&RetryHint| hint.fingerprint == features.fingerprint;
            if plan.writes_rows() {
                retry_rows = predictor.take_retry_rows(&features, hint.as_ref());
                session_row =
                    hint.as_ref().filter(|hint| !is_repeated(hint)).map(|hint| hint.rows[0]);
                rows = predictor.predict_rows(&features);
            } else if let Some(hint) = hint.as_ref().filter(is_repeated) {
                // Any other plain query could belong to a transaction that only reads.
                retry_rows.clone_from(&hint.rows);
            }
            rows.extend_from_slice(&retry_rows);
            let duration = hint.map_or(duration, |hint| hint.duration.max(duration));
            lease = (duration * LEASE_FACTOR).clamp(MIN_LEASE, MAX_LEASE);
        }
        rows.retain(|row| {
            !session.get_locks().excludes_writers(&session.lock_owner, create_target(*row))
        });
        if !rows.is_empty() && !self.reservations.is_lease_expired.get() {
            rows.sort_unstable();
            rows.dedup();
            self.hold_reservations(&rows, lease, statement_timeout)?;
        }
        Ok(TracedStatement {
            features,
            start_time: Instant::now(),
            first_use_index: self.rows.record_row_uses(),
            read_table_ids: SmallVec::new(),
            retry_rows,
            session_row,
        })
    }

    fn hold_reservations(
        &self,
        rows: &[RowKey],
        lease_duration: Duration,
        statement_timeout: Option<Duration>,
    ) -> SqlResult<()> {
        let Self { session, reservations, .. } = self;
        let mut targets: SmallVec<[_; 4]> = rows.iter().copied().map(create_target).collect();
        let start_time = Instant::now();
        let timeouts = [
            session.begin_lock_wait(targets[0]),
            statement_timeout.map(|timeout| timeout / 2),
            (reservations.lease.borrow().as_ref())
                .map(|lease| lease.deadline.saturating_duration_since(start_time)),
        ];
        let total = timeouts.into_iter().flatten().fold(MAX_WAIT, Duration::min);
        let timeouts = ReservationTimeouts { total, stall: STALL_TIMEOUT };
        let (locks, owner) = (session.get_locks(), &session.lock_owner);
        let mut measurement_times = SmallVec::<[(RowKey, Instant); 2]>::new();
        let record_grant = |target| {
            measurement_times.retain(|(row, _)| create_target(*row) != target);
            let row = rows.iter().find(|&&row| create_target(row) == target);
            measurement_times.extend(row.map(|&row| (row, Instant::now() + ORDINARY_HOLD_TIME)));
        };
        let has_waited = locks
            .reserve_rows(owner, &mut targets, timeouts, &*session.interrupt, record_grant)
            .inspect_err(|_| locks.cancel_reservations(owner))?;
        if has_waited {
            metrics::counter!("celldb_compute_reservation_waits_total").increment(1);
            session.database.contention.last_time.set(Some(Instant::now()));
        }
        if reservations.is_lease_expired.get() {
            locks.cancel_reservations(owner);
        } else if owner.has_reservation() {
            let lease = &mut *reservations.lease.borrow_mut();
            let lease = lease.get_or_insert_with(|| {
                let transaction = session.transaction.borrow().clone();
                let timer = spawn_local(expire_reservations(transaction, lease_duration));
                Box::new(Lease {
                    deadline: Instant::now() + lease_duration,
                    timer: timer.abort_handle(),
                    measurement_times: Vec::new(),
                })
            });
            lease.measurement_times.extend(measurement_times);
        }
        Ok(())
    }

    /// Charges the time since the last call to each reservation that is costly now, and starts the
    /// cooldowns that this causes. `released_uses` are the locks of a finished transaction, which would
    /// have blocked the writers anyway.
    fn measure_writer_delays(&self, released_uses: &[RowUse]) {
        let Some(lease) = &mut *self.reservations.lease.borrow_mut() else { return };
        let (database, owner) = (&self.session.database, &self.session.lock_owner);
        let Some(predictor) = &mut *database.contention.predictor.borrow_mut() else { return };
        let (locks, now) = (self.session.get_locks(), Instant::now());
        for (row, time) in lease.measurement_times.iter_mut().filter(|(_, time)| *time < now) {
            let (delay, target) = (now - std::mem::replace(time, now), create_target(*row));
            let was_locked = (released_uses.iter())
                .any(|used| !used.is_increment && (used.table_id, used.row_id) == *row);
            if was_locked || !locks.is_reservation_costly(owner, target) {
                continue;
            }
            predictor.record_writer_delay(*row, delay);
            let cooldown = predictor.get_cooldown(*row);
            if !cooldown.is_zero() && locks.suspend_reservations(target) {
                spawn_local(end_cooldown(Rc::downgrade(database), *row, cooldown));
            }
        }
    }

    fn end_lease(&self, released_uses: &[RowUse]) {
        self.measure_writer_delays(released_uses);
        self.session.get_locks().cancel_reservations(&self.session.lock_owner);
        if let Some(lease) = self.reservations.lease.take() {
            lease.timer.abort();
        }
    }

    /// Follows the end of the transaction, and passes its outcome to the predictor.
    pub(super) fn finish_reservations(&self) {
        let Self { session, rows, reservations, .. } = self;
        if !reservations.has_block_statement.get() {
            return;
        }
        let uses = rows.take_row_uses();
        self.end_lease(&uses);
        session.retry_hints.take();
        let has_failed = rows.has_lost_conflict();
        let failed_row =
            rows.find_conflicting_row().filter(|_| has_failed && reservations.is_interactive.get());
        let contention = &session.database.contention;
        if failed_row.is_some() {
            contention.record_failure();
        }
        let Some(predictor) = &mut *contention.predictor.borrow_mut() else { return };
        let trace = Trace { statements: reservations.statements.take(), uses };
        match failed_row {
            Some(row) => _ = session.retry_hints.replace(trace.record_failure(predictor, row)),
            None if has_failed => {}
            None if reservations.is_committed.get() => trace.record_success(predictor),
            None => trace.record_misprediction(predictor),
        }
        if has_failed && reservations.is_lease_expired.get() {
            trace.record_misprediction(predictor);
        }
    }
}

/// What a finished transaction has done.
struct Trace {
    statements: Vec<TracedStatement>,
    uses: Vec<RowUse>,
}

impl TracedStatement {
    /// One idle transaction must not give all others the longest lease.
    fn measure_duration(&self) -> Duration {
        self.start_time.elapsed().min(MAX_LEASE / LEASE_FACTOR)
    }
}

impl Trace {
    /// Returns the rows that are locked from `statement` on, and whose change would be a conflict.
    fn list_needed_rows(&self, statement: &TracedStatement) -> impl Iterator<Item = RowKey> {
        let is_read = |table_id| {
            self.statements.iter().any(|statement| statement.read_table_ids.contains(&table_id))
        };
        let uses = self.uses[statement.first_use_index..].iter();
        uses.filter(move |row| !row.is_increment || is_read(row.table_id))
            .map(|row| (row.table_id, row.row_id))
    }

    fn record_success(&self, predictor: &mut ConflictPredictor) {
        for statement in &self.statements {
            let is_used = |row| self.list_needed_rows(statement).any(|used| used == row);
            predictor.record_success(&statement.features, is_used, statement.measure_duration());
            if let Some(row) = statement.session_row {
                predictor.record_session_retry(statement.features.shape, is_used(row));
            }
        }
    }

    fn record_misprediction(&self, predictor: &mut ConflictPredictor) {
        for statement in &self.statements {
            predictor.record_misprediction(&statement.features);
        }
    }

    /// A reservation of `row` would have helped before each read of its table, and before the last
    /// statement that could advance the snapshot, unless the longest lease would have expired since.
    /// A row that the transaction has only read is never reserved, because readers block nobody.
    fn record_failure(&self, predictor: &mut ConflictPredictor, row: RowKey) -> Vec<RetryHint> {
        let mut hints = Vec::new();
        if !self.uses.iter().any(|used| (used.table_id, used.row_id) == row) {
            return hints;
        }
        for (index, statement) in self.statements.iter().enumerate() {
            if index + 1 < self.statements.len() && !statement.read_table_ids.contains(&row.0) {
                continue;
            }
            if statement.start_time.elapsed() > MAX_LEASE {
                predictor.record_misprediction(&statement.features);
                continue;
            }
            if let Some(session_row) = statement.session_row {
                predictor.record_session_retry(statement.features.shape, session_row == row);
            }
            let mut rows = RowList::from_slice(&[row]);
            for other in
                self.list_needed_rows(statement).chain(statement.retry_rows.iter().copied())
            {
                if rows.len() < MAX_RETRY_ROW_COUNT && !rows.contains(&other) {
                    rows.push(other);
                }
            }
            let duration = statement.measure_duration();
            hints.push(predictor.record_failure(&statement.features, rows, duration));
        }
        hints
    }
}
