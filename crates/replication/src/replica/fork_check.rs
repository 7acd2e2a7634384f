//! Finds the fork of a former page replica (LOG-7).
//!
//! A member compares its history with the group's in its recovery, and with each new writer. A former
//! member does neither, yet it supplies pages. So it asks the members for their histories.

use std::collections::BTreeSet;

use celldb_protocol::log::{Incarnations, LogBody, RecoverReply, ReplicaState};
use celldb_protocol::{Lsn, NodeId};

use super::{Fork, Replica, ReplicaContext};
use crate::quorum::get_read_quorum;
use crate::time::{RETRY_TICKS, Tick};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ForkCheck {
    /// The voting members that have committed another record at an LSN that this replica has committed.
    conflicting_members: BTreeSet<NodeId>,
    elapsed: Tick,
}

impl Replica {
    /// Returns whether the replica has a fork, or has left its group and has not ruled one out yet.
    pub fn may_have_fork(&self) -> bool {
        self.fork.is_some() || self.fork_check.is_some()
    }

    pub(super) fn start_fork_check(&mut self, context: &mut ReplicaContext) {
        if self.metadata.has_pages && self.commit_lsn > Lsn::ZERO && self.fork.is_none() {
            self.fork_check = Some(ForkCheck::default());
            self.last_request.sequence += 1;
            self.request_histories(context);
        }
    }

    pub(super) fn tick_fork_check(&mut self, context: &mut ReplicaContext) {
        let Some(check) = &mut self.fork_check else { return };
        check.elapsed += 1;
        if check.elapsed % RETRY_TICKS == 0 {
            self.request_histories(context);
        }
    }

    /// Only committed records are compared, since a member's tail may yet be replaced.
    pub(super) fn handle_fork_reply(&mut self, peer: NodeId, reply: &RecoverReply) {
        let is_conflict = self.is_excluded_by(&reply.log.history, reply.log.commit_lsn);
        let Some(check) = &mut self.fork_check else { return };
        if reply.request != self.last_request || reply.status != ReplicaState::Voting {
            return;
        }
        if is_conflict {
            check.conflicting_members.insert(peer);
            if check.conflicting_members.len() >= get_read_quorum(self.members.len()) {
                self.record_fork(Fork::LogAndPages);
            }
        } else if reply.log.commit_lsn >= self.commit_lsn {
            self.fork_check = None;
        }
    }

    /// The request has no incarnations, because those of a lost history would void valid votes.
    fn request_histories(&self, context: &mut ReplicaContext) {
        for peer in self.members.iter().filter(|member| member.node != self.node) {
            let (request, incarnations) = (self.last_request, Incarnations::default());
            context.outbox.send_log(
                peer.node,
                self.group,
                LogBody::Recover { request, incarnations },
            );
        }
    }
}
