//! What the groups and the tasks of one page service share.

use std::cell::{Cell, RefCell};
use std::io;

use futures_executor::LocalSpawner;
use futures_util::task::LocalSpawnExt;
use metrics::Counter;

use super::cache::PageCache;
use super::device::Device;
use super::{PageEvent, PageOptions};

pub struct Context {
    pub options: PageOptions,
    pub device: Device,
    pub cache: RefCell<PageCache>,
    pub tick: Cell<u64>,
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
            options,
            device: Device::new(),
            cache: PageCache::new().into(),
            tick: Cell::new(0),
            events: RefCell::default(),
            failure: RefCell::default(),
            hit_counter: metrics::counter!("celldb_log_page_hits_total"),
            miss_counter: metrics::counter!("celldb_log_page_misses_total"),
            spawner,
        }
    }

    pub fn emit_event(&self, event: PageEvent) {
        self.events.borrow_mut().push(event);
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("only the page service and its tasks spawn tasks");
    }
}
