//! Ends the sessions of a gateway that is about to stop, without interrupting a transaction.

use celldb_protocol::proxy::ToProxy;
use celldb_protocol::session::SessionId;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Multiplexer;
use super::session::Hold;

/// For this long, a session ends only in reply to its next request, so that its client knows that
/// the request did not run.
const REPLY_TICK_COUNT: u32 = 30;
/// A proxy has this long to transfer a session with locks, channels, temporary objects or cursors.
const TRANSFER_TICK_COUNT: u32 = 90;
/// After each notice, the proxy makes one attempt.
const NOTICE_TICK_COUNT: u32 = 10;

impl Multiplexer {
    pub fn begin_shutdown(&mut self) {
        self.shutdown_tick_count.get_or_insert(0);
        self.end_idle_sessions_in_shutdown();
    }

    pub fn is_shutting_down(&self) -> bool {
        self.shutdown_tick_count.is_some()
    }

    pub fn check_not_stopping(&self) -> SqlResult<()> {
        if self.is_shutting_down() { Err(create_shutdown_error()) } else { Ok(()) }
    }

    pub(super) fn end_idle_sessions_in_shutdown(&mut self) {
        if self.is_shutting_down() {
            let mut ids = Vec::from_iter(self.sessions.keys().copied());
            ids.sort_unstable();
            ids.into_iter().for_each(|id| _ = self.advance_departure(id));
        }
    }

    /// Makes the session leave between two transactions. Call it once per tick, while it returns true.
    pub fn advance_departure(&mut self, id: SessionId) -> bool {
        let Some(session) = self.sessions.get_mut(&id) else { return false };
        let age = *session.departure_age.insert(session.departure_age.map_or(0, |age| age + 1));
        let needs_transfer = session.is_proxied() && session.has_retained_state();
        let max_age = if needs_transfer { TRANSFER_TICK_COUNT } else { REPLY_TICK_COUNT };
        if age > max_age && session.is_idle() && session.request.is_none() {
            self.evict_session(id, create_shutdown_error());
        } else if session.is_proxied()
            && session.hold != Some(Hold::Moved)
            && age % NOTICE_TICK_COUNT == 0
        {
            self.notify_proxy(id, &ToProxy::Heartbeat { zone: String::new(), is_healthy: false });
        }
        true
    }
}

pub(super) fn create_shutdown_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "this gateway is shutting down")
        .with_hint("Connect to a gateway in another zone.")
}
