//! Keeps a recovered replica from skipping records that no peer has (LOG-6).
//!
//! If the disks of a group are rolled back under a running writer, its commit LSN is past the end of
//! every log. A replica that skipped to it would have a hole that nothing can fill. Incarnations do
//! not expose such a writer, because a rolled-back replica announces the same ones again.

use std::collections::BTreeSet;

use celldb_protocol::log::{LogBody, RecoverReply, ReplicaState};
use celldb_protocol::{Epoch, Lsn, NodeId};

use super::{Replica, ReplicaContext};
use crate::quorum::get_read_quorum;
use crate::time::{RETRY_TICKS, Tick};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum HoleCheck {
    /// A writer has continued the log since the last recovery, or a peer has confirmed its commit LSN.
    Passed,
    /// The next hole needs a peer's confirmation.
    Required,
    Running(PeerQuery),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PeerQuery {
    writer: NodeId,
    epoch: Epoch,
    /// The last record of the hole. It was committed before the query began.
    lsn: Lsn,
    /// The voting members whose logs end before `lsn`.
    shorter_members: BTreeSet<NodeId>,
    elapsed: Tick,
}

impl Replica {
    /// Returns whether the writer of `epoch` may leave a hole up to `lsn`. Otherwise asks the peers.
    pub(super) fn admit_hole(
        &mut self,
        writer: NodeId,
        epoch: Epoch,
        lsn: Lsn,
        context: &mut ReplicaContext,
    ) -> bool {
        if self.hole_check == HoleCheck::Passed || lsn <= self.get_last_lsn() {
            return true;
        }
        if matches!(&self.hole_check, HoleCheck::Running(query) if query.epoch >= epoch) {
            return false;
        }
        let is_member = self.members.iter().any(|member| member.node == self.node);
        let shorter_members = is_member.then_some(self.node).into_iter().collect();
        self.hole_check =
            HoleCheck::Running(PeerQuery { writer, epoch, lsn, shorter_members, elapsed: 0 });
        self.last_request.sequence += 1;
        self.send_recover(context);
        false
    }

    pub(super) fn tick_hole_check(&mut self, context: &mut ReplicaContext) {
        let HoleCheck::Running(query) = &mut self.hole_check else { return };
        query.elapsed += 1;
        if query.elapsed % RETRY_TICKS == 0 {
            self.send_recover(context);
        }
    }

    /// Every read quorum has each committed record. If one lacks it, the writer is told that it is
    /// fenced, and the next takeover continues from the logs that exist.
    pub(super) fn handle_hole_reply(
        &mut self,
        peer: NodeId,
        reply: &RecoverReply,
        context: &mut ReplicaContext,
    ) {
        let HoleCheck::Running(query) = &mut self.hole_check else { return };
        if reply.request != self.last_request {
            return;
        }
        if reply.log.get_last_lsn() >= query.lsn {
            self.hole_check = HoleCheck::Passed;
            return;
        }
        query.shorter_members.extend((reply.status == ReplicaState::Voting).then_some(peer));
        if query.shorter_members.len() >= get_read_quorum(self.members.len()) {
            let PeerQuery { writer, epoch, lsn, .. } = *query;
            tracing::warn!(group = %self.group, %epoch, %lsn, "refusing a writer: a read quorum lacks its commits");
            let promised = Epoch { counter: epoch.counter.saturating_add(1), ..epoch };
            context.outbox.send_log(writer, self.group, LogBody::Refusal { promised });
            self.hole_check = HoleCheck::Required;
        }
    }
}
