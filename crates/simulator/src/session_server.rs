//! A stand-in for a compute node's end of its links to gateways. A request names a database, and
//! writes to it. A retry writes again, since no client counts its writes.

use std::collections::BTreeMap;

use celldb_protocol::NodeId;
use celldb_protocol::encoding::decode;
use celldb_protocol::session::{
    AttachmentId, Envelope, LinkId, Reply, ServedGroup, SessionMessage, ToCompute, ToGateway,
};
use celldb_replication::Owner;

use crate::cell::Environment;
use crate::compute_node::Request;
use crate::{Access, Outcome, Ticket};

struct Link {
    id: LinkId,
    /// The link's gateway, or the one that relays for it.
    next_hop: NodeId,
    received_count: u64,
    sent_count: u64,
    pending_requests: Vec<(AttachmentId, Ticket)>,
}

#[derive(Default)]
pub(crate) struct SessionServer {
    links: BTreeMap<NodeId, Link>,
}

impl SessionServer {
    /// Returns the request that `message` carries, if any.
    pub fn handle_message(
        &mut self,
        node: NodeId,
        sender: NodeId,
        message: SessionMessage,
        owner: &Owner,
        environment: &mut Environment,
    ) -> Option<Request> {
        let SessionMessage::ToCompute(Envelope { link: id, index, body }) = message else {
            environment.send_session_message(node, sender, SessionMessage::ProbeReply);
            return None;
        };
        let is_current = |link: &Link| {
            link.id.gateway_boot == id.gateway_boot && link.id.generation >= id.generation
        };
        if !self.links.get(&id.gateway).is_some_and(is_current) {
            let link = Link {
                id,
                next_hop: sender,
                received_count: 0,
                sent_count: 0,
                pending_requests: Vec::new(),
            };
            self.links.insert(id.gateway, link);
        }
        let link = self.links.get_mut(&id.gateway).filter(|link| link.id == id)?;
        if index != link.received_count {
            link.pending_requests.clear();
            link.send(ToGateway::LinkClosed, environment);
            return None;
        }
        link.received_count += 1;
        match body {
            ToCompute::Ping => link.send(build_pong(owner), environment),
            ToCompute::Request(attachment, request) => {
                let database = decode(&request.data).expect("a client sends its database");
                let request = environment.checker.create_request(database, Access::Write(1));
                link.pending_requests.push((attachment, request.ticket));
                return Some(request);
            }
            _ => {}
        }
        None
    }

    pub fn send_replies(&mut self, environment: &mut Environment) {
        for link in self.links.values_mut() {
            let mut requests = std::mem::take(&mut link.pending_requests);
            requests.retain(|&(attachment, ticket)| {
                let body = match environment.checker.outcomes[ticket.0] {
                    None => return true,
                    Some(Outcome::Fenced) => ToGateway::Detached(attachment),
                    Some(Outcome::Completed { .. }) => {
                        let (data, progress, has_held_cursor) = Default::default();
                        let reply = Reply {
                            data,
                            progress,
                            has_held_cursor,
                            begin_time: None,
                            has_only_reads: false,
                            is_last: true,
                        };
                        ToGateway::Reply(attachment, reply)
                    }
                };
                link.send(body, environment);
                false
            });
            link.pending_requests = requests;
        }
    }
}

impl Link {
    fn send(&mut self, body: ToGateway, environment: &mut Environment) {
        let message =
            SessionMessage::ToGateway(Envelope { link: self.id, index: self.sent_count, body });
        self.sent_count += 1;
        environment.send_session_message(self.id.compute, self.next_hop, message);
    }
}

fn build_pong(owner: &Owner) -> ToGateway {
    let served_groups = owner.list_writers().map(|(group, writer)| ServedGroup {
        group,
        epoch: writer.get_epoch(),
        committed_lsn: writer.get_commit_lsn(),
    });
    ToGateway::Pong {
        served_groups: served_groups.collect(),
        covered_groups: owner.list_covered_groups(),
    }
}
