//! Messages between `celldb proxy` and a gateway's client port. See `docs/proxy.md`.
//!
//! Frames have the layout of PostgreSQL messages. A gateway may also send plain backend messages,
//! which are for the client. Proxies are upgraded apart from cells, so any change to an encoding here
//! needs a new [`PROXY_PROTOCOL_VERSION`], except for a message that is sent only on request.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::encode_into;
use crate::session::{AttachmentId, Phase, Progress, TransactionState};
use crate::{BootId, CellIncarnation, Lsn};

pub const PROXY_PROTOCOL_VERSION: u16 = 1;
/// The interval of [`ToProxy::Heartbeat`].
pub const PROXY_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// A frame that holds a [`FromProxy`], a [`ToProxy`] or a [`SessionSnapshot`].
pub const CONTROL_TAG: u8 = b'~';
/// A frame from a proxy that holds a request, or the statements of a [`SessionSnapshot`].
pub const DATA_TAG: u8 = b'=';
/// A frame from a proxy that holds the bytes of [`ToProxy::Ticket`].
pub const TICKET_TAG: u8 = b'#';
pub const FRAME_HEADER_BYTES: usize = 5;
/// A gateway returns this frame when a proxy sends it on a heartbeat connection. Earlier gateways of
/// this protocol version read nothing there, so a proxy sends the next one only after an answer.
pub const ECHO_FRAME: [u8; FRAME_HEADER_BYTES] = [b'^', 0, 0, 0, 4];
/// After an echo, a gateway reads nothing from that connection for this long.
pub const MIN_ECHO_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the memory for decoding a snapshot, which can be 24 times its size.
pub const MAX_SNAPSHOT_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromProxy {
    /// The proxy has passed this many replies of the current request to the client.
    Acknowledge(u32),
    Cancel,
    /// The client is sending a request, which is not complete yet.
    ReportPartialRequest,
    /// Answers [`ToProxy::Challenge`].
    Confirm(Challenge),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToProxy {
    /// On a session's connection, it means that the gateway is about to stop.
    Heartbeat {
        zone: String,
        is_healthy: bool,
    },
    /// Authenticates a resumption of this session. Only gateways can read or create it.
    Ticket(Bytes),
    /// The gateway has accepted a resumption.
    Resumed,
    Reply(ProxyReply),
    /// An owner asks whether the proxy still uses this gateway.
    Challenge(Challenge),
    /// Keeps the position of an idle session recent.
    Position(LogPosition),
    /// The first frame of a connection whose purpose includes discovery.
    Gateways(GatewayList),
    /// The owner has transferred the session to another gateway, and all earlier notifications precede
    /// this frame.
    Transferred,
}

/// The gateways of a cell, according to the configuration of one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayList {
    pub incarnation: CellIncarnation,
    /// Each `client_address`, as `host:port`.
    pub addresses: Vec<String>,
}

/// Names one attachment of a session in the whole region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    pub gateway_boot: BootId,
    pub attachment: AttachmentId,
}

/// The parts of a [`Reply`](crate::session::Reply) from which a proxy follows the session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyReply {
    pub data: Bytes,
    pub progress: Progress,
    pub has_held_cursor: bool,
    pub begin_time: Option<i64>,
    pub has_only_reads: bool,
    pub is_last: bool,
    pub position: LogPosition,
}

/// A committed point of the database's log, which precedes the commits of all later requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// It includes `lsn_offset`.
    pub lsn: Lsn,
    /// See [`SessionState::lsn_offset`](crate::session::SessionState::lsn_offset).
    pub lsn_offset: u64,
}

