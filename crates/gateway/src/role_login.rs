//! What a gateway needs for the login of a role, whose password is stored in its database.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use celldb_postgres_wire::frontend::SYNC_MESSAGE;
use celldb_postgres_wire::startup::Startup;
use celldb_postgres_wire::{Reader, split_frame};
use celldb_protocol::DatabaseId;
use celldb_protocol::credentials::{
    Access, Login, ROLE_LOGIN_VERSION, ROLE_PASSWORD_PARAMETER, RolePassword,
};
use celldb_protocol::map::{DatabaseEntry, ScramVerifier};
use celldb_protocol::session::{CLIENT_ADDRESS_SETTING, PASSWORD_SCOPE_SETTING, SessionState};
use celldb_sql_types::SqlError;
use ring::hmac;
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::time::Instant;

use crate::connection::Connection;
use crate::gateway::Gateway;
use crate::stream::{ClientStream, ConnectionEnd, SMALL_INPUT_BYTES};

/// Bounds the log that clients without a password can cause.
const MAX_LOGGED_FAILURES_PER_SECOND: u32 = 100;

thread_local! {
    /// The start of the current second, and the number of failed logins in it.
    static RECENT_FAILURES: Cell<Option<(Instant, u32)>> = const { Cell::new(None) };
}

pub fn log_failed_login(startup: &Startup, address: Option<SocketAddr>, error: &SqlError) {
    let (now, previous) = (Instant::now(), RECENT_FAILURES.get());
    let current = previous.filter(|(start, _)| now - *start < Duration::from_secs(1));
    let (start, count) = current.unwrap_or((now, 0));
    RECENT_FAILURES.set(Some((start, count + 1)));
    if count < MAX_LOGGED_FAILURES_PER_SECOND {
        let earlier_count = previous.filter(|_| count == 0).map_or(0, |(_, count)| count);
        tracing::info!(
            target: "celldb::audit",
            database = startup.database,
            user = startup.user,
            client = address.map(tracing::field::display),
            sqlstate = %error.state,
            omitted_count = earlier_count.saturating_sub(MAX_LOGGED_FAILURES_PER_SECOND),
            "login failed"
        );
    }
}

impl Gateway {
    fn accepts_role_logins(&self) -> bool {
        self.databases.get_map().is_some_and(|map| map.format_version >= ROLE_LOGIN_VERSION)
    }

    /// The gateway of another cell has added the trusted settings by that cell's format version.
    pub fn remove_unsupported_settings(&self, state: &mut SessionState) {
        if !self.accepts_role_logins() {
            state.startup_settings.retain(|(name, _)| name != PASSWORD_SCOPE_SETTING);
        }
    }

    /// Adds the startup settings that only a gateway may set, in place of any from the client.
    pub fn add_trusted_settings(
        &self,
        startup: &mut Startup,
        entry: &DatabaseEntry,
        address: Option<SocketAddr>,
    ) {
        let scope = self.accepts_role_logins().then(|| entry.credentials.get_password_scope());
        for (name, value) in [
            (CLIENT_ADDRESS_SETTING, address.map(|address| address.to_string())),
            (PASSWORD_SCOPE_SETTING, scope.map(|scope| scope.to_string())),
        ] {
            startup.settings.retain(|(other, _)| !other.eq_ignore_ascii_case(name));
            startup.settings.extend(value.map(|value| (name.to_owned(), value)));
        }
    }

    /// Asks the database for the password of `startup.user`. The question is a session of its own,
    /// so it is held through a takeover and follows a move like any other. `client` gets its error.
    pub async fn find_role_password(
        &self,
        database: DatabaseId,
        startup: &Startup,
        client: &mut ClientStream,
    ) -> Result<Option<RolePassword>, ConnectionEnd> {
        // A staged database serves only its creator, and one that is open can receive no pages.
        let map = self.databases.get_map();
        let is_staged = map.is_some_and(|map| map.staged_databases.contains(&database));
        if is_staged || !self.accepts_role_logins() {
            return Ok(None);
        }
        let settings = startup.settings.iter().filter(|(name, _)| name == PASSWORD_SCOPE_SETTING);
        let state = SessionState {
            user: startup.user.clone(),
            login: Login { access: Access::RoleLookup, password_number: 0 },
            database_name: startup.database.clone(),
            startup_settings: settings.cloned().collect(),
            ..SessionState::default()
        };
        let registration = self.register_state(database, state)?;
        let connection = Connection { gateway: self, registration };
        self.submit_request(connection.registration.id, Bytes::from_static(SYNC_MESSAGE));
        let (socket, reader) = tokio::io::duplex(SMALL_INPUT_BYTES);
        let mut stream = ClientStream::new(socket);
        let fatal_error = tokio::select! {
            biased;
            reply = read_reply(reader) => match reply? {
                Ok(password) => return Ok(password),
                Err(fatal_error) => fatal_error,
            },
            outcome = connection.serve_session(&mut stream, true) => outcome?,
        };
        client.write_output(&fatal_error).await?;
        Err(ConnectionEnd::Closed)
    }
}

/// Returns the password in the reply to a look-up, or else its ErrorResponse.
async fn read_reply(
    mut reader: DuplexStream,
) -> Result<Result<Option<RolePassword>, Bytes>, ConnectionEnd> {
    let (mut input, mut password) = (Vec::new(), None);
    loop {
        while let Some(frame) = split_frame(&input)? {
            let (mut body, length) = (Reader::new(frame.body), frame.get_encoded_length());
            match frame.tag {
                b'Z' => return Ok(Ok(password)),
                b'E' => return Ok(Err(Bytes::copy_from_slice(&input[..length]))),
                b'S' if body.read_string()? == ROLE_PASSWORD_PARAMETER => {
                    password = RolePassword::parse_text(body.read_string()?);
                }
                _ => {}
            }
            input.drain(..length);
        }
        if reader.read_buf(&mut input).await? == 0 {
            return Err(ConnectionEnd::Closed);
        }
    }
}

/// Returns a verifier with a constant salt for `user`, so that the exchange does not tell whether
/// such a role exists.
pub fn create_mock_verifier(entry: &DatabaseEntry, user: &str) -> ScramVerifier {
    let owner = &entry.credentials.read_write.current.verifier;
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &owner.server_key), user.as_bytes());
    let mut salt = owner.salt;
    salt.iter_mut().zip(tag.as_ref()).for_each(|(byte, value)| *byte = *value);
    ScramVerifier { salt, ..owner.clone() }
}
