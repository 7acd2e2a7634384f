//! Copies the pages of a database to the archive while it is being written.

use std::ops::Range;

use anyhow::ensure;
use bytes::Bytes;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::page::{FetchedPages, get_page_lsn};
use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, PageNumber};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use super::writer::GroupWriter;
use crate::format::base::{Base, BaseName, list_chunks};
use crate::format::state::{DatabaseState, UnfinishedBase};
use crate::store::StoreError;

/// A new base is due when the log since the last one is this many times the database's size. Bases
/// then add at most half to the uploaded log, and a restore reads at most three times that size.
const MAX_LOG_TO_SIZE_RATIO: u64 = 2;
const MIN_LOG_BYTES: u64 = 4 << 20;
/// One database's share of the node's uploads.
const CONCURRENT_UPLOAD_COUNT: usize = 2;

pub(super) fn is_due(database: &DatabaseState) -> bool {
    let size = u64::from(database.page_count) * PAGE_SIZE as u64;
    database.deletion_time.is_none()
        && (database.first_base.is_none()
            || database.unfinished_base.is_some()
            || database.changed_bytes > MIN_LOG_BYTES.max(MAX_LOG_TO_SIZE_RATIO * size))
}

impl GroupWriter {
    /// Continues the database's unfinished base, or else takes a new one.
    pub(super) async fn take_base(&self, database: DatabaseId) -> anyhow::Result<()> {
        // Without a recorded size, the chunks of an earlier writer could have other bounds.
        let base = self.update_database(database, |state| state.unfinished_base).flatten();
        let base = match base.filter(|base| base.page_count.is_some()) {
            Some(base) => base,
            None => self.start_base(database, self.read_time().await?),
        };
        let result = self.finish_base(database, base).await;
        let error = result.as_ref().err().and_then(|error| error.downcast_ref());
        if error.is_some_and(StoreError::is_damage) {
            self.update_database(database, DatabaseState::invalidate_bases);
        }
        result
    }

    fn start_base(&self, database: DatabaseId, start_time: Timestamp) -> UnfinishedBase {
        let start_lsn = self.state.borrow().cursor.get_commit_boundary();
        let name = BaseName { start_lsn, start_time };
        let base = UnfinishedBase { name, page_count: None, next_page: 0, max_page_lsn: Lsn::ZERO };
        self.update_database(database, |state| {
            (state.unfinished_base, state.changed_bytes) = (Some(base), 0);
        });
        base
    }

    async fn finish_base(
        &self,
        database: DatabaseId,
        mut progress: UnfinishedBase,
    ) -> anyhow::Result<()> {
        let name = progress.name;
        // The log has every page that is added after the first fetch.
        let page_count = match progress.page_count {
            Some(page_count) => page_count,
            None => self.fetch_page_count(database, name.start_lsn).await?,
        };
        progress.page_count = Some(page_count);
        self.record_progress(database, progress)?;
        let copies = stream::iter(list_chunks(progress.next_page..page_count))
            .map(|chunk| self.copy_chunk(database, name, chunk));
        let mut copies = copies.buffered(CONCURRENT_UPLOAD_COUNT);
        while let Some((next_page, max_page_lsn)) = copies.try_next().await? {
            progress.next_page = next_page;
            progress.max_page_lsn = progress.max_page_lsn.max(max_page_lsn);
            self.record_progress(database, progress)?;
        }

        let (start_lsn, max_page_lsn) = (name.start_lsn, progress.max_page_lsn);
        let base = Base { start_lsn, max_page_lsn, page_count, time: self.read_time().await? };
        self.history.open_bases(database).create_object(&name.format_key(), &base).await?;
        self.record_progress(database, progress)?;
        self.update_database(database, |state| {
            (state.first_base, state.unfinished_base) = (state.first_base.or(Some(name)), None);
        });
        Ok(())
    }

    /// Fails if the base has been invalidated since it was started.
    fn record_progress(&self, database: DatabaseId, base: UnfinishedBase) -> anyhow::Result<()> {
        let previous = self.update_database(database, |state| {
            let current = state.unfinished_base.as_mut().filter(|other| other.name == base.name);
            current.map(|current| *current = base)
        });
        ensure!(previous.flatten().is_some(), "its log has a gap after the start of the base");
        Ok(())
    }

    async fn fetch_page_count(&self, database: DatabaseId, min_lsn: Lsn) -> anyhow::Result<u32> {
        let page_count = self.fetch_pages(database, 0..1, min_lsn).await?.page_count;
        if page_count == 0 {
            // A deleted database has no pages either, and must not be archived as an empty one.
            let version = self.archiver.reader.read_map_version().await?;
            let map = self.archiver.observer.wait_for_map(version).await;
            ensure!(!map.is_removed(database), "it has been deleted");
        }
        Ok(page_count)
    }

    /// Returns the end of `chunk`, and the LSN of the newest page in its object.
    async fn copy_chunk(
        &self,
        database: DatabaseId,
        name: BaseName,
        chunk: Range<PageNumber>,
    ) -> anyhow::Result<(PageNumber, Lsn)> {
        let _permit = self.archiver.chunk_permits.acquire().await?;
        let reply = self.fetch_pages(database, chunk.clone(), name.start_lsn).await?;
        ensure!(reply.page_count >= chunk.end, "it has left the cell");
        let pages: Vec<Bytes> = reply.pages.into_iter().flatten().collect();
        // Two writers fetch different versions of a chunk, so the first one stored is final.
        let (store, key) = (self.history.open_pages(database), name.format_chunk_key(chunk.start));
        let pages = store.create_object(&key, &pages).await?.unwrap_or(pages);
        let lsns = pages.iter().filter_map(|page| page.as_array().map(get_page_lsn));
        Ok((chunk.end, lsns.max().unwrap_or_default()))
    }

    async fn fetch_pages(
        &self,
        database: DatabaseId,
        range: Range<PageNumber>,
        min_lsn: Lsn,
    ) -> anyhow::Result<FetchedPages> {
        let _guard = self.archiver.fetch_lock.lock().await;
        let (reader, view) = (&self.archiver.reader, self.get_view()?);
        let replicas = view.get_replicas(self.group);
        let reply =
            reader.fetch_pages(self.group, replicas, database, range.clone(), min_lsn).await?;
        let first_page = reply.pages[0].as_ref().filter(|_| range.start == 0);
        ensure!(
            first_page.is_none_or(|page| MovedTo::from_page(page).is_none()),
            "it has left the cell"
        );
        Ok(reply)
    }
}
