//! Loading restored pages into a new database (the `Control` channel of compute nodes).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Epoch, GroupId, PageNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportMessage {
    Write(ImportPages),
    Reply(ImportOutcome),
}

/// Consecutive whole pages, which the owner stamps and commits as one record.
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
    pub first_page: PageNumber,
    pub pages: Bytes,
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
}
