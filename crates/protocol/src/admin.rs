//! Requests that every node answers about its own process (the `Admin` channel).

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminMessage {
    GetStatus,
    Status(ProcessStatus),
    /// Asks a gateway or compute node to fetch the cell map with `version` now. It answers with
    /// `MapSynced` once it has that version or a newer one.
    SyncMap {
        version: u64,
    },
    MapSynced {
        version: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub release: String,
    pub uptime: Duration,
    /// CPU time of all threads during the last second, in percent of one core.
    pub cpu_percent: u32,
    pub resident_bytes: u64,
}
