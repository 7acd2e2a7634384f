//! The start of a connection: TLS, the startup packet and authentication.

use std::time::SystemTime;

use celldb_postgres_wire::backend::{self, Authentication, create_password_error};
use celldb_postgres_wire::startup::{
    ProxyPurpose, ProxyRequest, Startup, StartupPacket, TLS_HANDSHAKE_BYTE,
};
use celldb_postgres_wire::{Reader, split_frame};
use celldb_protocol::DatabaseId;
use celldb_protocol::credentials::{Access, Credential, Login, Password, RolePassword};
use celldb_protocol::proxy::PROXY_PROTOCOL_VERSION;
use celldb_protocol::session::CancelKey;
use celldb_sql_types::{decode_utf8, sql_error};
use tokio::io::AsyncWriteExt;

use crate::clients::has_operator_name;
use crate::gateway::Gateway;
use crate::proxied::{Ticket, receive_ticket};
use crate::role_login::{create_mock_verifier, log_failed_login};
use crate::scram::{self, ScramExchange};
use crate::stream::{ClientStream, ConnectionEnd, SMALL_INPUT_BYTES};

/// What a connection is for.
pub enum Opening {
    Login(AuthenticatedClient),
    Resumption(Box<Ticket>),
    Heartbeats,
    Discovery,
    DiscoveryAndHeartbeats,
}

pub struct AuthenticatedClient {
    pub startup: Startup,
    pub database: DatabaseId,
    pub login: Login,
    pub is_proxied: bool,

    /// The last authentication messages, which are not sent yet.
    pub output: Vec<u8>,
}

async fn authenticate_client(
    gateway: &Gateway,
    stream: &mut ClientStream,
    mut startup: Startup,
    channel_binding: Option<Vec<u8>>,
    is_proxied: bool,
) -> Result<AuthenticatedClient, ConnectionEnd> {
    let (database, entry) = tokio::select! {
        biased;
        result = gateway.databases.find_database(&startup.database) => result?,
        // During a cold start, clients that have given up would use up the gateway's sockets.
        Err(end) = stream.read_input() => return Err(end),
    };
    // Under a reconnect storm, a refusal must cost less than an exchange.
    gateway.check_admission(database, has_operator_name(&startup.settings))?;

    let mut output = Vec::new();
    if startup.minor_version > 0 || !startup.extensions.is_empty() {
        backend::write_protocol_negotiation(&mut output, &startup.extensions);
    }
    let mechanisms = scram::list_mechanisms(channel_binding.is_some()).join("\0") + "\0\0";
    backend::write_authentication(&mut output, Authentication::Sasl, mechanisms.as_bytes());
    let response = exchange_message(stream, &mut output).await?;
    let mut reader = Reader::new(&response);
    let binding = scram::select_binding(reader.read_string()?, channel_binding.as_deref())?;
    let client_first = decode_utf8(reader.read_value()?.unwrap_or_default())?;
    let access =
        Access::ALL.into_iter().find(|access| access.format_user_name(&entry.user) == startup.user);
    gateway.add_trusted_settings(&mut startup, &entry, stream.peer_address);
    let role_credential;
    let user = match access {
        Some(access) => entry.credentials.find_credential(access).map(|found| (access, found)),
        None => {
            let password = Box::pin(gateway.find_role_password(database, &startup, stream)).await?;
            role_credential = password.map(|RolePassword { role_id, number, verifier }| {
                (Access::Role(role_id), Credential::new(Password { number, verifier }))
            });
            role_credential.as_ref().map(|(access, credential)| (*access, credential))
        }
    };
    // An unknown user gets the same exchange as a wrong password.
    let mock_credential;
    let (access, credential) = match user {
        Some(user) => user,
        None => {
            let verifier = create_mock_verifier(&entry, &startup.user);
            mock_credential = Credential::new(Password { number: 0, verifier });
            (Access::RoleLookup, &mock_credential)
        }
    };
    let exchange = ScramExchange::new(
        &credential.current.verifier,
        client_first,
        binding,
        &scram::generate_nonce(),
    )?;

    let server_first = exchange.get_server_first().as_bytes();
    backend::write_authentication(&mut output, Authentication::SaslContinue, server_first);
    let client_final = exchange_message(stream, &mut output).await?;
    for password in credential.list_passwords(SystemTime::now()) {
        let server_final =
            exchange.verify_proof(&password.verifier, decode_utf8(&client_final)?)?;
        if let Some(server_final) = server_final.filter(|_| user.is_some()) {
            backend::write_authentication(
                &mut output,
                Authentication::SaslFinal,
                server_final.as_bytes(),
            );
            backend::write_authentication(&mut output, Authentication::Ok, &[]);
            let login = Login { access, password_number: password.number };
            return Ok(AuthenticatedClient { startup, database, login, is_proxied, output });
        }
    }
    let error = create_password_error(&startup.user);
    log_failed_login(&startup, stream.peer_address, &error);
    Err(error.into())
}

