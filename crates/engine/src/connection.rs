//! A SQLite connection and its private writes.

use std::rc::Rc;

use celldb_quota::Charge;
use celldb_sql::SqlConnection;
use celldb_sql::catalog::Catalog;
use celldb_sql_types::{SqlError, SqlResult};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::memory::{MemoryBudget, MemoryCharge};
use crate::pages::{Overlay, RootPages, Snapshot, StagingScope};
use crate::vfs::{VfsHandle, View};

/// Reads use the node's page cache directly (`mmap_size`), so SQLite's own cache holds only the
/// pages being written. Its size is also that of the sort buffer.
///
/// `secure_delete` fills free space with zeros, which a packed page omits.
///
/// There is no journal. SQLite's `ROLLBACK` then only drops its cache, and the [`Overlay`] undoes
/// what has reached the file. A failed statement leaves partial writes until that is done.
const CONNECTION_SETTINGS: &str = "
    PRAGMA page_size = 4096;
    PRAGMA journal_mode = OFF;
    PRAGMA synchronous = OFF;
    PRAGMA foreign_keys = OFF;
    PRAGMA secure_delete = FAST;
    PRAGMA temp_store = FILE;
    PRAGMA mmap_size = 1073741824;
    PRAGMA cache_size = 64;";

/// The approximate memory of a connection, apart from its schema and its changed pages.
const BASE_BYTES: usize = 128 << 10;

/// A cryptographic hash of the catalog and of SQLite's schema, root pages included.
/// The default belongs to a database in which nothing has been created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SchemaFingerprint([u8; 32]);

pub(crate) struct Connection {
    // Declared before `vfs`, so that it is closed first.
    pub sql: SqlConnection,
    pub vfs: VfsHandle,
    pub catalog: Rc<Catalog>,
    /// `None` once the connection has run DDL. It is then closed instead of being pooled.
    pub schema: Option<SchemaFingerprint>,
    pub schema_bytes: usize,
    /// Keeps the entry of `schema` in the pool alive.
    pub root_pages: Option<Rc<RootPages>>,
    /// What the transaction that has the connection is charged for it.
    charges: Option<(Charge, MemoryCharge)>,
}

impl Connection {
    pub fn open(view: Rc<View>) -> SqlResult<Self> {
        // SAFETY: the connection is dropped before the handle on every path, and `Self` is not Send.
        let opened = unsafe { VfsHandle::open_connection(view.clone()) };
        let convert_error =
            |error| view.take_failure().unwrap_or_else(|| SqlError::internal(error));
        let (vfs, sqlite) = opened.map_err(convert_error)?;
        sqlite.execute_batch(CONNECTION_SETTINGS).map_err(convert_error)?;
        Ok(Self {
            sql: SqlConnection::new(sqlite)?,
            vfs,
            catalog: Rc::default(),
            schema: None,
            schema_bytes: 0,
            root_pages: None,
            charges: None,
        })
    }

    /// Keeps `transaction_slot` and charges the memory of the connection, until
    /// [`release_charges`](Self::release_charges).
    pub fn add_charges(
        &mut self,
        transaction_slot: Charge,
        budget: &Rc<MemoryBudget>,
    ) -> SqlResult<()> {
        let (_, memory) = self.charges.insert((transaction_slot, MemoryCharge::new(budget)));
        memory.resize(BASE_BYTES + self.schema_bytes)
    }

    pub fn release_charges(&mut self) {
        self.charges = None;
        self.get_view().release_page_charge();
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

    fn run_command(&self, command: &str) -> SqlResult<()> {
        self.use_sqlite(|sqlite| sqlite.prepare_cached(command)?.raw_execute().map(drop))
    }

    fn is_writing(&self) -> bool {
        !self.sql.get_sqlite().is_autocommit()
    }

    /// Reads need no SQLite transaction, because the view shows one snapshot anyway.
    pub fn begin_writing(&self) -> SqlResult<()> {
        if self.is_writing() { Ok(()) } else { self.run_command("BEGIN") }
    }

    /// Moves the pages that SQLite has changed to the overlay.
    fn flush_writes(&self) -> SqlResult<()> {
        if self.is_writing() { self.run_command("COMMIT") } else { Ok(()) }
    }

    /// Drops the changes that have not reached the overlay.
    fn drop_writes(&self) -> SqlResult<()> {
        let result = if self.is_writing() { self.run_command("ROLLBACK") } else { Ok(()) };
        result.or_else(|error| if self.is_writing() { Err(error) } else { Ok(()) })
    }

    /// Stages what a pinned transaction has written, so that little is left for its commit.
    pub fn stage_writes(&self) -> SqlResult<()> {
        self.get_view().stage_pages(StagingScope::All)
    }

    /// Brings the pages that `read` needs for each of `items` into the cache. Each call stops at its
    /// first missing page, so that the fetches for all items overlap.
    pub fn prefetch_pages<T>(
        &self,
        items: &[T],
        read: impl Fn(&T) -> SqlResult<()>,
    ) -> SqlResult<()> {
        // SQLite drops its unflushed writes when a read fails.
        self.flush_writes()?;
        let mut pending_items = Vec::from_iter(items);
        loop {
            pending_items
                .retain(|item| self.get_view().run_without_waiting(|| read(item)).is_err());
            // The other pages arrive during this wait.
            let Some(item) = pending_items.pop() else { return self.begin_writing() };
            read(item)?;
        }
    }

    /// Returns all writes, together with the snapshot below them, and releases both.
    pub fn finish_writing(&self) -> SqlResult<(Overlay, Rc<Snapshot>)> {
        self.flush_writes()?;
        let view = self.get_view();
        view.finish_private_allocation()?;
        let result = (view.take_overlay(), view.get_snapshot()?);
        view.detach();
        Ok(result)
    }

    /// Discards all writes and releases the snapshot. It never blocks.
    pub fn roll_back(&self) -> SqlResult<()> {
        self.get_view().detach();
        self.drop_writes()
    }

    pub fn create_savepoint(&self) -> SqlResult<()> {
        self.flush_writes().map(|()| self.get_view().overlay.borrow_mut().create_savepoint())
    }

    pub fn release_savepoints(&self, savepoint_count: usize) {
        self.get_view().overlay.borrow_mut().release_savepoints(savepoint_count);
    }

    pub fn roll_back_to_savepoint(&self, index: usize) -> SqlResult<()> {
        self.drop_writes()
            .map(|()| self.get_view().overlay.borrow_mut().roll_back_to_savepoint(index))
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
