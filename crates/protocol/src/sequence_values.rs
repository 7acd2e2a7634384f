//! A session's sequence values, and the changes with which its gateway follows them.

use smallvec::SmallVec;

use crate::session::{SessionState, StateChange};

/// The results of `currval` and `lastval`.
#[derive(Clone, Default)]
pub struct SequenceValues {
    /// Ordered by sequence id.
    values: SmallVec<[(u32, i64); 4]>,
    /// The sequence of the last `nextval`.
    pub last_sequence_id: Option<u32>,
    /// The sequences that the open transaction has created. A rollback frees their ids.
    pub created_ids: Vec<u32>,
}

impl SequenceValues {
    pub fn from_state(state: &SessionState) -> Self {
        let values = state.sequence_values.iter().map(|(&id, &value)| (id, value)).collect();
        Self { values, last_sequence_id: state.last_sequence_id, created_ids: Vec::new() }
    }

    /// Returns the change that turns `old` into these values, unless they are equal.
    pub fn find_change(&self, old: &Self) -> Option<StateChange> {
        let last_sequence_id = self.last_sequence_id;
        (self.values != old.values || last_sequence_id != old.last_sequence_id).then(|| {
            let removed = old.values.iter().filter(|(id, _)| self.get_value(*id).is_none());
            let changed =
                self.values.iter().filter(|(id, value)| old.get_value(*id) != Some(*value));
            let values = removed.chain(changed).map(|&(id, _)| (id, self.get_value(id))).collect();
            StateChange::SequenceValues { values, last_sequence_id }
        })
    }

    /// Forgets the values of `created_ids`, unless their creation `is_committed`.
    pub fn finish_creations(&mut self, is_committed: bool) {
        let ids = std::mem::take(&mut self.created_ids);
        ids.into_iter().filter(|_| !is_committed).for_each(|id| self.remove_value(id));
    }

    fn find_index(&self, sequence_id: u32) -> Result<usize, usize> {
        self.values.binary_search_by_key(&sequence_id, |(id, _)| *id)
    }

    pub fn get_value(&self, sequence_id: u32) -> Option<i64> {
        Some(self.values[self.find_index(sequence_id).ok()?].1)
    }

    pub fn remove_value(&mut self, sequence_id: u32) {
        self.values.retain(|(id, _)| *id != sequence_id);
        self.last_sequence_id.take_if(|id| *id == sequence_id);
    }

    pub fn set_value(&mut self, sequence_id: u32, value: i64) {
        match self.find_index(sequence_id) {
            Ok(index) => self.values[index].1 = value,
            Err(index) => self.values.insert(index, (sequence_id, value)),
        }
    }
}
