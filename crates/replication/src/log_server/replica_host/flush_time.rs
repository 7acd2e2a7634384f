//! The time of the last flush, from which the archive learns when a stopped node's log had ended.
//!
//! It is in the same frame as the records, so no crash leaves a record that is newer than it.

use std::time::Duration;

use celldb_protocol::GroupId;
use celldb_protocol::encoding::DecodeError;
use celldb_storage::LogStore;

use crate::replica::{decode_metadata, encode_metadata};

/// This group has no log. Its metadata is the Unix time of the last flush, by the node's own clock.
pub(super) const FLUSH_TIME_KEY: GroupId = GroupId(u16::MAX - 7);

/// Call it after the last record of a flush.
pub(super) fn store_flush_time(unix_time: Duration, store: &mut LogStore) {
    store.put_metadata(FLUSH_TIME_KEY, encode_metadata(&unix_time));
}

/// Returns the Unix time by which `store` had received all its durable records, if it has one.
pub fn load_flush_time(store: &LogStore) -> Result<Option<Duration>, DecodeError> {
    store.get_metadata(FLUSH_TIME_KEY).map(|bytes| decode_metadata(&bytes)).transpose()
}
