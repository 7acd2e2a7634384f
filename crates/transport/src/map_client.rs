//! The client of the map service.

use std::time::Duration;

use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapChangeError, MapMessage};
use tokio::time::{sleep, timeout};

use crate::{Channel, Event, Network, Receiver, Sender};

/// How long one log node may stay silent before the request also goes to the next.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
/// The pause after a refusal, which keeps a cell without a map owner from being polled in a loop.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapClientError {
    #[error(transparent)]
    Rejected(#[from] MapChangeError),
    /// A change may still take effect later.
    #[error("no quorum of log nodes answered within {0:?}")]
    Timeout(Duration),
}

/// Changes the cell map, one request at a time, on connections of its own.
pub struct MapClient {
    sender: Sender<MapMessage>,
    receiver: Receiver<MapMessage>,
    log_nodes: Vec<NodeId>,
    /// Index in `log_nodes` of the presumed owner of the map.
    target_index: usize,
}

impl MapClient {
    /// Must be called on the `LocalSet` that uses the client.
    pub fn new(network: &Network) -> Self {
        let (sender, receiver) = network.open_client_channel(Channel::Map);
        let log_nodes = network.list_peers(Role::Log);
        Self { sender, receiver, log_nodes, target_index: 0 }
    }

    /// Commits `change`, and returns the version of a map that contains it.
    pub async fn change_map(
        &mut self,
        change: MapChange,
        time_limit: Duration,
    ) -> Result<u64, MapClientError> {
        let result = timeout(time_limit, self.commit_change(change)).await;
        Ok(result.map_err(|_| MapClientError::Timeout(time_limit))??)
    }

    async fn commit_change(&mut self, change: MapChange) -> Result<u64, MapChangeError> {
        let request_id = rand::random();
        let request = MapMessage::Change { request_id, change };
        loop {
            let target = self.log_nodes[self.target_index];
            self.sender.send(target, &request);
            let owner =
                match timeout(ATTEMPT_TIMEOUT, self.receive_outcome(target, request_id)).await {
                    Ok(Some(ChangeOutcome::Applied { version })) => return Ok(version),
                    Ok(Some(ChangeOutcome::Rejected(error))) => return Err(error),
                    Ok(Some(ChangeOutcome::NotOwner { owner })) => owner,
                    Ok(None) | Err(_) => None,
                };
            let owner_index = self.log_nodes.iter().position(|&node| Some(node) == owner);
            self.target_index =
                owner_index.unwrap_or((self.target_index + 1) % self.log_nodes.len());
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the first reply from any node, since an earlier attempt may only have been slow.
    /// Returns `None` if `target` disconnects.
    async fn receive_outcome(&mut self, target: NodeId, expected_id: u64) -> Option<ChangeOutcome> {
        loop {
            match self.receiver.recv().await {
                Event::Message(_, MapMessage::ChangeReply { request_id, outcome })
                    if request_id == expected_id =>
                {
                    return Some(outcome);
                }
                Event::Disconnected(peer) if peer == target => return None,
                _ => {}
            }
        }
    }
}
