//! The states of a database's sequences, in one allocation, because an idle database keeps them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::SequenceState;

/// In ascending order of `Sequence::state_id`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SequenceStates(Box<[(u32, SequenceState)]>);

impl SequenceStates {
    pub fn get_all(&self) -> &[(u32, SequenceState)] {
        &self.0
    }

    pub fn count_before(&self, state_id: u32) -> usize {
        self.0.partition_point(|&(id, _)| id < state_id)
    }

    pub fn get(&self, state_id: u32) -> Option<&SequenceState> {
        let (id, state) = self.0.get(self.count_before(state_id))?;
        (*id == state_id).then_some(state)
    }

    pub fn get_mut(&mut self, state_id: u32) -> Option<&mut SequenceState> {
        let (id, state) = self.0.get_mut(self.count_before(state_id))?;
        (*id == state_id).then_some(state)
    }

    /// Returns a copy without `removed_ids`, and with `added_states` unless it has their ids.
    pub fn replace_states(
        &self,
        removed_ids: &BTreeSet<u32>,
        added_states: Vec<(u32, SequenceState)>,
    ) -> Self {
        let mut states = [&self.0[..], &added_states].concat();
        states.retain(|(id, _)| !removed_ids.contains(id));
        states.sort_by_key(|&(id, _)| id);
        states.dedup_by_key(|&mut (id, _)| id);
        Self(states.into())
    }
}
