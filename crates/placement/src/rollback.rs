//! Changes to the map of a cell that was rolled back.

use std::collections::BTreeSet;

use celldb_protocol::CellMap;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::MoveChange;

use crate::change::{ChangeResult, require};

pub fn allocates_database_ids(change: &MapChange) -> bool {
    matches!(
        change,
        MapChange::CreateDatabases(_)
            | MapChange::CreateDatabasesInTerm { .. }
            | MapChange::StageDatabases { .. }
            | MapChange::Move(MoveChange::Prepare(_))
    )
}

/// Rejects a `change` that would add a database to a cell that refuses clients, or move one out.
pub(crate) fn check_rollback(map: &CellMap, change: &MapChange) -> ChangeResult {
    let needs_accepted_state = allocates_database_ids(change)
        || matches!(change, MapChange::Move(MoveChange::Begin { .. }));
    require(!(needs_accepted_state && map.refuses_clients()), || {
        "the cell was rolled back or cloned, and waits for `celldb accept-state`".to_owned()
    })
}

pub(crate) fn accept_state(map: &mut CellMap, duplicate_names: &BTreeSet<String>) {
    let duplicates =
        map.databases.iter().filter(|(_, entry)| duplicate_names.contains(&entry.name));
    map.duplicate_databases = duplicates.map(|(&id, _)| id).collect();
    map.rollback = None;
}
