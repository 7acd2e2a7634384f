//! The routing tables that control pushes to routers (the `Control` channel).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::CellIncarnation;
use crate::version::Since;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouterMessage {
    GetVersion {
        cell: String,
    },
    /// The router stores `routes` durably, if they supersede its own.
    Update {
        cell: String,
        routes: CellRoutes,
    },
    /// The reply to both requests: the router's version for the cell.
    Version(RoutesVersion),
}

/// Identifies a cell map. The default stands for no map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutesVersion {
    /// `None` in a table that was stored without one.
    pub incarnation: Option<CellIncarnation>,
    pub map_version: u64,
}

impl RoutesVersion {
    /// The map versions of different incarnations are not comparable, so `self` then prevails.
    pub fn supersedes(self, stored: Self) -> bool {
        self.incarnation != stored.incarnation || self.map_version > stored.map_version
    }
}

/// The names of a cell's databases as of one version of its cell map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRoutes {
    pub version: RoutesVersion,
    pub names: BTreeSet<String>,
    /// The databases that have left. The cell forwards their clients, so it is the second choice.
    pub moved_names: BTreeSet<String>,
    /// The [LSN offsets](crate::moves::MovedTo::lsn_offset) of those of `names` that a move has brought
    /// to the cell. If an outdated table has the name too, the higher offset marks the current cell.
    #[serde(with = "Since::<8>")]
    pub lsn_offsets: BTreeMap<String, u64>,
}
