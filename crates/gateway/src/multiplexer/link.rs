//! The gateway's end of the link to one compute node, and the choice of its path.

use celldb_protocol::NodeId;
use celldb_protocol::session::{Envelope, LINK_BACKLOG_BYTES, LinkId, SessionMessage, ToCompute};

use super::Action;

/// A relayed link tries to return to the direct path after this many probes in a row were answered.
/// Each attempt holds new transactions for a tick, so a flapping path must not cause it often.
const DIRECT_PROBE_COUNT: u32 = 50;
/// Each change of the path discards the replies in flight, so a link that has left a silent relay
/// for a lossy direct path keeps that for this many ticks.
const FALLBACK_TICK_COUNT: u32 = 50;

/// Paces the large first messages of attachments, which all sessions send at once after a takeover.
/// The link is ordered, so a pong shows that everything before its ping has arrived.
#[derive(Default)]
struct AttachmentWindow {
    byte_count: usize,
    unanswered_ping_count: u64,
    /// The number of pongs after which a full window opens again.
    awaited_pong_count: u64,
}

pub(super) struct Link {
    pub id: LinkId,
    /// The compute node, or the gateway that relays to it.
    pub next_hop: NodeId,
    sent_count: u64,
    received_count: u64,
    silent_tick_count: u32,
    silence_limit: u32,
    /// For how many ticks in a row some peer has offered to relay.
    offered_tick_count: u32,
    answered_probe_count: u32,
    /// Ticks since the direct path last answered a probe.
    probe_age: u32,
    fallback_tick_count: u32,
    /// While the path is unconfirmed, how many pongs precede the replies to the held requests.
    early_pong_count: Option<u64>,
    window: AttachmentWindow,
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
            offered_tick_count: 0,
            answered_probe_count: 0,
            probe_age: u32::MAX,
            fallback_tick_count: 0,
            early_pong_count: None,
            window: AttachmentWindow::default(),
        }
    }

    /// Returns whether the compute node has answered in this generation, and recently.
    pub fn is_live(&self) -> bool {
        self.received_count > 0 && self.silent_tick_count < self.silence_limit
    }

    pub fn is_silent_for(&self, tick_count: u32) -> bool {
        self.silent_tick_count >= tick_count
    }

    pub fn is_relayed(&self) -> bool {
        self.next_hop != self.id.compute
    }

    /// Returns whether new transactions must wait, so that the next tick finds the link unused.
    pub fn is_draining(&self) -> bool {
        self.answered_probe_count >= DIRECT_PROBE_COUNT
    }

    /// An offer lapses well before the link counts as silent. When a compute node fails, gateways
    /// therefore do not try to reach it through each other.
    pub fn has_recent_reply(&self) -> bool {
        self.is_live() && self.silent_tick_count <= self.silence_limit / 2
    }

    pub fn can_relay(&self) -> bool {
        self.has_recent_reply() && !self.is_relayed()
    }

    pub fn is_window_full(&self) -> bool {
        self.window.awaited_pong_count > 0
    }

    /// Counts a large attachment that has been sent. Returns the ping that follows a full window.
    pub fn record_attachment(&mut self, byte_count: usize) -> Option<Action> {
        self.window.byte_count += byte_count;
        (self.window.byte_count >= LINK_BACKLOG_BYTES).then(|| {
            self.window.byte_count = 0;
            self.window.awaited_pong_count = self.window.unanswered_ping_count + 1;
            self.send(ToCompute::Ping)
        })
    }

    /// Returns whether the path is new, and has not lasted long enough to answer a held request. Those
    /// are sent after its first pong, so that takes a pong to a later ping.
    pub fn is_path_unconfirmed(&self) -> bool {
        self.early_pong_count.is_some()
    }

    /// Returns whether the pong has opened the window.
    pub fn record_pong(&mut self) -> bool {
        self.early_pong_count = self.early_pong_count.and_then(|count| count.checked_sub(1));
        let AttachmentWindow { unanswered_ping_count, awaited_pong_count, .. } = &mut self.window;
        *unanswered_ping_count = unanswered_ping_count.saturating_sub(1);
        std::mem::replace(awaited_pong_count, awaited_pong_count.saturating_sub(1)) == 1
    }

    pub fn send(&mut self, body: ToCompute) -> Action {
        self.window.unanswered_ping_count += u64::from(matches!(body, ToCompute::Ping));
        let envelope = Envelope { link: self.id, index: self.sent_count, body };
        self.sent_count += 1;
        Action::Send(self.next_hop, SessionMessage::ToCompute(envelope))
    }

    /// Counts a received message. Returns `false` if an earlier one was lost.
    pub fn accept_index(&mut self, index: u64) -> bool {
        if index != self.received_count {
            return false;
        }
        if index == 0 && self.is_path_unconfirmed() {
            self.early_pong_count = Some(self.window.unanswered_ping_count);
        }
        self.received_count += 1;
        self.silent_tick_count = 0;
        true
    }

    pub fn record_probe_reply(&mut self) {
        self.probe_age = 0;
    }

    /// Starts the next generation, which detaches every session of the current one.
    pub fn reopen(&mut self) {
        self.id.generation += 1;
        (self.sent_count, self.received_count) = (0, 0);
        self.window = AttachmentWindow::default();
    }

    /// Advances time and changes the path if necessary. `relay` offers to reach the compute node.
    /// `is_drained` is whether the link is draining and no session would notice its reopening.
    pub fn handle_tick(&mut self, relay: Option<NodeId>, is_drained: bool) {
        self.silent_tick_count = self.silent_tick_count.saturating_add(1);
        let is_counted = self.probe_age == 0 && !self.is_draining();
        self.probe_age = self.probe_age.saturating_add(1);
        self.answered_probe_count = if is_counted { self.answered_probe_count + 1 } else { 0 };

        // A compute node that has just started reaches some gateways a moment before the others.
        self.offered_tick_count = relay.map_or(0, |_| self.offered_tick_count.saturating_add(1));
        let relay = relay.filter(|_| self.offered_tick_count >= self.silence_limit);

        self.fallback_tick_count = self.fallback_tick_count.saturating_sub(1);
        let next_hop = if is_drained {
            self.id.compute
        } else if self.silent_tick_count < self.silence_limit || self.fallback_tick_count > 0 {
            self.next_hop
        } else if self.is_relayed() && self.probe_age < self.silence_limit {
            self.fallback_tick_count = FALLBACK_TICK_COUNT;
            self.id.compute
        } else {
            relay.unwrap_or(self.id.compute)
        };
        if next_hop != self.next_hop {
            tracing::info!(compute = %self.id.compute, %next_hop, "changing the path to a compute node");
            self.next_hop = next_hop;
            self.silent_tick_count = 0;
            self.early_pong_count = Some(0);
            self.reopen();
        }
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::BootId;

    use super::*;

    #[test]
    fn relays_only_to_a_node_that_peers_have_reached_for_the_silence_limit() {
        let (gateway, compute, peer) = (NodeId(1), NodeId(2), NodeId(3));
        let id = LinkId { gateway, gateway_boot: BootId(1), compute, generation: 1 };
        let mut link = Link::new(id, 3);
        (0..10).for_each(|_| link.handle_tick(None, false));
        let next_hops = [(); 3].map(|()| {
            link.handle_tick(Some(peer), false);
            link.next_hop
        });
        assert_eq!(next_hops, [compute, compute, peer]);
    }

    #[test]
    fn confirms_new_path_only_by_pong_to_ping_that_follows_its_first_pong() {
        let (gateway, compute, peer) = (NodeId(1), NodeId(2), NodeId(3));
        let id = LinkId { gateway, gateway_boot: BootId(1), compute, generation: 1 };
        let mut link = Link::new(id, 3);
        assert!(!link.is_path_unconfirmed());
        (0..3).for_each(|_| link.handle_tick(Some(peer), false));
        (0..2).for_each(|_| drop(link.send(ToCompute::Ping)));
        let states = [0, 1, 2].map(|index| {
            assert!(link.accept_index(index));
            link.record_pong();
            link.send(ToCompute::Ping);
            link.is_path_unconfirmed()
        });
        assert_eq!(states, [true, true, false]);
    }
}
