//! The part of the multiplexer that keeps a request from crashing a second owner.

use celldb_protocol::session::SessionId;
use celldb_protocol::{BootId, DatabaseId};

use super::Multiplexer;

impl Multiplexer {
    /// Handles the report that a request of `database` has made the process `boot` fail. The report
    /// names no request, so all that the process has of that database are resolved, but do not run again.
    pub fn quarantine_requests(&mut self, database: DatabaseId, boot: BootId) {
        let range = (database, SessionId(0))..=(database, SessionId(u64::MAX));
        for (_, id) in self.database_sessions.range(range) {
            if let Some(session) = self.sessions.get_mut(id)
                && session.binding.is_some_and(|binding| binding.epoch.boot == boot)
                && let Some(retry) =
                    session.request.as_mut().and_then(|request| request.retry.as_mut())
            {
                retry.is_quarantined = true;
            }
        }
    }
}
