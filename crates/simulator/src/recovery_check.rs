//! Checks that a restarted replica votes only once it has every record that had committed.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::log::ReplicaState;
use celldb_protocol::{GroupId, Lsn, NodeId};
use celldb_replication::LogServer;

use crate::Violation;

pub(crate) struct RecoveryCheck {
    /// The end of each group's committed log when the process started.
    commit_lsns: BTreeMap<GroupId, Lsn>,
    recovering_groups: BTreeSet<GroupId>,
    has_map: bool,
}

impl RecoveryCheck {
    pub fn new(commit_lsns: BTreeMap<GroupId, Lsn>) -> RecoveryCheck {
        RecoveryCheck { commit_lsns, recovering_groups: BTreeSet::new(), has_map: false }
    }

    /// Call it after each step of `server`.
    pub fn observe_server(&mut self, node: NodeId, server: &LogServer) -> Result<(), Violation> {
        if self.has_map && self.recovering_groups.is_empty() {
            return Ok(());
        }
        self.has_map = server.get_map().is_some();
        let previous_groups = std::mem::take(&mut self.recovering_groups);
        for replica in server.build_status().replicas {
            let (group, last_lsn) = (replica.group, replica.last_lsn);
            let commit_lsn = self.commit_lsns.get(&group).copied().unwrap_or_default();
            match replica.state {
                ReplicaState::Recovering | ReplicaState::Incomplete => {
                    self.recovering_groups.insert(group);
                }
                ReplicaState::Voting
                    if previous_groups.contains(&group) && last_lsn < commit_lsn =>
                {
                    return Err(Violation::IncompleteRecovery {
                        node,
                        group,
                        last_lsn,
                        commit_lsn,
                    });
                }
                ReplicaState::Voting | ReplicaState::Retired => {}
            }
        }
        Ok(())
    }
}
