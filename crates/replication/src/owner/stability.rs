//! How long a node must have been healthy before it gets groups back.

use std::collections::BTreeMap;

use celldb_protocol::NodeId;

use crate::time::{TICKS_PER_SECOND, Tick};

pub(super) const MIN_HEALTHY_TICKS: Tick = 5 * TICKS_PER_SECOND;
/// A node that fails again sooner than this after a recovery is flapping.
const MAX_FLAP_TICKS: Tick = 20 * TICKS_PER_SECOND;

/// Per node that has failed, the longest of its healthy periods since it began to flap.
#[derive(Debug, Default)]
pub(super) struct FlapHistory(BTreeMap<NodeId, Tick>);

impl FlapHistory {
    pub fn record_failure(&mut self, node: NodeId, healthy_ticks: Tick) {
        let flap_ticks = (self.0.get(&node).filter(|_| healthy_ticks < MAX_FLAP_TICKS))
            .map_or(0, |previous| healthy_ticks.max(*previous));
        self.0.insert(node, flap_ticks);
    }

    /// A flapping node must outlast its earlier healthy periods.
    pub fn get_required_ticks(&self, node: NodeId) -> Tick {
        MIN_HEALTHY_TICKS + self.0.get(&node).unwrap_or(&0)
    }
}
