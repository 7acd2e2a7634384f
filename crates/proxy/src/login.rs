//! Relays a client's authentication to a gateway. The password stays with the client.

use std::io;

use bytes::Bytes;
use celldb_postgres_wire::backend::{encode_fatal_error, find_error_state};
use celldb_postgres_wire::startup::ProxyPurpose;
use celldb_postgres_wire::{Reader, is_retryable_state, list_frames};
use celldb_protocol::proxy::FRAME_HEADER_BYTES;
use celldb_protocol::session::CancelKey;
use celldb_sql_types::sql_error;

use crate::gateways::{Assignment, GatewayPool};
use crate::peer::Peer;
use crate::session_copy::create_login_error;

/// A gateway accepts no longer SASL response.
const MAX_RESPONSE_BYTES: usize = 16 << 10;

/// A connection to a gateway, for one session.
pub struct Upstream<'a> {
    pub assignment: Assignment<'a>,
    pub peer: Peer,
}

/// Returns once `client` has authenticated. An error is the ErrorResponse for the client.
pub async fn log_in<'a>(
    pool: &'a GatewayPool,
    client: &mut Peer,
    startup_packet: &[u8],
) -> Result<(Upstream<'a>, CancelKey), Bytes> {
    let (mut upstream, frame) = tokio::select! {
        biased;
        offer = offer_startup(pool, startup_packet) => offer?,
        // A client that has timed out must not cost further handshakes.
        () = wait_for_close(client) => return Err(Bytes::new()),
    };
    let exchange = relay_authentication(client, &mut upstream.peer, frame);
    let result = upstream.assignment.gateway.run_unless_dark(exchange).await;
    let key = result.map_err(|_| encode_fatal_error(&create_login_error()))??;
    Ok((upstream, key))
}

async fn wait_for_close(client: &mut Peer) {
    while client.transfer(client.input.len() < MAX_RESPONSE_BYTES).await.is_ok() {}
}

/// Returns whether `frame` is an error that another gateway may not have.
pub fn is_retryable_error(frame: &[u8]) -> bool {
    list_frames(frame).find_map(find_error_state).is_some_and(is_retryable_state)
}

/// Tries each gateway once. Returns the first that does not refuse, and its first message.
async fn offer_startup<'a>(
    pool: &'a GatewayPool,
    startup_packet: &[u8],
) -> Result<(Upstream<'a>, Bytes), Bytes> {
    let (mut failed_indexes, mut failures, mut refusal) = (Vec::new(), Vec::new(), None);
    while let Some(assignment) = pool.assign_gateway(&failed_indexes) {
        let gateway = assignment.gateway;
        let offer = async {
            let mut peer = pool.connect(gateway, ProxyPurpose::Login).await?;
            peer.output.extend_from_slice(startup_packet);
            Ok((peer.receive_frame().await?, peer))
        };
        match gateway.run_unless_dark(offer).await {
            Ok((frame, _)) if is_retryable_error(&frame) => refusal = Some(frame),
            Ok((frame, peer)) => return Ok((Upstream { assignment, peer }, frame)),
            Err(error) => failures.push(format!("{}: {error}.", gateway.address)),
        }
        failed_indexes.push(assignment.index);
    }
    Err(refusal.unwrap_or_else(|| {
        let error = sql_error!(CANNOT_CONNECT_NOW, "the proxy can reach no gateway");
        encode_fatal_error(&error.with_detail(failures.join(" "))).into()
    }))
}

/// Relays from the gateway's `first_frame` up to its BackendKeyData or its error.
async fn relay_authentication(
    client: &mut Peer,
    gateway: &mut Peer,
    first_frame: Bytes,
) -> io::Result<Result<CancelKey, Bytes>> {
    let mut next_frame = Some(first_frame);
    loop {
        while let Some(frame) = next_frame.take().or_else(|| gateway.take_frame()) {
            if frame[0] == b'E' {
                return Ok(Err(frame));
            }
            client.output.extend_from_slice(&frame);
            if frame[0] == b'K' {
                let mut reader = Reader::new(&frame[FRAME_HEADER_BYTES..]);
                let mut read_number = || reader.read_i32().map_err(io::Error::other);
                return Ok(Ok(CancelKey { process_id: read_number()?, secret: read_number()? }));
            }
        }
        // Other messages wait for the session.
        while client.input.first() == Some(&b'p')
            && let Some(frame) = client.take_frame()
        {
            gateway.output.extend_from_slice(&frame);
        }
        let should_read = client.input.len() + gateway.output.len() < MAX_RESPONSE_BYTES;
        tokio::select! {
            result = gateway.transfer(true) => result?,
            result = client.transfer(should_read) => result?,
        }
    }
}
