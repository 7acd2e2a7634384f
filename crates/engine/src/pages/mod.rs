//! The multi-version page cache.
//!
//! Log nodes keep one version of each page, so these invariants hold here:
//!
//! - PAGE-1: a page changed by an uncommitted record stays in the cache, or its fetch waits.
//! - PAGE-2: a fetch names the newest LSN of any evicted page, so the reply has every change.
//! - PAGE-3: a fetched page that was changed while the fetch was in flight is not cached.
//! - PAGE-4: before a commit replaces a page, its version is kept for each open snapshot that sees it.
//!
//! The first [`HEADER_PAGE_COUNT`] pages hold the engine's header, and SQLite's pages follow.

mod btree_page;
mod buffer;
mod cache;
mod cached_page;
mod commit;
mod commit_lock;
mod free_pages;
mod ghost_table;
mod header;
mod mirror;
mod old_versions;
mod overlay;
mod packed_page;
mod prefetch;
mod private_allocator;
mod reclaim;
mod record;
mod reservation;
mod root_pages;
mod snapshot;
mod spill_file;
mod sqlite_file;
mod staging;
mod store;
#[cfg(test)]
mod tests;

use std::rc::Rc;

use celldb_protocol::{Lsn, Page, PageNumber};
use rustc_hash::FxHashMap;

pub(crate) use btree_page::{BTreePage, MAX_BTREE_DEPTH};
pub(crate) use buffer::copy_page;
pub(crate) use cache::PageCache;
pub use header::HEADER_PAGE_COUNT;
pub(crate) use header::MAX_HEADER_SIZE;
pub(crate) use overlay::Overlay;
pub(crate) use private_allocator::{CLAIMED_PAGE_COUNT, PrivateAllocator, ReservedPage};
pub use reclaim::has_unreclaimed_pages;
pub(crate) use record::Record;
pub(crate) use reservation::create_size_limit_error;
pub(crate) use root_pages::RootPages;
pub(crate) use snapshot::Snapshot;
pub(crate) use spill_file::SpillSpace;
pub use sqlite_file::FIRST_PAGE_NUMBER;
pub(crate) use staging::StagingScope;
pub(crate) use store::PageStore;

pub(crate) type PageMap = FxHashMap<PageNumber, Rc<Page>>;

/// Identifies the content of a database's SQLite pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    /// The last commit of a transaction, or zero if it belongs to an earlier epoch.
    pub lsn: Lsn,
    /// The size of the database, header pages and staged pages included.
    pub page_count: u32,
}
