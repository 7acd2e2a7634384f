//! The side of the new cell: accepts a session, and serves its stream like a client.

use std::io;
use std::rc::Rc;
use std::time::SystemTime;

use celldb_postgres_wire::backend::{create_password_error, encode_session_error};
use celldb_protocol::credentials::Login;
use celldb_protocol::session::HOLD_TIMEOUT;
use celldb_sql_types::{SqlError, SqlResult, SqlState};
use celldb_transport::{Stream, read_message, write_message};
use tokio::time::timeout;

use super::{ForwardRequest, Offer, OfferReply};
use crate::connection::Connection;
use crate::gateway::Gateway;
use crate::stream::ClientStream;

/// Serves a stream that a gateway of another cell has opened.
pub async fn serve_forwarded_stream(gateway: Rc<Gateway>, mut stream: Stream) {
    let acceptance = Box::pin(timeout(HOLD_TIMEOUT, accept_offer(&gateway, &mut stream))).await;
    if let Ok(Ok(Some((connection, request_length)))) = acceptance {
        connection.serve_imported_session(ClientStream::new(stream), request_length).await;
    }
}

/// Returns an accepted session, and the length of its request in flight.
async fn accept_offer<'a>(
    gateway: &'a Rc<Gateway>,
    stream: &mut Stream,
) -> io::Result<Option<(Connection<'a>, usize)>> {
    let offer = match read_message(stream).await? {
        ForwardRequest::Offer(offer) => *offer,
        ForwardRequest::Cancel(key) => {
            gateway.cancel_current_request(key).await;
            return Ok(None);
        }
        ForwardRequest::Depart(key) => {
            gateway.begin_departure(key);
            return Ok(None);
        }
    };
    let (request_length, is_in_doubt) = (offer.session.request_length, offer.session.is_in_doubt());
    let connection = register_offer(gateway, offer).await;
    let reply = match &connection {
        Ok(connection) => OfferReply::Accepted(connection.registration.cancel_key),
        Err(error) => create_refusal(error.clone(), is_in_doubt),
    };
    write_message(stream, &reply).await?;
    Ok(connection.ok().map(|connection| (connection, request_length)))
}

async fn register_offer(gateway: &Gateway, offer: Offer) -> SqlResult<Connection<'_>> {
    let Offer { database, salt, mut session } = offer;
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
