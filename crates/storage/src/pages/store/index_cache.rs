//! The recently used table indexes of all groups.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::index::TableIndex;
use super::table::Table;
use crate::DiskFile;
use crate::pages::device::{Device, ReadError, Requester};

/// An index does not depend on the position of its table, so its checksum identifies it.
pub struct IndexCache {
    indexes: RefCell<LruCache<u64, Arc<TableIndex>, FxBuildHasher>>,
    memory_bytes: Cell<usize>,
    max_memory_bytes: usize,
}

impl IndexCache {
    pub fn new(max_memory_bytes: usize) -> IndexCache {
        let indexes = LruCache::with_hasher(usize::MAX, FxBuildHasher).into();
        IndexCache { indexes, memory_bytes: Cell::new(0), max_memory_bytes }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.get()
    }

    pub(super) fn get_index(&self, table: &Table) -> Option<Arc<TableIndex>> {
        self.indexes.borrow_mut().get(&table.index_checksum).cloned()
    }

    pub(super) fn insert_index(&self, table: &Table, index: Arc<TableIndex>) {
        self.remove_index(table);
        self.memory_bytes.update(|total| total + index.count_memory_bytes());
        let mut indexes = self.indexes.borrow_mut();
        indexes.insert(table.index_checksum, index);
        while self.memory_bytes.get() > self.max_memory_bytes
            && let Some((_, index)) = indexes.remove_lru()
        {
            self.memory_bytes.update(|total| total - index.count_memory_bytes());
        }
    }

    pub(super) fn remove_index(&self, table: &Table) {
        if let Some(index) = self.indexes.borrow_mut().remove(&table.index_checksum) {
            self.memory_bytes.update(|total| total - index.count_memory_bytes());
        }
    }

    /// Returns `None` if both stored copies of the index are damaged.
    pub(super) async fn load_index(
        &self,
        device: &Device,
        file: &Arc<dyn DiskFile>,
        table: &Table,
        requester: Requester,
    ) -> Result<Option<Arc<TableIndex>>, ReadError> {
        if let Some(index) = self.get_index(table) {
            return Ok(Some(index));
        }
        metrics::counter!("celldb_log_index_misses_total").increment(1);
        let mut result = Ok(None);
        for range in table.list_index_ranges() {
            match device.read_range(file, range, requester).await {
                Ok(bytes) => {
                    if let Some(index) = table.decode_index(&bytes).map(Arc::new) {
                        self.insert_index(table, index.clone());
                        return Ok(Some(index));
                    }
                    tracing::warn!(offset = table.offset, "a copy of a table's index is damaged");
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }
}
