//! One request and its reply on a connection of their own, for administrative calls.

use std::time::Duration;

use celldb_protocol::NodeId;
use celldb_protocol::admin::AdminMessage;
use celldb_protocol::map::Role;
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::{Channel, Event, Message, Network};

/// A node that takes longer is treated as down. It fetches the map by itself when it returns.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("{0}")]
    Disconnected(String),
    #[error("no reply within {0:?}")]
    Timeout(Duration),
}

impl Network {
    /// Makes the gateways and compute nodes fetch the map with `version`. Returns whether all of them
    /// confirmed it in time.
    pub async fn deliver_map(&self, version: u64) -> bool {
        let request = AdminMessage::SyncMap { version };
        let nodes =
            [Role::Gateway, Role::Compute].into_iter().flat_map(|role| self.list_peers(role));
        let requests =
            nodes.map(|node| self.send_request(node, Channel::Admin, &request, DELIVERY_TIMEOUT));
        join_all(requests).await.iter().all(Result::is_ok)
    }

    /// Sends `request` to `peer` once, and returns the first message that `peer` sends back.
    pub async fn send_request<M: Message>(
        &self,
        peer: NodeId,
        channel: Channel,
        request: &M,
        time_limit: Duration,
    ) -> Result<M, RequestError> {
        let (sender, mut receiver) = self.open_client_channel(channel);
        sender.send(peer, request);
        match timeout(time_limit, receiver.recv()).await {
            Ok(Event::Message(_, reply)) => Ok(reply),
            Ok(Event::Disconnected(_)) => {
                Err(RequestError::Disconnected(sender.get_last_error(peer).unwrap_or_default()))
            }
            Err(_) => Err(RequestError::Timeout(time_limit)),
        }
    }
}
