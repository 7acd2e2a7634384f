//! What a replica stores, and the storage that it needs.

use celldb_protocol::encoding::{DecodeError, decode, encode};
use celldb_protocol::history::EpochHistory;
use celldb_protocol::log::Incarnations;
use celldb_protocol::{Epoch, GroupId, Lsn, Record};
use celldb_storage::{LogPosition, LogStore};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaMetadata {
    pub promised: Epoch,
    /// The history of the writer whose log this one is a prefix of.
    pub history: EpochHistory,
    pub incarnations: Incarnations,
    pub truncate_lsn: Lsn,
    /// False from the time that data is known to be lost until a recovery has replaced it.
    pub is_complete: bool,
    /// Whether the node has page files for the group.
    pub has_pages: bool,
    /// The latest time of any record that the replica has had. The stored value covers at least the
    /// records up to `truncate_lsn`.
    pub max_unix_micros: u64,
}

impl ReplicaMetadata {
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        // Log format 1 lacks `max_unix_micros`, which the additional byte sets to 0.
        decode_metadata(&[bytes, &[0]].concat())
    }
}

/// The stored form. The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum StoredMetadata<T> {
    Version0(T),
}

pub(crate) fn encode_metadata(metadata: &impl Serialize) -> bytes::Bytes {
    encode(&StoredMetadata::Version0(metadata)).into()
}

pub(crate) fn decode_metadata<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode(bytes).map(|StoredMetadata::Version0(metadata)| metadata)
}

/// A log whose mutations become durable in order. See [`LogStore`] for the methods' contracts.
pub trait ReplicaLog {
    fn put_metadata(&mut self, group: GroupId, metadata: &ReplicaMetadata);
    fn append_records(&mut self, group: GroupId, records: &[Record], commit_lsn: Lsn);
    fn remove_suffix(&mut self, group: GroupId, after: Lsn);
    fn get_write_position(&self) -> LogPosition;
    fn list_record_ranges(&self, group: GroupId) -> Vec<(Lsn, Lsn)>;
}

impl ReplicaLog for LogStore {
    fn put_metadata(&mut self, group: GroupId, metadata: &ReplicaMetadata) {
        LogStore::put_metadata(self, group, encode_metadata(metadata));
    }

    fn append_records(&mut self, group: GroupId, records: &[Record], commit_lsn: Lsn) {
        LogStore::append_records(self, group, records, commit_lsn);
    }

    fn remove_suffix(&mut self, group: GroupId, after: Lsn) {
        LogStore::remove_suffix(self, group, after);
    }

    fn get_write_position(&self) -> LogPosition {
        LogStore::get_write_position(self)
    }

    fn list_record_ranges(&self, group: GroupId) -> Vec<(Lsn, Lsn)> {
        self.get_ranges(group).into_iter().map(|range| range.into_inner()).collect()
    }
}
