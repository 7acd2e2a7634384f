//! Carries a CancelRequest, which may arrive at any gateway of the cell, to its session.

use std::cell::RefCell;
use std::time::Duration;

use celldb_protocol::NodeId;
use celldb_protocol::session::{CancelKey, CancelStep, SessionMessage};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::gateway::Gateway;

/// How long a CancelRequest waits for the gateway that has its session.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// The CancelRequests that wait for a peer and its `request_number`, by `lookup_id`.
pub type PendingLookups = RefCell<FxHashMap<u64, oneshot::Sender<(NodeId, u64)>>>;

impl Gateway {
    /// Cancels the current request of the session with `key`. No request that the client sends after
    /// this has returned is affected.
    pub async fn cancel_current_request(&self, key: CancelKey) {
        if let Some(request_number) = self.find_request_number(key) {
            return self.cancel_request(key, request_number);
        }
        let (lookup_id, (sender, receiver)) = (rand::random(), oneshot::channel());
        self.pending_lookups.borrow_mut().insert(lookup_id, sender);
        for &peer in &self.peer_gateways {
            self.send_cancel_step(peer, key, CancelStep::Find { lookup_id });
        }
        if let Ok(Ok((peer, request_number))) = tokio::time::timeout(LOOKUP_TIMEOUT, receiver).await
        {
            self.send_cancel_step(peer, key, CancelStep::Apply { request_number });
        }
    }

    pub fn handle_cancel_step(&self, peer: NodeId, key: CancelKey, step: CancelStep) {
        match step {
            CancelStep::Find { lookup_id } => {
                if let Some(request_number) = self.find_request_number(key) {
                    self.send_cancel_step(
                        peer,
                        key,
                        CancelStep::Found { lookup_id, request_number },
                    );
                }
            }
            CancelStep::Found { lookup_id, request_number } => {
                if let Some(lookup) = self.pending_lookups.borrow_mut().remove(&lookup_id) {
                    lookup.send((peer, request_number)).ok();
                }
            }
            CancelStep::Apply { request_number } => self.cancel_request(key, request_number),
        }
    }

    fn send_cancel_step(&self, peer: NodeId, key: CancelKey, step: CancelStep) {
        self.sender.send(peer, &SessionMessage::Cancel(key, step));
    }
}
