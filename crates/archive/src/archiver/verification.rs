//! Tells the log node when its archiver has first compared the cell with the archive.

use std::sync::atomic::{AtomicU64, Ordering};

use super::Archiver;

const PENDING: u64 = u64::MAX;

/// A process has at most one archiver.
static VERIFIED_MAP_VERSION: AtomicU64 = AtomicU64::new(0);

/// Returns a version of the cell map that has the result of the comparison: 0 without an archiver,
/// and `u64::MAX` until the comparison has ended or failed.
pub fn get_verified_map_version() -> u64 {
    VERIFIED_MAP_VERSION.load(Ordering::Relaxed)
}

pub(super) fn begin_verification() {
    VERIFIED_MAP_VERSION.store(PENDING, Ordering::Relaxed);
}

impl Archiver {
    pub(super) async fn end_verification(&self) {
        if get_verified_map_version() == PENDING
            && let Ok(version) = self.reader.read_map_version().await
        {
            VERIFIED_MAP_VERSION.store(version, Ordering::Relaxed);
        }
    }
}
