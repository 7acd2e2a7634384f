//! Keeps a database unused until the sessions that its previous owner has migrated are restored.
//!
//! That owner's last record is a header with a [`MigrationMarker`]. The next one runs no statement
//! until the removal of the marker is durable. A marker therefore proves that no lock has been granted,
//! no notification sent and no temporary object dropped since it was written.

use std::cell::OnceCell;
use std::rc::Rc;

use celldb_protocol::session::{MIGRATION_TIMEOUT, SavedLock, SavedLockKey, SessionKey};
use celldb_protocol::{Lsn, Round};
use celldb_sql_types::SqlResult;
use celldb_transaction::locks::{Acquisition, AdvisoryKey, Lock, LockTarget, Mode};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::advisory_locks::create_advisory_lock;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::{CommitKind, Database, LogError, Session};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MigrationMarker {
    id: u64,
    session_count: u32,
}

#[derive(Default)]
enum BarrierState {
    #[default]
    Open,
    Restoring {
        id: u64,
        restored_sessions: FxHashSet<SessionKey>,
    },
    RemovingMarker,
}

#[derive(Default)]
pub(crate) struct MigrationBarrier {
    /// Empty until the first migration, which saves an idle database its allocation.
    state: OnceCell<watch::Sender<BarrierState>>,
}

impl MigrationBarrier {
    fn get_state(&self) -> &watch::Sender<BarrierState> {
        self.state.get_or_init(watch::Sender::default)
    }

    fn is_open(&self) -> bool {
        self.state.get().is_none_or(|state| matches!(*state.borrow(), BarrierState::Open))
    }

    pub fn wait_until_open(&self, interrupt: &Interrupt) -> SqlResult<()> {
        if !self.is_open() {
            let mut receiver = self.get_state().subscribe();
            drop(interrupt.wait(receiver.wait_for(|state| matches!(state, BarrierState::Open)))?);
        }
        Ok(())
    }

    /// Counts `session`, and returns `true`, if the sessions of the migration `id` are awaited.
    fn admit_session(&self, id: u64, session: SessionKey) -> bool {
        self.get_state().send_if_modified(|state| match state {
            BarrierState::Restoring { id: expected_id, restored_sessions }
                if *expected_id == id =>
            {
                restored_sessions.insert(session);
                true
            }
            _ => false,
        })
    }
}

impl DatabaseState {
    /// Closes the barrier if the header, which has just been loaded, has a marker.
    pub(crate) fn start_session_restoration(self: &Rc<Self>) {
        let marker = self.header.borrow().migration;
        let Some(MigrationMarker { id, session_count }) = marker else { return };
        let restored_sessions = FxHashSet::default();
        self.migration.get_state().send_replace(BarrierState::Restoring { id, restored_sessions });
        let database = Rc::clone(self);
        tokio::task::spawn_local(async move {
            if database.finish_session_restoration(session_count as usize).await.is_err() {
                database.tenant.cancellation.trigger(LogError::Fenced.into());
            }
        });
    }

    async fn finish_session_restoration(&self, session_count: usize) -> SqlResult<()> {
        let mut receiver = self.migration.get_state().subscribe();
        let restoration = receiver.wait_for(|state| {
            matches!(state, BarrierState::Restoring { restored_sessions, .. }
                if restored_sessions.len() >= session_count)
        });
        drop(tokio::time::timeout(MIGRATION_TIMEOUT, restoration).await);
        self.migration.get_state().send_replace(BarrierState::RemovingMarker);
        self.log.wait_for_quorum(self.append_marker(None)?, Round(0)).await?;
        self.migration.get_state().send_replace(BarrierState::Open);
        Ok(())
    }

    /// It fails only if the epoch has ended or the database is closed.
    fn append_marker(&self, marker: Option<MigrationMarker>) -> SqlResult<Lsn> {
        self.tenant.cancellation.check()?;
        self.commit_marker(marker)
    }

