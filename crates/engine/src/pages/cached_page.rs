//! The newest version of one page, and the record of its use.

use std::mem::{replace, take};
use std::sync::Arc;

use celldb_protocol::{Lsn, PAGE_SIZE, Page};

use super::buffer::{list_searched_lines, prefetch_lines, recycle_page};
use super::cache::UseClock;
use super::packed_page::PackedPage;

/// An unused page survives at most this many attempts to evict it.
const MAX_USE_COUNT: u8 = 3;
/// An entry in a hash table that is about two thirds full.
const ENTRY_BYTES: usize = 84;
/// Allocators round a size up to one of this many classes between two powers of two.
const SIZE_CLASS_COUNT: usize = 4;
/// A page is probably still in the CPU cache after this many reads of other pages.
const CPU_CACHE_READ_COUNT: u32 = 256;

enum Content {
    /// The second field is the result of [`list_searched_lines`].
    Unpacked(Arc<Page>, u64),
    Packed(PackedPage),
}

impl From<Arc<Page>> for Content {
    fn from(page: Arc<Page>) -> Self {
        let lines = list_searched_lines(&page);
        Self::Unpacked(page, lines)
    }
}

pub(super) struct CachedPage {
    content: Content,
    /// The commit that produced this version, or zero if it was fetched.
    pub lsn: Lsn,
    /// The uses after the first, which may come long after a read-ahead has fetched the page.
    use_count: u8,
    last_use_time: Option<u32>,
    /// The number of the last read on the owner's thread.
    last_read_number: u32,
    /// Whether that thread has read the page since the last attempt to pack it.
    was_read: bool,
}

impl CachedPage {
    pub fn new(page: Arc<Page>, lsn: Lsn) -> Self {
        Self {
            // An interior page serves many leaves, so it passes probation without a second use.
            use_count: celldb_btree::is_interior_page(&page).into(),
            content: page.into(),
            lsn,
            last_use_time: None,
            last_read_number: 0,
            was_read: false,
        }
    }

    pub fn is_unpacked(&self) -> bool {
        matches!(self.content, Content::Unpacked(..))
    }

    /// Returns the page, as a copy unless it is unpacked.
    pub fn read_page(&self) -> Arc<Page> {
        match &self.content {
            Content::Unpacked(page, _) => page.clone(),
            Content::Packed(packed) => packed.unpack(),
        }
    }

    /// Must precede [`read_page`](Self::read_page), whose atomic count waits for the first line.
    pub fn prefetch_page(&self) {
        if let Content::Unpacked(page, lines) = &self.content {
            prefetch_lines(page, *lines);
        }
    }

    /// Prepares a [`read_page`](Self::read_page) on the owner's thread.
    pub fn record_read(&mut self, read_number: u32) {
        if read_number.wrapping_sub(self.last_read_number) > CPU_CACHE_READ_COUNT {
            self.prefetch_page();
        }
        (self.last_read_number, self.was_read) = (read_number, self.is_unpacked());
    }

    pub fn set_page(&mut self, page: Arc<Page>) {
        self.replace_content(page.into());
    }

    pub fn unpack(&mut self) {
        self.set_page(self.read_page());
    }

    /// Packs the page, unless it has been read since the last call. Returns whether it is packed.
    pub fn try_pack(&mut self) -> bool {
        if let (false, Content::Unpacked(page, _)) = (take(&mut self.was_read), &self.content) {
            self.replace_content(Content::Packed(PackedPage::new(page)));
        }
        !self.is_unpacked()
    }

    pub fn recycle(self) {
        if let Content::Unpacked(page, _) = self.content {
            recycle_page(page);
        }
    }

    fn replace_content(&mut self, content: Content) {
        if let Content::Unpacked(page, _) = replace(&mut self.content, content) {
            recycle_page(page);
        }
    }

    /// Returns the memory that the page occupies, including the overhead of the allocator.
    pub fn get_size(&self) -> usize {
        let size = match &self.content {
            Content::Unpacked(..) => PAGE_SIZE + size_of::<[usize; 2]>(),
            Content::Packed(packed) => packed.get_size(),
        };
        ENTRY_BYTES + size.next_multiple_of(size.next_power_of_two().div_ceil(2 * SIZE_CLASS_COUNT))
    }

    pub fn record_use(&mut self, clock: UseClock) {
        match self.last_use_time {
            Some(time) if !clock.is_new_use(time) => return,
            Some(_) => self.use_count = MAX_USE_COUNT.min(self.use_count + 1),
            None => {}
        }
        self.last_use_time = Some(clock.time);
    }

    pub fn is_reused(&self) -> bool {
        self.use_count > 0
    }

    /// Forgets one use, and returns whether there was one.
    pub fn take_use(&mut self) -> bool {
        let was_used = self.use_count > 0;
        self.use_count = self.use_count.saturating_sub(1);
        was_used
    }

    /// Such a page is cheap to keep, and is most likely a root or the last leaf of a table.
    pub fn is_sparse(&self) -> bool {
        matches!(&self.content, Content::Packed(packed) if packed.get_size() <= PAGE_SIZE / 2)
    }
}
