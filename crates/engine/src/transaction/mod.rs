//! Concurrent transactions in one database.
//!
//! A transaction runs on a snapshot with a private overlay, and never holds a lock that stops
//! unrelated writers while it waits for a page or for its client. It *rebases* when it needs a newer
//! snapshot: it discards the overlay and rebuilds it from its history.
//!
//! - TXN-1: an overlay is committed only if it is based on the head. The check and the append are
//!   one step of the event loop, so commits have a total order without a lock.
//! - TXN-2: a serializable rebase runs every statement again, failed and rolled-back ones included,
//!   and fails with 40001 unless the client would have seen the same. With TXN-1, a writer is
//!   equivalent to one that ran alone at its commit, and a reader to one that ran at its snapshot.
//!   Sequence values, times and the transaction id date from before the rebase, so a transaction
//!   that has obtained one must also write the same values again, and use no row of a commit after
//!   the first of them ([`ordered_values`], [`later_reads`]).
//! - TXN-3: a statement that locks a row or key that has changed since the snapshot is discarded
//!   and runs again after a rebase, so writers of one row queue instead of failing.
//! - TXN-4: a transaction holds all its locks when it commits, so no rebase finds a locked row changed.
//! - TXN-5: all effects of one run of a statement are kept or discarded together ([`effects`]), and
//!   a run that the client or another session may have acted on is never discarded ([`run`]).
//! - TXN-6: a transaction works without row locks and history only in the `Pinned` mode
//!   ([`lock_set`]), in which no other commit changes a table that it has written, or whose reads it
//!   must serialize. It enters that mode only by a rebase ([`pinning`]), never within a run. If it
//!   loses those tables ([`stall_limit`]), it stays on its snapshot and cannot commit.

mod activity_host;
mod attempts;
mod claims;
mod commit;
mod effects;
mod history;
mod host;
mod index_build;
mod inputs;
mod later_reads;
mod lock_set;
mod ordered_values;
mod output;
mod pinning;
mod plan_updater;
mod query_watch;
mod rebase;
mod row_changes;
mod run;
mod savepoints;
mod skipped_rows;
mod stall_limit;
mod statement;
mod table_host;
mod table_set;
mod workspace;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_sql::catalog::{Catalog, Oid};
use celldb_sql::{TableLock, TableLockMode};
use celldb_sql_types::{
    SqlError, SqlResult, SqlState, TimeContext, TimeZone, Timestamp, sql_error,
};

pub use self::host::read_clock;
use crate::memory::MemoryCharge;
use crate::session::SessionState;
use history::History;
use inputs::Inputs;
pub(crate) use lock_set::LockSet;
use ordered_values::{InputContext, OrderedValues};
use pinning::{Prefix, PrefixState};
use plan_updater::PlanUpdater;
pub use query_watch::{QueryReads, TableWatch};
pub use savepoints::Savepoint;
use savepoints::SavepointMark;
use workspace::Workspace;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// Strictly serializable. It also serves `REPEATABLE READ`.
    #[default]
    Serializable,
    /// Each statement sees the newest version, and no conflict causes 40001.
    ReadCommitted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    pub isolation: Isolation,
    pub is_read_only: bool,
    /// Take the database lock before the first statement, unless `is_read_only`. The transaction
    /// cannot conflict, and all other writers wait for its end.
    pub is_exclusive: bool,
}

