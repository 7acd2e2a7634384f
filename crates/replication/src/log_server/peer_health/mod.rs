//! Peer health: what a log node observes of the other nodes, and repeats in its heartbeats.

mod latency;
mod seen_peers;
mod witness;

use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId};

use self::latency::{LatencyMonitor, PROBE_TICKS};
use self::seen_peers::SeenPeers;
pub use self::witness::OwnerWitness;
use super::environment::Environment;
use crate::time::Tick;

#[derive(Debug)]
pub struct PeerHealth {
    pub witness: OwnerWitness,
    latency: LatencyMonitor,
    seen_peers: SeenPeers,
}

impl PeerHealth {
    pub fn new(failure_timeout: Tick) -> Self {
        Self {
            witness: OwnerWitness::new(failure_timeout),
            latency: LatencyMonitor::default(),
            seen_peers: SeenPeers::default(),
        }
    }

    pub fn record_log_heartbeat(&mut self, peer: NodeId, now: Tick) {
        self.seen_peers.record_heartbeat(peer, now);
    }

    pub fn record_probe_reply(&mut self, peer: NodeId, sent_at: Tick, now: Tick) {
        self.latency.record_reply(peer, sent_at, now);
    }

    /// Returns whether recoveries should stop waiting for `peer`, which has never been heard.
    pub fn is_absent(&self, peer: NodeId, now: Tick) -> bool {
        self.seen_peers.is_absent(peer, now)
    }

    pub fn list_slow_nodes(&self) -> Vec<NodeId> {
        self.latency.list_slow_nodes()
    }

    /// Call it once per tick.
    pub fn send_due_probes(&mut self, map: &CellMap, environment: &mut Environment) {
        if environment.now.is_multiple_of(PROBE_TICKS) {
            self.latency.update_scores(map);
            for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
                environment.outbox.send_heartbeat(node, Heartbeat::Probe(environment.now));
            }
        }
    }
}
