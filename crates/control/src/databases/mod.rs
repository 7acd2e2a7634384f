//! Control's operations on the databases of a region.

mod creation;
mod moves;
mod passwords;
mod refresh;
mod staging;
mod term;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::RegionConfig;
use celldb_placement::capacity::find_database_limit;
use celldb_placement::validate_database_name;
use celldb_protocol::map::{DatabaseEntry, ScramVerifier};
use celldb_protocol::map_service::{MapChange, MapChangeError, NewDatabase};
use celldb_protocol::{CellMap, DatabaseId, FormatVersion};
use futures_util::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use self::creation::{CreationQueue, PendingNames, Visibility};
use self::term::TermClaim;
use crate::cell::{CellHandle, MAP_TIMEOUT};
use crate::credentials::build_url;
use crate::server::MAX_CONCURRENT_REQUESTS;
use crate::{
    ControlError, ControlErrorKind, DatabaseListing, DatabaseLocation, compute_database_limit,
};

const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Databases {
    config: Arc<RegionConfig>,
    cells: Vec<Rc<CellHandle>>,
    /// By cell index.
    creation_queues: Vec<CreationQueue>,
    pending_names: PendingNames,
    term_claim: TermClaim,
    /// Until this time, requests wait for the cells whose map has not been read yet.
    startup_deadline: Instant,
}

#[derive(Clone)]
struct Location {
    cell_index: usize,
    id: DatabaseId,
    entry: DatabaseEntry,
    is_staged: bool,
}

