//! Reads every page in turn, so that damage is repaired before a second copy fails.

use std::ops::Range;

use celldb_protocol::{DatabaseId, PageNumber};

use super::PageService;
use super::device::{Cause, Requester};
use super::group::{GroupPages, SharedGroup};
use super::read::read_pages;

/// Damage is most likely after a restart, so the first pass is this many times faster.
const FIRST_PASS_RATE_FACTOR: u32 = 4;

#[derive(Default)]
pub struct ScrubState {
    /// When the next pass may start; `None` during the first pass.
    next_pass_tick: Option<u64>,
    is_reading: bool,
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
        if self.list_groups().any(|group| group.scrub.is_reading) {
            return;
        }
        let due_groups = self.groups.values().map(|group| group.borrow_mut()).filter(|group| {
            group.scrub.next_pass_tick <= Some(self.context.tick.get())
                && group.is_readable()
                && group.has_repair_capacity()
        });
        if let Some(mut group) = due_groups.min_by_key(|group| group.scrub.next_pass_tick) {
            let factor =
                if group.scrub.has_finished_first_pass() { 1 } else { FIRST_PASS_RATE_FACTOR };
            let page_budget = self.context.options.scrub_pages_per_tick * factor;
            group.scrub.is_reading = true;
            group.spawn_read(async move |group| scrub_pages(group, page_budget).await);
        }
    }
}

async fn scrub_pages(group: &SharedGroup, mut page_budget: u32) {
    while page_budget > 0 {
        let Some((database, range)) = group.borrow_mut().advance_scrub_cursor(page_budget) else {
            break;
        };
        page_budget -= range.end - range.start;
        let requester = Requester { database, ..Cause::Scrub.into() };
        read_pages(group, &Vec::from_iter(range), requester).await;
    }
    group.borrow_mut().scrub.is_reading = false;
}

impl GroupPages {
    /// Returns the next pages of the pass, or ends it.
    fn advance_scrub_cursor(
        &mut self,
        max_page_count: u32,
    ) -> Option<(DatabaseId, Range<PageNumber>)> {
        let cursor = &self.scrub;
        let mut databases = self.state.layout.databases.range(cursor.database..);
        let next_range = databases.find_map(|(&database, layout)| {
            let start = if database == cursor.database { cursor.page_number } else { 0 };
            let end = layout.page_count.min(start.saturating_add(max_page_count));
            (start < end).then_some((database, start..end))
        });
        if let Some((database, range)) = &next_range {
            (self.scrub.database, self.scrub.page_number) = (*database, range.end);
        } else {
            let next_pass_tick = self.context.tick.get() + self.context.options.scrub_pause_ticks;
            self.scrub =
                ScrubState { next_pass_tick: Some(next_pass_tick), ..ScrubState::default() };
        }
        next_range
    }
}