/// The part of a transaction that a running statement can reach.
struct TransactionContext {
    session: Rc<SessionState>,
    options: TransactionOptions,
    locks: Rc<LockSet>,
    /// Whether the next statement should run on the newest version.
    should_refresh: Cell<bool>,
    /// Assigned by the first call of `txid_current`.
    id: Cell<Option<i64>>,
    ordered_values: Rc<RefCell<OrderedValues>>,
    /// Whether a run has stopped because its statement must run in a pinned transaction.
    needs_pinning: Cell<bool>,
    /// Whether a validation has had to start again, and now locks the tables that it reads.
    has_repeated_validation: Cell<bool>,
    /// See [`Attempts::may_reader_continue`](attempts::Attempts::may_reader_continue).
    may_reader_continue: Cell<bool>,
    /// See [`Transaction::serialize_at_snapshot`].
    is_serialized_at_snapshot: bool,
    prefix: RefCell<Option<Box<Prefix>>>,
    /// The page locks on the tables of the [`Prefix`], which are not held while it is pending.
    prefix_locks: RefCell<Vec<TableLock>>,
    prefix_state: Cell<PrefixState>,
    /// See [`Transaction::start_recording_reads`].
    query_reads: RefCell<Option<Box<QueryReads>>>,
    plan_updater: PlanUpdater,
}

impl TransactionContext {
    fn create_inputs(&self) -> Inputs {
        let values = self.ordered_values.borrow();
        let (time, lsn) = (values.get_transaction_time(), values.get_snapshot_lsn());
        let position = self.session.database.ordered_commits.borrow_mut().allocate_position();
        Inputs::new(time, lsn, position, &*self.session.context, self.options.is_read_only)
    }

    /// A transaction for which this is false never delays the writers of its own accord.
    fn may_write(&self) -> bool {
        !self.options.is_read_only && self.session.context.is_owner()
    }

    /// Returns whether its statements lock the rows that they find, or read only by key in tables in
    /// which they lock rows. The work of their replay then follows that of their original runs.
    fn locks_its_reads(&self) -> bool {
        let is_only_read = |table: TableLock| table.mode == TableLockMode::AccessShare;
        !self.ordered_values.borrow().has_unlocked_scan
            && !self.locks.tables.borrow().list_uses().any(is_only_read)
    }

    fn is_in_prefix(&self, table_id: Oid) -> bool {
        self.prefix_locks.borrow().iter().any(|lock| lock.table_id == table_id)
    }
}

/// Methods that return a `Result` may block. Dropping the transaction rolls it back, and does not.
pub struct Transaction {
    context: TransactionContext,
    /// `None` until the transaction needs a snapshot.
    workspace: Option<Workspace>,
    history: History,
    history_charge: MemoryCharge,
    savepoints: Vec<SavepointMark>,
    has_run_statement: bool,
    /// The statement time of the running `COPY`, each of whose rows is a statement.
    copy_time: Option<Timestamp>,
    /// Whether a statement has failed, and no savepoint has been restored since.
    is_failed: bool,
    /// Whether a replay may have used a lock of a later statement for an earlier one.
    has_reordered_locks: bool,
    /// The total size of the histories that have been replayed.
    replayed_bytes: usize,
    table_watches: Vec<Weak<TableWatch>>,
}

impl Transaction {
    pub(crate) fn new(session: Rc<SessionState>, options: TransactionOptions) -> Self {
        let context = TransactionContext {
            locks: LockSet::new(&session, options.is_exclusive),
            ordered_values: OrderedValues::new(
                &session.database,
                options.isolation == Isolation::Serializable,
            ),
            session,
            options,
            should_refresh: Cell::new(false),
            id: Cell::new(None),
            needs_pinning: Cell::new(false),
            has_repeated_validation: Cell::new(false),
            may_reader_continue: Cell::new(true),
            is_serialized_at_snapshot: false,
            prefix: RefCell::default(),
            prefix_locks: RefCell::default(),
            prefix_state: Cell::default(),
            query_reads: RefCell::default(),
            plan_updater: PlanUpdater::default(),
        };
        Self {
            history_charge: MemoryCharge::new(&context.session.database.memory),
            context,
            workspace: None,
            history: History::default(),
            savepoints: Vec::new(),
            has_run_statement: false,
            copy_time: None,
            is_failed: false,
            has_reordered_locks: false,
            replayed_bytes: 0,
            table_watches: Vec::new(),
        }
    }

