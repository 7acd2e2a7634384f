//! Announces pages before they are read, so that one round trip fetches many. A wrong guess costs a
//! transfer and changes no answer.

use std::cell::Cell;
use std::sync::Arc;

use celldb_protocol::Page;
use celldb_sql_types::SqlResult;

use crate::pages::create_link_error;
use crate::search::{Frame, find_path};
use crate::{Direction, PageId, PageSource, Position};

/// A short range can cross into a second leaf, so only the third starts a read-ahead.
const MIN_ENTERED_LEAF_COUNT: u32 = 2;
const MAX_WINDOW_SIZE: usize = 128;
/// A window is this multiple of the leaves that the scan has entered.
const WINDOW_GROWTH_FACTOR: usize = 3;
/// Ends a prefetch whose pages are evicted as fast as they arrive.
const MAX_ROUND_TRIP_COUNT: usize = 8;

/// The children of one interior page that a scan has announced.
#[derive(Default)]
pub(crate) struct ReadAhead {
    parent_id: PageId,
    /// The number of children, in the direction of the scan, that are passed or announced.
    announced_count: u32,
}

impl ReadAhead {
    /// Called before a scan enters the current child of `parent`.
    pub fn announce_children(
        &mut self,
        pages: &dyn PageSource,
        parent: &Frame,
        direction: Direction,
        entered_leaf_count: u32,
    ) {
        let max_size = pages.get_prefetch_limit().min(MAX_WINDOW_SIZE);
        if entered_leaf_count < MIN_ENTERED_LEAF_COUNT || max_size == 0 {
            return;
        }
        // Converts between the index of a child and its rank in the direction of the scan.
        let orient_index = |index| match direction {
            Direction::Forward => index,
            Direction::Backward => parent.get_cell_count() - index,
        };
        let rank = orient_index(parent.index);
        let start = match self.parent_id == parent.page_id {
            true => rank.max(self.announced_count as usize),
            false => rank,
        };
        let size = (entered_leaf_count as usize * WINDOW_GROWTH_FACTOR).min(max_size);
        // A long scan has two windows in flight, so that the transfer overlaps with its work.
        if start > rank + if size == max_size { size } else { 0 } {
            return;
        }
        let end = (start + size).min(parent.get_cell_count() + 1);
        let children = (start..end).filter_map(|rank| parent.get_child(orient_index(rank)).ok());
        if start < end {
            pages.announce_pages(&children.collect::<Vec<_>>());
        }
        *self = Self { parent_id: parent.page_id, announced_count: end as u32 };
    }
}

/// Fails a read that would block, and records its page.
struct CachedPages<'a> {
    pages: &'a dyn PageSource,
    missing_page: Cell<Option<PageId>>,
}

impl PageSource for CachedPages<'_> {
    fn get_page_count(&self) -> u32 {
        self.pages.get_page_count()
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.pages.find_page(page_id).ok_or_else(|| {
            self.missing_page.set(Some(page_id));
            create_link_error(page_id)
        })
    }
}

/// Runs `read` without blocking, and returns the page for which it would have waited first.
pub fn find_missing_page<T>(
    pages: &dyn PageSource,
    read: impl FnOnce(&dyn PageSource) -> SqlResult<T>,
) -> Option<PageId> {
    let cached_pages = CachedPages { pages, missing_page: Cell::new(None) };
    read(&cached_pages).err().and(cached_pages.missing_page.get())
}

/// Fetches the paths to `targets`, each a root and a position, with one round trip per level.
pub fn prefetch_positions(pages: &dyn PageSource, targets: &[(PageId, Position)]) -> SqlResult<()> {
    let mut targets = targets[..targets.len().min(pages.get_prefetch_limit())].to_vec();
    for _ in 0..MAX_ROUND_TRIP_COUNT {
        let mut page_ids = Vec::new();
        targets.retain(|&(root, position)| {
            let page_id = find_missing_page(pages, |pages| find_path(pages, root, position));
            page_ids.extend(page_id);
            page_id.is_some()
        });
        if page_ids.is_empty() {
            break;
        }
        page_ids.sort_unstable();
        page_ids.dedup();
        pages.announce_pages(&page_ids);
        page_ids.into_iter().try_for_each(|page_id| pages.read_page(page_id).map(drop))?;
    }
    Ok(())
}
