//! Control's operations on moves between cells. The owner of the database does the work.

use std::convert::identity;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::CellConfig;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::{DatabaseAddress, MoveChange};
use celldb_protocol::{CellMap, FormatVersion};
use celldb_transport::can_dial_cell;
use futures_util::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::{Databases, Location};
use crate::cell::CellHandle;
use crate::move_cleanup::RegionMaps;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// A cell that takes longer is cleaned up in a later round.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(3);

impl Databases {
    /// Returns where the database is, and a version of that cell's map that has the move.
    pub async fn begin_move(
        &self,
        name: &str,
        destination: &str,
    ) -> anyhow::Result<(DatabaseAddress, u64)> {
        let destination_cell = self.config.get_cell(destination)?;
        ensure!(
            !self.list_unreachable_cells().iter().any(|cell| cell == destination),
            "{destination} has not answered since control started"
        );
        let names = [name.to_owned()];
        self.refresh_stopped_cells().await;
        self.refresh_locations(&names).await?;
        let Location { cell_index, id: database, .. } = self.locate_databases(&names)?.remove(0);
        let cell = &self.cells[cell_index];
        let get_map = || cell.get_map().context("cannot read the cell map");
        if cell.config.name != destination {
            ensure!(
                destination_cell.archive.is_some() || cell.config.archive.is_none(),
                "{destination} has no archive, so the move would end the backups of database {name:?}"
            );
            if get_map()?.moves.find_active_move(database).is_none() {
                let version = get_map()?.format_version;
                let target = self.cells.iter().find(|other| other.config.name == destination);
                let target = target.context("control lacks the destination cell")?;
                self.refresh_older_cells(version).await;
                let target_version = target.require_format_version(version)?;
                require_access(cell, destination_cell, target_version).await?;
                self.choose_cells(Some(destination), version, 1)?;
            }
            let change = MoveChange::Begin { database, destination: destination.to_owned() };
            cell.change_map(vec![MapChange::Move(change)]).await?;
        } else if let Some(outgoing) = get_map()?.moves.find_active_move(database) {
            bail!("database {name:?} is being moved to {}", outgoing.destination);
        }
        Ok((DatabaseAddress { cell: cell.config.name.clone(), database }, get_map()?.version))
    }

    pub async fn cancel_moves(&self, names: &[String]) -> anyhow::Result<()> {
        let changes = self.locate_databases(names)?.into_iter().map(|location| {
            (location.cell_index, MapChange::Move(MoveChange::Cancel { database: location.id }))
        });
        self.change_maps(changes, identity).await
    }

    /// Makes the old URLs of `names` stop working.
    pub async fn drop_forwards(&self, names: &[String]) -> anyhow::Result<()> {
        self.refresh_all_maps().await?;
        self.locate_databases(names)?;
        let maps: Vec<_> = self.list_maps().collect();
        // A forward reserves its name for a control process that has yet to see the new cell's map.
        // Whichever process creates databases after this claim has read that map since the move.
        self.refresh_all_maps().await?;
        self.claim_term().await?;
        for (index, map) in maps {
            let cell = &self.cells[index];
            let forwards = map
                .moves
                .forwards
                .iter()
                .filter(|(_, forward)| names.contains(&forward.entry.name));
            let remove = |(&database, _)| {
                MapChange::Move(MoveChange::UpdateForward { database, forward: None })
            };
            let changes: Vec<_> = forwards.map(remove).collect();
            if !changes.is_empty() {
                // The `MovedTo` pages go too, and only they stop a node that has missed the move.
                ensure!(
                    cell.deliver_map(map.version).await,
                    "a gateway or compute node of {} does not confirm map version {}",
                    cell.config.name,
                    map.version
                );
                cell.change_map(changes).await?;
            }
        }
        Ok(())
    }

    pub async fn refresh_cells(&self, names: &[String]) -> anyhow::Result<()> {
        let cells =
            self.cells.iter().enumerate().filter(|(_, cell)| names.contains(&cell.config.name));
        self.change_maps(cells.map(|(index, _)| (index, MapChange::ReadVersion)), identity).await?;
        self.clean_up_moves(|_| false).await;
        Ok(())
    }

    pub async fn run_move_cleanup(self: Rc<Self>) {
        loop {
            sleep(CLEANUP_INTERVAL).await;
            self.clean_up_moves(|_| true).await;
        }
    }

