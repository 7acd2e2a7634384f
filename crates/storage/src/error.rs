//! The errors of this crate.

use std::io;
use std::path::PathBuf;

use celldb_protocol::{GroupId, Lsn};

/// A failure after which the node must stop. Reopening the directory recovers its durable state.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("data directory {path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("cannot open data directory {path}: {source}")]
    Directory { path: PathBuf, source: io::Error },
    #[error("{file_name} has format version {actual}; this build supports version {supported}")]
    UnsupportedVersion { file_name: String, actual: u32, supported: u32 },
    #[error("disk operation failed: {0}")]
    Io(#[from] io::Error),
}

/// Returns whether `error` is that of a full file system or of an exhausted quota.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Records that failed verification or could not be read. The log now has a hole there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("records {first_lsn} to {last_lsn} of group {group} are damaged")]
pub struct DamagedRecords {
    pub group: GroupId,
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
}
