//! One tenant's database during one ownership epoch.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_protocol::session::RequestPoint;
use celldb_protocol::{DatabaseId, Lsn};
use celldb_quota::Account;
use celldb_sql::catalog::Sequence;
use celldb_sql_types::{SqlError, SqlResult, SqlState};
use tokio::sync::OnceCell;

use crate::connection::{Connection, SchemaFingerprint};
use crate::engine::EngineState;
use crate::follower::PublishingLog;
use crate::header::{Header, Position, SequenceMove};
use crate::interrupt::Interrupt;
use crate::locks::LockTable;
use crate::memory::{MemoryBudget, open_memory_account};
use crate::migration::MigrationBarrier;
use crate::ordered_commits::OrderedCommits;
use crate::pages::PageStore;
use crate::recent_commits::RecentCommits;
use crate::row_watch::RowWatch;
use crate::scheduler::Tenant;
use crate::session_table::SessionTable;
use crate::{DatabaseLog, LogError, Receipt, ReceiptStatus, Session, SessionContext, receipts};

/// A cloneable handle. An idle database holds no connection, and its pages are evictable.
#[derive(Clone)]
pub struct Database(pub(crate) Rc<DatabaseState>);

pub(crate) struct DatabaseState {
    id: DatabaseId,
    pub engine: Rc<EngineState>,
    pub log: Rc<dyn DatabaseLog>,
    pub store: Rc<PageStore>,
    pub store_log: Rc<PublishingLog>,
    pub tenant: Rc<Tenant>,
    pub memory: Rc<MemoryBudget>,
    transactions: Account,
    pub sessions: SessionTable,
    pub locks: LockTable,
    pub recent_commits: RefCell<RecentCommits>,
    pub ordered_commits: RefCell<OrderedCommits>,
    pub row_watch: RefCell<Weak<RowWatch>>,
    pub header: RefCell<Header>,
    /// The last record of this database, be it a transaction or a sequence reservation.
    pub last_lsn: Cell<Lsn>,
    /// The last record that has changed `header`.
    pub header_lsn: Cell<Lsn>,
    pub migration: MigrationBarrier,
    loaded: OnceCell<()>,
}

impl Database {
    pub(crate) fn new(engine: Rc<EngineState>, id: DatabaseId, log: Rc<dyn DatabaseLog>) -> Self {
        let max_memory_bytes = engine.options.max_database_memory_bytes;
        let memory = open_memory_account(&engine.memory, max_memory_bytes);
        let store_log = PublishingLog::new(log.clone());
        let store = PageStore::new(id, store_log.clone(), engine.page_cache.clone());
        store.spill_space.get_or_init(|| engine.spill_space.clone());
        Self(Rc::new(DatabaseState {
            id,
            store,
            store_log,
            tenant: Rc::new(Tenant::new(engine.scheduler.clone(), id, memory.clone())),
            memory: MemoryBudget::new(max_memory_bytes, &memory),
            transactions: engine.pool.transaction_quota.open_account(),
            engine,
            log,
            sessions: SessionTable::default(),
            locks: LockTable::default(),
            recent_commits: RefCell::default(),
            ordered_commits: RefCell::default(),
            row_watch: RefCell::default(),
            header: RefCell::default(),
            last_lsn: Cell::default(),
            header_lsn: Cell::default(),
            migration: MigrationBarrier::default(),
            loaded: OnceCell::new(),
        }))
    }

    pub fn get_id(&self) -> DatabaseId {
        self.0.id
    }

    pub fn get_log(&self) -> &Rc<dyn DatabaseLog> {
        &self.0.log
    }

    /// Returns the LSN of the last record that this handle has appended, or zero.
    pub fn get_last_lsn(&self) -> Lsn {
        self.0.last_lsn.get()
    }

    /// Fetches the first pages. The first transaction does this if nothing else has.
    pub async fn load(&self) -> SqlResult<()> {
        self.0.load().await
    }

    /// Ends the epoch: running, waiting and later statements fail with 40001.
    pub fn close(&self) {
        self.0.tenant.cancellation.trigger(LogError::Fenced.into());
    }

    pub fn is_closed(&self) -> bool {
        self.0.tenant.cancellation.check().is_err()
    }

