//! Looks for a later database of a name than the newest one in the archives. That an archive lacks
//! one proves nothing by itself: it may be behind, or may never have learned the name.

use std::collections::{BTreeMap, BTreeSet};

use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;

use super::catalog::ArchivedGroup;
use super::namesakes::ArchivedDatabase;
use super::{RestoreRequest, RestoreTarget};
use crate::archiver::get_time_tolerance;
use crate::format::state::Arrival;
use crate::store::StoreResult;

/// Returns why another database may have had the name after `newest`, and by the target of `request`.
pub(super) fn find_possible_successor(
    config: &RegionConfig,
    request: &RestoreRequest,
    groups: &[ArchivedGroup],
    namesakes: &[ArchivedDatabase],
    newest: &ArchivedDatabase,
) -> Option<String> {
    if namesakes.iter().any(|other| may_follow(other, newest, namesakes, request.target)) {
        return Some(
            "it was deleted and created again, and the archives cannot tell which of the two had \
             the name at that time"
                .to_owned(),
        );
    }
    if let Some(group) = find_unknown_name(groups, newest) {
        return Some(format!("the archive of {} lacks the names of some", group.cell.name));
    }
    if let Some(reason) = describe_unadopted_history(groups, newest) {
        return Some(reason);
    }
    let list_own_groups = |cell: &str| list_own_groups(groups, cell);
    let is_selected = |cell: &str| request.source_cell.as_ref().is_none_or(|name| name == cell);
    let mut known_cells = request.live_histories.keys().filter(|cell| is_selected(cell));
    if let Some(cell) = known_cells
        .clone()
        .find(|cell| has_unarchived_namesake(cell, &list_own_groups(cell), request, newest))
    {
        return Some(format!("{cell} has one that it has not archived"));
    }
    if let Some(cell) =
        known_cells.find(|cell| has_unarchived_names(cell, &list_own_groups(cell), request, newest))
    {
        return Some(format!("{cell} has deleted some whose names it has not archived"));
    }
    let silent_cell = config.cells.iter().find(|cell| {
        request.source_cell.is_none()
            && !request.live_histories.contains_key(&cell.name)
            && !is_current(cell, &list_own_groups(&cell.name), request.target.get_max_time())
    });
    if let Some(cell) = silent_cell {
        return Some(format!("{} does not answer, and its archive is behind", cell.name));
    }
    let later_cell = config.cells.iter().find(|cell| {
        request.source_cell.is_none()
            && (cell.archive.is_none() || has_later_archive(cell, groups, newest))
    });
    // A database that has moved is restored as one of its destination.
    let source_cell = newest.find_destination().map_or(&*newest.group.cell.name, |(cell, _)| cell);
    later_cell.map(|cell| {
        let name = &cell.name;
        let reason = match cell.archive {
            Some(_) => format!("the archive of {name} starts after this one ended, and may lack"),
            None => format!("{name} has no archive that would show"),
        };
        format!(
            "{reason} an earlier incarnation of that cell (--source-cell {source_cell} ignores it)"
        )
    })
}

/// Returns whether an archive or a cell map shows a database that may have taken the name from `newest`.
pub(super) fn has_known_successor(
    request: &RestoreRequest,
    groups: &[ArchivedGroup],
    namesakes: &[ArchivedDatabase],
    newest: &ArchivedDatabase,
) -> bool {
    namesakes.iter().any(|other| may_follow(other, newest, namesakes, request.target))
        || (request.live_histories.keys()).any(|cell| {
            has_unarchived_namesake(cell, &list_own_groups(groups, cell), request, newest)
        })
}

fn list_own_groups<'a, 'b>(
    groups: &'b [ArchivedGroup<'a>],
    cell: &str,
) -> Vec<&'b ArchivedGroup<'a>> {
    groups.iter().filter(|group| group.cell.name == cell && !group.is_adopted).collect()
}

