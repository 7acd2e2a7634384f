//! Decides which archived database a name means. Names are reused, databases move, and cells are
//! rebuilt, so the answer is the newest database that had the name at or before the target.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use celldb_config::{CellConfig, RegionConfig};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::catalog::{ArchivedGroup, list_archived_cells, read_catalog};
use super::namesakes::{ArchivedDatabase, list_namesakes, select_newest};
use super::successors::{find_possible_successor, has_known_successor, read_expired_deletions};
use super::{RestoreRequest, RestoreTarget};

/// How long a restore with a source cell waits for the archives of the other cells.
const OTHER_CATALOG_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Source<'a> {
    pub database: ArchivedDatabase<'a>,
    /// Why a later database may have had the name, if this one had ended by the target.
    pub possible_successor: Option<String>,
    /// Whether that later database is known to exist, and only its start is uncertain.
    pub has_known_successor: bool,
    /// Whether the database has moved to a cell that neither has it nor has archived it.
    pub is_destination_lost: bool,
}

/// The database of this name exists, and its cell has not archived it yet.
#[derive(Debug, thiserror::Error)]
#[error("database {0:?} has no base yet")]
pub(super) struct NoBaseYet(pub String);

/// Returns as soon as one archive has the answer, so that the others may be damaged or down.
pub(super) async fn find_source<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
) -> anyhow::Result<Source<'a>> {
    let RestoreRequest { name, target, live_histories, .. } = request;
    let cells = list_archived_cells(config, request.source_cell.as_deref())?;
    let find_certain_source = |groups: &[ArchivedGroup<'a>]| {
        let database = list_namesakes(groups, name).find(|database| database.had_name(request))?;
        Some(Source {
            database,
            possible_successor: None,
            has_known_successor: false,
            is_destination_lost: false,
        })
    };
    let live_location = request.live_database.as_ref().and_then(|database| {
        Some((*cells.iter().find(|cell| cell.name == database.cell)?, database.group))
    });
    if let Some((cell, group)) = live_location
        && let Some(source) =
            find_certain_source(&read_catalog(cell, live_histories, Some(group)).await.groups)
    {
        return Ok(source);
    }

    let (mut groups, mut first_error) = (Vec::new(), None);
    let mut catalogs: FuturesUnordered<_> =
        cells.iter().map(|cell| read_catalog(cell, live_histories, None)).collect();
    while let Some(catalog) = catalogs.next().await {
        // A cell that was rolled back may have archived the old copy of a database that had left it.
        if let Some(source) = find_certain_source(&catalog.groups)
            && !source.database.group.is_fork
        {
            return Ok(source);
        }
        groups.extend(catalog.groups);
        first_error = first_error.or(catalog.error);
    }

    if let Some(source) =
        find_certain_source(&groups).filter(|_| first_error.is_none() || cells.len() == 1)
    {
        return Ok(source);
    }

    let needs_live_database = live_location.is_some() && !matches!(target, RestoreTarget::Time(_));
    let mut namesakes = Vec::from_iter(list_namesakes(&groups, name));
    // The archive of a lost cell may have ended before the database left and returned.
    let is_existing = |database: &ArchivedDatabase| {
        database.get_state().deletion_time.is_none() && !database.group.is_adopted
    };
    if let Some(cell) = &request.source_cell
        && !needs_live_database
        && !select_newest(&namesakes, target.get_max_time()).is_some_and(is_existing)
    {
        let other_cells = list_archived_cells(config, None)?.into_iter();
        let other_cells = other_cells.filter(|other| other.name != *cell);
        namesakes.extend(list_departures(other_cells, request, cell).await);
    }
    let is_known = namesakes.iter().any(ArchivedDatabase::is_whole);
    let database = match (select_newest(&namesakes, target.get_max_time()), first_error) {
        (Some(database), Some(error)) if !needs_live_database && cells.len() > 1 => {
            let cell = &database.group.cell.name;
            return Err(error.context(format!(
                "a later database named {name:?} than that of {cell} may exist; --source-cell \
                 {cell} ignores the other cells"
            )));
        }
        (Some(database), Some(error)) if !needs_live_database => {
            return Err(error.context(format!(
                "a later database named {name:?} may exist; --time {} selects the readable one",
                database.get_state().last_seen_time.min(database.get_watermark().time)
            )));
        }
        (_, Some(error)) => return Err(error),
        _ if needs_live_database => bail!(NoBaseYet(name.clone())),
        _ if !is_known => bail!("no archive has a database named {name:?}"),
        (newest, None) => newest
            .with_context(|| format!("database {name:?} was not archived yet at that time"))?,
    };
    let is_searched = |cell: &str| cells.iter().any(|other: &&CellConfig| other.name == cell);
    let expired_time = read_expired_deletions(&groups, Some(name)).await?.remove(name);
    let possible_successor = match expired_time.filter(|&time| time > database.get_min_end_time()) {
        Some(time) => Some(format!("one that has expired was deleted at {time}")),
        None => find_possible_successor(config, request, &groups, &namesakes, database),
    };
    Ok(Source {
        possible_successor,
        has_known_successor: has_known_successor(request, &groups, &namesakes, database),
        is_destination_lost: matches!(target, RestoreTarget::Latest)
            && database.find_destination().is_some_and(|(cell, _)| is_searched(cell)),
        database: database.clone(),
    })
}

/// Returns the copy to which `database` has moved. It may have commits from before the target, so its
/// archive is needed whatever the source cell of `request`.
pub(super) async fn find_destination<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    database: &ArchivedDatabase<'a>,
    cell_name: &str,
) -> anyhow::Result<ArchivedDatabase<'a>> {
    let find_copy = async {
        let read = read_catalog(config.get_cell(cell_name)?, &request.live_histories, None);
        let catalog =
            timeout(OTHER_CATALOG_TIMEOUT, read).await.context("its archive does not answer")?;
        let copy =
            list_namesakes(&catalog.groups, &request.name).find(|copy| database.has_moved_to(copy));
        copy.ok_or_else(|| {
            catalog.error.unwrap_or_else(|| anyhow!("no archive of that cell has it yet"))
        })
    };
    find_copy.await.with_context(|| {
        format!("the database moved to {cell_name} before that time; an earlier --time restores a state before the move")
    })
}

/// Returns the database of which `copy` is the destination, if its archive is readable.
pub(super) async fn find_origin<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    copy: &ArchivedDatabase<'a>,
) -> anyhow::Result<Option<ArchivedDatabase<'a>>> {
    let cells = list_archived_cells(config, None)?.into_iter();
    let departures = list_departures(cells, request, &copy.group.cell.name).await;
    Ok(departures.into_iter().find(|database| database.has_moved_to(copy)))
}

/// Returns the databases of the requested name that have moved to `destination`, as far as the
/// archives of `cells` are readable. Its own archive may have ended before they arrived.
async fn list_departures<'a>(
    cells: impl Iterator<Item = &'a CellConfig>,
    request: &RestoreRequest,
    destination: &str,
) -> Vec<ArchivedDatabase<'a>> {
    let reads = cells.map(|cell| {
        timeout(OTHER_CATALOG_TIMEOUT, read_catalog(cell, &request.live_histories, None))
    });
    let catalogs = join_all(reads).await.into_iter().flatten();
    let groups = Vec::from_iter(catalogs.flat_map(|catalog| catalog.groups));
    let departures = list_namesakes(&groups, &request.name).filter(|database| {
        database.find_destination().is_some_and(|(cell, _)| cell == destination)
    });
    departures.collect()
}
