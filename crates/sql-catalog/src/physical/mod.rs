//! Tables and indexes as B-trees.
//!
//! Databases with equal catalogs can differ in their root pages, in the slots of dropped columns and in
//! the columns that an index carries. Each database therefore has its own [`Directory`], and no plan
//! depends on one. See `journal/physical-layouts.md`.
//!
//! - LAYOUT-1: a row is a record with one field per [`Slot`](layout::Slot). A record may end early,
//!   and then has the defaults of the other slots. The slot of the row id column holds null.
//! - LAYOUT-2: an index entry is a record of the keys, the carried columns and the row id, and is
//!   sorted by all of them. Its columns have exactly the stored values of its row.

mod carried_columns;
mod cursor;
mod declaration;
mod directory;
mod index_entry;
mod layout;
mod prefetch;
mod roots;
mod row_codec;
mod schema_change;
mod snapshot;
mod term_entries;
mod writer;

pub use carried_columns::{is_chronological, list_carried_columns};
pub use directory::{Directory, Layouts, SystemTree};
pub use prefetch::KeySearch;
pub use roots::TreeRoots;
pub use snapshot::TreeSnapshot;
pub use writer::TreeWriter;
