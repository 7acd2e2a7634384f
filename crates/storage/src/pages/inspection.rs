//! Reads a directory's pages without starting a page service.

use std::io;
use std::ops::Range;
use std::pin::pin;

use celldb_protocol::{DatabaseId, GroupId, Lsn, Page, PageNumber};
use futures_util::FutureExt;

use super::change::PageKey;
use super::device::{Cause, Device, PageJob};
use super::files::{self, StoredCheckpoint};
use super::store::{IndexCache, Locator, RecordBatch, Store, StoreFiles};
use crate::{Disk, StorageError};

const INDEX_CACHE_BYTES: usize = 1 << 20;

/// A group's newest checkpoint, opened without writing to the disk.
pub struct PageInspection {
    store: Store,
    device: Device,
    indexes: IndexCache,
}

impl PageInspection {
    pub fn list_groups(disk: &dyn Disk) -> io::Result<Vec<GroupId>> {
        files::list_groups(disk)
    }

    pub fn open(disk: &dyn Disk, group: GroupId) -> Result<Option<Self>, StorageError> {
        let Some(checkpoint) = StoredCheckpoint::open(disk, group)? else { return Ok(None) };
        let legacy = checkpoint.legacy_file;
        // A checkpoint of format 1 has no tables to read.
        let Some(tables) = checkpoint.table_file.or(legacy.clone()) else { return Ok(None) };
        let store = Store::open(&checkpoint.manifest.store, StoreFiles { tables, legacy })?;
        Ok(Some(Self { store, device: Device::new(), indexes: IndexCache::new(INDEX_CACHE_BYTES) }))
    }

    pub fn get_lsn(&self) -> Lsn {
        self.store.state.applied_lsn
    }

    /// Returns false if a copy has left pages of different ages.
    pub fn is_complete(&self) -> bool {
        self.store.state.is_complete() && self.store.state.copy_plan.is_none()
    }

    pub fn list_databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.store.state.catalog.list_databases().map(|listing| listing.database)
    }

    /// Returns the unverified page, if it exists.
    pub fn read_page(&self, database: DatabaseId, number: PageNumber) -> io::Result<Option<Page>> {
        Ok(self.read_pages(database, number..number + 1)?.pop())
    }

    /// Returns those of the pages that exist, unverified.
    pub fn read_pages(
        &self,
        database: DatabaseId,
        numbers: Range<PageNumber>,
    ) -> io::Result<Vec<Page>> {
        let end = numbers.end.min(self.store.state.catalog.get_page_count(database));
        let keys = Vec::from_iter((numbers.start..end).map(|number| (database, number)));
        let mut task = pin!(self.assemble_pages(&keys));
        loop {
            match task.as_mut().now_or_never() {
                Some(result) => return result,
                None => self.device.take_jobs().into_iter().for_each(PageJob::run),
            }
        }
    }

    /// Deletes the files of `group`, whose pages are then copied from a peer.
    pub fn remove_group(disk: &dyn Disk, group: GroupId) -> io::Result<()> {
        files::remove_group_files(disk, group)
    }

    async fn assemble_pages(&self, keys: &[PageKey]) -> io::Result<Vec<Page>> {
        let (mut locator, requester) = (Locator::new(&self.indexes), Cause::Scrub.into());
        loop {
            let mut batch = RecordBatch::default();
            let locate_page = |key: &PageKey| locator.locate_page(&self.store, *key, &mut batch);
            let records = Vec::from_iter(keys.iter().map(locate_page));
            if locator.is_complete() {
                batch.read_records(&self.device, &self.store.files, requester).await?;
                let changes = records.into_iter().map(|records| batch.decode_change(records));
                return Ok(changes.map(|change| *change.build_page()).collect());
            }
            locator.load_missing_indexes(&self.device, &self.store.files, requester).await?;
        }
    }
}
