//! The session, as the locks and the write set of its transaction see it.

use std::rc::Rc;
use std::time::Duration;

use celldb_sql_binder::SessionHost;
use celldb_sql_types::SqlResult;
use celldb_transaction::locks::{Lock, LockOwner, LockTarget, LockWaiter};
use celldb_transaction::{Definitions, TransactionHost, UsedDefinitions};

use super::stall_limit::is_warming_up;
use crate::advisory_locks::LockScope;
use crate::memory::MemoryCharge;
use crate::session::SessionState;
use crate::storage::{has_equal_definitions, list_permanent_changes};

/// A transaction with less memory is far from pinning a table.
const LARGE_TRANSACTION_BYTES: usize = 16 << 10;

pub(super) struct LockHost {
    session: Rc<SessionState>,
    memory: MemoryCharge,
}

impl LockHost {
    pub fn new(session: Rc<SessionState>) -> Self {
        Self { memory: MemoryCharge::new(&session.database.memory), session }
    }
}

impl LockWaiter for LockHost {
    fn get_monotonic_time(&self) -> Duration {
        self.session.interrupt.get_monotonic_time()
    }

    fn suspend_session(&self, owner: &LockOwner, timeout: Duration) -> SqlResult<()> {
        self.session.interrupt.suspend_session(owner, timeout)
    }
}

impl TransactionHost for LockHost {
    fn get_lock_owner(&self) -> Rc<LockOwner> {
        self.session.lock_owner.clone()
    }

    fn begin_lock_wait(&self, target: LockTarget) -> Option<Duration> {
        // All writers would otherwise wait for the holder too.
        if target != LockTarget::Database {
            self.session.give_up_exclusion();
        }
        self.session.begin_lock_wait(target)
    }

    fn record_changed_row(&self, lock: Lock) {
        self.session.record_changed_row(lock);
    }

    fn end_advisory_lock(&self, lock: Lock) -> bool {
        let advisory_locks = &mut *self.session.advisory_locks.borrow_mut();
        advisory_locks.remove_lock(lock, LockScope::Transaction);
        !advisory_locks.has_lock(lock)
    }

    fn has_equal_definitions(&self, catalogs: [&Definitions; 2], used: &UsedDefinitions) -> bool {
        let transaction = self.session.transaction.borrow().upgrade();
        let (Some(transaction), [Some(old), Some(new)]) =
            (transaction, catalogs.map(|catalog| catalog.downcast_ref()))
        else {
            return false;
        };
        // A repeated query could read a sequence, which would apply the increments during validation.
        let has_reads = used.catalog_reads.as_ref().is_some_and(|reads| !reads.is_empty());
        if has_reads && transaction.rows.has_shared_increments() {
            return list_permanent_changes([old, new]).is_empty();
        }
        // A statement that the engine's caller has compiled by itself has the session's path.
        let path = transaction.get_search_path();
        let mut lookups = transaction.lookups.borrow().clone();
        lookups.add_search_path(&path);
        has_equal_definitions([old, new], used, &lookups, &*transaction)
    }

    fn is_cache_warming_up(&self) -> bool {
        self.session.database.store.has_inherited_pages.get() && is_warming_up(&self.session)
    }

    fn set_memory_usage(&self, byte_count: usize) -> SqlResult<()> {
        if byte_count >= LARGE_TRANSACTION_BYTES
            && let Some(transaction) = self.session.transaction.borrow().upgrade()
        {
            transaction.start_stall_limit();
        }
        self.memory.resize(byte_count)
    }
}
