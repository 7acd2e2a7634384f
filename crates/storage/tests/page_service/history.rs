//! A random log of commits, with the pages that it produces at every LSN.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::{DatabaseId, GroupId, Lsn, PAGE_SIZE, Page, Record, RecordKind};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const GROUP: GroupId = GroupId(1);

pub type Databases = BTreeMap<DatabaseId, Vec<Bytes>>;

pub struct History {
    pub records: Vec<Record>,
    /// The databases after each whole commit.
    pub states: BTreeMap<Lsn, Databases>,
    /// Includes the deleted ones.
    pub database_count: u64,
    /// Whether new pages compress to about half, instead of being mostly zeros.
    has_hexadecimal_pages: bool,
    random: SmallRng,
}

impl History {
    pub fn new(seed: u64) -> History {
        History {
            records: Vec::new(),
            states: BTreeMap::from([(Lsn::ZERO, Databases::new())]),
            database_count: 0,
            has_hexadecimal_pages: false,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn generate(seed: u64, commit_count: usize) -> History {
        let mut history = History::new(seed);
        (0..commit_count).for_each(|_| history.add_random_commit());
        history
    }

    pub fn with_hexadecimal_pages(database: DatabaseId, page_count: u32) -> History {
        let mut history = History { has_hexadecimal_pages: true, ..History::new(0) };
        history.add_commit(database, page_count, &[]);
        history
    }

    pub fn get_last_lsn(&self) -> Lsn {
        Lsn(self.records.len() as u64)
    }

    pub fn get_last_state(&self) -> &Databases {
        &self.states[&self.get_last_lsn()]
    }

    /// Creates, changes, grows, shrinks or deletes a database, or abandons a partial commit.
    pub fn add_random_commit(&mut self) {
        let databases: Vec<_> =
            self.get_last_state().iter().map(|(id, pages)| (*id, pages.len() as u32)).collect();
        let index = self.random.random_range(0..4);
        let (database, page_count) =
            databases.get(index).copied().unwrap_or((DatabaseId(self.database_count), 0));
        let page_count = match self.random.random_range(0..20) {
            0 => return self.add_abandoned_commit(),
            1 => 0,
            2..4 => self.random.random_range(1..=page_count + 1),
            4..9 => page_count + self.random.random_range(1..8),
            _ => page_count.max(1),
        };
        let changed_pages = [(); 3].map(|()| self.random.random_range(0..page_count.max(1)));
        self.add_commit(database, page_count, &changed_pages);
    }

    /// Resizes `database`, and changes `changed_pages` and every new page.
    pub fn add_commit(&mut self, database: DatabaseId, page_count: u32, changed_pages: &[u32]) {
        self.database_count = self.database_count.max(database.0 + 1);
        let lsn = self.get_last_lsn().next();
        let mut state = self.get_last_state().clone();
        let old_pages = state.remove(&database).unwrap_or_default();
        let mut encoder = CommitEncoder::new(database, page_count);
        for page_number in 0..page_count {
            let page = match old_pages.get(page_number as usize) {
                Some(page) if !changed_pages.contains(&page_number) => page.clone(),
                old_page => {
                    let before: Option<&Page> = old_page.and_then(|page| page.as_array());
                    let mut after = before.copied().unwrap_or([0; PAGE_SIZE]);
                    if before.is_none() && self.has_hexadecimal_pages {
                        after.fill_with(|| b"0123456789abcdef"[self.random.random_range(0..16)]);
                    }
                    for _ in 0..3 {
                        let offset = self.random.random_range(0..PAGE_SIZE - 64);
                        self.random.fill(&mut after[offset..offset + 20]);
                    }
                    stamp_page(&mut after, database, page_number, lsn);
                    encoder.add_page(page_number, before, &after);
                    Bytes::copy_from_slice(&after)
                }
            };
            state.entry(database).or_default().push(page);
        }
        let mut payload = encoder.finish();
        let partial_count = if self.random.random_bool(0.1) { 2 } else { 0 };
        for _ in 0..partial_count {
            self.add_record(RecordKind::Partial, payload.split_to(payload.len() / 2));
        }
        self.add_record(RecordKind::Final, payload);
        self.states.insert(self.get_last_lsn(), state);
    }

    /// Overwrites `page_numbers` with zeros, as an owner does with freed pages.
    pub fn zero_pages(&mut self, database: DatabaseId, page_numbers: Range<u32>) {
        let mut state = self.get_last_state().clone();
        let pages = state.get_mut(&database).unwrap();
        let mut encoder = CommitEncoder::new(database, pages.len() as u32);
        for page_number in page_numbers {
            let mut page = [0; PAGE_SIZE];
            stamp_page(&mut page, database, page_number, self.get_last_lsn().next());
            encoder.add_page(page_number, None, &page);
            pages[page_number as usize] = Bytes::copy_from_slice(&page);
        }
        self.add_record(RecordKind::Final, encoder.finish());
        self.states.insert(self.get_last_lsn(), state);
    }

    pub fn add_record(&mut self, kind: RecordKind, payload: Bytes) {
        self.records.push(Record::new(GROUP, self.get_last_lsn().next(), kind, payload));
    }

    fn add_abandoned_commit(&mut self) {
        let state = self.get_last_state().clone();
        self.add_record(RecordKind::Partial, "abandoned".into());
        self.add_record(RecordKind::Marker, Bytes::new());
        self.states.insert(self.get_last_lsn(), state);
    }
}
