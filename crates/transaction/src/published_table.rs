//! What the change feed records of a table and of its changes.
//!
//! The feed stores a [`PublishedTable`] with the changes, so its fields are part of the disk format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Row, TableId};

/// A table that is in at least one publication, as it was defined at the time of a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedTable {
    pub id: TableId,
    /// The value of `pg_class.relreplident`.
    pub identity: u8,
    /// Without generated columns.
    pub columns: Vec<PublishedColumn>,
    /// Those that publish it as the highest of its partitioned ancestors come first.
    pub publications: Vec<TablePublication>,
}

impl PublishedTable {
    pub fn has_full_identity(&self) -> bool {
        self.identity == b'f'
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedColumn {
    /// The index of its value in a [`Row`].
    pub index: usize,
    pub name: String,
    /// Whether it belongs to the replica identity.
    pub is_key: bool,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// The base type if `type_oid` is a domain, and otherwise `type_oid`.
    pub base_type_oid: u32,
    /// The schema and the name of the base type, unless `type_oid` is built in.
    pub type_name: Option<(String, String)>,
}

/// How one publication includes a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePublication {
    pub id: u32,
    pub name: String,
    pub operations: PublishedOperations,
    /// The table itself or a partitioned ancestor.
    pub relation_id: TableId,
    pub schema_name: String,
    pub relation_name: String,
    /// The [`PublishedColumn::index`] of each column in the column list, or `None` without a list.
    pub column_indexes: Option<Vec<usize>>,
}

impl TablePublication {
    pub fn has_column(&self, column: &PublishedColumn) -> bool {
        self.column_indexes.as_ref().is_none_or(|indexes| indexes.contains(&column.index))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedOperations {
    pub has_insert: bool,
    pub has_update: bool,
    pub has_delete: bool,
    pub has_truncate: bool,
}

impl PublishedOperations {
    pub const ALL: Self =
        Self { has_insert: true, has_update: true, has_delete: true, has_truncate: true };

    pub fn union(self, other: Self) -> Self {
        Self {
            has_insert: self.has_insert || other.has_insert,
            has_update: self.has_update || other.has_update,
            has_delete: self.has_delete || other.has_delete,
            has_truncate: self.has_truncate || other.has_truncate,
        }
    }
}

#[derive(Clone, Debug)]
pub enum CapturedChange {
    /// An insert has no old row, and a delete has no new one.
    Row {
        table: Arc<PublishedTable>,
        old_row: Option<Row>,
        new_row: Option<Row>,
    },
    Truncate {
        tables: Vec<Arc<PublishedTable>>,
        is_cascade: bool,
        restarts_identity: bool,
    },
}

/// The earlier changes of a large transaction, in a tree that its draft has created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpilledChanges {
    pub root: u32,
    pub change_count: u64,
    pub byte_count: u64,
}

/// Moves a replication slot to `lsn`, if the transaction commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotAdvance {
    pub slot_name: String,
    pub lsn: u64,
}

/// What a commit adds to the change feed.
#[derive(Clone, Debug, Default)]
pub struct FeedChanges {
    pub spilled: Option<SpilledChanges>,
    /// They follow `spilled`, in the order of their execution.
    pub changes: Vec<CapturedChange>,
    pub advances: Vec<SlotAdvance>,
}
