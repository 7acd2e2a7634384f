//! Page buffers. With thousands of databases, a request's time is mostly CPU cache misses on them.

use std::cell::RefCell;
use std::sync::Arc;

use celldb_protocol::Page;

const CACHE_LINE_SIZE: usize = 64;
/// Enough for the pages of a few commits.
const MAX_SPARE_PAGES: usize = 64;

thread_local! {
    /// Replaced versions, which their commit has just read and which are still in the CPU cache.
    static SPARE_PAGES: RefCell<Vec<Arc<Page>>> = const { RefCell::new(Vec::new()) };
}

/// Copies `bytes` to a shared page, or returns `None` if its length is not the page size.
pub(super) fn copy_page(bytes: &[u8]) -> Option<Arc<Page>> {
    let content = <&Page>::try_from(bytes).ok()?;
    match SPARE_PAGES.with_borrow_mut(Vec::pop) {
        Some(mut page) => {
            Arc::make_mut(&mut page).copy_from_slice(content);
            Some(page)
        }
        None => Arc::<[u8]>::from(bytes).try_into().ok(),
    }
}

/// Returns a shared page, all of which `fill` must overwrite.
pub(super) fn create_page(fill: impl FnOnce(&mut Page)) -> Arc<Page> {
    let mut page = SPARE_PAGES.with_borrow_mut(Vec::pop).unwrap_or_else(|| Arc::new([0; _]));
    fill(Arc::make_mut(&mut page));
    page
}

/// Keeps `page` for [`copy_page`], unless it is still in use.
pub(super) fn recycle_page(page: Arc<Page>) {
    SPARE_PAGES.with_borrow_mut(|pages| {
        if Arc::strong_count(&page) == 1 && pages.len() < MAX_SPARE_PAGES {
            pages.push(page);
        }
    });
}

/// Returns one bit for each cache line of `page` that a search is likely to read.
pub(super) fn list_searched_lines(page: &Page) -> u64 {
    let ranges =
        celldb_btree::list_searched_bytes(page).into_iter().filter(|range| !range.is_empty());
    ranges.fold(0, |lines, range| {
        let (first, last) = (range.start / CACHE_LINE_SIZE, (range.end - 1) / CACHE_LINE_SIZE);
        lines | (u64::MAX << first & u64::MAX >> (u64::BITS as usize - 1 - last))
    })
}

/// Starts loading `lines` of `page` into the CPU cache. A binary search would
/// otherwise wait for memory once per step.
pub(super) fn prefetch_lines(page: &Page, mut lines: u64) {
    while lines != 0 {
        let line = &page[lines.trailing_zeros() as usize * CACHE_LINE_SIZE..];
        lines &= lines - 1;
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch has no effect on the program, and x86-64 always has SSE.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(
                line.as_ptr().cast(),
            );
        }
        #[cfg(not(target_arch = "x86_64"))]
        std::hint::black_box(line[0]);
    }
}
