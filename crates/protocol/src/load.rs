//! What compute nodes tell each other about their load (the `Load` channel).
//!
//! Reports decide which node should own a group. No safety property depends on them.

use serde::{Deserialize, Serialize};

use crate::{Epoch, GroupId, NodeId};

/// Sent to every other compute node once per heartbeat interval, with each served group.
pub type LoadReport = Vec<GroupLoad>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupLoad {
    pub group: GroupId,
    pub epoch: Epoch,
    /// The group's part of the CPU time of its owner's event loop, in cores.
    pub load: f32,
    /// The node that should take the group over if its owner fails. Only the owner chooses it, so
    /// the survivors agree without a further message.
    pub successor: Option<NodeId>,
}
