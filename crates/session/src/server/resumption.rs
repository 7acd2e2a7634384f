//! Fences the gateway that a proxy has left, which may be frozen with a request of the session.
//!
//! An attachment runs nothing until the proxy has answered its challenge, and a proxy answers only
//! through its present gateway. So every attachment that can run an earlier attempt exists before the
//! resumption. In this epoch the resumption closes it, and the log fences other epochs.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use celldb_protocol::DatabaseId;
use celldb_protocol::session::{self as messages, SessionKey};
use rustc_hash::FxHashMap;

use super::{SessionServer, Slot};
use crate::attachment::Attachment;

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
        let latest = slots.get(&resumption.session).and_then(|slot| slot.resumption);
        latest.is_some_and(|latest| latest.count > resumption.count)
    }

    /// Closes and returns the previous attachment of the session of `slot`, if that has a proxy.
    pub(super) fn fence_other_gateways(&self, slot: &Rc<Slot>) -> Option<Rc<Attachment>> {
        let session = slot.resumption?.session;
        slot.attachment.challenge_proxy();
        let previous = self.proxied_slots.borrow_mut().insert(session, Rc::clone(slot))?;
        previous.attachment.supersede();
        self.remove_if_finished(&previous);
        Some(Rc::clone(&previous.attachment))
    }

    pub(super) fn remove_proxied_slot(&self, slot: &Rc<Slot>) {
        let mut slots = self.proxied_slots.borrow_mut();
        if let Some(Resumption { session, .. }) = slot.resumption
            && let Entry::Occupied(entry) = slots.entry(session)
            && Rc::ptr_eq(entry.get(), slot)
        {
            entry.remove();
        }
    }
}
