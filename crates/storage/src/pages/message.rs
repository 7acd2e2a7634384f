//! Messages between page services.
//!
//! A reply repeats its request and states a fact about committed history, so it stays true however
//! late it arrives and whichever peer sends it.

use bytes::Bytes;
use celldb_protocol::{DatabaseId, GroupId, Lsn, PageNumber};
use serde::{Deserialize, Serialize};

use super::state::DatabaseListing;

/// The most pages in one [`RangeRequest`]: 256 KiB, which delays a fetch behind it very little.
pub const MAX_RANGE_PAGE_COUNT: u32 = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct PageMessage {
    pub group: GroupId,
    pub body: PageBody,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PageBody {
    ListDatabases {
        min_lsn: Lsn,
    },
    Databases {
        lsn: Lsn,
        databases: Vec<DatabaseListing>,
    },
    ReadRange(RangeRequest),
    /// The requested pages that exist at `lsn` and changed after `request.changed_after`.
    Range {
        request: RangeRequest,
        lsn: Lsn,
        pages: Vec<(PageNumber, Bytes)>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub database: DatabaseId,
    pub first_page: PageNumber,
    pub page_count: u32,
    pub changed_after: Lsn,
    pub min_lsn: Lsn,
}
