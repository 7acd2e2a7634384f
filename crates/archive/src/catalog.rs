//! The databases that the archives of a region hold.

use std::collections::{BTreeMap, BTreeSet};

use celldb_config::{CellConfig, RegionConfig};

use crate::state::ArchiveState;
use crate::store::{Archive, open_store};

/// Returns every history of every cell that has an archive.
pub(crate) async fn list_histories(
    config: &RegionConfig,
) -> anyhow::Result<Vec<(&CellConfig, Archive, ArchiveState)>> {
    let mut histories = Vec::new();
    for cell in &config.cells {
        let Some(location) = &cell.archive else { continue };
        for archive in Archive::list_histories(open_store(location)?).await? {
            let state = archive.read_state().await?;
            histories.push((cell, archive, state));
        }
    }
    anyhow::ensure!(
        !histories.is_empty(),
        "no cell has archived anything; see `archive` in the configuration"
    );
    Ok(histories)
}

/// Returns the names whose newest database was not deleted, and is in the cell `cell_name`, if any.
/// It reads only the archives, so it also lists the databases of a cell that is lost.
pub async fn list_archived_names(
    config: &RegionConfig,
    cell_name: Option<&str>,
) -> anyhow::Result<BTreeSet<String>> {
    let mut databases = Vec::new();
    for (cell, _, state) in list_histories(config).await? {
        databases.extend(state.databases.into_values().map(|database| (cell, database)));
    }
    databases.sort_by_key(|(_, database)| database.creation_time);
    let mut newest_names = BTreeMap::new();
    for (cell, database) in databases {
        let is_selected = cell_name.is_none_or(|name| name == cell.name);
        newest_names.insert(database.name, is_selected && database.deletion_time.is_none());
    }
    Ok(newest_names.into_iter().filter_map(|(name, is_listed)| is_listed.then_some(name)).collect())
}
