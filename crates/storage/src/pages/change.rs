//! The combined effect of consecutive commits on one page.

use celldb_protocol::commit::{CommitError, PageDelta, apply_ranges, encode_range, visit_ranges};
use celldb_protocol::{DatabaseId, PAGE_SIZE, Page, PageNumber};

use super::compression::decompress_page;

pub type PageKey = (DatabaseId, PageNumber);

#[derive(Clone)]
pub enum Change {
    /// The whole page, which need not be valid.
    Image(Box<Page>),
    /// The whole page, as a zstd frame with a patch on top. It takes less than half of the memory.
    CompressedImage(Box<[u8]>, Patch),
    Patch(Patch),
}

/// Byte ranges that overwrite a page, in the encoding of a commit. Later ones take precedence.
#[derive(Clone, Default)]
pub struct Patch(Vec<u8>);

impl Default for Change {
    fn default() -> Change {
        Change::Patch(Patch::default())
    }
}

impl Change {
    pub fn from_page(bytes: &[u8]) -> Change {
        Change::Image(Box::<[u8]>::from(bytes).try_into().expect("`bytes` is a whole page"))
    }

    pub fn add_delta(&mut self, delta: &PageDelta<'_>) -> Result<(), CommitError> {
        if delta.is_reset {
            *self = Change::Image(Box::new([0; PAGE_SIZE]));
        }
        self.add_ranges(delta.ranges)
    }

    pub fn add_ranges(&mut self, ranges: &[u8]) -> Result<(), CommitError> {
        match self {
            Change::Image(page) => apply_ranges(ranges, page),
            Change::CompressedImage(frame, patch)
                if frame.len() + patch.0.len() + ranges.len() >= PAGE_SIZE =>
            {
                *self = Change::Image(self.build_page());
                self.add_ranges(ranges)
            }
            Change::CompressedImage(_, patch) | Change::Patch(patch) => patch.add_ranges(ranges),
        }
    }

    pub fn add_change(&mut self, newer: &Change) {
        match newer {
            Change::Image(_) | Change::CompressedImage(..) => self.clone_from(newer),
            Change::Patch(patch) => self.add_ranges(&patch.0).expect("a patch has valid ranges"),
        }
    }

    pub fn is_image(&self) -> bool {
        !matches!(self, Change::Patch(_))
    }

    /// A patch is applied to zeros, and so is that of a malformed frame. The resulting page fails
    /// verification.
    pub fn build_page(&self) -> Box<Page> {
        match self {
            Change::Image(page) => page.clone(),
            Change::CompressedImage(frame, patch) => {
                let mut page = decompress_page(frame).unwrap_or_else(|| Box::new([0; PAGE_SIZE]));
                patch.apply_to_page(&mut page);
                page
            }
            Change::Patch(patch) => Box::new(patch.apply_to_zeros()),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        /// The key and the value in a map, and the allocator's rounding.
        const ENTRY_BYTES: usize = 96;
        match self {
            Change::Image(_) => ENTRY_BYTES + PAGE_SIZE,
            Change::CompressedImage(frame, patch) => ENTRY_BYTES + frame.len() + patch.0.capacity(),
            Change::Patch(patch) => ENTRY_BYTES + patch.0.capacity(),
        }
    }
}

impl Patch {
    /// The ranges of a page that changes often are merged whenever they outgrow their allocation
    /// and this size.
    const MIN_MERGE_BYTES: usize = 1024;

    fn add_ranges(&mut self, ranges: &[u8]) -> Result<(), CommitError> {
        visit_ranges(ranges, |_, _| {})?;
        if self.0.len() >= Self::MIN_MERGE_BYTES && self.0.len() + ranges.len() > self.0.capacity()
        {
            self.0 = self.merge_ranges();
            self.0.reserve_exact(self.0.len() + ranges.len());
        }
        self.0.extend_from_slice(ranges);
        Ok(())
    }

    /// Returns ranges with the same effect that neither overlap nor touch.
    pub fn merge_ranges(&self) -> Vec<u8> {
        let mut spans = Vec::new();
        visit_ranges(&self.0, |offset, bytes| spans.push(offset..offset + bytes.len()))
            .expect("a patch has valid ranges");
        if spans.is_sorted_by(|left, right| left.end < right.start) {
            return self.0.clone();
        }
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, span| {
            let is_joined = next.start <= span.end;
            if is_joined {
                span.end = span.end.max(next.end);
            }
            is_joined
        });
        let (page, mut ranges) = (self.apply_to_zeros(), Vec::new());
        spans.into_iter().for_each(|span| encode_range(&mut ranges, span.start, &page[span]));
        ranges
    }

    fn apply_to_zeros(&self) -> Page {
        let mut page = [0; PAGE_SIZE];
        self.apply_to_page(&mut page);
        page
    }

    fn apply_to_page(&self, page: &mut Page) {
        apply_ranges(&self.0, page).expect("a patch has valid ranges");
    }
}
