//! Makes an interactive transaction wait for its busy rows while its snapshot can still advance.
//!
//! Without that, all transactions that have frozen their snapshots fail once one of them commits, and
//! the work per commit grows with the number of clients.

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
const MAX_LEASE: Duration = Duration::from_secs(2);
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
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
        transaction.session.get_locks().cancel_reservations(&transaction.session.lock_owner);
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
    lease_timer: Cell<Option<AbortHandle>>,
}

impl ReservationState {
    fn replace_lease_timer(&self, timer: Option<AbortHandle>) {
        self.lease_timer.replace(timer).inspect(AbortHandle::abort);
    }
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
        if !start_predictor(&session.database) {
            return Ok(());
        }
        if rows.can_advance_snapshot(plan.always_writes() || plan.locks_rows())
            && reservations.statements.borrow().len() < MAX_TRACED_STATEMENT_COUNT
        {
            let text = session.context.get_current_query().unwrap_or_default();
            let features = StatementFeatures::new(plan, &text, parameters);
            let statement = context.reserve_predicted_rows(features, statement_timeout)?;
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
        features: StatementFeatures,
        statement_timeout: Option<Duration>,
    ) -> SqlResult<TracedStatement> {
        let session = &*self.session;
        let (mut rows, mut retry_rows) = (RowList::new(), RowList::new());
        let (mut lease, mut session_row) = (MIN_LEASE, None);
        if let Some(predictor) = &mut *session.database.contention.predictor.borrow_mut()
            && let Some(duration) = predictor.find_duration(features.shape)
        {
            let hints = &mut *session.retry_hints.borrow_mut();
            let index = hints.iter().position(|hint| hint.shape == features.shape);
            let hint = index.map(|index| hints.remove(index));
            retry_rows = predictor.take_retry_rows(&features, hint.as_ref());
            session_row = hint
                .filter(|hint| hint.fingerprint != features.fingerprint)
                .map(|hint| hint.rows[0]);
            rows = predictor.predict_rows(&features);
            rows.extend_from_slice(&retry_rows);
            lease = (duration * LEASE_FACTOR).clamp(MIN_LEASE, MAX_LEASE);
        }
        if !rows.is_empty() {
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
        lease: Duration,
        statement_timeout: Option<Duration>,
    ) -> SqlResult<()> {
        let session = &*self.session;
        let targets = rows.iter().map(|&(table_id, row_id)| LockTarget::Row(table_id, row_id));
        let mut targets: SmallVec<[_; 4]> = targets.collect();
        let session_timeouts =
            [session.begin_lock_wait(targets[0]), statement_timeout.map(|timeout| timeout / 2)];
        let timeouts = ReservationTimeouts {
            total: session_timeouts.into_iter().flatten().fold(MAX_WAIT, Duration::min),
            stall: lease.max(MIN_STALL_TIMEOUT),
        };
        self.reservations.replace_lease_timer(None);
        let (locks, owner) = (session.get_locks(), &session.lock_owner);
        let has_waited = (locks.reserve_rows(owner, &mut targets, timeouts, &*session.interrupt))
            .inspect_err(|_| locks.cancel_reservations(owner))?;
        if has_waited {
            metrics::counter!("celldb_compute_reservation_waits_total").increment(1);
            session.database.contention.last_time.set(Some(Instant::now()));
        }
        if owner.has_reservation() {
            let timer =
                spawn_local(expire_reservations(session.transaction.borrow().clone(), lease));
            self.reservations.replace_lease_timer(Some(timer.abort_handle()));
        }
        Ok(())
    }

    /// Follows the end of the transaction, and passes its outcome to the predictor.
    pub(super) fn finish_reservations(&self) {
        let Self { session, rows, reservations, .. } = self;
        if !reservations.has_block_statement.get() {
            return;
        }
        reservations.replace_lease_timer(None);
        session.get_locks().cancel_reservations(&session.lock_owner);
        session.retry_hints.take();
        let has_failed = rows.has_lost_conflict();
        let failed_row =
            rows.find_conflicting_row().filter(|_| has_failed && reservations.is_interactive.get());
        let contention = &session.database.contention;
        if failed_row.is_some() {
            contention.record_failure();
        }
        let Some(predictor) = &mut *contention.predictor.borrow_mut() else { return };
        let trace =
            Trace { statements: reservations.statements.take(), uses: rows.take_row_uses() };
        match failed_row {
            Some(row) => _ = session.retry_hints.replace(trace.record_failure(predictor, row)),
            None if has_failed => {}
            None => trace.record_success(predictor),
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
                // The rows that a transaction only reads are not recorded.
                let may_be_read = statement.read_table_ids.contains(&row.0)
                    && self.list_needed_rows(statement).all(|used| used.0 != row.0);
                predictor
                    .record_session_retry(statement.features.shape, is_used(row) || may_be_read);
            }
        }
    }

    /// A reservation of `row` would have helped before each read of its table, and before the last
    /// statement that could advance the snapshot.
    fn record_failure(&self, predictor: &mut ConflictPredictor, row: RowKey) -> Vec<RetryHint> {
        let mut hints = Vec::new();
        for (index, statement) in self.statements.iter().enumerate() {
            if index + 1 < self.statements.len() && !statement.read_table_ids.contains(&row.0) {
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
