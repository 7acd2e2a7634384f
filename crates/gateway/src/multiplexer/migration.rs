//! The part of the multiplexer that takes a session's locks and channels to the next owner.
//!
//! That owner runs no statement until it has them, so an idle session attaches at once, with a request
//! of the gateway's own.

use celldb_protocol::session::{
    AttachmentId, MIGRATION_TIMEOUT, SessionId, SessionMigration, count_ticks,
};

use super::Multiplexer;
use super::eviction::create_lost_locks_error;

impl Multiplexer {
    /// Returns whether an owner may be waiting for the session.
    pub fn is_migrating(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_migrating())
    }

    pub(super) fn begin_migration(&mut self, id: AttachmentId, migration: SessionMigration) {
        let Some(session) = self.find_attached(id) else { return };
        session.begin_migration(migration);
        self.busy_sessions.insert(id.session);
        self.hold_until_tick(id);
    }

    /// The next owner's timeout starts later, so an idle client learns of the loss of a lock before
    /// another can have it.
    pub(super) fn end_expired_migrations(&mut self) {
        let mut expired_ids = Vec::new();
        for id in &self.busy_sessions {
            let request = self.sessions.get_mut(id).and_then(|session| session.request.as_mut());
            if let Some(tick_count) = request.and_then(|request| request.reattachment_age.as_mut())
            {
                *tick_count += 1;
                expired_ids.extend((*tick_count >= count_ticks(MIGRATION_TIMEOUT)).then_some(*id));
            }
        }
        expired_ids.into_iter().for_each(|id| self.abort_session(id, create_lost_locks_error()));
    }
}
