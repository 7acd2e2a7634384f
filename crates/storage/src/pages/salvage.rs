//! Lets a merge pass records that the disk cannot read.
//!
//! Such a record may be intact, and the only copy, so the merge must not drop it for nothing. It waits
//! until the page can be read, which a repair from a peer brings about, and stores that version. By
//! PAGE-1, a newer version may stand in for an older one.

use super::device::{Cause, Requester};
use super::group::SharedGroup;
use super::read::read_pages;
use super::store::RecordBatch;

/// Bounds the repairs that run at once.
const PAGES_PER_READ: usize = 256;

/// Replaces the records of each page in `batch` of which one is missing.
pub async fn replace_unreadable_records(group: &SharedGroup, batch: &mut RecordBatch) {
    let (context, keys) = (group.borrow().context.clone(), batch.list_unreadable_pages());
    let databases = keys.chunk_by(|left, right| left.0 == right.0);
    for keys in databases.flat_map(|keys| keys.chunks(PAGES_PER_READ)) {
        let requester = Requester { database: keys[0].0, ..Cause::Scrub.into() };
        let page_numbers = Vec::from_iter(keys.iter().map(|key| key.1));
        let page_set = loop {
            if let Some(page_set) = read_pages(group, &page_numbers, requester).await {
                break page_set;
            }
            // A copy needs merges and allows no repair, but its source has every page.
            if group.borrow().is_removed || group.borrow().has_copy_source() {
                return group.borrow_mut().restart_scrub();
            }
            for _ in 0..context.options.peer_timeout_ticks {
                context.wait_for_tick().await;
            }
        };
        for (key, page) in keys.iter().zip(page_set.pages) {
            page.into_iter().for_each(|page| batch.replace_page(*key, page));
        }
    }
}