impl Databases {
    pub fn start(config: Arc<RegionConfig>) -> anyhow::Result<Self> {
        let wait_permits = Rc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS / 2));
        let start_cell = |cell| CellHandle::start(&config, cell, Rc::clone(&wait_permits));
        let cells = config.cells.iter().map(start_cell);
        let cells: Vec<_> = cells.collect::<anyhow::Result<_>>()?;
        let pending_names = PendingNames::default();
        let start_queue = |cell| CreationQueue::start(Rc::clone(cell), Rc::clone(&pending_names));
        Ok(Self {
            creation_queues: cells.iter().map(start_queue).collect(),
            cells,
            config,
            pending_names,
            term_claim: TermClaim::default(),
            startup_deadline: Instant::now() + MAP_TIMEOUT,
        })
    }

    /// Claims the term as soon as every cell has answered, so that a cell that fails later does not
    /// prevent creations in the others.
    pub async fn claim_first_term(self: Rc<Self>) {
        while self.claim_term().await.is_err() {
            sleep(STARTUP_POLL_INTERVAL).await;
        }
    }

    pub async fn wait_for_startup(&self) {
        while !self.list_unreachable_cells().is_empty() && Instant::now() < self.startup_deadline {
            sleep(STARTUP_POLL_INTERVAL).await;
        }
    }

    pub fn list_databases(&self) -> DatabaseListing {
        let maps: Vec<_> = self.list_maps().collect();
        let locations = index_databases(&maps, |_| true);
        let published = locations.values().filter(|location| !location.is_staged);
        let get_history_id = |(index, map): &(usize, Arc<CellMap>)| {
            (self.cells[*index].config.name.clone(), map.history_id)
        };
        let get_removals = |(index, map): &(usize, Arc<CellMap>)| {
            (self.cells[*index].config.name.clone(), map.archive.removals.clone())
        };
        DatabaseListing {
            databases: published.map(|location| self.describe_location(location)).collect(),
            duplicate_names: Default::default(),
            unreachable_cells: self.list_unreachable_cells(),
            history_ids: maps.iter().map(get_history_id).collect(),
            removals: maps.iter().map(get_removals).collect(),
        }
    }

    /// Creates the databases in `cell_name`, or else in the responsive cells that have the most room.
    pub async fn create_databases(
        &self,
        cell_name: Option<&str>,
        names: &[String],
    ) -> anyhow::Result<Vec<String>> {
        let verifiers = self.generate_verifiers(names.len()).await?;
        let min_version = FormatVersion::OLDEST;
        self.commit_creations(cell_name, min_version, names, &verifiers, Visibility::Published)
            .await?;
        self.build_urls(names)
    }

    async fn commit_creations(
        &self,
        cell_name: Option<&str>,
        min_version: FormatVersion,
        names: &[String],
        verifiers: &[ScramVerifier],
        visibility: Visibility,
    ) -> anyhow::Result<()> {
        self.refresh_stopped_cells().await;
        self.refresh_older_cells(min_version).await;
        let has_choice = cell_name.is_none() && self.cells.len() > 1;
        let mut probed_indexes = BTreeSet::new();
        let cell_indexes = loop {
            self.claim_term().await?;
            // In the last round, nothing yields until the names are pending and the terms have been read.
            self.check_new_names(names)?;
            let cell_indexes = self.choose_cells(cell_name, min_version, names.len())?;
            // A creation that was sent to a failed cell cannot be repeated in another.
            let new_indexes = &BTreeSet::from_iter(cell_indexes.iter().copied()) - &probed_indexes;
            if !has_choice || new_indexes.is_empty() {
                break cell_indexes;
            }
            join_all(new_indexes.iter().map(|&index| self.cells[index].confirm_response())).await;
            probed_indexes.extend(new_indexes);
        };
        let cells = BTreeSet::from_iter(&cell_indexes).into_iter().map(|&index| &self.cells[index]);
        let _permits = cells.map(|cell| cell.admit_wait()).collect::<Result<Vec<_>, _>>()?;
        self.pending_names.borrow_mut().extend(names.iter().cloned().zip(cell_indexes.clone()));
        let databases = names.iter().zip(verifiers).map(|(name, verifier)| NewDatabase {
            name: name.clone(),
            user: name.clone(),
            verifier: verifier.clone(),
        });
        let batches = group_by_cell(cell_indexes.into_iter().zip(databases));
        let commits = batches.into_iter().map(|(index, batch)| {
            let control_term = self.cells[index].get_control_term().unwrap_or_default();
            self.creation_queues[index].create_databases(control_term, visibility, batch)
        });
        join_all(commits).await.into_iter().collect()
    }

    pub async fn delete_databases(&self, names: &[String]) -> anyhow::Result<()> {
        let ids = self
            .locate_any_databases(names)?
            .into_iter()
            .map(|location| (location.cell_index, location.id));
        self.change_maps(ids, |ids| vec![MapChange::DeleteDatabases(ids)]).await?;
        self.clean_up_moves(|name| names.contains(name)).await;
        Ok(())
    }

    async fn claim_term(&self) -> anyhow::Result<()> {
        if let Some(cell) = self.list_unreachable_cells().first() {
            bail!(
                "cannot check that the names are unused, because {cell} has not answered since control started"
            );
        }
        self.term_claim.acquire_claim(&self.cells).await
    }

    fn check_new_names(&self, names: &[String]) -> anyhow::Result<()> {
        let maps = self.get_region_maps();
        let pending_names = self.pending_names.borrow();
        // The map of a moved database's new cell may be too old to have it.
        let forwards = maps.0.values().flat_map(|map| map.moves.forwards.values());
        let moved = forwards
            .filter(|forward| maps.resolve_forward(forward).is_some())
            .map(|forward| &forward.entry);
        let entries = maps.0.values().flat_map(|map| map.databases.values()).chain(moved);
        let new_names = BTreeSet::from_iter(names);
        let cell_maps: Vec<_> = self.list_maps().collect();
        let locations = index_databases(&cell_maps, |name| new_names.contains(name));
        let result = locations.values().try_for_each(Location::require_published);
        result.map_err(|error| ControlError {
            kind: ControlErrorKind::AlreadyExists,
            message: error.to_string(),
        })?;
        let mut used_names: BTreeSet<_> =
            entries.map(|entry| &entry.name).filter(|name| new_names.contains(name)).collect();
        for name in names {
            validate_database_name(name)?;
            if let Some(&cell_index) = pending_names.get(name) {
                let cell = &self.cells[cell_index].config.name;
                bail!("an earlier creation of database {name:?} may still take effect in {cell}");
            }
            ensure!(used_names.insert(name), MapChangeError::DatabaseExists { name: name.clone() });
        }
        Ok(())
    }

    /// Returns the index of a cell for each of `database_count` new databases, whose pages need the
    /// format version `min_version`. Every creation and every move passes these checks.
    fn choose_cells(
        &self,
        cell_name: Option<&str>,
        min_version: FormatVersion,
        database_count: usize,
    ) -> anyhow::Result<Vec<usize>> {
        cell_name.map(|name| self.config.get_cell(name)).transpose()?;
        // A cell keeps its limit until `config apply`.
        let get_limit = |cell: &Rc<CellHandle>| {
            let stored_limit = cell.get_map().as_deref().and_then(find_database_limit);
            stored_limit.unwrap_or_else(|| compute_database_limit(&self.config, &cell.config))
        };
        let limits: Vec<_> = self.cells.iter().map(get_limit).collect();
        let maps = self.get_region_maps();
        let count_databases = |cell: &Rc<CellHandle>| {
            let name = cell.config.name.as_str();
            maps.0.get(name).map_or(0, |map| map.databases.len()) + maps.count_arrivals(name)
        };
        let mut counts: Vec<_> = self.cells.iter().map(count_databases).collect();
        self.pending_names.borrow().values().for_each(|&cell_index| counts[cell_index] += 1);
        let is_eligible =
            |&index: &usize| cell_name.is_none_or(|name| name == self.cells[index].config.name);
        let choose = |_| {
            let get_room =
                |index: usize| limits[index].database_count.saturating_sub(counts[index]);
            let index = (0..counts.len()).filter(is_eligible).min_by_key(|&index| {
                let (cell, room) = (&self.cells[index], get_room(index));
                let is_too_old = cell.require_format_version(min_version).is_err();
                (
                    is_too_old,
                    cell.refuses_clients(),
                    room == 0,
                    cell.is_unresponsive(),
                    Reverse(room),
                )
            });
            let index = index.context("the region has no cell")?;
            self.cells[index].require_format_version(min_version)?;
            self.cells[index].require_accepted()?;
            let name = &self.cells[index].config.name;
            ensure!(get_room(index) > 0, "the pool is full: {name} has {}", limits[index]);
            counts[index] += 1;
            Ok(index)
        };
        (0..database_count).map(choose).collect()
    }

    /// Groups `items` by their cell index, and commits in each cell the changes that `build_changes`
    /// makes of its items. A failing cell does not stop the others.
    async fn change_maps<T>(
        &self,
        items: impl Iterator<Item = (usize, T)>,
        build_changes: impl Fn(Vec<T>) -> Vec<MapChange>,
    ) -> anyhow::Result<()> {
        let commits = group_by_cell(items)
            .into_iter()
            .map(|(index, batch)| self.cells[index].change_map(build_changes(batch)));
        join_all(commits).await.into_iter().collect()
    }

    fn build_urls(&self, names: &[String]) -> anyhow::Result<Vec<String>> {
        let locations = self.locate_databases(names)?;
        Ok(locations.iter().map(|location| self.build_url(location)).collect())
    }

    fn build_url(&self, location: &Location) -> String {
        let cell = &self.cells[location.cell_index].config;
        build_url(&self.config, cell, location.id, &location.entry)
    }

    fn describe_location(&self, location: &Location) -> DatabaseLocation {
        let Location { cell_index, id, entry, .. } = location;
        let cell = self.cells[*cell_index].config.name.clone();
        DatabaseLocation { name: entry.name.clone(), cell, group: entry.group, id: *id }
    }

    fn locate_databases(&self, names: &[String]) -> anyhow::Result<Vec<Location>> {
        let locations = self.locate_any_databases(names)?;
        let result = locations.iter().try_for_each(Location::require_published);
        result.map_err(|error| ControlError::create_not_found(error.to_string()))?;
        Ok(locations)
    }

    /// Also finds staged databases.
    fn locate_any_databases(&self, names: &[String]) -> anyhow::Result<Vec<Location>> {
        let maps: Vec<_> = self.list_maps().collect();
        let selected_names = BTreeSet::from_iter(names);
        let index = index_databases(&maps, |name| selected_names.contains(name));
        let locate = |name: &String| match (index.get(name), self.list_unreachable_cells().first())
        {
            (Some(location), _) => Ok(location.clone()),
            (None, Some(cell)) => {
                bail!("database {name:?} was not found, and {cell} does not answer")
            }
            (None, None) => {
                bail!(ControlError::create_not_found(format!("database {name:?} does not exist")))
            }
        };
        names.iter().map(locate).collect()
    }

    /// Returns the known maps, each with the index of its cell.
    fn list_maps(&self) -> impl Iterator<Item = (usize, Arc<CellMap>)> {
        self.cells.iter().enumerate().filter_map(|(index, cell)| Some((index, cell.get_map()?)))
    }

    fn list_unreachable_cells(&self) -> Vec<String> {
        let cells = self.cells.iter().filter(|cell| cell.get_map().is_none());
        cells.map(|cell| cell.config.name.clone()).collect()
    }
}

