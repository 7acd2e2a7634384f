//! The page accesses of the sale, on pages that resemble index leaves with hexadecimal keys.

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::{PAGE_CONTENT_SIZE, stamp_page};
use celldb_protocol::{DatabaseId, GroupId, Lsn, PAGE_SIZE, Page, PageNumber, Record, RecordKind};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const GROUP_COUNT: u16 = 21;
/// Every payment changes these first pages, which its owner never has to fetch.
const HOT_PAGE_COUNT: u32 = 5;
const HEADER_BYTES: usize = 8;
const CELL_BYTES: usize = 40;
const CELL_COUNT: usize = 92;

pub struct Workload {
    /// The newest version of every page.
    pub databases: Vec<Vec<Page>>,
    pub last_lsns: Vec<Lsn>,
    pub random: SmallRng,
    page_counts: Vec<u32>,
    popularity: WeightedIndex<u32>,
}

pub fn get_group(database_index: usize) -> GroupId {
    GroupId(database_index as u16 % GROUP_COUNT)
}

impl Workload {
    /// Sizes and traffic follow the same Zipf distribution. The databases start empty.
    pub fn new(database_count: usize, total_page_count: usize) -> Workload {
        let weights = (1..=database_count).map(|rank| 1.0 / rank as f64);
        let scale = total_page_count as f64 / weights.clone().sum::<f64>();
        let page_counts =
            Vec::from_iter(weights.map(|weight| HOT_PAGE_COUNT + (weight * scale).ceil() as u32));
        Workload {
            databases: page_counts
                .iter()
                .map(|count| Vec::with_capacity(*count as usize))
                .collect(),
            last_lsns: vec![Lsn::ZERO; GROUP_COUNT.into()],
            random: SmallRng::seed_from_u64(0),
            popularity: WeightedIndex::new(&page_counts).expect("page counts are positive"),
            page_counts,
        }
    }

    pub fn choose_database(&mut self) -> usize {
        self.random.sample(&self.popularity)
    }

    pub fn choose_cold_page(&mut self, database_index: usize) -> PageNumber {
        self.random.random_range(HOT_PAGE_COUNT..self.page_counts[database_index])
    }

    /// Adds up to 256 KiB of pages. Returns `None` if the database has its full size.
    pub fn grow_database(&mut self, database_index: usize) -> Option<Record> {
        let first_page = self.databases[database_index].len() as u32;
        let page_numbers = first_page..self.page_counts[database_index].min(first_page + 64);
        let page_count = page_numbers.end;
        (!page_numbers.is_empty())
            .then(|| self.commit_pages(database_index, page_count, page_numbers))
    }

    pub fn commit_payment(&mut self, database_index: usize, cold_pages: Vec<PageNumber>) -> Record {
        let page_numbers = (0..HOT_PAGE_COUNT).chain(cold_pages);
        self.commit_pages(database_index, self.page_counts[database_index], page_numbers)
    }

    fn commit_pages(
        &mut self,
        database_index: usize,
        page_count: u32,
        page_numbers: impl Iterator<Item = PageNumber>,
    ) -> Record {
        let (database, group) = (DatabaseId(database_index as u64), get_group(database_index));
        let lsn = self.last_lsns[usize::from(group.0)].next();
        self.last_lsns[usize::from(group.0)] = lsn;
        let pages = &mut self.databases[database_index];
        let mut encoder = CommitEncoder::new(database, page_count);
        for page_number in page_numbers {
            let before = pages.get(page_number as usize).copied();
            if before.is_none() {
                pages.push(create_page(&mut self.random));
            }
            let page = &mut pages[page_number as usize];
            insert_cell(page, page_number >= HOT_PAGE_COUNT, &mut self.random);
            stamp_page(page, database, page_number, lsn);
            encoder.add_page(page_number, before.as_ref(), page);
        }
        Record::new(group, lsn, RecordKind::Final, encoder.finish())
    }
}

fn create_page(random: &mut SmallRng) -> Page {
    let mut page = [0; PAGE_SIZE];
    for index in 0..CELL_COUNT {
        let offset = write_cell(&mut page, index, random);
        page[HEADER_BYTES + 2 * index..][..2].copy_from_slice(&offset.to_be_bytes());
    }
    page
}

/// Changes the header and one cell. A random key also shifts the pointers after its own.
fn insert_cell(page: &mut Page, has_random_key: bool, random: &mut SmallRng) {
    let index = random.random_range(0..CELL_COUNT);
    page[0] = random.random();
    write_cell(page, index, random);
    if has_random_key {
        page[HEADER_BYTES..][2 * index..2 * CELL_COUNT].rotate_right(2);
    }
}

/// Returns the cell's offset.
fn write_cell(page: &mut Page, index: usize, random: &mut SmallRng) -> u16 {
    let offset = PAGE_CONTENT_SIZE - (index + 1) * CELL_BYTES;
    let key = format!("{:032x}", random.random::<u128>());
    page[offset + 4..][..key.len()].copy_from_slice(key.as_bytes());
    offset as u16
}
