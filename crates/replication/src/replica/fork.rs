//! A replica whose committed records or pages are not in the history that its group continues (LOG-7).
//!
//! Only a rollback of most members causes that. The replica would skip the new records that have the
//! LSNs of its own, and serve pages that lack them.

use celldb_protocol::Lsn;
use celldb_protocol::history::EpochHistory;

use super::{Mode, Replica, ReplicaContext, ReplicaMetadata};

/// What the replica must discard before it votes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fork {
    Pages,
    LogAndPages,
}

impl Replica {
    pub fn get_fork(&self) -> Option<Fork> {
        self.fork
    }

    /// Returns whether `history` has another epoch at `lsn`, or at the commit LSN if that is lower.
    pub fn is_excluded_by(&self, history: &EpochHistory, lsn: Lsn) -> bool {
        // A damaged disk may have kept an older history than its commit LSN.
        self.metadata.is_complete
            && history.differs_at(&self.metadata.history, lsn.min(self.commit_lsn))
    }

    pub(super) fn record_fork(&mut self, fork: Fork) {
        let (group, commit_lsn) = (self.group, self.commit_lsn);
        tracing::error!(%group, %commit_lsn, ?fork, "the replica has commits that its group has lost");
        (self.fork, self.proven_incarnation) = (self.fork.max(Some(fork)), None);
        self.fork_check = None;
    }

    /// Starts a recovery. The caller has removed the pages, and for [`Fork::LogAndPages`] the group
    /// from the store.
    pub fn finish_fork_removal(&mut self, context: &mut ReplicaContext) {
        if self.fork.take() == Some(Fork::LogAndPages) {
            self.metadata = ReplicaMetadata {
                history: EpochHistory::default(),
                truncate_lsn: Lsn::ZERO,
                is_complete: false,
                ..self.metadata.clone()
            };
            self.commit_lsn = Lsn::ZERO;
            self.tail.clear();
            context.log.put_metadata(self.group, &self.metadata);
        }
        if self.mode != Mode::Retired {
            self.start_recovery(context);
        }
    }
}
