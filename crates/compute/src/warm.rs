//! Warm successors: the second node in a group's succession order follows the group's committed
//! log, and keeps the pages that it changes and the first pages of each active database.
//!
//! Each group alternates between reading records and fetching missing pages, so no page misses a
//! delta. After a takeover the pages are used only once the log has been applied up to the marker.

use std::collections::VecDeque;

use bytes::Bytes;
use celldb_protocol::commit::Commit;
use celldb_protocol::history::EpochHistory;
use celldb_protocol::page::{FetchedPages, verify_page};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{
    BootId, CellMap, DatabaseId, Epoch, GroupId, Lsn, NodeId, PAGE_SIZE, Page, PageNumber, Record,
    RecordKind,
};
use celldb_replication::{Message, Outbox, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

const WARM_BOOT: BootId = BootId(0);
const POLL_TICKS: Tick = 10;
const TIMEOUT_TICKS: Tick = 30;
const FIRST_PAGES_TICKS: Tick = 100;
/// A reply of this size is probably not the end of the log.
const BACKLOG_BYTES: usize = 256 << 10;

type PageKey = (DatabaseId, PageNumber);

#[derive(Default)]
struct Pages {
    capacity: usize,
    /// Each with whether it was used since the clock hand passed it.
    pages: FxHashMap<PageKey, (Box<Page>, bool)>,
    clock: VecDeque<PageKey>,
}

impl Pages {
    fn insert_page(&mut self, key: PageKey, page: Box<Page>) {
        while self.clock.len() >= self.capacity
            && let Some(candidate) = self.clock.pop_front()
        {
            if self.pages.get_mut(&candidate).is_some_and(|entry| std::mem::take(&mut entry.1)) {
                self.clock.push_back(candidate);
            } else {
                self.pages.remove(&candidate);
            }
        }
        if self.pages.insert(key, (page, false)).is_none() {
            self.clock.push_back(key);
        }
    }
}

#[derive(Default)]
struct WarmGroup {
    source: Option<NodeId>,
    epoch: Epoch,
    applied_lsn: Lsn,
    partial_payload: Vec<u8>,
    /// The page count of each database, and when its first pages were last checked.
    databases: FxHashMap<DatabaseId, (u32, Tick)>,
    fetches: FxHashMap<u64, (DatabaseId, Vec<PageNumber>)>,
    next_read_at: Tick,
    has_backlog: bool,
    /// Set by this node's takeover: its marker, its history and the deadline for catching up.
    takeover: Option<(Lsn, EpochHistory, Tick)>,
    is_dropped: bool,
}

#[derive(Default)]
pub(crate) struct WarmCache {
    pages: Pages,
    groups: FxHashMap<GroupId, WarmGroup>,
    fetch_count: u64,
    now: Tick,
}

impl WarmCache {
    pub fn new(node: NodeId, map: &CellMap, capacity_bytes: usize) -> Self {
        let mut cache = Self::default();
        cache.pages.capacity = capacity_bytes / PAGE_SIZE;
        for (group, placement) in map.groups.range(GroupId(1)..) {
            if placement.succession.get(1) == Some(&node) {
                let mut members = placement.members.iter();
                let source = members.find(|it| it.is_full && it.zone == map.nodes[&node].zone);
                let source = source.map(|member| member.node);
                cache.groups.insert(*group, WarmGroup { source, ..WarmGroup::default() });
            }
        }
        cache
    }

    pub fn observe_epoch(&mut self, group: GroupId, epoch: Epoch) {
        if let Some(state) = self.groups.get_mut(&group) {
            state.epoch = state.epoch.max(epoch);
        }
    }

    pub fn tick(&mut self, outbox: &mut Outbox) {
        self.now += 1;
        for (group, state) in &mut self.groups {
            if state.is_catching_up() {
                state.is_dropped = state.takeover.as_ref().is_some_and(|it| self.now > it.2);
                state.read_records(*group, self.now, outbox);
            } else if state.takeover.is_none() && self.now >= state.next_read_at {
                state.read_records(*group, self.now, outbox);
            }
        }
    }

    pub fn take_over(
        &mut self,
        group: GroupId,
        marker_lsn: Lsn,
        history: EpochHistory,
        outbox: &mut Outbox,
    ) {
        let Some(state) = self.groups.get_mut(&group) else { return };
        state.is_dropped |= state.takeover.is_some();
        state.takeover = Some((marker_lsn, history, self.now + TIMEOUT_TICKS));
        state.read_records(group, self.now, outbox);
    }

    pub fn is_catching_up(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(WarmGroup::is_catching_up)
    }

    /// Returns `message` unless it was a reply to this cache.
    pub fn handle_message(
        &mut self,
        message: TransferMessage,
        outbox: &mut Outbox,
    ) -> Option<TransferMessage> {
        match message {
            TransferMessage::Records { group, first_lsn, records } => {
                self.apply_records(group, first_lsn, &records, outbox)
            }
            TransferMessage::FetchReply { id, pages } if id.boot == WARM_BOOT => {
                self.store_pages(id, pages, outbox)
            }
            message => return Some(message),
        }
        None
    }

    /// Removes and returns those of `page_numbers` that are warm, with the database's page count.
    pub fn take_pages(
        &mut self,
        group: GroupId,
        database: DatabaseId,
        page_numbers: &[PageNumber],
    ) -> Option<FetchedPages> {
        let state = self.groups.get(&group).filter(|it| it.takeover.is_some() && !it.is_dropped)?;
        let take_page = |number: &PageNumber| {
            let (page, _) = self.pages.pages.remove(&(database, *number))?;
            verify_page(&*page, database, *number).then(|| Bytes::from(page as Box<[u8]>))
        };
        let page_count = state.databases.get(&database)?.0;
        Some(FetchedPages { page_count, pages: page_numbers.iter().map(take_page).collect() })
    }

    /// Drops the pages that a commit of this node changes.
    pub fn invalidate_pages(&mut self, group: GroupId, payload: &[u8]) {
        if let Some(state) = self.groups.get_mut(&group)
            && let Ok(commit) = Commit::decode(payload)
        {
            let database = commit.database;
            state.databases.entry(database).or_default().0 = commit.page_count;
            for delta in commit.flatten() {
                self.pages.pages.remove(&(database, delta.page_number));
            }
        }
    }

    fn apply_records(
        &mut self,
        group: GroupId,
        first_lsn: Lsn,
        records: &[Record],
        outbox: &mut Outbox,
    ) {
        let Some(state) = self.groups.get_mut(&group) else { return };
        if first_lsn != state.applied_lsn.next() {
            return;
        }
        state.fetches.clear();
        let mut missing_pages = FxHashMap::<DatabaseId, FxHashSet<PageNumber>>::default();
        for record in records {
            state.applied_lsn = record.lsn;
            state.partial_payload.extend_from_slice(&record.payload);
            if record.kind == RecordKind::Partial {
                continue;
            }
            if record.kind == RecordKind::Final
                && let Ok(commit) = Commit::decode(&state.partial_payload)
            {
                let (database, page_count) = (commit.database, commit.page_count);
                let missing = missing_pages.entry(database).or_default();
                let entry = state.databases.entry(database).or_default();
                entry.0 = page_count;
                if self.now >= entry.1 {
                    entry.1 = self.now + FIRST_PAGES_TICKS;
                    for number in celldb_engine::list_initial_pages().filter(|it| *it < page_count)
                    {
                        match self.pages.pages.get_mut(&(database, number)) {
                            Some(page) => page.1 = true,
                            None => drop(missing.insert(number)),
                        }
                    }
                }
                for delta in commit.flatten() {
                    match self.pages.pages.get_mut(&(database, delta.page_number)) {
                        Some(page) => page.1 = delta.apply(&mut page.0).is_ok(),
                        // Reset pages are mostly a bulk load, which would only flush the cache.
                        None if delta.is_reset => {}
                        None => drop(missing.insert(delta.page_number)),
                    }
                }
            }
            state.partial_payload.clear();
        }
        state.has_backlog =
            records.iter().map(|it| it.payload.len()).sum::<usize>() > BACKLOG_BYTES;
        if state.takeover.is_some() {
            if state.is_catching_up() && !records.is_empty() {
                state.read_records(group, self.now, outbox);
            }
            return;
        }
        for (database, page_numbers) in missing_pages.into_iter().filter(|it| !it.1.is_empty()) {
            self.fetch_count += 1;
            let page_numbers: Vec<_> = page_numbers.into_iter().collect();
            state.fetches.insert(self.fetch_count, (database, page_numbers.clone()));
            let id = FetchId { boot: WARM_BOOT, sequence: self.fetch_count };
            let (epoch, min_lsn) = (state.epoch, state.applied_lsn);
            let fetch = Fetch { id, group, epoch, database, page_numbers, min_lsn };
            state.send_message(TransferMessage::Fetch(fetch), outbox);
        }
        state.schedule_read(group, self.now, outbox);
    }

    fn store_pages(&mut self, id: FetchId, reply: Option<FetchedPages>, outbox: &mut Outbox) {
        for (group, state) in &mut self.groups {
            let Some((database, page_numbers)) = state.fetches.remove(&id.sequence) else {
                continue;
            };
            for (number, page) in
                page_numbers.into_iter().zip(reply.iter().flat_map(|it| &it.pages))
            {
                if let Some(page) = page.as_ref().and_then(|it| it.to_vec().try_into().ok()) {
                    self.pages.insert_page((database, number), page);
                }
            }
            return state.schedule_read(*group, self.now, outbox);
        }
    }
}

impl WarmGroup {
    fn is_catching_up(&self) -> bool {
        !self.is_dropped && self.takeover.as_ref().is_some_and(|it| self.applied_lsn < it.0)
    }

    fn schedule_read(&mut self, group: GroupId, now: Tick, outbox: &mut Outbox) {
        if self.fetches.is_empty() && self.has_backlog {
            self.read_records(group, now, outbox);
        } else if self.fetches.is_empty() {
            self.next_read_at = (now / POLL_TICKS + 1) * POLL_TICKS;
        }
    }

    fn read_records(&mut self, group: GroupId, now: Tick, outbox: &mut Outbox) {
        self.fetches.clear();
        self.next_read_at = now + TIMEOUT_TICKS;
        let (last_lsn, history) = match &self.takeover {
            Some((marker_lsn, history, _)) => (*marker_lsn, history.clone()),
            None => (Lsn(u64::MAX), EpochHistory::default()),
        };
        let first_lsn = self.applied_lsn.next();
        self.send_message(
            TransferMessage::ReadRecords { group, first_lsn, last_lsn, history },
            outbox,
        );
    }

    fn send_message(&self, message: TransferMessage, outbox: &mut Outbox) {
        outbox.messages.extend(self.source.map(|source| (source, Message::Transfer(message))));
    }
}
