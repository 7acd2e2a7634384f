//! Detection of rolled-back disks.
//!
//! Each log node advances a counter on its disk while it writes, and its peers store the values
//! that it publishes. A disk whose counter is behind a peer's copy is provably old.

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::log::DiskClocks;
use celldb_protocol::{GroupId, NodeId};
use celldb_storage::{LogPosition, LogStore};

use crate::replica::{decode_metadata, encode_metadata};

/// The clocks are stored as the metadata of this group, which has no log.
pub(super) const DISK_CLOCK_KEY: GroupId = GroupId(u16::MAX);

#[derive(Debug)]
pub struct DiskClock {
    node: NodeId,
    clocks: DiskClocks,
    /// This node's counter as far as it is durable. Only that value may be published.
    durable_value: u64,
    written_value: u64,
    written_at: LogPosition,
    has_unwritten_changes: bool,
}

impl DiskClock {
    pub fn load(node: NodeId, store: &LogStore) -> Result<Self, DecodeError> {
        let stored =
            store.get_metadata(DISK_CLOCK_KEY).map(|bytes| decode_metadata::<DiskClocks>(&bytes));
        let clocks = stored.transpose()?.unwrap_or_default();
        let (durable_value, written_at) = (clocks.get(node), store.get_write_position());
        Ok(Self {
            node,
            clocks,
            durable_value,
            written_value: durable_value,
            written_at,
            has_unwritten_changes: false,
        })
    }

    pub fn get_clocks(&self) -> &DiskClocks {
        &self.clocks
    }

    pub fn get_durable_value(&self) -> u64 {
        self.durable_value
    }

    pub fn record_peer_value(&mut self, peer: NodeId, value: u64) {
        self.has_unwritten_changes |= self.clocks.raise(peer, value);
    }

    /// Merges a peer's clocks, and returns whether they prove that this node's disk is old. The
    /// caller must then record that before the next [`Self::advance`] erases the evidence.
    pub fn merge(&mut self, clocks: &DiskClocks) -> bool {
        let is_disk_old = clocks.get(self.node) > self.clocks.get(self.node);
        self.has_unwritten_changes |= self.clocks.merge(clocks);
        is_disk_old
    }

    /// Stores the clocks if they changed. This node's counter advances if the log was written,
    /// unless `is_recovering`: an old disk must not catch up with its peers' copies by idling.
    pub fn advance(&mut self, is_recovering: bool, store: &mut LogStore) {
        if store.get_durable_position() < self.written_at {
            return;
        }
        self.durable_value = self.written_value;
        if !is_recovering && store.get_write_position() > self.written_at {
            self.has_unwritten_changes |=
                self.clocks.raise(self.node, self.clocks.get(self.node) + 1);
        }
        if std::mem::take(&mut self.has_unwritten_changes) {
            store.put_metadata(DISK_CLOCK_KEY, encode_metadata(&self.clocks));
            (self.written_value, self.written_at) =
                (self.clocks.get(self.node), store.get_write_position());
        }
    }
}
