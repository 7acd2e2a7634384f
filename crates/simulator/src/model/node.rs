//! The real [`Replica`] on a disk whose writes are durable at once.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use celldb_protocol::disk_clock::{DiskClock, DiskClocks};
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{BootId, GroupId, Lsn, NodeId, Record};
use celldb_replication::{Outbox, Replica, ReplicaContext, ReplicaLog, ReplicaMetadata};
use celldb_storage::LogPosition;

/// Exceeds the identifier of every node in a model.
const NODE_ID_LIMIT: u32 = 32;

/// A compute node that lets a cold start proceed without absent members, but exposes no old disk.
static WITNESSED_CLOCKS: LazyLock<BTreeMap<NodeId, DiskClocks>> = LazyLock::new(|| {
    let (mut clocks, mut clock) = (DiskClocks::default(), DiskClock::default());
    clock.advance(&[GroupId::MAP, super::GROUP]);
    (0..NODE_ID_LIMIT).for_each(|node| clocks.set_clock(NodeId(node), clock.clone()));
    [(NodeId(NODE_ID_LIMIT), clocks)].into()
});

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryLog {
    metadata: ReplicaMetadata,
    commit_lsn: Lsn,
    records: BTreeMap<Lsn, Record>,
}

impl MemoryLog {
    pub fn list_committed_records(&self) -> impl Iterator<Item = &Record> {
        self.records.range(..=self.commit_lsn).map(|(_, record)| record)
    }
}

impl ReplicaLog for MemoryLog {
    fn put_metadata(&mut self, _: GroupId, metadata: &ReplicaMetadata) {
        self.metadata = metadata.clone();
    }

    fn append_records(&mut self, _: GroupId, records: &[Record], commit_lsn: Lsn) {
        self.records.extend(records.iter().map(|record| (record.lsn, record.clone())));
        self.commit_lsn = self.commit_lsn.max(commit_lsn);
    }

    fn remove_suffix(&mut self, _: GroupId, after: Lsn) {
        self.records.split_off(&after.next());
    }

    fn get_write_position(&self) -> LogPosition {
        LogPosition(0)
    }

    /// The model has no pages that the records could continue.
    fn list_record_ranges(&self, _: GroupId) -> Vec<(Lsn, Lsn)> {
        Vec::new()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    id: NodeId,
    group: GroupId,
    boot: BootId,
    pub replica: Replica,
    pub log: MemoryLog,
    /// The generation of the placement that the node knows.
    pub generation: u32,
    /// While the node recovers: the end of the group's committed log at its restart.
    pub required_lsn: Lsn,
}

impl Node {
    pub fn new(id: NodeId, group: GroupId) -> Node {
        let (boot, log) = (BootId(0), MemoryLog::default());
        let replica = Replica::create(id, boot, group);
        Node { id, group, boot, replica, log, generation: 0, required_lsn: Lsn::ZERO }
    }

    /// Starts a new process on `log`. It starts from `placement`.
    pub fn restart(
        &mut self,
        log: MemoryLog,
        required_lsn: Lsn,
        placement: &GroupPlacement,
    ) -> Outbox {
        self.boot.0 += 1;
        self.required_lsn = required_lsn;
        let tail =
            log.records.range(log.commit_lsn.next()..).map(|(_, record)| record.clone()).collect();
        self.replica = Replica::open(
            self.id,
            self.boot,
            self.group,
            log.metadata.clone(),
            log.commit_lsn,
            tail,
        );
        self.log = log;
        self.update_placement(placement)
    }

    pub fn update_placement(&mut self, placement: &GroupPlacement) -> Outbox {
        self.generation = placement.generation;
        let outbox =
            self.drive_replica(|replica, context| replica.update_placement(placement, context));
        // A data group enlists a retired replica without a recovery.
        if self.group != GroupId::MAP && self.replica.get_state() == ReplicaState::Retired {
            self.required_lsn = Lsn::ZERO;
        }
        outbox
    }

    /// No disk clock advances, so every rollback goes undetected.
    pub fn drive_replica(
        &mut self,
        action: impl FnOnce(&mut Replica, &mut ReplicaContext),
    ) -> Outbox {
        let mut outbox = Outbox::default();
        let mut context = ReplicaContext {
            log: &mut self.log,
            outbox: &mut outbox,
            disk_clocks: &DiskClocks::default(),
            proven_clock: &Default::default(),
            witnessed_clocks: &WITNESSED_CLOCKS,
            included_nodes: None,
            loaded_page_lsn: Lsn::ZERO,
            pages: Default::default(),
            is_disk_full: false,
            max_commit_mib: u32::MAX,
            max_freeing_commit_mib: u32::MAX,
            checkpoint_lsn: Lsn::ZERO,
            has_current_pages: false,
            page_lag: Default::default(),
        };
        action(&mut self.replica, &mut context);
        self.replica.release_replies(LogPosition(0), &mut outbox);
        outbox
    }
}
