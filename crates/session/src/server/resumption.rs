//! Fences the gateway that a proxy has left, which may be frozen with a request of the session.
//!
//! An attachment runs nothing until the proxy has answered its challenge, and a proxy answers only
//! through its present gateway. So every attachment that can run an earlier attempt exists before the
//! resumption. In this epoch the resumption closes it, and the log fences other epochs.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use bytes::Bytes;
use celldb_postgres_wire::backend::{create_termination_error, encode_session_error};
use celldb_protocol::DatabaseId;
use celldb_protocol::session::{self as messages, SessionKey};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{SessionServer, Slot};
use crate::attachment::Attachment;

const MAX_TERMINATED_COUNT: usize = 1 << 16;

type ProxiedSession = (DatabaseId, SessionKey);

#[derive(Default)]
pub(super) struct ProxiedSlots {
    /// The latest slot of each session, through whichever gateway.
    latest: FxHashMap<ProxiedSession, Rc<Slot>>,
    /// The last sessions that `pg_terminate_backend` has ended. A failed gateway may not have told
    /// their proxies.
    terminated: FxHashSet<ProxiedSession>,
    termination_order: VecDeque<ProxiedSession>,
}

impl ProxiedSlots {
    fn record_termination(&mut self, session: ProxiedSession) {
        self.terminated.insert(session);
        self.termination_order.push_back(session);
        if self.termination_order.len() > MAX_TERMINATED_COUNT {
            self.termination_order.pop_front().inspect(|oldest| _ = self.terminated.remove(oldest));
        }
    }
}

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
    /// Returns the encoded error if the session must not attach. It is empty if the proxy has left.
    pub(super) fn find_resumption_error(
        &self,
        Resumption { session, count }: Resumption,
        is_retry: bool,
    ) -> Option<Bytes> {
        let slots = self.proxied_slots.borrow();
        let latest = slots.latest.get(&session);
        if slots.terminated.contains(&session)
            || latest.is_some_and(|slot| slot.attachment.is_terminated())
        {
            return Some(encode_session_error(&create_termination_error(), is_retry).into());
        }
        (latest?.resumption?.count > count).then(Bytes::new)
    }

    /// Closes and returns the previous attachment of the session of `slot`, if that has a proxy.
    pub(super) fn fence_other_gateways(&self, slot: &Rc<Slot>) -> Option<Rc<Attachment>> {
        let session = slot.resumption?.session;
        slot.attachment.challenge_proxy();
        let previous = self.proxied_slots.borrow_mut().latest.insert(session, Rc::clone(slot))?;
        previous.attachment.supersede();
        self.remove_if_finished(&previous);
        Some(Rc::clone(&previous.attachment))
    }

    pub(super) fn remove_proxied_slot(&self, slot: &Rc<Slot>) {
        let mut slots = self.proxied_slots.borrow_mut();
        if let Some(Resumption { session, .. }) = slot.resumption
            && let Entry::Occupied(entry) = slots.latest.entry(session)
            && Rc::ptr_eq(entry.get(), slot)
        {
            entry.remove();
            if slot.attachment.is_terminated() {
                slots.record_termination(session);
            }
        }
    }
}
