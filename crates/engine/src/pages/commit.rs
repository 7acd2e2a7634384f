//! Turns an overlay into a log record and into the newest version of the database.

use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;

use super::cached_page::CachedPage;
use super::sqlite_file::FIRST_PAGE_NUMBER;
use super::store::MAX_PAGES_PER_FETCH;
use super::{EncodedHeader, HEADER_PAGE_COUNT, Overlay, PageMap, PageStore, Snapshot, Version};
use crate::CommitKind;
use crate::interrupt::Interrupt;

/// Dropping a table writes one page of the free list for about 1,000 pages, and some of the catalog.
const MIN_FREED_TO_WRITTEN_RATIO: usize = 16;

/// A commit of fewer pages never yields, so that no other commit overtakes it.
const PAGES_PER_INTERRUPT_CHECK: usize = 1024;

/// The changed pages of a transaction and their deltas, which lack only the trailers.
pub(crate) struct EncodedOverlay {
    encoder: CommitEncoder,
    page_count: u32,
    /// Each with the offset of its trailer in `encoder`.
    pages: Vec<(PageNumber, Arc<Page>, usize)>,
    /// An ordinary commit may still count as freeing.
    pub(super) kind: CommitKind,
}

impl Snapshot {
    /// Computes the deltas of `overlay`, yielding if it is large. The result is valid only while
    /// this snapshot is the head. A page that is not cached is logged whole.
    pub fn encode_overlay(
        &self,
        mut overlay: Overlay,
        interrupt: &Interrupt,
    ) -> SqlResult<EncodedOverlay> {
        // A commit must add every new page, also one that it only reserves or skips.
        let new_pages = self.get_page_count()..overlay.page_count;
        for page_number in new_pages.filter(|number| !overlay.extension_pages.contains(number)) {
            overlay.pages.entry(page_number).or_insert_with(|| Arc::new([0; PAGE_SIZE]));
        }
        if let Some(page) = overlay.pages.get_mut(&FIRST_PAGE_NUMBER) {
            self.store.reclaimer.update_first_page(Arc::make_mut(page));
        }
        let page_count = self.get_page_count().max(overlay.page_count);
        let mut pages: Vec<_> =
            overlay.pages.into_iter().map(|(number, page)| (number, page, 0)).collect();
        pages.sort_unstable_by_key(|(page_number, ..)| *page_number);
        let mut encoder = CommitEncoder::new(self.store.database, page_count);
        if pages.len() > PAGES_PER_INTERRUPT_CHECK {
            encoder.reserve_pages(pages.len() + HEADER_PAGE_COUNT as usize);
        }
        for (index, batch) in pages.chunks_mut(PAGES_PER_INTERRUPT_CHECK).enumerate() {
            if index > 0 {
                interrupt.check()?;
            }
            for (page_number, page, trailer_offset) in batch {
                let before =
                    self.store.table.lock().pages.get(page_number).map(CachedPage::read_page);
                *trailer_offset = encoder.add_unstamped_page(
                    *page_number,
                    before.as_deref(),
                    Arc::make_mut(page),
                );
            }
        }
        Ok(EncodedOverlay { encoder, page_count, pages, kind: CommitKind::Ordinary })
    }

    /// Returns this snapshot's version of every page that `overlay` replaces. This blocks when such a
    /// page is not cached: it was evicted after it was read, or it is a free page, which is overwritten
    /// unread but which an older snapshot still uses.
    pub fn fetch_replaced_pages(
        &self,
        overlay: &EncodedOverlay,
        interrupt: &Interrupt,
    ) -> SqlResult<PageMap> {
        let page_numbers = overlay.pages.iter().map(|(page_number, ..)| *page_number);
        let page_numbers = page_numbers.filter(|&number| number < self.get_page_count());
        let unused = self.store.list_unused_pages(page_numbers.clone());
        let mut replaced =
            self.read_pages(page_numbers.filter(|number| !unused.contains(number)), interrupt)?;
        // Nobody reads these, but a snapshot must still know that they have been replaced.
        replaced.extend(unused.into_iter().map(|number| (number, Arc::new([0; PAGE_SIZE]))));
        Ok(replaced)
    }

