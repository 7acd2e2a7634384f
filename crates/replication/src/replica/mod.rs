//! One node's copy of one group's log.
//!
//! - **LOG-1** A reply that depends on a write leaves only after that write is durable.
//! - **LOG-2** The log is a prefix of the log of the last epoch in its history, except for holes at
//!   or below the commit LSN. The records of a hole have been durable on a write quorum.
//! - **LOG-3** A record is removed from the tail only if a later writer's history excludes it.
//! - **LOG-4** After a restart the replica votes only once it has recovered from its peers.
//! - **LOG-5** The placement of the map group cannot be read by quorum before that group votes, so
//!   it may be stale. A replica of the map votes only in a generation whose placement it has,
//!   recovers only from a majority that knows no later one, and also recovers when it is enlisted.
//! - **LOG-6** The first hole after a recovery needs a peer that has its last record.
//! - **LOG-7** A replica neither votes nor serves while it has committed records or pages that the
//!   history of its group excludes.

mod fork;
mod fork_check;
mod hole_check;
mod lease;
mod log;
mod recovery;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use celldb_protocol::disk_clock::{DiskClock, DiskClocks};
use celldb_protocol::history::EpochHistory;
use celldb_protocol::inventory::PageInventory;
use celldb_protocol::log::{
    Append, AppendReply, Incarnation, Incarnations, LogBody, LogSummary, PageLag,
    RecoveryRequestId, ReplicaState,
};
use celldb_protocol::map::{GroupPlacement, Member};
use celldb_protocol::{BootId, Epoch, GroupId, Lsn, NodeId, Record};
use celldb_storage::LogPosition;

pub use self::fork::Fork;
use self::fork_check::ForkCheck;
use self::hole_check::HoleCheck;
use self::lease::Lease;
pub use self::log::{ReplicaLog, ReplicaMetadata};
pub(crate) use self::log::{decode_metadata, encode_metadata};
pub(crate) use self::recovery::GRACE_TICKS;
use self::recovery::Recovery;
use crate::Outbox;

