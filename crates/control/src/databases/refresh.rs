//! Brings control's copies of the cell maps up to date before a request relies on them. They are
//! polled, so they lag, and that of a cell that does not answer stays as it was.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::quarantine::CrashCause;
use celldb_protocol::{CellMap, FormatVersion};
use futures_util::future::join_all;
use metrics::gauge;
use tokio::time::sleep;

use super::{Databases, index_databases};
use crate::cell::MAP_TIMEOUT;
use crate::{DatabaseListing, DuplicateNames};

/// Applies where a request can do without the cell, or would fail anyway.
pub(super) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// Each round follows the moves that have ended during the one before.
const MAX_ROUND_COUNT: usize = 4;
const EXPORT_INTERVAL: Duration = Duration::from_secs(10);

impl Databases {
    /// Returns those of `cells` that have not answered within `time_limit`.
    pub(super) async fn refresh_maps(
        &self,
        cells: &BTreeSet<String>,
        time_limit: Duration,
    ) -> Vec<String> {
        let selected_cells = self.cells.iter().filter(|cell| cells.contains(&cell.config.name));
        let refreshes = selected_cells.map(async |cell| {
            (!cell.refresh_map(time_limit).await).then(|| cell.config.name.clone())
        });
        join_all(refreshes).await.into_iter().flatten().collect()
    }

    /// `celldb accept-state` bypasses control, so a cell that seems to refuse clients may serve again.
    pub(super) async fn refresh_stopped_cells(&self) {
        let cells = self.cells.iter().filter(|cell| cell.refuses_clients());
        join_all(cells.map(|cell| cell.refresh_map(LOOKUP_TIMEOUT))).await;
    }

    /// `celldb finish-upgrade` bypasses control too, so a cell may have reached `min_version`.
    pub(super) async fn refresh_older_cells(&self, min_version: FormatVersion) {
        let cells = (self.cells.iter())
            .filter(|cell| cell.get_map().is_some_and(|map| map.format_version < min_version));
        join_all(cells.map(|cell| cell.confirm_response())).await;
    }

    pub(super) async fn refresh_all_maps(&self) -> anyhow::Result<()> {
        self.require_maps(&self.list_cell_names()).await
    }

    /// Returns once the known maps show where each of `names` is, as of this call or later.
    pub async fn refresh_locations(&self, names: &[String]) -> anyhow::Result<()> {
        let mut current_cells = BTreeSet::new();
        for _ in 0..MAX_ROUND_COUNT {
            self.find_missing_databases(names).await?;
            self.refresh_duplicates(names).await.require_empty()?;
            let locations = self.locate_any_databases(names)?;
            let cells = locations.iter().map(|location| &self.cells[location.cell_index]);
            let cells = BTreeSet::from_iter(cells.map(|cell| cell.config.name.clone()));
            let cells = &cells - &current_cells;
            if cells.is_empty() {
                break;
            }
            self.require_maps(&cells).await?;
            current_cells.extend(cells);
        }
        self.find_duplicates(names).require_empty()?;
        let locations = self.locate_any_databases(names)?;
        locations.iter().try_for_each(|location| self.cells[location.cell_index].require_accepted())
    }

    /// Returns those of `names` that several cells hold, after reading those cells' maps again.
    pub async fn refresh_duplicates(&self, names: &[String]) -> DuplicateNames {
        let duplicates = self.find_duplicates(names);
        if duplicates.0.is_empty() {
            return duplicates;
        }
        self.refresh_maps(&duplicates.0.into_values().flatten().collect(), LOOKUP_TIMEOUT).await;
        self.find_duplicates(names)
    }

    /// `celldb db suspend` bypasses control. For a cell that does not answer, its last map counts.
    pub async fn is_suspended(&self, name: &str) -> bool {
        let list_copies = || {
            let find_copy = |(index, map): (usize, Arc<CellMap>)| {
                let (&id, _) = map.databases.iter().find(|(_, entry)| entry.name == name)?;
                Some((self.cells[index].config.name.clone(), map.find_quarantine(id)))
            };
            self.list_maps().filter_map(find_copy)
        };
        self.refresh_maps(&list_copies().map(|(cell, _)| cell).collect(), LOOKUP_TIMEOUT).await;
        list_copies().any(|(_, cause)| cause == Some(CrashCause::Suspension))
    }

