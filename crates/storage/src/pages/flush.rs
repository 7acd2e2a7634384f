//! Writes buffered changes as a new run, so that the buffers stay within their memory.

use std::io;
use std::sync::Arc;

use celldb_protocol::{Lsn, PAGE_SIZE};
use futures_util::{StreamExt, stream};

use super::PageService;
use super::buffer::Changes;
use super::change::PageKey;
use super::device::Cause;
use super::free_space::reserve_flush_space;
use super::group::{GroupPages, SharedGroup};
use super::state::Catalog;
use super::store::{EncodedTable, MAX_RECORD_COUNT, Table, TableBuilder};

const MAX_FLUSH_COUNT: usize = 2;
/// Compression limits a bulk load or a copy, so one flush uses several threads.
const CONCURRENT_TABLE_COUNT: usize = 4;
/// More changes are sorted and deallocated in jobs.
const MAX_INLINE_CHANGE_COUNT: usize = 2048;

impl PageService {
    /// Returns whether changes arrive faster than they are written. The caller should then pass on
    /// only the records for which a fetch waits.
    pub fn has_backlog(&self) -> bool {
        self.context.has_backlog()
    }

    /// Flushes the largest buffer if all together are large, and gives the cache the memory that
    /// buffers and indexes leave.
    pub(super) fn balance_memory(&mut self) {
        let context = &self.context;
        let memory_bytes = context.options.memory_bytes;
        let buffered_bytes = self.list_groups().map(|group| group.buffer.get_memory_bytes()).sum();
        context.buffered_bytes.set(buffered_bytes);
        (context.requested_bytes)
            .set(self.list_groups().map(|group| group.count_requested_bytes()).sum());
        let unused_bytes =
            memory_bytes.saturating_sub(buffered_bytes + context.indexes.get_memory_bytes());
        context.cache.borrow_mut().set_capacity(unused_bytes.max(memory_bytes / 8));
        if buffered_bytes <= memory_bytes / 4
            || self.list_groups().filter(|group| group.buffer.is_flushing()).count()
                >= MAX_FLUSH_COUNT
        {
            return;
        }
        let active_bytes: usize =
            self.list_groups().map(|group| group.buffer.get_active_bytes()).sum();
        let groups = self.groups.values().map(|group| group.borrow_mut());
        if active_bytes > memory_bytes / 4
            && let Some(mut group) = groups.max_by_key(|group| group.buffer.get_active_bytes())
            && !group.buffer.is_flushing()
            && !group.store.has_backlog(context.options.table_bytes)
        {
            let flush = group.start_flush();
            group.spawn_task(async |_| flush.await);
        }
    }
}

impl GroupPages {
    /// Freezes the buffer and notes the state. The result adds both to the store.
    pub fn start_flush(&mut self) -> impl Future<Output = io::Result<()>> + use<> {
        let (changes, state) = (self.buffer.start_flush(), Arc::new(self.state.clone()));
        self.has_unflushed_changes = false;
        let (group, context) = (self.share(), self.context.clone());
        async move {
            let is_long = changes.len() > MAX_INLINE_CHANGE_COUNT;
            let plan_tables = {
                let (changes, state, table_bytes) =
                    (changes.clone(), state.clone(), context.options.table_bytes);
                move || split_keys(&changes, &state.catalog, table_bytes)
            };
            let chunks = context.device.run_computation(is_long, plan_tables).await?;
            let table_count = chunks.len();
            let write_chunk = async |mut keys: Vec<PageKey>| {
                // Changes that nobody needs any more must not keep the flush waiting.
                let count_bytes = || {
                    keys.retain(|key| !group.borrow().is_removed && !context.is_deleted(key.0));
                    keys.iter().map(|key| changes[key].get_memory_bytes() as u64).sum()
                };
                reserve_flush_space(&group, table_count, count_bytes).await;
                let (changes, max_lsn) = (changes.clone(), state.get_max_lsn());
                write_table(&group, Cause::Flush, move || encode_table(&changes, &keys, max_lsn))
                    .await
            };
            let writes = stream::iter(chunks).map(write_chunk);
            let results: Vec<_> = writes.buffered(CONCURRENT_TABLE_COUNT).collect().await;
            let tables =
                results.into_iter().filter_map(Result::transpose).collect::<io::Result<_>>()?;
            group.borrow_mut().store.add_run(tables, state);
            group.borrow_mut().discard_deleted_databases();
            group.borrow_mut().buffer.finish_flush();
            context.is_scheduling_due.set(true);
            context.device.run_computation(is_long, || drop(changes)).await
        }
    }
}

/// Runs `encode` as a job, and writes its result to a free extent.
pub async fn write_table(
    group: &SharedGroup,
    cause: Cause,
    encode: impl FnOnce() -> Option<EncodedTable> + Send + 'static,
) -> io::Result<Option<Arc<Table>>> {
    let (context, file) =
        (group.borrow().context.clone(), group.borrow().store.files.tables.clone());
    let Some(encoded) = context.device.run_blocking(|| Ok(encode())).await? else {
        return Ok(None);
    };
    let (table, bytes) = group.borrow_mut().store.allocate_table(encoded, &context.indexes)?;
    context.device.write_bytes(&file, table.offset, &bytes, cause).await?;
    group.borrow_mut().compaction.last_write_tick = context.tick.get();
    Ok(Some(table))
}

/// Returns the ascending keys of the changed pages that exist, in tables of about `table_bytes`.
fn split_keys(changes: &Changes, catalog: &Catalog, table_bytes: u64) -> Vec<Vec<PageKey>> {
    let mut keys = Vec::from_iter(changes.keys().copied().filter(|key| catalog.has_page(*key)));
    keys.sort_unstable();
    let mut byte_count = 0;
    let chunks = keys.split_inclusive(|key| {
        byte_count += changes[key].get_memory_bytes().min(PAGE_SIZE / 2) as u64;
        let is_full = byte_count >= table_bytes;
        if is_full {
            byte_count = 0;
        }
        is_full
    });
    chunks.flat_map(|keys| keys.chunks(MAX_RECORD_COUNT)).map(<[_]>::to_vec).collect()
}

fn encode_table(changes: &Changes, keys: &[PageKey], max_lsn: Lsn) -> Option<EncodedTable> {
    let mut builder = TableBuilder::new(max_lsn);
    keys.iter().for_each(|key| builder.add_change(*key, &changes[key]));
    builder.finish()
}
