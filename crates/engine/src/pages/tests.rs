//! Tests of the invariants PAGE-1 to PAGE-4, without B-trees.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_btree::PageSource;
use celldb_protocol::page::MAX_FETCH_PAGE_COUNT;
use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, Page};
use celldb_sql_types::{SqlError, SqlResult, SqlState};
use tokio::task::{JoinHandle, LocalSet, spawn_local, yield_now};

use super::sqlite_file::{AllocationState, FIRST_PAGE_NUMBER, PageList, Trunk};
use super::*;
use crate::interrupt::Interrupt;
use crate::scheduler::{Scheduler, Tenant};
use crate::testing::MemoryLog;
use crate::{block_on, run_coroutine};

const CACHE_PAGE_COUNT: usize = 8;
const SNAPSHOT_PAGE_COUNT: usize = 32;
const PAGES: std::ops::Range<PageNumber> = HEADER_PAGE_COUNT..100;
/// A page that the first fetch of a database does not include.
const COLD_PAGE: PageNumber = 50;

struct Fixture {
    log: Rc<MemoryLog>,
    cache: Rc<PageCache>,
    store: Rc<PageStore>,
}

fn create_header(bytes: &[u8]) -> EncodedHeader {
    EncodedHeader { bytes: bytes.to_vec(), extensions: Vec::new() }
}

fn create_interrupt() -> Interrupt {
    Interrupt::new(Rc::new(Tenant::new_unlimited(Rc::new(Scheduler::new(Duration::MAX)))))
}