/// What a proxy supplies to resume a session. The session's identity is only in its ticket.
///
/// A resumption is four frames: the ticket, this, the names and texts of `statements`, and the
/// request that an earlier gateway may have received, which is empty without `retry`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSnapshot {
    /// Increases with each attempt to resume the session.
    pub resumption_count: u32,
    /// The number of requests that the session has sent.
    pub sequence: u64,
    pub retry: Option<ProxyRetry>,
    pub database_settings: Option<Vec<(String, String)>>,
    pub settings: Vec<(String, String)>,
    pub statements: Vec<StatementHeader>,
    pub sequence_values: Vec<(u32, i64)>,
    pub last_sequence_id: Option<u32>,
    pub phase: Phase,
    pub transaction: TransactionState,
    pub begin_time: Option<i64>,
    pub has_only_reads: bool,
}

/// The parts of a [`Retry`](crate::session::Retry) that a proxy knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyRetry {
    pub sent_after: LogPosition,
    pub reply_count: u32,
    pub message_offset: u32,
    pub is_cancelled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementHeader {
    pub name_length: u32,
    pub text_length: u32,
    pub parameter_oids: Vec<u32>,
    pub description_hash: u64,
}

/// Appends a frame with `tag` and the body that `write_body` appends.
pub fn write_frame(output: &mut Vec<u8>, tag: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend_from_slice(&[tag, 0, 0, 0, 0]);
    write_body(output);
    let length = (output.len() - start - 1) as u32;
    output[start + 1..start + FRAME_HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
}

pub fn write_control_frame(output: &mut Vec<u8>, message: &impl Serialize) {
    write_frame(output, CONTROL_TAG, |output| encode_into(message, output));
}

/// Returns the tag and the whole length of the frame that `input` starts with, once its header is
/// there. Unlike a PostgreSQL message, a frame can exceed 64 MiB.
pub fn read_frame_header(input: &[u8]) -> Option<(u8, usize)> {
    let &[tag, length @ ..] = input.first_chunk::<FRAME_HEADER_BYTES>()?;
    Some((tag, (u32::from_be_bytes(length) as usize + 1).max(FRAME_HEADER_BYTES)))
}

impl ToProxy {
    pub fn encode_frame(&self) -> Bytes {
        const OVERHEAD_BYTES: usize = 64;
        let data_length = if let Self::Reply(reply) = self { reply.data.len() } else { 0 };
        let mut output = Vec::with_capacity(data_length + OVERHEAD_BYTES);
        write_control_frame(&mut output, self);
        output.into()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::encoding::encode;
    use crate::session::{ByteRange, IsolationLevel, SessionId, StateChange, TransactionModes};

    #[test]
    fn encodings_change_only_with_the_protocol_version() {
        let modes = TransactionModes {
            isolation_level: IsolationLevel::RepeatableRead,
            is_read_only: true,
            is_deferrable: false,
        };
        let (phase, transaction) = (Phase::CopyExecute, TransactionState::Failed(modes));
        let range = ByteRange { offset: 1, length: 2 };
        let changes = vec![
            StateChange::Parse {
                name: range,
                text: range,
                parameter_oids: vec![3],
                description_hash: 4,
            },
            StateChange::SequenceValues { values: vec![(5, Some(6))], last_sequence_id: Some(7) },
            StateChange::CancellationReported,
        ];
        let position = LogPosition { lsn: Lsn(8), lsn_offset: 9 };
        let reply = ToProxy::Reply(ProxyReply {
            data: "data".into(),
            progress: Progress { message_offset: 10, phase, transaction, changes },
            has_held_cursor: true,
            begin_time: Some(14),
            has_only_reads: false,
            is_last: true,
            position,
        });
        let attachment = AttachmentId { session: SessionId(11), number: 12 };
        let confirmation = FromProxy::Confirm(Challenge { gateway_boot: BootId(13), attachment });
        let retry = Some(ProxyRetry { sent_after: position, ..ProxyRetry::default() });
        let snapshot = SessionSnapshot { retry, phase, transaction, ..SessionSnapshot::default() };
        let bytes = encode(&(reply, ToProxy::Position(position), confirmation, snapshot));
        assert_eq!((PROXY_PROTOCOL_VERSION, xxh3_64(&bytes)), (1, 11_272_693_770_049_451_112));
    }
}
