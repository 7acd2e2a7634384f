//! A client that changes the cell map, as the control plane does.

use std::collections::BTreeMap;

use celldb_protocol::NodeId;
use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapMessage};
use celldb_replication::Message;
use rand::Rng;

use crate::Violation;
use crate::cell::Environment;
use crate::time::SECOND;

#[derive(Default)]
pub(crate) struct MapClient {
    pub pending_changes: BTreeMap<u64, MapChange>,
    pub applied_changes: Vec<MapChange>,
    outbox: Vec<(NodeId, Message)>,
}

impl MapClient {
    pub fn submit_change(&mut self, change: MapChange, environment: &mut Environment) {
        let request_id = environment.random.random();
        self.pending_changes.insert(request_id, change);
        self.send_change(request_id, environment.choose_log_node());
    }

    pub fn is_idle(&self) -> bool {
        self.pending_changes.is_empty()
    }

    pub fn run_step(
        &mut self,
        node: NodeId,
        inbox: &mut Vec<(NodeId, Message)>,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        for (_, message) in inbox.drain(..) {
            let Message::Map(MapMessage::ChangeReply { request_id, outcome }) = message else {
                continue;
            };
            match outcome {
                ChangeOutcome::NotOwner { owner } => {
                    owner.into_iter().for_each(|owner| self.send_change(request_id, owner));
                }
                ChangeOutcome::Rejected(_) => drop(self.pending_changes.remove(&request_id)),
                ChangeOutcome::Applied { .. } => {
                    self.applied_changes.extend(self.pending_changes.remove(&request_id));
                }
            }
        }
        if environment.now.is_multiple_of(SECOND / 5) {
            for request_id in Vec::from_iter(self.pending_changes.keys().copied()) {
                self.send_change(request_id, environment.choose_log_node());
            }
        }
        environment.send_messages(node, &mut self.outbox)
    }

    fn send_change(&mut self, request_id: u64, recipient: NodeId) {
        if let Some(change) = self.pending_changes.get(&request_id).cloned() {
            self.outbox.push((recipient, Message::Map(MapMessage::Change { request_id, change })));
        }
    }
}
