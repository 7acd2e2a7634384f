//! Format 1, in which each page had a fixed slot in its group's page file.

use std::collections::BTreeMap;

use celldb_protocol::{DatabaseId, GroupId, Lsn, PAGE_SIZE, PageNumber};
use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::header::Header;
use crate::pages::change::PageKey;
use crate::pages::state::{DatabaseListing, GroupState};
use crate::pages::store::{Migration, StoreSnapshot};

/// The index of a page-sized range of the file. Slot 0 holds the file's header.
type Slot = u64;

/// A database has 16 extents of 4 pages, and then 8 for each doubling of its size.
const MIN_EXTENT_LOG2: u32 = 2;
const EXTENTS_PER_DOUBLING_LOG2: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct LegacyManifest {
    group: GroupId,
    sequence: u64,
    applied_lsn: Lsn,
    complete_lsn: Lsn,
    layout: LegacyLayout,
}

impl Header for LegacyManifest {
    const MAGIC: [u8; 8] = Manifest::MAGIC;
}

#[derive(Serialize, Deserialize)]
pub struct LegacyFileHeader {
    pub group: GroupId,
    pub sequence: u64,
}

impl Header for LegacyFileHeader {
    const MAGIC: [u8; 8] = *b"celldbPF";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LegacyLayout {
    databases: BTreeMap<DatabaseId, DatabaseLayout>,
    free_extents: BTreeMap<u64, Vec<Slot>>,
    /// The number of slots after the header.
    slot_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DatabaseLayout {
    page_count: u32,
    changed_lsn: Lsn,
    /// The first slot of each extent.
    extents: Vec<Slot>,
}

impl From<LegacyManifest> for Manifest {
    fn from(manifest: LegacyManifest) -> Manifest {
        let LegacyManifest { group, sequence, applied_lsn, complete_lsn, layout } = manifest;
        let mut state = GroupState { applied_lsn, complete_lsn, ..GroupState::default() };
        for (&database, &DatabaseLayout { page_count, changed_lsn, .. }) in &layout.databases {
            state.catalog.update_database(DatabaseListing { database, page_count, changed_lsn });
        }
        let (max_lsn, next_key) = (state.get_max_lsn(), PageKey::default());
        let migration = Migration { layout, sequence, max_lsn, next_key };
        Manifest { group, sequence, store: StoreSnapshot::from_migration(state, migration) }
    }
}

impl LegacyLayout {
    pub fn get_file_length(&self) -> u64 {
        (1 + self.slot_count) * PAGE_SIZE as u64
    }

    pub fn find_offset(&self, (database, page_number): PageKey) -> Option<u64> {
        self.databases.get(&database)?.find_offset(page_number)
    }

    /// Returns the pages from `first_key` on, in order, with their offsets.
    pub fn list_pages(&self, first_key: PageKey) -> impl Iterator<Item = (PageKey, u64)> {
        self.databases.range(first_key.0..).flat_map(move |(&database, layout)| {
            let first_page = if database == first_key.0 { first_key.1 } else { 0 };
            (first_page..)
                .map_while(move |number| Some(((database, number), layout.find_offset(number)?)))
        })
    }
}

impl DatabaseLayout {
    fn find_offset(&self, page_number: PageNumber) -> Option<u64> {
        let doubling_count = (page_number >> (MIN_EXTENT_LOG2 + EXTENTS_PER_DOUBLING_LOG2))
            .checked_ilog2()
            .unwrap_or(0);
        let size_log2 = MIN_EXTENT_LOG2 + doubling_count;
        let index = (doubling_count << EXTENTS_PER_DOUBLING_LOG2) + (page_number >> size_log2);
        let slot = self.extents.get(index as usize)? + u64::from(page_number) % (1 << size_log2);
        (page_number < self.page_count).then_some(slot * PAGE_SIZE as u64)
    }
}
