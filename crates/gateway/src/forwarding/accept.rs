//! The side of the new cell: accepts a session, and serves its stream like a client.

use std::future::pending;
use std::rc::Rc;
use std::time::SystemTime;

use celldb_postgres_wire::backend::{create_password_error, encode_session_error};
use celldb_protocol::credentials::Login;
use celldb_protocol::session::HOLD_TIMEOUT;
use celldb_sql_types::{SqlError, SqlResult, SqlState};
use celldb_transport::{Stream, read_message, write_message};
use tokio::time::timeout;

use super::liveness::{MonitoredSender, SenderMonitor};
use super::{ForwardRequest, Offer, OfferReply};
use crate::connection::Connection;
use crate::gateway::Gateway;
use crate::stream::ClientStream;

/// Serves a stream that a gateway of another cell has opened.
pub async fn serve_forwarded_stream(
    gateway: Rc<Gateway>,
    senders: Rc<SenderMonitor>,
    mut stream: Stream,
) {
    match Box::pin(timeout(HOLD_TIMEOUT, read_message(&mut stream))).await {
        Ok(Ok(ForwardRequest::Offer(offer))) => {
            let sender = offer.sender.map(|id| senders.watch_sender(id));
            serve_offer(&gateway, offer, sender.as_deref(), stream).await;
        }
        Ok(Ok(ForwardRequest::Cancel(key))) => {
            Box::pin(timeout(HOLD_TIMEOUT, gateway.cancel_current_request(key))).await.ok();
        }
        Ok(Ok(ForwardRequest::Depart(key))) => gateway.begin_departure(key),
        Ok(Ok(ForwardRequest::Heartbeats(id))) => {
            senders.watch_sender(id).receive_heartbeats(&mut stream).await;
        }
        Ok(Err(_)) | Err(_) => {}
    }
}

/// Closes the session if it blocks others while its `sender` is silent, as an owner does to the
/// sessions of a silent gateway.
async fn serve_offer(
    gateway: &Gateway,
    offer: Box<Offer>,
    sender: Option<&MonitoredSender>,
    mut stream: Stream,
) {
    let request_length = offer.session.request_length;
    let acceptance = Box::pin(timeout(HOLD_TIMEOUT, accept_offer(gateway, offer, &mut stream)));
    let Ok(Some(connection)) = acceptance.await else { return };
    let id = connection.registration.id;
    let wait_for_blocking_silence = async {
        let Some(sender) = sender else { return pending().await };
        loop {
            sender.wait_for_silence().await;
            if gateway.update_multiplexer(|multiplexer| multiplexer.may_block_others(id)) {
                return tracing::warn!("closing a session whose forwarding gateway is silent");
            }
        }
    };
    tokio::select! {
        biased;
        () = connection.serve_imported_session(ClientStream::new(stream), request_length) => {}
        () = wait_for_blocking_silence => {}
    }
}

async fn accept_offer<'a>(
    gateway: &'a Gateway,
    offer: Box<Offer>,
    stream: &mut Stream,
) -> Option<Connection<'a>> {
    let is_in_doubt = offer.session.is_in_doubt();
    let connection = register_offer(gateway, *offer).await;
    let reply = match &connection {
        Ok(connection) => OfferReply::Accepted(connection.registration.cancel_key),
        Err(error) => create_refusal(error.clone(), is_in_doubt),
    };
    write_message(stream, &reply).await.ok()?;
    connection.ok()
}

async fn register_offer(gateway: &Gateway, offer: Offer) -> SqlResult<Connection<'_>> {
    let Offer { database, salt, mut session, .. } = offer;
    // The sender tries another gateway for a session that is not new.
    if !session.is_new() {
        gateway.update_multiplexer(|multiplexer| multiplexer.check_not_stopping())?;
    }
    let entry =
        gateway.databases.find_arrived_database(database, &session.state.database_name).await?;
    let Login { access, password_number } = session.state.login;
    let is_valid = entry.credentials.find_credential(access).is_some_and(|credential| {
        let mut passwords = credential.list_passwords(SystemTime::now());
        passwords.any(|password| {
            password.number == password_number && Some(password.verifier.salt) == salt
        })
    });
    // The database itself checks the login of a role.
    if session.is_new() && !is_valid && !access.is_role() {
        return Err(create_password_error(&session.state.user));
    }
    gateway.remove_unsupported_settings(&mut session.state);
    let registration = gateway.register_imported_session(database, session)?;
    Ok(Connection { gateway, registration })
}

fn create_refusal(error: SqlError, is_in_doubt: bool) -> OfferReply {
    let is_retryable =
        [SqlState::TOO_MANY_CONNECTIONS, SqlState::CANNOT_CONNECT_NOW].contains(&error.state);
    OfferReply::Refused { error: encode_session_error(&error, is_in_doubt).into(), is_retryable }
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::sql_error;

    use super::*;

    #[test]
    fn refusal_is_final_for_deleted_database_and_never_denies_commit_in_doubt() {
        let describe = |error, is_in_doubt| match create_refusal(error, is_in_doubt) {
            OfferReply::Refused { error, is_retryable } => {
                (is_retryable, String::from_utf8_lossy(&error).contains("C08007\0"))
            }
            OfferReply::Accepted(_) => unreachable!(),
        };
        assert_eq!(describe(sql_error!(INVALID_CATALOG_NAME, "deleted"), false), (false, false));
        assert_eq!(describe(sql_error!(INVALID_CATALOG_NAME, "deleted"), true), (false, true));
        assert_eq!(describe(sql_error!(TOO_MANY_CONNECTIONS, "full"), false), (true, false));
    }
}
