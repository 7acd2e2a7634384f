//! Compresses single pages with zstd.

use std::cell::RefCell;

use celldb_protocol::{PAGE_SIZE, Page};
use zstd::zstd_safe::{CCtx, CompressionLevel, DCtx, compress_bound};

/// The lowest level with entropy coding, which is what shrinks keys. See `journal/page-store.md`.
const COMPRESSION_LEVEL: CompressionLevel = 1;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

/// Returns a zstd frame, or `None` unless that is shorter than `page`.
pub fn compress_page(page: &Page) -> Option<Vec<u8>> {
    let mut frame = Vec::with_capacity(compress_bound(PAGE_SIZE));
    let result =
        COMPRESSOR.with_borrow_mut(|context| context.compress(&mut frame, page, COMPRESSION_LEVEL));
    result.is_ok_and(|length| length < PAGE_SIZE).then_some(frame)
}

/// Returns `None` if `frame` is malformed or does not hold exactly one page.
pub fn decompress_page(frame: &[u8]) -> Option<Box<Page>> {
    let mut page = Vec::with_capacity(PAGE_SIZE);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut page, frame)).ok()?;
    page.try_into().ok()
}
