//! The table of a hash join, which maps the hash of a key to the rowids of the rows that may have it.
//!
//! It holds no keys and no rows, so it takes 21 to 26 bytes per row, and the join repeats its
//! condition on each row that it finds.

use celldb_quota::WorkingMemory;
use celldb_sql_types::{SqlResult, count_steps, sql_error};

const BYTES_PER_ROW: usize = 26;
const END_OF_CHAIN: u32 = u32::MAX;

struct Entry {
    hash: u32,
    next_index: u32,
    rowid: i64,
}

#[derive(Default)]
pub(crate) struct HashTable {
    entries: Vec<Entry>,
    /// The first entry of each chain. It is empty until [`HashTable::link_entries`].
    first_indexes: Vec<u32>,
    /// A Bloom filter of one or two bytes per row. It stays in the processor's cache during a scan,
    /// which evicts the chains.
    filter: Vec<u64>,
    memory: WorkingMemory,
}

/// The position of a search for one hash.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    hash: u32,
    next_index: u32,
}

impl HashTable {
    pub fn add_row(&mut self, hash: u32, rowid: i64) -> SqlResult<()> {
        if self.entries.len() >= END_OF_CHAIN as usize {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a hash table exceeds {END_OF_CHAIN} rows"
            ));
        }
        (self.memory.resize(self.entries.len() * BYTES_PER_ROW))
            .map_err(|error| error.with_hint("Create an index on the joined columns."))?;
        self.entries.push(Entry { hash, next_index: END_OF_CHAIN, rowid });
        Ok(())
    }

    /// Makes the rows searchable. A search returns them in the order in which they were added.
    pub fn link_entries(&mut self) -> SqlResult<()> {
        let chain_count = self.entries.len().next_power_of_two();
        self.first_indexes = vec![END_OF_CHAIN; chain_count];
        self.filter = vec![0; chain_count.div_ceil(8)];
        for (index, entry) in self.entries.iter_mut().enumerate().rev() {
            count_steps(1)?;
            let (word_index, mask) = find_filter_bits(entry.hash, self.filter.len());
            self.filter[word_index] |= mask;
            let first_index = &mut self.first_indexes[entry.hash as usize & (chain_count - 1)];
            entry.next_index = std::mem::replace(first_index, index as u32);
        }
        Ok(())
    }

    #[inline]
    pub fn start_probe(&self, hash: u32) -> Probe {
        let (word_index, mask) = find_filter_bits(hash, self.filter.len());
        let next_index = match self.filter.get(word_index) {
            Some(word) if word & mask == mask => {
                self.first_indexes[hash as usize & (self.first_indexes.len() - 1)]
            }
            _ => END_OF_CHAIN,
        };
        Probe { hash, next_index }
    }

    #[inline]
    pub fn find_next_rowid(&self, probe: &mut Probe) -> SqlResult<Option<i64>> {
        while let Some(entry) = self.entries.get(probe.next_index as usize) {
            count_steps(1)?;
            probe.next_index = entry.next_index;
            if entry.hash == probe.hash {
                return Ok(Some(entry.rowid));
            }
        }
        Ok(None)
    }
}

/// Returns the index of a word, and the three bits in it that stand for `hash`.
fn find_filter_bits(hash: u32, word_count: usize) -> (usize, u64) {
    let mask = [0, 6, 12].into_iter().fold(0, |mask, shift| mask | 1 << (hash >> shift & 63));
    (((u64::from(hash) * word_count as u64) >> 32) as usize, mask)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_rows_of_one_hash_in_order() {
        let mut table = HashTable::default();
        // All four hashes share a chain.
        for (hash, rowid) in [(4, 30), (8, 20), (4, -10), (0, 5)] {
            table.add_row(hash, rowid).unwrap();
        }
        table.link_entries().unwrap();
        let list_rowids = |hash| {
            let mut probe = table.start_probe(hash);
            std::iter::from_fn(|| table.find_next_rowid(&mut probe).unwrap()).collect::<Vec<_>>()
        };
        assert_eq!([4, 8, 12, 1].map(list_rowids), [vec![30, -10], vec![20], vec![], vec![]]);
    }
}
