//! The multi-version page cache.
//!
//! Log nodes keep one version of each page, so these invariants hold here:
//!
//! - PAGE-1: a page changed by an uncommitted record stays in the cache, or its fetch waits.
//! - PAGE-2: a fetch names the newest LSN of any evicted page, so the reply has every change.
//! - PAGE-3: a fetched page that was changed while the fetch was in flight is not cached.
//! - PAGE-4: before a commit replaces a page, its version is kept for each open snapshot that sees it.
//!
//! The first [`HEADER_PAGE_COUNT`] pages hold the engine's header, and the pages of trees follow.

mod buffer;
mod cache;
mod cached_page;
mod commit;
mod commit_lock;
mod commit_pages;
mod draft;
mod file_pages;
mod free_pages;
mod ghost_table;
mod header;
mod old_versions;
mod overlay;
mod packed_page;
mod page_table;
mod reader;
mod reclaim;
mod remote_snapshot;
mod reservation;
mod snapshot;
mod spill_file;
mod sqlite_file;
mod staging;
mod store;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use celldb_btree::PageId;
use celldb_protocol::{Lsn, Page, PageNumber};
use rustc_hash::FxHashMap;

pub(crate) use cache::PageCache;
pub(crate) use commit_pages::CommitPages;
pub(crate) use draft::DraftPages;
pub(crate) use file_pages::FilePages;
pub use header::HEADER_PAGE_COUNT;
pub(crate) use header::{EncodedHeader, MAX_HEADER_SIZE};
pub(crate) use overlay::Overlay;
pub(crate) use reader::{PageReader, PageView};
pub use reclaim::has_unreclaimed_pages;
pub(crate) use remote_snapshot::{RemotePages, RemoteSnapshot, RemoteView};
pub(crate) use reservation::create_size_limit_error;
pub(crate) use snapshot::Snapshot;
pub(crate) use spill_file::SpillSpace;
pub use sqlite_file::FIRST_PAGE_NUMBER;
pub(crate) use staging::StagingScope;
pub(crate) use store::PageStore;

pub(crate) type PageMap = FxHashMap<PageNumber, Arc<Page>>;

/// Trees number their pages from 1, and do not count the header pages.
#[inline]
fn get_page_number(page_id: PageId) -> PageNumber {
    page_id + (HEADER_PAGE_COUNT - 1)
}

fn get_page_id(page_number: PageNumber) -> PageId {
    page_number - (HEADER_PAGE_COUNT - 1)
}

/// Identifies the content of a database's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    /// The last commit of a transaction, or zero if it belongs to an earlier epoch.
    pub lsn: Lsn,
    /// The size of the database, header pages and staged pages included.
    pub page_count: u32,
}
