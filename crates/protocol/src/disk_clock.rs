//! The counters that expose rolled-back disks.
//!
//! Each log node persists a counter as it writes, and publishes it. A disk whose counter is below a
//! value that another node has seen was rolled back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId};

/// The counter of one log node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskClock {
    value: u64,
    /// The groups in which the node has not voted since a lower value. A disk with that value is
    /// still current for them.
    stopped_groups: BTreeMap<GroupId, u64>,
}

impl DiskClock {
    pub fn from_value(value: u64) -> Self {
        Self { value, stopped_groups: BTreeMap::new() }
    }

    pub fn get_value(&self) -> u64 {
        self.value
    }

    pub fn get_group_value(&self, group: GroupId) -> u64 {
        self.stopped_groups.get(&group).copied().unwrap_or(self.value)
    }

    /// Increments the value of every group except `stopped_groups`.
    pub fn advance(&mut self, stopped_groups: &[GroupId]) {
        self.stopped_groups =
            stopped_groups.iter().map(|&group| (group, self.get_group_value(group))).collect();
        self.value += 1;
    }

    /// Raises the value of every group that is not stopped to `min_value`.
    pub fn raise_value(&mut self, min_value: u64) {
        self.value = self.value.max(min_value);
    }

    /// Raises the value of every group to that in `other`. Returns whether any changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        let value = self.value.max(other.value);
        let stopped_groups = (self.stopped_groups.keys().chain(other.stopped_groups.keys()))
            .map(|&group| (group, self.get_group_value(group).max(other.get_group_value(group))))
            .filter(|(_, group_value)| *group_value < value);
        let merged = Self { value, stopped_groups: stopped_groups.collect() };
        std::mem::replace(self, merged) != *self
    }
}

/// The latest known counter of each log node. An absent node has the value 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskClocks(BTreeMap<NodeId, DiskClock>);

impl DiskClocks {
    pub fn get_clock(&self, node: NodeId) -> &DiskClock {
        static ZERO: DiskClock = DiskClock { value: 0, stopped_groups: BTreeMap::new() };
        self.0.get(&node).unwrap_or(&ZERO)
    }

    pub fn set_clock(&mut self, node: NodeId, clock: DiskClock) {
        self.0.insert(node, clock);
    }

    pub fn has_advanced(&self) -> bool {
        self.0.values().any(|clock| clock.value > 0)
    }

    /// Returns whether `node` has voted in `group` at a later value than `disk` has stored.
    pub fn is_ahead_of(&self, disk: &Self, node: NodeId, group: GroupId) -> bool {
        self.get_clock(node).get_group_value(group) > disk.get_clock(node).get_group_value(group)
    }

    /// Returns whether the counter of `node` changed.
    pub fn merge_clock(&mut self, node: NodeId, clock: &DiskClock) -> bool {
        self.0.entry(node).or_default().merge(clock)
    }

    /// Returns whether any counter changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        (other.0.iter())
            .fold(false, |has_changed, (node, clock)| self.merge_clock(*node, clock) | has_changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_each_group_by_itself() {
        let list_values =
            |clock: &DiskClock| [1, 2, 3].map(|id| clock.get_group_value(GroupId(id)));
        let mut clock = DiskClock::from_value(5);
        clock.advance(&[GroupId(1), GroupId(2)]);
        let mut other = clock.clone();
        clock.advance(&[GroupId(1)]);
        (0..3).for_each(|_| other.advance(&[GroupId(1), GroupId(2)]));
        assert_eq!((list_values(&clock), list_values(&other)), ([5, 7, 7], [5, 5, 9]));
        assert!(clock.merge(&other));
        assert_eq!(list_values(&clock), [5, 7, 9]);
        assert!(!clock.merge(&other));
    }
}
