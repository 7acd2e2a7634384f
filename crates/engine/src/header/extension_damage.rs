//! Loads the extension pages, and repairs those in which releases up to `84ff84c6` have shifted the
//! positions. Such pages have two positions of some sequences, and none of others.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_protocol::Page;
use celldb_sql_catalog::Catalog;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::{
    Header, Position, SEQUENCES_PER_EXTENSION, SequenceState, SequenceStates, create_decoding_error,
};
use crate::storage::SchemaFingerprint;

#[derive(Default)]
pub(super) struct ExtensionDamage {
    /// Whether the states have been compared with the catalog.
    is_verified: bool,
    /// Whether a logged page has other states than its chunk of `Header::sequences`.
    is_shifted: bool,
    /// All stored positions of the states that have several, until the verification.
    duplicate_states: Vec<(u32, SequenceState)>,
    /// The sequences of the catalog that have no position.
    lost_state_ids: BTreeSet<u32>,
}

impl ExtensionDamage {
    /// Returns what remains after the commit of `catalog`, which logs all extension pages.
    pub fn follow_schema_change(&self, catalog: &Catalog) -> Option<Box<Self>> {
        let state_ids = catalog.get_sequences_atomically().map(|sequence| sequence.state_id);
        let lost_state_ids =
            BTreeSet::from_iter(state_ids.filter(|id| self.lost_state_ids.contains(id)));
        (!lost_state_ids.is_empty())
            .then(|| Box::new(Self { is_verified: true, lost_state_ids, ..Self::default() }))
    }

    fn is_empty(&self) -> bool {
        self.is_verified && !self.is_shifted && self.lost_state_ids.is_empty()
    }
}

impl Header {
    /// `pages` has the content of `extension_pages`, in that order.
    pub fn load_extensions(&mut self, pages: &[Arc<Page>]) -> SqlResult<()> {
        if pages.is_empty() {
            return Ok(());
        }
        let (mut states, mut page_ids) = (Vec::new(), Vec::new());
        for page in pages {
            let chunk: SequenceStates =
                postcard::from_bytes(&**page).map_err(create_decoding_error)?;
            page_ids.push(Vec::from_iter(chunk.get_all().iter().map(|&(id, _)| id)));
            states.extend_from_slice(chunk.get_all());
        }
        states.sort_by_key(|&(id, _)| id);
        let groups = states.chunk_by(|first, second| first.0 == second.0);
        let duplicate_states = groups.filter(|group| group.len() > 1).flatten().copied().collect();
        self.sequences = self.sequences.replace_states(&BTreeSet::new(), states);
        let mut chunks = self.sequences.get_all().chunks(SEQUENCES_PER_EXTENSION);
        let is_shifted = page_ids
            .into_iter()
            .any(|ids| !chunks.next().unwrap_or_default().iter().map(|&(id, _)| id).eq(ids));
        self.damage =
            Some(Box::new(ExtensionDamage { is_shifted, duplicate_states, ..Default::default() }));
        Ok(())
    }

    pub fn needs_verification(&self, schema: SchemaFingerprint) -> bool {
        self.damage.as_ref().is_some_and(|damage| !damage.is_verified) && self.schema == schema
    }

    /// Keeps the furthest of each sequence's positions, and records the sequences without one.
    pub fn verify_sequences(&mut self, catalog: &Catalog) {
        let Some(mut damage) = self.damage.take() else { return };
        let duplicate_states = std::mem::take(&mut damage.duplicate_states);
        for sequence in catalog.get_sequences_atomically() {
            let Some(state) = self.sequences.get_mut(sequence.state_id) else {
                tracing::error!(sequence = sequence.name, "the position of a sequence is lost");
                damage.lost_state_ids.insert(sequence.state_id);
                continue;
            };
            let get_rank = |Position { value, is_called }| {
                (i128::from(value) * i128::from(sequence.increment.signum()), is_called)
            };
            let candidates = duplicate_states.iter().filter(|(id, _)| *id == sequence.state_id);
            if let Some(&(_, furthest)) = candidates.max_by_key(|(_, other)| get_rank(other.logged))
            {
                *state = furthest;
            }
        }
        damage.is_verified = true;
        self.damage = Some(damage).filter(|damage| !damage.is_empty());
    }

    pub(super) fn has_shifted_extensions(&self) -> bool {
        self.damage.as_ref().is_some_and(|damage| damage.is_shifted)
    }

    pub(super) fn is_position_lost(&self, state_id: u32) -> bool {
        self.damage.as_ref().is_some_and(|damage| damage.lost_state_ids.contains(&state_id))
    }

    /// Follows the append of the state `state_id`, which has included all shifted pages.
    pub(super) fn record_logged_state(&mut self, state_id: u32) {
        if let Some(damage) = &mut self.damage {
            damage.is_shifted = false;
            damage.lost_state_ids.remove(&state_id);
        }
        self.damage.take_if(|damage| damage.is_empty());
    }
}

pub(super) fn create_lost_position_error(sequence_name: &str) -> SqlError {
    sql_error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "an earlier release has lost the position of sequence \"{sequence_name}\""
    )
    .with_hint("Call setval() with the last value that the sequence has returned, or a later one.")
}
