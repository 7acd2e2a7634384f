//! Catching up after a restart.
//!
//! A rolled-back disk cannot detect itself, so every restart is treated as a loss of state. A
//! recovery has two phases with the same quorum. The first learns the replica's last incarnation.
//! The second announces a higher one and collects the peers' logs. A peer that acknowledges
//! anything after that also reports the new incarnation, which voids the votes of the old one.
//!
//! The exception is a replica whose disk provably has all its votes. If its recovery finds no quorum,
//! it resumes its old incarnation, as if its process had only been paused.

use std::collections::BTreeMap;

use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::inventory::{PageInventory, ReplicaInventory, find_reachable_lsn};
use celldb_protocol::log::{
    DiskProof, Incarnation, Incarnations, LogBody, LogSummary, MIN_ACCEPTED_COPY_COUNT,
    RecoverReply, RecoveryRequestId, ReplicaState,
};
use celldb_protocol::map::Member;
use celldb_protocol::{GroupId, Lsn, NodeId};

use super::{Fork, HoleCheck, Mode, Replica, ReplicaContext, are_records_valid};
use crate::quorum::{get_read_quorum, get_write_quorum, is_within_fault_budget, select_log};
use crate::time::{RETRY_TICKS, TICKS_PER_SECOND, Tick};

/// How long a cold start waits for every member before it proceeds with fewer.
pub(crate) const GRACE_TICKS: Tick = 5 * TICKS_PER_SECOND;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Recovery {
    /// The announced incarnation; `None` in the first phase.
    pub incarnation: Option<Incarnation>,
    replies: BTreeMap<NodeId, RecoverReply>,
    elapsed: Tick,
    /// Whether an operator has accepted that the responders' disks may be old.
    is_accepted: bool,
}

/// What a member has said about its disk.
#[derive(Clone, Copy)]
struct Response {
    is_intact: bool,
    /// Whether the member votes, or its flush proof shows that the disk has lost nothing.
    is_proven: bool,
    /// Whether a compute node or the flush proof has seen a later state of the disk.
    is_outdated: bool,
    last_lsn: Lsn,
}

impl Replica {
    pub(super) fn start_recovery(&mut self, context: &mut ReplicaContext) {
        (self.acknowledged, self.fork_check) = (None, None);
        // The writer of the map is a log node, which a rollback stops.
        if self.group != GroupId::MAP {
            self.hole_check = HoleCheck::Required;
        }
        self.start_phase(None, 0, context);
    }

    /// Lets the recovery in progress finish with the included members, whose disks may be old.
    pub fn accept_disks(&mut self) {
        if let Mode::Recovering(recovery) = &mut self.mode {
            recovery.is_accepted = true;
        }
    }

    /// Returns whether the recovery has outlasted its grace period, and [`Self::accept_disks`] would end it.
    pub fn needs_acceptance(&self) -> bool {
        let Mode::Recovering(Recovery { replies, elapsed, .. }) = &self.mode else { return false };
        let states = replies.values().map(|reply| (reply.status, reply.log.get_last_lsn()));
        let copies = (states.chain([(self.get_state(), self.get_last_lsn())]))
            .filter(|&(state, last_lsn)| state == ReplicaState::Recovering || last_lsn > Lsn::ZERO);
        *elapsed >= GRACE_TICKS
            && self.fork.is_none()
            && replies.len() + 1 >= self.get_recovery_quorum()
            && copies.count() >= MIN_ACCEPTED_COPY_COUNT
    }

    pub(super) fn tick_recovery(&mut self, context: &mut ReplicaContext) {
        let (Mode::Recovering(recovery), None) = (&mut self.mode, self.fork) else { return };
        recovery.elapsed += 1;
        if recovery.elapsed % (2 * GRACE_TICKS) == 0 {
            let states: Vec<_> =
                recovery.replies.iter().map(|(peer, reply)| (peer.0, reply.status)).collect();
            tracing::warn!(group = %self.group, ?states, "cannot recover: too few members are reachable with their data");
        }
        if recovery.elapsed % RETRY_TICKS == 0 {
            self.send_recover(context);
        }
    }

    /// Ends the grace period of a recovery that waits only for members that are `is_absent`.
    pub fn end_grace_period(&mut self, is_absent: impl Fn(NodeId) -> bool) {
        let Mode::Recovering(recovery) = &mut self.mode else { return };
        let is_settled = |&Member { node, .. }: &Member| {
            node == self.node || recovery.replies.contains_key(&node) || is_absent(node)
        };
        if self.members.iter().all(is_settled) {
            recovery.elapsed = recovery.elapsed.max(GRACE_TICKS);
        }
    }

