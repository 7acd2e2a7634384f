//! Snapshots that one session exports and others read.

use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_sql_catalog::physical::{Directory, SystemTree};
use celldb_sql_types::{PgLsn, SqlResult, sql_error};

use super::format::Head;
use crate::Session;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::pages::Snapshot;
use crate::session::SessionState;
use crate::storage::{DatabaseStorage, StoredSnapshot};

/// Other sessions can import it for as long as this exists.
pub struct ExportedSnapshot {
    name: String,
    pub(crate) pages: Rc<Snapshot>,
    pub(crate) directory: Arc<Directory>,
}

impl ExportedSnapshot {
    pub fn get_name(&self) -> &str {
        &self.name
    }
}

impl DatabaseState {
    pub fn export_snapshot(&self, snapshot: &StoredSnapshot) -> Rc<ExportedSnapshot> {
        let [high, low] = rand::random::<[u32; 2]>();
        let exported = Rc::new(ExportedSnapshot {
            name: format!("{high:08X}-{low:08X}-1"),
            pages: snapshot.pages.share_snapshot(),
            directory: snapshot.directory.clone(),
        });
        let snapshots = &mut *self.feed.snapshots.borrow_mut();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        snapshots.push(Rc::downgrade(&exported));
        exported
    }

    /// Exports the commit that is the newest at the time of the call.
    pub(super) fn export_head(
        self: &Rc<Self>,
        interrupt: &Rc<Interrupt>,
    ) -> SqlResult<Rc<ExportedSnapshot>> {
        let storage = DatabaseStorage::new(self.clone(), interrupt.clone(), Rc::default());
        Ok(self.export_snapshot(&storage.open_head()?.0))
    }
}

impl SessionState {
    /// Returns the LSN that follows the changes of all commits in `snapshot`, and precedes all others.
    pub fn read_snapshot_feed_end(&self, snapshot: &StoredSnapshot) -> SqlResult<PgLsn> {
        self.observe_database();
        let root = snapshot.directory.find_system_root(SystemTree::ChangeFeed);
        let head = root.map(|root| Head::read(&snapshot.pages, root)).transpose()?;
        Ok(PgLsn(head.map_or(0, |head| head.end_lsn)))
    }
}

impl Session {
    pub fn find_exported_snapshot(&self, name: &str) -> SqlResult<Rc<ExportedSnapshot>> {
        let snapshots = self.0.database.feed.snapshots.borrow();
        snapshots.iter().filter_map(Weak::upgrade).find(|snapshot| snapshot.name == name).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{name}\"")
                .with_detail("A snapshot ends with the transaction or command that has exported it, and at a failover or a move.")
        })
    }
}
