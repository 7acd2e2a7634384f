//! Reads a directory's pages without starting a page service.

use std::io;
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
        if !self.store.state.catalog.has_page((database, number)) {
            return Ok(None);
        }
        let mut task = pin!(self.assemble_page((database, number)));
        loop {
            match task.as_mut().now_or_never() {
                Some(result) => return result.map(Some),
                None => self.device.take_jobs().into_iter().for_each(PageJob::run),
            }
        }
    }

    async fn assemble_page(&self, key: PageKey) -> io::Result<Page> {
        let (mut locator, requester) = (Locator::new(&self.indexes), Cause::Scrub.into());
        loop {
            let mut batch = RecordBatch::default();
            let records = locator.locate_page(&self.store, key, &mut batch);
            if locator.is_complete() {
                batch.read_records(&self.device, &self.store.files, requester).await?;
                return Ok(*batch.decode_change(records).into_page());
            }
            locator.load_missing_indexes(&self.device, &self.store.files, requester).await?;
        }
    }
}
