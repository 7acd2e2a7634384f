//! Loading pages into a new database, for a restore or a move (the `Control` channel of compute nodes).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::moves::MoveProgress;
use crate::{DatabaseId, Epoch, GroupId, PageNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportMessage {
    Write(ImportPages),
    Reply(ImportOutcome),
    /// Asks a node of the source cell about its copy of a database.
    GetProgress(DatabaseId),
    Progress(Option<MoveProgress>),
}

/// Whole pages, which the owner stamps and commits as one record.
///
/// It applies only in `epoch`. A sender that gets no reply sends it again only in a later epoch,
/// so a delayed copy cannot overwrite later pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPages {
    pub group: GroupId,
    pub epoch: Epoch,
    pub database: DatabaseId,
    /// The size of the database after this commit.
    pub page_count: u32,
    pub pages: Vec<(PageNumber, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportOutcome {
    Committed,
    /// The node does not serve the group in that epoch, and has written nothing.
    NotOwner,
    /// The epoch ended before the outcome was known.
    Fenced,
    DiskFull,
    /// A client has used the database, or it was deleted.
    NotNew,
    /// A page has the wrong size.
    Malformed,
}
