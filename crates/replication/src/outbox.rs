//! Messages that a state machine asks its caller to send.

use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, NodeId};

/// A message of any channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Log(LogMessage),
    Transfer(TransferMessage),
    Heartbeat(Heartbeat),
    Map(MapMessage),
}

/// Messages with their recipients, in sending order.
#[derive(Debug, Default)]
pub struct Outbox {
    pub messages: Vec<(NodeId, Message)>,
}

impl Outbox {
    pub fn send_log(&mut self, recipient: NodeId, group: GroupId, body: LogBody) {
        self.messages.push((recipient, Message::Log(LogMessage { group, body })));
    }

    pub(crate) fn send_transfer(&mut self, recipient: NodeId, message: TransferMessage) {
        self.messages.push((recipient, Message::Transfer(message)));
    }

    pub(crate) fn send_heartbeat(&mut self, recipient: NodeId, heartbeat: Heartbeat) {
        self.messages.push((recipient, Message::Heartbeat(heartbeat)));
    }

    pub(crate) fn send_map(&mut self, recipient: NodeId, message: MapMessage) {
        self.messages.push((recipient, Message::Map(message)));
    }
}
