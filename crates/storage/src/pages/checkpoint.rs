//! Checkpoints, which let the log be truncated and the extents of merged tables be reused.
//!
//! A checkpoint flushes the group's buffer while applying continues, syncs the table file, and then
//! overwrites the manifests. They are spread over the interval.

use std::sync::Arc;

use celldb_protocol::{GroupId, Lsn};

use super::PageService;
use super::files::Manifest;
use super::group::GroupPages;

/// The tables that wait for a checkpoint may take this share of a node's stored bytes, within
/// these limits. Twice the upper one fits in the disk's reserve.
const RETIRED_DIVISOR: u64 = 32;
const MIN_RETIRED_TABLE_COUNT: u64 = 8;
const MAX_RETIRED_BYTES: u64 = 32 << 20;
/// Long enough for the next owner of a repaired group to commit its first record.
const EARLY_CHECKPOINT_TICKS: u64 = 200;
/// One record keeps its whole segment of the log from being recycled. A group with few records is
/// therefore checkpointed once this many times `checkpoint_bytes` have followed its first one.
const MAX_LOG_SPAN_FACTOR: u64 = 2;

#[derive(Default)]
pub struct CheckpointState {
    next_tick: u64,
    /// The size of the records applied since the last checkpoint started.
    applied_bytes: u64,
    /// What the node had applied before the first of those records.
    first_offset: Option<u64>,
    /// It starts when no other flush of the group runs.
    pub is_flush_requested: bool,
    is_flushing: bool,
    /// It starts when no other sync of the group runs.
    pub is_sync_requested: bool,
    is_syncing: bool,
}

impl CheckpointState {
    fn is_running(&self) -> bool {
        self.is_flush_requested || self.is_flushing || self.is_sync_requested || self.is_syncing
    }
}

impl PageService {
    pub(super) fn count_retired_bytes(&self) -> u64 {
        self.list_groups().map(|group| group.store.get_retired_bytes()).sum()
    }

    pub(super) fn get_retired_limit(&self) -> u64 {
        if self.context.space.get().is_below_reserve() {
            return self.context.options.table_bytes;
        }
        let stored_bytes: u64 =
            self.list_groups().map(|group| group.store.count_table_bytes()).sum();
        (stored_bytes / RETIRED_DIVISOR)
            .min(MAX_RETIRED_BYTES)
            .max(MIN_RETIRED_TABLE_COUNT * self.context.options.table_bytes)
    }

    /// Call it once per tick.
    pub(super) fn request_checkpoints(&mut self) {
        self.request_sync_for_space();
        if self.list_groups().any(|group| group.checkpoint.is_flushing && !group.is_out_of_space())
        {
            return;
        }
        let Some(group) = self.select_checkpoint_group() else { return };
        let checkpoint = &mut self.groups[&group].borrow_mut().checkpoint;
        let tick = self.context.tick.get();
        let interval = self.context.options.checkpoint_interval_ticks;
        if checkpoint.next_tick <= tick {
            self.next_checkpoint_tick = tick + interval / self.groups.len() as u64;
        }
        (checkpoint.next_tick, checkpoint.applied_bytes) = (tick + interval, 0);
        (checkpoint.first_offset, checkpoint.is_flush_requested) = (None, true);
    }

    /// Frees retired tables if they are many, or if nothing is being written, as on a full disk.
    /// That needs no flush, which may itself be waiting for space.
    fn request_sync_for_space(&self) {
        let is_over_limit = self.count_retired_bytes() >= self.get_retired_limit();
        let groups = self.list_groups().filter(|group| {
            group.store.has_changed()
                && group.store.get_retired_bytes() > 0
                && (is_over_limit || group.is_idle())
        });
        let group =
            groups.max_by_key(|group| group.store.get_retired_bytes()).map(|group| group.id);
        if let Some(group) = group
            && self.list_groups().all(|group| !group.checkpoint.is_syncing)
        {
            self.groups[&group].borrow_mut().checkpoint.is_sync_requested = true;
        }
    }

