//! The payload of a log record: the byte ranges that one commit changes in one database.
//!
//! ```text
//! commit = version:u8 database:u64 page_count:u32 delta*
//! delta  = page_number:u32 is_reset:u8 length:u16 range*      `length` bytes of ranges
//! range  = offset:u16 length:u16 bytes
//! ```
//!
//! Integers are little-endian. A range overwrites bytes without reading them, so replaying commits
//! in order over any mixture of older and newer page content yields the newest version.

use bytes::{Buf, BufMut, Bytes};

use crate::page::{PAGE_CONTENT_SIZE, PAGE_TRAILER_SIZE};
use crate::{DatabaseId, PAGE_SIZE, Page, PageNumber};

const FORMAT_VERSION: u8 = 1;
/// Pages are compared in words, and in blocks of words to skip unchanged regions quickly.
const WORD_SIZE: usize = 8;
const BLOCK_SIZE: usize = 64;
static ZERO_PAGE: Page = [0; PAGE_SIZE];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    #[error("commit has format version {0}, but this release reads version {FORMAT_VERSION}")]
    UnknownVersion(u8),
    #[error("commit is truncated or has a range outside its page")]
    Malformed,
}

impl From<bytes::TryGetError> for CommitError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}

pub struct CommitEncoder {
    output: Vec<u8>,
}

impl CommitEncoder {
    /// Starts a commit after which `database` has `page_count` pages. A commit that grows the
    /// database must add every new page. A `page_count` of 0 deletes the database.
    pub fn new(database: DatabaseId, page_count: u32) -> Self {
        let mut output = Vec::with_capacity(PAGE_SIZE);
        output.put_u8(FORMAT_VERSION);
        output.put_u64_le(database.0);
        output.put_u32_le(page_count);
        Self { output }
    }

    /// Adds the stamped page `after`. `before` is its previous version, if the caller has it.
    pub fn add_page(&mut self, page_number: PageNumber, before: Option<&Page>, after: &Page) {
        self.output.put_u32_le(page_number);
        self.output.put_u8(before.is_none().into());
        self.output.put_u16_le(0);
        let ranges_offset = self.output.len();
        self.add_ranges(before.unwrap_or(&ZERO_PAGE), after);
        let length = (self.output.len() - ranges_offset) as u16;
        self.output[ranges_offset - 2..ranges_offset].copy_from_slice(&length.to_le_bytes());
    }

    /// Adds `page` before its LSN is known. It overwrites the trailer with a placeholder, and returns
    /// the offset for [`set_trailer`](Self::set_trailer).
    pub fn add_unstamped_page(
        &mut self,
        page_number: PageNumber,
        before: Option<&Page>,
        page: &mut Page,
    ) -> usize {
        // Every byte differs, so the last range ends with the whole trailer.
        let previous_trailer = &before.unwrap_or(&ZERO_PAGE)[PAGE_CONTENT_SIZE..];
        for (byte, previous) in page[PAGE_CONTENT_SIZE..].iter_mut().zip(previous_trailer) {
            *byte = !previous;
        }
        self.add_page(page_number, before, page);
        self.output.len() - PAGE_TRAILER_SIZE
    }

    /// Replaces the placeholder at `offset` with the trailer of the stamped `page`.
    pub fn set_trailer(&mut self, offset: usize, page: &Page) {
        self.output[offset..][..PAGE_TRAILER_SIZE].copy_from_slice(&page[PAGE_CONTENT_SIZE..]);
    }

    /// Makes room for `page_count` whole pages, so that a large commit is not copied as it grows.
    pub fn reserve_pages(&mut self, page_count: usize) {
        const DELTA_OVERHEAD_BYTES: usize = 16;
        self.output.reserve(page_count * (PAGE_SIZE + DELTA_OVERHEAD_BYTES));
    }

    pub fn finish(self) -> Bytes {
        self.output.into()
    }

    fn add_ranges(&mut self, before: &Page, after: &Page) {
        let (before_blocks, after_blocks) =
            (before.as_chunks::<BLOCK_SIZE>().0, after.as_chunks::<BLOCK_SIZE>().0);
        let mut range = 0..0;
        for (block_index, (before_block, after_block)) in
            before_blocks.iter().zip(after_blocks).enumerate()
        {
            if are_blocks_equal(before_block, after_block) {
                continue;
            }
            let words = before_block
                .as_chunks::<WORD_SIZE>()
                .0
                .iter()
                .zip(after_block.as_chunks::<WORD_SIZE>().0);
            for (word_index, _) in
                words.enumerate().filter(|(_, (before_word, after_word))| before_word != after_word)
            {
                let offset = block_index * BLOCK_SIZE + word_index * WORD_SIZE;
                if offset != range.end {
                    encode_range(&mut self.output, range.start, &after[range]);
                    range = offset..offset;
                }
                range.end += WORD_SIZE;
            }
        }
        encode_range(&mut self.output, range.start, &after[range]);
    }
}

