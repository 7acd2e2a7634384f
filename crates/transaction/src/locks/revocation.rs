//! Takes the right to commit to a table away from its writers.
//!
//! PostgreSQL has no such lock, so a deadlock through it should fail no transaction. A writer needs it
//! only at its commit, because its changes are private and its row locks remain.
//!
//! - LOCK-3: an owner regains its revoked locks before it commits.

use std::rc::Rc;

use super::{Lock, LockOwner, LockTable, LockTarget, Mode};
use crate::{TableId, TableLock, TableLockMode};

impl LockTable {
    /// Revokes the `RowExclusive` locks on the pages of `table_id` from the owners that satisfy
    /// `is_selected`. Returns whether there was one.
    pub(crate) fn revoke_commit_locks(
        &self,
        table_id: TableId,
        is_selected: impl Fn(&Rc<LockOwner>) -> bool,
    ) -> bool {
        let lock = Lock::on_pages(TableLock { table_id, mode: TableLockMode::RowExclusive });
        let mut holders = self.list_holders(lock.target);
        holders.retain(|(owner, mode)| *mode == lock.mode && is_selected(owner));
        holders.iter().for_each(|(owner, _)| self.release(owner, lock));
        !holders.is_empty()
    }

    /// If the holder of the maintenance lock waits to read a table, revokes the locks of the writers
    /// that are waiting too. Returns whether there was one.
    pub(super) fn revoke_from_blocked_writers(&self) -> bool {
        let Some((holder, _)) = self.list_holders(LockTarget::Maintenance).pop() else {
            return false;
        };
        let is_blocked = |owner: &Rc<LockOwner>| !Rc::ptr_eq(owner, &holder) && owner.is_waiting();
        match holder.get_awaited_request().map(|request| (request.lock.target, request.lock.mode)) {
            Some((LockTarget::TablePages(table_id), Mode::Table(TableLockMode::Share))) => {
                self.revoke_commit_locks(table_id, is_blocked)
            }
            _ => false,
        }
    }
}
