//! Splits the rows that do not fit in a hash table by their hashes, for later passes.

use std::rc::Rc;

use celldb_sql_types::{SqlResult, Value, count_steps};

use super::spill_file::SpillFile;
use super::{RowSpool, SpoolReader, WorkSpace};

const BITS_PER_LEVEL: u32 = 5;

pub(crate) struct PartitionWriter {
    spools: Vec<RowSpool>,
    level: u32,
}

/// Rows whose hashes agree in the bits of the first `level` splits.
pub(crate) struct Partition {
    pub level: u32,
    spool: RowSpool,
    reader: SpoolReader,
    next_index: usize,
}

impl PartitionWriter {
    /// Rows of this level are not split again: they have few distinct hashes.
    pub const MAX_LEVEL: u32 = 4;

    /// `input_level` is that of the partition that the rows come from, or 0.
    pub fn new(column_count: usize, input_level: u32, space: &Rc<WorkSpace>) -> Self {
        let file = SpillFile::new(space);
        let spools = (0..1 << BITS_PER_LEVEL).map(|_| RowSpool::from_file(column_count, &file));
        Self { spools: spools.collect(), level: input_level + 1 }
    }

    pub fn push<'a>(&mut self, hash: u64, row: impl Iterator<Item = &'a Value>) -> SqlResult<()> {
        let index = hash.rotate_left(self.level * BITS_PER_LEVEL) as usize % (1 << BITS_PER_LEVEL);
        self.spools[index].push(row)
    }

    /// Returns all partitions, also the empty ones.
    pub fn finish(self) -> impl Iterator<Item = Partition> {
        self.spools.into_iter().map(move |spool| Partition {
            level: self.level,
            spool,
            reader: SpoolReader::default(),
            next_index: 0,
        })
    }
}

impl Partition {
    pub fn is_empty(&self) -> bool {
        self.spool.len() == 0
    }

    pub fn fetch_row(&mut self) -> SqlResult<Option<&[Value]>> {
        count_steps(1)?;
        if self.next_index == self.spool.len() {
            return Ok(None);
        }
        self.next_index += 1;
        self.spool.get_row(self.next_index - 1, &mut self.reader).map(Some)
    }
}
