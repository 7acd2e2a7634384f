//! The cleanup after moves: control updates the forwards and removes the copies that they leave in the maps.
//!
//! No move waits for this cleanup. The maps that control polls only show which entries need it. Each
//! change rests on maps that were read by quorum after its entry was seen, because an outdated map
//! looks like that of a cell that was rebuilt from empty disks.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use celldb_protocol::CellMap;
use celldb_protocol::moves::{DatabaseAddress, Forward, IncomingMove, MoveChange};

const MAX_CHAIN_LENGTH: usize = 64;

/// The known maps, by cell name.
#[derive(Clone)]
pub(crate) struct RegionMaps<'a>(pub BTreeMap<&'a str, Arc<CellMap>>);

impl RegionMaps<'_> {
    /// Returns a forward that leads as far along the chain of `forward` as the maps show, or `None`
    /// if the database has been deleted.
    pub fn resolve_forward(&self, forward: &Forward) -> Option<Forward> {
        let mut resolved = self.follow_chain(forward).last().unwrap_or(forward).clone();
        resolved.entry = forward.entry.clone();
        let DatabaseAddress { cell, database } = &resolved.target;
        let Some(map) = self.0.get(cell.as_str()) else { return Some(resolved) };
        if let Some(entry) = map.databases.get(database)
            && entry.name == forward.entry.name
        {
            resolved.entry.credentials = entry.credentials.clone();
        }
        (!map.is_removed(*database)).then_some(resolved)
    }

    /// Returns whether the map of the cell that `forward` leads to has neither its database nor the
    /// next forward. That map is then outdated, or the database is gone.
    pub fn is_dangling(&self, forward: &Forward) -> bool {
        let DatabaseAddress { cell, database } = &forward.target;
        self.0.get(cell.as_str()).is_some_and(|map| {
            let next = map.moves.forwards.get(database).map(|next| &next.entry);
            let entry = map.databases.get(database).or(next);
            entry.is_none_or(|entry| entry.name != forward.entry.name)
        })
    }

    /// Returns the cells whose current maps decide about the cleanup that these maps suggest.
    pub fn list_cells_to_refresh(&self) -> BTreeSet<String> {
        let forwards = self.list_forwards().filter(|forward| self.plan_forward(forward).is_some());
        let chains = forwards.flat_map(|forward| self.follow_chain(forward));
        let copies = self.0.values().flat_map(|map| map.moves.incoming.values());
        let sources = copies.filter(|copy| self.has_ended(copy)).map(|copy| &copy.source_cell);
        chains.map(|forward| &forward.target.cell).chain(sources).cloned().collect()
    }

    /// Returns the cells at both ends of the forwards and unfinished copies of the selected names.
    pub fn list_involved_cells(&self, is_selected: impl Fn(&String) -> bool) -> BTreeSet<&str> {
        let mut cells = BTreeSet::new();
        for (&cell, map) in &self.0 {
            let (forwards, copies) = (map.moves.forwards.values(), map.moves.incoming.values());
            let targets = forwards.map(|forward| (&forward.entry.name, &forward.target.cell));
            let sources = copies.map(|copy| (&copy.entry.name, &copy.source_cell));
            for (_, other_cell) in targets.chain(sources).filter(|(name, _)| is_selected(name)) {
                cells.extend([cell, other_cell.as_str()]);
            }
        }
        cells
    }

    /// Returns the changes that bring the forwards of `map` up to date, and remove the copies that
    /// aborted moves have left in it. All maps of `self` must have been refreshed after `map` was read.
    pub fn list_cleanup_changes(&self, map: &CellMap) -> Vec<MoveChange> {
        let updates = map.moves.forwards.iter().filter_map(|(&database, current)| {
            Some(MoveChange::UpdateForward { database, forward: self.plan_forward(current)? })
        });
        let orphans = map.moves.incoming.iter().filter(|(_, incoming)| self.has_ended(incoming));
        updates.chain(orphans.map(|(&database, _)| MoveChange::Discard { database })).collect()
    }

    pub fn list_forwards(&self) -> impl Iterator<Item = &Forward> {
        self.0.values().flat_map(|map| map.moves.forwards.values())
    }

    /// Counts the databases that are on their way to `cell`.
    pub fn count_arrivals(&self, cell: &str) -> usize {
        let moves = self.0.values().flat_map(|map| map.moves.list_active_moves());
        moves.filter(|(_, outgoing)| outgoing.destination == cell).count()
    }

    /// Returns the replacement of `forward`, if it needs one. Only the first link of its chain is
    /// older than the maps, so a chain that dangles further on is removed from its end.
    fn plan_forward(&self, forward: &Forward) -> Option<Option<Forward>> {
        if self.is_dangling(forward) {
            return Some(None);
        }
        let resolved = self.resolve_forward(forward)?;
        (resolved != *forward && !self.is_dangling(&resolved)).then_some(Some(resolved))
    }

    /// Iterates over `forward` and those that it leads to.
    fn follow_chain<'a>(&'a self, forward: &'a Forward) -> impl Iterator<Item = &'a Forward> {
        let find_next = |&Forward { entry, target }: &&'a Forward| {
            let next = self.0.get(target.cell.as_str())?.moves.forwards.get(&target.database);
            next.filter(|next| next.entry.name == entry.name)
        };
        // A chain has no cycle, unless a cell was rebuilt from empty disks.
        std::iter::successors(Some(forward), find_next).take(MAX_CHAIN_LENGTH)
    }

    /// A move ends only by an abort or after its activation, which `Discard` then cannot undo.
    fn has_ended(&self, copy: &IncomingMove) -> bool {
        self.0.get(copy.source_cell.as_str()).is_some_and(|source| {
            let IncomingMove { attempt, .. } = copy;
            let entry = source.databases.get(&attempt.database);
            let active_move = source.moves.find_active_move(attempt.database);
            entry.is_none_or(|entry| !copy.is_copy_of(entry))
                || (source.version >= attempt.begin_version
                    && active_move.is_none_or(|outgoing| !outgoing.attempt.is_same_move(attempt)))
        })
    }
}
