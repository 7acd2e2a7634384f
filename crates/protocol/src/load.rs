//! What compute nodes tell each other about their load (the `Load` channel).
//!
//! Reports decide which node should own a group. No safety property depends on them.

use serde::{Deserialize, Serialize};

use crate::{Epoch, GroupId, NodeId, Since};

/// Sent to every other compute node once per heartbeat interval.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// Each served group.
    pub groups: Vec<GroupLoad>,
    #[serde(with = "Since::<8>")]
    pub condition: Option<NodeCondition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCondition {
    /// The part of a core that the event loop gets while it has work.
    pub speed: f32,
    /// Whether requests have been queueing for about a second.
    pub has_queue: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupLoad {
    pub group: GroupId,
    pub epoch: Epoch,
    /// The group's demand, as a fraction of its owner's capacity. With a backlog it can exceed 1.
    pub load: f32,
    /// The node that should take the group over if its owner fails. Only the owner chooses it, so
    /// the survivors agree without a further message.
    pub successor: Option<NodeId>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FormatVersion;
    use crate::encoding::encode;

    #[test]
    fn report_of_version_7_is_a_list_of_groups() {
        let groups = vec![GroupLoad {
            group: GroupId(1),
            epoch: Epoch::default(),
            load: 0.5,
            successor: Some(NodeId(2)),
        }];
        let condition = Some(NodeCondition { speed: 0.5, has_queue: true });
        let mut bytes = Vec::new();
        FormatVersion(7).encode_into(&LoadReport { groups: groups.clone(), condition }, &mut bytes);
        assert_eq!(bytes, encode(&groups));
        assert_eq!(FormatVersion(7).decode(&bytes), Ok(LoadReport { groups, condition: None }));
    }
}
