//! Requests that any log node answers about its cell (the `Map` channel).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;
use crate::disk_clock::DiskClocks;
use crate::heartbeat::Progress;
use crate::history::EpochSpan;
use crate::inventory::ReplicaInventory;
use crate::log::ReplicaState;
use crate::map::{CapacityPlan, GroupUsage, Member, NodeEntry, Rollback, ScramVerifier};
use crate::moves::MoveChange;
use crate::quarantine::Crash;
use crate::{CellMap, DatabaseId, Epoch, FormatVersion, GroupId, Lsn, NodeId, Since};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MapMessage {
    /// Asks for the map. A log node that has one newer than `known_version` answers with `Map`;
    /// otherwise it sends nothing. Followers poll.
    GetMap {
        known_version: u64,
    },
    /// A committed map, which may be stale.
    Map(Arc<CellMap>),
    /// Asks for a change. `request_id` is random. A client that gets no reply sends the request
    /// again, so every change must be idempotent.
    Change {
        request_id: u64,
        change: MapChange,
    },
    ChangeReply {
        request_id: u64,
        outcome: ChangeOutcome,
    },
    /// Asks a log node to send [`MapChange::ReadVersion`] to the owner of the map, and to answer
    /// with `RelayedVersion`.
    RelayReadVersion {
        request_id: u64,
    },
    GetStatus,
    Status(LogNodeStatus),
    /// The archive holds each group's records up to its LSN, so the node need not keep them.
    Archived(Vec<(GroupId, Lsn)>),
    /// The result of a quorum read. `disk_clocks` are the relay's, and may expose an old disk that
    /// no other member of its groups can.
    RelayedVersion {
        request_id: u64,
        version: u64,
        disk_clocks: DiskClocks,
    },
    /// Like `GetMap`, but unanswered while a cold start checks whether the cell was rolled back.
    GetVerifiedMap {
        known_version: u64,
    },
    /// An operator's permission to recover from disks that may be old. It must follow an
    /// [`IncarnationChange`](crate::identity::IncarnationChange), which excludes the absent nodes.
    AcceptDisks,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChangeOutcome {
    /// The map with `version` is committed and contains the change.
    Applied {
        version: u64,
    },
    Rejected(MapChangeError),
    /// This node does not own the map. `owner` is the one that does, as far as it knows.
    NotOwner {
        owner: Option<NodeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MapChange {
    /// Changes nothing, not even the version. Its reply is a linearizable read of the version.
    ReadVersion,
    CreateDatabases(Vec<NewDatabase>),
    /// Moves the databases to `CellMap::deleted_databases`.
    DeleteDatabases(Vec<DatabaseId>),
    /// Removes entries of `CellMap::deleted_databases` whose pages are gone.
    PurgeDatabases(Vec<DatabaseId>),
    /// If the group has `generation`: sets or replaces its target and increments the generation.
    BeginRepair {
        group: GroupId,
        generation: u32,
        target: Vec<Member>,
    },
    /// If the group has `generation`: makes the target its members and increments the generation.
    FinishRepair {
        group: GroupId,
        generation: u32,
    },
    /// If the group has `generation` and no target: makes exactly `nodes` its page replicas.
    /// Increments the generation if that demotes a member, so that no owner relies on its pages.
    SetPageReplicas {
        group: GroupId,
        generation: u32,
        nodes: Vec<NodeId>,
    },
    /// Replaces the credentials of `database`, if they are still `previous`.
    SetCredentials {
        database: DatabaseId,
        previous: Box<Credentials>,
        credentials: Box<Credentials>,
    },
    /// Sets `NodeEntry::is_drained` of compute nodes.
    SetDrained {
        nodes: Vec<NodeId>,
        is_drained: bool,
    },
    /// Adds nodes, and spreads ownership over the compute nodes again. New log nodes are spares
    /// until a repair or a rebalance enlists them.
    AddNodes(BTreeMap<NodeId, NodeEntry>),
    /// Adds to `CellMap::crashes`, which may quarantine the database.
    RecordCrash {
        database: DatabaseId,
        crash: Crash,
    },
    /// Forgets the crashes of a database.
    LiftQuarantine(DatabaseId),
    SetCapacityPlan(CapacityPlan),
    /// Sets `CellMap::history_id`, unless it is set.
    NameHistory(u64),
    /// Replaces `CellMap::history_id`, if it is `previous_id`. The new history has no store yet.
    /// The owner precedes it with `RecordRollback`.
    RenameHistory {
        previous_id: u64,
        id: u64,
    },
    Move(MoveChange),
    /// Sets `CellMap::control_term`, unless it is higher.
    RaiseControlTerm(u64),
    /// `CreateDatabases`, if the map has `control_term`.
    CreateDatabasesInTerm {
        control_term: u64,
        databases: Vec<NewDatabase>,
    },
    /// `CreateDatabasesInTerm`, which also adds the databases to `CellMap::staged_databases`.
    StageDatabases {
        control_term: u64,
        databases: Vec<NewDatabase>,
    },
    /// Ends the staging of a database, unless it has been deleted.
    PublishDatabase(DatabaseId),
    /// Deletes a database, if it is staged.
    DiscardStagedDatabase(DatabaseId),
    /// Removes a node that has no replicas, and spreads ownership over the compute nodes again.
    RemoveNode(NodeId),
    /// If the map group has `generation`: gives it `members`, which are one more or one fewer, and
    /// increments the generation.
    SetMapMembers {
        generation: u32,
        members: Vec<Member>,
    },
    /// Replaces entries of `CellMap::group_usage`.
    RecordUsage(BTreeMap<GroupId, GroupUsage>),
    /// Removes entries of `CellMap::unstarted_groups`.
    StartGroups(Vec<GroupId>),
    /// Replaces `ArchiveEntry::store_id`, if it is `previous_id` and the cell has `history_id`.
    ReplaceStore {
        history_id: u64,
        previous_id: Option<u64>,
        id: u64,
    },
    /// Like `ReadVersion`, once the group's owner is ready for a `BeginRepair`, which must follow at
    /// once. Until then it is rejected with `GroupBusy`.
    PrepareRepair(GroupId),
    /// The sender has seen a later version of the map. The owner turns it into `RecordRollback`.
    ReportRollback,
    /// Raises `CellMap::rollback`. The version becomes at least `min_version`, which must exceed
    /// every lost version, so that the processes that hold one adopt this map.
    RecordRollback {
        rollback: Rollback,
        min_version: u64,
    },
    /// Clears `CellMap::rollback`, and replaces `CellMap::duplicate_databases`.
    AcceptState {
        duplicate_names: BTreeSet<String>,
    },
    /// Raises `CellMap::format_version`. The sender has checked that every node has this version.
    ActivateFormat(FormatVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewDatabase {
    pub name: String,
    pub user: String,
    pub verifier: ScramVerifier,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum MapChangeError {
    #[error("database {name:?} already exists")]
    DatabaseExists { name: String },
    #[error("group {group} has generation {actual_generation}, not {expected_generation}")]
    GenerationMismatch { group: GroupId, expected_generation: u32, actual_generation: u32 },
    #[error("{reason}")]
    Invalid { reason: String },
    #[error("group {0} has open transactions")]
    GroupBusy(GroupId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogNodeStatus {
    pub map_version: u64,
    pub log_bytes: u64,
    pub log_capacity_bytes: u64,
    /// `None` if the node's space is not shrinking.
    pub seconds_until_disk_full: Option<u64>,
    pub is_disk_full: bool,
    /// The nodes whose healthy owner heartbeat this node currently receives.
    pub healthy_owners: Vec<NodeId>,
    /// The log nodes that each of `healthy_owners` reports as silent or slow.
    pub impaired_log_nodes: BTreeMap<NodeId, BTreeSet<NodeId>>,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub state: ReplicaState,
    /// The group's owner is the node of the highest `promised` epoch, if `is_owner_live`.
    pub promised: Epoch,
    pub is_owner_live: bool,
    /// What that owner says of its quorum.
    pub owner_progress: Option<Progress>,
    pub commit_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The span that ends at `commit_lsn`, if the replica knows it.
    pub committed_span: Option<EpochSpan>,
    pub truncate_lsn: Lsn,
    /// Records that the replica has yet to backfill.
    pub missing_record_count: u64,
    /// Position of the pages; `None` for a tail replica and while pages are being copied.
    pub applied_lsn: Option<Lsn>,
    /// Whether the pages are complete and close to `commit_lsn`.
    pub has_current_pages: bool,
    pub page_bytes: u64,
    /// Copied and total page counts of a page copy in progress.
    pub copy_progress: Option<(u64, u64)>,
    /// Pages that failed verification and wait for a peer.
    pub damaged_page_count: u64,
    /// True from a restart until the replica has read all of its pages once.
    pub has_unverified_pages: bool,
    #[serde(with = "Since::<8>")]
    pub inventory: Option<ReplicaInventory>,
}
