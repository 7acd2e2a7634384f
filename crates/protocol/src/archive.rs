//! Messages between the archivers of a cell's log nodes (the `Control` channel), and what the
//! cell map records for them.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::clock::ClockReport;
use crate::{DatabaseId, GroupId};

/// Bounds the size of the map.
const MAX_REMOVAL_COUNT: usize = 32;

/// The part of the cell map that concerns the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveEntry {
    /// The store that holds the cell's history. A log node writes to no other.
    pub store_id: Option<u64>,
    pub removals: BTreeMap<GroupId, Removals>,
}

/// The published databases that have been deleted or have left one group. An archiver learns from
/// it the names of those that it has never seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Removals {
    pub count: u64,
    /// The latest ones, oldest first.
    databases: VecDeque<(DatabaseId, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// The sender is archiving these groups, each complete up to a Unix time in milliseconds.
    Progress(Vec<(GroupId, i64)>),
    /// Has a random number, which the reply repeats.
    GetStatus(u64),
    Status(u64, ArchiverStatus),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiverStatus {
    pub clock: ClockReport,
    /// Identifies the store that the node last found at the archive's location.
    pub store_id: Option<u64>,
}

impl Removals {
    pub fn add_database(&mut self, id: DatabaseId, name: &str) {
        if self.databases.len() == MAX_REMOVAL_COUNT {
            self.databases.pop_front();
        }
        self.databases.push_back((id, name.to_owned()));
        self.count += 1;
    }

    /// Returns the latest removals, each with its index among all.
    pub fn list_databases(&self) -> impl Iterator<Item = (u64, DatabaseId, &str)> {
        let indexes = self.count - self.databases.len() as u64..;
        indexes.zip(&self.databases).map(|(index, (id, name))| (index, *id, name.as_str()))
    }
}