    /// Skips the unresponsive cells, except those that the moves of a selected database name involve.
    ///
    /// The removal of a forward makes those that lead to it dangle, so it is followed by another round.
    pub(super) async fn clean_up_moves(&self, is_selected: impl Fn(&String) -> bool) {
        loop {
            let maps = self.get_region_maps();
            let involved_cells = maps.list_involved_cells(&is_selected);
            let usable_cells = Vec::from_iter(self.cells.iter().filter(|cell| {
                !cell.is_unresponsive() || involved_cells.contains(cell.config.name.as_str())
            }));
            let mut cells = maps.list_cells_to_refresh();
            cells.retain(|name| usable_cells.iter().any(|cell| cell.config.name == *name));
            let silent_cells = self.refresh_maps(&cells, CLEANUP_TIMEOUT).await;
            cells.retain(|cell| !silent_cells.contains(cell));
            let mut current_maps = self.get_region_maps();
            // The map of a cell that was rolled back proves nothing until an operator accepts it.
            current_maps.0.retain(|cell, map| cells.contains(*cell) && map.rollback.is_none());
            let commits = usable_cells.iter().map(async |cell| {
                let map = maps.0.get(cell.config.name.as_str())?;
                let mut changes = current_maps.list_cleanup_changes(map);
                self.keep_usable_targets(cell, map, &mut changes).await;
                let has_removal = (changes.iter()).any(|change| {
                    matches!(change, MoveChange::UpdateForward { forward: None, .. })
                });
                let changes: Vec<_> = changes.into_iter().map(MapChange::Move).collect();
                let commit = (!changes.is_empty()).then(|| cell.change_map(changes))?;
                timeout(CLEANUP_TIMEOUT, commit).await.ok()?.ok().map(|()| has_removal)
            });
            if !join_all(commits).await.contains(&Some(true)) {
                return;
            }
        }
    }

    /// A chain of forwards works, so it is shortened only to a cell that every gateway can dial.
    async fn keep_usable_targets(
        &self,
        cell: &CellHandle,
        map: &CellMap,
        changes: &mut Vec<MoveChange>,
    ) {
        let gateways = OnceCell::new();
        for mut change in mem::take(changes) {
            if let MoveChange::UpdateForward { database, forward: Some(forward) } = &mut change
                && let current = &map.moves.forwards[database]
                && forward.target.cell != current.target.cell
            {
                let gateways = gateways.get_or_init(|| cell.query_nodes(Role::Gateway)).await;
                let can_dial = |(_, process): &(_, Option<_>)| {
                    let target = self.config.get_cell(&forward.target.cell).ok();
                    (process.as_ref().zip(target)).is_some_and(|(process, target)| {
                        can_dial_cell(process, Role::Gateway, target)
                    })
                };
                if !gateways.iter().all(can_dial) {
                    forward.target = current.target.clone();
                }
                if forward == current {
                    continue;
                }
            }
            changes.push(change);
        }
    }

    pub(super) fn get_region_maps(&self) -> RegionMaps<'_> {
        let maps =
            self.list_maps().map(|(index, map)| (self.cells[index].config.name.as_str(), map));
        RegionMaps(maps.collect())
    }
}

/// Fails if a running node of `source` could not copy a database or forward a session to `destination`,
/// whose active version is `version`.
async fn require_access(
    source: &CellHandle,
    destination: &CellConfig,
    version: FormatVersion,
) -> anyhow::Result<()> {
    let nodes = join_all([Role::Gateway, Role::Compute].map(|role| source.query_nodes(role))).await;
    for (node, process) in nodes.into_iter().flatten() {
        let Some(process) = process else { continue };
        // Any compute node may have to finish the move. Forwarded sessions may have any version.
        ensure!(
            node.role != Role::Compute || process.newest_format_version >= version,
            "{} has format version {}, and {} requires {version}; upgrade the compute nodes of {} first",
            node.name,
            process.newest_format_version,
            destination.name,
            source.config.name
        );
        ensure!(
            can_dial_cell(&process, node.role, destination),
            "{} lacks the addresses or the secret of {}; restart the gateways and compute nodes \
             of {} with a configuration that has them",
            node.name,
            destination.name,
            source.config.name
        );
    }
    Ok(())
}