    /// Returns whether so many statements wait for the thread that no transaction should begin.
    pub fn is_run_queue_full(&self) -> bool {
        self.0.tenant.is_run_queue_full()
    }

    /// Returns whether the open transactions fill the database's share of the page cache, and wait
    /// for more pages, so that no other should begin.
    pub fn is_cache_overcommitted(&self) -> bool {
        self.0.store.is_overcommitted()
    }

    /// Returns how long statements have run since the last call.
    pub fn take_running_time(&self) -> Duration {
        self.0.tenant.running_time.take()
    }

    pub fn open_session(&self, context: Rc<dyn SessionContext>) -> Session {
        Session::new(self.0.clone(), context)
    }

    /// Blocks to look up whether request `sequence` of `session` has committed. `sent_after` is an
    /// LSN that was committed before the request was first sent, plus [`Receipt::lsn_offset`].
    ///
    /// The caller must first make sure that the request can no longer commit, and must wait for
    /// [`get_last_lsn`](Self::get_last_lsn) to reach a quorum before it reports the answer.
    pub fn find_receipt(
        &self,
        session: u128,
        sequence: u64,
        sent_after: Lsn,
    ) -> SqlResult<ReceiptStatus> {
        // A refusal would turn a known outcome into an unknown one, so no connection limit applies.
        let interrupt = Rc::new(Interrupt::new(self.0.tenant.clone()));
        self.0.wait_for_connection(&interrupt)?;
        let connection = self.0.take_connection(interrupt)?;
        let status = match connection.schema == Some(SchemaFingerprint::default()) {
            true => Ok(ReceiptStatus::NotCommitted),
            false => connection
                .use_sqlite(|sqlite| receipts::find_receipt(sqlite, session, sequence, sent_after)),
        };
        self.0.release_connection(connection);
        status
    }

    /// Returns the last position at which an attempt of the request of `point` may have called
    /// `setval`. Call it after [`find_receipt`](Self::find_receipt), whose conditions apply.
    pub fn find_setval_position(&self, point: RequestPoint, sent_after: Lsn) -> Option<u64> {
        let next_lsn = self.0.log.get_next_lsn();
        self.0.header.borrow().setval_marks.find_position(point, sent_after, next_lsn)
    }
}

impl DatabaseState {
    pub async fn load(self: &Rc<Self>) -> SqlResult<()> {
        let load_header = || async {
            // The epoch has ended, or the database has moved to another cell.
            let close_if_fenced = |error: &SqlError| {
                if error.state == SqlState::SERIALIZATION_FAILURE {
                    self.tenant.cancellation.trigger(error.clone());
                }
            };
            // The header is empty if the first transaction has staged pages and has not committed.
            let header = self.store.load().await.inspect_err(close_if_fenced)?;
            if let Some(bytes) = header.filter(|bytes| !bytes.is_empty()) {
                self.header.replace(Header::decode(&bytes)?);
                let roots = self.engine.pool.find_root_pages(self.header.borrow().schema);
                self.store.adapt_initial_fetch(roots.as_deref());
                self.start_session_restoration();
            }
            self.store.resume_reclamation(&self.tenant);
            Ok(())
        };
        self.loaded.get_or_try_init(load_header).await.copied()
    }

    /// Returns a connection that shows the newest version.
    pub fn acquire_connection(
        self: &Rc<Self>,
        interrupt: Rc<Interrupt>,
    ) -> SqlResult<Box<Connection>> {
        self.wait_for_connection(&interrupt)?;
        let transaction_slot = self.transactions.charge(1)?;
        let mut connection = self.take_connection(interrupt)?;
        if let Err(error) = connection.add_charges(transaction_slot, &self.memory) {
            self.release_connection(connection);
            return Err(error);
        }
        Ok(connection)
    }

    fn wait_for_connection(self: &Rc<Self>, interrupt: &Interrupt) -> SqlResult<()> {
        if !self.loaded.initialized() {
            interrupt.wait_for_pages(self.load())??;
        }
        self.migration.wait_until_open(interrupt)?;
        interrupt.wait_for_share()?;
        let (pool, get_schema) = (&self.engine.pool, || self.header.borrow().schema);
        if !pool.has_idle_connection(get_schema()) {
            let _waiter_token = self.tenant.register_waiter();
            interrupt.wait(pool.wait_for_connection(get_schema()))?;
        }
        Ok(())
    }

