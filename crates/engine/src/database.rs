//! One tenant's database during one ownership epoch.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::session::RequestPoint;
use celldb_protocol::{DatabaseId, Lsn};
use celldb_quota::Account;
use celldb_sql_catalog::Sequence;
use celldb_sql_types::{SharedCell, SqlError, SqlResult, SqlState, Timestamp};
use celldb_transaction::TransactionManager;
use tokio::sync::OnceCell;

use crate::engine::EngineState;
use crate::header::{Header, Position, SequenceMove};
use crate::interrupt::Interrupt;
use crate::memory::{MemoryBudget, open_memory_account};
use crate::migration::MigrationBarrier;
use crate::pages::{EncodedHeader, PageStore};
use crate::scheduler::Tenant;
use crate::session_table::SessionTable;
use crate::storage::{DatabaseStorage, Schema};
use crate::{DatabaseLog, LogError, ReceiptStatus, Session, SessionContext, read_clock};

/// A cloneable handle. The pages of an idle database are evictable.
#[derive(Clone)]
pub struct Database(pub(crate) Rc<DatabaseState>);

pub(crate) struct DatabaseState {
    id: DatabaseId,
    pub engine: Rc<EngineState>,
    pub log: Rc<dyn DatabaseLog>,
    pub store: Rc<PageStore>,
    pub tenant: Rc<Tenant>,
    pub memory: Rc<MemoryBudget>,
    pub transaction_slots: Account,
    pub sessions: SessionTable,
    pub setval_observers: crate::setval_observers::SetvalObservers,
    pub transactions: Rc<TransactionManager>,
    pub contention: crate::transaction::Contention,
    /// Usually that of `header`.
    pub schema: SharedCell<Option<Rc<Schema>>>,
    pub header: SharedCell<Header>,
    /// The last record of this database, be it a transaction or a sequence reservation.
    pub last_lsn: Cell<Lsn>,
    /// The last record that has changed `header`.
    pub header_lsn: Cell<Lsn>,
    /// The highest time that a committed transaction has obtained. It starts as the time of opening,
    /// which follows those of all earlier owners.
    pub last_commit_time: Cell<Timestamp>,
    pub migration: MigrationBarrier,
    pub is_freeing_tables: Cell<bool>,
    pub feed: crate::feed::FeedState,
    pub transaction_ids: SharedCell<crate::transaction::IdTracker>,
    pub usage: crate::usage::Usage,
    loaded: OnceCell<()>,
}

impl Database {
    pub(crate) fn new(engine: Rc<EngineState>, id: DatabaseId, log: Rc<dyn DatabaseLog>) -> Self {
        let max_memory_bytes = engine.options.max_database_memory_bytes;
        let memory = open_memory_account(&engine.memory, id, max_memory_bytes);
        let store = PageStore::new(id, log.clone(), engine.page_cache.clone());
        store.spill_space.get_or_init(|| (engine.spill_space.clone(), memory.clone()));
        Self(Rc::new(DatabaseState {
            id,
            store,
            tenant: Rc::new(Tenant::new(engine.scheduler.clone(), id, memory.clone())),
            memory: MemoryBudget::new(max_memory_bytes, &memory),
            transaction_slots: engine.transaction_slots.open_account(),
            transactions: Rc::new(TransactionManager::new(
                engine.options.compute_transaction_limits(),
            )),
            engine,
            log,
            sessions: SessionTable::default(),
            setval_observers: Default::default(),
            contention: Default::default(),
            schema: SharedCell::default(),
            header: SharedCell::default(),
            last_lsn: Cell::default(),
            header_lsn: Cell::default(),
            last_commit_time: Cell::new(read_clock()),
            migration: MigrationBarrier::default(),
            is_freeing_tables: Cell::new(false),
            feed: Default::default(),
            transaction_ids: SharedCell::default(),
            usage: Default::default(),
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
    /// LSN that was committed before the request was first sent, plus [`Receipt::lsn_offset`](crate::Receipt::lsn_offset).
    ///
    /// The caller must first make sure that the request can no longer commit, and must wait for
    /// [`get_last_lsn`](Self::get_last_lsn) to reach a quorum before it reports the answer.
    pub fn find_receipt(
        &self,
        session: u128,
        sequence: u64,
        sent_after: Lsn,
    ) -> SqlResult<ReceiptStatus> {
        let interrupt = Rc::new(Interrupt::new(self.0.tenant.clone()));
        DatabaseStorage::new(self.0.clone(), interrupt, Rc::default())
            .find_receipt(session, sequence, sent_after)
    }

    /// Logs that the session with the random `key` must not resume. The database must be loaded.
    /// If the append fails, the database is closed, so that no statement reports the termination.
    pub fn record_termination(&self, key: u128) {
        let mut header = self.0.header.borrow_mut();
        header.terminated_sessions.add_session(key);
        // A full log accepts a header, so an error means that this handle can append nothing more.
        let result = crate::run_in_host(|| self.0.append_header(&header.encode()));
        drop(header);
        if result.is_err() {
            self.close();
        }
    }

    /// Blocks to look up whether [`record_termination`](Self::record_termination) has had `key`.
    pub fn is_session_terminated(&self, key: u128) -> SqlResult<bool> {
        Interrupt::new(self.0.tenant.clone()).wait_for_pages(self.0.load())??;
        Ok(self.has_termination(key))
    }

    /// Returns the indexes, among all terminations, of those that the database remembers, or `None`
    /// if it is not loaded.
    pub fn get_known_terminations(&self) -> Option<Range<u64>> {
        self.0.loaded.get().map(|_| self.0.header.borrow().terminated_sessions.get_known_range())
    }

    /// Like [`is_session_terminated`](Self::is_session_terminated), for a loaded database.
    pub fn has_termination(&self, key: u128) -> bool {
        self.0.header.borrow().terminated_sessions.contains(key)
    }

    /// Returns the last position at which an attempt of the request of `point` may have called
    /// `setval`. Call it after [`find_receipt`](Self::find_receipt), whose conditions apply.
    pub fn find_setval_position(&self, point: RequestPoint, sent_after: Lsn) -> Option<u64> {
        let next_lsn = self.0.log.get_next_lsn();
        self.0.header.borrow().setval_marks.find_position(point, sent_after, next_lsn)
    }
}

impl DatabaseState {
    pub fn get_id(&self) -> DatabaseId {
        self.id
    }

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
                let mut header = Header::decode(&bytes)?;
                let extensions = self.store.fetch_extension_pages(&header.extension_pages).await;
                header.load_extensions(&extensions.inspect_err(close_if_fenced)?)?;
                self.header.replace(header);
                self.store.adapt_initial_fetch(
                    self.find_newest_schema().map(|schema| schema.directory.roots.get_last_root()),
                );
                self.start_session_restoration();
            }
            self.store.resume_reclamation(&self.tenant);
            Ok(())
        };
        self.loaded.get_or_try_init(load_header).await.copied()
    }

    /// Blocks until a transaction may begin.
    pub fn wait_until_usable(self: &Rc<Self>, interrupt: &Interrupt) -> SqlResult<()> {
        if !self.loaded.initialized() {
            interrupt.wait_for_pages(self.load())??;
        }
        self.migration.wait_until_open(interrupt)?;
        interrupt.wait_for_share()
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

    fn append_header(&self, header: &EncodedHeader) -> SqlResult<()> {
        self.tenant.cancellation.check()?;
        let lsn = self.store.commit_header(header)?;
        self.last_lsn.set(lsn);
        self.header_lsn.set(lsn);
        Ok(())
    }
}