/// Negotiates TLS, and authenticates the client or the ticket of a proxy.
pub async fn open_connection(
    gateway: &Gateway,
    stream: &mut ClientStream,
    is_tls_required: bool,
) -> Result<Opening, ConnectionEnd> {
    let (mut has_tls, mut channel_binding, mut is_proxied) = (false, None, false);
    if stream.get_input().is_empty() {
        stream.read_input().await?;
    }
    if let (Some(tls), Some(&TLS_HANDSHAKE_BYTE)) = (&gateway.tls, stream.get_input().first()) {
        channel_binding = stream.start_tls(tls, &gateway.login_thread).await?;
        has_tls = true;
    }
    loop {
        match receive_packet(stream).await? {
            StartupPacket::TlsRequest => match gateway.tls.as_ref().filter(|_| !has_tls) {
                // Bytes that arrived in plaintext must not count as part of the TLS stream.
                Some(_) if !stream.get_input().is_empty() => {
                    return Err(sql_error!(
                        PROTOCOL_VIOLATION,
                        "received unencrypted data after SSL request"
                    )
                    .into());
                }
                Some(tls) => {
                    stream.write_output(b"S").await?;
                    channel_binding = stream.start_tls(tls, &gateway.login_thread).await?;
                    has_tls = true;
                }
                None => stream.write_output(b"N").await?,
            },
            StartupPacket::GssEncryptionRequest => stream.write_output(b"N").await?,
            StartupPacket::CancelRequest { process_id, secret } => {
                gateway.cancel_current_request(CancelKey { process_id, secret }).await;
                // libpq reports a failure if TLS ends without `close_notify`.
                stream.get_socket().shutdown().await?;
                return Err(ConnectionEnd::Closed);
            }
            StartupPacket::Startup(_) | StartupPacket::ProxyRequest(_)
                if is_tls_required && !has_tls =>
            {
                let error =
                    sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "the gateway requires TLS");
                return Err(error
                    .with_hint("Connect with sslmode=require or sslmode=verify-full.")
                    .into());
            }
            StartupPacket::Startup(startup) => {
                // The client of a proxy has not seen the certificate.
                let binding = channel_binding.filter(|_| !is_proxied);
                let client = authenticate_client(gateway, stream, startup, binding, is_proxied);
                return client.await.map(Opening::Login);
            }
            StartupPacket::ProxyRequest(ProxyRequest {
                version: PROXY_PROTOCOL_VERSION,
                purpose,
            }) => match purpose {
                ProxyPurpose::Login => is_proxied = true,
                ProxyPurpose::Heartbeats => return Ok(Opening::Heartbeats),
                ProxyPurpose::Discovery => return Ok(Opening::Discovery),
                ProxyPurpose::DiscoveryAndHeartbeats => return Ok(Opening::DiscoveryAndHeartbeats),
                ProxyPurpose::Resumption => {
                    return Ok(Opening::Resumption(receive_ticket(gateway, stream).await?.into()));
                }
            },
            StartupPacket::ProxyRequest(ProxyRequest { version, .. }) => {
                return Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "the proxy has protocol version {version}, but the gateway has version {PROXY_PROTOCOL_VERSION}"
                )
                .into());
            }
        }
    }
}

async fn receive_packet(stream: &mut ClientStream) -> Result<StartupPacket, ConnectionEnd> {
    loop {
        if stream.get_input().first() == Some(&TLS_HANDSHAKE_BYTE) {
            // An unexpected TLS handshake. The client could not read a plaintext error.
            return Err(ConnectionEnd::Closed);
        }
        if let Some((packet, length)) = StartupPacket::decode(stream.get_input())? {
            stream.take_input(length);
            return Ok(packet);
        }
        stream.read_input().await?;
    }
}

/// Sends and clears `output`, and returns the body of the client's SASL response.
async fn exchange_message(
    stream: &mut ClientStream,
    output: &mut Vec<u8>,
) -> Result<Vec<u8>, ConnectionEnd> {
    stream.write_output(&std::mem::take(output)).await?;
    loop {
        match split_frame(stream.get_input())? {
            Some(frame) if frame.tag == b'p' => {
                let body = frame.body.to_vec();
                stream.take_input(frame.get_encoded_length());
                return Ok(body);
            }
            None if stream.get_input().len() < SMALL_INPUT_BYTES => stream.read_input().await?,
            _ => return Err(sql_error!(PROTOCOL_VIOLATION, "expected a SASL response").into()),
        }
    }
}