    fn commit_marker(&self, marker: Option<MigrationMarker>) -> SqlResult<Lsn> {
        let mut header = self.header.borrow_mut();
        header.migration = marker;
        let kind = marker.map_or(CommitKind::MarkerRemoval, |_| CommitKind::MigrationMarker);
        let lsn = self.store.commit_header_on_full_disk(&header.encode(), kind)?;
        self.last_lsn.set(lsn);
        self.header_lsn.set(lsn);
        Ok(lsn)
    }
}

impl Database {
    /// Returns whether statements wait for the sessions of an earlier migration.
    pub fn is_restoring_sessions(&self) -> bool {
        !self.0.migration.is_open()
    }

    /// Appends the marker of the migration `id`, and closes the database. Returns the marker's LSN.
    pub fn close_for_migration(&self, id: u64, session_count: u32) -> SqlResult<Lsn> {
        let result = self.0.append_marker(Some(MigrationMarker { id, session_count }));
        self.close();
        result
    }

    /// Replaces the marker of a successful [`close_for_migration`](Self::close_for_migration), and
    /// returns the new LSN. The database must not have been opened again.
    pub fn correct_session_count(&self, id: u64, session_count: u32) -> SqlResult<Lsn> {
        self.0.commit_marker(Some(MigrationMarker { id, session_count }))
    }
}

impl Session {
    pub fn count_advisory_locks(&self) -> usize {
        self.0.advisory_locks.borrow().count_locks()
    }

    /// Makes the locks of the request that has ended count for `save_session_locks`.
    pub fn finish_request(&self) {
        self.0.advisory_locks.borrow_mut().finish_request();
        self.0.prefetched_statement_count.set(0);
    }

    /// Returns whether the running request has released a lock that an earlier one acquired.
    pub fn has_released_earlier_lock(&self) -> bool {
        self.0.advisory_locks.borrow().has_released_earlier_lock()
    }

    /// Omits the acquisitions of a running request, which its retry repeats.
    pub fn save_session_locks(&self) -> Vec<SavedLock> {
        let locks = self.0.advisory_locks.borrow();
        let saved_locks = locks.list_session_locks().map(|lock| SavedLock {
            key: save_lock_key(lock),
            is_shared: lock.mode == Mode::SHARED,
            acquisition_count: locks.count_earlier_acquisitions(lock),
        });
        saved_locks.filter(|lock| lock.acquisition_count > 0).collect()
    }

    /// Blocks to load the database, and takes `locks`. Returns `false` if the migration `id` is over.
    /// Otherwise no statement runs before the caller yields, so it can restore further state.
    pub fn restore_session_locks(&self, id: u64, locks: &[SavedLock]) -> SqlResult<bool> {
        let (session, database) = (&self.0, &self.0.database);
        // A cancellation is for the next statement to report.
        Interrupt::new(database.tenant.clone()).wait_for_pages(database.load())??;
        if !database.migration.admit_session(id, session.context.get_session_key()) {
            return Ok(false);
        }
        for &SavedLock { key, is_shared, acquisition_count } in locks {
            let key = match key {
                SavedLockKey::Single(key) => AdvisoryKey::Single(key),
                SavedLockKey::Pair(first, second) => AdvisoryKey::Pair(first, second),
            };
            let lock = create_advisory_lock(key, is_shared);
            if session.acquire_lock(lock, false)? == Acquisition::Blocked {
                return Ok(false);
            }
            session.advisory_locks.borrow_mut().restore_session_lock(lock, acquisition_count);
        }
        Ok(true)
    }
}

pub(crate) fn save_lock_key(lock: Lock) -> SavedLockKey {
    match lock.target {
        LockTarget::Advisory(AdvisoryKey::Single(key)) => SavedLockKey::Single(key),
        LockTarget::Advisory(AdvisoryKey::Pair(first, second)) => SavedLockKey::Pair(first, second),
        target => unreachable!("{target:?} is not an advisory lock"),
    }
}
