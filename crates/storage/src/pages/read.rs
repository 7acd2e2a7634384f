//! Assembles verified pages from the cache, the write buffer and the store.

use std::ops::Range;

use bytes::Bytes;
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{Lsn, Page, PageNumber};
use itertools::Itertools;

use super::cache::Reservation;
use super::change::{Change, PageKey};
use super::device::{Cause, ReadError, Requester};
use super::group::{GroupPages, SharedGroup};
use super::store::{Locator, RecordBatch};

/// More records or pages are decoded in a job, so that they do not delay other fetches.
const MAX_INLINE_RECORD_COUNT: usize = 32;
/// A fetch that needs this many records for a page stores the result as a new image.
const MIN_REWRITTEN_RECORD_COUNT: usize = 3;

/// Pages of one database, as of `lsn`.
pub struct PageSet {
    pub lsn: Lsn,
    pub page_count: u32,
    /// `None` for a page that is at or past `page_count`, or has not changed.
    pub pages: Vec<Option<Bytes>>,
}

enum PageSource {
    Omitted,
    Cached(Change),
    Assembled {
        /// Indexes in the batch.
        records: Range<usize>,
        /// The buffered change, and then its sum with `records`.
        change: Change,
        reservation: Option<Reservation>,
    },
}

/// Where some pages are at one `applied_lsn`.
struct ReadPlan {
    lsn: Lsn,
    page_count: u32,
    sources: Vec<(PageKey, PageSource)>,
    batch: RecordBatch,
    /// The unverified page of each of `sources`, once they are decoded.
    pages: Vec<Option<Box<Page>>>,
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
    read_changed_pages(group, page_numbers, Lsn::ZERO, requester).await
}

/// Like [`read_pages`], but skips pages that are known not to have changed after `changed_after`.
pub async fn read_changed_pages(
    group: &SharedGroup,
    page_numbers: &[PageNumber],
    changed_after: Lsn,
    requester: Requester,
) -> Option<PageSet> {
    let (context, files) = (group.borrow().context.clone(), group.borrow().store.files.clone());
    let keys = page_numbers.iter().map(|&page_number| (requester.database, page_number));
    let mut locator = Locator::new(&context.indexes);
    let mut permit = None;
    let mut plan = loop {
        let plan =
            group.borrow().plan_read(keys.clone(), changed_after, requester, &mut locator)?;
        if permit.is_none() && (!locator.is_complete() || plan.batch.get_record_count() > 0) {
            permit = Some(context.device.admit_request(requester, page_numbers.len()).await?);
        }
        if locator.is_complete() {
            break plan;
        }
        tolerate_damage(locator.load_missing_indexes(&context.device, &files, requester).await);
    };
    tolerate_damage(plan.batch.read_records(&context.device, &files, requester).await);
    drop(permit);
    let page_count = plan.sources.iter().filter_map(|(_, source)| source.get_change()).count();
    let is_long = plan.batch.get_record_count().max(page_count) > MAX_INLINE_RECORD_COUNT;
    let plan = context.device.run_computation(is_long, || plan.decode_records()).await.ok()?;
    group.borrow_mut().finish_read(plan, requester.cause)
}

/// What cannot be read fails verification later, and is repaired.
fn tolerate_damage(result: Result<(), ReadError>) {
    if let Err(error) = result {
        tracing::warn!("{error}");
    }
}

impl PageSource {
    fn get_change(&self) -> Option<&Change> {
        match self {
            PageSource::Omitted => None,
            PageSource::Cached(change) | PageSource::Assembled { change, .. } => Some(change),
        }
    }
}

impl ReadPlan {
    fn decode_records(mut self) -> ReadPlan {
        let batch = std::mem::take(&mut self.batch);
        for (_, source) in &mut self.sources {
            if let PageSource::Assembled { records, change, .. } = source
                && !change.is_image()
            {
                let patch = std::mem::replace(change, batch.decode_change(records.clone()));
                change.add_change(&patch);
            }
            self.pages.push(source.get_change().map(Change::build_page));
        }
        self
    }
}

