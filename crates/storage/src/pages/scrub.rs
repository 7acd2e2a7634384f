//! Reads every page in turn, so that damage is repaired before a second copy fails.

use celldb_protocol::{DatabaseId, PageNumber};

use super::group::GroupPages;
use super::{Context, PageService};

/// Damage is most likely after a restart, so the first pass is this many times faster.
const FIRST_PASS_RATE_FACTOR: u32 = 4;

#[derive(Default)]
pub struct ScrubState {
    /// When the next pass may start; `None` during the first pass.
    next_pass_tick: Option<u64>,
    database: DatabaseId,
    page_number: PageNumber,
}

impl ScrubState {
    pub fn has_finished_first_pass(&self) -> bool {
        self.next_pass_tick.is_some()
    }
}

impl PageService {
    /// Continues with the group whose pass has been due the longest.
    pub(super) fn advance_scrub(&mut self) {
        let due_groups = self.groups.values_mut().filter(|group| {
            group.scrub.next_pass_tick <= Some(self.context.tick)
                && group.is_readable()
                && group.has_repair_capacity()
        });
        if let Some(group) = due_groups.min_by_key(|group| group.scrub.next_pass_tick) {
            group.scrub_pages(&mut self.context);
        }
    }
}

impl GroupPages {
    fn scrub_pages(&mut self, context: &mut Context) {
        let factor = if self.scrub.has_finished_first_pass() { 1 } else { FIRST_PASS_RATE_FACTOR };
        let mut page_budget = context.options.scrub_pages_per_tick * factor;
        while page_budget > 0 {
            let cursor = &self.scrub;
            let mut databases = self.state.layout.databases.range(cursor.database..);
            let next_range = databases.find_map(|(&database, layout)| {
                let start = if database == cursor.database { cursor.page_number } else { 0 };
                let end = layout.page_count.min(start.saturating_add(page_budget));
                (start < end).then_some((database, start..end))
            });
            let Some((database, range)) = next_range else {
                let next_pass_tick = Some(context.tick + context.options.scrub_pause_ticks);
                self.scrub = ScrubState { next_pass_tick, ..ScrubState::default() };
                return;
            };
            page_budget -= range.end - range.start;
            (self.scrub.database, self.scrub.page_number) = (database, range.end);
            self.read_page_range(context, database, range);
        }
    }
}
