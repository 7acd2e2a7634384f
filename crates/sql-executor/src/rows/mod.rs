//! Collections of rows. Each charges its memory, and most move to a temporary file when they grow.

mod key_set;
mod key_table;
mod order;
mod partitions;
mod row_buffer;
mod row_list;
mod row_spool;
mod sorter;
mod spill_file;
mod spilled_table;

pub(crate) use key_set::KeySet;
pub(crate) use key_table::{KeyTable, are_keys_equal, hash_key};
pub(crate) use order::{OrderKey, compare_keys, compare_rows};
pub(crate) use partitions::{Partition, PartitionWriter};
pub(crate) use row_buffer::RowBuffer;
pub(crate) use row_list::{MAX_INLINE_DROP_BYTES, MemoryBudget, RowList};
pub(crate) use row_spool::{RowSpool, SpoolReader};
pub(crate) use sorter::{SortedRows, Sorter};
pub use spill_file::{WorkLimits, WorkSpace};
pub(crate) use spilled_table::{SpilledCursor, SpilledTable};
