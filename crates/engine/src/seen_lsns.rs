//! The records of the log that must be durable before a session's output may leave.

use std::cell::Cell;

use celldb_protocol::Lsn;

#[derive(Default)]
pub(crate) struct SeenLsns {
    /// The last record in any snapshot of the session.
    visible: Cell<Lsn>,
    /// The last record that has changed something which the session has read, apart from the catalog.
    dependency: Cell<Lsn>,
}

impl SeenLsns {
    /// Follows the opening of a snapshot, whose reads report their dependencies one by one.
    pub fn record_snapshot(&self, lsn: Lsn) {
        self.visible.update(|visible| visible.max(lsn));
    }

    pub fn record_dependency(&self, lsn: Lsn) {
        self.record_snapshot(lsn);
        self.dependency.update(|dependency| dependency.max(lsn));
    }

    pub fn get_visible_lsn(&self) -> Lsn {
        self.visible.get()
    }

    /// `header_lsn` is not before the last change of the catalog.
    pub fn get_dependency_lsn(&self, header_lsn: Lsn) -> Lsn {
        self.dependency.get().max(header_lsn.min(self.visible.get()))
    }
}