    fn take_connection(&self, interrupt: Rc<Interrupt>) -> SqlResult<Box<Connection>> {
        let schema = self.header.borrow().schema;
        self.engine
            .pool
            .acquire_connection(self.store.open_snapshot(), schema, interrupt)
            .inspect(|connection| connection.get_view().charge_pages_to(&self.memory))
    }

    /// Rolls back and pools `connection`. It never blocks.
    pub fn release_connection(&self, mut connection: Box<Connection>) {
        connection.release_charges();
        self.engine.pool.release_connection(connection);
        if self.store.get_oldest_snapshot_lsn().is_none() {
            self.recent_commits.borrow_mut().forget_commits(self.store.get_head().lsn);
        }
    }

    /// Appends the writes of `connection`, and leaves it without a snapshot. Returns `None` if that
    /// snapshot is no longer the head, or if `confirm` returns `false`. Nothing yields after `confirm`,
    /// whose argument is the result of [`PageStore::is_freeing`].
    pub fn try_commit(
        &self,
        connection: &Connection,
        receipt: Option<&Receipt>,
        interrupt: &Interrupt,
        confirm: impl FnOnce(bool) -> SqlResult<bool>,
    ) -> SqlResult<Option<Lsn>> {
        connection.begin_writing()?;
        let mut new_schema = None;
        // The first transaction of every database runs DDL.
        if connection.schema.is_none() {
            connection.use_sqlite(receipts::create_table)?;
            new_schema = Some(connection.compute_fingerprint()?);
        }
        if let Some(receipt) = receipt {
            connection.use_sqlite(|sqlite| {
                receipts::write_receipt(sqlite, receipt, self.log.get_next_lsn())
            })?;
        }
        let (overlay, snapshot) = connection.finish_writing()?;
        if !snapshot.is_head() {
            return Ok(None);
        }
        let overlay = snapshot.encode_overlay(overlay, interrupt)?;
        let replaced = snapshot.fetch_replaced_pages(&overlay, interrupt)?;

        // Nothing below yields.
        interrupt.check_cancellation()?;
        if !snapshot.is_head() || !confirm(self.store.is_freeing(&overlay))? {
            return Ok(None);
        }
        drop(snapshot);
        let header =
            new_schema.map(|schema| self.header.borrow().with_schema(schema, &connection.catalog));
        let encoded_header = header.as_ref().map(Header::encode);
        let lsn = self.store.commit_overlay(overlay, replaced, encoded_header.as_deref())?;
        if let Some(header) = header {
            self.header.replace(header);
            self.header_lsn.set(lsn);
        }
        self.last_lsn.set(lsn);
        self.engine.commit_count.update(|count| count + 1);
        self.store.start_due_reclamation(&self.tenant);
        Ok(Some(lsn))
    }

    pub fn get_sequence_position(&self, sequence: &Sequence) -> SqlResult<Position> {
        self.header.borrow().get_sequence_position(sequence)
    }

    pub fn undo_sequence_move(&self, sequence_move: &SequenceMove) -> SqlResult<()> {
        self.header
            .borrow_mut()
            .undo_sequence_move(sequence_move, |header| self.append_header(header))
    }

    pub fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<SequenceMove> {
        self.header.borrow_mut().advance_sequence(sequence, |header| self.append_header(header))
    }

    pub fn allocate_transaction_id(&self) -> SqlResult<i64> {
        self.header.borrow_mut().allocate_transaction_id(|header| self.append_header(header))
    }

    /// `caller` is logged with the position, so that its retry does not repeat the call.
    pub fn set_sequence_position(
        &self,
        sequence: &Sequence,
        position: Position,
        caller: Option<RequestPoint>,
    ) -> SqlResult<()> {
        let mut header = self.header.borrow_mut();
        if let Some(point) = caller {
            header.setval_marks.add_mark(point, self.log.get_next_lsn());
        }
        header.set_sequence_position(sequence, position, |header| self.append_header(header))
    }

    fn append_header(&self, header: &[u8]) -> SqlResult<()> {
        self.tenant.cancellation.check()?;
        let lsn = self.store.commit_header(header)?;
        self.last_lsn.set(lsn);
        self.header_lsn.set(lsn);
        Ok(())
    }
}
