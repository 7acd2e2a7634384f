//! Takes the pages of a table away from the writers that share them.
//!
//! PostgreSQL has no such lock, so a deadlock through it should fail no transaction. A writer can do
//! without it for a while, because its changes are private and its row locks remain.
//!
//! - LOCK-3: an owner regains its revoked locks before it takes a row lock or commits.
//! - LOCK-4: while a lock is revoked, a pinned transaction waits for conflicting row locks.

use std::rc::Rc;

use celldb_sql::TableLockMode;

use super::{Lock, LockOwner, LockTable, LockTarget, Mode, are_conflicting};

impl LockOwner {
    pub fn find_revoked_lock(&self) -> Option<Lock> {
        self.revoked_locks.borrow().first().copied()
    }
}

impl LockTable {
    pub fn has_revoked_locks(&self) -> bool {
        self.revoked_count.get() > 0
    }

    /// Revokes the writers' locks that conflict with `request`, which is for the pages of a table,
    /// from the owners that satisfy `is_selected`. Returns whether there was one.
    pub fn revoke_locks(
        &self,
        request: Lock,
        is_selected: impl Fn(&Rc<LockOwner>) -> bool,
    ) -> bool {
        let mut holders = self.list_holders(request.target);
        holders.retain(|&(ref owner, mode)| {
            matches!(mode, Mode::Table(TableLockMode::RowShare | TableLockMode::RowExclusive))
                && are_conflicting(mode, request.mode)
                && is_selected(owner)
        });
        for &(ref owner, mode) in &holders {
            let lock = Lock { mode, ..request };
            self.remove_entry(owner, lock);
            owner.revoked_locks.borrow_mut().push(lock);
            self.revoked_count.update(|count| count + 1);
        }
        !holders.is_empty()
    }

    /// If the holder of the maintenance lock waits for the pages of a table, revokes them from the
    /// writers that are waiting too. Returns whether there was one.
    pub(super) fn revoke_from_blocked_writers(&self) -> bool {
        let Some((holder, _)) = self.list_holders(LockTarget::Maintenance).pop() else {
            return false;
        };
        let is_blocked = |owner: &Rc<LockOwner>| {
            !Rc::ptr_eq(owner, &holder) && owner.get_awaited_request().is_some()
        };
        let awaited_lock = holder.get_awaited_request().map(|request| request.lock);
        awaited_lock.is_some_and(|lock| {
            matches!(lock.target, LockTarget::TablePages(_)) && self.revoke_locks(lock, is_blocked)
        })
    }

    /// Records that `owner` holds `lock` again, or no longer needs it.
    pub fn forget_revocation(&self, owner: &LockOwner, lock: Lock) {
        let mut revoked_locks = owner.revoked_locks.borrow_mut();
        if let Some(index) = revoked_locks.iter().position(|&revoked| revoked == lock) {
            revoked_locks.remove(index);
            self.revoked_count.update(|count| count - 1);
        }
    }
}