/// Describes a history that its cell has not adopted, and that has outlasted `newest`.
pub(super) fn describe_unadopted_history(
    groups: &[ArchivedGroup],
    newest: &ArchivedDatabase,
) -> Option<String> {
    let (cell, id) = groups.iter().find_map(|group| {
        let (end_time, id) = group.unadopted_history?;
        (end_time > newest.get_min_end_time()).then_some((&group.cell.name, id))
    })?;
    let adopted_groups = groups.iter().filter(|group| group.is_adopted && group.cell.name == *cell);
    let ids = BTreeSet::from_iter(adopted_groups.map(|group| group.history.id).chain([id]));
    let arguments = Vec::from_iter(ids.iter().map(ToString::to_string)).join(" ");
    Some(format!(
        "{cell} has not adopted its later history {id} (`celldb archive adopt --cell {cell} \
         {arguments}` does)"
    ))
}

/// Returns whether all histories of `cell` began after `newest` may have ended. Nothing distinguishes
/// a cell that was added then from one that was rebuilt without its history.
fn has_later_archive(
    cell: &CellConfig,
    groups: &[ArchivedGroup],
    newest: &ArchivedDatabase,
) -> bool {
    let cell_groups = groups.iter().filter(|group| group.cell.name == cell.name);
    // Nothing dates the start of a history of format 1.
    if cell_groups.clone().any(|group| group.state.legacy_lsn > Lsn::ZERO) {
        return false;
    }
    let start_time = cell_groups.map(|group| group.state.get_max_start_time()).min();
    // Cells that start together have their first rounds within the tolerance.
    let max_start_time = newest.get_min_end_time() + get_time_tolerance(&cell.settings);
    cell.name != newest.group.cell.name
        && start_time.unwrap_or_else(Timestamp::now) > max_start_time
}

/// Returns when the last database of each name was deleted, among those that only tombstone objects
/// record. It reads those of `name`, or all.
pub(super) async fn read_expired_deletions(
    groups: &[ArchivedGroup<'_>],
    name: Option<&str>,
) -> StoreResult<BTreeMap<String, Timestamp>> {
    let histories =
        BTreeMap::from_iter(groups.iter().map(|group| (group.history.id, &group.history)));
    let mut tombstones = Vec::new();
    for history in histories.values() {
        tombstones.extend(history.list_tombstones(name).await?);
    }
    tombstones.sort_by_key(|tombstone| tombstone.deletion_time);
    Ok(tombstones.into_iter().map(|tombstone| (tombstone.name, tombstone.deletion_time)).collect())
}

/// Returns a group that may have had a database of any name after `newest`.
pub(super) fn find_unknown_name<'a, 'b>(
    groups: &'b [ArchivedGroup<'a>],
    newest: &ArchivedDatabase,
) -> Option<&'b ArchivedGroup<'a>> {
    let is_deleted = newest.get_state().deletion_time.is_some();
    groups.iter().find(|group| {
        (is_deleted || group.history.id != newest.group.history.id)
            && group.state.unknown_name_time > Some(newest.get_min_end_time())
    })
}

fn may_follow<'a>(
    other: &ArchivedDatabase<'a>,
    newest: &ArchivedDatabase<'a>,
    namesakes: &[ArchivedDatabase<'a>],
    target: RestoreTarget,
) -> bool {
    let state = other.get_state();
    // The replay decides whether the state at the cutover is recent enough for a time.
    let is_continuation = match target {
        RestoreTarget::Time(_) => newest.is_origin_of(other, namesakes),
        _ => newest.has_moved_to(other) && state.deletion_time.is_none(),
    };
    !other.is_same(newest)
        && state.arrival != Arrival::Copying
        && !is_continuation
        && state.absence_time < target.get_max_time()
        && !other.precedes(newest, namesakes)
}

/// Returns whether the map of `cell` has had a database of the name that its archive lacks.
fn has_unarchived_namesake(
    cell: &str,
    own_groups: &[&ArchivedGroup],
    request: &RestoreRequest,
    newest: &ArchivedDatabase,
) -> bool {
    let is_unarchived = |group: GroupId, id: DatabaseId, removal_index: Option<u64>| {
        let Some(ArchivedGroup { state, .. }) = own_groups.iter().find(|own| own.id == group)
        else {
            // An adoption supersedes the databases that the cell has deleted before it.
            return !(newest.is_adopted_by(cell) && removal_index.is_some());
        };
        state.time < request.target.get_max_time()
            && removal_index.is_none_or(|index| index >= state.removal_count)
            && state.databases.get(&id).is_none_or(|database| database.arrival == Arrival::Copying)
    };
    let live_database = request.live_database.as_ref().filter(|live| live.cell == cell);
    let mut removals = request.removals.get(cell).into_iter().flatten();
    live_database.is_some_and(|live| is_unarchived(live.group, live.id, None))
        || removals.any(|(&group, removals)| {
            let mut databases = removals.list_databases();
            databases.any(|(index, id, name)| {
                name == request.name && is_unarchived(group, id, Some(index))
            })
        })
}