    /// Deletes `names` in `cell_name`, whichever other cells hold them.
    pub async fn delete_in_cell(&self, cell_name: &str, names: &[String]) -> anyhow::Result<()> {
        let cell = self.cells.iter().find(|cell| cell.config.name == cell_name);
        let cell = cell.with_context(|| format!("control has no cell named {cell_name:?}"))?;
        self.require_maps(&[cell_name.to_owned()].into()).await?;
        let maps = Vec::from_iter(cell.get_map().map(|map| (0, map)));
        let locations = index_databases(&maps, |name| names.contains(name));
        let ids = names.iter().map(|name| {
            let id = locations.get(name).map(|location| location.id);
            id.with_context(|| format!("{cell_name} has no database {name:?}"))
        });
        cell.change_map(vec![MapChange::DeleteDatabases(ids.collect::<Result<_, _>>()?)]).await?;
        self.clean_up_moves(|name| names.contains(name)).await;
        Ok(())
    }

    pub async fn export_duplicate_count(self: Rc<Self>) {
        loop {
            gauge!("celldb_duplicate_names").set(self.select_duplicates(|_| true).0.len() as f64);
            sleep(EXPORT_INTERVAL).await;
        }
    }

    fn find_duplicates(&self, names: &[String]) -> DuplicateNames {
        let names = BTreeSet::from_iter(names);
        self.select_duplicates(|name| names.contains(name))
    }

    fn select_duplicates(&self, is_selected: impl Fn(&String) -> bool) -> DuplicateNames {
        let maps = self.get_region_maps();
        DuplicateNames::find(maps.0.iter().map(|(&cell, map)| (cell, &**map)), is_selected)
    }

    /// Reads the maps that may have those of `names` that the known ones lack.
    pub async fn find_missing_databases(&self, names: &[String]) -> anyhow::Result<()> {
        let mut cells = self.list_dangling_targets(|name| names.contains(name));
        for _ in 0..MAX_ROUND_COUNT {
            if self.find_missing_name(names).is_none() {
                break;
            }
            let is_last_round = cells.is_empty();
            if is_last_round {
                cells = self.list_cell_names();
            }
            let silent_cells = self.refresh_maps(&cells, LOOKUP_TIMEOUT).await;
            if let (Some(name), Some(cell)) = (self.find_missing_name(names), silent_cells.first())
            {
                bail!("database {name:?} was not found, and {cell} does not answer");
            }
            cells = self.list_dangling_targets(|name| names.contains(name));
            if is_last_round && cells.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Frees those of `names` that only the remains of moves to or from a lost cell still have.
    pub async fn release_unused_names(&self, names: &[String]) {
        let maps = self.get_region_maps();
        let mut copies = maps.0.values().flat_map(|map| map.moves.incoming.values());
        if copies.any(|copy| names.contains(&copy.entry.name))
            || !self.list_dangling_targets(|name| names.contains(name)).is_empty()
        {
            self.clean_up_moves(|name| names.contains(name)).await;
        }
    }

    /// Counts a cell as unreachable if a database has moved into it since its map was read.
    pub async fn list_current_databases(&self) -> DatabaseListing {
        let mut silent_cells = Vec::new();
        for _ in 0..MAX_ROUND_COUNT {
            let cells = self.list_dangling_targets(|_| true);
            if cells.is_empty() || !silent_cells.is_empty() {
                break;
            }
            silent_cells = self.refresh_maps(&cells, LOOKUP_TIMEOUT).await;
        }
        let names =
            Vec::from_iter(self.list_databases().databases.into_iter().map(|entry| entry.name));
        let duplicate_names = self.refresh_duplicates(&names).await;
        let mut listing = DatabaseListing { duplicate_names, ..self.list_databases() };
        listing.unreachable_cells.extend(silent_cells);
        listing
    }

    async fn require_maps(&self, cells: &BTreeSet<String>) -> anyhow::Result<()> {
        match self.refresh_maps(cells, MAP_TIMEOUT).await.first() {
            Some(cell) => bail!("{cell} does not answer"),
            None => Ok(()),
        }
    }

    fn find_missing_name<'a>(&self, names: &'a [String]) -> Option<&'a String> {
        let (maps, selected_names) = (Vec::from_iter(self.list_maps()), BTreeSet::from_iter(names));
        let locations = index_databases(&maps, |name| selected_names.contains(name));
        names.iter().find(|name| !locations.contains_key(name))
    }

    /// Returns the cells whose known maps lack a selected database that a forward leads to.
    fn list_dangling_targets(&self, is_selected: impl Fn(&String) -> bool) -> BTreeSet<String> {
        let maps = self.get_region_maps();
        (maps.list_forwards())
            .filter(|forward| maps.is_dangling(forward) && is_selected(&forward.entry.name))
            .map(|forward| forward.target.cell.clone())
            .collect()
    }

    fn list_cell_names(&self) -> BTreeSet<String> {
        self.cells.iter().map(|cell| cell.config.name.clone()).collect()
    }
}
