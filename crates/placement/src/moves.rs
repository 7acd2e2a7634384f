//! Applies the steps of a move to the map of the source or the destination.

use celldb_protocol::map_service::{MapChangeError, NewDatabase};
use celldb_protocol::moves::{
    Forward, IncomingMove, MoveAttempt, MoveChange, MoveState, OutgoingMove,
};
use celldb_protocol::{CellMap, DatabaseId, Epoch, GroupId};

use crate::change::{ChangeResult, count_databases, reject, require, validate_database_name};

/// Bounds the size of the map. A forward lasts until it is dropped or its database is deleted.
const MAX_FORWARD_COUNT: usize = 8192;

/// After a rollback, a cell skips the ids that it may have lost, which are a million for each second.
/// It never allocates this many between two steps of one move.
const MIN_SKIPPED_ID_COUNT: u64 = 1_000_000;

/// `next` is a copy of `map`. Every step may arrive again after any later step.
pub(crate) fn apply_move_change(
    next: &mut CellMap,
    map: &CellMap,
    change: &MoveChange,
) -> ChangeResult {
    match change {
        MoveChange::Begin { database, destination } => begin_move(next, *database, destination)?,
        MoveChange::Cancel { database } => {
            if let Some(outgoing) = next.moves.outgoing.get_mut(database)
                && outgoing.is_active()
            {
                outgoing.state = MoveState::Cancelling;
            }
        }
        MoveChange::Claim(attempt) => get_claimable_move(next, attempt)?.attempt = *attempt,
        MoveChange::Abort { attempt, reason } => {
            get_claimable_move(next, attempt)?.state =
                MoveState::Aborted { reason: reason.clone() };
        }
        MoveChange::Checkpoint { attempt, checkpoint } => {
            let outgoing = get_claimable_move(next, attempt)?;
            if outgoing.state != MoveState::Cancelling {
                outgoing.state = MoveState::Resumable(*checkpoint);
            }
        }
        MoveChange::Resume { database, source_cell, attempt } => {
            let copy = next.moves.incoming.get_mut(database).filter(|copy| {
                copy.source_cell == *source_cell
                    && copy.attempt.is_same_move(attempt)
                    && copy.attempt.epoch <= attempt.epoch
            });
            copy.ok_or_else(|| reject_attempt(attempt))?.attempt = *attempt;
        }
        MoveChange::Prepare(incoming) => prepare_copy(next, map, incoming)?,
        MoveChange::Activate { database, source_cell, attempt, lsn_offset } => {
            activate_copy(next, *database, (source_cell, attempt), *lsn_offset)?;
        }
        MoveChange::Finish { database, target } => {
            if let Some(entry) = next.databases.remove(database) {
                remove_move_state(next, *database);
                next.moves.forwards.insert(*database, Forward { entry, target: target.clone() });
            }
        }
        MoveChange::Discard { database } => discard_copy(next, *database),
        MoveChange::UpdateForward { database, forward: Some(forward) } => {
            if let Some(current) = next.moves.forwards.get_mut(database) {
                current.target = forward.target.clone();
                current.entry.credentials = forward.entry.credentials.clone();
            }
        }
        MoveChange::UpdateForward { database, forward: None } => {
            if let Some(forward) = next.moves.forwards.remove(database) {
                next.deleted_databases.insert(*database, forward.entry.group);
            }
        }
    }
    Ok(())
}

/// The destination has a copy of a moving database's entry, which must stay valid. A change for
/// a database that has left comes from an outdated map, and would miss it.
pub(crate) fn require_no_move(map: &CellMap, database: DatabaseId) -> ChangeResult {
    if let Some(Forward { entry, target }) = map.moves.forwards.get(&database) {
        return Err(reject(format!(
            "database {:?} has just been moved to {}; run the command again",
            entry.name, target.cell
        )));
    }
    match map.databases.get(&database).zip(map.moves.find_active_move(database)) {
        Some((entry, outgoing)) => Err(reject(format!(
            "database {:?} is being moved to {}",
            entry.name, outgoing.destination
        ))),
        None => Ok(()),
    }
}

/// An activation cannot be refused, so the name of a copy must stay unused.
pub(crate) fn require_no_arrival(map: &CellMap, databases: &[NewDatabase]) -> ChangeResult {
    let mut names = map.moves.incoming.values().map(|incoming| &incoming.entry.name);
    let name = names.find(|name| databases.iter().any(|database| database.name == **name));
    name.map_or(Ok(()), |name| Err(MapChangeError::DatabaseExists { name: name.clone() }))
}

pub(crate) fn remove_move_state(map: &mut CellMap, database: DatabaseId) {
    map.moves.outgoing.remove(&database);
    map.moves.lsn_offsets.remove(&database);
}

