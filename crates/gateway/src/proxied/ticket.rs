//! The proof that a session has logged in, with which its proxy resumes it through any gateway.

use bytes::Bytes;
use celldb_config::Secret;
use celldb_protocol::credentials::Login;
use celldb_protocol::encoding::{decode, encode};
use celldb_protocol::session::{SessionKey, SessionState};
use celldb_protocol::{CellIncarnation, DatabaseId};
use celldb_sql_types::{SqlResult, sql_error};
use ring::hmac;
use serde::{Deserialize, Serialize};

const SIGNATURE_BYTES: usize = 32;

/// The part of a session that its proxy cannot choose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// A rebuilt cell has the same secret, and may give the database's identifier to another one.
    incarnation: CellIncarnation,
    pub database: DatabaseId,
    pub database_name: String,
    pub user: String,
    pub login: Login,
    process_id: i32,
    key: Option<SessionKey>,
    startup_settings: Vec<(String, String)>,
}

impl Ticket {
    /// Returns the state of the session before its first request.
    pub fn create_state(&self) -> SessionState {
        SessionState {
            user: self.user.clone(),
            login: self.login,
            database_name: self.database_name.clone(),
            process_id: self.process_id,
            startup_settings: self.startup_settings.clone(),
            original_key: self.key,
            ..SessionState::default()
        }
    }
}

pub struct TicketAuthority {
    key: hmac::Key,
    get_incarnation: Box<dyn Fn() -> Option<CellIncarnation>>,
}

impl TicketAuthority {
    pub fn new(
        cell_secret: &Secret,
        get_incarnation: impl Fn() -> Option<CellIncarnation> + 'static,
    ) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, cell_secret.derive("proxy ticket").as_bytes());
        Self { key, get_incarnation: Box::new(get_incarnation) }
    }

    pub fn issue_ticket(&self, database: DatabaseId, state: &SessionState) -> SqlResult<Bytes> {
        let body = encode(&Ticket {
            incarnation: self.require_incarnation()?,
            database,
            database_name: state.database_name.clone(),
            user: state.user.clone(),
            login: state.login,
            process_id: state.process_id,
            key: state.original_key,
            startup_settings: state.startup_settings.clone(),
        });
        Ok([hmac::sign(&self.key, &body).as_ref(), &body].concat().into())
    }

    pub fn verify_ticket(&self, bytes: &[u8]) -> SqlResult<Ticket> {
        let incarnation = self.require_incarnation()?;
        (bytes.split_at_checked(SIGNATURE_BYTES))
            .filter(|(signature, body)| hmac::verify(&self.key, body, signature).is_ok())
            .and_then(|(_, body)| decode::<Ticket>(body).ok())
            .filter(|ticket| ticket.incarnation == incarnation)
            .ok_or_else(|| {
                sql_error!(CONNECTION_FAILURE, "the session's ticket is not valid in this cell")
                    .with_detail("The cell was rebuilt, or has a new secret.")
            })
    }

    pub fn require_incarnation(&self) -> SqlResult<CellIncarnation> {
        (self.get_incarnation)().ok_or_else(|| {
            sql_error!(CANNOT_CONNECT_NOW, "the gateway has reached no log node yet")
        })
    }
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;

    fn create_authority(secret: &str, incarnation: u64) -> TicketAuthority {
        TicketAuthority::new(&Secret::new(secret), move || Some(CellIncarnation(incarnation)))
    }

    #[test]
    fn accepts_only_an_unchanged_ticket_of_the_same_cell() {
        let state =
            SessionState { user: "shop".into(), original_key: Some(7), ..Default::default() };
        let authority = create_authority("secret", 1);
        let bytes = authority.issue_ticket(DatabaseId(3), &state).unwrap();
        let ticket = create_authority("secret", 1).verify_ticket(&bytes).unwrap();
        assert_eq!((ticket.database, ticket.create_state()), (DatabaseId(3), state));

        let check_refusal = |authority: &TicketAuthority, bytes: &[u8]| {
            let state = authority.verify_ticket(bytes).unwrap_err().state;
            assert_eq!(state, SqlState::CONNECTION_FAILURE);
        };
        check_refusal(&create_authority("other", 1), &bytes);
        check_refusal(&create_authority("secret", 2), &bytes);
        for index in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[index] ^= 1;
            check_refusal(&authority, &changed);
            check_refusal(&authority, &bytes[..index]);
        }
    }
}
