//! Finds a page's record in a table.
//!
//! An index takes 2 bytes per page where pages are consecutive and 4 elsewhere, in memory too.

use std::ops::Range;

use celldb_protocol::{DatabaseId, PageNumber};
use serde::{Deserialize, Serialize};

use crate::pages::change::PageKey;

const IMAGE_FLAG: u16 = 1;

#[derive(Default, Serialize, Deserialize)]
pub struct TableIndex {
    sections: Vec<Section>,
    /// For each record, in order: twice its length, plus `IMAGE_FLAG` for an image.
    descriptors: Vec<u16>,
}

/// Consecutive records whose pages are in one database and less than 65,536 apart.
#[derive(Serialize, Deserialize)]
struct Section {
    database: DatabaseId,
    first_page: PageNumber,
    records: Range<u16>,
    /// The distance of each record's page from `first_page`. Empty if the pages are consecutive.
    page_offsets: Vec<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    /// From the start of the table's first record.
    pub offset: u32,
    pub length: u16,
    pub is_image: bool,
}

impl Section {
    fn get_key(&self, record_index: usize) -> PageKey {
        let index = record_index - usize::from(self.records.start);
        let page_offset =
            self.page_offsets.get(index).map_or(index as u32, |&offset| offset.into());
        (self.database, self.first_page + page_offset)
    }

    /// Returns the index of the first record whose key is `key` or later. The section must not
    /// start after `key`.
    fn find_lower_bound(&self, key: PageKey) -> usize {
        let page_offset = if key.0 == self.database { key.1 - self.first_page } else { u32::MAX };
        let index = match &self.page_offsets[..] {
            [] => self.records.len().min(page_offset as usize),
            offsets => offsets.partition_point(|offset| u32::from(*offset) < page_offset),
        };
        usize::from(self.records.start) + index
    }
}

impl TableIndex {
    /// Keys must ascend.
    pub fn add_record(&mut self, (database, page_number): PageKey, length: usize, is_image: bool) {
        let descriptor = u16::try_from(length << 1).expect("a record is shorter than 32 KiB");
        self.descriptors.push(descriptor | if is_image { IMAGE_FLAG } else { 0 });
        let end = u16::try_from(self.descriptors.len()).expect("a table has few records");
        if let Some(section) = self.sections.last_mut().filter(|last| last.database == database)
            && let Ok(page_offset) = u16::try_from(page_number - section.first_page)
        {
            let record_count = section.records.len() as u16;
            if page_offset != record_count {
                let first_implicit_offset = section.page_offsets.len() as u16;
                section.page_offsets.extend(first_implicit_offset..record_count);
                section.page_offsets.push(page_offset);
            }
            section.records.end = end;
        } else {
            let (records, page_offsets) = (end - 1..end, Vec::new());
            self.sections.push(Section {
                database,
                first_page: page_number,
                records,
                page_offsets,
            });
        }
    }

    pub fn find_entry(&self, key: PageKey) -> Option<IndexEntry> {
        let section = &self.sections[self.find_section_index(key)?];
        let index = section.find_lower_bound(key);
        (index < section.records.end.into() && section.get_key(index) == key)
            .then(|| self.get_entry(index, self.compute_offset(index)))
    }

    /// Returns the entries from `first_key` on, in order.
    pub fn list_entries(&self, first_key: PageKey) -> impl Iterator<Item = (PageKey, IndexEntry)> {
        let first_index = (self.find_section_index(first_key))
            .map_or(0, |index| self.sections[index].find_lower_bound(first_key));
        let records = self.sections.iter().flat_map(move |section| {
            let indexes = first_index.max(section.records.start.into())..section.records.end.into();
            indexes.map(|index| (section.get_key(index), index))
        });
        records.scan(self.compute_offset(first_index), |offset, (key, index)| {
            let entry = self.get_entry(index, *offset);
            *offset += u32::from(entry.length);
            Some((key, entry))
        })
    }

    pub fn shrink_to_fit(&mut self) {
        self.descriptors.shrink_to_fit();
        self.sections.shrink_to_fit();
        self.sections.iter_mut().for_each(|section| section.page_offsets.shrink_to_fit());
    }

    pub fn count_memory_bytes(&self) -> usize {
        let offset_bytes = self.sections.iter().map(|section| size_of_val(&*section.page_offsets));
        size_of::<Self>()
            + size_of_val(&*self.sections)
            + size_of_val(&*self.descriptors)
            + offset_bytes.sum::<usize>()
    }

    /// Returns the last section that does not start after `key`.
    fn find_section_index(&self, key: PageKey) -> Option<usize> {
        let sections = &self.sections;
        sections
            .partition_point(|section| (section.database, section.first_page) <= key)
            .checked_sub(1)
    }

    fn compute_offset(&self, index: usize) -> u32 {
        self.descriptors[..index].iter().map(|descriptor| u32::from(descriptor >> 1)).sum()
    }

    fn get_entry(&self, index: usize, offset: u32) -> IndexEntry {
        let descriptor = self.descriptors[index];
        IndexEntry { offset, length: descriptor >> 1, is_image: descriptor & IMAGE_FLAG != 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_ordered_map() {
        let page_numbers = [0..12, 65_530..65_542, u32::MAX - 6..u32::MAX].into_iter().flatten();
        let keys: Vec<_> = (0..3)
            .flat_map(|id| page_numbers.clone().map(move |number| (DatabaseId(id), number)))
            .collect();
        for seed in 0..=100 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (mut index, mut expected, mut offset) = (TableIndex::default(), BTreeMap::new(), 0);
            for &key in &keys {
                if random.random_ratio(seed as u32, 100) {
                    let (length, is_image) = (random.random_range(4..11_000), random.random());
                    index.add_record(key, usize::from(length), is_image);
                    expected.insert(key, IndexEntry { offset, length, is_image });
                    offset += u32::from(length);
                }
            }
            for &key in &keys {
                assert_eq!(index.find_entry(key), expected.get(&key).copied(), "seed={seed}");
                let later_entries = expected.range(key..).map(|(key, entry)| (*key, *entry));
                assert!(index.list_entries(key).eq(later_entries), "seed={seed}, key={key:?}");
            }
        }
    }
}
