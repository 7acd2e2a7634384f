//! Ends the sessions of a gateway that is about to stop, without interrupting a transaction.

use celldb_protocol::session::SessionId;
use celldb_sql_types::{SqlError, sql_error};

use super::Multiplexer;

/// For this long, a session ends only in reply to its next request, so that its client knows that
/// the request did not run.
const REPLY_TICK_COUNT: u32 = 30;

impl Multiplexer {
    pub fn begin_shutdown(&mut self) {
        self.shutdown_tick_count.get_or_insert(0);
    }

    pub fn is_shutting_down(&self) -> bool {
        self.shutdown_tick_count.is_some()
    }

    pub(super) fn end_idle_sessions_in_shutdown(&mut self) {
        let Some(tick_count) = &mut self.shutdown_tick_count else { return };
        *tick_count += 1;
        if *tick_count > REPLY_TICK_COUNT {
            let sessions = self.sessions.values();
            let sessions =
                sessions.filter(|session| session.is_idle() && session.request.is_none());
            let ids: Vec<SessionId> = sessions.map(|session| session.id.session).collect();
            ids.into_iter().for_each(|id| self.evict_session(id, create_shutdown_error()));
        }
    }
}

pub(super) fn create_shutdown_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "this gateway is shutting down")
        .with_hint("Connect to a gateway in another zone.")
}
