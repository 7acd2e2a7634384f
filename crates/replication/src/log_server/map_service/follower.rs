//! A log node's copy of the cell map.
//!
//! Committed maps spread between log nodes by version. After a restart the copy is used only once
//! it is as new as a version that was read by quorum. Otherwise a node with a lost disk could vote
//! in a generation that it had already helped to close.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapMessage};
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
        if let Some(map_owner) = map_owner {
            send_version_request(map_owner, request_id, outbox);
        }
        if let Some(relay) = relay {
            outbox.send_map(relay, MapMessage::RelayReadVersion { request_id });
        }
    }

    pub fn relay_version_request(
        &mut self,
        peer: NodeId,
        request_id: u64,
        map_owner: NodeId,
        outbox: &mut Outbox,
    ) {
        self.relayed_requests.insert(peer, request_id);
        send_version_request(map_owner, request_id, outbox);
    }

    pub fn handle_change_reply(
        &mut self,
        request_id: u64,
        outcome: ChangeOutcome,
        environment: &mut Environment,
    ) {
        let ChangeOutcome::Applied { version } = outcome else { return };
        if request_id == environment.options.boot.0 {
            self.required_version.get_or_insert(version);
        }
        for (peer, _) in self.relayed_requests.extract_if(.., |_, id| *id == request_id) {
            let reply = MapMessage::ChangeReply { request_id, outcome: outcome.clone() };
            environment.outbox.send_map(peer, reply);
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

fn send_version_request(map_owner: NodeId, request_id: u64, outbox: &mut Outbox) {
    outbox.send_map(map_owner, MapMessage::Change { request_id, change: MapChange::ReadVersion });
}
