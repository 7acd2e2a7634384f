//! The routing tables that control pushes to routers (the `Control` channel).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouterMessage {
    GetVersion {
        cell: String,
    },
    /// The router stores `routes` durably, unless it has a newer version.
    Update {
        cell: String,
        routes: CellRoutes,
    },
    /// The reply to both requests: the router's version for the cell, or 0 if it has none.
    Version(u64),
}

/// The names of a cell's databases as of one version of its cell map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRoutes {
    pub version: u64,
    pub names: BTreeSet<String>,
    /// The databases that have left. The cell forwards their clients, so it is the second choice.
    pub moved_names: BTreeSet<String>,
}
