//! The part of a page store that other threads read.
//!
//! Only the owner's thread adds, replaces and evicts pages. Another thread may record the use of a
//! page, and request one that is neither cached nor in flight.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_protocol::PageNumber;
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;

use super::PageMap;
use super::cached_page::CachedPage;
use super::old_versions::OldVersions;

/// The reply to a fetch, shared by all readers that wait for one of its pages. It is `None` if the
/// fetch has timed out.
pub(super) type Fetch = SetOnce<Option<SqlResult<PageMap>>>;

pub(super) struct FetchRequest {
    pub page_numbers: Vec<PageNumber>,
    pub fetch: Arc<Fetch>,
}

#[derive(Default)]
pub(super) struct PageTable {
    pub pages: FxHashMap<PageNumber, CachedPage>,
    pub old_versions: OldVersions,
    /// The fetches whose reply is still the newest version of the page. No such page is cached.
    pub fetches: FxHashMap<PageNumber, Arc<Fetch>>,
    /// Those of `fetches` that the owner's thread has yet to send.
    pub unsent_requests: Vec<FetchRequest>,
}

impl PageTable {
    /// Requests those of `page_numbers` that are neither cached nor in flight. They join the last
    /// unsent request until that has `max_page_count` pages.
    pub fn request_pages(
        &mut self,
        page_numbers: impl Iterator<Item = PageNumber>,
        max_page_count: usize,
    ) {
        for page_number in page_numbers {
            if self.pages.contains_key(&page_number) || self.fetches.contains_key(&page_number) {
                continue;
            }
            let requests = &mut self.unsent_requests;
            if requests.last().is_none_or(|last| last.page_numbers.len() >= max_page_count) {
                requests.push(FetchRequest { page_numbers: Vec::new(), fetch: Arc::default() });
            }
            let request = requests.last_mut().expect("a request has room");
            request.page_numbers.push(page_number);
            self.fetches.insert(page_number, request.fetch.clone());
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct SharedPageTable(Arc<Mutex<PageTable>>);

impl SharedPageTable {
    /// The lock is not reentrant, and its holder must not yield.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, PageTable> {
        // A panic on the owner's thread ends the process, and no other thread changes a page.
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
