//! One request and its reply on a connection of their own, for administrative calls.

use std::time::Duration;

use celldb_protocol::NodeId;
use tokio::time::timeout;

use crate::{Channel, Event, Message, Network};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("{0}")]
    Disconnected(String),
    #[error("no reply within {0:?}")]
    Timeout(Duration),
}

impl Network {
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
