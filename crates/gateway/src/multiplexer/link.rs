//! The gateway's end of the link to one compute node, and the choice of its path.

use celldb_protocol::NodeId;
use celldb_protocol::session::{Envelope, LinkId, SessionMessage, ToCompute};

use super::Action;

/// A relayed link returns to the direct path after this many probes in a row were answered. The
/// change aborts open transactions, so a flapping path must not cause it often.
const DIRECT_PROBE_COUNT: u32 = 50;

pub(super) struct Link {
    pub id: LinkId,
    /// The compute node, or the gateway that relays to it.
    pub next_hop: NodeId,
    sent_count: u64,
    received_count: u64,
    silent_tick_count: u32,
    silence_limit: u32,
    answered_probe_count: u32,
    is_probe_answered: bool,
}

impl Link {
    pub fn new(id: LinkId, silence_limit: u32) -> Self {
        Self {
            id,
            next_hop: id.compute,
            sent_count: 0,
            received_count: 0,
            silent_tick_count: 0,
            silence_limit,
            answered_probe_count: 0,
            is_probe_answered: false,
        }
    }

    /// Returns whether the compute node has answered in this generation, and recently.
    pub fn is_live(&self) -> bool {
        self.received_count > 0 && self.silent_tick_count < self.silence_limit
    }

    pub fn is_relayed(&self) -> bool {
        self.next_hop != self.id.compute
    }

    /// An offer lapses well before the link counts as silent. When a compute node fails, gateways
    /// therefore do not try to reach it through each other.
    pub fn can_relay(&self) -> bool {
        self.is_live() && !self.is_relayed() && self.silent_tick_count <= self.silence_limit / 2
    }

    pub fn send(&mut self, body: ToCompute) -> Action {
        let envelope = Envelope { link: self.id, index: self.sent_count, body };
        self.sent_count += 1;
        Action::Send(self.next_hop, SessionMessage::ToCompute(envelope))
    }

    /// Counts a received message. Returns `false` if an earlier one was lost.
    pub fn accept_index(&mut self, index: u64) -> bool {
        if index != self.received_count {
            return false;
        }
        self.received_count += 1;
        self.silent_tick_count = 0;
        true
    }

    pub fn record_probe_reply(&mut self) {
        self.is_probe_answered = true;
    }

    /// Starts the next generation, which detaches every session of the current one.
    pub fn reopen(&mut self) {
        self.id.generation += 1;
        (self.sent_count, self.received_count) = (0, 0);
    }

    /// Advances time and changes the path if necessary. `relay` offers to reach the compute node.
    pub fn handle_tick(&mut self, relay: Option<NodeId>) {
        self.silent_tick_count = self.silent_tick_count.saturating_add(1);
        let is_answered = std::mem::take(&mut self.is_probe_answered);
        self.answered_probe_count = if is_answered { self.answered_probe_count + 1 } else { 0 };

        let next_hop = if self.answered_probe_count >= DIRECT_PROBE_COUNT {
            self.id.compute
        } else if self.silent_tick_count >= self.silence_limit {
            relay.unwrap_or(self.id.compute)
        } else {
            self.next_hop
        };
        if next_hop != self.next_hop {
            tracing::info!(compute = %self.id.compute, %next_hop, "changing the path to a compute node");
            self.next_hop = next_hop;
            self.silent_tick_count = 0;
            self.reopen();
        }
    }
}