/// The node's resources and state, as a replica needs them to handle one input.
pub struct ReplicaContext<'a> {
    pub log: &'a mut dyn ReplicaLog,
    pub outbox: &'a mut Outbox,
    pub disk_clocks: &'a DiskClocks,
    /// The disk clocks that each compute node reports.
    pub witnessed_clocks: &'a BTreeMap<NodeId, DiskClocks>,
    /// The node's own clock according to the flush proofs of its earlier processes.
    pub proven_clock: &'a DiskClock,
    /// The log nodes of a new cell incarnation, until this node has recovered in it.
    pub included_nodes: Option<&'a BTreeSet<NodeId>>,
    /// The highest LSN in the pages that this process has found on its disk, or 0 until it has.
    pub loaded_page_lsn: Lsn,
    pub pages: PageInventory,
    pub is_disk_full: bool,
    pub max_commit_mib: u32,
    pub max_freeing_commit_mib: u32,
    pub checkpoint_lsn: Lsn,
    pub has_current_pages: bool,
    pub page_lag: PageLag,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Mode {
    /// Waiting for a cell map that was read by quorum after the restart.
    Starting,
    Recovering(Recovery),
    Voting(Incarnation),
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingReply {
    position: LogPosition,
    recipient: NodeId,
    body: LogBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    node: NodeId,
    group: GroupId,
    mode: Mode,
    generation: u32,
    members: Vec<Member>,
    /// Whether the cell map says that the group has never had an owner.
    is_unstarted: bool,
    /// The write that made the replica complete when it began to vote.
    voting_position: LogPosition,
    /// The incarnation of the previous process, if the disk provably has all of its votes.
    proven_incarnation: Option<Incarnation>,
    metadata: ReplicaMetadata,
    commit_lsn: Lsn,
    /// Every record after `commit_lsn`.
    tail: VecDeque<Record>,
    /// The latest acknowledgement that has left the node.
    acknowledged: Option<(Epoch, Lsn)>,
    pending_replies: VecDeque<PendingReply>,
    last_request: RecoveryRequestId,
    lease: Lease,
    hole_check: HoleCheck,
    fork: Option<Fork>,
    fork_check: Option<ForkCheck>,
}

impl Replica {
    /// Creates a replica from what its disk held at the restart. It ignores all messages until
    /// [`Self::update_placement`] is called.
    pub fn open(
        node: NodeId,
        boot: BootId,
        group: GroupId,
        metadata: ReplicaMetadata,
        commit_lsn: Lsn,
        tail: Vec<Record>,
    ) -> Self {
        Self {
            node,
            group,
            mode: Mode::Starting,
            generation: 0,
            members: Vec::new(),
            is_unstarted: false,
            voting_position: LogPosition(0),
            proven_incarnation: None,
            metadata,
            commit_lsn,
            tail: tail.into(),
            acknowledged: None,
            pending_replies: VecDeque::new(),
            last_request: RecoveryRequestId { boot, sequence: 0 },
            lease: Lease::default(),
            hole_check: HoleCheck::Passed,
            fork: None,
            fork_check: None,
        }
    }

    /// Creates an empty replica of a group that this node has had no part in since its restart.
    /// It has no votes to remember, so it needs no recovery when it becomes a member.
    pub fn create(node: NodeId, boot: BootId, group: GroupId) -> Self {
        Self {
            mode: Mode::Retired,
            ..Self::open(node, boot, group, ReplicaMetadata::default(), Lsn::ZERO, Vec::new())
        }
    }

    pub fn get_state(&self) -> ReplicaState {
        match self.mode {
            Mode::Retired => ReplicaState::Retired,
            _ if self.fork.is_some() => ReplicaState::Incomplete,
            Mode::Voting(_) => ReplicaState::Voting,
            _ if self.metadata.is_complete => ReplicaState::Recovering,
            _ => ReplicaState::Incomplete,
        }
    }

    pub fn get_metadata(&self) -> &ReplicaMetadata {
        &self.metadata
    }

    /// Takes note that the log has, or had, a record with the time `unix_micros`.
    pub fn observe_time(&mut self, unix_micros: u64) {
        self.metadata.max_unix_micros = self.metadata.max_unix_micros.max(unix_micros);
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.commit_lsn
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.tail.back().map_or(self.commit_lsn, |record| record.lsn)
    }

    /// Returns whether the state in which the replica began to vote is within `durable_position`.
    pub fn is_durable(&self, durable_position: LogPosition) -> bool {
        self.voting_position <= durable_position
    }

    pub fn has_pending_replies(&self) -> bool {
        !self.pending_replies.is_empty()
    }

    /// Returns the lowest epoch that the replica accepts. A generation in the cell map acts as a
    /// promise, so a replica that has lost its disk cannot forget that its generation was closed.
    pub fn get_min_epoch(&self) -> Epoch {
        self.metadata.promised.max(Epoch::from_generation(self.generation))
    }

    /// Follows the cell map. The first placement must have been read by quorum after the restart,
    /// except in the map group (LOG-5).
    pub fn update_placement(&mut self, placement: &GroupPlacement, context: &mut ReplicaContext) {
        let is_new_generation =
            std::mem::replace(&mut self.generation, placement.generation) != placement.generation;
        self.members.clone_from(&placement.members);
        match self.mode {
            _ if placement.list_participants().all(|member| member.node != self.node) => {
                (self.proven_incarnation, self.hole_check) = (None, HoleCheck::Passed);
                if std::mem::replace(&mut self.mode, Mode::Retired) != Mode::Retired {
                    self.start_fork_check(context);
                }
            }
            Mode::Starting => self.start_recovery(context),
            Mode::Recovering(_) if is_new_generation => self.start_recovery(context),
            Mode::Retired if self.group == GroupId::MAP => self.start_recovery(context),
            Mode::Retired => {
                let incarnation = Incarnation { generation: self.generation, counter: 0 };
                self.metadata.incarnations.raise(self.node, incarnation);
                self.start_voting(incarnation, context);
            }
            Mode::Recovering(_) | Mode::Voting(_) => {}
        }
    }

    /// Records that the disk has turned out to be old, unless the replica has recovered since.
    pub fn mark_incomplete(&mut self, log: &mut dyn ReplicaLog) {
        if self.get_state() == ReplicaState::Recovering {
            self.metadata.is_complete = false;
            log.put_metadata(self.group, &self.metadata);
        }
    }

    pub fn set_has_pages(&mut self, has_pages: bool, log: &mut dyn ReplicaLog) {
        self.metadata.has_pages = has_pages;
        log.put_metadata(self.group, &self.metadata);
    }

    /// Writes the tail again, after its copy on disk was found damaged.
    pub fn rewrite_tail(&mut self, log: &mut dyn ReplicaLog) {
        log.append_records(self.group, self.tail.make_contiguous(), self.commit_lsn);
    }

    /// Takes note that the writer of `epoch` has committed `lsn`.
    pub fn observe_commit(&mut self, epoch: Epoch, lsn: Lsn, log: &mut dyn ReplicaLog) {
        if self.metadata.history.get_last_epoch() == Some(epoch) && self.fork.is_none() {
            self.extend_log(Lsn::ZERO, &[], lsn, log);
        }
    }

    pub fn handle_message(&mut self, sender: NodeId, body: LogBody, context: &mut ReplicaContext) {
        if let LogBody::RecoverReply(reply) = &body {
            self.handle_fork_reply(sender, reply);
        }
        if matches!(self.mode, Mode::Starting | Mode::Retired) {
            return;
        }
        match body {
            LogBody::Recover { request, incarnations } => {
                self.handle_recover(sender, request, &incarnations, context)
            }
            _ if self.fork.is_some() => {}
            LogBody::Prepare { epoch, incarnations } => {
                self.handle_prepare(sender, epoch, &incarnations, context)
            }
            LogBody::Append(append) => self.handle_append(sender, append, context),
            LogBody::Barrier { epoch, round } if self.admit_epoch(sender, epoch, context) => {
                context.outbox.send_log(sender, self.group, LogBody::BarrierReply { epoch, round });
            }
            LogBody::LeaseRequest { epoch, expires_at } => {
                self.grant_lease(sender, epoch, expires_at, context)
            }
            LogBody::LeaseRelease { epoch } => self.release_lease(epoch, context),
            LogBody::RecoverReply(reply) => self.handle_recover_reply(sender, *reply, context),
            _ => {}
        }
    }

    /// Returns whether [`Self::tick`] has any effect.
    pub fn has_timer(&self) -> bool {
        self.lease.is_held()
            || matches!(self.mode, Mode::Recovering(_))
            || matches!(self.hole_check, HoleCheck::Running(_))
            || self.fork_check.is_some()
    }

    pub fn tick(&mut self, context: &mut ReplicaContext) {
        self.tick_lease(context);
        self.tick_recovery(context);
        self.tick_hole_check(context);
        self.tick_fork_check(context);
    }

    /// Sends the replies whose writes are covered by `durable_position` (LOG-1).
    pub fn release_replies(&mut self, durable_position: LogPosition, outbox: &mut Outbox) {
        while let Some(reply) =
            self.pending_replies.pop_front_if(|reply| reply.position <= durable_position)
        {
            if let LogBody::AppendReply(AppendReply { epoch, durable_lsn: Some(lsn), .. }) =
                reply.body
            {
                self.acknowledged = Some((epoch, lsn));
            }
            outbox.send_log(reply.recipient, self.group, reply.body);
        }
    }

    fn handle_prepare(
        &mut self,
        writer: NodeId,
        epoch: Epoch,
        incarnations: &Incarnations,
        context: &mut ReplicaContext,
    ) {
        self.merge_incarnations(incarnations, context);
        self.send_promise(writer, epoch, context);
    }

    fn send_promise(&mut self, writer: NodeId, epoch: Epoch, context: &mut ReplicaContext) {
        if !self.admit_epoch(writer, epoch, context) {
            return;
        }
        self.promise_epoch(epoch, context.log);
        if !self.lease.defer_promise(writer, epoch) {
            let promise = LogBody::Promise {
                epoch,
                incarnations: self.metadata.incarnations.clone(),
                log: self.summarize_log(),
            };
            self.reply_when_durable(writer, promise, context);
        }
    }

    fn handle_append(&mut self, writer: NodeId, append: Append, context: &mut ReplicaContext) {
        let Append {
            epoch,
            round,
            context: writer_context,
            previous_lsn,
            records,
            commit_lsn,
            truncate_lsn,
        } = append;
        if let Some((_, incarnations)) = writer_context.as_deref() {
            self.merge_incarnations(incarnations, context);
        }
        if !self.admit_epoch(writer, epoch, context)
            || !are_records_valid(self.group, previous_lsn.next(), &records)
            || !self.admit_hole(writer, epoch, previous_lsn.min(commit_lsn), context)
        {
            return;
        }
        self.promise_epoch(epoch, context.log);
        if let Some((history, _)) = writer_context.as_deref()
            && self.metadata.history.get_last_epoch() != Some(epoch)
        {
            if self.is_excluded_by(history, self.commit_lsn) {
                return self.record_fork(Fork::LogAndPages);
            }
            self.adopt_history(history, context.log);
        }
        let is_connected = self.metadata.history.get_last_epoch() == Some(epoch)
            && previous_lsn <= self.get_last_lsn().max(commit_lsn);
        if is_connected {
            (self.hole_check, self.fork_check) = (HoleCheck::Passed, None);
            self.extend_log(previous_lsn, &records, commit_lsn, context.log);
            self.advance_truncation(truncate_lsn, context.log);
        }

        // An append without records repeats the last acknowledgement, so that a slow disk does
        // not delay the confirmation of an epoch.
        let repeated = self
            .acknowledged
            .filter(|(acknowledged_epoch, _)| *acknowledged_epoch == epoch && records.is_empty());
        let reply = LogBody::AppendReply(AppendReply {
            epoch,
            round,
            incarnations: self.metadata.incarnations.clone(),
            durable_lsn: is_connected.then(|| repeated.map_or(self.get_last_lsn(), |(_, lsn)| lsn)),
            has_current_pages: context.has_current_pages,
            page_lag: context.page_lag,
            checkpoint_lsn: context.checkpoint_lsn,
            is_disk_full: context.is_disk_full,
            max_commit_mib: context.max_commit_mib,
            max_freeing_commit_mib: context.max_freeing_commit_mib,
        });
        match repeated {
            Some(_) => context.outbox.send_log(writer, self.group, reply),
            None => self.reply_when_durable(writer, reply, context),
        }
    }

    /// Returns whether the replica may vote for `epoch`, and tells a fenced writer that it is.
    fn admit_epoch(&self, writer: NodeId, epoch: Epoch, context: &mut ReplicaContext) -> bool {
        let promised = self.get_min_epoch();
        if epoch < promised {
            context.outbox.send_log(writer, self.group, LogBody::Refusal { promised });
        }
        // No later writer could outrank a generation that a rollback has removed from the map.
        let has_placement = epoch.generation <= self.generation
            || (self.group != GroupId::MAP && self.hole_check == HoleCheck::Passed);
        epoch >= promised && self.get_state() == ReplicaState::Voting && has_placement
    }

    fn promise_epoch(&mut self, epoch: Epoch, log: &mut dyn ReplicaLog) {
        if epoch > self.metadata.promised {
            self.metadata.promised = epoch;
            log.put_metadata(self.group, &self.metadata);
        }
    }

    /// Removes the divergent records (LOG-3) before it stores `history`, so that a crash in
    /// between cannot attribute them to the new epochs.
    fn adopt_history(&mut self, history: &EpochHistory, log: &mut dyn ReplicaLog) {
        assert!(
            history.get_last_epoch() <= Some(self.metadata.promised),
            "group {} adopts {history:?}, but has promised only {}",
            self.group,
            self.metadata.promised
        );
        let common_lsn =
            self.metadata.history.find_common_lsn(history, self.commit_lsn, self.get_last_lsn());
        self.tail.retain(|record| record.lsn <= common_lsn);
        log.remove_suffix(self.group, common_lsn);
        self.metadata.history = history.clone();
        log.put_metadata(self.group, &self.metadata);
    }

    /// Adds the `records` that follow `previous_lsn` in the adopted history. If `previous_lsn` is
    /// past the end of the log it must be committed, and the gap becomes a hole (LOG-2).
    fn extend_log(
        &mut self,
        previous_lsn: Lsn,
        records: &[Record],
        commit_lsn: Lsn,
        log: &mut dyn ReplicaLog,
    ) {
        let last_lsn = self.get_last_lsn().max(previous_lsn);
        let new_records = &records[records.partition_point(|record| record.lsn <= last_lsn)..];
        let last_lsn = new_records.last().map_or(last_lsn, |record| record.lsn);
        self.commit_lsn = self.commit_lsn.max(commit_lsn.min(last_lsn));
        self.observe_time(new_records.last().map_or(0, Record::get_unix_micros));
        self.tail.extend(new_records.iter().cloned());
        self.tail.drain(..self.tail.partition_point(|record| record.lsn <= self.commit_lsn));
        log.append_records(self.group, new_records, self.commit_lsn);
        self.assert_invariants();
    }

    /// Asserts LOG-2: the tail has no hole, and nothing uncommitted is truncated. Requests are validated
    /// first, so only a bug can break this, and a replica that voted on afterwards could lose a commit.
    fn assert_invariants(&self) {
        let (truncate_lsn, commit_lsn, last_lsn) =
            (self.metadata.truncate_lsn, self.commit_lsn, self.get_last_lsn());
        assert!(
            truncate_lsn <= commit_lsn && commit_lsn.0 + self.tail.len() as u64 == last_lsn.0,
            "LOG-2 violated in group {}: truncate_lsn={truncate_lsn}, commit_lsn={commit_lsn}, \
             last_lsn={last_lsn}, tail_length={}",
            self.group,
            self.tail.len()
        );
    }

    fn advance_truncation(&mut self, truncate_lsn: Lsn, log: &mut dyn ReplicaLog) {
        let truncate_lsn = truncate_lsn.min(self.commit_lsn);
        if truncate_lsn > self.metadata.truncate_lsn {
            self.metadata.truncate_lsn = truncate_lsn;
            self.metadata.history.remove_prefix(truncate_lsn);
            log.put_metadata(self.group, &self.metadata);
        }
    }

    fn summarize_log(&self) -> LogSummary {
        LogSummary {
            history: self.metadata.history.clone(),
            truncate_lsn: self.metadata.truncate_lsn,
            commit_lsn: self.commit_lsn,
            tail: self.tail.iter().cloned().collect(),
            max_unix_micros: self.metadata.max_unix_micros,
        }
    }

    fn reply_when_durable(&mut self, recipient: NodeId, body: LogBody, context: &ReplicaContext) {
        self.pending_replies.push_back(PendingReply {
            position: context.log.get_write_position(),
            recipient,
            body,
        });
    }

    /// An earlier boot that crashed while it announced an incarnation can outrank this one. Its
    /// votes would then be discarded for ever, so it recovers again with a higher incarnation.
    fn merge_incarnations(&mut self, incarnations: &Incarnations, context: &mut ReplicaContext) {
        if !self.metadata.incarnations.merge(incarnations) {
            return;
        }
        context.log.put_metadata(self.group, &self.metadata);
        if let Mode::Voting(incarnation)
        | Mode::Recovering(Recovery { incarnation: Some(incarnation), .. }) = self.mode
            && incarnation < self.metadata.incarnations.get(self.node)
        {
            self.start_recovery(context);
        }
    }
}

/// Returns whether `records` have consecutive LSNs from `first_lsn` and valid checksums.
pub(crate) fn are_records_valid(group: GroupId, first_lsn: Lsn, records: &[Record]) -> bool {
    records
        .iter()
        .zip(first_lsn.0..)
        .all(|(record, lsn)| record.lsn == Lsn(lsn) && record.has_valid_checksum(group))
}
