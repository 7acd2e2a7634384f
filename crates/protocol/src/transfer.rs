//! Bulk transfers (the `Pages` channel), which never share a connection with appends.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history::EpochHistory;
use crate::page::FetchedPages;
use crate::{BootId, DatabaseId, Epoch, GroupId, Lsn, PageNumber, Record};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TransferMessage {
    Fetch(Fetch),
    /// `pages` is `None` if the replica cannot serve the fetch now.
    FetchReply {
        id: FetchId,
        pages: Option<FetchedPages>,
    },
    /// Asks for committed records, to fill a hole in the sender's log.
    ReadRecords {
        group: GroupId,
        first_lsn: Lsn,
        last_lsn: Lsn,
        /// The sender's history, by which the recipient recognizes records that it holds without
        /// knowing that they are committed.
        history: EpochHistory,
    },
    /// Consecutive committed records from `first_lsn`; empty if the sender does not hold that one.
    Records {
        group: GroupId,
        first_lsn: Lsn,
        records: Vec<Record>,
    },
    /// An encoded message between two page services, for page copy and repair. It begins with its `GroupId`.
    PageService(Bytes),
}

/// An owner's request for pages as of `min_lsn` or later, where `min_lsn` is committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fetch {
    pub id: FetchId,
    pub group: GroupId,
    pub epoch: Epoch,
    pub database: DatabaseId,
    pub page_numbers: Vec<PageNumber>,
    pub min_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FetchId {
    pub boot: BootId,
    pub sequence: u64,
}
