//! A hash table of rows, in which a key may occur several times.

use std::rc::Rc;

use celldb_sql_types::{SqlResult, Value, count_steps};

use super::key_columns::KeyColumns;
use crate::registers::{Register, read_registers, write_registers};
use crate::rows::{KeyTable, MemoryBudget, RowSpool, SpoolReader, WorkSpace};

/// Ends a chain of rows.
const NO_ROW: u32 = u32::MAX;

pub(super) struct JoinTable<'p> {
    key_columns: &'p KeyColumns,
    columns: &'p [Register],
    keys: KeyTable<'p>,
    /// The first and the last row of each key.
    chains: Vec<[u32; 2]>,
    /// For each row, the next one with its key.
    links: Vec<u32>,
    link_budget: MemoryBudget,
    rows: RowSpool,
    reader: SpoolReader,
    next_match: u32,
}

impl<'p> JoinTable<'p> {
    pub fn new(
        key_columns: &'p KeyColumns,
        columns: &'p [Register],
        space: &Rc<WorkSpace>,
    ) -> Self {
        Self {
            key_columns,
            columns,
            keys: KeyTable::new(&key_columns.types),
            chains: Vec::new(),
            links: Vec::new(),
            link_budget: MemoryBudget::default(),
            rows: RowSpool::new(columns.len(), space),
            reader: SpoolReader::default(),
            next_match: NO_ROW,
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn get_key_count(&self) -> usize {
        self.keys.len()
    }

    /// Each row then has the number of its key, which spares a search two cache misses.
    #[inline]
    fn has_unique_keys(&self) -> bool {
        self.keys.len() == self.links.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.keys.get_byte_count()
            + self.rows.get_resident_bytes()
            + self.link_budget.get_byte_count()
    }

    /// Adds the row in the registers. If its key has a null, no search finds it.
    pub fn add_row(&mut self, registers: &[Value]) -> SqlResult<()> {
        let row_index = self.rows.len() as u32;
        self.link_budget.charge_bytes(3 * size_of::<u32>())?;
        self.rows.push(read_registers(registers, self.columns))?;
        self.links.push(NO_ROW);
        if self.key_columns.has_null(registers) {
            return Ok(());
        }
        let (hash, key) =
            (self.key_columns.compute_hash(registers), self.key_columns.read_key(registers));
        if let Some(key_index) = self.keys.find(hash, key.clone()) {
            let previous_index = std::mem::replace(&mut self.chains[key_index][1], row_index);
            self.links[previous_index as usize] = row_index;
        } else {
            self.keys.insert(hash, key)?;
            self.chains.push([row_index; 2]);
        }
        Ok(())
    }

    /// Makes [`fetch_match`](Self::fetch_match) return the rows whose key equals `probe`.
    #[inline]
    pub fn search_key(&mut self, probe: &KeyColumns, registers: &[Value]) {
        let key_index = self.keys.find(probe.compute_hash(registers), probe.read_key(registers));
        self.next_match = key_index.map_or(NO_ROW, |index| {
            if self.has_unique_keys() { index as u32 } else { self.chains[index][0] }
        });
    }

    /// Loads the next row that the search has found, and returns its index.
    #[inline]
    pub fn fetch_match(&mut self, registers: &mut [Value]) -> SqlResult<Option<usize>> {
        let row_index = self.next_match as usize;
        if self.next_match == NO_ROW {
            return Ok(None);
        }
        self.next_match = if self.has_unique_keys() { NO_ROW } else { self.links[row_index] };
        self.load_row(row_index, registers).map(|()| Some(row_index))
    }

    #[inline]
    pub fn load_row(&mut self, row_index: usize, registers: &mut [Value]) -> SqlResult<()> {
        write_registers(registers, self.columns, self.rows.get_row(row_index, &mut self.reader)?);
        count_steps(1)
    }
}
