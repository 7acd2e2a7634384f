//! Checkpoints, one group at a time and spread over the interval so that each sync is small.
//!
//! A checkpoint notes the group's manifest and dirty pages, writes those pages over several ticks
//! while applying continues (PAGE-1 allows newer content), and leaves the syncs to a job.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{fmt, io};

use celldb_protocol::{GroupId, Lsn};

use super::files::{Manifest, PageFileHeader, format_manifest_name, write_manifest};
use super::layout::{Extent, Slot, get_slot_offset};
use super::{Context, PageEvent, PageService};
use crate::header::Header;
use crate::{Disk, DiskFile};

/// The pages that a job has in flight on the device. A flush of the log waits behind them.
const PAGES_PER_WRITE_BACK: usize = 32;

/// Holds open files, not names, so it cannot affect a group that is removed and added again.
pub struct CheckpointJob {
    disk: Arc<dyn Disk>,
    page_file: Arc<dyn DiskFile>,
    manifest_file: Arc<dyn DiskFile>,
    manifest: Manifest,
    written_slots: Vec<Slot>,
    removed_extents: Vec<Extent>,
}

#[must_use]
#[derive(Debug)]
pub struct CheckpointResult(io::Result<()>);

impl CheckpointJob {
    pub fn run(mut self) -> CheckpointResult {
        CheckpointResult(self.write_back_pages().and_then(|()| self.sync_files()))
    }

    /// A sync would queue all pages on the device at once. See `journal/page-files.md`.
    fn write_back_pages(&mut self) -> io::Result<()> {
        self.written_slots.sort_unstable();
        self.written_slots.dedup();
        self.written_slots.chunks(PAGES_PER_WRITE_BACK).try_for_each(|slots| {
            let end_slot = slots[slots.len() - 1] + 1;
            self.page_file.write_back_range(get_slot_offset(slots[0])..get_slot_offset(end_slot))
        })
    }

    fn sync_files(&self) -> io::Result<()> {
        let Manifest { group, sequence, .. } = self.manifest;
        self.page_file.write_at(0, &PageFileHeader { group, sequence }.encode())?;
        self.page_file.sync_data()?;
        write_manifest(&*self.manifest_file, &self.manifest)?;
        if sequence == 1 {
            self.disk.sync_directory()?;
        }
        self.removed_extents.iter().try_for_each(|extent| {
            let length = get_slot_offset(extent.slot_count);
            self.page_file.discard_range(get_slot_offset(extent.first_slot), length)
        })
    }
}

impl fmt::Debug for CheckpointJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Manifest { group, applied_lsn, .. } = self.manifest;
        write!(formatter, "CheckpointJob {{ group: {group}, applied_lsn: {applied_lsn} }}")
    }
}

#[derive(Default)]
pub(super) struct CheckpointSchedule {
    running: Option<Checkpoint>,
    next_start_tick: u64,
}

struct Checkpoint {
    /// `None` once the group has been removed.
    group: Option<GroupId>,
    checkpoint_lsn: Lsn,
    removed_extents: Vec<Extent>,
    unwritten_slots: VecDeque<Slot>,
    /// `None` once the job has been handed out.
    job: Option<CheckpointJob>,
}

impl CheckpointSchedule {
    pub fn cancel_checkpoint(&mut self, group: GroupId) {
        if let Some(checkpoint) =
            self.running.as_mut().filter(|running| running.group == Some(group))
        {
            checkpoint.group = None;
            self.running.take_if(|checkpoint| checkpoint.job.is_some());
        }
    }
}

