//! Sends the clients of a gray zone's gateway to the other hosts of their URLs.
//!
//! A session ends at the start of its next transaction, and one login of its database is refused in
//! return. A client that knows no other host therefore gets back in at its second attempt, and stays.
//! See `journal/gray-zones.md`.

use std::collections::BTreeMap;

use celldb_protocol::session::SessionId;
use celldb_protocol::{DatabaseId, ZoneId};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Multiplexer;
use super::shutdown::create_shutdown_error;

/// A report counts for this long, since the heartbeats that repeat it are delayed too.
const REPORT_TICK_COUNT: u32 = 50;

/// One period in which the gateway's zone is gray.
pub(super) struct Redirection {
    remaining_tick_count: u32,
    /// Later sessions stay.
    last_session: SessionId,
    pending_refusal_counts: BTreeMap<DatabaseId, u32>,
}

impl Multiplexer {
    /// Handles the `gray_zone` of a compute node's heartbeat.
    pub fn handle_gray_zone(&mut self, zone: Option<ZoneId>) {
        if zone == Some(self.options.zone) {
            let redirection = self.redirection.get_or_insert(Redirection {
                remaining_tick_count: 0,
                last_session: SessionId(self.last_session_id),
                pending_refusal_counts: BTreeMap::new(),
            });
            redirection.remaining_tick_count = REPORT_TICK_COUNT;
        }
    }

    pub fn is_in_gray_zone(&self) -> bool {
        self.redirection.is_some()
    }

    /// Fails with 57P03, on which drivers try their next host, once per redirected session.
    pub fn redirect_login(&mut self, database: DatabaseId) -> SqlResult<()> {
        let counts = self.redirection.as_mut().map(|state| &mut state.pending_refusal_counts);
        match counts.and_then(|counts| counts.get_mut(&database)) {
            Some(count @ 1..) => {
                *count -= 1;
                Err(create_redirection_error())
            }
            _ => Ok(()),
        }
    }

    /// Ends a session that has just begun a request, if it should use another gateway and would lose
    /// nothing. Returns whether it did.
    pub(super) fn redirect_session(&mut self, id: SessionId) -> bool {
        let is_shutting_down = self.is_shutting_down();
        let redirection = self.redirection.as_mut().filter(|state| id <= state.last_session);
        if !(is_shutting_down || redirection.is_some()) || !self.sessions[&id].can_reconnect() {
            return false;
        }
        let error = redirection.map_or_else(create_shutdown_error, |redirection| {
            *redirection.pending_refusal_counts.entry(self.sessions[&id].database).or_default() +=
                u32::from(!self.sessions[&id].is_proxied());
            create_redirection_error()
        });
        self.evict_session(id, error);
        true
    }

    pub(super) fn expire_redirection(&mut self) {
        self.redirection.take_if(|redirection| {
            redirection.remaining_tick_count -= 1;
            redirection.remaining_tick_count == 0
        });
    }
}

fn create_redirection_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "the network of this gateway's zone is lossy or slow")
        .with_hint("Connect to a gateway in another zone, or to this one again.")
}