    /// Returns the pages, and blocks to fetch those that are not in memory.
    pub(super) fn read_pages(
        &self,
        page_numbers: impl Iterator<Item = PageNumber>,
        interrupt: &Interrupt,
    ) -> SqlResult<PageMap> {
        let (mut pages, mut missing) = (PageMap::default(), Vec::new());
        for page_number in page_numbers {
            match self.find_page(page_number)? {
                Some(page) => drop(pages.insert(page_number, page)),
                None => missing.push(page_number),
            }
        }
        for batch in missing.chunks(MAX_PAGES_PER_FETCH) {
            self.store.start_fetch(batch.iter().copied());
            for &page_number in batch {
                pages.insert(page_number, self.read_page(page_number, interrupt)?);
            }
        }
        Ok(pages)
    }
}

impl PageStore {
    /// Returns whether `overlay` frees far more pages than it writes, so that full disks accept it.
    pub fn is_freeing(&self, overlay: &EncodedOverlay) -> bool {
        let freed_page_count: usize = (overlay.pages.iter())
            .map(|(page_number, page, _)| self.reclaimer.count_freed_pages(*page_number, page))
            .sum();
        overlay.kind != CommitKind::Ordinary
            || freed_page_count > MIN_FREED_TO_WRITTEN_RATIO * overlay.pages.len()
    }

    /// Appends `overlay`, which must be based on the head, and makes it the head. `replaced` is the
    /// result of [`Snapshot::fetch_replaced_pages`], and the caller must not have yielded since.
    pub fn commit_overlay(
        self: &Rc<Self>,
        overlay: EncodedOverlay,
        replaced: PageMap,
        header: Option<&EncodedHeader>,
    ) -> SqlResult<Lsn> {
        let lsn = self.append_overlay(overlay, replaced, header, self.get_head().lsn.next())?;
        self.head.update(|head| Version { lsn, ..head });
        Ok(lsn)
    }

    /// Appends `overlay` and caches its pages. The snapshots before `end_lsn` keep `replaced`.
    pub(super) fn append_overlay(
        self: &Rc<Self>,
        overlay: EncodedOverlay,
        replaced: PageMap,
        header: Option<&EncodedHeader>,
        end_lsn: Lsn,
    ) -> SqlResult<Lsn> {
        let kind = match overlay.kind {
            CommitKind::Ordinary if self.is_freeing(&overlay) => CommitKind::Freeing,
            kind => kind,
        };
        let EncodedOverlay { mut encoder, page_count, mut pages, .. } = overlay;
        let first_lsn = self.log.get_next_lsn();
        for (page_number, page, trailer_offset) in &mut pages {
            stamp_page(Arc::make_mut(page), self.database, *page_number, first_lsn);
            encoder.set_trailer(*trailer_offset, page);
        }
        let lsn = self.append_with_header(encoder, header, kind)?;

        self.preserve_pages(replaced, end_lsn);
        for (page_number, page, _) in pages {
            self.reclaimer.record_written_page(page_number, &page);
            self.cache_page(page_number, page, lsn);
        }
        self.head.update(|head| Version { page_count, ..head });
        Ok(lsn)
    }

    /// Appends a new header. The head does not change, so open transactions are not affected.
    pub fn commit_header(&self, header: &EncodedHeader) -> SqlResult<Lsn> {
        self.append_with_header(
            CommitEncoder::new(self.database, self.head.get().page_count),
            Some(header),
            CommitKind::Ordinary,
        )
    }

    /// Like [`commit_header`](Self::commit_header), for a `kind` that full disks accept.
    pub fn commit_header_on_full_disk(
        &self,
        header: &EncodedHeader,
        kind: CommitKind,
    ) -> SqlResult<Lsn> {
        let encoder = CommitEncoder::new(self.database, self.head.get().page_count);
        self.append_with_header(encoder, Some(header), kind)
    }

    fn append_with_header(
        &self,
        mut encoder: CommitEncoder,
        header: Option<&EncodedHeader>,
        kind: CommitKind,
    ) -> SqlResult<Lsn> {
        let min_page_count = if self.has_header.get() { 0 } else { HEADER_PAGE_COUNT };
        let empty_header = EncodedHeader { bytes: Vec::new(), extensions: Vec::new() };
        let header = header.or((min_page_count > 0).then_some(&empty_header));
        let mut header_pages =
            header.map_or_else(Vec::new, |header| header.list_pages(min_page_count));
        let first_lsn = self.log.get_next_lsn();
        for (page_number, page) in &mut header_pages {
            stamp_page(page, self.database, *page_number, first_lsn);
            encoder.add_page(*page_number, None, page);
        }
        let lsn = self.log.append_with_kind(encoder.finish(), kind)?;
        self.has_header.set(true);
        Ok(lsn)
    }
}