    /// Takes note that the disk has every vote of `incarnation`, which the previous process had.
    pub fn prove_intact(&mut self, incarnation: Incarnation) {
        self.proven_incarnation = Some(incarnation);
    }

    /// Returns the incarnation in which the replica votes, or could resume voting.
    pub fn find_intact_incarnation(&self) -> Option<Incarnation> {
        match self.mode {
            _ if self.fork.is_some() => None,
            Mode::Voting(incarnation) => Some(incarnation),
            _ => self.proven_incarnation.filter(|incarnation| {
                self.metadata.is_complete
                    && *incarnation == self.metadata.incarnations.get(self.node)
            }),
        }
    }

    /// Tells the replica of a data group whether the cell map lists the group as unstarted.
    pub fn set_unstarted(&mut self, is_unstarted: bool) {
        self.is_unstarted = is_unstarted;
    }

    pub(super) fn handle_recover(
        &mut self,
        peer: NodeId,
        request: RecoveryRequestId,
        incarnations: &Incarnations,
        context: &mut ReplicaContext,
    ) {
        self.merge_incarnations(incarnations, context);
        let reply = RecoverReply {
            request,
            status: self.get_state(),
            promised: self.get_min_epoch(),
            incarnations: self.metadata.incarnations.clone(),
            disk_clocks: context.disk_clocks.clone(),
            disk_proof: self.get_disk_proof(context),
            log: match self.fork {
                Some(Fork::LogAndPages) => LogSummary::default(),
                Some(Fork::Pages) | None => self.summarize_log(),
            },
            inventory: Some(self.build_inventory(context)),
        };
        self.reply_when_durable(peer, LogBody::RecoverReply(Box::new(reply)), context);
    }

    pub(super) fn handle_recover_reply(
        &mut self,
        peer: NodeId,
        reply: RecoverReply,
        context: &mut ReplicaContext,
    ) {
        self.merge_incarnations(&reply.incarnations, context);
        self.handle_hole_reply(peer, &reply, context);

        let Mode::Recovering(recovery) = &mut self.mode else { return };
        // A peer that has not closed the earlier generations may still let them commit a record that
        // its reply lacks, and that this replica had acknowledged to a repair.
        let is_log_final = reply.promised.generation >= self.generation;
        let is_placement_stale =
            self.group == GroupId::MAP && reply.promised.generation > self.generation;
        if reply.request != self.last_request
            || is_placement_stale
            || (recovery.incarnation.is_some() && !is_log_final)
            || !are_records_valid(self.group, reply.log.commit_lsn.next(), &reply.log.tail)
        {
            return;
        }
        recovery.replies.insert(peer, reply);
        recovery.replies.retain(|peer, reply| {
            reply.incarnations.get(*peer) >= self.metadata.incarnations.get(*peer)
        });
        if !self.has_recovery_quorum(context) {
            return self.try_resume_incarnation(context);
        }
        let Mode::Recovering(recovery) = &mut self.mode else { return };
        let (elapsed, replies) = (recovery.elapsed, std::mem::take(&mut recovery.replies));
        match recovery.incarnation {
            None => self.announce_incarnation(elapsed, context),
            Some(incarnation) => self.finish_recovery(incarnation, &replies, context),
        }
    }

    pub(super) fn start_voting(&mut self, incarnation: Incarnation, context: &mut ReplicaContext) {
        self.mode = Mode::Voting(incarnation);
        self.metadata.is_complete = true;
        context.log.put_metadata(self.group, &self.metadata);
        self.voting_position = context.log.get_write_position();
    }

    /// Waits for the grace period and a read quorum of responders, so that a peer's disk clock can
    /// contradict the proof. Fewer could not serve the group anyway.
    fn try_resume_incarnation(&mut self, context: &mut ReplicaContext) {
        if let Mode::Recovering(Recovery { replies, elapsed, .. }) = &self.mode
            && *elapsed >= GRACE_TICKS
            && replies.len() + 1 >= self.get_recovery_quorum()
            && let Some(incarnation) = self.find_intact_incarnation()
        {
            tracing::info!(group = %self.group, "resuming without a recovery: the disk has lost nothing");
            self.hole_check = HoleCheck::Passed;
            self.start_voting(incarnation, context);
        }
    }

