//! What the compiled statements of a serializable transaction have read from the catalog.

use celldb_sql_catalog::{Oid, SearchPath};
use smallvec::SmallVec;

/// With larger search paths in total, any change of a permanent object is a conflict.
const MAX_SEARCH_PATH_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(crate) struct Lookups {
    /// Results of [`celldb_sql_catalog::Catalog::list_read_ids`], in ascending order.
    pub ids: SmallVec<[Oid; 16]>,
    search_paths: SmallVec<[SearchPath; 2]>,
    search_path_bytes: usize,
}

impl Lookups {
    pub fn add_ids(&mut self, ids: &[Oid]) {
        for &id in ids {
            if let Err(index) = self.ids.binary_search(&id) {
                self.ids.insert(index, id);
            }
        }
    }

    pub fn add_search_path(&mut self, path: &SearchPath) {
        if self.get_search_paths().is_some_and(|paths| !paths.iter().rev().any(|old| old == path)) {
            self.search_path_bytes += path.count_bytes();
            self.search_paths.push(path.clone());
        }
    }

    /// Returns the paths through which names have been looked up, or `None` if some are unknown.
    pub fn get_search_paths(&self) -> Option<&[SearchPath]> {
        (self.search_path_bytes <= MAX_SEARCH_PATH_BYTES).then_some(&self.search_paths)
    }
}
