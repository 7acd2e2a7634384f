//! Where each database's pages are in its group's page file.
//!
//! A database is a list of extents whose sizes grow with the database, by a fixed rule. The list
//! is logarithmic in the database's size (about 170 entries for 100 GB), and at most an eighth of
//! the reserved range is unused. Unused ranges are holes that occupy no disk space.

use std::collections::BTreeMap;

use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, PageNumber};
use serde::{Deserialize, Serialize};

/// The index of a page-sized range of a page file. Slot 0 holds the file's header.
pub type Slot = u64;

const MIN_EXTENT_LOG2: u32 = 2;
const EXTENTS_PER_DOUBLING_LOG2: u32 = 3;

pub fn get_slot_offset(slot: Slot) -> u64 {
    slot * PAGE_SIZE as u64
}

#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub first_slot: Slot,
    pub slot_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatabaseLayout {
    pub page_count: u32,
    /// No page changed after this LSN.
    pub changed_lsn: Lsn,
    /// The first slot of each extent. A database that shrinks keeps its extents.
    extents: Vec<Slot>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileLayout {
    pub databases: BTreeMap<DatabaseId, DatabaseLayout>,
    /// The first slots of the reusable extents, by extent size.
    free_extents: BTreeMap<u64, Vec<Slot>>,
    /// The number of slots after the header.
    slot_count: u64,
}

/// Returns the index of the extent that holds `page_number`, and the page's offset in it.
fn locate_page(page_number: PageNumber) -> (usize, u64) {
    let doubling_count =
        (page_number >> (MIN_EXTENT_LOG2 + EXTENTS_PER_DOUBLING_LOG2)).checked_ilog2().unwrap_or(0);
    let size_log2 = MIN_EXTENT_LOG2 + doubling_count;
    let index = (doubling_count << EXTENTS_PER_DOUBLING_LOG2) + (page_number >> size_log2);
    (index as usize, u64::from(page_number) % (1 << size_log2))
}

fn get_extent_size(extent_index: usize) -> u64 {
    let doubling_count = (extent_index as u32 >> EXTENTS_PER_DOUBLING_LOG2).saturating_sub(1);
    1 << (MIN_EXTENT_LOG2 + doubling_count)
}

impl DatabaseLayout {
    fn list_extents(&self) -> impl Iterator<Item = Extent> {
        let describe =
            |(index, &first_slot)| Extent { first_slot, slot_count: get_extent_size(index) };
        self.extents.iter().enumerate().map(describe)
    }

    pub fn find_slot(&self, page_number: PageNumber) -> Option<Slot> {
        let (index, offset) = locate_page(page_number);
        (page_number < self.page_count).then(|| self.extents[index] + offset)
    }
}

impl FileLayout {
    pub fn get_file_length(&self) -> u64 {
        get_slot_offset(1 + self.slot_count)
    }

    pub fn get_page_count(&self, database: DatabaseId) -> u32 {
        self.databases.get(&database).map_or(0, |layout| layout.page_count)
    }

    pub fn find_slot(&self, database: DatabaseId, page_number: PageNumber) -> Option<Slot> {
        self.databases.get(&database)?.find_slot(page_number)
    }

    /// Creates or resizes `database`.
    pub fn resize_database(
        &mut self,
        database: DatabaseId,
        page_count: u32,
        changed_lsn: Lsn,
    ) -> &DatabaseLayout {
        let layout = self.databases.entry(database).or_default();
        let extent_count = page_count.checked_sub(1).map_or(0, |last| locate_page(last).0 + 1);
        for size in (layout.extents.len()..extent_count).map(get_extent_size) {
            let free_slot = self.free_extents.get_mut(&size).and_then(Vec::pop);
            layout.extents.push(free_slot.unwrap_or_else(|| {
                self.slot_count += size;
                1 + self.slot_count - size
            }));
        }
        (layout.page_count, layout.changed_lsn) = (page_count, changed_lsn);
        layout
    }

    /// Removes `database` and returns its extents, which are not reusable until they are freed.
    pub fn remove_database(&mut self, database: DatabaseId) -> Vec<Extent> {
        self.databases.remove(&database).unwrap_or_default().list_extents().collect()
    }

    /// Asserts that no slot is outside the file, in two databases, or both used and free (PAGE-3).
    /// A manifest with such a slot would make one database overwrite the pages of another.
    pub fn assert_disjoint_extents(&self) {
        let free_extents = self.free_extents.iter().flat_map(|(&slot_count, first_slots)| {
            first_slots.iter().map(move |&first_slot| Extent { first_slot, slot_count })
        });
        let used_extents = self.databases.values().flat_map(DatabaseLayout::list_extents);
        let mut extents: Vec<_> = used_extents.chain(free_extents).collect();
        extents.sort_unstable_by_key(|extent| extent.first_slot);
        let mut last_slot = 0;
        for extent in extents {
            assert!(
                extent.first_slot > last_slot,
                "PAGE-3 violated: {extent:?} overlaps last_slot={last_slot}"
            );
            last_slot = extent.first_slot + extent.slot_count - 1;
        }
        let slot_count = self.slot_count;
        assert!(
            last_slot <= slot_count,
            "PAGE-3 violated: last_slot={last_slot}, slot_count={slot_count}"
        );
    }

    pub fn free_extents(&mut self, extents: &[Extent]) {
        for extent in extents {
            self.free_extents.entry(extent.slot_count).or_default().push(extent.first_slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "PAGE-3 violated")]
    fn detects_extent_that_is_both_used_and_free() {
        let mut layout = FileLayout::default();
        layout.resize_database(DatabaseId(1), 10, Lsn(1));
        layout.free_extents(&layout.clone().remove_database(DatabaseId(1)));
        layout.assert_disjoint_extents();
    }

    #[test]
    fn extents_cover_every_page_once() {
        let mut first_page = 0u64;
        let mut index = 0;
        while first_page <= u64::from(PageNumber::MAX) {
            let size = get_extent_size(index);
            assert_eq!(locate_page(first_page as u32), (index, 0));
            assert_eq!(locate_page((first_page + size - 1) as u32), (index, size - 1));
            assert!(size <= 4.max(first_page / 8));
            (first_page, index) = (first_page + size, index + 1);
        }
        assert_eq!(index, 224);
    }
}