    /// Returns whether the replies contain every committed record and every counted promise.
    fn has_recovery_quorum(&self, context: &ReplicaContext) -> bool {
        let Mode::Recovering(Recovery { replies, elapsed, is_accepted, .. }) = &self.mode else {
            return false;
        };
        let read_quorum = self.get_recovery_quorum();
        let voting_count =
            replies.values().filter(|reply| reply.status == ReplicaState::Voting).count();
        if voting_count >= read_quorum {
            return true;
        }
        // The new incarnation excludes all other disks, so any included one may have the longest log.
        if let Some(nodes) = context.included_nodes {
            let is_described = |&Member { node, .. }: &Member| match replies.get(&node) {
                Some(RecoverReply { inventory, .. }) => {
                    inventory.as_ref().is_none_or(|other| other.pages != PageInventory::Loading)
                }
                None if node == self.node => context.pages != PageInventory::Loading,
                None => !nodes.contains(&node),
            };
            if !self.members.iter().all(is_described) {
                return false;
            } else if *is_accepted && self.needs_acceptance() {
                return true;
            }
        }

        // A cold start: too few peers are voting, so disks that show no sign of loss count too.
        let get_response = |member: &Member| self.get_response(member.node, replies, context);
        let responses: Vec<_> = self.members.iter().filter_map(get_response).collect();
        // With every member present, no later state is left to wait for, whatever compute nodes have seen.
        // The owner of the map then records the rollback.
        if responses.len() == self.members.len() {
            let intact_count = responses.iter().filter(|response| response.is_intact).count();
            let is_empty = responses.iter().all(|response| response.last_lsn == Lsn::ZERO);
            return intact_count >= read_quorum
                || (is_empty && self.may_be_new(context.disk_clocks));
        }
        // One intact disk more than a read quorum tolerates one that is secretly old. A member that
        // has lost its data is no such disk. It is taken for the tolerated loss only if the fault
        // budget covers it, together with the absent members.
        let lost_members = self.members.iter().filter(|member| {
            get_response(member).is_none_or(|response| !response.is_intact || response.is_outdated)
        });
        let intact_count = self.members.len() - lost_members.clone().count();
        // That nothing contradicts the disks means something only where something could.
        let verifiable_members = self.members.iter().filter(|member| {
            let is_witness = |clocks: &DiskClocks| clocks.get_clock(member.node).get_value() > 0;
            context.witnessed_clocks.values().any(is_witness)
                || get_response(member).is_some_and(|response| response.is_proven)
        });
        *elapsed >= GRACE_TICKS
            && responses.len() > read_quorum
            && verifiable_members.count() >= read_quorum
            && intact_count >= read_quorum
            && (intact_count > read_quorum || is_within_fault_budget(lost_members))
    }

    fn get_response(
        &self,
        member: NodeId,
        replies: &BTreeMap<NodeId, RecoverReply>,
        context: &ReplicaContext,
    ) -> Option<Response> {
        let (status, disk, proof, last_lsn) = match replies.get(&member) {
            Some(reply) => {
                (reply.status, &reply.disk_clocks, reply.disk_proof, reply.log.get_last_lsn())
            }
            None if member == self.node => (
                self.get_state(),
                context.disk_clocks,
                self.get_disk_proof(context),
                self.get_last_lsn(),
            ),
            None => return None,
        };
        let is_recovering = status == ReplicaState::Recovering;
        let is_ahead = |clocks: &DiskClocks| clocks.is_ahead_of(disk, member, self.group);
        Some(Response {
            is_intact: status == ReplicaState::Voting
                || (is_recovering && !is_ahead(context.disk_clocks)),
            is_proven: proof == DiskProof::Current,
            is_outdated: is_recovering
                && (proof == DiskProof::Outdated
                    || context.witnessed_clocks.values().any(is_ahead)),
            last_lsn,
        })
    }

    fn get_disk_proof(&self, context: &ReplicaContext) -> DiskProof {
        let stored_value = context.disk_clocks.get_clock(self.node).get_group_value(self.group);
        // The proof still holds after the recovery has announced a new incarnation.
        let is_proven = self.proven_incarnation.is_some() && self.metadata.is_complete;
        if is_proven || self.get_state() == ReplicaState::Voting {
            DiskProof::Current
        } else if context.proven_clock.get_group_value(self.group) > stored_value {
            DiskProof::Outdated
        } else {
            DiskProof::Missing
        }
    }

    /// Returns whether nothing shows that the group has had data. Empty members alone cannot show
    /// that it has had none. A disk clock advances only once its node has read a cell map.
    fn may_be_new(&self, disk_clocks: &DiskClocks) -> bool {
        match self.group {
            GroupId::MAP => self.generation == 0 && !disk_clocks.has_advanced(),
            _ => self.is_unstarted,
        }
    }

    /// Returns whether enough members are `is_voting` for a recovery from an empty disk.
    pub fn has_recovery_peers(&self, is_voting: impl Fn(NodeId) -> bool) -> bool {
        let voters = self.members.iter().filter(|member| is_voting(member.node));
        voters.count() >= self.get_recovery_quorum()
    }

