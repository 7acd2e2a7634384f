//! Loading pages into a new database, for a restore or a move (the `Control` channel of compute nodes).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Epoch, GroupId, PageNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportMessage {
    Write(ImportPages),
    Reply { epoch: Epoch, sequence: u64, outcome: ImportOutcome },
}

/// Whole pages, which the owner stamps and commits as one record.
///
/// It applies only in `epoch`, and only if no request with the same or a higher `sequence` has. It
/// can therefore be sent again at any time, and a delayed copy cannot overwrite later pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPages {
    pub group: GroupId,
    pub epoch: Epoch,
    pub database: DatabaseId,
    /// For a move, the epoch of the source's owner. A higher one counts as a higher `sequence`.
    pub source_epoch: Option<Epoch>,
    pub sequence: u64,
    /// The size of the database after this commit.
    pub page_count: u32,
    pub pages: Vec<(PageNumber, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportOutcome {
    Committed,
    /// The node does not serve the group in that epoch, or has too many of its imports.
    Unavailable,
    DiskFull,
    /// A client has used the database, it is moving or was deleted, or a later source writes it.
    NotNew,
    InvalidPageSize {
        page_number: PageNumber,
        length: usize,
    },
}
