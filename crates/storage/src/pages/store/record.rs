//! The stored form of one [`Change`].
//!
//! ```text
//! record = checksum:u32 payload
//! ```
//!
//! The payload of an image is a zstd frame, or the page itself if that is no larger. The payload of
//! a patch is its ranges.

use bytes::BufMut;
use celldb_protocol::{Lsn, PAGE_SIZE, Page};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pages::change::{Change, PageKey, Patch};
use crate::pages::compression::compress_page;

/// Ties a record to its page and its table, so that one from an extent's previous use is invalid.
#[derive(Clone, Copy)]
pub struct RecordSeed(u64);

impl RecordSeed {
    pub fn new((database, page_number): PageKey, table_lsn: Lsn) -> RecordSeed {
        let key_bits = database.0.rotate_left(32) ^ u64::from(page_number);
        RecordSeed(xxh3_64_with_seed(&key_bits.to_le_bytes(), table_lsn.0))
    }

    fn compute_checksum(self, payload: &[u8]) -> [u8; 4] {
        (xxh3_64_with_seed(payload, self.0) as u32).to_le_bytes()
    }

    pub fn encode_record(self, payload: &[u8], output: &mut Vec<u8>) {
        output.put_slice(&self.compute_checksum(payload));
        output.put_slice(payload);
    }

    /// Returns the payload of `record`, if that is intact.
    pub fn verify_record(self, record: &[u8]) -> Option<&[u8]> {
        let (checksum, payload) = record.split_first_chunk()?;
        (*checksum == self.compute_checksum(payload)).then_some(payload)
    }
}

pub fn encode_payload(change: &Change) -> Vec<u8> {
    let encode_page = |page: &Page| compress_page(page).unwrap_or_else(|| page.to_vec());
    match change {
        Change::Patch(patch) => patch.merge_ranges(),
        Change::Image(page) => encode_page(page),
        Change::CompressedImage(..) => encode_page(&change.build_page()),
    }
}

/// Adds the effect of `payload` to `change`. Returns `None` if it is a malformed patch.
pub fn apply_payload(payload: &[u8], is_image: bool, change: &mut Change) -> Option<()> {
    if !is_image {
        return change.add_ranges(payload).ok();
    }
    *change = match payload.len() {
        PAGE_SIZE => Change::from_page(payload),
        _ => Change::CompressedImage(payload.into(), Patch::default()),
    };
    Some(())
}
