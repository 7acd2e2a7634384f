//! Continues a session whose proxy has left another gateway.

use bytes::Bytes;
use celldb_postgres_wire::backend::create_password_error;
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, DATA_TAG, FRAME_HEADER_BYTES, MAX_SNAPSHOT_BYTES, TICKET_TAG, ToProxy,
    read_frame_header,
};
use celldb_protocol::session::HOLD_TIMEOUT;
use celldb_sql_types::sql_error;

use super::{Ticket, create_frame_error};
use crate::connection::Connection;
use crate::gateway::Gateway;
use crate::multiplexer::ExportedSession;
use crate::stream::{ClientStream, ConnectionEnd, SMALL_INPUT_BYTES};

/// Returns the ticket that `stream` starts with, if its database and its user still exist.
pub async fn receive_ticket(
    gateway: &Gateway,
    stream: &mut ClientStream,
) -> Result<Ticket, ConnectionEnd> {
    // The settings of a startup packet can grow in their encoding.
    let bytes = receive_frame(stream, TICKET_TAG, 2 * SMALL_INPUT_BYTES).await?;
    let ticket = gateway.proxies.tickets.verify_ticket(&bytes)?;
    let entry =
        gateway.databases.find_arrived_database(ticket.database, &ticket.database_name).await?;
    let access = ticket.login.access;
    if !access.is_role()
        && (access.format_user_name(&entry.user) != ticket.user
            || entry.credentials.find_credential(access).is_none())
    {
        return Err(create_password_error(&ticket.user).into());
    }
    Ok(ticket)
}

/// Returns the encoded error with which the multiplexer ended the session.
pub async fn resume_session(
    gateway: &Gateway,
    stream: &mut ClientStream,
    ticket: Box<Ticket>,
) -> Result<Bytes, ConnectionEnd> {
    let database = ticket.database;
    let snapshot = tokio::time::timeout(HOLD_TIMEOUT, receive_snapshot(gateway, stream, ticket));
    let session = Box::pin(snapshot).await.map_err(|_| {
        sql_error!(CONNECTION_FAILURE, "the resumption took longer than {HOLD_TIMEOUT:?}")
    })??;
    let request_length = session.request_length;
    // This checks the limits, and whether the password is revoked or the database is blocked.
    let registration = gateway.register_imported_session(database, *session)?;
    let connection = Connection { gateway, registration };
    metrics::counter!("celldb_gateway_resumed_sessions_total").increment(1);
    stream.write_output(&ToProxy::Resumed.encode_frame()).await?;
    connection.continue_session(stream, request_length).await
}

/// Reads up to the bytes of the request in flight.
async fn receive_snapshot(
    gateway: &Gateway,
    stream: &mut ClientStream,
    ticket: Box<Ticket>,
) -> Result<Box<ExportedSession>, ConnectionEnd> {
    // A session without requests counts against the database's limits while the input arrives.
    let registration = gateway.register_state(ticket.database, ticket.create_state())?;
    let reservation = Connection { gateway, registration };
    stream.set_account(&reservation.registration.accounts.buffers);

    let snapshot = receive_frame(stream, CONTROL_TAG, MAX_SNAPSHOT_BYTES).await?;
    let statement_data = receive_frame(stream, DATA_TAG, usize::MAX).await?;
    let request_length = receive_header(stream, DATA_TAG, usize::MAX).await?;
    let snapshot = decode(&snapshot).map_err(|_| create_frame_error())?;
    let identity = ticket.create_state();
    Ok(ExportedSession::from_snapshot(identity, snapshot, &statement_data, request_length)?.into())
}

/// Returns the body of the next frame.
async fn receive_frame(
    stream: &mut ClientStream,
    expected_tag: u8,
    max_length: usize,
) -> Result<Bytes, ConnectionEnd> {
    let length = receive_header(stream, expected_tag, max_length).await?;
    stream.receive_bytes(length).await
}

/// Removes the header of the next frame, and returns the length of its body.
async fn receive_header(
    stream: &mut ClientStream,
    expected_tag: u8,
    max_length: usize,
) -> Result<usize, ConnectionEnd> {
    let header = read_frame_header(&stream.receive_bytes(FRAME_HEADER_BYTES).await?);
    let header = header.filter(|&(tag, length)| tag == expected_tag && length <= max_length);
    Ok(header.ok_or_else(create_frame_error)?.1 - FRAME_HEADER_BYTES)
}
