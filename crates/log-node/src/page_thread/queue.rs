//! The order in which the page thread runs its commands.
//!
//! A client waits for every fetch, and nobody waits for most applied records. A fetch therefore
//! overtakes the queue, together with the commands of its own group if it needs their records.
//! The other commands of one group keep their order.

use std::collections::VecDeque;

use celldb_protocol::{GroupId, Lsn, Record};
use celldb_storage::PageCommand;

/// Records are applied in slices of about this size, which bounds the wait of a fetch.
const SLICE_BYTES: usize = 32 << 10;
/// Then another command runs, so that records are applied and checkpointed under any read load.
const MAX_CONSECUTIVE_FETCH_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct CommandQueue {
    fetches: VecDeque<PageCommand>,
    /// The commands of groups for which a fetch waits.
    urgent: VecDeque<PageCommand>,
    background: VecDeque<PageCommand>,
    consecutive_fetch_count: usize,
}

impl CommandQueue {
    pub fn push(&mut self, command: PageCommand) {
        let PageCommand::Fetch { group, min_lsn, .. } = command else {
            return self.background.push_back(command);
        };
        // The service holds a fetch that comes early, and answers it once `min_lsn` is applied.
        self.fetches.push_back(command);
        if self.background.iter().any(|queued| is_prerequisite(queued, group, min_lsn)) {
            let (promoted, others): (Vec<_>, Vec<_>) =
                self.background.drain(..).partition(|queued| get_group(queued) == Some(group));
            self.background.extend(others);
            self.urgent.extend(promoted);
        }
    }

    pub fn pop(&mut self) -> Option<PageCommand> {
        let queue = if self.urgent.is_empty() { &mut self.background } else { &mut self.urgent };
        if (self.consecutive_fetch_count < MAX_CONSECUTIVE_FETCH_COUNT || queue.is_empty())
            && let Some(fetch) = self.fetches.pop_front()
        {
            self.consecutive_fetch_count += 1;
            return Some(fetch);
        }
        self.consecutive_fetch_count = 0;
        if let Some(PageCommand::Apply { group, records }) = queue.front_mut()
            && let Some(record_count) = find_slice_end(records)
        {
            let records = records.drain(..record_count).collect();
            return Some(PageCommand::Apply { group: *group, records });
        }
        queue.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.fetches.is_empty() && self.urgent.is_empty() && self.background.is_empty()
    }

    pub fn is_fetch_next(&self) -> bool {
        !self.fetches.is_empty() && self.consecutive_fetch_count < MAX_CONSECUTIVE_FETCH_COUNT
    }
}

/// Returns the length of the first slice of `records`, if there are several.
fn find_slice_end(records: &[Record]) -> Option<usize> {
    let mut byte_count = 0;
    records.iter().position(|record| {
        let is_full = byte_count >= SLICE_BYTES;
        byte_count += record.payload.len();
        is_full
    })
}

fn is_prerequisite(command: &PageCommand, fetched_group: GroupId, min_lsn: Lsn) -> bool {
    matches!(command, PageCommand::Apply { group, records }
        if *group == fetched_group && records.first().is_some_and(|record| record.lsn <= min_lsn))
}

/// Returns `None` for the commands whose timing is arbitrary anyway.
fn get_group(command: &PageCommand) -> Option<GroupId> {
    match command {
        PageCommand::AddGroup { group, .. }
        | PageCommand::RemoveGroup { group }
        | PageCommand::Apply { group, .. }
        | PageCommand::StartCopy { group, .. }
        | PageCommand::Fetch { group, .. }
        | PageCommand::ReadDatabase { group, .. } => Some(*group),
        PageCommand::Peer { .. }
        | PageCommand::ReportLatency(..)
        | PageCommand::ReportSpace(_)
        | PageCommand::DiscardDeletedDatabases(_)
        | PageCommand::Tick => None,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use celldb_protocol::transfer::FetchId;
    use celldb_protocol::{BootId, DatabaseId, NodeId, RecordKind};

    use super::*;

    fn create_apply(group: u16, lsns: RangeInclusive<u64>, record_bytes: usize) -> PageCommand {
        let group = GroupId(group);
        let create_record =
            |lsn| Record::new(group, Lsn(lsn), RecordKind::Final, vec![0; record_bytes].into());
        PageCommand::Apply { group, records: lsns.map(create_record).collect() }
    }

    fn create_fetch(group: u16, min_lsn: u64) -> PageCommand {
        PageCommand::Fetch {
            token: (NodeId(1), FetchId { boot: BootId(1), sequence: 1 }),
            group: GroupId(group),
            database: DatabaseId(1),
            pages: Vec::new(),
            min_lsn: Lsn(min_lsn),
        }
    }

    fn list_order(commands: impl IntoIterator<Item = PageCommand>) -> Vec<String> {
        let mut queue = CommandQueue::default();
        commands.into_iter().for_each(|command| queue.push(command));
        let describe = |command| match command {
            PageCommand::Apply { group, records } => {
                format!("apply {}: {} from {}", group.0, records.len(), records[0].lsn.0)
            }
            PageCommand::Fetch { group, .. } => format!("fetch {}", group.0),
            PageCommand::RemoveGroup { group } => format!("remove {}", group.0),
            other => format!("{other:?}"),
        };
        std::iter::from_fn(|| queue.pop()).map(describe).collect()
    }

    #[test]
    fn fetch_overtakes_records_that_it_does_not_need() {
        let order = list_order([create_apply(1, 5..=6, 1), create_fetch(1, 4), create_fetch(2, 9)]);
        assert_eq!(order, ["fetch 1", "fetch 2", "apply 1: 2 from 5"]);
    }

    #[test]
    fn fetch_promotes_the_commands_of_its_group_in_order() {
        let order = list_order([
            create_apply(2, 1..=1, 1),
            create_apply(1, 5..=6, 1),
            PageCommand::Tick,
            PageCommand::RemoveGroup { group: GroupId(1) },
            create_fetch(1, 5),
        ]);
        assert_eq!(
            order,
            ["fetch 1", "apply 1: 2 from 5", "remove 1", "apply 2: 1 from 1", "Tick"]
        );
    }

    #[test]
    fn fetches_do_not_starve_other_commands() {
        let fetches = (0..2 * MAX_CONSECUTIVE_FETCH_COUNT).map(|_| create_fetch(1, 1));
        assert_eq!(
            list_order(fetches.chain([PageCommand::Tick]))[MAX_CONSECUTIVE_FETCH_COUNT],
            "Tick"
        );
    }

    #[test]
    fn splits_records_into_slices() {
        let order = list_order([create_apply(1, 1..=5, SLICE_BYTES / 2)]);
        assert_eq!(order, ["apply 1: 2 from 1", "apply 1: 2 from 3", "apply 1: 1 from 5"]);
    }
}
