//! Finds the records of a page in the runs.

use std::ops::Range;
use std::sync::Arc;

use celldb_protocol::Lsn;
use futures_util::future::join_all;

use super::batch::{Location, RecordBatch};
use super::index::TableIndex;
use super::index_cache::IndexCache;
use super::table::Table;
use super::{Store, StoreFiles};
use crate::pages::change::PageKey;
use crate::pages::device::{Device, ReadError, Requester};

/// Locating never waits, so that it sees the store at one moment. If indexes turn out to be
/// missing, the caller loads them and starts again.
pub struct Locator<'a> {
    cache: &'a IndexCache,
    /// Kept here, because the cache may evict them before the next attempt.
    loaded_indexes: Vec<(Arc<Table>, Option<Arc<TableIndex>>)>,
    missing_tables: Vec<Arc<Table>>,
}

impl<'a> Locator<'a> {
    pub fn new(cache: &'a IndexCache) -> Locator<'a> {
        Locator { cache, loaded_indexes: Vec::new(), missing_tables: Vec::new() }
    }

    /// Returns whether the results since the last [`Self::load_missing_indexes`] are valid.
    pub fn is_complete(&self) -> bool {
        self.missing_tables.is_empty()
    }

    /// After an error, the indexes that could not be read count as damaged.
    pub async fn load_missing_indexes(
        &mut self,
        device: &Device,
        files: &StoreFiles,
        requester: Requester,
    ) -> Result<(), ReadError> {
        let tables = std::mem::take(&mut self.missing_tables);
        let load_index = |table| self.cache.load_index(device, &files.tables, table, requester);
        let results = join_all(tables.iter().map(|table| load_index(table))).await;
        let indexes = results.iter().map(|result| result.clone().unwrap_or_default());
        self.loaded_indexes.extend(tables.into_iter().zip(indexes));
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Adds the records that make up the page to `batch`, and returns their indexes there.
    pub fn locate_page(
        &mut self,
        store: &Store,
        key: PageKey,
        batch: &mut RecordBatch,
    ) -> Range<usize> {
        let first_index = batch.get_record_count();
        let legacy_location = store.migration.iter().filter_map(|source| source.locate_page(key));
        let locations = store.list_tables(key).filter_map(|table| self.find_location(table, key));
        for location in locations.chain(legacy_location) {
            let is_image = location.is_image();
            batch.add_record(key, location);
            if is_image {
                break;
            }
        }
        first_index..batch.get_record_count()
    }

    /// Returns `false` only if the stored page has not changed after `lsn`.
    pub fn may_have_changed(&mut self, store: &Store, key: PageKey, lsn: Lsn) -> bool {
        let mut newer_tables = store.list_tables(key).filter(|table| table.max_lsn > lsn);
        store.migration.as_ref().is_some_and(|migration| migration.max_lsn > lsn)
            || newer_tables.any(|table| self.find_location(table, key).is_some())
    }

    fn find_location(&mut self, table: &Arc<Table>, key: PageKey) -> Option<Location> {
        let find_loaded_index = || {
            let mut indexes = self.loaded_indexes.iter();
            indexes.find(|(other, _)| Arc::ptr_eq(other, table)).map(|(_, index)| index.clone())
        };
        match self.cache.get_index(table).map(Some).or_else(find_loaded_index) {
            Some(Some(index)) => Some(Location::Record(table.clone(), index.find_entry(key)?)),
            Some(None) => Some(Location::Lost),
            None => {
                if !self.missing_tables.iter().any(|other| Arc::ptr_eq(other, table)) {
                    self.missing_tables.push(table.clone());
                }
                None
            }
        }
    }
}