impl PageService {
    pub(super) fn advance_checkpoint(&mut self) -> io::Result<()> {
        if self.checkpoints.running.is_none() {
            self.checkpoints.running = self.start_checkpoint()?;
        }
        let Some(checkpoint) = &mut self.checkpoints.running else { return Ok(()) };
        let Some(group) = checkpoint.group else { return Ok(()) };
        let slots = &mut checkpoint.unwritten_slots;
        for _ in 0..slots.len().min(self.context.options.checkpoint_pages_per_tick) {
            if !self.context.cache.try_write_back(group, slots[0])? {
                break;
            }
            slots.pop_front();
        }
        if let Some(mut job) = checkpoint.job.take_if(|_| slots.is_empty()) {
            job.written_slots = self.context.cache.take_written_slots(group);
            self.context.events.push(PageEvent::RunCheckpoint(job));
        }
        Ok(())
    }

    pub(super) fn finish_checkpoint(&mut self, result: CheckpointResult) -> io::Result<()> {
        result.0?;
        if let Some(checkpoint) = self.checkpoints.running.take()
            && let Some(group) = checkpoint.group.and_then(|group| self.groups.get_mut(&group))
        {
            group.checkpoint_lsn = checkpoint.checkpoint_lsn;
            group.state.layout.free_extents(&checkpoint.removed_extents);
            group.report_progress(&mut self.context);
        }
        Ok(())
    }

    /// Returns the group with the largest part of a long log, or the next one in the schedule, or one
    /// without a complete checkpoint, which prevents all truncation.
    fn select_checkpoint_group(&self) -> Option<GroupId> {
        let Context { tick, ref options, .. } = self.context;
        let mut groups = self.groups.values().filter(|group| group.can_checkpoint());
        let group = if groups.clone().map(|group| group.applied_bytes).sum::<u64>()
            >= options.checkpoint_bytes
        {
            groups.max_by_key(|group| group.applied_bytes)
        } else if self.checkpoints.next_start_tick <= tick
            && let Some(group) = groups.clone().min_by_key(|group| group.next_checkpoint_tick)
            && group.next_checkpoint_tick <= tick
        {
            Some(group)
        } else {
            groups.find(|group| group.checkpoint_lsn == Lsn::ZERO && group.state.is_complete())
        };
        group.map(|group| group.state.group)
    }

    fn start_checkpoint(&mut self) -> io::Result<Option<Checkpoint>> {
        let (tick, interval) = (self.context.tick, self.context.options.checkpoint_interval_ticks);
        let group_count = self.groups.len() as u64;
        let Some(group) =
            self.select_checkpoint_group().and_then(|group| self.groups.get_mut(&group))
        else {
            return Ok(None);
        };
        let (checkpoint_lsn, applied_lsn) = (group.checkpoint_lsn, group.state.applied_lsn);
        // The log may be truncated up to `checkpoint_lsn`, so an older state could not be replayed.
        assert!(
            checkpoint_lsn <= applied_lsn,
            "PAGE-1 violated: checkpoint_lsn={checkpoint_lsn}, applied_lsn={applied_lsn}"
        );
        if group.next_checkpoint_tick <= tick {
            self.checkpoints.next_start_tick = tick + interval / group_count;
        }
        group.next_checkpoint_tick = tick + interval;
        group.applied_bytes = 0;
        group.has_unsynced_changes = false;
        group.state.sequence += 1;

        let removed_extents = std::mem::take(&mut group.removed_extents);
        let mut manifest = group.state.clone();
        manifest.layout.free_extents(&removed_extents);
        manifest.layout.assert_disjoint_extents();
        let page_file = self.context.cache.get_file(manifest.group);
        page_file.set_length(manifest.layout.get_file_length())?;
        let manifest_name = format_manifest_name(manifest.group, manifest.sequence);
        Ok(Some(Checkpoint {
            group: Some(manifest.group),
            checkpoint_lsn: manifest.get_checkpoint_lsn(),
            removed_extents: removed_extents.clone(),
            unwritten_slots: self.context.cache.list_dirty_slots(manifest.group).into(),
            job: Some(CheckpointJob {
                disk: self.disk.clone(),
                page_file,
                manifest_file: self.disk.open_file(&manifest_name)?,
                manifest,
                written_slots: Vec::new(),
                removed_extents,
            }),
        }))
    }
}
