//! A log node's record of which peers answer its probes much later than the others.
//!
//! The comparison is between peers of one role, so overload of this node or of the whole cell marks
//! nobody. See `journal/slow-nodes.md`.

use std::collections::BTreeMap;

use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId};

use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};

pub(super) const PROBE_TICKS: Tick = 2 * HEARTBEAT_TICKS;
/// A round trip is late if it exceeds twice the median by this much.
const LATENCY_MARGIN_TICKS: Tick = TICKS_PER_SECOND / 20;
/// A peer becomes slow when its score rises to this value, and stays so until it falls to zero.
const MAX_SCORE: u8 = 10;

#[derive(Debug, Default)]
struct PeerLatency {
    /// The longest round trip since the last update.
    round_trip: Option<Tick>,
    /// Rises with each late round trip, and falls with each other one.
    score: u8,
    is_slow: bool,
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
        for role in [Role::Log, Role::Compute] {
            let take_sample = |node| Some((self.peers.get_mut(&node)?.round_trip.take()?, node));
            let mut samples: Vec<_> = map.list_nodes(role).filter_map(take_sample).collect();
            samples.sort_unstable();
            let Some(&(median, _)) = samples.get(samples.len() / 2) else { continue };
            for (round_trip, node) in samples {
                let is_late = round_trip >= 2 * median + LATENCY_MARGIN_TICKS;
                self.peers.entry(node).or_default().update_score(is_late);
            }
        }
    }

    pub fn list_slow_nodes(&self) -> Vec<NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_slow).map(|(node, _)| *node).collect()
    }
}

impl PeerLatency {
    fn update_score(&mut self, is_late: bool) {
        self.score = self.score.saturating_add_signed(if is_late { 1 } else { -1 }).min(MAX_SCORE);
        self.is_slow = self.score == MAX_SCORE || (self.is_slow && self.score > 0);
    }
}
