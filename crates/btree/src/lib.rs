//! B-trees in [SQLite's file format](https://www.sqlite.org/fileformat.html): pages, records,
//! cursors and the writer.
//!
//! A *table* tree maps rowids to payloads, which are in its leaves. An *index* tree is a sorted set
//! of records, which are in all of its pages. The page number of a root never changes.
//!
//! The crate performs no I/O: it reads from a [`PageSource`] and writes to a [`PageSink`].
//!
//! - BTREE-1: whatever the pages hold, each operation ends and does not panic. It reports a
//!   violation of the format as `DATA_CORRUPTED`.
//! - BTREE-2: after a write has failed, the caller must discard the pages that it has changed.
//! - BTREE-3: the writer zeroes the space that it frees within a page.

mod cursor;
mod estimate;
mod file;
mod memory;
mod node;
mod node_edit;
mod overflow;
mod pages;
mod prefetch;
mod rebalance;
mod record;
mod search;
mod split;
mod tree;
mod varint;
mod writer;

pub use celldb_protocol::Page;
pub use cursor::{Cursor, Direction};
pub use estimate::{RangeEstimate, estimate_range};
pub use file::{FIRST_PAGE, add_free_page, create_first_page, extend_file};
pub use memory::MemoryPages;
pub use node::{TreeKind, is_interior_page, list_searched_bytes};
pub use pages::{PageId, PageSink, PageSource};
pub use prefetch::{find_missing_page, prefetch_positions};
pub use record::{
    Field, FieldOrder, RecordReader, compare_record, encode_record, read_last_integer,
};
pub use search::{Key, Position};
pub use tree::{clear_tree, count_entries, count_tree_pages, create_tree, drop_tree, shrink_tree};
pub use writer::{Appender, delete_entry, put_entry};
