//! Describes the lock table in PostgreSQL's terms.

use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::{AdvisoryKey, LockMode, LockOwner, LockTable, LockTarget, Mode};
use crate::{TableId, TableLockMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LockedObject {
    Database,
    /// The right to run DDL or a bulk write.
    Maintenance,
    Relation(TableId),
    /// Any number of rows of a table, or of keys of an index.
    Rows(u32),
    Advisory(AdvisoryKey),
    /// The end of the transactions that precede a concurrent index build.
    EarlierWriters,
}

/// A row of `pg_locks`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LockStatus {
    pub process_id: i32,
    pub object: LockedObject,
    /// PostgreSQL shows the locks on all objects in the modes of tables.
    pub mode: TableLockMode,
    pub is_granted: bool,
}

impl LockTarget {
    fn get_object(self) -> LockedObject {
        match self {
            Self::Database | Self::AnyTableReads => LockedObject::Database,
            Self::Maintenance => LockedObject::Maintenance,
            Self::Table(id) | Self::TablePages(id) | Self::TableReads(id) => {
                LockedObject::Relation(id)
            }
            Self::EarlierWriters => LockedObject::EarlierWriters,
            Self::Row(id, _) | Self::Key(id, _) => LockedObject::Rows(id),
            Self::Advisory(key) => LockedObject::Advisory(key),
        }
    }

    /// Returns the mode in which PostgreSQL takes such a lock.
    fn get_table_mode(self, mode: Mode) -> TableLockMode {
        let is_row = matches!(self, Self::Row(..));
        match (self, mode) {
            (_, Mode::Table(mode)) => mode,
            (Self::TableReads(_), Mode::SHARED) => TableLockMode::AccessShare,
            (Self::TableReads(_), _) => TableLockMode::AccessExclusive,
            (_, Mode::Row(LockMode::KeyShare)) => TableLockMode::AccessShare,
            (_, Mode::SHARED) if is_row => TableLockMode::RowShare,
            (_, Mode::SHARED | Mode::KEY_PROBE) => TableLockMode::Share,
            (_, Mode::Row(LockMode::Update | LockMode::Delete)) if is_row => {
                TableLockMode::AccessExclusive
            }
            _ => TableLockMode::Exclusive,
        }
    }
}

impl LockOwner {
    pub fn find_awaited_object(&self) -> Option<LockedObject> {
        self.get_awaited_request().map(|request| request.lock.target.get_object())
    }
}

impl LockTable {
    /// Returns the held locks, and the requests for which a session waits.
    pub fn list_locks(&self) -> Vec<LockStatus> {
        let mut locks = FxHashSet::default();
        let queues = self.queues.borrow();
        for (&target, queue) in
            queues.iter().filter(|(target, _)| **target != LockTarget::AnyTableReads)
        {
            let describe = |owner: &LockOwner, mode, is_granted| LockStatus {
                process_id: owner.process_id,
                object: target.get_object(),
                mode: target.get_table_mode(mode),
                is_granted,
            };
            // This lock on the pages only accompanies one on the table.
            let is_hidden = |mode| {
                matches!(
                    (target, mode),
                    (LockTarget::TablePages(_), Mode::Table(TableLockMode::RowShare))
                )
            };
            let holders = queue.list_holders().filter(|&(_, mode)| !is_hidden(mode));
            locks.extend(holders.map(|(owner, mode)| describe(owner, mode, true)));
            let requests = queue.list_awaited_requests();
            locks
                .extend(requests.map(|request| describe(&request.owner, request.lock.mode, false)));
        }
        locks.into_iter().collect()
    }

    /// Returns the process ids of the holders and the earlier waiters for which `owner` waits.
    pub fn list_blockers(&self, owner: &Rc<LockOwner>) -> Vec<i32> {
        let Some(request) = owner.get_awaited_request() else { return Vec::new() };
        let queue = &self.queues.borrow()[&request.lock.target];
        let owners =
            queue.find_blocking_holders(&request).chain(queue.find_blocking_waiters(&request));
        let mut process_ids: Vec<_> = owners.map(|owner| owner.process_id).collect();
        process_ids.sort_unstable();
        process_ids.dedup();
        process_ids
    }
}