impl GroupPages {
    fn plan_read(
        &self,
        keys: impl Iterator<Item = PageKey>,
        changed_after: Lsn,
        requester: Requester,
        locator: &mut Locator<'_>,
    ) -> Option<ReadPlan> {
        if !self.is_readable() {
            return None;
        }
        let page_count = self.state.catalog.get_page_count(requester.database);
        // Other readers would displace useful pages, and scrubbing must reach the disk.
        let mut cache = (requester.cause == Cause::Fetch).then(|| self.context.cache.borrow_mut());
        let mut batch = RecordBatch::default();
        let mut find_source = |key: PageKey| {
            if key.1 >= page_count
                || (changed_after > Lsn::ZERO
                    && !self.buffer.has_change(key)
                    && !locator.may_have_changed(&self.store, key, changed_after))
            {
                return PageSource::Omitted;
            }
            if let Some(image) = cache.as_mut().and_then(|cache| cache.get_page(self.id, key)) {
                return PageSource::Cached(image);
            }
            let change = self.buffer.get_change(key);
            if change.is_image() {
                return PageSource::Assembled { records: 0..0, change, reservation: None };
            }
            let records = locator.locate_page(&self.store, key, &mut batch);
            let reservation = cache.as_mut().map(|cache| cache.reserve_page(self.id, key));
            PageSource::Assembled { records, change, reservation }
        };
        let sources = keys.map(|key| (key, find_source(key))).collect();
        Some(ReadPlan {
            lsn: self.state.applied_lsn,
            page_count,
            sources,
            batch,
            pages: Vec::new(),
        })
    }

    fn finish_read(&mut self, plan: ReadPlan, cause: Cause) -> Option<PageSet> {
        let ReadPlan { lsn, page_count, sources, pages: decoded_pages, .. } = plan;
        let (mut pages, mut is_current, mut miss_count) = (Vec::new(), true, 0);
        for ((key, source), page) in sources.into_iter().zip_eq(decoded_pages) {
            let mut page = page.map(|page| Bytes::from(page as Box<[u8]>));
            if let PageSource::Assembled { records, change, reservation } = source {
                page = page.filter(|page| self.verify_page(key, page, lsn, cause));
                is_current &= page.is_some();
                miss_count += u64::from(!records.is_empty());
                if let Some((page, reservation)) = page.as_ref().zip(reservation) {
                    // Patches alone can define a page, if they cover all of its bytes that are not 0.
                    let image = if change.is_image() { change } else { Change::from_page(page) };
                    self.keep_fetched_page(key, image, reservation, records.len());
                }
            }
            pages.push(page);
        }
        if cause == Cause::Fetch {
            self.context.miss_counter.increment(miss_count);
            self.context.hit_counter.increment(pages.len() as u64 - miss_count);
        }
        is_current.then_some(PageSet { lsn, page_count, pages })
    }

    /// Returns whether `page` is the version at `lsn`.
    fn verify_page(&mut self, key: PageKey, page: &[u8], lsn: Lsn, cause: Cause) -> bool {
        let Some(version) = find_page_version(page, key) else {
            self.start_repair(key, cause);
            return false;
        };
        // Replay mends a page that was ahead of it without help.
        self.repairs.remove(&key);
        version <= lsn
    }

    fn keep_fetched_page(
        &mut self,
        key: PageKey,
        image: Change,
        reservation: Reservation,
        record_count: usize,
    ) {
        if !self.context.cache.borrow_mut().end_reservation(self.id, key, reservation) {
            return;
        }
        if record_count >= MIN_REWRITTEN_RECORD_COUNT && !self.context.has_backlog() {
            self.replace_page(key, image);
        } else {
            self.context.cache.borrow_mut().insert_page(self.id, key, image);
        }
    }
}
