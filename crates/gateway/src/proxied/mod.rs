//! The connections of `celldb proxy`: its sessions, their resumption, and heartbeats.
//!
//! Whatever a proxy sends is a client's input. See `docs/proxy.md`.

mod resumption;
mod ticket;

use bytes::Bytes;
use celldb_config::CellConfig;
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, DATA_TAG, ECHO_FRAME, FRAME_HEADER_BYTES, GatewayList, MIN_ECHO_INTERVAL,
    PROXY_HEARTBEAT_INTERVAL, ToProxy, read_frame_header,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::resumption::{receive_ticket, resume_session};
pub use self::ticket::{Ticket, TicketAuthority};
use crate::connection::Connection;
use crate::gateway::Gateway;
use crate::stream::{ClientStream, ConnectionEnd};

/// A proxy has two. They need no login, so this bounds what strangers can make the gateway send.
pub const MAX_HEARTBEAT_CONNECTION_COUNT: usize = 1024;
/// For the proxies that have discovered this gateway. They cannot displace those with it in their URL.
pub const MAX_DISCOVERY_CONNECTION_COUNT: usize = 256;
/// Every `FromProxy` is shorter.
const MAX_CONTROL_FRAME_BYTES: usize = 64;

/// What a gateway needs only for proxies.
pub struct ProxyService {
    pub tickets: TicketAuthority,
    zone: String,
    client_addresses: Vec<String>,
    heartbeat_permits: Semaphore,
    discovery_permits: Semaphore,
}

impl ProxyService {
    pub fn new(tickets: TicketAuthority, zone: String, cell: &CellConfig) -> Self {
        let addresses = cell.nodes.iter().flat_map(|node| &node.client_address);
        Self {
            tickets,
            zone,
            client_addresses: addresses.map(ToString::to_string).collect(),
            heartbeat_permits: Semaphore::new(MAX_HEARTBEAT_CONNECTION_COUNT),
            discovery_permits: Semaphore::new(MAX_DISCOVERY_CONNECTION_COUNT),
        }
    }

    pub fn encode_gateway_list(&self) -> SqlResult<Bytes> {
        let incarnation = self.tickets.require_incarnation()?;
        let list = GatewayList { incarnation, addresses: self.client_addresses.clone() };
        Ok(ToProxy::Gateways(list).encode_frame())
    }
}

/// Runs on the event loop that serves sessions, so that the heartbeats stop with it and an echo
/// waits as long as a request. `gateway_list` is present if the proxy has discovered this gateway.
pub async fn send_heartbeats(
    gateway: &Gateway,
    stream: &mut ClientStream,
    gateway_list: Option<Bytes>,
) -> Result<Bytes, ConnectionEnd> {
    let (permits, max_count) = match gateway_list {
        None => (&gateway.proxies.heartbeat_permits, MAX_HEARTBEAT_CONNECTION_COUNT),
        Some(_) => (&gateway.proxies.discovery_permits, MAX_DISCOVERY_CONNECTION_COUNT),
    };
    let _permit = permits.try_acquire().map_err(|_| {
        sql_error!(
            TOO_MANY_CONNECTIONS,
            "the gateway already sends heartbeats on {max_count} connections"
        )
    })?;
    if let Some(frame) = gateway_list {
        stream.write_output(&frame).await?;
    }
    let mut has_echo = false;
    loop {
        let (zone, is_healthy) = (gateway.proxies.zone.clone(), celldb_transport::is_healthy());
        let heartbeat = ToProxy::Heartbeat { zone, is_healthy }.encode_frame();
        let echo = if has_echo { &ECHO_FRAME[..] } else { &[] };
        stream.write_output(&[echo, &heartbeat].concat()).await?;
        let deadline = Instant::now() + PROXY_HEARTBEAT_INTERVAL;
        if has_echo {
            sleep(MIN_ECHO_INTERVAL).await;
        }
        has_echo = match timeout_at(deadline, stream.receive_bytes(ECHO_FRAME.len())).await {
            Ok(frame) => match frame?[..] == ECHO_FRAME {
                true => true,
                false => return Err(create_frame_error().into()),
            },
            Err(_) => false,
        };
    }
}

impl Connection<'_> {
    /// Applies the whole control frames at the start of the input.
    pub fn handle_proxy_messages(&self, stream: &mut ClientStream) -> Result<(), ConnectionEnd> {
        while let Some((CONTROL_TAG, length)) = read_frame_header(stream.get_input()) {
            // No error is sent, because a request may be in flight.
            if length > MAX_CONTROL_FRAME_BYTES {
                return Err(ConnectionEnd::Closed);
            }
            let Some(body) = stream.get_input().get(FRAME_HEADER_BYTES..length) else { break };
            let message = decode(body).map_err(|_| ConnectionEnd::Closed)?;
            stream.take_input(length);
            let id = self.registration.id;
            self.gateway
                .update_multiplexer(|multiplexer| multiplexer.handle_proxy_message(id, message));
        }
        Ok(())
    }
}

/// Returns the length of the frame at the start of `input`, if that holds a whole request.
pub fn find_request_frame(input: &[u8]) -> SqlResult<Option<usize>> {
    match read_frame_header(input) {
        None | Some((CONTROL_TAG, _)) => Ok(None),
        Some((DATA_TAG, length)) if length > FRAME_HEADER_BYTES => {
            Ok((length <= input.len()).then_some(length))
        }
        Some(_) => Err(create_frame_error()),
    }
}

fn create_frame_error() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "the proxy has sent an invalid frame")
}
