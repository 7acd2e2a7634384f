//! A group's changes that are not in its file yet.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::change::{Change, PageKey};

pub type Changes = FxHashMap<PageKey, Change>;

#[derive(Default)]
pub struct WriteBuffer {
    active: Changes,
    active_bytes: usize,
    /// Older changes, which a flush is writing, and their size.
    frozen: Option<(Arc<Changes>, usize)>,
}

impl WriteBuffer {
    pub fn update_change<T>(&mut self, key: PageKey, update: impl FnOnce(&mut Change) -> T) -> T {
        let entry = self.active.entry(key);
        let change =
            entry.and_modify(|change| self.active_bytes -= change.get_memory_bytes()).or_default();
        let result = update(change);
        self.active_bytes += change.get_memory_bytes();
        result
    }

    pub fn has_change(&self, key: PageKey) -> bool {
        self.list_changes(key).next().is_some()
    }

    /// Returns all buffered changes of the page as one.
    pub fn get_change(&self, key: PageKey) -> Change {
        let mut result = Change::default();
        self.list_changes(key).for_each(|change| result.add_change(change));
        result
    }

    /// Returns the changes for a flush. They stay readable until [`Self::finish_flush`].
    pub fn start_flush(&mut self) -> Arc<Changes> {
        assert!(!self.is_flushing(), "a group has one flush at a time");
        let changes = Arc::new(std::mem::take(&mut self.active));
        self.frozen = Some((changes.clone(), std::mem::take(&mut self.active_bytes)));
        changes
    }

    pub fn finish_flush(&mut self) {
        self.frozen = None;
    }

    pub fn discard_active_changes(&mut self, is_discarded: impl Fn(PageKey) -> bool) {
        for (_, change) in self.active.extract_if(|key, _| is_discarded(*key)) {
            self.active_bytes -= change.get_memory_bytes();
        }
    }

    pub fn is_flushing(&self) -> bool {
        self.frozen.is_some()
    }

    pub fn get_active_bytes(&self) -> usize {
        self.active_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.active_bytes + self.frozen.as_ref().map_or(0, |(_, byte_count)| *byte_count)
    }

    /// Oldest first.
    fn list_changes(&self, key: PageKey) -> impl Iterator<Item = &Change> {
        let maps = self.frozen.iter().map(|(changes, _)| &**changes).chain([&self.active]);
        maps.filter_map(move |changes| changes.get(&key))
    }
}
