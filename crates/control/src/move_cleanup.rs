//! The cleanup after moves: control updates the forwards and removes the copies that they leave in the maps.
//!
//! No move waits for this cleanup. It reads maps that may be stale, and is safe because each
//! condition that it acts on stays true once it has become true.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::CellMap;
use celldb_protocol::moves::{DatabaseAddress, Forward, IncomingMove, MoveChange};

const MAX_CHAIN_LENGTH: usize = 64;

/// The known maps, by cell name.
pub(crate) struct RegionMaps<'a>(pub BTreeMap<&'a str, Arc<CellMap>>);

impl RegionMaps<'_> {
    /// Returns a forward that leads as far along the chain of `forward` as the maps show, or `None`
    /// if the database has been deleted.
    pub fn resolve_forward(&self, forward: &Forward) -> Option<Forward> {
        let mut resolved = forward.clone();
        // A chain has no cycle, unless a cell was rebuilt from empty disks.
        for _ in 0..MAX_CHAIN_LENGTH {
            let DatabaseAddress { cell, database } = &resolved.target;
            let Some(map) = self.0.get(cell.as_str()) else { break };
            if let Some(next) = map.moves.forwards.get(database) {
                resolved.target = next.target.clone();
            } else if map.is_removed(*database) {
                return None;
            } else {
                let entry =
                    map.databases.get(database).filter(|entry| entry.name == forward.entry.name);
                resolved.entry.credentials = entry.unwrap_or(&forward.entry).credentials.clone();
                break;
            }
        }
        Some(resolved)
    }

    /// Returns the changes that bring the forwards of `map` up to date, and remove the copies that
    /// aborted moves have left in it.
    pub fn list_cleanup_changes(&self, map: &CellMap) -> Vec<MoveChange> {
        let updates = map.moves.forwards.iter().filter_map(|(&database, current)| {
            let forward = self.resolve_forward(current);
            (forward.as_ref() != Some(current))
                .then_some(MoveChange::UpdateForward { database, forward })
        });
        let orphans = map.moves.incoming.iter().filter(|(_, incoming)| self.has_ended(incoming));
        updates.chain(orphans.map(|(&database, _)| MoveChange::Discard { database })).collect()
    }

    /// Counts the databases that are on their way to `cell`.
    pub fn count_arrivals(&self, cell: &str) -> usize {
        let moves = self.0.values().flat_map(|map| map.moves.list_active_moves());
        moves.filter(|(_, outgoing)| outgoing.destination == cell).count()
    }

    /// A move ends only by an abort or after its activation, which `Discard` then cannot undo.
    fn has_ended(&self, IncomingMove { source_cell, attempt, .. }: &IncomingMove) -> bool {
        self.0.get(source_cell.as_str()).is_some_and(|source| {
            let active_move = source.moves.find_active_move(attempt.database);
            source.version >= attempt.begin_version
                && active_move.is_none_or(|outgoing| !outgoing.attempt.is_same_move(attempt))
        })
    }
}
