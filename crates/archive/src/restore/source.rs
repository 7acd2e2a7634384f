//! Decides which archived database a name means. Names are reused, databases move, and cells are
//! rebuilt, so the answer is the newest database that had the name at or before the target.

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use celldb_protocol::DatabaseId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jiff::Timestamp;

use super::catalog::{ArchivedGroup, list_archived_cells, read_catalog};
use super::{RestoreRequest, RestoreTarget};
use crate::archiver::get_time_tolerance;
use crate::format::state::DatabaseState;

/// One database of one history.
pub(super) struct Source<'a> {
    pub group: ArchivedGroup<'a>,
    pub id: DatabaseId,
    /// Whether a later database of that name may have existed at the target, unnoticed.
    pub may_have_successor: bool,
}

/// Returns as soon as one archive has the answer, so that the others may be damaged or down.
pub(super) async fn find_source<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
) -> anyhow::Result<Source<'a>> {
    let RestoreRequest { name, target, live_histories, .. } = request;
    let cells = list_archived_cells(config, request.source_cell.as_deref())?;
    let live_location = request.live_database.as_ref().and_then(|database| {
        Some((*cells.iter().find(|cell| cell.name == database.cell)?, database.group))
    });
    if let Some((cell, group)) = live_location {
        let groups = read_catalog(cell, live_histories, Some(group)).await.groups;
        if let Some(source) = list_sources(&groups, name).find(|source| source.had_name(request)) {
            return Ok(source);
        }
    }

    let (mut sources, mut first_error) = (Vec::new(), None);
    let mut catalogs: FuturesUnordered<_> =
        cells.iter().map(|cell| read_catalog(cell, live_histories, None)).collect();
    while let Some(catalog) = catalogs.next().await {
        for source in list_sources(&catalog.groups, name) {
            if source.had_name(request) {
                return Ok(source);
            }
            sources.push(source);
        }
        first_error = first_error.or(catalog.error);
    }

    let is_known = !sources.is_empty();
    let may_have_successor =
        sources.iter().any(|source| source.was_unnoticed(target.get_max_time()));
    sources.retain(|source| source.get_state().creation_time <= target.get_max_time());
    let newest = sources.into_iter().max_by_key(|source| source.get_state().creation_time);
    let newest = newest.map(|source| Source { may_have_successor, ..source });
    let needs_live_database = live_location.is_some() && !matches!(target, RestoreTarget::Time(_));
    match (newest, first_error) {
        (Some(source), Some(error)) if !needs_live_database && cells.len() > 1 => {
            let cell = &source.group.cell.name;
            Err(error.context(format!(
                "a later database named {name:?} than that of {cell} may exist; --source-cell \
                 {cell} ignores the other cells"
            )))
        }
        (Some(source), Some(error)) if !needs_live_database => Err(error.context(format!(
            "a later database named {name:?} may exist; --time {} selects the readable one",
            source.get_state().last_seen_time
        ))),
        (_, Some(error)) => Err(error),
        _ if needs_live_database => bail!("database {name:?} has no base yet"),
        _ if !is_known => bail!("no archive has a database named {name:?}"),
        (newest, None) => {
            newest.with_context(|| format!("database {name:?} was not archived yet at that time"))
        }
    }
}

fn list_sources<'a>(groups: &[ArchivedGroup<'a>], name: &str) -> impl Iterator<Item = Source<'a>> {
    groups.iter().flat_map(move |group| {
        let databases = group.state.databases.iter();
        let matches = databases.filter(move |(_, database)| {
            database.name == name && database.get_first_whole_lsn().is_some()
        });
        matches.map(|(&id, _)| Source { group: group.clone(), id, may_have_successor: false })
    })
}

impl Source<'_> {
    pub fn get_state(&self) -> &DatabaseState {
        &self.group.state.databases[&self.id]
    }

    /// Returns whether the database was created during an outage of the archive that includes `time`.
    fn was_unnoticed(&self, time: Timestamp) -> bool {
        let DatabaseState { absence_time, creation_time, .. } = *self.get_state();
        absence_time + get_time_tolerance(&self.group.cell.settings) < time && time < creation_time
    }

    /// Returns whether the database is known to have existed at the target of `request`. Names are
    /// unique in a region, so no other archive can have a better answer.
    fn had_name(&self, request: &RestoreRequest) -> bool {
        let (group, database) = (&self.group, self.get_state());
        if let RestoreTarget::Time(time) = request.target {
            return (database.creation_time..=database.last_seen_time).contains(&time);
        }
        request.live_database.as_ref().is_some_and(|live| {
            !group.is_adopted && live.cell == group.cell.name && live.id == self.id
        })
    }
}
