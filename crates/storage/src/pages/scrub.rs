//! Reads every page in turn, so that damage is repaired before a second copy fails.

use celldb_protocol::{DatabaseId, GroupId, PageNumber};

use super::PageService;

#[derive(Default)]
pub(super) struct ScrubCursor {
    next_tick: u64,
    group: GroupId,
    database: DatabaseId,
    page_number: PageNumber,
}

impl PageService {
    pub(super) fn advance_scrub(&mut self) {
        let (cursor, context) = (&mut self.scrub, &mut self.context);
        if context.tick < cursor.next_tick {
            return;
        }
        for (&group_id, group) in self.groups.range_mut(cursor.group..) {
            if group_id != cursor.group {
                *cursor = ScrubCursor { group: group_id, ..ScrubCursor::default() };
            }
            let mut databases = group.state.layout.databases.range(cursor.database..);
            let next_range = databases.find_map(|(&database, layout)| {
                let first_page = if database == cursor.database { cursor.page_number } else { 0 };
                (first_page < layout.page_count).then_some((database, first_page))
            });
            let Some((database, first_page)) = next_range.filter(|_| group.is_readable()) else {
                continue;
            };
            if group.has_repair_capacity() {
                let end_page = first_page.saturating_add(context.options.scrub_pages_per_tick);
                group.read_page_range(context, database, first_page..end_page);
                (cursor.database, cursor.page_number) = (database, end_page);
            }
            return;
        }
        let next_tick = context.tick + context.options.scrub_pause_ticks;
        *cursor = ScrubCursor { next_tick, ..ScrubCursor::default() };
    }
}
