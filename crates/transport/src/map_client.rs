//! The client of the map service.

use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::map::Role;
use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapChangeError, MapMessage};
use celldb_protocol::{CellMap, NodeId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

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

/// Reads and changes the cell map, one request at a time, on connections of its own.
pub struct MapClient {
    sender: Sender<MapMessage>,
    receiver: Receiver<MapMessage>,
    log_nodes: Vec<NodeId>,
    /// Index in `log_nodes` of the presumed owner of the map.
    target_index: usize,
    cached_map: Option<Arc<CellMap>>,
}

impl MapClient {
    /// Must be called on the `LocalSet` that uses the client.
    pub fn new(network: &Network) -> Self {
        let (sender, receiver) = network.open_client_channel(Channel::Map);
        let log_nodes = network.list_peers(Role::Log);
        Self { sender, receiver, log_nodes, target_index: 0, cached_map: None }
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

    /// Returns a map that contains every change that was committed before the call.
    pub async fn read_map(&mut self, time_limit: Duration) -> Result<Arc<CellMap>, MapClientError> {
        let read = async {
            let version = self.commit_change(MapChange::ReadVersion).await?;
            Ok(self.fetch_map(version).await)
        };
        timeout(time_limit, read).await.map_err(|_| MapClientError::Timeout(time_limit))?
    }

    async fn commit_change(&mut self, change: MapChange) -> Result<u64, MapChangeError> {
        let expected_id = rand::random();
        let request = MapMessage::Change { request_id: expected_id, change };
        loop {
            let reply = self.attempt_request(&request, |message| match message {
                MapMessage::ChangeReply { request_id, outcome } if request_id == expected_id => {
                    Some(outcome)
                }
                _ => None,
            });
            match reply.await {
                Some(ChangeOutcome::Applied { version }) => return Ok(version),
                Some(ChangeOutcome::Rejected(error)) => return Err(error),
                Some(ChangeOutcome::NotOwner { owner }) => self.switch_target(owner).await,
                None => self.switch_target(None).await,
            }
        }
    }

    async fn fetch_map(&mut self, min_version: u64) -> Arc<CellMap> {
        let request = MapMessage::GetMap { known_version: min_version.saturating_sub(1) };
        loop {
            if let Some(map) = self.cached_map.clone().filter(|map| map.version >= min_version) {
                return map;
            }
            let reply = self.attempt_request(&request, |message| match message {
                MapMessage::Map(map) if map.version >= min_version => Some(map),
                _ => None,
            });
            match reply.await {
                Some(map) => self.cached_map = Some(map),
                None => self.switch_target(None).await,
            }
        }
    }

    /// Sends `request` to the target, and returns the first reply, from any node, that
    /// `parse_reply` accepts. Returns `None` if the target disconnects or stays silent.
    async fn attempt_request<T>(
        &mut self,
        request: &MapMessage,
        parse_reply: impl Fn(MapMessage) -> Option<T>,
    ) -> Option<T> {
        let target = self.log_nodes[self.target_index];
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        self.sender.send(target, request);
        loop {
            match timeout_at(deadline, self.receiver.recv()).await.ok()? {
                Event::Message(_, message) => {
                    if let Some(reply) = parse_reply(message) {
                        return Some(reply);
                    }
                }
                Event::Disconnected(peer) if peer == target => return None,
                Event::Disconnected(_) => {}
            }
        }
    }

    async fn switch_target(&mut self, owner: Option<NodeId>) {
        let owner_index = self.log_nodes.iter().position(|&node| Some(node) == owner);
        self.target_index = owner_index.unwrap_or((self.target_index + 1) % self.log_nodes.len());
        sleep(RETRY_INTERVAL).await;
    }
}
