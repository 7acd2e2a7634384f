//! Runs the steps of merges, and returns unused space to the file system.

use std::io;

use super::PageService;
use super::device::Cause;
use super::flush::write_table;
use super::group::{GroupPages, SharedGroup};
use super::salvage::replace_unreadable_records;
use super::store::{MergeStep, MergeUrgency, StepOutput};

/// Per node. Each takes a thread, and memory for about three tables.
const MAX_STEP_COUNT: usize = 2;
/// A group that is being written keeps this share of its size, and a few tables, as spare extents.
const SPARE_DIVISOR: u64 = 16;
const SPARE_TABLE_COUNT: u64 = 2;
/// Punching a hole excludes the reads of its file, so few are punched per tick.
const DISCARDS_PER_TICK: usize = 4;

#[derive(Default)]
pub struct CompactionState {
    pub last_write_tick: u64,
    has_running_step: bool,
    /// Whether that step waits for repairs. It then keeps no other group from merging.
    is_awaiting_repair: bool,
    has_running_discard: bool,
    /// Selects among the group's merges in turn.
    step_count: usize,
    /// When the group's last step started, in steps of the node.
    last_turn: u64,
}

impl PageService {
    /// Call it once per tick.
    pub(super) fn plan_compaction(&mut self) {
        let options = &self.context.options;
        let mut may_discard = self.list_groups().all(|group| !group.compaction.has_running_discard);
        let is_out_of_space = self.list_groups().any(|group| group.is_out_of_space());
        for mut group in self.groups.values().map(|group| group.borrow_mut()) {
            let urgency = match (is_out_of_space, group.is_idle()) {
                (true, _) => MergeUrgency::OutOfSpace,
                (false, true) => MergeUrgency::Idle,
                (false, false) => MergeUrgency::Active,
            };
            group.store.plan_merge(options.table_bytes, urgency);
            group.store.free_retired_tables(&self.context.indexes);
            may_discard = may_discard && !group.start_discard();
        }
    }

    /// Continues the merges of the group that has waited the longest.
    pub(super) fn start_merge_step(&mut self) {
        let step_count = self
            .list_groups()
            .filter(|group| {
                group.compaction.has_running_step && !group.compaction.is_awaiting_repair
            })
            .count();
        let waiting_groups = self.groups.values().filter(|group| {
            !group.borrow().compaction.has_running_step && group.borrow().store.is_merging()
        });
        // Further steps would fill the disk with tables that only a checkpoint can free.
        if step_count < MAX_STEP_COUNT
            && let Some(group) =
                waiting_groups.min_by_key(|group| group.borrow().compaction.last_turn)
            && self.count_retired_bytes() < 2 * self.get_retired_limit()
        {
            self.merge_step_count += 1;
            let mut group = group.borrow_mut();
            let outputs = group.store.list_merge_outputs();
            let compaction = &mut group.compaction;
            (compaction.has_running_step, compaction.last_turn) = (true, self.merge_step_count);
            compaction.step_count += 1;
            let output_index = outputs[compaction.step_count % outputs.len()];
            group.spawn_task(async move |group| run_step(group, output_index).await);
        }
    }
}

async fn run_step(group: &SharedGroup, output_index: usize) -> io::Result<()> {
    let (context, files) = (group.borrow().context.clone(), group.borrow().store.files.clone());
    let table_bytes = context.options.table_bytes;
    let migration_step = group.borrow().store.plan_migration_step(output_index, table_bytes);
    let mut index_result = Ok(());
    let MergeStep { output, end_key } = match migration_step {
        Some(step) => step,
        None => {
            let mut inputs = group.borrow().store.list_merge_inputs(output_index);
            index_result = inputs.load_indexes(&context.indexes, &context.device, &files).await;
            inputs.plan_step(&group.borrow().store.state.catalog, table_bytes)
        }
    };
    let table = match output {
        StepOutput::Moved(table) => {
            Some(table).filter(|table| group.borrow().store.has_table(table))
        }
        StepOutput::Rewritten { mut batch, max_lsn, is_oldest } => {
            let result =
                batch.read_records(&context.device, &files, Cause::Compaction.into()).await;
            if let Err(error) = index_result.and(result) {
                tracing::warn!(group = %group.borrow().id, %error, "a merge waits for repairs");
                group.borrow_mut().compaction.is_awaiting_repair = true;
                replace_unreadable_records(group, &mut batch).await;
                group.borrow_mut().compaction.is_awaiting_repair = false;
            }
            let merge_records = move || batch.merge_records(max_lsn, is_oldest);
            write_table(group, Cause::Compaction, merge_records).await?
        }
    };
    let mut group = group.borrow_mut();
    group.store.finish_step(output_index, end_key, table);
    group.store.free_retired_tables(&context.indexes);
    group.compaction.has_running_step = false;
    Ok(())
}

impl GroupPages {
    /// Returns whether no table has been written for two checkpoint intervals.
    pub fn is_idle(&self) -> bool {
        self.context.tick.get() - self.compaction.last_write_tick
            >= 2 * self.context.options.checkpoint_interval_ticks
    }

    /// Returns whether there were excess spare extents.
    fn start_discard(&mut self) -> bool {
        let min_kept_bytes = SPARE_TABLE_COUNT * self.context.options.table_bytes;
        let kept_bytes = if self.is_idle() {
            0
        } else if self.context.space.get().is_below_reserve() {
            // Another program may take all that a merge returns.
            if self.store.is_merging() { min_kept_bytes } else { 0 }
        } else {
            min_kept_bytes + self.store.count_table_bytes() / SPARE_DIVISOR
        };
        if self.store.space.get_spare_bytes() <= kept_bytes {
            return false;
        }
        let extents = self.store.space.reserve_spare_extents(kept_bytes, DISCARDS_PER_TICK);
        let (context, file) = (self.context.clone(), self.store.files.tables.clone());
        let discard_extents = move || {
            for extent in &extents {
                file.discard_range(extent.start, extent.end - extent.start)?;
            }
            Ok(extents)
        };
        self.compaction.has_running_discard = true;
        self.spawn_task(async move |group| {
            let extents = context.device.run_blocking(discard_extents).await?;
            let mut group = group.borrow_mut();
            extents.into_iter().for_each(|extent| group.store.space.free_hole(extent));
            group.compaction.has_running_discard = false;
            Ok(())
        });
        true
    }
}
