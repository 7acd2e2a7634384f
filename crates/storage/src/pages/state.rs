//! What a group knows about its pages, apart from their content.

use std::collections::BTreeMap;

use celldb_protocol::{DatabaseId, Lsn};
use serde::{Deserialize, Serialize};

use super::change::PageKey;
use super::copy::CopyPlan;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupState {
    pub applied_lsn: Lsn,
    /// A copy leaves pages of different ages. They are complete once this LSN is applied.
    pub complete_lsn: Lsn,
    pub catalog: Catalog,
    /// The rest of a copy that started at `applied_lsn`.
    pub copy_plan: Option<CopyPlan>,
    /// The next page to scrub.
    pub scrub_key: PageKey,
}

impl GroupState {
    pub fn is_complete(&self) -> bool {
        self.applied_lsn >= self.complete_lsn
    }

    pub fn get_checkpoint_lsn(&self) -> Lsn {
        if self.is_complete() { self.applied_lsn } else { Lsn::ZERO }
    }

    /// Returns an upper bound of the LSNs of the pages.
    pub fn get_max_lsn(&self) -> Lsn {
        self.applied_lsn.max(self.complete_lsn)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DatabaseListing {
    pub database: DatabaseId,
    pub page_count: u32,
    /// No page changed after this LSN.
    pub changed_lsn: Lsn,
}

/// The databases of a group. Only the pages that it lists exist, whatever else is stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    databases: BTreeMap<DatabaseId, DatabaseListing>,
    total_page_count: u64,
    /// Counts the pages that have ceased to exist.
    removed_page_count: u64,
}

impl Catalog {
    pub fn list_databases(&self) -> impl Iterator<Item = DatabaseListing> {
        self.databases.values().copied()
    }

    pub fn get_page_count(&self, database: DatabaseId) -> u32 {
        self.databases.get(&database).map_or(0, |listing| listing.page_count)
    }

    pub fn get_total_page_count(&self) -> u64 {
        self.total_page_count
    }

    pub fn get_removed_page_count(&self) -> u64 {
        self.removed_page_count
    }

    pub fn has_page(&self, (database, page_number): PageKey) -> bool {
        page_number < self.get_page_count(database)
    }

    /// Returns the existing pages from `first_key` on, in order.
    pub fn list_pages(&self, first_key: PageKey) -> impl Iterator<Item = PageKey> {
        self.databases.range(first_key.0..).flat_map(move |(&database, listing)| {
            let first_page = if database == first_key.0 { first_key.1 } else { 0 };
            (first_page..listing.page_count).map(move |page_number| (database, page_number))
        })
    }

    pub fn remove_databases(&mut self, is_removed: impl Fn(DatabaseId) -> bool) {
        let listings = self.list_databases().filter(|listing| is_removed(listing.database));
        for listing in Vec::from_iter(listings) {
            self.update_database(DatabaseListing { page_count: 0, ..listing });
        }
    }

    /// Creates or resizes a database, or deletes it if its `page_count` is 0.
    pub fn update_database(&mut self, listing: DatabaseListing) {
        let previous = match listing.page_count {
            0 => self.databases.remove(&listing.database),
            _ => self.databases.insert(listing.database, listing),
        };
        let previous_count = previous.map_or(0, |previous| previous.page_count);
        self.total_page_count += u64::from(listing.page_count);
        self.total_page_count -= u64::from(previous_count);
        self.removed_page_count += u64::from(previous_count.saturating_sub(listing.page_count));
    }
}
