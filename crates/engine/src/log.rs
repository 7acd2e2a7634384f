//! The interface between a database and the replicated log that stores it.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};
use celldb_sql_types::{SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// The epoch has ended. The outcome of appended commits that are not committed is unknown.
    #[error("the database has moved to another compute node")]
    Fenced,
    #[error("writes are refused because the disks of the log replicas are nearly full")]
    DiskFull,
}

/// The error of a transaction that has appended nothing, so that it is safe to retry.
impl From<LogError> for SqlError {
    fn from(error: LogError) -> Self {
        let state = match error {
            LogError::Fenced => SqlState::SERIALIZATION_FAILURE,
            LogError::DiskFull => SqlState::DISK_FULL,
        };
        Self::new(state, error.to_string())
    }
}

/// Decides which part of the replicas' disks a commit may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitKind {
    Ordinary,
    /// It frees far more pages than it writes, or lets a later commit do so.
    Freeing,
    /// It deletes confirmed changes or zeroes free pages. Nobody waits for it, so it leaves a part of
    /// the space to `Freeing` commits.
    Cleanup,
    /// A header that passes sessions to the next owner.
    MigrationMarker,
    /// The header with which that owner opens the database again.
    MarkerRemoval,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LogTraffic {
    pub appended_bytes: u64,
    pub fetched_page_count: u64,
}

/// The log of one database during one ownership epoch.
#[async_trait(?Send)]
pub trait DatabaseLog {
    /// Returns the first LSN of the next [`append`](Self::append), if the caller does not yield.
    fn get_next_lsn(&self) -> Lsn;

    /// Appends an encoded commit of any size, and returns the LSN that must commit for it to be
    /// durable. An error means that nothing was appended.
    fn append(&self, payload: Bytes) -> Result<Lsn, LogError>;

    /// Like [`append`](Self::append). Unless `kind` is ordinary, it may succeed although
    /// `wait_for_capacity` has reported a full disk.
    fn append_with_kind(&self, payload: Bytes, _kind: CommitKind) -> Result<Lsn, LogError> {
        self.append(payload)
    }

    /// Returns the LSN up to which the log is durable on a write quorum.
    fn get_committed_lsn(&self) -> Lsn;

    /// Waits until the uncommitted tail of the log has room for another commit.
    async fn wait_for_capacity(&self) -> Result<(), LogError>;

    /// Slows a bulk load to the pace of the page replicas. Call it before a commit that may be large.
    async fn wait_for_page_replicas(&self) {}

    /// Returns verified pages that include all commits of earlier epochs and those of this epoch up
    /// to `min_lsn`. They may include later commits of this epoch, but none of a later epoch.
    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError>;

    /// Returns whether so many fetches wait for the disks that no transaction should begin.
    fn has_fetch_backlog(&self) -> bool {
        false
    }

    /// Returns the totals of this handle.
    fn get_traffic(&self) -> LogTraffic {
        LogTraffic::default()
    }

    /// Returns the time since the takeover that began the epoch.
    fn get_epoch_age(&self) -> Duration {
        Duration::MAX
    }

    /// Returns the first quorum round that has not been sent yet.
    fn get_round(&self) -> Round;

    /// Exempts the next round from the delays of batching.
    fn expedite_round(&self) {}

    /// Waits until `lsn` is committed and a quorum has confirmed the epoch in `round` or later.
    /// Nothing that depends on database state may leave the node before that. Zero is no condition.
    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError>;
}
