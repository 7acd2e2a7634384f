//! The proof that a disk has lost nothing since the previous process of its node.
//!
//! Each flush stores a number. Before any reply that waits for the flush leaves, the node copies that
//! number to memory that outlives the process, but is in no snapshot of the disk. A disk that has
//! reached the number holds everything that the process acknowledged, and one that is behind it was rolled back.

use celldb_protocol::disk_clock::DiskClock;
use celldb_protocol::encoding::DecodeError;
use celldb_protocol::log::Incarnation;
use celldb_protocol::{BootId, GroupId};
use celldb_storage::LogStore;
use serde::{Deserialize, Serialize};

use crate::replica::{decode_metadata, encode_metadata};

/// This group has no log. Its metadata is the [`FlushId`] of the last flush.
pub(super) const FLUSH_ID_KEY: GroupId = GroupId(u16::MAX - 5);
/// Its metadata is the flush, if any, whose proof the process of the last flush has accepted.
pub(super) const ACCEPTED_FLUSH_KEY: GroupId = GroupId(u16::MAX - 6);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FlushId {
    boot: BootId,
    sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushProof {
    pub(super) flush: FlushId,
    /// The replicas whose state at that flush has all their votes, with the incarnation of those.
    pub(super) voters: Vec<(GroupId, Incarnation)>,
    /// The last flush that the process found at its start, if it has voted since.
    pub(super) superseded_flush: Option<FlushId>,
    /// Unlike `flush`, it also orders the states of different processes.
    pub(super) clock: DiskClock,
}

#[derive(Debug)]
pub(super) struct FlushCounter {
    /// The last flush of an earlier process that the disk has.
    loaded: Option<FlushId>,
    /// The flush whose proof that process had accepted. If that proof is still the newest, the process
    /// has ended during its first flush, and has acknowledged nothing.
    inherited: Option<FlushId>,
    accepted: Option<FlushId>,
    current: FlushId,
}

impl FlushCounter {
    pub fn load(boot: BootId, store: &LogStore) -> Result<Self, DecodeError> {
        let loaded = store.get_metadata(FLUSH_ID_KEY).map(|bytes| decode_metadata(&bytes));
        let inherited = store.get_metadata(ACCEPTED_FLUSH_KEY).map(|bytes| decode_metadata(&bytes));
        Ok(Self {
            loaded: loaded.transpose()?,
            inherited: inherited.transpose()?.flatten(),
            accepted: None,
            current: FlushId { boot, sequence: 0 },
        })
    }

    pub fn get_current_id(&self) -> FlushId {
        self.current
    }

    /// Call it last before a flush.
    pub fn store_next_id(&mut self, store: &mut LogStore) {
        if self.current.sequence == 0 {
            store.put_metadata(ACCEPTED_FLUSH_KEY, encode_metadata(&self.accepted));
        }
        self.current.sequence += 1;
        store.put_metadata(FLUSH_ID_KEY, encode_metadata(&self.current));
    }

    pub fn get_loaded_id(&self) -> Option<FlushId> {
        self.loaded
    }

    /// Returns whether the disk ends at a flush that `proof` shows to be an earlier one.
    pub fn is_behind(&self, proof: &FlushProof) -> bool {
        let Some(FlushId { boot, sequence }) = self.loaded else { return false };
        (boot == proof.flush.boot && sequence < proof.flush.sequence)
            || proof
                .superseded_flush
                .is_some_and(|flush| boot == flush.boot && sequence <= flush.sequence)
    }

    /// Returns whether the disk has `flush`, that of the newest proof. Call it before the first flush.
    pub fn accept_flush(&mut self, flush: FlushId) -> bool {
        let has_flush = self.inherited == Some(flush)
            || self.loaded.is_some_and(|loaded| {
                loaded.boot == flush.boot && loaded.sequence >= flush.sequence
            });
        self.accepted = has_flush.then_some(flush);
        has_flush
    }
}
