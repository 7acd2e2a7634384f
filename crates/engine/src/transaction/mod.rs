//! A transaction of a session: its statements, its savepoints and its commit.
//!
//! `celldb-transaction` isolates the rows, and [`crate::storage`] stores them. This module connects both
//! to the executor, and adds what is outside the rows: times, sequences, advisory locks and output.

mod activity_host;
mod clock;
mod commit;
mod effects;
mod exclusion;
mod feed_host;
mod host;
mod id_tracker;
mod lock_host;
mod lookups;
mod output;
mod plan_updater;
mod portal;
mod reservations;
mod role_passwords;
mod savepoints;
mod scram;
mod stall_limit;
mod statement;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::SessionHost;
use celldb_sql_binder::system_catalog::{CatalogQuery, RecordedQuery};
use celldb_sql_catalog::{Catalog, SearchPath};
use celldb_sql_types::{SqlResult, Timestamp, Type, sql_error};
pub use celldb_transaction::Isolation;
use celldb_transaction::RowStore;

pub use self::clock::{read_clock, set_clock_correction};
use crate::preemption::run_in_host;
use crate::session::SessionState;
use crate::storage::DatabaseStorage;
use clock::Times;
use effects::Effects;
pub(crate) use id_tracker::IdTracker;
use lock_host::LockHost;
pub(crate) use lookups::Lookups;
use plan_updater::PlanUpdater;
pub use portal::Portal;
pub(crate) use reservations::Contention;
use reservations::ReservationState;
pub use savepoints::Savepoint;
use savepoints::SavepointMark;
use stall_limit::StallLimit;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    pub isolation: Isolation,
    pub is_read_only: bool,
    /// Take the database lock before the first statement, unless `is_read_only`. The transaction
    /// cannot conflict, and all other writers wait for its end.
    pub is_exclusive: bool,
}

/// The part of a transaction that a running statement can reach.
pub(crate) struct TransactionContext {
    session: Rc<SessionState>,
    storage: Rc<DatabaseStorage>,
    rows: celldb_transaction::Transaction,
    options: Cell<TransactionOptions>,
    /// Whether it holds the database lock of [`TransactionOptions::is_exclusive`].
    excludes_writers: Cell<bool>,
    times: Times,
    /// Assigned by the first call of `txid_current`.
    id: Cell<Option<i64>>,
    /// Those of the running attempt of a statement.
    effects: RefCell<Effects>,
    /// Whether the running statement has functions, which may look up what another session has defined.
    may_run_functions: Cell<bool>,
    lookups: RefCell<Lookups>,
    plan_updater: PlanUpdater,
    reservations: ReservationState,
    stall_limit: StallLimit,
    feed: crate::feed::FeedResources,
}

impl TransactionContext {
    fn new(
        session: Rc<SessionState>,
        options: TransactionOptions,
        begin_time: Timestamp,
    ) -> Rc<Self> {
        let SessionState { database, interrupt, seen_lsns, .. } = &*session;
        let storage =
            Rc::new(DatabaseStorage::new(database.clone(), interrupt.clone(), seen_lsns.clone()));
        let TransactionOptions { isolation, is_read_only, .. } = options;
        let context = Rc::new(Self {
            rows: celldb_transaction::Transaction::new(
                database.transactions.clone(),
                storage.clone(),
                Rc::new(LockHost::new(session.clone())),
                celldb_transaction::TransactionOptions { isolation, is_read_only },
            ),
            session,
            storage,
            options: Cell::new(options),
            excludes_writers: Cell::new(false),
            times: Times::new(begin_time),
            id: Cell::new(None),
            effects: RefCell::default(),
            may_run_functions: Cell::new(false),
            lookups: RefCell::default(),
            plan_updater: PlanUpdater::default(),
            reservations: ReservationState::default(),
            stall_limit: StallLimit::default(),
            feed: Default::default(),
        });
        context.session.transaction.replace(Rc::downgrade(&context));
        context
    }

    /// Must precede the first snapshot and the first lock.
    fn prepare_access(&self) -> SqlResult<()> {
        self.storage.admit_transaction()?;
        self.stall_limit.check_pages_held()?;
        self.exclude_writers_if_requested()
    }

    fn read_catalog(&self) -> SqlResult<Arc<Catalog>> {
        run_in_host(|| self.storage.load_catalog(&*self.rows.get_catalog_snapshot()?))
    }
}

impl Drop for TransactionContext {
    fn drop(&mut self) {
        // The allocation is freed now, while it is in the CPU cache.
        if std::ptr::eq(self.session.transaction.borrow().as_ptr(), self) {
            self.session.transaction.take();
        }
        self.set_id(None);
        self.session.release_retry_locks();
        self.finish_reservations();
        self.session.executor_state.reset_transaction_state();
        self.session.database.tenant.charge_running_time();
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        let usage = &self.context.session.database.usage;
        usage.rollback_count.update(|count| count + u64::from(self.has_run_statement));
    }
}

