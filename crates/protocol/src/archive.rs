//! Messages between the archivers of a cell's log nodes (the `Control` channel).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Lsn};

/// Two samples of one log node are at least about this far apart.
pub const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveMessage {
    GetCommitSamples {
        group: GroupId,
        max_age: Duration,
    },
    CommitSamples(GroupId, Vec<CommitSample>),
    /// The sender is archiving these groups, each complete up to a Unix time in milliseconds.
    Progress(Vec<(GroupId, i64)>),
}

/// The commit LSN that a log node knew at one moment, while the group had a live owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSample {
    /// The time from the sample to the reply. Unlike a time of day, it needs no common clock.
    pub age: Duration,
    pub commit_lsn: Lsn,
}
