//! Which runs to merge. See `journal/page-store.md` and `journal/disk-time.md` for the ratios.

use itertools::Itertools;

use super::Store;
use super::run::Run;
use super::usage::Usage;

/// The newest runs are merged once they total this many times the largest of them, so a record is
/// rewritten once for each such factor between a flush and the whole group.
const GROWTH_FACTOR: f64 = 6.0;
/// With this many runs, the best of the possible merges starts, whatever its growth.
const MAX_RUN_COUNT: usize = 20;
/// All runs are merged once their garbage reaches this percentage of the remainder.
const ACTIVE_GARBAGE_PERCENT: u64 = 40;
const IDLE_GARBAGE_PERCENT: u64 = 5;
/// A patch costs a read however small it is, so an active group has at most this many per 100 pages.
const MAX_PATCH_PERCENT: u64 = 75;
/// If a merge of the newer runs would leave this percentage of that limit, all runs are merged.
const MAX_REMAINING_PATCH_PERCENT: u64 = 80;
/// A small, busy group would otherwise compress all its pages again after every flush.
const MIN_ACTIVE_GARBAGE_TABLE_COUNT: u64 = 4;
/// Garbage of this many times the size of the newer runs comes from dropped data, not from rewrites.
/// A group that is written slowly would keep it for ever, so the percentage of an idle one applies.
const DROPPED_GARBAGE_FACTOR: u64 = 8;
/// From these sizes on, compaction is too far behind.
const BACKLOG_RUN_COUNT: usize = 3 * MAX_RUN_COUNT;
const BACKLOG_GARBAGE_TABLE_COUNT: u64 = 128;

/// Decides how much garbage is worth a merge of all runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeUrgency {
    Active,
    Idle,
    /// A flush of the node waits for free disk space.
    OutOfSpace,
}

impl Store {
    /// Starts a merge of the runs that are in none, if one is due.
    pub fn plan_merge(&mut self, table_bytes: u64, urgency: MergeUrgency) {
        if self.planned_urgency.replace(urgency) == Some(urgency) {
            return;
        }
        let first_index = (self.runs.iter().rposition(|run| run.input_count > 0))
            .map_or(usize::from(self.migration.is_some()), |index| index + 1);
        let (garbage_bytes, live_bytes) = self.estimate_garbage();
        let max_idle_bytes = live_bytes * IDLE_GARBAGE_PERCENT / 100;
        let has_excess_garbage = match urgency {
            MergeUrgency::Active => {
                let max_active_bytes = (live_bytes * ACTIVE_GARBAGE_PERCENT / 100)
                    .max(table_bytes * MIN_ACTIVE_GARBAGE_TABLE_COUNT);
                let largest_bytes = self.find_largest_usage().image_bytes;
                let newer_bytes = garbage_bytes + live_bytes - largest_bytes;
                let max_dropped_bytes = max_idle_bytes.max(DROPPED_GARBAGE_FACTOR * newer_bytes);
                garbage_bytes > max_active_bytes.min(max_dropped_bytes)
            }
            MergeUrgency::Idle => garbage_bytes > max_idle_bytes,
            // The pages that a copy has yet to receive hide as many superseded ones from the estimate.
            MergeUrgency::OutOfSpace => {
                garbage_bytes > max_idle_bytes.min(table_bytes)
                    || (self.state.copy_plan.is_some() && self.runs.len() > 1)
            }
        };
        let input_count = if first_index == 0 && has_excess_garbage {
            Some(self.runs.len())
        } else if first_index == 0
            && urgency == MergeUrgency::Active
            && let Some(input_count) = self.count_runs_for_patch_limit(live_bytes, table_bytes)
        {
            Some(input_count)
        } else {
            count_runs_to_merge(&self.runs[first_index..])
        };
        if let Some(input_count) = input_count {
            let mut output = Run::default();
            output.input_count = input_count;
            self.runs.push(output);
        }
    }

    /// Returns whether flushes must wait for compaction.
    pub fn has_backlog(&self, table_bytes: u64) -> bool {
        let (garbage_bytes, live_bytes) = self.estimate_garbage();
        // No merge can remove the garbage before a migration has ended.
        let has_excess_garbage = self.migration.is_none()
            && garbage_bytes > live_bytes.max(table_bytes * BACKLOG_GARBAGE_TABLE_COUNT);
        has_excess_garbage || self.runs.len() >= BACKLOG_RUN_COUNT
    }

    /// Returns the bytes that a merge of all runs would remove, and those that it would keep. The
    /// former are the patches and the surplus images, which are mostly in the largest run.
    fn estimate_garbage(&self) -> (u64, u64) {
        let total = self.usage;
        let surplus_count =
            total.image_count.saturating_sub(self.state.catalog.get_total_page_count());
        let surplus_bytes = (surplus_count * self.estimate_image_bytes()).min(total.image_bytes);
        (total.patch_bytes + surplus_bytes, total.image_bytes - surplus_bytes)
    }

    /// Returns how many of the newest runs to merge, if the group has too many patches. A replica that
    /// serves no fetches gets only patches, and a failover switches to it.
    ///
    /// Usually a part of the pages gets all of them. Joining each page's patches then suffices, and
    /// neither reads nor writes the images in the largest run.
    fn count_runs_for_patch_limit(&self, live_bytes: u64, table_bytes: u64) -> Option<usize> {
        let min_bytes = 2 * table_bytes * MIN_ACTIVE_GARBAGE_TABLE_COUNT;
        let max_patch_count = (live_bytes * MAX_PATCH_PERCENT / 100)
            .max(min_bytes)
            .checked_div(self.estimate_image_bytes())?;
        if self.usage.patch_count <= max_patch_count {
            return None;
        }
        let largest_index =
            self.runs.iter().position_max_by_key(|run| run.get_usage().image_bytes)?;
        let newer_counts =
            self.runs[largest_index + 1..].iter().map(|run| run.get_usage().patch_count);
        // At best, the patches of all newer runs are for pages in the one that has the most.
        let remaining_count = self.usage.patch_count - newer_counts.clone().sum::<u64>()
            + newer_counts.clone().max().unwrap_or(0);
        let is_sufficient = 100 * remaining_count < MAX_REMAINING_PATCH_PERCENT * max_patch_count;
        Some(if is_sufficient { newer_counts.len() } else { self.runs.len() })
    }

    fn estimate_image_bytes(&self) -> u64 {
        let largest = self.find_largest_usage();
        largest.image_bytes / largest.image_count.max(1)
    }

    fn find_largest_usage(&self) -> Usage {
        let usages = self.runs.iter().map(Run::get_usage);
        usages.max_by_key(|usage| usage.image_bytes).unwrap_or_default()
    }
}

/// Returns how many of the newest of `runs` should be merged.
fn count_runs_to_merge(runs: &[Run]) -> Option<usize> {
    let sizes = runs.iter().rev().map(|run| run.get_usage().extent_bytes.max(1));
    let growths = sizes.scan((0, 0), |(total, largest), size| {
        (*total, *largest) = (*total + size, size.max(*largest));
        Some(*total as f64 / *largest as f64)
    });
    let candidates = (1..).zip(growths);
    let selection = if runs.len() >= MAX_RUN_COUNT {
        candidates.max_by(|left, right| left.1.total_cmp(&right.1))
    } else {
        candidates.filter(|(_, growth)| *growth >= GROWTH_FACTOR).last()
    };
    selection.map(|(run_count, _)| run_count)
}
