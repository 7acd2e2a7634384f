//! A list of rows that continues in a temporary file.

use std::rc::Rc;

use celldb_sql_types::{Cost, SqlResult, Value, read_spilled, run_with_cost, write_spilled};

use super::spill_file::SpillFile;
use super::{RowList, WorkSpace};
use crate::registers::RowSize;

/// The unit of reads and writes. Each partition and each run of a merge buffers one.
pub(super) const MAX_BLOCK_BYTES: usize = 16 << 10;

/// Rows can be appended and read by index, in any order.
pub(crate) struct RowSpool {
    /// The first rows.
    resident_rows: RowList,
    space: Rc<WorkSpace>,
    row_count: usize,
    overflow: Option<Box<Overflow>>,
}

struct Overflow {
    file: Rc<SpillFile>,
    blocks: Vec<Block>,
    /// The encoded rows after the last block.
    tail: Vec<u8>,
    tail_start: usize,
    tail_row_count: usize,
}

struct Block {
    first_row_index: usize,
    offset: u64,
    byte_count: usize,
}

/// Caches a position in a spool's file. It must be replaced when the spool is cleared.
#[derive(Default)]
pub(crate) struct SpoolReader {
    bytes: Vec<u8>,
    /// The indexes of the rows in `bytes`.
    row_range: std::ops::Range<usize>,
    /// Where those rows start, up to the one after the last that has been decoded.
    row_offsets: Vec<usize>,
    row_index: Option<usize>,
    row: Vec<Value>,
}

impl RowSpool {
    pub fn new(column_count: usize, space: &Rc<WorkSpace>) -> Self {
        Self {
            resident_rows: RowList::new(column_count),
            space: Rc::clone(space),
            row_count: 0,
            overflow: None,
        }
    }

    /// Returns a spool that writes all its rows to `file`, which others may share.
    pub(super) fn from_file(column_count: usize, file: &Rc<SpillFile>) -> Self {
        let mut spool = Self::new(column_count, file.get_space());
        spool.overflow = Some(Overflow::new(Rc::clone(file), 0));
        spool
    }

    pub fn len(&self) -> usize {
        self.row_count
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_rows.get_byte_count()
    }

    pub fn clear(&mut self) {
        self.resident_rows.clear();
        (self.row_count, self.overflow) = (0, None);
    }

    #[inline]
    pub fn push<'a>(&mut self, row: impl IntoIterator<Item = &'a Value>) -> SqlResult<()> {
        if self.overflow.is_none() && self.space.should_spill(self.resident_rows.get_byte_count()) {
            self.overflow = Some(Overflow::new(SpillFile::new(&self.space), self.row_count));
        }
        self.row_count += 1;
        let Some(overflow) = &mut self.overflow else { return self.resident_rows.push(row) };
        overflow.tail_row_count += 1;
        let (tail, mut size) = (&mut overflow.tail, RowSize::default());
        for value in row {
            size.add_value(value)?;
            run_with_cost(Cost::of_value(value), || write_spilled(value, tail));
        }
        if tail.len() >= MAX_BLOCK_BYTES.min(self.space.get_memory_limit()) {
            overflow.write_tail()?;
        }
        Ok(())
    }

    /// Returns the row at `index`, which must exist.
    #[inline]
    pub fn get_row<'a>(
        &'a self,
        index: usize,
        reader: &'a mut SpoolReader,
    ) -> SqlResult<&'a [Value]> {
        match &self.overflow {
            Some(overflow) if index >= self.resident_rows.len() => {
                reader.decode_row(index, self.resident_rows.get_column_count(), overflow)?;
                Ok(&reader.row)
            }
            _ => Ok(self.resident_rows.get_row(index)),
        }
    }
}

impl Overflow {
    fn new(file: Rc<SpillFile>, tail_start: usize) -> Box<Self> {
        Box::new(Self { file, blocks: Vec::new(), tail: Vec::new(), tail_start, tail_row_count: 0 })
    }

    fn write_tail(&mut self) -> SqlResult<()> {
        let offset = self.file.append(&self.tail)?;
        let first_row_index = self.tail_start;
        self.tail_start += std::mem::take(&mut self.tail_row_count);
        self.blocks.push(Block { first_row_index, offset, byte_count: self.tail.len() });
        self.tail.clear();
        self.tail.shrink_to(2 * MAX_BLOCK_BYTES);
        Ok(())
    }
}

impl SpoolReader {
    pub(super) fn get_byte_count(&self) -> usize {
        self.bytes.capacity()
    }

    /// Returns the row that was last read from a file.
    pub(super) fn get_decoded_row(&self) -> &[Value] {
        &self.row
    }

    fn decode_row(&mut self, index: usize, column_count: usize, rows: &Overflow) -> SqlResult<()> {
        if self.row_index == Some(index) {
            return Ok(());
        }
        self.row_index = None;
        if !self.row_range.contains(&index) {
            self.read_block(index, rows)?;
        }
        let target = index - self.row_range.start;
        for position in target.min(self.row_offsets.len() - 1)..=target {
            let (mut input, row) = (&self.bytes[self.row_offsets[position]..], &mut self.row);
            row.clear();
            let excess_bytes = input.len().saturating_sub(MAX_BLOCK_BYTES);
            run_with_cost(Cost::of_bytes(excess_bytes), || {
                (0..column_count)
                    .try_for_each(|_| read_spilled(&mut input).map(|value| row.push(value)))
            })?;
            if position + 1 == self.row_offsets.len() {
                self.row_offsets.push(self.bytes.len() - input.len());
            }
        }
        self.row_index = Some(index);
        Ok(())
    }

    fn read_block(&mut self, row_index: usize, rows: &Overflow) -> SqlResult<()> {
        let previous_range = std::mem::take(&mut self.row_range);
        let is_tail = row_index >= rows.tail_start;
        // A reader that follows the writer keeps its part of the tail.
        if !is_tail || previous_range.is_empty() || previous_range.start != rows.tail_start {
            self.bytes.clear();
            self.row_offsets.clear();
            self.row_offsets.push(0);
        }
        if is_tail {
            self.bytes.extend_from_slice(&rows.tail[self.bytes.len()..]);
            self.row_range = rows.tail_start..rows.tail_start + rows.tail_row_count;
            return Ok(());
        }
        let next_index = rows.blocks.partition_point(|block| block.first_row_index <= row_index);
        let block = &rows.blocks[next_index - 1];
        self.bytes.resize(block.byte_count, 0);
        rows.file.read(&mut self.bytes, block.offset)?;
        let end = rows.blocks.get(next_index).map_or(rows.tail_start, |next| next.first_row_index);
        self.row_range = block.first_row_index..end;
        Ok(())
    }
}
