//! The unit of replication.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::clock::RecordTime;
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
    /// Shows that the log had no further commit until its time. It has no payload, and is never
    /// inside a commit.
    TimeMarker,
}

/// One entry of a group's log.
///
/// The payloads of consecutive `Partial` records and the `Final` record after them concatenate to
/// one encoded [`Commit`](crate::commit::Commit). Its pages carry the LSN of the first record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "EncodedRecord<Bytes>")]
pub struct Record {
    pub lsn: Lsn,
    pub kind: RecordKind,
    /// `None` in the log of the cell map, and in the records of log format 1.
    pub time: Option<RecordTime>,
    /// Computed by the writer over the group and the other fields.
    pub checksum: u64,
    pub payload: Bytes,
}

#[derive(Serialize, Deserialize)]
struct EncodedRecord<Payload> {
    lsn: Lsn,
    kind: EncodedKind,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
    payload: Payload,
}

/// Log format 1 has only the variants without a time.
#[derive(Serialize, Deserialize)]
enum EncodedKind {
    Marker,
    Partial,
    Final,
    Timed(RecordKind, RecordTime),
}

impl Record {
    /// Creates a record without a time.
    pub fn new(group: GroupId, lsn: Lsn, kind: RecordKind, payload: Bytes) -> Self {
        Self::with_time(group, lsn, kind, None, payload)
    }

    pub fn with_time(
        group: GroupId,
        lsn: Lsn,
        kind: RecordKind,
        time: Option<RecordTime>,
        payload: Bytes,
    ) -> Self {
        let record = Self { lsn, kind, time, checksum: 0, payload };
        Self { checksum: record.compute_checksum(group), ..record }
    }

    pub fn has_valid_checksum(&self, group: GroupId) -> bool {
        self.checksum == self.compute_checksum(group)
    }

    /// Returns 0 for a record without a time.
    pub fn get_unix_micros(&self) -> u64 {
        self.time.map_or(0, |time| time.unix_micros)
    }

    fn compute_checksum(&self, group: GroupId) -> u64 {
        let mut seed = self.lsn.0 ^ (u64::from(group.0) << 48) ^ ((self.kind as u64) << 46);
        if let Some(RecordTime { unix_micros, clock_lag_micros, trust }) = self.time {
            let fields = [unix_micros, clock_lag_micros, trust as u64].map(u64::to_le_bytes);
            seed = xxh3_64_with_seed(fields.as_flattened(), seed);
        }
        xxh3_64_with_seed(&self.payload, seed)
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let kind = match (self.kind, self.time) {
            (kind, Some(time)) => EncodedKind::Timed(kind, time),
            (RecordKind::Marker | RecordKind::TimeMarker, None) => EncodedKind::Marker,
            (RecordKind::Partial, None) => EncodedKind::Partial,
            (RecordKind::Final, None) => EncodedKind::Final,
        };
        EncodedRecord { lsn: self.lsn, kind, checksum: self.checksum, payload: &self.payload }
            .serialize(serializer)
    }
}

impl From<EncodedRecord<Bytes>> for Record {
    fn from(EncodedRecord { lsn, kind, checksum, payload }: EncodedRecord<Bytes>) -> Self {
        let (kind, time) = match kind {
            EncodedKind::Marker => (RecordKind::Marker, None),
            EncodedKind::Partial => (RecordKind::Partial, None),
            EncodedKind::Final => (RecordKind::Final, None),
            EncodedKind::Timed(kind, time) => (kind, Some(time)),
        };
        Self { lsn, kind, time, checksum, payload }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::ClockTrust;
    use crate::encoding::{decode, encode};

    #[test]
    fn encodes_time_and_covers_it_by_checksum() {
        let time = RecordTime { unix_micros: 7, clock_lag_micros: 0, trust: ClockTrust::Confirmed };
        let record =
            Record::with_time(GroupId(1), Lsn(1), RecordKind::Final, Some(time), "commit".into());
        assert_eq!(decode(&encode(&record)), Ok(record.clone()));
        assert!(record.has_valid_checksum(GroupId(1)));
        for time in [
            None,
            Some(RecordTime { unix_micros: 8, ..time }),
            Some(RecordTime { clock_lag_micros: 1, ..time }),
            Some(RecordTime { trust: ClockTrust::Doubtful, ..time }),
        ] {
            assert!(!Record { time, ..record.clone() }.has_valid_checksum(GroupId(1)), "{time:?}");
        }
    }
}
