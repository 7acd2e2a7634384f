//! The part of the multiplexer that lets sessions follow their database to another cell.

use bytes::Bytes;
use celldb_protocol::session::{AttachmentId, SessionId, ToCompute};
use celldb_protocol::{DatabaseId, GroupId};

use super::session::{ExportedSession, Hold};
use super::{Action, Delivery, Multiplexer};

impl Multiplexer {
    /// Stops the session, whose database has left the cell. [`Delivery::Moved`] is its last delivery.
    pub fn suspend_session(&mut self, id: SessionId) {
        self.send_to_owner(id, ToCompute::Close);
        if let Some(session) = self.sessions.get_mut(&id)
            && session.hold.replace(Hold::Moved) != Some(Hold::Moved)
        {
            // Replies that are still in flight now name an earlier attachment.
            session.id.number += 1;
            session.binding = None;
            self.end_sessions_with_lost_locks();
            let is_open = self.sessions.contains_key(&id);
            self.actions.extend(is_open.then_some(Action::Deliver(id, Delivery::Moved)));
        }
    }

    /// Removes a suspended session. Returns it, and the bytes of any request in flight.
    pub fn export_session(&mut self, id: SessionId) -> Option<(ExportedSession, Bytes)> {
        Some(self.remove_session(id)?.into_exported(self.options.boot))
    }

    /// Returns whether the session may have a transaction, a lock or a replication slot. One that has
    /// been exported may have anything.
    pub fn may_block_others(&self, id: SessionId) -> bool {
        self.is_streaming(id)
            || self.sessions.get(&id).is_none_or(|session| {
                !session.is_idle() || session.has_session_locks() || session.request.is_some()
            })
    }

    /// Opens a session that sends nothing until [`confirm_import`](Self::confirm_import).
    pub fn import_session(
        &mut self,
        group: GroupId,
        database: DatabaseId,
        mut exported: ExportedSession,
    ) -> SessionId {
        let id = self.open_session(group, database, std::mem::take(&mut exported.state));
        if exported.has_request() {
            self.busy_sessions.insert(id);
        }
        self.sessions.entry(id).and_modify(|session| session.continue_exported(exported));
        id
    }

    /// Supplies the bytes of the imported session's request, if it has one.
    pub fn confirm_import(&mut self, id: SessionId, data: Bytes) {
        if let Some(session) = self.sessions.get_mut(&id) {
            if let Some(request) = &mut session.request {
                request.data = data;
            }
            session.hold.take_if(|hold| *hold == Hold::UnconfirmedImport);
            session.reattach_if_migrating();
            self.busy_sessions.extend(session.request.is_some().then_some(id));
        }
        self.dispatch_request(id);
    }

    /// The route stays open for the group's other databases, and the retry, which the owner refuses
    /// without work, does not use their retry budget.
    pub(super) fn hold_until_tick(&mut self, id: AttachmentId) {
        let Some(session) = self.find_attached(id) else { return };
        session.binding = None;
        if let Some(request) = &mut session.request {
            request.attempt_count = request.attempt_count.min(1);
            request.held_tick_count += 1;
            session.hold.get_or_insert(Hold::UntilTick);
        }
    }

    pub(super) fn release_tick_holds(&mut self) {
        for id in &self.busy_sessions {
            if let Some(session) = self.sessions.get_mut(id) {
                // A request that has reached the timeout stays held, and the tick ends its session.
                let tick_count =
                    session.request.as_ref().map_or(0, |request| request.held_tick_count);
                session.hold.take_if(|hold| {
                    *hold == Hold::UntilTick && tick_count < self.options.hold_tick_count
                });
            }
        }
    }
}
