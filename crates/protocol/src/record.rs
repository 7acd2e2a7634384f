//! The unit of replication.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{GroupId, Lsn};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordKind {
    /// The first record of an epoch. It has no payload, and it voids the `Partial` records
    /// directly before it, whose writer was fenced in the middle of a commit.
    Marker,
    /// A part of a large commit that continues in the next record.
    Partial,
    /// A whole commit, or the last part of one.
    Final,
}

/// One entry of a group's log.
///
/// The payloads of consecutive `Partial` records and the `Final` record after them concatenate to
/// one encoded [`Commit`](crate::commit::Commit). Its pages carry the LSN of the first record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub lsn: Lsn,
    pub kind: RecordKind,
    /// Computed by the writer over the group, LSN, kind and payload.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    pub payload: Bytes,
}

impl Record {
    pub fn new(group: GroupId, lsn: Lsn, kind: RecordKind, payload: Bytes) -> Self {
        Self { lsn, kind, checksum: compute_checksum(group, lsn, kind, &payload), payload }
    }

    pub fn has_valid_checksum(&self, group: GroupId) -> bool {
        self.checksum == compute_checksum(group, self.lsn, self.kind, &self.payload)
    }
}

fn compute_checksum(group: GroupId, lsn: Lsn, kind: RecordKind, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, lsn.0 ^ (u64::from(group.0) << 48) ^ ((kind as u64) << 46))
}
