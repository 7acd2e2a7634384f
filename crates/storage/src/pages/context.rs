//! What the groups and the tasks of one page service share.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use celldb_protocol::CellMap;
use futures_channel::oneshot;
use futures_executor::LocalSpawner;
use futures_util::task::LocalSpawnExt;
use metrics::Counter;

use super::cache::PageCache;
use super::device::Device;
use super::message::RangeRequest;
use super::pacer::Pacer;
use super::store::IndexCache;
use super::{PageEvent, PageOptions, PageSpace};

/// How far the records for which fetches wait may take the write buffers past their memory.
const MAX_EXCESS_BYTES: usize = 64 << 20;
/// At a round trip of 4 ms, this many requested bytes allow 500 MiB/s.
const MIN_COPY_WINDOW_BYTES: usize = 2 << 20;

pub struct Context {
    pub options: PageOptions,
    pub device: Device,
    pub cache: RefCell<PageCache>,
    pub indexes: IndexCache,
    pub pacer: RefCell<Pacer>,
    /// The size of all write buffers at the last poll.
    pub buffered_bytes: Cell<usize>,
    /// The size of the pages that copies awaited at the last poll, or have requested since.
    pub requested_bytes: Cell<usize>,
    /// The last report, less what flushes have taken since.
    pub space: Cell<PageSpace>,
    /// That of the last [`DiscardDeletedDatabases`](super::PageCommand::DiscardDeletedDatabases).
    pub map: RefCell<Option<Arc<CellMap>>>,
    /// The size of the records that all groups have applied.
    pub applied_bytes: Cell<u64>,
    /// Whether a checkpoint, a flush or a merge step may have become due. Fetches alone do not set it.
    pub is_scheduling_due: Cell<bool>,
    pub tick: Cell<u64>,
    /// Dropping a sender resumes its task.
    tick_senders: RefCell<Vec<oneshot::Sender<()>>>,
    pub events: RefCell<Vec<PageEvent>>,
    /// The first error of a task.
    pub failure: RefCell<Option<io::Error>>,
    pub hit_counter: Counter,
    pub miss_counter: Counter,
    spawner: LocalSpawner,
}

impl Context {
    pub fn new(options: PageOptions, spawner: LocalSpawner) -> Context {
        Context {
            indexes: IndexCache::new(options.memory_bytes / 2),
            pacer: Pacer::new(options.background_pages_per_tick).into(),
            buffered_bytes: Cell::new(0),
            requested_bytes: Cell::new(0),
            options,
            device: Device::new(),
            cache: PageCache::new().into(),
            space: Cell::new(PageSpace::UNLIMITED),
            map: RefCell::default(),
            applied_bytes: Cell::new(0),
            is_scheduling_due: Cell::new(true),
            tick: Cell::new(0),
            tick_senders: RefCell::default(),
            events: RefCell::default(),
            failure: RefCell::default(),
            hit_counter: metrics::counter!("celldb_log_page_hits_total"),
            miss_counter: metrics::counter!("celldb_log_page_misses_total"),
            spawner,
        }
    }

    pub fn start_tick(&self) {
        self.tick.update(|tick| tick + 1);
        self.tick_senders.take();
    }

    pub async fn wait_for_tick(&self) {
        let (sender, receiver) = oneshot::channel();
        self.tick_senders.borrow_mut().push(sender);
        receiver.await.ok();
    }

    pub fn has_backlog(&self) -> bool {
        self.buffered_bytes.get() > self.options.memory_bytes / 2
    }

    /// Returns whether a copy may request more pages. It stops short of a backlog, which would keep
    /// records from being applied. The requests to other sources, which may be silent, do not count
    /// against one that `is_idle`.
    pub fn has_copy_memory(&self, is_idle: bool) -> bool {
        let eighth_bytes = self.options.memory_bytes / 8;
        self.buffered_bytes.get() <= 3 * eighth_bytes
            && (is_idle || self.requested_bytes.get() < eighth_bytes.max(MIN_COPY_WINDOW_BYTES))
    }

    pub fn is_out_of_memory(&self) -> bool {
        self.buffered_bytes.get() > self.options.memory_bytes + MAX_EXCESS_BYTES
    }

    /// Unchanged pages were charged with `request`, but cost next to nothing.
    pub fn refund_omitted_pages(&self, request: RangeRequest, sent_page_count: usize) {
        self.pacer
            .borrow_mut()
            .charge_pages(sent_page_count as i64 - i64::from(request.page_count));
    }

    pub fn emit_event(&self, event: PageEvent) {
        self.events.borrow_mut().push(event);
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("only the page service and its tasks spawn tasks");
    }
}
