//! The workload's databases, and the check that each is linearizable.
//!
//! Every write creates a state with a unique number, which it stores in page 0 of its database. A
//! state knows its parent and its exact pages. The states that clients see must form one chain, and
//! a request must see every state that had been seen when it began.

use bytes::Bytes;
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::{PAGE_CONTENT_SIZE, stamp_page};
use celldb_protocol::{DatabaseId, GroupId, Lsn, PAGE_SIZE, Page, PageNumber};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::Violation;

const DATABASES_PER_GROUP: u64 = 2;
/// Enough full pages to split a commit into two records.
const LARGE_COMMIT_PAGE_COUNT: usize = 65;

/// What a request does. A page number past the end stands for the first page past the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reads a page, from the owner's cache if it is there.
    Read(PageNumber),
    /// Reads every page, after evicting all that the owner may evict.
    Scan,
    Write(PageNumber),
    /// A write whose commit spans two records.
    LargeWrite(PageNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The request saw, or created, the state after this many writes.
    Completed { write_count: usize },
    /// The node did not own the group, or lost it. A write may or may not have committed.
    Fenced,
}

/// An index into [`DatabaseHistory::states`]. State 0 is the empty database.
pub(crate) type StateId = usize;

#[derive(Default)]
struct State {
    parent: StateId,
    write_count: usize,
    pages: Vec<Bytes>,
}

pub(crate) struct DatabaseHistory {
    database: DatabaseId,
    states: Vec<State>,
    /// The newest state that a client has seen.
    pub visible_state: StateId,
}

pub(crate) fn list_databases(group: GroupId) -> impl Iterator<Item = DatabaseId> {
    let first = u64::from(group.0) * DATABASES_PER_GROUP;
    (first..first + DATABASES_PER_GROUP).map(DatabaseId)
}

pub(crate) fn get_group(database: DatabaseId) -> GroupId {
    GroupId((database.0 / DATABASES_PER_GROUP) as u16)
}

impl DatabaseHistory {
    pub fn new(database: DatabaseId) -> DatabaseHistory {
        DatabaseHistory { database, states: vec![State::default()], visible_state: 0 }
    }

    pub fn get_pages(&self, state: StateId) -> &[Bytes] {
        &self.states[state].pages
    }

    /// Returns the state whose page 0 is `first_page`.
    pub fn find_state(&self, first_page: Option<&Bytes>) -> Option<StateId> {
        let state = first_page
            .map_or(Some(0), |page| page.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)))?;
        (self.states.get(state as usize)?.pages.first() == first_page).then_some(state as usize)
    }

    /// Creates a child of `parent` that differs in `page_numbers`, and returns it with its commit.
    pub fn add_write(
        &mut self,
        parent: StateId,
        page_numbers: &[PageNumber],
        lsn: Lsn,
        is_large: bool,
        random: &mut SmallRng,
    ) -> (StateId, Bytes) {
        let state = self.states.len();
        let mut pages = self.states[parent].pages.clone();
        let page_count =
            page_numbers.iter().fold(pages.len() as u32, |count, number| count.max(number + 1));
        pages.resize(page_count as usize, Bytes::new());
        let mut encoder = CommitEncoder::new(self.database, page_count);
        if is_large {
            (0..LARGE_COMMIT_PAGE_COUNT).for_each(|_| encoder.add_page(0, None, &[1; PAGE_SIZE]));
        }
        for &page_number in page_numbers {
            let before: Option<&Page> = pages[page_number as usize].as_array();
            let mut after = before.copied().unwrap_or([0; PAGE_SIZE]);
            // Changes in different sectors make a torn write visible.
            after[random.random_range(0..PAGE_CONTENT_SIZE / 256) * 256] = random.random();
            after[..8].copy_from_slice(&(state as u64).to_le_bytes());
            stamp_page(&mut after, self.database, page_number, lsn);
            encoder.add_page(page_number, before.filter(|_| !is_large), &after);
            pages[page_number as usize] = Bytes::copy_from_slice(&after);
        }
        let write_count = self.states[parent].write_count + 1;
        self.states.push(State { parent, write_count, pages });
        (state, encoder.finish())
    }

    /// Checks a request that began while `min_state` was visible, and now returns `state`.
    pub fn observe_result(
        &mut self,
        min_state: StateId,
        state: StateId,
    ) -> Result<Outcome, Violation> {
        if !self.is_ancestor(min_state, state) {
            return Err(Violation::StaleResult { database: self.database });
        }
        if self.is_ancestor(self.visible_state, state) {
            self.visible_state = state;
        } else if !self.is_ancestor(state, self.visible_state) {
            return Err(Violation::ForkedHistory { database: self.database });
        }
        Ok(Outcome::Completed { write_count: self.states[state].write_count })
    }

    fn is_ancestor(&self, ancestor: StateId, mut state: StateId) -> bool {
        while state > ancestor {
            state = self.states[state].parent;
        }
        state == ancestor
    }
}
