//! A gateway: the real [`Multiplexer`], without sockets or authentication.

use std::collections::BTreeMap;

use celldb_gateway::multiplexer::{Action, Delivery, Multiplexer, MultiplexerOptions};
use celldb_protocol::heartbeat::{GatewayHeartbeat, Heartbeat};
use celldb_protocol::map::Role;
use celldb_protocol::session::{HOLD_TIMEOUT, SessionId, count_ticks};
use celldb_protocol::{BootId, NodeId};
use celldb_replication::{HEARTBEAT_TICKS, Message, TICK_INTERVAL, Tick};
use rand::Rng;

use crate::Violation;
use crate::cell::Environment;
use crate::network::Inbox;

pub(crate) struct GatewayProcess {
    node: NodeId,
    pub boot: BootId,
    pub multiplexer: Multiplexer,
    /// What each session's client has yet to read.
    pub deliveries: BTreeMap<SessionId, Delivery>,
    heard_at: BTreeMap<NodeId, Tick>,
    now: Tick,
}

impl GatewayProcess {
    pub fn start(node: NodeId, environment: &mut Environment) -> GatewayProcess {
        let (boot, map) = (BootId(environment.random.random()), &environment.initial_map);
        let peers = map.list_nodes(Role::Gateway).filter(|peer| *peer != node);
        let failure_timeout = TICK_INTERVAL * environment.options.failure_timeout_ticks as u32;
        let mut multiplexer = Multiplexer::new(MultiplexerOptions {
            gateway: node,
            boot,
            compute_nodes: map.list_nodes(Role::Compute).collect(),
            zone: map.nodes[&node].zone,
            peer_gateways: peers.map(|peer| (peer, map.nodes[&peer].zone)).collect(),
            silence_tick_count: count_ticks(failure_timeout),
            hold_tick_count: count_ticks(HOLD_TIMEOUT),
        });
        multiplexer.add_groups(map.groups.keys().copied());
        GatewayProcess {
            node,
            boot,
            multiplexer,
            deliveries: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            now: 0,
        }
    }

    pub fn run_step(
        &mut self,
        inbox: &mut Inbox,
        tick_count: Tick,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        for (sender, message) in inbox.messages.drain(..) {
            if let Message::Heartbeat(Heartbeat::Owner(heartbeat)) = message {
                self.heard_at.insert(sender, self.now);
                let claims = heartbeat.claims.iter().filter(|claim| claim.is_serving);
                self.multiplexer.handle_claims(claims.map(|claim| (claim.group, claim.epoch)));
                self.multiplexer.handle_gray_zone(heartbeat.gray_zone);
            }
        }
        for (sender, message) in inbox.session_messages.drain(..) {
            self.multiplexer.handle_message(sender, message);
        }
        for _ in 0..tick_count {
            self.now += 1;
            if self.now.is_multiple_of(HEARTBEAT_TICKS) {
                self.multiplexer.handle_tick();
                self.send_heartbeats(environment)?;
            }
        }
        while let Some(action) = self.multiplexer.poll_action() {
            match action {
                Action::Send(recipient, message) => {
                    environment.send_session_message(self.node, recipient, message)
                }
                // The positions for a proxy.
                Action::Deliver(_, Delivery::Notification(_)) => {}
                Action::Deliver(session, delivery) => {
                    drop(self.deliveries.insert(session, delivery))
                }
            }
        }
        Ok(())
    }

    fn send_heartbeats(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let failure_timeout = environment.options.failure_timeout_ticks;
        self.heard_at.retain(|_, heard_at| self.now - *heard_at <= failure_timeout);
        let reachable_nodes = self.heard_at.keys().copied().collect();
        let heartbeat =
            Message::Heartbeat(Heartbeat::Gateway(GatewayHeartbeat { reachable_nodes }));
        let compute_nodes = environment.initial_map.list_nodes(Role::Compute);
        let mut messages = compute_nodes.map(|node| (node, heartbeat.clone())).collect();
        environment.send_messages(self.node, &mut messages)
    }
}