    /// Half of an even number of members overlaps the write quorums of their own generation only.
    /// The map group has no repair that seals the previous one, so it needs a majority (LOG-5).
    fn get_recovery_quorum(&self) -> usize {
        match self.group {
            GroupId::MAP => get_write_quorum(self.members.len()),
            _ => get_read_quorum(self.members.len()),
        }
    }

    fn announce_incarnation(&mut self, elapsed: Tick, context: &mut ReplicaContext) {
        let latest = self
            .metadata
            .incarnations
            .get(self.node)
            .max(Incarnation { generation: self.generation, counter: 0 });
        let incarnation = Incarnation { counter: latest.counter + 1, ..latest };
        self.metadata.incarnations.raise(self.node, incarnation);
        self.start_phase(Some(incarnation), elapsed, context);
    }

    fn finish_recovery(
        &mut self,
        incarnation: Incarnation,
        replies: &BTreeMap<NodeId, RecoverReply>,
        context: &mut ReplicaContext,
    ) {
        let promised = replies.values().map(|reply| reply.promised).max().unwrap_or_default();
        self.promise_epoch(promised, context.log);
        let local_log = self.summarize_log();
        let max_lsn = context.included_nodes.and_then(|_| self.find_accepted_lsn(replies, context));
        let is_usable = |log: &&LogSummary| max_lsn.is_none_or(|lsn| log.commit_lsn <= lsn);
        let logs = replies.values().map(|reply| &reply.log).chain([&local_log]);
        let log = select_log(logs.filter(is_usable));
        if !is_usable(&&local_log) || self.is_excluded_by(&log.history, self.commit_lsn) {
            return self.record_fork(Fork::LogAndPages);
        }
        self.observe_time(log.max_unix_micros);
        self.adopt_history(&log.history, context.log);
        self.extend_log(log.commit_lsn, &log.tail, log.commit_lsn, context.log);
        self.advance_truncation(log.truncate_lsn, context.log);
        // The recovered log has every record that was committed before this process started.
        if context.loaded_page_lsn > self.get_last_lsn() {
            return self.record_fork(Fork::Pages);
        }
        // No epoch has committed a marker in a new group, so none has asked for a lease.
        if self.get_last_lsn() == Lsn::ZERO {
            self.end_lease(context);
        }
        self.start_voting(incarnation, context);
        tracing::debug!(group = %self.group, last_lsn = %self.get_last_lsn(), "recovered");
    }

    /// Returns how far the group can continue in a new cell incarnation, if that is known. The latest
    /// snapshot may have only records that no pages connect to.
    fn find_accepted_lsn(
        &self,
        replies: &BTreeMap<NodeId, RecoverReply>,
        context: &ReplicaContext,
    ) -> Option<Lsn> {
        let get_last_lsn = |reply: &RecoverReply| reply.log.get_last_lsn();
        let voters = replies.values().filter(|reply| reply.status == ReplicaState::Voting);
        // They have decided, with the inventory of this replica.
        if voters.clone().count() >= self.get_recovery_quorum() {
            return voters.map(get_last_lsn).max();
        }
        let local_inventory = self.build_inventory(context);
        let inventories = replies.values().map(|reply| reply.inventory.as_ref());
        let inventories: Vec<_> = Option::from_iter(inventories.chain([Some(&local_inventory)]))?;
        let last_lsn = replies.values().map(get_last_lsn).fold(self.get_last_lsn(), Lsn::max);
        find_reachable_lsn(&inventories, last_lsn)
    }

    fn build_inventory(&self, context: &ReplicaContext) -> ReplicaInventory {
        match self.fork {
            Some(Fork::LogAndPages) => ReplicaInventory::default(),
            fork => ReplicaInventory {
                record_ranges: context.log.list_record_ranges(self.group),
                pages: fork.map_or(context.pages, |_| PageInventory::Absent),
            },
        }
    }

    fn start_phase(
        &mut self,
        incarnation: Option<Incarnation>,
        elapsed: Tick,
        context: &mut ReplicaContext,
    ) {
        self.last_request.sequence += 1;
        let is_accepted = matches!(self.mode, Mode::Recovering(Recovery { is_accepted: true, .. }));
        self.mode = Mode::Recovering(Recovery {
            incarnation,
            replies: BTreeMap::new(),
            elapsed,
            is_accepted,
        });
        self.send_recover(context);
    }

    pub(super) fn send_recover(&self, context: &mut ReplicaContext) {
        for peer in self.members.iter().filter(|member| member.node != self.node) {
            let request = LogBody::Recover {
                request: self.last_request,
                incarnations: self.metadata.incarnations.clone(),
            };
            context.outbox.send_log(peer.node, self.group, request);
        }
    }
}
