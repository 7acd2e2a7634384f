//! Locks that an owner holds only because its next attempt is likely to request them.
//!
//! PostgreSQL would not hold them, so a deadlock revokes them instead of failing a transaction. A
//! request for such a lock makes it an ordinary one, and counts as its grant.

use std::rc::Rc;

use super::{Lock, LockOwner, LockTable};

impl LockTable {
    /// `owner` must have no other use for `lock`.
    pub fn make_optional(&self, owner: &Rc<LockOwner>, lock: Lock) {
        if self.is_held(owner, lock) {
            owner.optional_locks.borrow_mut().insert(lock);
        }
    }

    pub fn release_optional_locks(
        &self,
        owner: &Rc<LockOwner>,
        is_selected: impl Fn(Lock) -> bool,
    ) {
        let locks =
            Vec::from_iter(owner.optional_locks.borrow_mut().extract_if(|&lock| is_selected(lock)));
        locks.into_iter().for_each(|lock| self.release(owner, lock));
    }

    /// Releases the contended optional locks of the owners that wait. Returns whether there was one.
    pub(super) fn revoke_optional_locks(&self) -> bool {
        let (targets, mut has_revoked) = (self.contended_targets.borrow().clone(), false);
        for target in targets {
            for (owner, mode) in self.list_holders(target) {
                let lock = Lock { target, mode };
                if owner.get_awaited_request().is_some()
                    && owner.optional_locks.borrow_mut().remove(&lock)
                {
                    self.release(&owner, lock);
                    has_revoked = true;
                }
            }
        }
        has_revoked
    }
}
