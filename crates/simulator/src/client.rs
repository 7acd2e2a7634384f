//! A client that keeps writing to one database, with every gateway in its URL.
//!
//! Like libpq it waits for as long as its gateway's machine answers, and moves to the next gateway
//! only after an error or a TCP timeout.

use celldb_gateway::multiplexer::Delivery;
use celldb_protocol::encoding::encode;
use celldb_protocol::session::{SessionId, SessionState};
use celldb_protocol::{BootId, DatabaseId, NodeId};

use crate::cell::{Node, Process};
use crate::database::get_group;
use crate::gateway::GatewayProcess;
use crate::time::{SECOND, Step};

/// A `tcp_user_timeout` of one second, at its worst, and once more to connect.
const TCP_TIMEOUT: Step = 3 * SECOND;
const REQUEST_INTERVAL: Step = SECOND / 2;

pub(crate) struct Client {
    pub database: DatabaseId,
    /// When the last acknowledged write was sent, and when its reply arrived.
    pub last_commit: (Step, Step),
    /// The first is in use.
    pub gateways: Vec<NodeId>,
    /// A proxy opens no session at a gateway that reports a gray zone.
    is_proxied: bool,
    pub opened_session_count: u32,
    session: Option<(BootId, SessionId)>,
    request_sent_at: Option<Step>,
    gateway_seen_at: Step,
}

impl Client {
    pub fn new(database: DatabaseId, gateways: Vec<NodeId>, is_proxied: bool, now: Step) -> Client {
        Client {
            database,
            last_commit: (0, now),
            gateways,
            is_proxied,
            opened_session_count: 0,
            session: None,
            request_sent_at: None,
            gateway_seen_at: now,
        }
    }

    pub fn run_step(&mut self, nodes: &mut [Node], now: Step) {
        let is_connected = match &mut nodes[self.gateways[0].0 as usize].process {
            Process::Gateway(gateway) => {
                self.gateway_seen_at = now;
                self.use_gateway(gateway, now)
            }
            _ => now - self.gateway_seen_at < TCP_TIMEOUT,
        };
        if !is_connected {
            self.gateways.rotate_left(1);
            (self.session, self.request_sent_at, self.gateway_seen_at) = (None, None, now);
        }
    }

    /// Returns false if the gateway has refused or ended the connection.
    fn use_gateway(&mut self, gateway: &mut GatewayProcess, now: Step) -> bool {
        let (multiplexer, group) = (&mut gateway.multiplexer, get_group(self.database));
        if self.session.is_none()
            && multiplexer.check_reachability(group).is_ok()
            && !(self.is_proxied && multiplexer.is_in_gray_zone())
        {
            let state = SessionState {
                resumption_count: self.is_proxied.then_some(0),
                ..Default::default()
            };
            let session = multiplexer.open_session(group, self.database, state);
            self.opened_session_count += 1;
            self.session = Some((gateway.boot, session));
        }
        let Some((_, session)) = self.session.filter(|(boot, _)| *boot == gateway.boot) else {
            return false;
        };
        match (gateway.deliveries.remove(&session), self.request_sent_at) {
            (Some(Delivery::Last(_)), Some(sent_at)) => {
                (self.last_commit, self.request_sent_at) = ((sent_at, now), None)
            }
            (Some(_), _) => return false,
            (None, None) if now - self.last_commit.0 >= REQUEST_INTERVAL => {
                multiplexer.submit_request(session, encode(&self.database).into());
                self.request_sent_at = Some(now);
            }
            (None, _) => {}
        }
        true
    }
}