/// Compiles to a few vector instructions, whereas `==` calls `memcmp`.
fn are_blocks_equal(left: &[u8; BLOCK_SIZE], right: &[u8; BLOCK_SIZE]) -> bool {
    left.iter().zip(right).fold(true, |is_equal, (left, right)| is_equal & (left == right))
}

/// A decoded commit. Iterating over it yields its page deltas.
#[derive(Clone, Debug)]
pub struct Commit<'a> {
    pub database: DatabaseId,
    /// Size of the database after the commit. 0 deletes the database.
    pub page_count: u32,
    deltas: &'a [u8],
}

impl<'a> Commit<'a> {
    pub fn decode(mut payload: &'a [u8]) -> Result<Self, CommitError> {
        let version = payload.try_get_u8()?;
        if version != FORMAT_VERSION {
            return Err(CommitError::UnknownVersion(version));
        }
        let database = DatabaseId(payload.try_get_u64_le()?);
        let page_count = payload.try_get_u32_le()?;
        Ok(Self { database, page_count, deltas: payload })
    }

    fn decode_delta(&mut self) -> Result<PageDelta<'a>, CommitError> {
        let page_number = self.deltas.try_get_u32_le()?;
        let is_reset = self.deltas.try_get_u8()? != 0;
        Ok(PageDelta { page_number, is_reset, ranges: take_prefixed_bytes(&mut self.deltas)? })
    }
}

impl<'a> Iterator for Commit<'a> {
    type Item = Result<PageDelta<'a>, CommitError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.deltas.is_empty()).then(|| self.decode_delta().inspect_err(|_| self.deltas = &[]))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PageDelta<'a> {
    pub page_number: PageNumber,
    /// Whether the delta defines the whole page, so that its previous content is not needed.
    pub is_reset: bool,
    /// The encoded ranges. Those of two deltas, concatenated, have the effect of both.
    pub ranges: &'a [u8],
}

impl PageDelta<'_> {
    pub fn apply(&self, page: &mut Page) -> Result<(), CommitError> {
        if self.is_reset {
            page.fill(0);
        }
        apply_ranges(self.ranges, page)
    }
}

pub fn encode_range(output: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if !bytes.is_empty() {
        output.put_u16_le(offset as u16);
        output.put_u16_le(bytes.len() as u16);
        output.put_slice(bytes);
    }
}

pub fn apply_ranges(ranges: &[u8], page: &mut Page) -> Result<(), CommitError> {
    visit_ranges(ranges, |offset, bytes| page[offset..][..bytes.len()].copy_from_slice(bytes))
}

/// Passes the offset and the bytes of each of the encoded `ranges` to `visit`.
pub fn visit_ranges(
    mut ranges: &[u8],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<(), CommitError> {
    while !ranges.is_empty() {
        let offset = usize::from(ranges.try_get_u16_le()?);
        let bytes = take_prefixed_bytes(&mut ranges)?;
        if offset + bytes.len() > PAGE_SIZE {
            return Err(CommitError::Malformed);
        }
        visit(offset, bytes);
    }
    Ok(())
}

fn take_prefixed_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], CommitError> {
    let length = usize::from(input.try_get_u16_le()?);
    input.split_off(..length).ok_or(CommitError::Malformed)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn apply_commit(payload: &[u8], page: &mut Page) -> Result<(), CommitError> {
        Commit::decode(payload)?.try_for_each(|delta| delta?.apply(page))
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn replay_repairs_torn_page(
            edits in vec(vec((0..PAGE_SIZE, any::<u8>()), 0..600), 1..4),
            has_previous_version: bool,
            torn_offset in 0..PAGE_SIZE,
        ) {
            let first_version = [1; PAGE_SIZE];
            let mut newest_version = first_version;
            let mut payloads = Vec::new();
            for commit_edits in edits {
                let before = newest_version;
                commit_edits.into_iter().for_each(|(offset, byte)| newest_version[offset] = byte);
                let mut encoder = CommitEncoder::new(DatabaseId(5), 8);
                encoder.add_page(7, has_previous_version.then_some(&before), &newest_version);
                payloads.push(encoder.finish());
            }
            let mut page = first_version;
            page[torn_offset..].copy_from_slice(&newest_version[torn_offset..]);
            for payload in &payloads {
                apply_commit(payload, &mut page)?;
            }
            prop_assert_eq!(page, newest_version);
        }
    }

    #[test]
    fn rejects_truncated_commit_and_unknown_version() {
        let mut encoder = CommitEncoder::new(DatabaseId(5), 1);
        encoder.add_page(0, None, &[1; PAGE_SIZE]);
        let payload = encoder.finish();
        let mut page = ZERO_PAGE;
        assert_eq!(
            apply_commit(&payload[..payload.len() - 1], &mut page),
            Err(CommitError::Malformed)
        );
        assert_eq!(apply_commit(&[9], &mut page), Err(CommitError::UnknownVersion(9)));
    }
}
