//! Reads every page in turn, so that damage is repaired before a second copy fails.
//!
//! The cursor is in the manifest, so frequent restarts do not keep the last pages from being read.

use celldb_protocol::{DatabaseId, PageNumber};

use super::PageService;
use super::change::PageKey;
use super::device::{Cause, Requester};
use super::group::{GroupPages, SharedGroup};
use super::read::read_pages;

/// Damage is most likely after a restart, so the first pass may be this many times faster.
const FIRST_PASS_RATE_FACTOR: u64 = 16;
/// A group without other changes stores its cursor after this many pages.
const PAGES_PER_CHECKPOINT: u64 = 1 << 16;

#[derive(Default)]
pub struct ScrubState {
    /// When the next pass may start; `None` during the first pass.
    next_pass_tick: Option<u64>,
    /// A pass goes from here to the last page, and then from the first page to here.
    start_key: PageKey,
    has_wrapped: bool,
    is_reading: bool,
    unsaved_page_count: u64,
}

impl ScrubState {
    pub fn new(start_key: PageKey) -> ScrubState {
        ScrubState { start_key, ..ScrubState::default() }
    }

    pub fn has_finished_first_pass(&self) -> bool {
        self.next_pass_tick.is_some()
    }
}

impl PageService {
    /// Continues with the group whose pass has been due the longest, if copies have left budget.
    pub(super) fn advance_scrub(&mut self) {
        let tick = self.context.tick.get();
        if !self.context.pacer.borrow().has_budget()
            || self.list_groups().any(|group| group.scrub.is_reading)
        {
            return;
        }
        let due_groups = self
            .groups
            .values()
            .map(|group| group.borrow_mut())
            .filter(|group| group.scrub.next_pass_tick <= Some(tick) && group.can_scrub());
        if let Some(mut group) = due_groups.min_by_key(|group| group.scrub.next_pass_tick)
            && (!group.scrub.has_finished_first_pass() || self.next_scrub_tick <= tick)
        {
            // Few large reads cost the device less than many small ones.
            self.next_scrub_tick = tick + FIRST_PASS_RATE_FACTOR;
            let page_count =
                self.context.options.scrub_pages_per_tick * FIRST_PASS_RATE_FACTOR as usize;
            group.scrub.is_reading = true;
            group.spawn_read(async move |group| scrub_pages(group, page_count).await);
        }
    }
}

async fn scrub_pages(group: &SharedGroup, mut page_count: usize) {
    while page_count > 0 && group.borrow().can_scrub() {
        let Some((database, page_numbers)) = group.borrow_mut().advance_scrub_cursor(page_count)
        else {
            break;
        };
        page_count -= page_numbers.len();
        read_pages(group, &page_numbers, Requester { database, ..Cause::Scrub.into() }).await;
    }
    group.borrow_mut().scrub.is_reading = false;
}

impl GroupPages {
    /// A copy makes the group unreadable, and may leave damaged pages as they are. If some are known,
    /// or a step is under way that could find some, the pages count as unverified again.
    pub fn abandon_repairs(&mut self) {
        if self.scrub.is_reading || !self.repairs.is_empty() {
            self.restart_scrub();
        }
        self.repairs.clear();
    }

    pub fn restart_scrub(&mut self) {
        let is_reading = self.scrub.is_reading;
        self.scrub = ScrubState { is_reading, ..ScrubState::new(self.state.scrub_key) };
    }

    fn can_scrub(&self) -> bool {
        self.is_readable() && self.has_repair_capacity()
    }

    /// Returns the next pages of the pass, or ends it.
    fn advance_scrub_cursor(
        &mut self,
        max_page_count: usize,
    ) -> Option<(DatabaseId, Vec<PageNumber>)> {
        let (scrub, state) = (&mut self.scrub, &mut self.state);
        if !scrub.has_wrapped && state.catalog.list_pages(state.scrub_key).next().is_none() {
            (scrub.has_wrapped, state.scrub_key) = (true, PageKey::default());
        }
        let end_key = scrub.has_wrapped.then_some(scrub.start_key);
        let mut keys = (state.catalog.list_pages(state.scrub_key))
            .take_while(|key| end_key.is_none_or(|end_key| *key < end_key))
            .take(max_page_count)
            .peekable();
        let Some(&(database, _)) = keys.peek() else {
            let next_pass_tick = self.context.tick.get() + self.context.options.scrub_pause_ticks;
            *scrub = ScrubState {
                next_pass_tick: Some(next_pass_tick),
                ..ScrubState::new(state.scrub_key)
            };
            return None;
        };
        let page_numbers =
            Vec::from_iter(keys.take_while(|key| key.0 == database).map(|key| key.1));
        state.scrub_key = (database, page_numbers.last()? + 1);
        self.context.pacer.borrow_mut().charge_pages(page_numbers.len() as i64);
        scrub.unsaved_page_count += page_numbers.len() as u64;
        if scrub.unsaved_page_count >= PAGES_PER_CHECKPOINT {
            (scrub.unsaved_page_count, self.has_unflushed_changes) = (0, true);
        }
        Some((database, page_numbers))
    }
}
