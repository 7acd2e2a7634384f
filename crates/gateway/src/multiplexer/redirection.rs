//! Ends sessions between their transactions, so that they continue at another gateway.
//!
//! A stopping gateway does that to every session. One in a gray zone does it only to those of a
//! proxy, whose clients notice nothing. See `journal/gray-zones.md`.

use celldb_protocol::ZoneId;
use celldb_protocol::session::SessionId;

use super::Multiplexer;
use super::shutdown::create_shutdown_error;

/// A report counts for this long, since the heartbeats that repeat it are delayed too.
const REPORT_TICK_COUNT: u32 = 50;

/// One period in which the gateway's zone is gray.
pub(super) struct Redirection {
    remaining_tick_count: u32,
    /// Later sessions stay.
    last_session: SessionId,
}

impl Multiplexer {
    /// Handles the `gray_zone` of a compute node's heartbeat.
    pub fn handle_gray_zone(&mut self, zone: Option<ZoneId>) {
        if zone == Some(self.options.zone) {
            let redirection = self.redirection.get_or_insert(Redirection {
                remaining_tick_count: 0,
                last_session: SessionId(self.last_session_id),
            });
            redirection.remaining_tick_count = REPORT_TICK_COUNT;
        }
    }

    pub fn is_in_gray_zone(&self) -> bool {
        self.redirection.is_some()
    }

    /// Ends a session that has just begun a request, if it should use another gateway and would lose
    /// nothing. Returns whether it did.
    pub(super) fn redirect_session(&mut self, id: SessionId) -> bool {
        let is_redirected = self.redirection.as_ref().is_some_and(|state| id <= state.last_session)
            && self.sessions[&id].is_proxied();
        let is_departing = self.is_shutting_down() || self.sessions[&id].departure_age.is_some();
        if !(is_departing || is_redirected) || !self.sessions[&id].can_reconnect() {
            return false;
        }
        self.evict_session(id, create_shutdown_error());
        true
    }

    pub(super) fn expire_redirection(&mut self) {
        self.redirection.take_if(|redirection| {
            redirection.remaining_tick_count -= 1;
            redirection.remaining_tick_count == 0
        });
    }
}