/// Methods that return a `Result` may block. Dropping the transaction rolls it back, and does not.
pub struct Transaction {
    savepoints: Vec<SavepointMark>,
    context: Rc<TransactionContext>,
    has_run_statement: bool,
    /// Whether the last statement has inserted a row of a `COPY`, all of which share a statement time.
    is_in_copy: bool,
    /// Whether a statement has failed, and no savepoint has been restored since.
    is_failed: bool,
}

impl Transaction {
    pub(crate) fn new(session: Rc<SessionState>, options: TransactionOptions) -> Self {
        Self {
            savepoints: Vec::new(),
            context: TransactionContext::new(session, options, read_clock()),
            has_run_statement: false,
            is_in_copy: false,
            is_failed: false,
        }
    }

    pub fn get_options(&self) -> TransactionOptions {
        self.context.options.get()
    }

    /// Implements `SET TRANSACTION`.
    pub fn set_options(&mut self, options: TransactionOptions) -> SqlResult<()> {
        let current = self.get_options();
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
        let options = TransactionOptions { is_exclusive: current.is_exclusive, ..options };
        self.context.options.set(options);
        if !has_begun && options != current {
            self.reset_context();
        }
        Ok(())
    }

    /// Discards the writes, the locks and the snapshot.
    fn reset_context(&mut self) {
        let session = self.context.session.clone();
        self.context = TransactionContext::new(session, self.get_options(), self.get_begin_time());
    }

    /// Declares that the only statement is `CREATE TABLE AS`, which then stops no writer.
    pub fn declare_table_copy(&mut self) {
        self.context.rows.declare_table_copy();
    }

    /// Returns whether [`commit`](Self::commit) would append a record.
    pub fn has_writes(&self) -> bool {
        self.context.rows.has_writes()
    }

    /// Returns the catalog against which to compile the next statement.
    pub fn get_catalog(&mut self) -> SqlResult<Arc<Catalog>> {
        let context = &*self.context;
        context.prepare_access()?;
        let catalog = context.read_catalog()?;
        let newest_schema = context.session.database.find_newest_schema();
        match newest_schema.is_some_and(|schema| Arc::ptr_eq(&schema.catalog, &catalog)) {
            true => Ok(catalog),
            // The start of a statement moves to a newer catalog, if that is possible.
            false => context.run_statement(|| context.read_catalog()),
        }
    }

    /// Like [`get_catalog`](Self::get_catalog), for a statement that looks names up through `path`.
    pub fn get_scoped_catalog(&mut self, path: &SearchPath) -> SqlResult<Arc<Catalog>> {
        self.context.record_search_path(path);
        Ok(self.get_catalog()?.with_search_path(path))
    }

    /// Follows an error in compiling a statement against `catalog`. Returns whether the transaction has
    /// moved to another catalog, with which the caller must compile it again.
    pub fn handle_failed_binding(&mut self, catalog: &Catalog) -> SqlResult<bool> {
        let context = &*self.context;
        let is_replaced = |other: &Catalog| other.get_hash() != catalog.get_hash();
        let newest_schema = context.session.database.find_newest_schema();
        if newest_schema.is_none_or(|schema| is_replaced(&schema.catalog)) {
            context.rows.allow_snapshot_advance();
            if is_replaced(&*context.run_statement(|| context.read_catalog())?) {
                return Ok(true);
            }
        }
        self.record_failed_binding();
        Ok(false)
    }

    /// Records that a parameter of `data_type`, such as `regclass`, has looked `name` up in `catalog`.
    pub fn record_name_lookup(&self, name: &str, data_type: Type, catalog: &Catalog) {
        // Recording fixes the snapshot, which a read-only transaction could not advance after a lock.
        if !self.context.rows.records_reads() {
            return;
        }
        self.context.rows.record_catalog_read(&|| {
            let query = CatalogQuery::ObjectId(name.to_owned(), data_type);
            Rc::new(RecordedQuery::from_catalog(query, catalog))
        });
    }

    /// See [`RowStore::record_failed_binding`].
    pub fn record_failed_binding(&self) {
        self.context.rows.record_failed_binding();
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

fn check_writable(is_read_only: bool, command: &str) -> SqlResult<()> {
    if is_read_only {
        return Err(sql_error!(
            READ_ONLY_SQL_TRANSACTION,
            "cannot execute {command} in a read-only transaction"
        ));
    }
    Ok(())
}
