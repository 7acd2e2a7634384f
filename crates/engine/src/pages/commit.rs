//! Turns an overlay into a log record and into the newest version of the database.

use std::rc::{Rc, Weak};

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;

use super::header::split_header;
use super::{HEADER_PAGE_COUNT, Overlay, PageMap, PageStore, Snapshot, Version};
use crate::interrupt::Interrupt;

/// Bounds the size of one request for previous versions.
const MAX_PAGES_PER_FETCH: usize = 256;

impl Snapshot {
    /// Returns this snapshot's version of every page that `overlay` replaces, if another reader may
    /// need it. This blocks when such a page is not cached: it was evicted after SQLite read it, or
    /// it is a free page, which SQLite overwrites unread but which an older snapshot still uses.
    ///
    /// With no other reader, nothing is fetched and the commit logs an uncached page whole.
    pub fn fetch_replaced_pages(
        self: &Rc<Self>,
        overlay: &Overlay,
        interrupt: &Interrupt,
    ) -> SqlResult<PageMap> {
        let store = &self.store;
        let mut replaced = PageMap::default();
        let reader_count: usize = store.snapshots.borrow().iter().map(Weak::strong_count).sum();
        if reader_count == 1 {
            return Ok(replaced);
        }
        let mut missing = Vec::new();
        for &page_number in overlay.pages.keys().filter(|&&number| number < self.version.page_count)
        {
            match self.find_page(page_number)? {
                Some(page) => drop(replaced.insert(page_number, page)),
                None => missing.push(page_number),
            }
        }
        for batch in missing.chunks(MAX_PAGES_PER_FETCH) {
            store.start_fetch(batch.iter().copied());
            for &page_number in batch {
                let page = match self.find_page(page_number)? {
                    Some(page) => page,
                    None => self.fetch_page(page_number, 0, interrupt)?,
                };
                replaced.insert(page_number, page);
            }
        }
        Ok(replaced)
    }
}

impl PageStore {
    /// Appends `overlay`, which must be based on the head, and makes it the head. `replaced` is the
    /// result of [`Snapshot::fetch_replaced_pages`], and the caller must not have yielded since.
    pub fn commit_overlay(
        self: &Rc<Self>,
        mut overlay: Overlay,
        replaced: PageMap,
        header: Option<&[u8]>,
    ) -> SqlResult<Lsn> {
        let head = self.head.get();
        // SQLite does not write a page that it allocates and frees in one transaction.
        for page_number in head.page_count..overlay.page_count {
            overlay.pages.entry(page_number).or_insert_with(|| Rc::new([0; PAGE_SIZE]));
        }
        let page_count = head.page_count.max(overlay.page_count);
        let mut pages: Vec<_> = overlay.pages.into_iter().collect();
        pages.sort_unstable_by_key(|(page_number, _)| *page_number);
        let lsn = self.append_pages(page_count, header, &mut pages, &replaced)?;

        self.preserve_pages(&replaced);
        drop(replaced);
        for (page_number, page) in pages {
            self.fetches.borrow_mut().remove(&page_number);
            self.cache_page(page_number, page, lsn);
        }
        self.head.set(Version { lsn, page_count });
        Ok(lsn)
    }

    /// Appends a new header. The head does not change, so open transactions are not affected.
    pub fn commit_header(&self, header: &[u8]) -> SqlResult<Lsn> {
        self.append_pages(self.head.get().page_count, Some(header), &mut [], &PageMap::default())
    }

    fn append_pages(
        &self,
        page_count: u32,
        header: Option<&[u8]>,
        pages: &mut [(PageNumber, Rc<Page>)],
        replaced: &PageMap,
    ) -> SqlResult<Lsn> {
        let mut header_pages = header.map(split_header).unwrap_or_default();
        if !self.has_header.get() {
            let unused = header_pages.len() as u32..HEADER_PAGE_COUNT;
            header_pages.extend(unused.map(|page_number| (page_number, Rc::new([0; PAGE_SIZE]))));
        }
        let first_lsn = self.log.get_next_lsn();
        let mut encoder = CommitEncoder::new(self.database, page_count);
        let cached_pages = self.pages.borrow();
        for (page_number, page) in header_pages.iter_mut().chain(pages) {
            stamp_page(Rc::make_mut(page), self.database, *page_number, first_lsn);
            let cached = cached_pages.get(page_number).map(|cached| &cached.page);
            let before = cached.or_else(|| replaced.get(page_number));
            encoder.add_page(*page_number, before.map(Rc::as_ref), page);
        }
        let lsn = self.log.append(encoder.finish())?;
        self.has_header.set(true);
        Ok(lsn)
    }

    fn preserve_pages(&self, replaced: &PageMap) {
        if replaced.is_empty() {
            return;
        }
        let snapshots: Vec<_> = self.snapshots.borrow().iter().filter_map(Weak::upgrade).collect();
        let cached_pages = self.pages.borrow();
        for (page_number, page) in replaced {
            // A snapshot from before this version of the page has already kept an older one.
            let page_lsn = cached_pages.get(page_number).map_or(Lsn::ZERO, |cached| cached.lsn);
            let readers =
                snapshots.iter().rev().take_while(|reader| reader.version.lsn >= page_lsn);
            readers.for_each(|reader| reader.preserve_page(*page_number, page));
        }
    }
}
