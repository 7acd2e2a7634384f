//! Checkpoints, one group at a time and spread over the interval so that each sync is small.
//!
//! A checkpoint notes the group's manifest, flushes its buffer while applying continues, syncs the
//! page file, and then overwrites the older manifest.

use std::io;
use std::sync::Arc;

use celldb_protocol::{GroupId, Lsn};

use super::PageService;
use super::files::{Manifest, PageFileHeader, format_manifest_name, write_manifest};
use super::group::GroupPages;
use super::layout::get_slot_offset;
use crate::header::Header;
use crate::{AlignedBuffer, Disk};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckpointStage {
    Idle,
    /// It waits for the end of a flush.
    Requested,
    Running,
}

impl PageService {
    pub(super) fn request_checkpoint(&mut self) {
        if self.list_groups().any(|group| group.checkpoint_stage != CheckpointStage::Idle) {
            return;
        }
        let Some(group) = self.select_checkpoint_group() else { return };
        let mut group = self.groups[&group].borrow_mut();
        let tick = self.context.tick.get();
        let interval = self.context.options.checkpoint_interval_ticks;
        if group.next_checkpoint_tick <= tick {
            self.next_checkpoint_tick = tick + interval / self.groups.len() as u64;
        }
        group.next_checkpoint_tick = tick + interval;
        group.checkpoint_stage = CheckpointStage::Requested;
    }

    pub(super) fn start_requested_checkpoint(&mut self) -> io::Result<()> {
        for mut group in self.groups.values().map(|group| group.borrow_mut()) {
            if group.checkpoint_stage == CheckpointStage::Requested && !group.buffer.is_flushing() {
                group.checkpoint_stage = CheckpointStage::Idle;
                if group.can_checkpoint() {
                    group.start_checkpoint(self.disk.clone())?;
                }
            }
        }
        Ok(())
    }

    /// Returns the group with the largest part of a long log, or the next one in the schedule, or one
    /// without a complete checkpoint, which prevents all truncation.
    fn select_checkpoint_group(&self) -> Option<GroupId> {
        let tick = self.context.tick.get();
        let mut groups = self.list_groups().filter(|group| group.can_checkpoint());
        let group = if groups.clone().map(|group| group.applied_bytes).sum::<u64>()
            >= self.context.options.checkpoint_bytes
        {
            groups.max_by_key(|group| group.applied_bytes)
        } else if self.next_checkpoint_tick <= tick
            && let Some(group) = groups.clone().min_by_key(|group| group.next_checkpoint_tick)
            && group.next_checkpoint_tick <= tick
        {
            Some(group)
        } else {
            groups.find(|group| group.checkpoint_lsn == Lsn::ZERO && group.state.is_complete())
        };
        group.map(|group| group.state.group)
    }
}

impl GroupPages {
    fn start_checkpoint(&mut self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let (checkpoint_lsn, applied_lsn) = (self.checkpoint_lsn, self.state.applied_lsn);
        // The log may be truncated up to `checkpoint_lsn`, so an older state could not be replayed.
        assert!(
            checkpoint_lsn <= applied_lsn,
            "PAGE-1 violated: checkpoint_lsn={checkpoint_lsn}, applied_lsn={applied_lsn}"
        );
        self.checkpoint_stage = CheckpointStage::Running;
        self.applied_bytes = 0;
        self.has_unsynced_changes = false;
        self.state.sequence += 1;

        let removed_extents = std::mem::take(&mut self.removed_extents);
        let mut manifest = self.state.clone();
        manifest.layout.free_extents(&removed_extents);
        manifest.layout.assert_disjoint_extents();
        let checkpoint_lsn = manifest.get_checkpoint_lsn();
        let Manifest { group, sequence, .. } = manifest;
        let manifest_file = disk.open_file(&format_manifest_name(group, sequence))?;
        let (context, file) = (self.context.clone(), self.file.clone());
        let sync_files = move || {
            let header = PageFileHeader { group, sequence }.encode();
            file.write_at(0, &AlignedBuffer::from_slice(&header))?;
            file.sync_data()?;
            write_manifest(&*manifest_file, &manifest)?;
            if sequence == 1 {
                disk.sync_directory()?;
            }
            for extent in &removed_extents {
                let length = get_slot_offset(extent.slot_count);
                file.discard_range(get_slot_offset(extent.first_slot), length)?;
            }
            Ok(removed_extents)
        };
        let flush = self.start_flush();
        self.spawn_task(async move |group| {
            flush.await?;
            let removed_extents = context.device.run_blocking(sync_files).await?;
            let mut group = group.borrow_mut();
            group.checkpoint_lsn = checkpoint_lsn;
            group.checkpoint_stage = CheckpointStage::Idle;
            group.state.layout.free_extents(&removed_extents);
            Ok(())
        });
        Ok(())
    }
}
