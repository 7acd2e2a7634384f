//! SQLite connections, pooled by schema.
//!
//! What makes a connection expensive, its parsed schema and its prepared statements, depends only on
//! the schema. One connection therefore serves all databases that have the same fingerprint, and a
//! database that has just been opened finds its statements prepared.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use celldb_sql::SqlConnection;
use celldb_sql::catalog::{Catalog, CatalogCache};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::EngineOptions;
use crate::interrupt::Interrupt;
use crate::pages::{Overlay, Snapshot};
use crate::vfs::{VfsHandle, View};

/// Reads use the node's page cache directly (`mmap_size`), so SQLite's own cache holds only the
/// pages being written. Its size is also that of the sort buffer.
const CONNECTION_SETTINGS: &str = "
    PRAGMA page_size = 4096;
    PRAGMA journal_mode = MEMORY;
    PRAGMA synchronous = OFF;
    PRAGMA foreign_keys = OFF;
    PRAGMA temp_store = FILE;
    PRAGMA mmap_size = 1073741824;
    PRAGMA cache_size = 64;";

/// A cryptographic hash of the catalog and of SQLite's schema, root pages included.
/// The default belongs to a database in which nothing has been created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SchemaFingerprint([u8; 32]);

pub(crate) struct Connection {
    // Declared before `vfs`, so that it is closed first.
    pub sql: SqlConnection,
    pub vfs: VfsHandle,
    pub catalog: Rc<Catalog>,
    /// `None` once the connection has run DDL. It is then closed instead of being pooled.
    pub schema: Option<SchemaFingerprint>,
}

impl Connection {
    fn open(view: Rc<View>) -> SqlResult<Self> {
        // SAFETY: the connection is dropped before the handle on every path, and `Self` is not Send.
        let opened = unsafe { VfsHandle::open_connection(view.clone()) };
        let convert_error =
            |error| view.take_failure().unwrap_or_else(|| SqlError::internal(error));
        let (vfs, sqlite) = opened.map_err(convert_error)?;
        sqlite.execute_batch(CONNECTION_SETTINGS).map_err(convert_error)?;
        Ok(Self { sql: SqlConnection::new(sqlite)?, vfs, catalog: Rc::default(), schema: None })
    }

    pub fn get_view(&self) -> &View {
        self.vfs.get_view()
    }

    /// Replaces the result with the error behind a failed callback, of which SQLite has only a code.
    pub fn check_result<T>(&self, result: SqlResult<T>) -> SqlResult<T> {
        self.get_view().take_failure().map_or(result, Err)
    }

    pub fn use_sqlite<T>(
        &self,
        function: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<T>,
    ) -> SqlResult<T> {
        self.check_result(
            function(self.sql.get_sqlite()).map_err(|error| self.sql.convert_error(error)),
        )
    }

    pub fn run_command(&self, command: &str) -> SqlResult<()> {
        self.use_sqlite(|sqlite| sqlite.prepare_cached(command)?.raw_execute().map(drop))
    }

    /// Returns whether a SQLite transaction is open. An interrupt or an I/O error rolls it back.
    pub fn is_writing(&self) -> bool {
        !self.sql.get_sqlite().is_autocommit()
    }

    /// Reads need no SQLite transaction, because the view shows one snapshot anyway.
    pub fn begin_writing(&self) -> SqlResult<()> {
        if self.is_writing() { Ok(()) } else { self.run_command("BEGIN") }
    }

    /// Ends the SQLite transaction, and returns its pages together with the snapshot below them.
    pub fn finish_writing(&self) -> SqlResult<(Overlay, Rc<Snapshot>)> {
        let view = self.get_view();
        let result = self.run_command("COMMIT");
        view.set_cached_version(None);
        result?;
        let snapshot = view.get_snapshot()?;
        view.detach();
        Ok((view.take_overlay(), snapshot))
    }

    /// Discards all writes and releases the snapshot. It never blocks.
    pub fn roll_back(&self) -> SqlResult<()> {
        let view = self.get_view();
        view.detach();
        let result = if self.is_writing() { self.run_command("ROLLBACK") } else { Ok(()) };
        if !view.take_overlay().pages.is_empty() {
            view.set_cached_version(None);
        }
        result.or_else(|error| if self.is_writing() { Err(error) } else { Ok(()) })
    }

    pub fn compute_fingerprint(&self) -> SqlResult<SchemaFingerprint> {
        let mut hasher = Sha256::new_with_prefix(self.catalog.get_hash().to_le_bytes());
        self.use_sqlite(|sqlite| {
            let version: i64 = sqlite.query_row("PRAGMA schema_version", [], |row| row.get(0))?;
            hasher.update(version.to_le_bytes());
            let mut statement = sqlite.prepare(
                "SELECT rootpage || ' ' || quote(name) || quote(sql) FROM sqlite_schema ORDER BY rowid",
            )?;
            let mut objects = statement.query_map([], |row| row.get::<_, String>(0))?;
            objects.try_for_each(|object| object.map(|object| hasher.update(object)))
        })?;
        Ok(SchemaFingerprint(hasher.finalize().into()))
    }
}

pub(crate) struct ConnectionPool {
    options: Rc<EngineOptions>,
    catalogs: CatalogCache,
    /// Least recently used first.
    idle: RefCell<VecDeque<Box<Connection>>>,
    active_count: Cell<usize>,
}

impl ConnectionPool {
    pub fn new(options: Rc<EngineOptions>) -> Self {
        Self {
            options,
            catalogs: CatalogCache::default(),
            idle: RefCell::default(),
            active_count: Cell::new(0),
        }
    }

    pub fn get_active_count(&self) -> usize {
        self.active_count.get()
    }

    pub fn get_idle_count(&self) -> usize {
        self.idle.borrow().len()
    }

    /// Returns a connection that shows `snapshot`, whose fingerprint is `schema`.
    pub fn acquire_connection(
        &self,
        snapshot: Rc<Snapshot>,
        schema: SchemaFingerprint,
        interrupt: Rc<Interrupt>,
    ) -> SqlResult<Box<Connection>> {
        let limit = self.options.max_active_connections;
        if self.active_count.get() >= limit {
            return Err(sql_error!(
                TOO_MANY_CONNECTIONS,
                "the node has reached its limit of {limit} open transactions"
            ));
        }
        self.active_count.update(|count| count + 1);
        if let Some(connection) = self.take_idle_connection(schema) {
            connection.get_view().attach(snapshot, interrupt);
            return Ok(connection);
        }
        let view = Rc::new(View::new(self.options.clone()));
        view.attach(snapshot, interrupt);
        Connection::open(view)
            .and_then(|mut connection| {
                self.load_catalog(&mut connection)?;
                connection.schema = Some(schema);
                Ok(Box::new(connection))
            })
            .inspect_err(|_| self.active_count.update(|count| count - 1))
    }

    fn take_idle_connection(&self, schema: SchemaFingerprint) -> Option<Box<Connection>> {
        let mut idle = self.idle.borrow_mut();
        let index = idle.iter().rposition(|connection| connection.schema == Some(schema))?;
        idle.remove(index)
    }

    pub fn load_catalog(&self, connection: &mut Connection) -> SqlResult<()> {
        connection.catalog =
            connection.check_result(self.catalogs.load(connection.sql.get_sqlite()))?;
        Ok(())
    }

    /// Rolls back and pools `connection`. It never blocks.
    pub fn release_connection(&self, connection: Box<Connection>) {
        self.active_count.update(|count| count - 1);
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
