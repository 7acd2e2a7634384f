//! SQLite connections, pooled by schema.
//!
//! What makes a connection expensive, its parsed schema and its prepared statements, depends only on
//! the schema. One connection therefore serves all databases that have the same fingerprint, and a
//! database that has just been opened finds its statements prepared.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use celldb_quota::{Pool, Refusal};
use celldb_sql::catalog::CatalogCache;
use celldb_sql_types::{SqlResult, SqlState};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use crate::EngineOptions;
use crate::connection::{Connection, SchemaFingerprint};
use crate::interrupt::Interrupt;
use crate::pages::{RootPages, Snapshot};
use crate::preemption::run_preemptible;
use crate::vfs::{View, measure_schema_bytes};

const TRANSACTION_REFUSAL: Refusal = Refusal {
    state: SqlState::TOO_MANY_CONNECTIONS,
    message: "the database has too many open transactions",
    unit: "transactions",
};

pub(crate) struct ConnectionPool {
    pub transaction_quota: Pool,
    options: Rc<EngineOptions>,
    catalogs: CatalogCache,
    root_pages: RefCell<FxHashMap<SchemaFingerprint, Weak<RootPages>>>,
    /// Least recently used first.
    idle: RefCell<VecDeque<Box<Connection>>>,
    active_count: Cell<usize>,
    /// The transactions that have found no idle connection.
    wait_queues: RefCell<FxHashMap<SchemaFingerprint, Weak<Mutex<()>>>>,
}

impl ConnectionPool {
    pub fn new(options: Rc<EngineOptions>) -> Self {
        Self {
            transaction_quota: Pool::new(options.max_active_connections, TRANSACTION_REFUSAL),
            options,
            catalogs: CatalogCache::default(),
            root_pages: RefCell::default(),
            idle: RefCell::default(),
            active_count: Cell::new(0),
            wait_queues: RefCell::default(),
        }
    }

    pub fn get_active_count(&self) -> usize {
        self.active_count.get()
    }

    pub fn get_idle_count(&self) -> usize {
        self.idle.borrow().len()
    }

    pub fn has_idle_connection(&self, schema: SchemaFingerprint) -> bool {
        self.find_idle_connection(schema).is_some()
    }

    /// Waits until a connection for `schema` is idle or may be opened, which one may per turn of the
    /// event loop. In a takeover, thousands of transactions start at once and wait for pages. They
    /// now reuse each other's connections, and more are opened only as fast as the thread has time.
    pub async fn wait_for_connection(&self, schema: SchemaFingerprint) {
        let queue = self.get_wait_queue(schema);
        let _turn = queue.lock().await;
        if !self.has_idle_connection(schema) {
            tokio::task::yield_now().await;
        }
    }

    fn get_wait_queue(&self, schema: SchemaFingerprint) -> Rc<Mutex<()>> {
        let mut queues = self.wait_queues.borrow_mut();
        queues.get(&schema).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Rc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(schema, Rc::downgrade(&queue));
            queue
        })
    }

    /// Returns a connection that shows `snapshot`, whose fingerprint is `schema`.
    pub fn acquire_connection(
        &self,
        snapshot: Rc<Snapshot>,
        schema: SchemaFingerprint,
        interrupt: Rc<Interrupt>,
    ) -> SqlResult<Box<Connection>> {
        self.active_count.update(|count| count + 1);
        let index = self.find_idle_connection(schema);
        let connection = match index.and_then(|index| self.idle.borrow_mut().remove(index)) {
            Some(connection) => {
                connection.get_view().attach(snapshot, interrupt);
                Ok(connection)
            }
            None => self.open_connection(snapshot, schema, interrupt),
        };
        connection
            .and_then(|mut connection| {
                if connection.root_pages.is_none() {
                    connection.root_pages = Some(self.load_root_pages(&connection, schema)?);
                }
                Ok(connection)
            })
            .inspect_err(|_| self.active_count.update(|count| count - 1))
    }

    fn open_connection(
        &self,
        snapshot: Rc<Snapshot>,
        schema: SchemaFingerprint,
        interrupt: Rc<Interrupt>,
    ) -> SqlResult<Box<Connection>> {
        let view = Rc::new(View::new(self.options.clone()));
        view.attach(snapshot, interrupt);
        let mut connection = Box::new(Connection::open(view)?);
        self.load_catalog(&mut connection)?;
        connection.schema = Some(schema);
        Ok(connection)
    }

    /// Returns `None` if no connection has `schema`.
    pub fn find_root_pages(&self, schema: SchemaFingerprint) -> Option<Rc<RootPages>> {
        self.root_pages.borrow().get(&schema)?.upgrade()
    }

    fn load_root_pages(
        &self,
        connection: &Connection,
        schema: SchemaFingerprint,
    ) -> SqlResult<Rc<RootPages>> {
        if let Some(roots) = self.find_root_pages(schema) {
            return Ok(roots);
        }
        let loaded_roots = connection.use_sqlite(RootPages::load)?;
        // Another connection may have added the entry while this one waited for a page.
        let roots = self.find_root_pages(schema).unwrap_or_else(|| Rc::new(loaded_roots));
        let mut entries = self.root_pages.borrow_mut();
        entries.retain(|_, roots| roots.strong_count() > 0);
        entries.insert(schema, Rc::downgrade(&roots));
        Ok(roots)
    }

    fn find_idle_connection(&self, schema: SchemaFingerprint) -> Option<usize> {
        self.idle.borrow().iter().rposition(|connection| connection.schema == Some(schema))
    }

    pub fn load_catalog(&self, connection: &mut Connection) -> SqlResult<()> {
        // Decoding a function parses its body, which may be long.
        let load = || self.catalogs.load(connection.sql.get_sqlite());
        let result = run_preemptible(&connection.get_view().get_interrupt()?, load);
        connection.catalog = connection.check_result(result)?;
        connection.root_pages = None;
        connection.schema_bytes = measure_schema_bytes(connection.sql.get_sqlite());
        Ok(())
    }

    /// Rolls back and pools `connection`. It never blocks.
    pub fn release_connection(&self, connection: Box<Connection>) {
        self.active_count.update(|count| count - 1);
        connection.get_view().release_pins();
        if connection.roll_back().is_ok() && connection.schema.is_some() {
            connection.sql.reset_transaction_state();
            let mut idle = self.idle.borrow_mut();
            idle.push_back(connection);
            if idle.len() > self.options.max_idle_connections {
                idle.pop_front();
            }
        }
    }
}
