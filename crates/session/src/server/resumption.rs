//! Fences the gateway that a proxy has left, which may be frozen with a request of the session.
//!
//! An attachment runs nothing until the proxy has answered its challenge, and a proxy answers only
//! through its present gateway. So every attachment that can run an earlier attempt exists before the
//! resumption. In this epoch the resumption closes it, and the log fences other epochs.
//!
//! A proxy that leaves a working gateway can instead have the attachment transferred, with its locks.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use bytes::Bytes;
use celldb_postgres_wire::frontend::FLUSH_MESSAGE;
use celldb_protocol::DatabaseId;
use celldb_protocol::session::{
    self as messages, AttachmentId, Phase, Progress, Reply, SessionKey, StateChange, ToGateway,
    TransactionState,
};
use rustc_hash::FxHashMap;

use super::{SessionServer, Slot, get_session_key, remove_slot};
use crate::attachment::Attachment;
use crate::link::Link;

type ProxiedSession = (DatabaseId, SessionKey);

/// The latest slot of each session, through whichever gateway.
pub(super) type ProxiedSlots = FxHashMap<ProxiedSession, Rc<Slot>>;

/// A proxied session's stay on one gateway.
#[derive(Clone, Copy)]
pub(super) struct Resumption {
    session: ProxiedSession,
    count: u32,
}

impl Resumption {
    pub fn from_attachment(attachment: &messages::Attachment) -> Option<Self> {
        let messages::Attachment { database, state, .. } = attachment;
        Some(Self { session: (*database, state.original_key?), count: state.resumption_count? })
    }
}

impl SessionServer {
    /// Returns whether the proxy has left the gateway of `resumption` for a later one.
    pub(super) fn is_superseded(&self, resumption: Resumption) -> bool {
        let slots = self.proxied_slots.borrow();
        let latest = slots.get(&resumption.session).and_then(|slot| slot.resumption.get());
        latest.is_some_and(|latest| latest.count > resumption.count)
    }

    /// Answers the request `data` by a transfer, if it is only a Flush that resumes a session whose
    /// attachment is open and idle. Nothing of the supplied state is used.
    ///
    /// This needs no challenge: the request has no effect, and the proxy sends the next one only after
    /// the reply, so the attachment exists before any later resumption.
    pub(super) fn try_transfer_session(
        &self,
        link: &Rc<Link>,
        id: AttachmentId,
        request: Option<&messages::Attachment>,
        data: &[u8],
    ) -> Option<()> {
        let request = request.filter(|request| data == FLUSH_MESSAGE && request.retry.is_none())?;
        let (resumption, state) = (Resumption::from_attachment(request)?, &request.state);
        let slot = Rc::clone(self.proxied_slots.borrow().get(&resumption.session)?);
        let attachment = &slot.attachment;
        let session = slot.session.take()?;
        let is_transferable = session.is_ready_for_transaction()
            && slot.resumption.get().is_some_and(|present| present.count < resumption.count)
            && (state.phase, state.transaction) == (Phase::Ready, TransactionState::Idle)
            && state.migration.is_none()
            && !(attachment.is_closed() || attachment.database.is_closed())
            && !self.slots.borrow().contains_key(&get_session_key(link, id))
            && self
                .directory
                .open_database(request.group, request.epoch, request.database)
                .is_some();
        slot.session.set(Some(session));
        if !is_transferable {
            return None;
        }

        let is_active = self.active_slots.borrow().contains_key(&slot.get_key());
        remove_slot(&self.active_slots, &slot);
        remove_slot(&self.slots, &slot);
        attachment.transfer(id, Rc::clone(link));
        slot.resumption.set(Some(resumption));
        self.slots.borrow_mut().insert(slot.get_key(), Rc::clone(&slot));
        self.active_slots
            .borrow_mut()
            .extend(is_active.then(|| (slot.get_key(), Rc::clone(&slot))));

        let retained_state = attachment.retained_state.borrow();
        let progress = Progress {
            message_offset: data.len() as u32,
            changes: vec![StateChange::SessionLocks(retained_state.has_session_locks)],
            ..Progress::default()
        };
        let reply = Reply {
            data: Bytes::new(),
            progress,
            has_held_cursor: retained_state.has_held_cursor,
            begin_time: None,
            has_only_reads: false,
            is_last: true,
        };
        link.send(ToGateway::Reply(id, reply));
        slot.required_message_count.set(link.get_sent_count());
        metrics::counter!("celldb_compute_transferred_sessions_total").increment(1);
        Some(())
    }

    /// Closes and returns the previous attachment of the session of `slot`, if that has a proxy.
    pub(super) fn fence_other_gateways(&self, slot: &Rc<Slot>) -> Option<Rc<Attachment>> {
        let session = slot.resumption.get()?.session;
        slot.attachment.challenge_proxy();
        let previous = self.proxied_slots.borrow_mut().insert(session, Rc::clone(slot))?;
        previous.attachment.supersede();
        self.remove_if_finished(&previous);
        Some(Rc::clone(&previous.attachment))
    }

    pub(super) fn remove_proxied_slot(&self, slot: &Rc<Slot>) {
        let mut slots = self.proxied_slots.borrow_mut();
        if let Some(Resumption { session, .. }) = slot.resumption.get()
            && let Entry::Occupied(entry) = slots.entry(session)
            && Rc::ptr_eq(entry.get(), slot)
        {
            entry.remove();
        }
    }
}