fn begin_move(map: &mut CellMap, database: DatabaseId, destination: &str) -> ChangeResult {
    require(map.databases.contains_key(&database), || {
        format!("database {database} does not exist")
    })?;
    require(!map.staged_databases.contains(&database), || {
        format!("database {database} is still being loaded")
    })?;
    require(map.find_quarantine(database).is_none(), || {
        format!("database {database} is quarantined")
    })?;
    let active_move = map.moves.find_active_move(database);
    if active_move.is_some_and(|outgoing| outgoing.destination == destination) {
        return Ok(());
    }
    require_no_move(map, database)?;
    let forward_count = map.moves.forwards.len() + map.moves.list_active_moves().count();
    require(forward_count < MAX_FORWARD_COUNT, || {
        format!(
            "the cell has {MAX_FORWARD_COUNT} forwards, which is its limit; `celldb db move --drop-forwards` removes some"
        )
    })?;
    let attempt = MoveAttempt { database, begin_version: map.version + 1, epoch: Epoch::default() };
    let destination = destination.to_owned();
    let outgoing = OutgoingMove { destination, attempt, state: MoveState::Running };
    map.moves.outgoing.insert(database, outgoing);
    Ok(())
}

fn get_claimable_move<'a>(
    map: &'a mut CellMap,
    attempt: &MoveAttempt,
) -> ChangeResult<&'a mut OutgoingMove> {
    let outgoing = map.moves.outgoing.get_mut(&attempt.database).filter(|outgoing| {
        outgoing.is_active()
            && outgoing.attempt.is_same_move(attempt)
            && outgoing.attempt.epoch <= attempt.epoch
    });
    outgoing.ok_or_else(|| reject_attempt(attempt))
}

fn prepare_copy(next: &mut CellMap, map: &CellMap, incoming: &IncomingMove) -> ChangeResult {
    let IncomingMove { source_cell, attempt, entry } = incoming;
    let previous = map.moves.incoming.iter().find(|(_, other)| {
        other.source_cell == *source_cell && other.attempt.is_same_move(attempt)
    });
    match previous {
        // A source that was rebuilt from empty disks repeats its identifiers and versions.
        Some((&database, other)) if !other.is_copy_of(entry) => discard_copy(next, database),
        Some((_, other)) if other.attempt.epoch > attempt.epoch => {
            return Err(reject_attempt(attempt));
        }
        Some((_, other)) if other.attempt.epoch == attempt.epoch => return Ok(()),
        Some((&database, _)) => discard_copy(next, database),
        None => {}
    }
    validate_database_name(&entry.name)?;
    if map.databases.values().any(|other| other.name == entry.name) && !map.is_local_move(incoming)
    {
        return Err(MapChangeError::DatabaseExists { name: entry.name.clone() });
    }
    let mut copy = incoming.clone();
    copy.entry.group =
        select_group_for_copy(map).ok_or_else(|| reject("the cell has no data group".into()))?;
    next.last_database_id.0 += 1;
    next.moves.incoming.insert(next.last_database_id, copy);
    Ok(())
}

/// A copy may be large, so it goes to the smallest of the groups that receive the fewest others.
fn select_group_for_copy(map: &CellMap) -> Option<GroupId> {
    let count_copies =
        |group| map.moves.incoming.values().filter(|copy| copy.entry.group == group).count();
    let groups = count_databases(map).into_iter();
    groups
        .min_by_key(|&(group, count)| (count_copies(group), map.get_usage(group).page_bytes, count))
        .map(|(group, _)| group)
}

/// Succeeds without effect if the copy is already a database, or has been one.
fn activate_copy(
    map: &mut CellMap,
    database: DatabaseId,
    (source_cell, attempt): (&str, &MoveAttempt),
    lsn_offset: u64,
) -> ChangeResult {
    let is_expected = match map.moves.incoming.get(&database) {
        Some(copy) => copy.source_cell == source_cell && copy.attempt.is_same_move(attempt),
        None => {
            // A skipped id counts as removed too, but its copy has never been activated.
            let may_be_skipped = map.last_database_id.0 >= database.0 + MIN_SKIPPED_ID_COUNT;
            (map.is_removed(database) && !may_be_skipped)
                || map.moves.lsn_offsets.get(&database) == Some(&lsn_offset)
        }
    };
    require(is_expected, || {
        format!(
            "database {database} is not the copy of database {} of {source_cell}",
            attempt.database
        )
    })?;
    if let Some(copy) = map.moves.incoming.remove(&database) {
        map.databases.insert(database, copy.entry);
        map.moves.lsn_offsets.insert(database, lsn_offset);
    }
    Ok(())
}

fn discard_copy(map: &mut CellMap, database: DatabaseId) {
    if let Some(incoming) = map.moves.incoming.remove(&database) {
        map.deleted_databases.insert(database, incoming.entry.group);
    }
}

fn reject_attempt(attempt: &MoveAttempt) -> MapChangeError {
    reject(format!(
        "the move of database {} has ended, or has an epoch above {}",
        attempt.database, attempt.epoch
    ))
}
