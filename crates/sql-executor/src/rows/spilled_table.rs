//! A hash table of rows in temporary files, for look-ups that cannot wait for a later pass.
//!
//! The rows are appended to one file. Their index is a log-structured merge tree: the newest entries
//! are in memory and the others in a few sorted runs, so a look-up reads one block of each run.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};
use std::rc::Rc;

use celldb_sql_types::{
    Cost, SqlResult, Value, count_steps, read_spilled, run_with_cost, write_spilled,
};

use super::spill_file::SpillFile;
use super::{MemoryBudget, WorkSpace};

const ENTRY_BYTES: usize = size_of::<Entry>();
/// A block of 2 KiB is the unit of reads, and has one entry in memory.
const ENTRIES_PER_BLOCK: usize = 128;
/// With the half-empty nodes of their set, these take 512 KiB.
const MAX_RECENT_COUNT: usize = 16 << 10;
/// Each run is at least this many times as long as the next.
const RUN_LENGTH_RATIO: usize = 4;
const WRITE_BUFFER_BYTES: usize = 16 << 10;

/// From the highest bits: the low half of a row's hash (32 bits), its offset (64) and its length (32).
/// So entries with one hash are ordered by insertion.
type Entry = u128;

fn create_entry(hash: u64, offset: u64, length: u32) -> Entry {
    Entry::from(hash as u32) << 96 | Entry::from(offset) << 32 | Entry::from(length)
}

pub(crate) struct SpilledTable {
    column_count: usize,
    rows: BufferedFile,
    /// The oldest first.
    runs: Vec<Run>,
    recent_entries: BTreeSet<Entry>,
    budget: MemoryBudget,
}

/// A position among the rows of one hash, or among all rows. It is invalid once a row is added.
pub(crate) struct SpilledCursor {
    entries: RangeInclusive<Entry>,
    /// The number of runs stands for the recent entries.
    run_index: usize,
    reader: Option<RunReader>,
    last_recent_entry: Option<Entry>,
    row: Vec<Value>,
}

struct BufferedFile {
    file: Rc<SpillFile>,
    written_bytes: u64,
    buffer: Vec<u8>,
}

struct Run {
    file: BufferedFile,
    entry_count: usize,
    /// The first entry of each block.
    first_entries: Vec<Entry>,
}

struct RunReader {
    next_block_index: usize,
    entries: std::vec::IntoIter<Entry>,
}

impl SpilledTable {
    pub fn new(column_count: usize, space: &Rc<WorkSpace>) -> Self {
        Self {
            column_count,
            rows: BufferedFile::new(space),
            runs: Vec::new(),
            recent_entries: BTreeSet::new(),
            budget: MemoryBudget::default(),
        }
    }

    pub fn push<'a>(&mut self, hash: u64, row: impl Iterator<Item = &'a Value>) -> SqlResult<()> {
        let (offset, buffer) = (self.rows.get_size(), &mut self.rows.buffer);
        row.for_each(|value| run_with_cost(Cost::of_value(value), || write_spilled(value, buffer)));
        // The limit on a statement's registers keeps a row below 4 GiB.
        let length = (self.rows.get_size() - offset) as u32;
        self.rows.flush_if_full()?;
        self.recent_entries.insert(create_entry(hash, offset, length));
        let memory_limit = self.rows.file.get_space().get_memory_limit();
        if self.recent_entries.len() >= MAX_RECENT_COUNT.min(memory_limit / ENTRY_BYTES) {
            self.write_run()?;
        }
        self.budget.charge_bytes(2 * ENTRY_BYTES)
    }

    fn write_run(&mut self) -> SqlResult<()> {
        let mut run = Run::new(self.rows.file.get_space());
        std::mem::take(&mut self.recent_entries)
            .into_iter()
            .try_for_each(|entry| run.push(entry))?;
        while let Some(previous) =
            self.runs.pop_if(|previous| previous.entry_count < RUN_LENGTH_RATIO * run.entry_count)
        {
            run = previous.merge(&run)?;
        }
        self.runs.push(run);
        self.budget = MemoryBudget::default();
        let measure = |run: &Run| size_of_val(&*run.first_entries) + run.file.buffer.capacity();
        self.budget.charge_bytes(self.runs.iter().map(measure).sum())
    }

    /// Returns the cursor's next row.
    pub fn fetch_row<'a>(&self, cursor: &'a mut SpilledCursor) -> SqlResult<Option<&'a [Value]>> {
        let Some(entry) = self.fetch_entry(cursor)? else { return Ok(None) };
        let bytes = self.rows.read((entry >> 32) as u64, entry as u32 as usize)?;
        let (mut input, row, column_count) = (&bytes[..], &mut cursor.row, self.column_count);
        row.clear();
        run_with_cost(Cost::of_bytes(bytes.len()), || {
            (0..column_count)
                .try_for_each(|_| read_spilled(&mut input).map(|value| row.push(value)))
        })?;
        Ok(Some(&cursor.row))
    }

    fn fetch_entry(&self, cursor: &mut SpilledCursor) -> SqlResult<Option<Entry>> {
        count_steps(1)?;
        let (first, last) = cursor.entries.clone().into_inner();
        while let Some(run) = self.runs.get(cursor.run_index) {
            let reader = match &mut cursor.reader {
                Some(reader) => reader,
                None => cursor.reader.insert(run.seek_entry(first)?),
            };
            if let Some(entry) = reader.fetch_entry(run)?.filter(|&entry| entry <= last) {
                return Ok(Some(entry));
            }
            (cursor.run_index, cursor.reader) = (cursor.run_index + 1, None);
        }
        let start = cursor.last_recent_entry.map_or(Bound::Included(first), Bound::Excluded);
        let entry = self.recent_entries.range((start, Bound::Included(last))).next().copied();
        cursor.last_recent_entry = entry.or(cursor.last_recent_entry);
        Ok(entry)
    }
}