/// Returns whether the map of `cell` has dropped the name of a removal that its archive lacks.
fn has_unarchived_names(
    cell: &str,
    own_groups: &[&ArchivedGroup],
    request: &RestoreRequest,
    newest: &ArchivedDatabase,
) -> bool {
    request.removals.get(cell).into_iter().flatten().any(|(&group, removals)| {
        let dropped_count = removals.list_databases().next().map_or(0, |(index, ..)| index);
        match own_groups.iter().find(|own| own.id == group) {
            Some(ArchivedGroup { state, .. }) => {
                state.time < request.target.get_max_time() && state.removal_count < dropped_count
            }
            None => dropped_count > 0 && !newest.is_adopted_by(cell),
        }
    })
}

fn is_current(cell: &CellConfig, own_groups: &[&ArchivedGroup], max_time: Timestamp) -> bool {
    let min_time = max_time.min(Timestamp::now()) - get_time_tolerance(&cell.settings);
    own_groups.iter().map(|group| group.state.time).min() >= Some(min_time)
}

#[cfg(test)]
mod tests {
    use celldb_config::{ArchiveLocation, Secret};
    use jiff::SignedDuration;

    use super::*;
    use crate::HistoryId;
    use crate::format::History;
    use crate::format::state::{DatabaseState, GroupState};
    use crate::identity::claim_history;
    use crate::restore::catalog::read_catalog;
    use crate::store::Store;

    /// Returns whether a history that begins now with `state` counts as later than a database of
    /// another cell that was deleted at `deletion_time`.
    async fn is_history_later(state: GroupState, deletion_time: Timestamp) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let location = ArchiveLocation::Directory(directory.path().into());
        let [first_cell, second_cell] = ["cell1", "cell2"].map(|name| CellConfig {
            name: name.to_owned(),
            secret: Secret::generate(),
            archive: Some(location.clone()),
            settings: Default::default(),
            nodes: Vec::new(),
        });
        let (store, history_id) = (Store::open(&location).unwrap(), HistoryId(1));
        claim_history(&store, "cell2", history_id, crate::sites::Site(0), Timestamp::MAX)
            .await
            .unwrap();
        History::new(&store, history_id).store_head(GroupId(1), &state).await.unwrap();
        let groups = read_catalog(&second_cell, &BTreeMap::new(), None).await.groups;

        let database = DatabaseState {
            deletion_time: Some(deletion_time),
            last_seen_time: deletion_time,
            ..DatabaseState::default()
        };
        let id = DatabaseId(1);
        let state = GroupState { databases: [(id, database)].into(), ..state }.into();
        let group = ArchivedGroup { cell: &first_cell, state, ..groups[0].clone() };
        has_later_archive(&second_cell, &groups, &ArchivedDatabase { group, id })
    }

    #[tokio::test]
    async fn dates_history_of_earlier_release_by_its_identity() {
        let add_hours = |hours| Timestamp::now() + SignedDuration::from_hours(hours);
        let state = GroupState { sequence: 1, time: add_hours(3), ..GroupState::default() };
        assert!(!is_history_later(state.clone(), add_hours(1)).await);
        assert!(is_history_later(state.clone(), add_hours(-1)).await);

        let legacy_state = GroupState { legacy_lsn: Lsn(1), ..state.clone() };
        assert!(!is_history_later(legacy_state, add_hours(-1)).await);

        let mut dated_state = state;
        dated_state.record_start_time(add_hours(2));
        assert!(is_history_later(dated_state, add_hours(1)).await);
    }
}
