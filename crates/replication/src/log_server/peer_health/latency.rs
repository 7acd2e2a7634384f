//! A log node's record of which peers answer its probes much later than the others.
//!
//! The comparison is between peers of one role, so overload of this node or of the whole cell marks
//! nobody. See `journal/slow-nodes.md`.

use std::collections::BTreeMap;

use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId};

use crate::lateness::{LatenessScore, find_late_threshold};
use crate::time::{HEARTBEAT_TICKS, Tick};

pub(super) const PROBE_TICKS: Tick = 2 * HEARTBEAT_TICKS;

#[derive(Debug, Default)]
struct PeerLatency {
    /// The longest round trip since the last update.
    round_trip: Option<Tick>,
    score: LatenessScore,
    /// One bit per probe interval, the latest lowest, which is set for a late reply.
    late_intervals: u16,
}

#[derive(Debug, Default)]
pub(super) struct LatencyMonitor {
    peers: BTreeMap<NodeId, PeerLatency>,
}

impl LatencyMonitor {
    pub fn record_reply(&mut self, node: NodeId, sent_at: Tick, now: Tick) {
        let peer = self.peers.entry(node).or_default();
        peer.round_trip = peer.round_trip.max(now.checked_sub(sent_at));
    }

    /// Scores the round trips since the last call. A silent peer keeps its score.
    pub fn update_scores(&mut self, map: &CellMap) {
        self.peers.values_mut().for_each(|peer| peer.late_intervals <<= 1);
        for role in [Role::Log, Role::Compute] {
            let take_sample = |node| Some((self.peers.get_mut(&node)?.round_trip.take()?, node));
            let samples: Vec<_> = map.list_nodes(role).filter_map(take_sample).collect();
            let threshold = find_late_threshold(samples.iter().map(|(round_trip, _)| *round_trip));
            for (round_trip, node) in samples {
                let (peer, is_late) =
                    (self.peers.entry(node).or_default(), round_trip >= threshold);
                peer.score.record_sample(is_late);
                peer.late_intervals |= u16::from(is_late);
            }
        }
    }

    pub fn list_late_intervals(&self) -> Vec<(NodeId, u16)> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.late_intervals != 0);
        peers.map(|(node, peer)| (*node, peer.late_intervals)).collect()
    }

    pub fn list_slow_nodes(&self) -> Vec<NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.score.is_slow()).map(|(node, _)| *node).collect()
    }
}
