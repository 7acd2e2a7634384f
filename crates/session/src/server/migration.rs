//! Passes advisory locks, channels and temporary objects to the next owner of a database.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::Database;
use celldb_protocol::session::{CallAnswer, GatewayCall, SessionMigration};
use celldb_protocol::{DatabaseId, Lsn, Round};
use tokio::sync::oneshot;

use super::{HoldScope, SessionServer, Slot};

/// Bounds the locks and channels of one database, so that they fit in the transport's queue.
const MAX_ENTRY_COUNT: usize = 1 << 17;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The databases that [`SessionServer::migrate_sessions`] has closed.
#[must_use]
#[derive(Default)]
pub struct Migration {
    markers: Vec<(Database, Lsn)>,
    answers: Vec<oneshot::Receiver<CallAnswer>>,
}

impl Migration {
    pub fn list_databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.markers.iter().map(|(database, _)| database.get_id())
    }

    /// Waits until the markers are durable and the gateways have the state. If the next owner starts
    /// earlier, the sessions may end as in a takeover.
    pub async fn wait_for_confirmation(self) {
        let confirmation = async {
            for (database, lsn) in self.markers {
                database.get_log().wait_for_quorum(lsn, Round(0)).await.ok();
            }
            for answer in self.answers {
                drop(answer.await);
            }
        };
        tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await.ok();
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
    /// caller must remove those from the directory. A session with a running request loses its state.
    pub fn migrate_sessions(&self, scope: HoldScope) -> Migration {
        let (mut migration, mut links) = (Migration::default(), BTreeMap::new());
        for mut slots in self.list_lock_holders(scope).into_values() {
            slots.retain(|slot| slot.can_migrate());
            let Some(first) = slots.first().filter(|_| is_within_limit(&slots)) else { continue };
            let (database, id) = (first.attachment.database.clone(), rand::random());
            let result = database.close_for_migration(id, slots.len() as u32);
            for slot in slots.iter().filter(|_| result.is_ok()) {
                let link = &slot.attachment.link;
                links.insert((link.id.gateway, link.id.gateway_boot), Rc::clone(link));
                slot.attachment.migrate(slot.save_state(id));
                self.remove_if_finished(slot);
            }
            migration.markers.push((database, result.unwrap_or_default()));
        }
        let answers = links.values().map(|link| link.call_gateway(GatewayCall::ConfirmReplies));
        Migration { answers: answers.collect(), ..migration }
    }

    fn list_lock_holders(&self, scope: HoldScope) -> BTreeMap<DatabaseId, Vec<Rc<Slot>>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for slot in self.slots.borrow().values() {
            let attachment = &slot.attachment;
            if slot.is_in(scope)
                && slot.retained_state.borrow().has_session_locks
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
        let listener = slot.retained_state.borrow().listener.upgrade();
        slot.attachment.engine.count_advisory_locks()
            + listener.map_or(0, |listener| listener.channels.borrow().len())
    };
    slots.iter().map(count_entries).sum::<usize>() <= MAX_ENTRY_COUNT
}

impl Slot {
    /// Returns whether the gateway has been sent everything that has happened to the session.
    fn can_migrate(&self) -> bool {
        let listener = self.retained_state.borrow().listener.upgrade();
        !self.has_started_job.get()
            && !self.attachment.database.is_restoring_sessions()
            && listener.is_none_or(|listener| listener.has_sent_all())
    }

    fn save_state(&self, id: u64) -> SessionMigration {
        let state = self.retained_state.borrow();
        let channels = state.listener.upgrade().map(|listener| listener.channels.borrow().clone());
        SessionMigration {
            id,
            locks: self.attachment.engine.save_session_locks(),
            channels: channels.into_iter().flatten().collect(),
            has_temporary_objects: state.has_temporary_objects,
        }
    }
}
