//! Moves buffered changes into the page files, so that the buffers stay within their memory.

use std::io;

use celldb_protocol::PAGE_SIZE;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::PageService;
use super::change::Change;
use super::device::Cause;
use super::group::GroupPages;
use super::layout::get_slot_offset;

const CONCURRENT_PAGE_COUNT: usize = 32;
const MAX_FLUSH_COUNT: usize = 2;

impl PageService {
    /// Returns whether changes arrive faster than they are written. The caller should then pass on
    /// only the records for which a fetch waits.
    pub fn has_backlog(&self) -> bool {
        self.count_buffered_bytes() > self.context.options.memory_bytes / 2
    }

    pub(super) fn count_buffered_bytes(&self) -> usize {
        self.list_groups().map(|group| group.buffer.get_memory_bytes()).sum()
    }

    /// Flushes the largest buffer if all together are large, and gives the cache what they leave.
    pub(super) fn balance_memory(&mut self) {
        let memory_bytes = self.context.options.memory_bytes;
        let buffered_bytes = self.count_buffered_bytes();
        let cache_bytes = memory_bytes - buffered_bytes.min(memory_bytes / 2);
        self.context.cache.borrow_mut().set_capacity(cache_bytes);
        if buffered_bytes > memory_bytes / 4
            && self.list_groups().filter(|group| group.buffer.is_flushing()).count()
                < MAX_FLUSH_COUNT
            && let Some(group) = (self.groups.values())
                .filter(|group| !group.borrow().buffer.is_flushing())
                .max_by_key(|group| group.borrow().buffer.get_active_bytes())
            && group.borrow().buffer.get_active_bytes() > 0
        {
            let flush = group.borrow_mut().start_flush();
            group.borrow().spawn_task(async |_| flush.await);
        }
    }
}

impl GroupPages {
    /// Freezes the buffer. The result writes its pages in place.
    pub fn start_flush(&mut self) -> impl Future<Output = io::Result<()>> + use<> {
        let changes = self.buffer.start_flush();
        let layout = &self.state.layout;
        let slots = changes.keys().filter_map(|key| Some((layout.find_slot(key.0, key.1)?, *key)));
        let mut slots: Vec<_> = slots.collect();
        slots.sort_unstable();
        // A direct write that extends a file excludes all reads of it.
        let extension = self.extend_file();
        let (group, context, file) = (self.share(), self.context.clone(), self.file.clone());
        async move {
            extension?;
            let write_page = async |(slot, key)| {
                let (offset, device) = (get_slot_offset(slot), &context.device);
                let mut change = Change::default();
                if !changes[&key].is_image() {
                    let range = offset..offset + PAGE_SIZE as u64;
                    let page = device.read_range(&file, range, Cause::Flush.into()).await?;
                    change = Change::from_page(&page);
                }
                change.add_change(&changes[&key]);
                device.write_bytes(&file, offset, &*change.into_page(), Cause::Flush).await
            };
            let slots = stream::iter(slots).map(Ok);
            slots.try_for_each_concurrent(CONCURRENT_PAGE_COUNT, write_page).await?;
            group.borrow_mut().buffer.finish_flush();
            Ok(())
        }
    }

    fn extend_file(&self) -> io::Result<()> {
        let length = self.state.layout.get_file_length();
        if self.file.get_length()? < length { self.file.set_length(length) } else { Ok(()) }
    }
}
