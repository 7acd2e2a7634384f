//! Where the cells that have written a history run.
//!
//! A cell and its clone have the same disks. Only their addresses can show that the cell which has left
//! a history has written it before, and that the history's present writer is the copy.

use celldb_config::CellConfig;
use celldb_protocol::map::Role;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::History;
use crate::store::StoreResult;

/// Lists the sites of a history. The last has begun to write it most recently.
const SITES_KEY: &str = "sites";

/// A digest of the addresses of a cell's log nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Site(pub u64);

impl Site {
    pub fn from_cell(cell: &CellConfig) -> Self {
        let mut addresses =
            Vec::from_iter(cell.list_nodes(Role::Log).map(|node| node.address.to_string()));
        addresses.sort_unstable();
        Self(xxh3_64(addresses.join(" ").as_bytes()))
    }

    /// Call it only for a cell whose log continues `history`.
    pub async fn record_writer(self, history: &History) -> StoreResult {
        let mut sites = load_sites(history).await?;
        if sites.last() == Some(&self) {
            return Ok(());
        }
        sites.retain(|&site| site != self);
        sites.push(self);
        history.store.write_object(SITES_KEY, &sites).await
    }

    /// Returns whether this site has written `history`, and another one has continued it.
    pub async fn is_superseded_in(self, history: &History) -> StoreResult<bool> {
        let sites = load_sites(history).await?;
        Ok(sites.split_last().is_some_and(|(_, earlier_sites)| earlier_sites.contains(&self)))
    }
}

/// A damaged object counts as absent.
async fn load_sites(history: &History) -> StoreResult<Vec<Site>> {
    match history.store.find_object(SITES_KEY).await {
        Err(error) if error.is_damage() => Ok(Vec::new()),
        result => Ok(result?.unwrap_or_default()),
    }
}