impl Location {
    fn require_published(&self) -> anyhow::Result<()> {
        ensure!(
            !self.is_staged,
            "a restore or import of database {:?} has not finished; if it was killed, run it again \
             or `celldb db delete`",
            self.entry.name
        );
        Ok(())
    }
}

fn group_by_cell<T>(items: impl Iterator<Item = (usize, T)>) -> BTreeMap<usize, Vec<T>> {
    let mut batches = BTreeMap::<usize, Vec<T>>::new();
    items.for_each(|(cell_index, item)| batches.entry(cell_index).or_default().push(item));
    batches
}

/// Returns the location of each selected name. At the end of a move two maps have the database,
/// and the destination's, which has the higher LSN offset, counts.
fn index_databases(
    maps: &[(usize, Arc<CellMap>)],
    is_selected: impl Fn(&String) -> bool,
) -> BTreeMap<&String, Location> {
    let mut databases = Vec::new();
    for &(cell_index, ref map) in maps {
        for (&id, entry) in map.databases.iter().filter(|(_, entry)| is_selected(&entry.name)) {
            let is_staged = map.staged_databases.contains(&id);
            let location = Location { cell_index, id, entry: entry.clone(), is_staged };
            databases.push((map.moves.get_lsn_offset(id), &entry.name, location));
        }
    }
    databases.sort_by_key(|(lsn_offset, ..)| *lsn_offset);
    databases.into_iter().map(|(_, name, location)| (name, location)).collect()
}