    /// Returns the group with the largest or the oldest part of a long log, or the next one in the
    /// schedule, or one without a complete checkpoint, which prevents all truncation.
    fn select_checkpoint_group(&self) -> Option<GroupId> {
        let tick = self.context.tick.get();
        let mut groups = self.list_groups().filter(|group| {
            (group.has_unflushed_changes || group.store.has_changed())
                && !group.checkpoint.is_running()
        });
        let max_span_bytes = MAX_LOG_SPAN_FACTOR * self.context.options.checkpoint_bytes;
        let group = if groups.clone().map(|group| group.checkpoint.applied_bytes).sum::<u64>()
            >= self.context.options.checkpoint_bytes
        {
            groups.max_by_key(|group| group.checkpoint.applied_bytes)
        } else if let Some(group) = groups.clone().max_by_key(|group| group.get_log_span_bytes())
            && group.get_log_span_bytes() >= max_span_bytes
        {
            Some(group)
        } else if self.next_checkpoint_tick <= tick
            && let Some(group) = groups.clone().min_by_key(|group| group.checkpoint.next_tick)
            && group.checkpoint.next_tick <= tick
        {
            Some(group)
        } else {
            groups
                .find(|group| group.get_checkpoint_lsn() == Lsn::ZERO && group.state.is_complete())
        };
        group.map(|group| group.id)
    }
}

impl GroupPages {
    pub fn get_checkpoint_lsn(&self) -> Lsn {
        self.manifest.store.state.get_checkpoint_lsn()
    }

    pub fn count_applied_bytes(&mut self, byte_count: u64) {
        let offset = self.context.applied_bytes.get();
        self.context.applied_bytes.set(offset + byte_count);
        self.checkpoint.first_offset.get_or_insert(offset);
        self.checkpoint.applied_bytes += byte_count;
    }

    /// Returns the bytes of all groups from this group's first record after its last checkpoint on.
    fn get_log_span_bytes(&self) -> u64 {
        self.checkpoint.first_offset.map_or(0, |offset| self.context.applied_bytes.get() - offset)
    }

    /// After a change of members, the former ones keep their data until the next checkpoint.
    pub fn schedule_early_checkpoint(&mut self) {
        let due_tick = self.context.tick.get() + EARLY_CHECKPOINT_TICKS;
        self.checkpoint.next_tick = self.checkpoint.next_tick.min(due_tick);
    }

    pub fn advance_checkpoint(&mut self) {
        if self.checkpoint.is_flush_requested && !self.buffer.is_flushing() {
            (self.checkpoint.is_flush_requested, self.checkpoint.is_flushing) = (false, true);
            // After a halt, the buffer is not that of `applied_lsn`.
            let flush = (!self.is_halted).then(|| self.start_flush());
            self.spawn_task(async |group| {
                if let Some(flush) = flush {
                    flush.await?;
                }
                let checkpoint = &mut group.borrow_mut().checkpoint;
                (checkpoint.is_flushing, checkpoint.is_sync_requested) = (false, true);
                Ok(())
            });
        }
        if self.checkpoint.is_sync_requested && !self.checkpoint.is_syncing {
            (self.checkpoint.is_sync_requested, self.checkpoint.is_syncing) = (false, true);
            self.start_sync();
        }
    }

    fn start_sync(&mut self) {
        let (checkpoint_lsn, applied_lsn) =
            (self.get_checkpoint_lsn(), self.store.state.applied_lsn);
        // The log may be truncated up to `checkpoint_lsn`, so an older state could not be replayed.
        assert!(
            checkpoint_lsn <= applied_lsn,
            "PAGE-1 violated: checkpoint_lsn={checkpoint_lsn}, applied_lsn={applied_lsn}"
        );
        let (sequence, store) = (self.manifest.sequence + 1, self.store.take_snapshot());
        let manifest = Manifest { group: self.id, sequence, store };
        let has_finished_migration =
            self.manifest.store.migration.is_some() && manifest.store.migration.is_none();
        let migrated_extents = self.store.take_migrated_extents();
        let (writer, legacy_file) =
            (Arc::clone(&self.manifest_writer), self.store.files.legacy.clone());
        let write_checkpoint = move || {
            writer.write_checkpoint(&manifest)?;
            if has_finished_migration {
                writer.remove_legacy_file(manifest.group)?;
            } else if let Some(file) = legacy_file {
                for extent in migrated_extents {
                    file.discard_range(extent.start, extent.end - extent.start)?;
                }
            }
            Ok(manifest)
        };
        let context = self.context.clone();
        self.spawn_task(async move |group| {
            let manifest = context.device.run_blocking(write_checkpoint).await?;
            let mut group = group.borrow_mut();
            (group.manifest, group.checkpoint.is_syncing) = (manifest, false);
            group.store.free_retired_tables(&context.indexes);
            Ok(())
        });
    }
}
