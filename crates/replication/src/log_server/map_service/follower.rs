//! A log node's copy of the cell map.
//!
//! Committed maps spread between log nodes by version. After a restart the copy is used only once
//! it is as new as a version that was read by quorum. Otherwise a node with a lost disk could vote
//! in a generation that it had already helped to close.
//!
//! The version comes with the disk clocks of a node that has received them the same way, or that
//! has recovered the map. So what the map's members know about old disks precedes every recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::map_service::{ChangeOutcome, MapMessage};
use celldb_protocol::{CellMap, NodeId};

use crate::Outbox;
use crate::log_server::environment::Environment;
use crate::time::{RETRY_TICKS, TICKS_PER_SECOND, Tick};

/// A peer that has not answered may not hear this node, so the others are asked for this long.
const PEER_RETRY_TICKS: Tick = TICKS_PER_SECOND;

#[derive(Debug, Default)]
pub(super) struct MapFollower {
    map: Option<Arc<CellMap>>,
    /// The version that the quorum read returned.
    required_version: Option<u64>,
    next_request_at: Tick,
    unanswered_requests: BTreeMap<NodeId, Tick>,
    /// The quorum read that this node has last relayed for each peer.
    relayed_requests: BTreeMap<NodeId, u64>,
}

impl MapFollower {
    pub fn get_map(&self) -> Option<&Arc<CellMap>> {
        self.map
            .as_ref()
            .filter(|map| self.required_version.is_some_and(|version| map.version >= version))
    }

    /// Sends the quorum read, unless it has been answered: to `map_owner`, and through `relay` in
    /// case the owner is out of this node's reach.
    pub fn request_version(
        &self,
        map_owner: Option<NodeId>,
        relay: Option<NodeId>,
        environment: &mut Environment,
    ) {
        if self.required_version.is_some() {
            return;
        }
        let (request_id, outbox) = (environment.options.boot.0, &mut environment.outbox);
        for node in [map_owner, relay].into_iter().flatten() {
            outbox.send_map(node, MapMessage::RelayReadVersion { request_id });
        }
    }

    pub fn record_relayed_request(&mut self, peer: NodeId, request_id: u64) {
        self.relayed_requests.insert(peer, request_id);
    }

    pub fn handle_change_reply(
        &mut self,
        request_id: u64,
        outcome: ChangeOutcome,
        disk_clocks: &DiskClocks,
        outbox: &mut Outbox,
    ) {
        let ChangeOutcome::Applied { version } = outcome else { return };
        for (peer, _) in self.relayed_requests.extract_if(.., |_, id| *id == request_id) {
            let disk_clocks = disk_clocks.clone();
            outbox.send_map(peer, MapMessage::RelayedVersion { request_id, version, disk_clocks });
        }
    }

    pub fn handle_version(&mut self, request_id: u64, version: u64, environment: &Environment) {
        if request_id == environment.options.boot.0 {
            self.required_version.get_or_insert(version);
        }
    }

    /// Requests the map from `peer` if its `version` is newer.
    pub fn observe_version(&mut self, peer: NodeId, version: u64, environment: &mut Environment) {
        let known_version = self.map.as_ref().map_or(0, |map| map.version);
        if version > known_version
            && environment.now >= self.next_request_at
            && self
                .unanswered_requests
                .get(&peer)
                .is_none_or(|sent_at| environment.now - sent_at >= PEER_RETRY_TICKS)
        {
            self.unanswered_requests.insert(peer, environment.now);
            self.next_request_at = environment.now + RETRY_TICKS;
            environment.outbox.send_map(peer, MapMessage::GetMap { known_version });
        }
    }

    pub fn store_map(&mut self, map: Arc<CellMap>) {
        if self.map.as_ref().is_none_or(|known_map| known_map.version < map.version) {
            self.map = Some(map);
            self.next_request_at = 0;
            self.unanswered_requests.clear();
        }
    }
}
