//! Frees the pages of deleted databases on a full disk.
//!
//! The record that deletes a database may follow more changes than the disk can take, and it frees
//! nothing before a flush. The cell map also tells of a deletion, and never uses an id again. So the
//! pages go at once, later commits of the database are skipped, and its fetches are refused.

use celldb_protocol::DatabaseId;

use super::Context;
use super::group::GroupPages;

impl Context {
    /// The pages of a database that has moved away stay as long as its forward.
    pub fn is_deleted(&self, database: DatabaseId) -> bool {
        self.map.borrow().as_ref().is_some_and(|map| {
            database != DatabaseId::MAP
                && map.is_removed(database)
                && !map.moves.forwards.contains_key(&database)
        })
    }
}

impl GroupPages {
    /// It writes only the manifests, in place.
    pub fn discard_deleted_databases(&mut self) {
        let context = self.context.clone();
        let is_deleted = |database| context.is_deleted(database);
        if self.state.catalog.list_databases().any(|listing| is_deleted(listing.database)) {
            self.state.catalog.remove_databases(is_deleted);
            self.buffer.discard_active_changes(|(database, _)| is_deleted(database));
        }
        self.checkpoint.is_sync_requested |= self.store.remove_databases(is_deleted);
    }
}
