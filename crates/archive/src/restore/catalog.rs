//! The databases and histories that the archives of a region hold.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, anyhow, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::GroupId;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;

use super::namesakes::{ArchivedDatabase, select_newest};
use super::successors::{describe_unadopted_history, find_unknown_name, read_expired_deletions};
use crate::format::History;
use crate::format::state::GroupState;
use crate::identity::{
    ReadableHistories, find_any_identity, find_identity_time, get_location, list_history_ids,
    list_readable_histories,
};
use crate::store::{Store, StoreError, StoreResult};
use crate::{HistoryId, LiveHistories};

const CONCURRENT_GROUP_COUNT: usize = 16;

#[derive(Clone)]
pub(super) struct ArchivedGroup<'a> {
    pub cell: &'a CellConfig,
    pub history: History,
    /// Whether `history` is that of an earlier incarnation, which has ended at `state.time`.
    pub is_adopted: bool,
    /// Whether `history` began when the cell was rolled back or cloned.
    pub is_fork: bool,
    pub id: GroupId,
    pub state: Rc<GroupState>,
    /// The last history of `cell` that it may not restore from, with the time of its end.
    pub unadopted_history: Option<(Timestamp, HistoryId)>,
}

/// What can be read of one cell's archive.
pub(super) struct CellCatalog<'a> {
    pub groups: Vec<ArchivedGroup<'a>>,
    /// Why `groups` is incomplete.
    pub error: Option<anyhow::Error>,
}

pub struct ArchivedNames {
    pub names: Vec<String>,
    /// Why `names` is incomplete.
    pub error: Option<anyhow::Error>,
}

/// What an operator needs to recognize a history.
pub struct HistorySummary {
    pub id: HistoryId,
    /// `None` in format 1, or if the identity is unreadable.
    pub cell: Option<String>,
    pub adopted_histories: BTreeSet<HistoryId>,
    pub database_count: usize,
    pub end_time: Option<Timestamp>,
}

/// Returns the cells that have an archive: all of them, or the one named `cell_name`.
pub(super) fn list_archived_cells<'a>(
    config: &'a RegionConfig,
    cell_name: Option<&str>,
) -> anyhow::Result<Vec<&'a CellConfig>> {
    if let Some(name) = cell_name {
        let cell = config.get_cell(name)?;
        return get_location(cell).map(|_| vec![cell]);
    }
    let cells: Vec<_> = config.cells.iter().filter(|cell| cell.archive.is_some()).collect();
    ensure!(!cells.is_empty(), "no cell has archived anything; see `archive` in the configuration");
    Ok(cells)
}

/// Reads every group of every history from which `cell` may restore, or only `selected_group`.
pub(super) async fn read_catalog<'a>(
    cell: &'a CellConfig,
    live_histories: &LiveHistories,
    selected_group: Option<GroupId>,
) -> CellCatalog<'a> {
    let mut groups = Vec::new();
    let read_histories = async {
        let (store, mut outcome) = (Store::open(get_location(cell)?)?, Ok(()));
        let ReadableHistories { ids, error } =
            list_readable_histories(&store, &cell.name, live_histories).await?;
        for (index, history) in ids.iter().map(|&id| History::new(&store, id)).enumerate() {
            for result in read_groups(&history, selected_group).await {
                outcome = outcome.and(result.map(|(id, state)| {
                    let (history, is_adopted) = (history.clone(), index > 0);
                    groups.push(ArchivedGroup {
                        cell,
                        history,
                        is_adopted,
                        id,
                        state: state.into(),
                        unadopted_history: None,
                        is_fork: false,
                    });
                }));
            }
        }
        outcome.with_context(|| format!("cannot read the archive of {}", cell.name))?;
        if selected_group.is_none() {
            record_start_times(&store, &ids, &mut groups).await?;
            record_missing_histories(&store, cell, &ids, &mut groups).await?;
            let all_ids = list_history_ids(&store).await?;
            let other_ids = all_ids.iter().copied().filter(|id| !ids.contains(id));
            let unadopted_history = find_unadopted_history(&store, cell, other_ids).await?;
            for group in &mut groups {
                group.unadopted_history = unadopted_history;
                group.is_fork = all_ids.iter().any(|&parent| group.history.id.is_fork_of(parent));
            }
        }
        error.map_or(Ok(()), Err)
    };
    let error = read_histories.await.err();
    CellCatalog { groups, error }
}

