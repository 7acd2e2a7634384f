//! The first phase of a takeover: collecting promises.

use std::collections::BTreeMap;

use celldb_protocol::NodeId;
use celldb_protocol::log::{Incarnation, Incarnations, LogSummary};
use celldb_protocol::map::Member;

use crate::quorum::select_log;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Election {
    voters: Vec<NodeId>,
    quorum: usize,
    promises: BTreeMap<NodeId, (Incarnation, LogSummary)>,
}

impl Election {
    pub fn new(voters: &[Member], quorum: usize) -> Self {
        Self {
            voters: voters.iter().map(|member| member.node).collect(),
            quorum,
            promises: BTreeMap::new(),
        }
    }

    pub fn list_missing_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().filter(|voter| !self.promises.contains_key(voter))
    }

    pub fn add_promise(&mut self, voter: NodeId, incarnation: Incarnation, log: LogSummary) {
        if self.voters.contains(&voter) {
            self.promises.insert(voter, (incarnation, log));
        }
    }

    /// Returns the log to continue once a quorum has promised. A voter that has recovered since
    /// it promised may have forgotten the promise, so it has to promise again.
    pub fn find_result(&mut self, incarnations: &Incarnations) -> Option<LogSummary> {
        self.promises.retain(|voter, (incarnation, _)| *incarnation >= incarnations.get(*voter));
        (self.promises.len() >= self.quorum)
            .then(|| select_log(self.promises.values().map(|(_, log)| log)))
    }
}
