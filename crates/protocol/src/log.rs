//! Messages of the replication protocol (the `Log` channel). `docs/protocol.md` gives the rules.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::ClockReport;
use crate::disk_clock::DiskClocks;
use crate::history::EpochHistory;
use crate::inventory::ReplicaInventory;
use crate::{BootId, Epoch, GroupId, Lsn, NodeId, Record, Round, Since};

/// How long a replica withholds promises after a [`LogBody::LeaseGrant`]. It is part of the
/// protocol and no setting, because a restarted replica must know it without its disk.
pub const LEASE_DURATION: Duration = Duration::from_millis(400);
/// How long a group's owner waits for open transactions after [`LogBody::AnnounceChange`].
pub const CHANGE_GRACE_PERIOD: Duration = Duration::from_secs(60);
/// How long it waits for the change after [`LogBody::ReadyForChange`].
pub const CHANGE_HOLD_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogMessage {
    pub group: GroupId,
    pub body: LogBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogBody {
    /// A writer asks the replica to refuse all lower epochs and to report its log.
    Prepare {
        epoch: Epoch,
        incarnations: Incarnations,
    },
    Promise {
        epoch: Epoch,
        incarnations: Incarnations,
        log: LogSummary,
    },
    Append(Append),
    AppendReply(AppendReply),
    /// A read barrier: the writer asks whether `epoch` is still the highest. It needs no disk write.
    Barrier {
        epoch: Epoch,
        round: Round,
    },
    BarrierReply {
        epoch: Epoch,
        round: Round,
    },
    /// The replica refuses every epoch below `promised`.
    Refusal {
        promised: Epoch,
    },
    /// A restarted replica announces `incarnations` and asks a peer for its state.
    Recover {
        request: RecoveryRequestId,
        incarnations: Incarnations,
    },
    RecoverReply(Box<RecoverReply>),
    /// An owner has stopped writing in `epoch` and asks the recipient to take the group over.
    Handoff {
        epoch: Epoch,
    },
    /// A writer asks for a read lease, which it will use until its own clock shows `expires_at`.
    LeaseRequest {
        epoch: Epoch,
        expires_at: Duration,
    },
    /// Repeats the request. The replica sends no promise of a higher epoch for [`LEASE_DURATION`].
    LeaseGrant {
        epoch: Epoch,
        expires_at: Duration,
    },
    /// The writer of `epoch` has stopped for good, and no longer uses its lease.
    LeaseRelease {
        epoch: Epoch,
    },
    /// Measures the connection, whatever the group. `sent_at` is the sender's own time.
    Probe {
        sent_at: u64,
    },
    /// Answers a probe at once. `flush_ms` is how long the sender's group commits currently take.
    ProbeReply {
        sent_at: u64,
        flush_ms: u32,
    },
    /// The mean think time of the sender's clients, whatever the group. It bounds the delays with
    /// which a log node batches the sender's requests.
    ThinkTime(Duration),
    /// A lock holder waits for the preceding appends, so their group commit should start at once.
    ExpediteFlush,
    /// The owner of the map is about to end `epoch` by a change of members that can wait.
    AnnounceChange {
        epoch: Epoch,
    },
    /// The announced change will not start, so the writer of `epoch` need not wait for it.
    WithdrawChange {
        epoch: Epoch,
    },
    /// The writer of `epoch` begins no transaction for [`CHANGE_HOLD_DURATION`].
    ReadyForChange {
        epoch: Epoch,
    },
    /// Asks for a log node's wall clock, whatever the group. `sent_at` is the sender's uptime.
    ClockRequest {
        sent_at: Duration,
    },
    ClockReply {
        sent_at: Duration,
        report: ClockReport,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    pub epoch: Epoch,
    pub round: Round,
    /// Sent until the replica has acknowledged an append of this epoch.
    pub context: Option<Box<(EpochHistory, Incarnations)>>,
    /// The LSN before `records`.
    pub previous_lsn: Lsn,
    pub records: Vec<Record>,
    /// Every record up to here has been durable on a write quorum.
    pub commit_lsn: Lsn,
    /// Every record up to here is contained in enough checkpoints to be removed.
    pub truncate_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendReply {
    pub epoch: Epoch,
    pub round: Round,
    pub incarnations: Incarnations,
    /// The durable end of the replica's log, or `None` if the append did not connect to that log.
    pub durable_lsn: Option<Lsn>,
    /// Whether the replica's pages are complete and close to the end of its log.
    pub has_current_pages: bool,
    pub page_lag: PageLag,
    /// Position at which the replica's pages are durable; 0 for a tail replica.
    pub checkpoint_lsn: Lsn,
    pub is_disk_full: bool,
    /// The size of the largest commit for which the replica has disk space.
    pub max_commit_mib: u32,
    /// The same for a commit that frees pages, which may use the reserve.
    pub max_freeing_commit_mib: u32,
}

/// Whether a replica applies records to its pages as fast as they are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PageLag {
    /// The replica has no readable pages or cannot write them, so waiting for it would not help.
    #[default]
    NotApplying,
    Low,
    /// Bulk writes should wait.
    High,
    /// Any further commit would lengthen a takeover that depends on this replica.
    Critical,
}

/// A replica's log as far as a takeover or a recovery needs it. Its size is bounded by the
/// writer's window, whatever the length of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    pub history: EpochHistory,
    pub truncate_lsn: Lsn,
    pub commit_lsn: Lsn,
    /// Every record after `commit_lsn`.
    pub tail: Vec<Record>,
    /// The latest time of any record that the replica has had.
    pub max_unix_micros: u64,
}

impl LogSummary {
    pub fn get_last_lsn(&self) -> Lsn {
        self.tail.last().map_or(self.commit_lsn, |record| record.lsn)
    }

    /// Returns the key by which logs are ordered. The highest log of a read quorum contains every
    /// committed record.
    pub fn get_rank(&self) -> (Option<Epoch>, Lsn) {
        let last_lsn = self.get_last_lsn();
        (self.history.get_epoch_at(last_lsn), last_lsn)
    }
}

/// Distinguishes replies to the current phase of a recovery from replies to any earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryRequestId {
    pub boot: BootId,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoverReply {
    pub request: RecoveryRequestId,
    pub status: ReplicaState,
    pub promised: Epoch,
    pub incarnations: Incarnations,
    pub disk_clocks: DiskClocks,
    pub disk_proof: DiskProof,
    pub log: LogSummary,
    #[serde(with = "Since::<8>")]
    pub inventory: Option<ReplicaInventory>,
}

/// An operator can make a recovery continue from this many copies of a log: a data group's read quorum.
pub const MIN_ACCEPTED_COPY_COUNT: usize = 3;

/// What the flush proof of a node's previous process says about one replica on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskProof {
    Current,
    Missing,
    Outdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaState {
    Voting,
    /// Restarted from a disk that shows no sign of loss.
    Recovering,
    /// Restarted from a disk that is empty, damaged or provably old.
    Incomplete,
    /// No longer a member. It keeps its data until the current members do not need it.
    Retired,
}

/// Orders the recoveries of one replica.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation {
    pub generation: u32,
    pub counter: u32,
}

/// The latest known incarnation of each replica of a group.
pub type Incarnations = NodeVector<Incarnation>;

/// A value per node that only increases. An absent node has the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeVector<T>(Vec<(NodeId, T)>);

impl<T: Copy + Default + Ord> NodeVector<T> {
    pub fn get(&self, node: NodeId) -> T {
        self.0
            .iter()
            .find(|(entry_node, _)| *entry_node == node)
            .map_or_else(T::default, |(_, value)| *value)
    }

    /// Raises the value of `node` to `value`. Returns whether it changed.
    pub fn raise(&mut self, node: NodeId, value: T) -> bool {
        if value <= self.get(node) {
            return false;
        }
        match self.0.binary_search_by_key(&node, |(entry_node, _)| *entry_node) {
            Ok(index) => self.0[index].1 = value,
            Err(index) => self.0.insert(index, (node, value)),
        }
        true
    }

    /// Raises every value to the one in `other`. Returns whether any changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        self != other
            && other
                .0
                .iter()
                .fold(false, |has_changed, (node, value)| self.raise(*node, *value) | has_changed)
    }
}