/// Dates the `groups` that an earlier release has begun by the identity of their history. Their oldest
/// database may be much younger than that, and they may have none.
async fn record_start_times(
    store: &Store,
    ids: &[HistoryId],
    groups: &mut [ArchivedGroup<'_>],
) -> StoreResult {
    for &id in ids {
        let undated_groups = Vec::from_iter(
            groups
                .iter_mut()
                .filter(|group| group.history.id == id && !group.state.has_start_time()),
        );
        if !undated_groups.is_empty()
            && let Some(time) = find_identity_time(&History::new(store, id)).await?
        {
            for group in undated_groups {
                Rc::make_mut(&mut group.state).record_start_time(time);
            }
        }
    }
    Ok(())
}

/// Sets `unknown_name_time` for each history that one of `ids` has adopted, and that `groups` lacks,
/// as after the deletion of its directory. Its databases may have had any name until the adopting history began.
async fn record_missing_histories(
    store: &Store,
    cell: &CellConfig,
    ids: &[HistoryId],
    groups: &mut [ArchivedGroup<'_>],
) -> anyhow::Result<()> {
    let mut end_times = BTreeMap::new();
    for &id in ids {
        let identity = match find_any_identity(&History::new(store, id)).await {
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        let own_groups = groups.iter().filter(|group| group.history.id == id);
        let start_time = own_groups.map(|group| group.state.get_max_start_time()).min();
        for adopted_id in identity.into_iter().flat_map(|identity| identity.adopted_histories) {
            let end_time = end_times.entry(adopted_id).or_insert(Timestamp::MAX);
            *end_time = start_time.map_or(*end_time, |time| time.min(*end_time));
        }
    }
    for (id, end_time) in end_times {
        if groups.iter().any(|group| group.history.id == id) {
            continue;
        }
        ensure!(!groups.is_empty(), "the adopted history {id} of {} is missing", cell.name);
        for group in &mut *groups {
            let state = Rc::make_mut(&mut group.state);
            state.unknown_name_time = state.unknown_name_time.max(Some(end_time));
        }
    }
    Ok(())
}

/// Returns the history that has ended last among those of `ids` that `cell` has written, and that may
/// have had a database. One with unreadable heads may have ended at any time.
async fn find_unadopted_history(
    store: &Store,
    cell: &CellConfig,
    ids: impl Iterator<Item = HistoryId>,
) -> StoreResult<Option<(Timestamp, HistoryId)>> {
    let mut last_history = None;
    for id in ids {
        let history = History::new(store, id);
        let is_of_cell = match find_any_identity(&history).await {
            Err(error) if error.is_damage() => true,
            result => result?.is_some_and(|identity| identity.cell == cell.name),
        };
        if !is_of_cell {
            continue;
        }
        for result in read_groups(&history, None).await {
            let end_time = result.map_or(Some(Timestamp::MAX), |(_, state)| {
                (!state.databases.is_empty() || state.removal_count > 0).then_some(state.time)
            });
            last_history = last_history.max(end_time.map(|time| (time, id)));
        }
    }
    Ok(last_history)
}

/// A group that is unreadable does not hide the others.
async fn read_groups(
    history: &History,
    selected_group: Option<GroupId>,
) -> Vec<StoreResult<(GroupId, GroupState)>> {
    // The state of format 1 is read first, because it is deleted after the heads are written.
    let legacy_groups = history.read_legacy_groups().await;
    let mut groups = match history.list_groups().await {
        Ok(groups) => groups,
        Err(error) => return vec![Err(error)],
    };
    let mut results: Vec<_> = match legacy_groups {
        Ok(states) => states.into_iter().filter(|(id, _)| !groups.contains(id)).map(Ok).collect(),
        Err(error) => vec![Err(error)],
    };
    let found_count = groups.len() + results.len();
    groups.retain(|&group| selected_group.is_none_or(|selected| selected == group));
    let reads = stream::iter(groups).map(async |group| match history.load_head(group).await {
        Ok(head) => head.state.map(|state| Ok((group, state))).or(head.damage.map(Err)),
        Err(error) => Some(Err(error)),
    });
    let heads: Vec<_> = reads.buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
    results.extend(heads.into_iter().flatten());
    if results.iter().flatten().any(|(_, state)| state.group_count > found_count) {
        results.push(Err(StoreError::Damaged {
            path: history.store.get_path("heads"),
            reason: format!("it has only {found_count} of the groups"),
        }));
    }
    results
}

/// Lists the names whose newest database was not deleted, and is in the cell `cell_name`, if any.
/// It reads only the archives, so it also lists the databases of a cell that is lost. The archives
/// of other cells than `cell_name` count only as far as they are readable. A database that has moved
/// is in its destination, whether or not that has archived it.
pub async fn list_archived_names(
    config: &RegionConfig,
    live_histories: &LiveHistories,
    cell_name: Option<&str>,
) -> anyhow::Result<ArchivedNames> {
    let cells = list_archived_cells(config, None)?;
    let catalogs = join_all(cells.iter().map(|cell| read_catalog(cell, live_histories, None)));
    let is_selected = |cell: &str| cell_name.is_none_or(|name| name == cell);
    let (mut groups, mut first_error) = (Vec::new(), None);
    for (cell, catalog) in cells.iter().zip(catalogs.await) {
        first_error = first_error.or(catalog.error.filter(|_| is_selected(&cell.name)));
        groups.extend(catalog.groups);
    }
    let mut namesakes_by_name = BTreeMap::<_, Vec<_>>::new();
    for group in &groups {
        for (&id, database) in &group.state.databases {
            let namesakes = namesakes_by_name.entry(&database.name).or_default();
            namesakes.push(ArchivedDatabase { group: group.clone(), id });
        }
    }
    let mut expired_times = BTreeMap::new();
    if groups.iter().any(|group| group.is_adopted) {
        expired_times = read_expired_deletions(&groups, None).await?;
    }
    let (mut names, mut uncertain_names) = (Vec::new(), Vec::new());
    for (name, namesakes) in namesakes_by_name {
        let Some(newest) = select_newest(&namesakes, Timestamp::MAX) else { continue };
        if expired_times.get(name).is_some_and(|&time| time > newest.get_min_end_time()) {
            continue;
        }
        let state = newest.get_state();
        let is_listed = match newest.find_destination() {
            Some((cell, _)) => !state.is_tombstone && is_selected(cell),
            None => state.deletion_time.is_none() && is_selected(&newest.group.cell.name),
        };
        let is_uncertain = newest.group.is_adopted
            && (find_unknown_name(&groups, newest).is_some()
                || describe_unadopted_history(&groups, newest).is_some());
        match (is_listed, is_uncertain) {
            (true, false) => names.push(name.clone()),
            (true, true) => uncertain_names.push(name.as_str()),
            (false, _) => {}
        }
    }
    let uncertainty = (!uncertain_names.is_empty()).then(|| {
        let names = uncertain_names.join(" ");
        anyhow!("later databases may have had these names of an adopted history: {names}")
    });
    Ok(ArchivedNames { names, error: first_error.or(uncertainty) })
}

/// Describes every history in the location of `cell`, whoever wrote it, oldest first.
pub async fn summarize_histories(cell: &CellConfig) -> anyhow::Result<Vec<HistorySummary>> {
    let (store, mut summaries) = (Store::open(get_location(cell)?)?, Vec::new());
    for id in list_history_ids(&store).await? {
        let history = History::new(&store, id);
        let identity = find_any_identity(&history).await.ok().flatten();
        let groups = read_groups(&history, None).await.into_iter().flatten();
        let states: Vec<_> = groups.map(|(_, state)| state).collect();
        let databases = states.iter().flat_map(|state| state.databases.values());
        summaries.push(HistorySummary {
            id,
            cell: identity.as_ref().map(|identity| identity.cell.clone()),
            adopted_histories: identity.map_or([].into(), |identity| identity.adopted_histories),
            database_count: databases
                .filter(|database| {
                    database.deletion_time.is_none() && database.get_first_whole_lsn().is_some()
                })
                .count(),
            end_time: states.iter().map(|state| state.time).max(),
        });
    }
    summaries.sort_by_key(|summary| summary.end_time);
    Ok(summaries)
}
