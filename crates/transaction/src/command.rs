//! What one command sees.

use std::rc::Rc;

use crate::write_set::{SharedTableWrites, WriteNumber, WriteSet};
use crate::{CommandKind, Snapshot, TableId, Version};

/// A later command of a transaction has a higher id.
pub(crate) type CommandId = u64;

/// One query or modification. It keeps its snapshot alive, and clones are cheap.
#[derive(Clone)]
pub struct Command(pub(crate) Rc<CommandState>);

#[derive(Clone)]
pub(crate) struct CommandState {
    pub id: CommandId,
    pub kind: CommandKind,
    pub committed: CommittedState,
    /// The version of the transaction's snapshot, from which the command's reads are validated.
    pub snapshot_version: Version,
    pub writes: Rc<WriteSet>,
    /// The command sees the writes with lower numbers.
    pub end_number: WriteNumber,
    /// Lets the transaction count its open commands.
    pub _counter: Rc<()>,
}

impl Command {
    /// Returns this command with the snapshot of `later`. It still sees none of the writes since its start.
    pub fn with_snapshot_of(&self, later: &Self) -> Self {
        let CommandState { committed, snapshot_version, .. } = &*later.0;
        Self(Rc::new(CommandState {
            committed: committed.clone(),
            snapshot_version: *snapshot_version,
            ..CommandState::clone(&self.0)
        }))
    }
}

impl CommandState {
    pub fn select_snapshot(&self, table_id: TableId) -> &Rc<dyn Snapshot> {
        let draft_snapshot = self.writes.find_draft_snapshot(table_id);
        draft_snapshot.unwrap_or_else(|| self.committed.select_snapshot(table_id))
    }

    /// Returns the writes to `table_id`, if the command sees any of them.
    pub fn find_visible_writes(&self, table_id: TableId) -> Option<SharedTableWrites> {
        let writes = self.writes.find_table(table_id);
        writes.filter(|writes| writes.borrow().has_write_before(self.end_number))
    }
}

#[derive(Clone)]
pub(crate) struct CommittedState {
    pub snapshot: Rc<dyn Snapshot>,
    pub redefined: Option<Rc<RedefinedTables>>,
}

/// A writer uses the newest catalog, even if its snapshot cannot advance. It reads the tables whose
/// definition has changed from the commit of that catalog, and validation detects a changed row.
pub(crate) struct RedefinedTables {
    pub snapshot: Rc<dyn Snapshot>,
    pub table_ids: Vec<TableId>,
}

impl CommittedState {
    pub fn new(snapshot: Rc<dyn Snapshot>) -> Self {
        Self { snapshot, redefined: None }
    }

    pub fn select_snapshot(&self, table_id: TableId) -> &Rc<dyn Snapshot> {
        match &self.redefined {
            Some(redefined) if redefined.table_ids.contains(&table_id) => &redefined.snapshot,
            _ => &self.snapshot,
        }
    }

    pub fn get_catalog_snapshot(&self) -> &Rc<dyn Snapshot> {
        self.redefined.as_ref().map_or(&self.snapshot, |redefined| &redefined.snapshot)
    }
}