impl SpilledCursor {
    /// Visits the rows with `hash` in the order of insertion, and rarely a row with another hash.
    pub fn for_hash(hash: u64) -> Self {
        Self::new(create_entry(hash, 0, 0)..=create_entry(hash, u64::MAX, u32::MAX))
    }

    pub fn for_all_rows() -> Self {
        Self::new(0..=Entry::MAX)
    }

    fn new(entries: RangeInclusive<Entry>) -> Self {
        Self { entries, run_index: 0, reader: None, last_recent_entry: None, row: Vec::new() }
    }
}

impl BufferedFile {
    fn new(space: &Rc<WorkSpace>) -> Self {
        Self { file: SpillFile::new(space), written_bytes: 0, buffer: Vec::new() }
    }

    fn get_size(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    fn flush_if_full(&mut self) -> SqlResult<()> {
        if self.buffer.len() >= WRITE_BUFFER_BYTES.min(self.file.get_space().get_memory_limit()) {
            self.file.append(&self.buffer)?;
            self.written_bytes = self.get_size();
            self.buffer.clear();
            self.buffer.shrink_to(2 * WRITE_BUFFER_BYTES);
        }
        Ok(())
    }

    /// The range must not span a flush.
    fn read(&self, offset: u64, length: usize) -> SqlResult<Vec<u8>> {
        if let Some(start) = offset.checked_sub(self.written_bytes) {
            return Ok(self.buffer[start as usize..][..length].to_vec());
        }
        let mut bytes = vec![0; length];
        self.file.read(&mut bytes, offset).map(|()| bytes)
    }
}

impl Run {
    fn new(space: &Rc<WorkSpace>) -> Self {
        Self { file: BufferedFile::new(space), entry_count: 0, first_entries: Vec::new() }
    }

    fn push(&mut self, entry: Entry) -> SqlResult<()> {
        if self.entry_count.is_multiple_of(ENTRIES_PER_BLOCK) {
            count_steps(ENTRIES_PER_BLOCK)?;
            self.file.flush_if_full()?;
            self.first_entries.push(entry);
        }
        self.file.buffer.extend_from_slice(&entry.to_ne_bytes());
        self.entry_count += 1;
        Ok(())
    }

    fn merge(&self, other: &Self) -> SqlResult<Self> {
        let mut merged = Self::new(self.file.file.get_space());
        let (mut left, mut right) = (self.seek_entry(0)?, other.seek_entry(0)?);
        let mut right_entry = right.fetch_entry(other)?;
        loop {
            let left_entry = left.fetch_entry(self)?;
            while let Some(entry) =
                right_entry.filter(|&entry| left_entry.is_none_or(|end| entry < end))
            {
                merged.push(entry)?;
                right_entry = right.fetch_entry(other)?;
            }
            let Some(entry) = left_entry else { return Ok(merged) };
            merged.push(entry)?;
        }
    }

    /// Returns a reader of the entries from `first` on.
    fn seek_entry(&self, first: Entry) -> SqlResult<RunReader> {
        let block_index =
            self.first_entries.partition_point(|&entry| entry <= first).saturating_sub(1);
        let mut entries = self.read_block(block_index)?;
        entries.drain(..entries.partition_point(|&entry| entry < first));
        Ok(RunReader { next_block_index: block_index + 1, entries: entries.into_iter() })
    }

    fn read_block(&self, block_index: usize) -> SqlResult<Vec<Entry>> {
        let start = block_index * ENTRIES_PER_BLOCK;
        let entry_count = ENTRIES_PER_BLOCK.min(self.entry_count - start);
        let bytes = self.file.read((start * ENTRY_BYTES) as u64, entry_count * ENTRY_BYTES)?;
        Ok(bytes.as_chunks().0.iter().copied().map(Entry::from_ne_bytes).collect())
    }
}

impl RunReader {
    fn fetch_entry(&mut self, run: &Run) -> SqlResult<Option<Entry>> {
        if self.entries.len() == 0 && self.next_block_index < run.first_entries.len() {
            self.entries = run.read_block(self.next_block_index)?.into_iter();
            self.next_block_index += 1;
        }
        Ok(self.entries.next())
    }
}