/// Returns the first byte of the page.
fn read_page(snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<u8> {
    match snapshot.find_page(page_number)? {
        Some(page) => Ok(page[0]),
        None => Ok(snapshot.fetch_page(page_number, &create_interrupt())?[0]),
    }
}

impl Fixture {
    fn open(log: Rc<MemoryLog>) -> (Self, Option<Vec<u8>>) {
        let cache =
            Rc::new(PageCache::new(CACHE_PAGE_COUNT * PAGE_SIZE, SNAPSHOT_PAGE_COUNT * PAGE_SIZE));
        let store = PageStore::new(DatabaseId(9), log.clone(), cache.clone());
        let header = block_on(store.load()).unwrap();
        (Self { log, cache, store }, header)
    }

    /// Fills the pages with `byte` without reading them, as a B-tree does with a free page.
    fn write_pages(&self, page_numbers: impl IntoIterator<Item = PageNumber>, byte: u8) {
        let mut overlay = Overlay::new(PAGES.end);
        for page_number in page_numbers {
            overlay.write_page(page_number, Arc::new([byte; PAGE_SIZE]));
        }
        let snapshot = self.store.open_snapshot();
        let overlay = snapshot.encode_overlay(overlay, &create_interrupt()).unwrap();
        let replaced = match snapshot.has_other_reader_before(snapshot.lsn.next()) {
            true => snapshot.fetch_replaced_pages(&overlay, &create_interrupt()).unwrap(),
            false => PageMap::default(),
        };
        drop(snapshot);
        self.store.commit_overlay(overlay, replaced, Some(&create_header(b"header"))).unwrap();
    }

    /// Evicts everything that can be evicted.
    fn scan_other_pages(&self) {
        let snapshot = self.store.open_snapshot();
        for page_number in COLD_PAGE + 2..PAGES.end {
            read_page(&snapshot, page_number).unwrap();
            // A page that is read only once does not displace one in the main queue.
            read_page(&snapshot, page_number - 1).unwrap();
        }
    }
}

/// Runs `test` on a database whose pages are filled with 1, just after a takeover.
async fn run_test(test: fn(Fixture)) {
    let coroutine = run_coroutine(move || {
        let (first_owner, header) = Fixture::open(MemoryLog::new());
        assert_eq!(header, None);
        first_owner.write_pages(PAGES, 1);
        let (second_owner, header) = Fixture::open(first_owner.log.take_over());
        assert_eq!(header.as_deref(), Some(&b"header"[..]));
        test(second_owner);
    });
    LocalSet::new().run_until(coroutine).await;
}

#[tokio::test]
async fn busy_cache_keeps_reused_pages_unpacked_within_its_capacity() {
    run_test(|fixture| {
        let cache = Rc::new(PageCache::new(64 * PAGE_SIZE, 0));
        let store = PageStore::new(DatabaseId(9), fixture.log.clone(), cache.clone());
        block_on(store.load()).unwrap();
        let (snapshot, reused_pages) = (store.open_snapshot(), PAGES.start..PAGES.start + 8);
        let count_packed_reads = || {
            let mut count = 0;
            for page_number in reused_pages.end..PAGES.end {
                let reused_page = reused_pages.start + page_number % 8;
                let is_unpacked = store.table.lock().pages[&reused_page].is_unpacked();
                count += usize::from(!is_unpacked);
                for page_number in [reused_page, page_number] {
                    assert_eq!(read_page(&snapshot, page_number), Ok(1));
                }
                assert!(cache.get_used_bytes() <= 64 * PAGE_SIZE);
            }
            count
        };
        count_packed_reads();
        store.set_busy(true);
        count_packed_reads();
        assert!(count_packed_reads() < 16);
        store.set_busy(false);
        assert!(count_packed_reads() > 64);
    })
    .await;
}

#[tokio::test]
async fn pins_uncommitted_page() {
    run_test(|fixture| {
        fixture.log.set_commits_paused(true);
        fixture.write_pages([COLD_PAGE], 2);
        fixture.scan_other_pages();
        assert_eq!(fixture.store.get_cached_page(COLD_PAGE).map(|page| page[0]), Some(2));

        fixture.log.set_commits_paused(false);
        fixture.scan_other_pages();
        assert_eq!(fixture.store.get_cached_page(COLD_PAGE), None);
        assert_eq!(fixture.cache.get_used_bytes().div_ceil(PAGE_SIZE), CACHE_PAGE_COUNT);
    })
    .await;
}

#[tokio::test]
async fn fetches_evicted_change_from_lagging_replica() {
    run_test(|fixture| {
        fixture.write_pages([COLD_PAGE], 2);
        fixture.scan_other_pages();
        assert_eq!(fixture.store.get_cached_page(COLD_PAGE), None);
        assert_eq!(read_page(&fixture.store.open_snapshot(), COLD_PAGE), Ok(2));
    })
    .await;
}

#[tokio::test]
async fn discards_reply_for_page_changed_during_fetch() {
    run_test(|fixture| {
        fixture.log.set_fetches_paused(true);
        fixture.store.start_fetch([COLD_PAGE].into_iter());
        block_on(yield_now());
        fixture.write_pages([COLD_PAGE], 2);
        fixture.log.set_fetches_paused(false);
        block_on(yield_now());
        block_on(yield_now());
        assert_eq!(read_page(&fixture.store.open_snapshot(), COLD_PAGE), Ok(2));
    })
    .await;
}

#[tokio::test]
async fn preserves_uncached_page_that_is_overwritten_unread() {
    run_test(|fixture| {
        let first_snapshot = fixture.store.open_snapshot();
        fixture.write_pages([COLD_PAGE], 2);
        let second_snapshot = fixture.store.open_snapshot();
        fixture.write_pages([COLD_PAGE], 3);
        fixture.scan_other_pages();
        assert_eq!(read_page(&first_snapshot, COLD_PAGE), Ok(1));
        assert_eq!(read_page(&second_snapshot, COLD_PAGE), Ok(2));
        assert_eq!(read_page(&fixture.store.open_snapshot(), COLD_PAGE), Ok(3));
        assert_eq!(fixture.cache.get_preserved_page_count(), 2);
        drop((first_snapshot, second_snapshot));
        assert_eq!(fixture.cache.get_preserved_page_count(), 0);
    })
    .await;
}

#[tokio::test]
async fn logs_whole_page_without_previous_version() {
    run_test(|fixture| {
        fixture.write_pages([COLD_PAGE], 0);
        assert_eq!(fixture.log.get_statistics().fetch_count, 1);
        let (next_owner, _) = Fixture::open(fixture.log.take_over());
        assert_eq!(read_page(&next_owner.store.open_snapshot(), COLD_PAGE), Ok(0));
    })
    .await;
}

#[tokio::test]
async fn shares_one_fetch_between_readers() {
    run_test(|fixture| {
        let readers = [(); 3].map(|()| {
            let snapshot = fixture.store.open_snapshot();
            spawn_local(run_coroutine(move || read_page(&snapshot, COLD_PAGE)))
        });
        assert_eq!(readers.map(|reader| block_on(reader).unwrap()), [Ok(1), Ok(1), Ok(1)]);
        assert_eq!(fixture.log.get_statistics().fetch_count, 2);
    })
    .await;
}

#[tokio::test]
async fn counts_a_version_once_however_many_snapshots_see_it() {
    run_test(|fixture| {
        let write_after_snapshot = |page_number| {
            let snapshot = fixture.store.open_snapshot();
            fixture.write_pages([page_number], 2);
            snapshot
        };
        let page_numbers = COLD_PAGE..COLD_PAGE + SNAPSHOT_PAGE_COUNT as u32;
        let snapshots: Vec<_> = page_numbers.map(write_after_snapshot).collect();
        assert_eq!(fixture.cache.get_preserved_page_count(), SNAPSHOT_PAGE_COUNT);
        for (index, snapshot) in snapshots.iter().enumerate() {
            assert_eq!(read_page(snapshot, COLD_PAGE + 5), Ok(if index <= 5 { 1 } else { 2 }));
        }
    })
    .await;
}

#[tokio::test]
async fn expires_snapshot_beyond_memory_limit() {
    run_test(|fixture| {
        let snapshot = fixture.store.open_snapshot();
        fixture.write_pages(PAGES, 2);
        assert_eq!(fixture.cache.get_preserved_page_count(), 0);
        let error = read_page(&snapshot, COLD_PAGE).unwrap_err();
        assert_eq!(
            (error.state, &*error.message),
            (SqlState::SERIALIZATION_FAILURE, "snapshot too old")
        );
    })
    .await;
}

#[tokio::test]
async fn loads_header_that_spans_pages() {
    run_test(|fixture| {
        let header: Vec<_> = (0..MAX_HEADER_SIZE).map(|index| index as u8).collect();
        fixture.store.commit_header(&create_header(&header)).unwrap();
        assert_eq!(Fixture::open(fixture.log.take_over()).1, Some(header));
    })
    .await;
}

/// Reads `COLD_PAGE`, and panics if that takes over `seconds` of virtual time.
fn read_cold_page_within(fixture: &Fixture, seconds: u64) -> SqlResult<u8> {
    let snapshot = fixture.store.open_snapshot();
    let reader = spawn_local(run_coroutine(move || read_page(&snapshot, COLD_PAGE)));
    block_on(tokio::time::timeout(Duration::from_secs(seconds), reader)).unwrap().unwrap()
}

#[tokio::test(start_paused = true)]
async fn splits_fetch_that_a_log_node_would_refuse() {
    run_test(|fixture| {
        let page_numbers = PAGES.end..PAGES.end + 2 * MAX_FETCH_PAGE_COUNT as PageNumber;
        fixture.store.start_fetch(page_numbers.chain([COLD_PAGE]));
        assert_eq!(read_cold_page_within(&fixture, 1), Ok(1));
        assert!(fixture.log.max_fetch_page_count.get() <= MAX_FETCH_PAGE_COUNT);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reads_page_that_was_requested_together_with_an_unreadable_one() {
    run_test(|fixture| {
        fixture.log.unreadable_page.set(Some(COLD_PAGE + 1));
        fixture.store.start_fetch([COLD_PAGE, COLD_PAGE + 1].into_iter());
        assert_eq!(read_cold_page_within(&fixture, 20), Ok(1));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn ends_fetch_after_its_last_waiter() {
    run_test(|fixture| {
        fixture.log.unreadable_page.set(Some(COLD_PAGE));
        let (snapshot, interrupt) = (fixture.store.open_snapshot(), Rc::new(create_interrupt()));
        let (reader_snapshot, reader_interrupt) = (snapshot.clone(), interrupt.clone());
        spawn_local(run_coroutine(move || {
            reader_snapshot.fetch_page(COLD_PAGE, &reader_interrupt)
        }));
        block_on(tokio::time::sleep(Duration::from_secs(20)));
        assert!(snapshot.store.table.lock().fetches.contains_key(&COLD_PAGE));
        interrupt.cancellation.trigger(SqlError::internal("cancelled"));
        block_on(tokio::time::sleep(Duration::from_secs(10)));
        assert!(!snapshot.store.table.lock().fetches.contains_key(&COLD_PAGE));
    })
    .await;
}

#[tokio::test]
async fn preserves_page_that_staged_data_lists_like_a_trunk() {
    const STAGED_TRUNK: PageNumber = 60;
    const NEW_TRUNK: PageNumber = 61;
    run_test(|fixture| {
        let build_overlay = |pages: Vec<(PageNumber, Arc<Page>)>| {
            let mut overlay = Overlay::new(PAGES.end);
            pages.into_iter().for_each(|(number, page)| _ = overlay.write_page(number, page));
            fixture.store.open_snapshot().encode_overlay(overlay, &create_interrupt()).unwrap()
        };
        let commit_pages = |pages| {
            let (overlay, head) = (build_overlay(pages), fixture.store.open_snapshot());
            let replaced = head.fetch_replaced_pages(&overlay, &create_interrupt()).unwrap();
            drop(head);
            fixture.store.commit_overlay(overlay, replaced, None).unwrap();
        };
        let build_list = |trunk| PageList { first_trunk: Some(trunk), page_count: 2 };
        let build_first_page =
            |state: AllocationState| (FIRST_PAGE_NUMBER, state.encode(&[0; PAGE_SIZE]));
        let trunk = Trunk { next_trunk: None, leaves: vec![COLD_PAGE] }.encode();
        fixture.log.set_commits_paused(true);
        let state = AllocationState::new(PAGES.end, build_list(STAGED_TRUNK));
        commit_pages(vec![build_first_page(state)]);

        // The snapshot's transaction reserves its first trunk, and another frees `COLD_PAGE`.
        let pinned_snapshot = fixture.store.open_snapshot();
        let state = AllocationState { free: build_list(NEW_TRUNK), reserved: state.free, ..state };
        commit_pages(vec![build_first_page(state), (NEW_TRUNK, trunk.clone())]);
        let staged = build_overlay(vec![(STAGED_TRUNK, trunk)]);
        fixture.store.append_overlay(staged, PageMap::default(), None, Lsn::ZERO).unwrap();
        commit_pages(vec![(COLD_PAGE, Arc::new([2; PAGE_SIZE]))]);
        assert_eq!(read_page(&pinned_snapshot, COLD_PAGE), Ok(1));
    })
    .await;
}

/// Returns a view of `snapshot` whose requests only [`PageStore::send_requests`] sends.
fn open_remote_view(snapshot: &Snapshot) -> Rc<RemoteView> {
    let pages = RemotePages::new(snapshot.share(Arc::default()));
    Rc::new(RemoteView::new(pages, Rc::new(create_interrupt())))
}

fn spawn_remote_read(view: &Rc<RemoteView>, number: PageNumber) -> JoinHandle<SqlResult<u8>> {
    let view = view.clone();
    spawn_local(run_coroutine(move || Ok(view.read_page(get_page_id(number))?[0])))
}

#[tokio::test]
async fn merges_remote_misses_into_one_fetch() {
    run_test(|fixture| {
        let snapshot = fixture.store.open_snapshot();
        let view = open_remote_view(&snapshot);
        let reads = [0, 1, 1, 2].map(|offset| spawn_remote_read(&view, COLD_PAGE + offset));
        block_on(yield_now());
        fixture.store.send_requests();
        assert_eq!(reads.map(|read| block_on(read).unwrap().unwrap()), [1; 4]);
        assert_eq!(fixture.log.get_statistics().fetch_count, 2);
    })
    .await;
}

#[tokio::test]
async fn remote_read_ignores_commit_between_its_request_and_the_fetch() {
    run_test(|fixture| {
        let snapshot = fixture.store.open_snapshot();
        let view = open_remote_view(&snapshot);
        let reads = [0, 1].map(|offset| spawn_remote_read(&view, COLD_PAGE + offset));
        block_on(yield_now());
        // The commit sends the request, because it needs the old version of the first page.
        fixture.write_pages([COLD_PAGE], 2);
        assert_eq!(reads.map(|read| block_on(read).unwrap()), [Ok(1), Ok(1)]);
        fixture.scan_other_pages();
        let later_read = spawn_remote_read(&open_remote_view(&snapshot), COLD_PAGE);
        assert_eq!(block_on(later_read).unwrap(), Ok(1));
        assert_eq!(read_page(&fixture.store.open_snapshot(), COLD_PAGE), Ok(2));
    })
    .await;
}

#[tokio::test]
async fn remote_read_fails_after_its_snapshot_has_closed_or_expired() {
    run_test(|fixture| {
        let closed_view = open_remote_view(&fixture.store.open_snapshot());
        fixture.write_pages([COLD_PAGE], 2);
        assert!(block_on(spawn_remote_read(&closed_view, COLD_PAGE)).unwrap().is_err());

        let snapshot = fixture.store.open_snapshot();
        let (view, waiting_page) = (open_remote_view(&snapshot), COLD_PAGE + 1);
        let waiting_read = spawn_remote_read(&view, waiting_page);
        block_on(yield_now());
        drop(snapshot);
        fixture.write_pages([waiting_page], 3);
        fixture.scan_other_pages();
        assert!(block_on(waiting_read).unwrap().is_err());

        let snapshot = fixture.store.open_snapshot();
        fixture.write_pages(PAGES, 4);
        let expired_read = spawn_remote_read(&open_remote_view(&snapshot), COLD_PAGE);
        assert!(block_on(expired_read).unwrap().is_err());
    })
    .await;
}
