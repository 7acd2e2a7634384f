//! Assembles verified pages from the cache, the write buffer and the file.

use bytes::Bytes;
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{Lsn, PAGE_SIZE, PageNumber};

use super::cache::Reservation;
use super::change::{Change, PageKey};
use super::device::{Cause, ReadError, Requester};
use super::group::{GroupPages, SharedGroup};
use super::layout::get_slot_offset;

/// Pages of one database, as of `lsn`.
pub struct PageSet {
    pub lsn: Lsn,
    pub page_count: u32,
    /// `None` for a page at or past `page_count`.
    pub pages: Vec<Option<Bytes>>,
}

enum PageSource {
    Absent,
    Cached(Bytes),
    Buffered(Change),
    /// The stored page with a patch on top.
    Stored(Change, Option<Reservation>),
}

/// Returns the LSN of the version of the page that `bytes` is, if it is intact.
pub fn find_page_version(bytes: &[u8], (database, page_number): PageKey) -> Option<Lsn> {
    verify_page(bytes, database, page_number).then_some(get_page_lsn(bytes.try_into().ok()?))
}

/// Reads pages of `requester.database` as of one `applied_lsn` (PAGE-2). If any of them is damaged
/// or newer, returns `None` and starts the repair of the damaged ones.
pub async fn read_pages(
    group: &SharedGroup,
    page_numbers: &[PageNumber],
    requester: Requester,
) -> Option<PageSet> {
    let database = requester.database;
    let keys = page_numbers.iter().map(|&page_number| (database, page_number));
    let (context, file, lsn, page_count, sources, ranges) = {
        let group = Some(group.borrow()).filter(|group| group.is_readable())?;
        let sources: Vec<_> = keys.clone().map(|key| group.find_source(key, requester)).collect();
        let stored_keys = keys
            .clone()
            .zip(&sources)
            .filter(|(_, source)| matches!(source, PageSource::Stored(..)));
        let ranges: Vec<_> = stored_keys
            .filter_map(|(key, _)| group.state.layout.find_slot(key.0, key.1).map(get_slot_offset))
            .map(|offset| offset..offset + PAGE_SIZE as u64)
            .collect();
        let page_count = group.state.layout.get_page_count(database);
        let (context, file) = (group.context.clone(), group.file.clone());
        (context, file, group.state.applied_lsn, page_count, sources, ranges)
    };
    if requester.cause == Cause::Fetch {
        context.miss_counter.increment(ranges.len() as u64);
        context.hit_counter.increment((sources.len() - ranges.len()) as u64);
    }
    let mut results = context.device.read_ranges(&file, &ranges, requester).await.into_iter();

    let mut group = group.borrow_mut();
    let (mut pages, mut is_current) = (Vec::with_capacity(sources.len()), true);
    for (key, source) in keys.zip(sources) {
        let page = match source {
            PageSource::Absent => {
                pages.push(None);
                continue;
            }
            PageSource::Cached(page) => Some(page),
            PageSource::Buffered(image) => group.verify_page(key, image, lsn),
            PageSource::Stored(patch, reservation) => {
                let mut image = match results.next()? {
                    Ok(bytes) => Change::from_page(&bytes),
                    Err(ReadError::Expired) => return None,
                    Err(error) => {
                        tracing::warn!(group = %group.state.group, "{error}");
                        Change::default()
                    }
                };
                image.add_change(&patch);
                let page = group.verify_page(key, image, lsn);
                if let Some((page, reservation)) = page.as_ref().zip(reservation) {
                    let mut cache = context.cache.borrow_mut();
                    cache.insert_page(group.state.group, key, reservation, page);
                }
                page
            }
        };
        is_current &= page.is_some();
        pages.push(page);
    }
    is_current.then_some(PageSet { lsn, page_count, pages })
}

impl GroupPages {
    fn find_source(&self, key: PageKey, requester: Requester) -> PageSource {
        if key.1 >= self.state.layout.get_page_count(key.0) {
            return PageSource::Absent;
        }
        // Other readers would displace useful pages, and scrubbing must reach the disk.
        let mut cache = (requester.cause == Cause::Fetch).then(|| self.context.cache.borrow_mut());
        if let Some(page) = cache.as_mut().and_then(|cache| cache.get_page(self.state.group, key)) {
            return PageSource::Cached(page);
        }
        let change = self.buffer.get_change(key);
        if change.is_image() {
            return PageSource::Buffered(change);
        }
        PageSource::Stored(change, cache.map(|mut cache| cache.reserve_page(self.state.group, key)))
    }

    /// Returns `image` if it is the page's version at `lsn`.
    fn verify_page(&mut self, key: PageKey, image: Change, lsn: Lsn) -> Option<Bytes> {
        let page: Box<[u8]> = image.into_page();
        let Some(version) = find_page_version(&page, key) else {
            self.start_repair(key);
            return None;
        };
        // After a restart, replay mends torn pages without help.
        self.repairs.remove(&key);
        (version <= lsn).then(|| page.into())
    }
}
