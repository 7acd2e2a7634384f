//! Checks that a restarted replica votes only once it has every record that had committed.
//!
//! A replica that resumes its old incarnation is exempt, like one that was paused, if its machine has
//! kept both the flush proof and a disk with that flush.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::log::{Incarnation, LogBody, LogMessage, ReplicaState};
use celldb_protocol::{GroupId, Lsn, NodeId};
use celldb_replication::{LogServer, Message};

use crate::Violation;

pub(crate) struct RecoveryCheck {
    /// The end of each group's committed log when the process started.
    commit_lsns: BTreeMap<GroupId, Lsn>,
    recovering_groups: BTreeSet<GroupId>,
    /// The incarnation in the first request of each recovery, and whether a later one was higher.
    incarnations: BTreeMap<GroupId, (Incarnation, bool)>,
    may_resume: bool,
    has_map: bool,
}

impl RecoveryCheck {
    pub fn new(commit_lsns: BTreeMap<GroupId, Lsn>, may_resume: bool) -> RecoveryCheck {
        RecoveryCheck {
            commit_lsns,
            recovering_groups: BTreeSet::new(),
            incarnations: BTreeMap::new(),
            may_resume,
            has_map: false,
        }
    }

    /// Call it after each step of `server`, with the messages of that step.
    pub fn observe_server(
        &mut self,
        node: NodeId,
        server: &LogServer,
        messages: &[(NodeId, Message)],
    ) -> Result<(), Violation> {
        if self.has_map && self.recovering_groups.is_empty() {
            return Ok(());
        }
        for (_, message) in messages {
            if let Message::Log(LogMessage { group, body: LogBody::Recover { incarnations, .. } }) =
                message
            {
                let incarnation = incarnations.get(node);
                let (first, has_announced) =
                    self.incarnations.entry(*group).or_insert((incarnation, false));
                *has_announced |= incarnation > *first;
            }
        }
        self.has_map = server.get_map().is_some();
        let previous_groups = std::mem::take(&mut self.recovering_groups);
        for replica in server.build_status().replicas {
            let (group, last_lsn) = (replica.group, replica.last_lsn);
            let commit_lsn = self.commit_lsns.get(&group).copied().unwrap_or_default();
            let is_resumed = self.may_resume
                && self.incarnations.get(&group).is_some_and(|(_, has_announced)| !has_announced);
            match replica.state {
                ReplicaState::Recovering | ReplicaState::Incomplete => {
                    self.recovering_groups.insert(group);
                }
                ReplicaState::Voting
                    if previous_groups.contains(&group) && !is_resumed && last_lsn < commit_lsn =>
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
