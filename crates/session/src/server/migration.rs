//! Passes advisory locks, channels and temporary objects to the next owner of a database.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::Database;
use celldb_protocol::session::{CallAnswer, GatewayCall, SessionKey, SessionMigration};
use celldb_protocol::{DatabaseId, Lsn, Round};
use rustc_hash::FxHashSet;
use tokio::sync::oneshot;

use super::{HoldScope, SessionServer, Slot};
use crate::notifications::Listener;

/// Bounds the locks and channels of one database, so that they fit in the transport's queue.
const MAX_ENTRY_COUNT: usize = 1 << 17;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The key and number of each attachment that a gateway closes while a migration waits for its confirmation.
pub(super) type ClosedAttachments = RefCell<FxHashSet<(SessionKey, u32)>>;

struct Marker {
    database: Database,
    id: u64,
    lsn: Lsn,
    /// The sessions that it counts. Empty if it has not been appended.
    attachments: Vec<(SessionKey, u32)>,
}

/// The databases that [`SessionServer::migrate_sessions`] has closed.
#[must_use]
#[derive(Default)]
pub struct Migration {
    markers: Vec<Marker>,
    closed_attachments: Rc<ClosedAttachments>,
    answers: Vec<oneshot::Receiver<CallAnswer>>,
}

impl Migration {
    pub fn list_databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.markers.iter().map(|marker| marker.database.get_id())
    }

    /// Waits until the markers are durable and the gateways have the state. If the next owner starts
    /// earlier, the sessions may end as in a takeover. The databases must stay closed meanwhile.
    pub async fn wait_for_confirmation(mut self) {
        let confirmation = async {
            for answer in self.answers {
                drop(answer.await);
            }
            // A Close that has crossed the state precedes the gateway's answer.
            for marker in &mut self.markers {
                marker.remove_sessions(&self.closed_attachments);
            }
            for Marker { database, lsn, .. } in self.markers {
                database.get_log().wait_for_quorum(lsn, Round(0)).await.ok();
            }
        };
        tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await.ok();
    }
}

impl Marker {
    /// Keeps the next owner from waiting for the sessions of `closed_attachments`.
    fn remove_sessions(&mut self, closed_attachments: &ClosedAttachments) {
        let old_count = self.attachments.len();
        self.attachments.retain(|attachment| !closed_attachments.borrow().contains(attachment));
        if self.attachments.len() < old_count
            && let Ok(lsn) =
                self.database.correct_session_count(self.id, self.attachments.len() as u32)
        {
            self.lsn = lsn;
        }
    }
}

impl SessionServer {
    /// Returns whether [`migrate_sessions`](Self::migrate_sessions) would omit no session in `scope`.
    pub(super) fn can_migrate_sessions(&self, scope: HoldScope) -> bool {
        let mut databases = self.list_lock_holders(scope).into_values();
        databases
            .all(|slots| is_within_limit(&slots) && slots.iter().all(|slot| slot.can_migrate()))
    }

    /// Closes each database in `scope` in which a session has state to pass on. Before it yields, the
    /// caller must remove those from the directory. A session with a running request loses its state,
    /// unless that request can wait on the next owner.
    pub fn migrate_sessions(&self, scope: HoldScope) -> Migration {
        let (mut migration, mut links) = (Migration::default(), BTreeMap::new());
        migration.closed_attachments =
            self.closed_attachments.borrow().upgrade().unwrap_or_default();
        self.closed_attachments.replace(Rc::downgrade(&migration.closed_attachments));
        for mut slots in self.list_lock_holders(scope).into_values() {
            slots.retain(|slot| slot.can_migrate());
            let Some(first) = slots.first().filter(|_| is_within_limit(&slots)) else { continue };
            let (database, id) = (first.attachment.database.clone(), rand::random());
            let result = database.close_for_migration(id, slots.len() as u32);
            let mut attachments = Vec::new();
            for slot in slots.iter().filter(|_| result.is_ok()) {
                let link = slot.attachment.get_link();
                attachments.push((slot.get_key(), slot.attachment.get_id().number));
                links.insert((link.id.gateway, link.id.gateway_boot), link);
                slot.attachment.migrate(slot.save_state(id));
                self.remove_if_finished(slot);
            }
            migration.markers.push(Marker {
                database,
                id,
                lsn: result.unwrap_or_default(),
                attachments,
            });
        }
        let answers = links.values().map(|link| link.call_gateway(GatewayCall::ConfirmReplies));
        Migration { answers: answers.collect(), ..migration }
    }

    fn list_lock_holders(&self, scope: HoldScope) -> BTreeMap<DatabaseId, Vec<Rc<Slot>>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for slot in self.slots.borrow().values() {
            let attachment = &slot.attachment;
            if slot.is_in(scope)
                && attachment.retained_state.borrow().has_session_locks
                && !(attachment.is_closed() || attachment.database.is_closed())
            {
                holders.entry(attachment.database.get_id()).or_default().push(Rc::clone(slot));
            }
        }
        holders
    }
}

fn is_within_limit(slots: &[Rc<Slot>]) -> bool {
    let count_entries = |slot: &Rc<Slot>| {
        slot.attachment.engine.count_advisory_locks()
            + slot.find_listener().map_or(0, |listener| listener.channels.borrow().len())
    };
    slots.iter().map(count_entries).sum::<usize>() <= MAX_ENTRY_COUNT
}

impl Slot {
    pub(super) fn find_listener(&self) -> Option<Rc<Listener>> {
        self.attachment.retained_state.borrow().listener.upgrade()
    }

    /// Returns whether the gateway has been sent everything that has happened to the session.
    fn can_migrate(&self) -> bool {
        (!self.has_started_job.get() || self.can_wait_on_next_owner())
            && !self.attachment.database.is_restoring_sessions()
            && self.find_listener().is_none_or(|listener| listener.has_sent_all())
    }

    fn save_state(&self, id: u64) -> SessionMigration {
        let state = self.attachment.retained_state.borrow();
        let channels = state.listener.upgrade().map(|listener| listener.channels.borrow().clone());
        SessionMigration {
            id,
            locks: self.attachment.engine.save_session_locks(),
            channels: channels.into_iter().flatten().collect(),
            has_temporary_objects: state.has_temporary_objects,
        }
    }
}
