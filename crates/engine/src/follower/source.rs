//! The owner's side of the followers of one database.

use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::Lsn;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::Directory;
use tokio::sync::Notify;

use crate::Database;
use crate::pages::{RemoteSnapshot, Snapshot};
use crate::storage::SchemaFingerprint;

/// One version of a database, which can be sent to the thread of a [`Follower`](super::Follower).
pub struct SharedVersion {
    pub(super) pages: RemoteSnapshot,
    pub(super) fingerprint: SchemaFingerprint,
    pub(super) catalog: Arc<Catalog>,
    pub(super) directory: Arc<Directory>,
}

/// Keeps a [`SharedVersion`] readable. Dropping it declines the queries that still read pages.
pub struct VersionGuard {
    _snapshot: Rc<Snapshot>,
    /// Must be durable before anything that was read in the version leaves the node.
    pub visible_lsn: Lsn,
}

/// It exists only while the event loop is short of time, so it also makes the page cache save CPU time.
pub struct VersionSource {
    database: Database,
    fetch_requested: Arc<Notify>,
}

impl Drop for VersionSource {
    fn drop(&mut self) {
        self.database.0.store.set_busy(false);
    }
}

impl VersionSource {
    pub fn new(database: &Database) -> Self {
        database.0.store.set_busy(true);
        Self { database: database.clone(), fetch_requested: Arc::default() }
    }

    pub fn is_from_database(&self, database: &Database) -> bool {
        Rc::ptr_eq(&self.database.0, &database.0)
    }

    /// Returns the newest version, or `None` if a query may have to wait for a lock or for the
    /// schema, which only the database itself can do.
    pub fn share_head(&self) -> Option<(SharedVersion, VersionGuard)> {
        let database = &self.database.0;
        let schema = database.find_newest_schema()?;
        // A database that has not been loaded has the default fingerprint too.
        if schema.fingerprint == SchemaFingerprint::default()
            || database.transactions.locks.may_block_queries()
        {
            return None;
        }
        let snapshot = database.store.open_snapshot();
        let version = SharedVersion {
            pages: snapshot.share(self.fetch_requested.clone()),
            fingerprint: schema.fingerprint,
            catalog: schema.catalog.clone(),
            directory: schema.directory.clone(),
        };
        Some((version, VersionGuard { _snapshot: snapshot, visible_lsn: database.last_lsn.get() }))
    }

    /// Sends the fetches that the followers request, for ever. It must run on a `LocalSet`.
    pub async fn serve_fetches(&self) {
        loop {
            self.fetch_requested.notified().await;
            self.database.0.store.send_requests();
        }
    }
}