    /// Returns the context for input that the session parses, in which `'now'` is a call of `now()`.
    pub fn create_time_context(&self, time_zone: TimeZone) -> impl TimeContext + use<> {
        InputContext { time_zone, values: self.context.ordered_values.clone() }
    }

    pub fn get_begin_time(&self) -> Timestamp {
        self.context.ordered_values.borrow().begin_time
    }

    /// Makes an unused transaction continue a block that began at `time`, perhaps by another clock.
    pub fn set_begin_time(&mut self, time: Timestamp) {
        let begin_time = &mut self.context.ordered_values.borrow_mut().begin_time;
        begin_time.0 = begin_time.0.min(time.0);
    }

    pub fn get_options(&self) -> TransactionOptions {
        self.context.options
    }

    /// Implements `SET TRANSACTION`.
    pub fn set_options(&mut self, options: TransactionOptions) -> SqlResult<()> {
        let current = self.context.options;
        let has_begun = self.has_run_statement || !self.savepoints.is_empty();
        if has_begun && options.isolation != current.isolation {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            ));
        }
        if has_begun && current.is_read_only && !options.is_read_only {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "transaction read-write mode must be set before any query"
            ));
        }
        self.context.options = options;
        self.context.ordered_values.borrow_mut().is_serializable =
            options.isolation == Isolation::Serializable;
        Ok(())
    }

    /// Makes an unused transaction [exclusive](TransactionOptions::is_exclusive), unless the other
    /// writers could then queue behind a third one for more than `timeout`. Returns whether it is.
    pub fn try_exclude_writers(&mut self, timeout: Duration) -> SqlResult<bool> {
        Ok(self.context.may_write() && self.context.locks.try_lock_database_exclusively(timeout)?)
    }

    /// Declares that the transaction's only statement is `CREATE TABLE AS`. No other transaction can
    /// use the new table before the commit, so the tables that it reads may change meanwhile.
    pub fn serialize_at_snapshot(&mut self) {
        self.context.is_serialized_at_snapshot = true;
    }

    /// Follows a change of a timeout, which a retry would ignore while it waits for its saved row locks.
    pub fn mark_limited_waits(&self) {
        self.context.locks.has_limited_waits.set(true);
    }

    /// Returns whether [`commit`](Self::commit) would append a record.
    pub fn has_writes(&self) -> bool {
        self.workspace.as_ref().is_some_and(|workspace| workspace.has_changes)
    }

    /// Returns the catalog against which to compile the next statement.
    pub fn get_catalog(&mut self) -> SqlResult<Rc<Catalog>> {
        match &self.workspace {
            Some(workspace) if workspace.has_newest_schema(&self.context.session) => {
                Ok(workspace.connection.catalog.clone())
            }
            _ => self.update_workspace().map(|workspace| workspace.connection.catalog.clone()),
        }
    }

    fn check_not_failed(&self) -> SqlResult<()> {
        if self.is_failed {
            return Err(sql_error!(
                IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            ));
        }
        Ok(())
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some(workspace) = self.workspace.take() {
            let database = &self.context.session.database;
            database.release_connection(workspace.connection);
            database.tenant.charge_running_time();
        }
    }
}

fn check_writable(is_read_only: bool, command: &str) -> SqlResult<()> {
    if is_read_only {
        return Err(sql_error!(
            READ_ONLY_SQL_TRANSACTION,
            "cannot execute {command} in a read-only transaction"
        ));
    }
    Ok(())
}

pub(crate) fn create_serialization_error() -> SqlError {
    sql_error!(SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .with_detail("Another transaction has changed a result that this transaction has returned.")
        .with_hint("The transaction might succeed if retried.")
}

/// Returns whether `error` is caused by timing or by a resource, not by the content of the database.
fn is_transient(error: &SqlError) -> bool {
    error.state == SqlState::LOCK_NOT_AVAILABLE
        || ["08", "40", "53", "54", "57", "58"]
            .iter()
            .any(|class| error.state.as_str().starts_with(class))
}
