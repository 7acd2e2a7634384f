//! The inputs and outputs of the page service.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn, NodeId, PageNumber, Record};
use serde::{Deserialize, Serialize};

use super::PageSpace;
use super::pacer::ForegroundWork;

/// Times are counts of [`PageCommand::Tick`]. `from_limits` assumes a tick every 10 ms.
#[derive(Clone, Debug)]
pub struct PageOptions {
    /// The memory for buffered changes, indexes and cached pages, which all groups share.
    pub memory_bytes: usize,
    /// The usual size of a table, which is also the unit of compaction.
    pub table_bytes: u64,
    /// Time between two checkpoints of one group.
    pub checkpoint_interval_ticks: u64,
    /// Once the records applied since the groups' checkpoints reach this size in total, the group
    /// with the most is checkpointed early. So is one whose first such record twice this size follows.
    pub checkpoint_bytes: u64,
    /// How long a request may wait for its `min_lsn` and for its first read.
    pub request_timeout_ticks: u64,
    /// How long to wait for a peer before asking the next one.
    pub peer_timeout_ticks: u64,
    /// The highest rate of all copies, in both directions, and of scrubbing together.
    pub background_pages_per_tick: u32,
    /// The highest rate of scrubbing after the first pass.
    pub scrub_pages_per_tick: usize,
    /// Time between the end of one scrubbing pass and the start of the next.
    pub scrub_pause_ticks: u64,
}

impl PageOptions {
    /// Returns options under which checkpoints keep the log well below `log_limit_bytes`.
    pub fn from_limits(memory_bytes: usize, log_limit_bytes: u64) -> PageOptions {
        PageOptions {
            memory_bytes,
            table_bytes: (memory_bytes as u64 / 32)
                .clamp(256 << 10, 4 << 20)
                .min(log_limit_bytes / 64),
            checkpoint_interval_ticks: 2000,
            checkpoint_bytes: (log_limit_bytes / 16).min(128 << 20),
            request_timeout_ticks: 100,
            peer_timeout_ticks: 30,
            background_pages_per_tick: 2048,
            scrub_pages_per_tick: 16,
            scrub_pause_ticks: 6000,
        }
    }
}

/// Identifies a fetch and its sender. The page service only passes it back.
pub type FetchToken = (NodeId, FetchId);

#[derive(Debug)]
pub enum PageCommand {
    /// Loads or creates a group's pages, or only updates `peers`: the other nodes that may have
    /// them. A group whose files are absent or damaged starts empty, at LSN 0.
    AddGroup {
        group: GroupId,
        peers: Vec<NodeId>,
    },
    /// Deletes a group's files, whether or not the group was added.
    RemoveGroup {
        group: GroupId,
    },
    /// Applies consecutive committed records. Those already applied or after a gap are ignored,
    /// as are all during a copy. A commit takes effect with its last record.
    Apply {
        group: GroupId,
        records: Vec<Record>,
    },
    /// Copies the pages that changed after `applied_lsn`, from `source` first. Afterwards
    /// `applied_lsn` is higher, and applying must continue from there.
    StartCopy {
        group: GroupId,
        source: NodeId,
    },
    /// Reads pages once `min_lsn` is applied. Every fetch gets one [`PageEvent::Fetched`].
    Fetch {
        token: FetchToken,
        group: GroupId,
        database: DatabaseId,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    },
    /// Reads a whole, small database at one LSN, as soon as that is possible.
    ReadDatabase {
        group: GroupId,
        database: DatabaseId,
    },
    /// Delivers the `message` of a peer's [`PageEvent::Send`].
    Peer {
        from: NodeId,
        message: Bytes,
    },
    /// Copies and scrubbing slow down while they raise these latencies.
    ReportLatency(ForegroundWork, Duration),
    /// Flushes wait while they would leave too little of the reserve. It is unlimited at first.
    ReportSpace(PageSpace),
    /// Frees the pages of the databases that this committed map shows to be deleted, without waiting
    /// for their last records or for a flush.
    DiscardDeletedDatabases(Arc<CellMap>),
    Tick,
}

#[derive(Debug)]
pub enum PageEvent {
    /// Follows every `AddGroup` and `StartCopy`, and every change of the values.
    Progress {
        group: GroupId,
        progress: PageProgress,
    },
    /// `pages` is `None` if this replica cannot serve the fetch now.
    Fetched {
        token: FetchToken,
        pages: Option<FetchedPages>,
    },
    Database {
        group: GroupId,
        database: DatabaseId,
        lsn: Lsn,
        pages: Vec<Bytes>,
    },
    /// A message that may be lost, delayed or duplicated.
    Send {
        to: NodeId,
        message: Bytes,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PageProgress {
    pub applied_lsn: Lsn,
    /// An upper bound of the LSNs of the pages. A copy raises it above `applied_lsn`.
    pub max_lsn: Lsn,
    /// The records after `applied_lsn` that wait for the rest of their commit.
    pub partial_record_count: u64,
    /// The position at which the pages are durable and complete, or 0. A restart needs the
    /// records after it.
    pub checkpoint_lsn: Lsn,
    pub is_readable: bool,
    /// The pages of all databases, including those that a running copy has yet to receive.
    pub page_count: u64,
    /// What the pages take on the disk, after compression and with garbage.
    pub stored_bytes: u64,
    /// `Some` while a copy runs.
    pub copy: Option<CopyProgress>,
    /// Pages that failed verification and wait for a peer.
    pub damaged_page_count: usize,
    /// Whether every page has been read since the group was loaded.
    pub is_scrubbed: bool,
    /// Whether a flush waits for free disk space.
    pub is_out_of_space: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyProgress {
    pub copied_page_count: u64,
    pub total_page_count: u64,
}
