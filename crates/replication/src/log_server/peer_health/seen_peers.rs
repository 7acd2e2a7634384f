//! Which log nodes have been heard since this process started.
//!
//! A cold start recovers the map and then the other groups, and each recovery has a grace period for
//! missing members. A node that has stayed silent through the first is not waited for again.

use std::collections::BTreeSet;

use celldb_protocol::NodeId;

use crate::replica::GRACE_TICKS;
use crate::time::Tick;

#[derive(Debug, Default)]
pub(super) struct SeenPeers {
    peers: BTreeSet<NodeId>,
    /// When the last of `peers` was first heard.
    last_addition_at: Tick,
}

impl SeenPeers {
    pub fn record_heartbeat(&mut self, peer: NodeId, now: Tick) {
        if self.peers.insert(peer) {
            self.last_addition_at = now;
        }
    }

    /// Returns whether `peer` has never been heard, although a whole grace period has passed since
    /// any other log node appeared.
    pub fn is_absent(&self, peer: NodeId, now: Tick) -> bool {
        !self.peers.contains(&peer) && now - self.last_addition_at >= GRACE_TICKS
    }
}
