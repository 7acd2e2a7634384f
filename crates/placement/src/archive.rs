//! Maintains the part of the cell map that concerns the archive.

use celldb_protocol::CellMap;

/// Records the published databases of `map` that `next` lacks.
pub(crate) fn record_removals(next: &mut CellMap, map: &CellMap) {
    for (id, entry) in map.list_published_databases() {
        if !next.databases.contains_key(&id) {
            next.archive.removals.entry(entry.group).or_default().add_database(id, &entry.name);
        }
    }
}
