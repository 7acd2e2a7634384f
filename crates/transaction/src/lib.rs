//! Write sets, read sets, locks and validation, without I/O.
//!
//! A [`Transaction`] implements [`RowStore`] for the executor, on top of a [`Storage`]. It follows the
//! rules of `docs/transactions.md`, and `journal/row-transactions.md` explains the design.
//!
//! - TXN-1: a command sees one snapshot and the writes that precede it, whatever happens later.
//! - TXN-2: a row in the write set is locked or in a pinned table, so its old image is the newest
//!   committed one.
//! - TXN-3: whatever a serializable transaction learns about stored rows is in its read set, or is
//!   protected by a lock. Before a rollback releases such a lock, the fact moves to the read set.
//! - TXN-4: the snapshot advances only over commits that conflict with no read, and not once frozen.
//! - TXN-5: a writer commits directly after the version up to which it has validated its reads.
//! - TXN-6: each read reports the last commit without which its result could differ.
//! - TXN-7: the catalog moves only over DDL that changes nothing the transaction has used. Without a
//!   read set, the first observation fixes both the snapshot and the catalog.

mod change_images;
mod column_set;
mod command;
mod cursor;
mod dependencies;
mod history;
mod key;
mod key_filter;
mod lock_set;
pub mod locks;
pub mod memory;
mod published_table;
mod read_set;
mod rescan;
mod row_counts;
mod row_moves;
mod row_store;
mod schema;
mod shared_access;
mod storage;
mod term_cursor;
mod transaction;
mod validation;
mod write_set;

pub use celldb_btree::Direction;
pub use celldb_sql_parser::ast::{LockMode as TableLockMode, WaitPolicy};
pub use column_set::ColumnSet;
pub use command::Command;
pub use cursor::Cursor;
pub use key::{Key, KeyOrder, KeyRange};
pub use locks::LockMode;
pub use published_table::{
    CapturedChange, FeedChanges, PublishedColumn, PublishedOperations, PublishedTable, SlotAdvance,
    SpilledChanges, TablePublication,
};
pub use row_counts::{RowCounter, RowCounts};
pub use row_store::{
    AccessPath, ColumnEquality, CommandKind, ConflictingRows, ExclusionCheck, Increment,
    KeyConflict, LockOutcome, LockedRow, NewIndex, RowFilter, RowLockRequest, RowStore, ScanColumn,
    ScanSpec, TableLock, WriteOutcome, create_restart_error, is_restart,
};
pub use schema::{
    ColumnSchema, IndexSchema, KeySchema, KeySource, Row, RowExpression, RowId, TableId,
    TableSchema, TermSource, Uniqueness,
};
pub use shared_access::SharedAccess;
pub use storage::{
    CarriedColumn, CatalogRead, Committer, Definitions, Draft, RangeEstimate, RepeatableQuery,
    RowChange, RowWriter, SchemaChange, Snapshot, Storage, StoredCursor, TableChanges, UsedCode,
    UsedDefinitions, Version,
};
pub use transaction::{
    Isolation, Limits, RowUse, Savepoint, Transaction, TransactionHost, TransactionManager,
    TransactionOptions, WriteMark,
};
