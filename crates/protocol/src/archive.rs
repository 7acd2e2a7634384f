//! Messages between the archivers of a cell's log nodes (the `Control` channel), and what the
//! cell map records for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, GroupId, Lsn};

/// Two samples of one log node are at least about this far apart.
pub const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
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
    GetCommitSamples {
        group: GroupId,
        max_age: Duration,
    },
    CommitSamples(GroupId, Vec<CommitSample>, Option<DowntimeSample>),
    /// The sender is archiving these groups, each complete up to a Unix time in milliseconds.
    Progress(Vec<(GroupId, i64)>),
    /// Has a random number, which the reply repeats.
    GetStatus(u64),
    Status(u64, ArchiverStatus),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiverStatus {
    /// By the node's own clock.
    pub unix_time: Duration,
    /// Identifies the store that the node last found at the archive's location.
    pub store_id: Option<u64>,
}

/// Where the log of a voting member ended at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSample {
    /// The time from the sample to the reply. Unlike a time of day, it needs no common clock.
    pub age: Duration,
    /// The sample covers only the commits until this much earlier than `age` says: until its
    /// request, or until its replica set was last known to be current if that is earlier.
    pub duration: Duration,
    pub log_end: LogEnd,
}

/// Where the log of a replica ended while its node was last stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DowntimeSample {
    /// The time from the last flush before the stop to the reply.
    pub max_age: Duration,
    /// The time from the last moment at which the log was unchanged to the reply.
    pub min_age: Duration,
    pub log_end: LogEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    /// The first record of the epoch of `commit_lsn`.
    pub marker_lsn: Lsn,
    /// The last record that is known to be committed.
    pub commit_lsn: Lsn,
    /// The last record, whose commit may have been acknowledged too.
    pub tail_lsn: Lsn,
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
