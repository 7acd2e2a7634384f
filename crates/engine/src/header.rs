//! The state of a database that is logged but is outside its snapshots: the fingerprint of the
//! schema, the roots of its trees, and the positions of sequences.
//!
//! The header pages hold about a thousand positions. A database that has ever had more keeps all of
//! them in *extension pages*, in the order of their ids, and logs only the page that has changed.
//! Adding or removing a position moves others to the adjacent pages, so that logs all of them.

mod extension_damage;
mod sequence_states;
mod setval_marks;
mod terminated_sessions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use celldb_protocol::PageNumber;
use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_sql_catalog::physical::TreeRoots;
use celldb_sql_catalog::{Catalog, MAX_SEQUENCE_COUNT, Sequence};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};
use serde::{Deserialize, Serialize};

use self::extension_damage::ExtensionDamage;
use self::sequence_states::SequenceStates;
use self::setval_marks::SetvalMarks;
use self::terminated_sessions::TerminatedSessions;
use crate::migration::MigrationMarker;
use crate::pages::{EncodedHeader, MAX_HEADER_SIZE};
use crate::storage::{Schema, SchemaFingerprint};

const FORMAT_VERSION: u8 = 1;
/// The list of extension pages follows the version, and the header has no sequence itself.
const EXTENDED_FORMAT_VERSION: u8 = 2;
/// The roots follow the version, and then a header of another version.
const ROOTS_FORMAT_VERSION: u8 = 3;
/// Terminated sessions follow the version, and then a header of version 1 or 2.
const TERMINATIONS_FORMAT_VERSION: u8 = 4;
/// About 2,000 trees. Each reservation of a sequence logs the whole header.
const MAX_ROOTS_SIZE: usize = 4 << 10;
/// Bounds the sequences that one transaction creates or restarts.
const MAX_UNCOMMITTED_COUNT: usize = MAX_SEQUENCE_COUNT;
const MAX_RETIRED_COUNT: usize = 4000;
const MAX_INLINE_SEQUENCE_COUNT: usize = 1001;
const SEQUENCES_PER_EXTENSION: usize = 250;
// A sequence takes at most 16 bytes, a page number 5, and the other fields fewer than 64 without
// `setval` marks.
const _: () = assert!(
    MAX_INLINE_SEQUENCE_COUNT * 16 + 64 + terminated_sessions::FIXED_BYTES <= MAX_HEADER_SIZE
        && SEQUENCES_PER_EXTENSION * 16 + 2 <= PAGE_CONTENT_SIZE
        && (MAX_SEQUENCE_COUNT / SEQUENCES_PER_EXTENSION + 2) * 5
            + 64
            + terminated_sessions::FIXED_BYTES
            <= MAX_HEADER_SIZE
);
/// A takeover skips the rest of a reservation. The first is as large as PostgreSQL's, and later
/// ones double so that a busy sequence seldom costs a record.
const FIRST_RESERVATION: i16 = 32;
const MAX_RESERVATION: i16 = 1024;

/// Its ids are below those of a user's objects. PostgreSQL reserves the transaction ids up to 2.
static TRANSACTION_IDS: Sequence = Sequence {
    id: 1,
    name: String::new(),
    state_id: 1,
    data_type: Type::Int8,
    start: 3,
    increment: 1,
    minimum: 3,
    maximum: i64::MAX,
    cache_size: 1,
    is_cyclic: false,
    owner: None,
    comment: None,
};

/// PostgreSQL's `last_value` and `is_called`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub value: i64,
    pub is_called: bool,
}

impl Position {
    /// Returns the position after one `nextval`, whose result is its `value`.
    pub fn advance(self, sequence: &Sequence) -> SqlResult<Self> {
        compute_next_value(sequence, self).map(|value| Self { value, is_called: true })
    }
}

/// Consecutive calls of `nextval` and `setval` by one session.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SequenceMove {
    pub state_id: u32,
    pub from: Position,
    pub to: Position,
    pub has_setval: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SequenceState {
    /// Where the next owner continues. No value past it has been returned.
    logged: Position,
    #[serde(skip)]
    reservation: Option<Reservation>,
}

#[derive(Clone, Copy, Debug)]
struct Reservation {
    position: Position,
    size: i16,
    is_ascending: bool,
}

impl SequenceState {
    fn get_position(&self) -> Position {
        self.reservation.map_or(self.logged, |reserved| reserved.position)
    }
}

#[derive(Default)]
pub(crate) struct Header {
    pub schema: SchemaFingerprint,
    /// A copy of those in the list of trees. It is logged if it fits.
    pub roots: Option<Arc<TreeRoots>>,
    sequences: SequenceStates,
    pub extension_pages: Vec<PageNumber>,
    /// `None` without extension pages, and once they are known to be intact.
    damage: Option<Box<ExtensionDamage>>,
    /// The positions of new and restarted sequences. Only their transaction sees them, and a takeover
    /// ends it, so they are logged with its commit.
    uncommitted_positions: BTreeMap<u32, Position>,
    /// The catalog of `schema`. `None` until this owner changes the schema, before which no
    /// snapshot has other definitions.
    catalog: Option<Arc<Catalog>>,
    /// The last positions of dropped and restarted sequences, for older snapshots. Oldest first.
    retired_positions: Box<[(u32, Position)]>,
    /// They follow the other fields. A release without them ignores the further bytes.
    pub setval_marks: SetvalMarks,
    /// It follows `setval_marks`, if it is present.
    pub migration: Option<MigrationMarker>,
    pub terminated_sessions: TerminatedSessions,
}

impl Header {
    /// The caller must then pass `extension_pages` to [`load_extensions`](Self::load_extensions).
    pub fn decode(bytes: &[u8]) -> SqlResult<Self> {
        match bytes.split_first() {
            Some((&ROOTS_FORMAT_VERSION, fields)) => {
                let (roots, rest) =
                    postcard::take_from_bytes(fields).map_err(create_decoding_error)?;
                Ok(Self { roots: Some(Arc::new(roots)), ..Self::decode_without_roots(rest)? })
            }
            _ => Self::decode_without_roots(bytes),
        }
    }

    fn decode_without_roots(bytes: &[u8]) -> SqlResult<Self> {
        match bytes.split_first() {
            Some((&TERMINATIONS_FORMAT_VERSION, fields)) => {
                let (entries, rest): (Vec<_>, _) =
                    postcard::take_from_bytes(fields).map_err(create_decoding_error)?;
                Ok(Self {
                    terminated_sessions: TerminatedSessions::from_entries(&entries),
                    ..Self::decode_without_roots(rest)?
                })
            }
            Some((&version @ (FORMAT_VERSION | EXTENDED_FORMAT_VERSION), fields)) => {
                Self::decode_fields(version, fields).map_err(create_decoding_error)
            }
            _ => Err(sql_error!(
                DATA_CORRUPTED,
                "the database has format version {}, but this release reads up to version {TERMINATIONS_FORMAT_VERSION}",
                bytes.first().unwrap_or(&0)
            )),
        }
    }

    fn decode_fields(version: u8, mut rest: &[u8]) -> postcard::Result<Self> {
        let mut header = Self::default();
        if version == EXTENDED_FORMAT_VERSION {
            (header.extension_pages, rest) = postcard::take_from_bytes(rest)?;
        }
        ((header.schema, header.sequences), rest) = postcard::take_from_bytes(rest)?;
        if !rest.is_empty() {
            (header.setval_marks, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            header.migration = Some(postcard::from_bytes(rest)?);
        }
        Ok(header)
    }

    /// Encodes everything but the extension pages.
    pub fn encode(&self) -> EncodedHeader {
        let mut bytes = match &self.extension_pages[..] {
            [] => encode_fields(&(FORMAT_VERSION, self.schema, &self.sequences)),
            pages => encode_fields(&(
                EXTENDED_FORMAT_VERSION,
                pages,
                self.schema,
                Self::default().sequences,
            )),
        };
        let marker = self.migration.as_ref().map(encode_fields).unwrap_or_default();
        let used_bytes = bytes.len() + marker.len() + terminated_sessions::FIXED_BYTES;
        let marks = self.setval_marks.fit_into(MAX_HEADER_SIZE - used_bytes);
        bytes.extend(encode_fields(&marks).into_iter().chain(marker));
        let keys = self.terminated_sessions.list_entries(MAX_HEADER_SIZE - bytes.len());
        if !keys.is_empty() {
            bytes = [encode_fields(&(TERMINATIONS_FORMAT_VERSION, keys)), bytes].concat();
        }
        if let Some(roots) = &self.roots
            && let prefix = encode_fields(&(ROOTS_FORMAT_VERSION, &**roots))
            && prefix.len() <= MAX_ROOTS_SIZE.min(MAX_HEADER_SIZE - bytes.len())
        {
            bytes = [prefix, bytes].concat();
        }
        EncodedHeader { bytes, extensions: Vec::new() }
    }

    pub fn encode_with_extensions(&self) -> EncodedHeader {
        let extensions =
            (0..self.extension_pages.len()).filter_map(|index| self.encode_extension(index));
        EncodedHeader { extensions: extensions.collect(), ..self.encode() }
    }

    /// Includes only the extension page that has `state_id`, if there is one.
    fn encode_with_sequence(&self, state_id: u32) -> EncodedHeader {
        let index = self.sequences.count_before(state_id) / SEQUENCES_PER_EXTENSION;
        EncodedHeader { extensions: Vec::from_iter(self.encode_extension(index)), ..self.encode() }
    }

    fn encode_extension(&self, index: usize) -> Option<(PageNumber, Vec<u8>)> {
        let page_number = *self.extension_pages.get(index)?;
        let states = self.sequences.get_all().chunks(SEQUENCES_PER_EXTENSION).nth(index);
        Some((page_number, encode_fields(&states.unwrap_or_default())))
    }

    /// Returns how many extension pages must be added for the sequences of `catalog`.
    pub fn count_missing_extensions(&self, catalog: &Catalog) -> usize {
        let sequence_count = catalog.get_sequence_count() + 1;
        match sequence_count <= MAX_INLINE_SEQUENCE_COUNT {
            true => 0,
            false => sequence_count
                .div_ceil(SEQUENCES_PER_EXTENSION)
                .saturating_sub(self.extension_pages.len()),
        }
    }

    /// Returns the header after a change of schema, without the sequences that `catalog` lacks.
    pub fn with_schema(&self, schema: &Schema, added_extension_pages: &[PageNumber]) -> Self {
        let catalog = &schema.catalog;
        let list_state_ids = |catalog: &Catalog, ids: &[u32]| {
            let sequences = ids.iter().filter_map(|&id| catalog.find_sequence(id));
            BTreeSet::from_iter(sequences.map(|sequence| sequence.state_id))
        };
        let (old_ids, new_ids) = match &self.catalog {
            Some(old_catalog) => {
                let changed_ids = catalog.list_changed_ids(old_catalog);
                (list_state_ids(old_catalog, &changed_ids), list_state_ids(catalog, &changed_ids))
            }
            None => (
                (self.sequences.get_all().iter().map(|&(id, _)| id))
                    .filter(|&id| id != TRANSACTION_IDS.state_id)
                    .collect(),
                catalog.get_sequences_atomically().map(|sequence| sequence.state_id).collect(),
            ),
        };
        let added =
            new_ids.difference(&old_ids).filter_map(|&id| Some((id, self.find_state_by_id(id)?)));
        let removed_ids = &old_ids - &new_ids;
        let mut sequences = self.sequences.replace_states(&removed_ids, added.collect());
        // A reservation is sized for the former increment and bounds.
        for &id in old_ids.intersection(&new_ids) {
            if let Some(state) = sequences.get_mut(id) {
                *state = SequenceState { logged: state.get_position(), reservation: None };
            }
        }
        let retired =
            removed_ids.iter().filter_map(|&id| Some((id, self.sequences.get(id)?.get_position())));
        let retired = Vec::from_iter(self.retired_positions.iter().copied().chain(retired));
        let retired_positions = retired[retired.len().saturating_sub(MAX_RETIRED_COUNT)..].into();
        Self {
            schema: schema.fingerprint,
            roots: Some(schema.directory.roots.clone()),
            sequences,
            extension_pages: [&self.extension_pages, added_extension_pages].concat(),
            damage: self.damage.as_ref().and_then(|damage| damage.follow_schema_change(catalog)),
            // The commit that creates the first pages precedes that of the transaction with the DDL.
            uncommitted_positions: match self.schema == SchemaFingerprint::default() {
                true => self.uncommitted_positions.clone(),
                false => BTreeMap::new(),
            },
            catalog: Some(catalog.clone()),
            retired_positions,
            setval_marks: self.setval_marks.clone(),
            migration: None,
            terminated_sessions: self.terminated_sessions.clone(),
        }
    }

    /// Returns whether the newest commit defines `sequence` that way.
    pub fn has_sequence_definition(&self, sequence: &Sequence) -> bool {
        self.catalog
            .as_ref()
            .is_none_or(|catalog| catalog.find_sequence(sequence.id) == Some(sequence))
    }

    /// Returns `false` for a sequence that an open or a rolled-back transaction has created or restarted.
    pub fn is_sequence_committed(&self, sequence: &Sequence) -> bool {
        self.sequences.get(sequence.state_id).is_some() || self.is_position_lost(sequence.state_id)
    }

    pub fn get_sequence_position(&self, sequence: &Sequence) -> SqlResult<Position> {
        Ok(self.find_state(sequence)?.get_position())
    }

    /// Like [`get_sequence_position`](Self::get_sequence_position), also for a retired sequence.
    pub fn get_last_position(&self, sequence: &Sequence) -> SqlResult<Position> {
        self.get_sequence_position(sequence).or_else(|error| {
            let retired = self.retired_positions.iter().rfind(|(id, _)| *id == sequence.state_id);
            retired.map(|&(_, position)| position).ok_or(error)
        })
    }

    /// Implements `setval`. `append` logs an encoded header.
    pub fn set_sequence_position(
        &mut self,
        sequence: &Sequence,
        position: Position,
        append: impl FnOnce(&EncodedHeader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if self.uncommitted_positions.len() >= MAX_UNCOMMITTED_COUNT
            && self.find_state_by_id(sequence.state_id).is_none()
        {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a transaction can create or restart at most {MAX_UNCOMMITTED_COUNT} sequences"
            ));
        }
        self.log_state(
            sequence.state_id,
            SequenceState { logged: position, reservation: None },
            append,
        )
    }

    /// Implements `nextval`. It calls `append` only when the logged reservation is used up.
    pub fn advance_sequence(
        &mut self,
        sequence: &Sequence,
        append: impl FnOnce(&EncodedHeader) -> SqlResult<()>,
    ) -> SqlResult<SequenceMove> {
        let (state_id, state) = (sequence.state_id, self.find_state(sequence)?);
        let from = state.get_position();
        let position @ Position { value, .. } = from.advance(sequence)?;
        let sequence_move = SequenceMove { state_id, from, to: position, has_setval: false };
        let is_ascending = sequence.increment > 0;
        let is_reserved = |reserved: &Reservation| match (reserved.is_ascending, is_ascending) {
            (true, true) => (from.value..=state.logged.value).contains(&value),
            (false, false) => (state.logged.value..=from.value).contains(&value),
            _ => false,
        };
        let reservation = self.sequences.get_mut(state_id).and_then(|it| it.reservation.as_mut());
        if let Some(reserved) = reservation.filter(|reserved| is_reserved(reserved)) {
            reserved.position = position;
            return Ok(sequence_move);
        }
        let size = state
            .reservation
            .map_or(FIRST_RESERVATION, |last| (last.size * 2).min(MAX_RESERVATION));
        let bound = if is_ascending { sequence.maximum } else { sequence.minimum };
        let increment = i128::from(sequence.increment);
        let step_count =
            ((i128::from(bound) - i128::from(value)) / increment).clamp(0, (size - 1).into());
        let logged = Position {
            value: (i128::from(value) + step_count * increment) as i64,
            is_called: true,
        };
        let reservation = Some(Reservation { position, size, is_ascending });
        self.log_state(state_id, SequenceState { logged, reservation }, append)?;
        Ok(sequence_move)
    }

    /// Returns whether the sequence is where `sequence_move` has left it.
    pub fn is_last_move(&self, sequence_move: &SequenceMove) -> bool {
        let state = self.find_state_by_id(sequence_move.state_id);
        state.is_some_and(|state| state.get_position() == sequence_move.to)
    }

    /// Undoes `sequence_move`, whose values nobody has seen, unless another move has followed it.
    pub fn undo_sequence_move(
        &mut self,
        sequence_move: &SequenceMove,
        append: impl FnOnce(&EncodedHeader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let SequenceMove { state_id, from, has_setval, .. } = *sequence_move;
        if !self.is_last_move(sequence_move) {
            return Ok(());
        }
        let is_uncommitted = self.sequences.get(state_id).is_none();
        match self.sequences.get_mut(state_id).and_then(|state| state.reservation.as_mut()) {
            _ if has_setval || is_uncommitted => {
                self.log_state(state_id, SequenceState { logged: from, reservation: None }, append)?
            }
            Some(reservation) => reservation.position = from,
            // Another session has called `setval` with the same value.
            None => {}
        }
        Ok(())
    }

    /// Implements `txid_current`, as `nextval` of a sequence that no catalog lists.
    pub fn allocate_transaction_id(
        &mut self,
        append: impl FnOnce(&EncodedHeader) -> SqlResult<()>,
    ) -> SqlResult<i64> {
        if self.sequences.get(TRANSACTION_IDS.state_id).is_none() {
            let logged = Position { value: TRANSACTION_IDS.start, is_called: false };
            self.uncommitted_positions.insert(TRANSACTION_IDS.state_id, logged);
        }
        Ok(self.advance_sequence(&TRANSACTION_IDS, append)?.to.value)
    }

    /// Returns a bound above all ids so far, and at or below all later ones.
    pub fn get_next_transaction_id(&self) -> i64 {
        let position = self.get_sequence_position(&TRANSACTION_IDS).ok();
        position.map_or(TRANSACTION_IDS.start, |position| {
            position.value + i64::from(position.is_called)
        })
    }

    fn find_state_by_id(&self, state_id: u32) -> Option<SequenceState> {
        self.sequences.get(state_id).copied().or_else(|| {
            let &logged = self.uncommitted_positions.get(&state_id)?;
            Some(SequenceState { logged, reservation: None })
        })
    }

    fn find_state(&self, sequence: &Sequence) -> SqlResult<SequenceState> {
        self.find_state_by_id(sequence.state_id).ok_or_else(|| {
            let name = &sequence.name;
            if self.is_position_lost(sequence.state_id) {
                return extension_damage::create_lost_position_error(name);
            }
            sql_error!(
                SERIALIZATION_FAILURE,
                "sequence \"{name}\" was concurrently dropped or restarted"
            )
        })
    }

    fn log_state(
        &mut self,
        state_id: u32,
        state: SequenceState,
        append: impl FnOnce(&EncodedHeader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if let Some(old_state) = self.sequences.get_mut(state_id) {
            let previous_state = std::mem::replace(old_state, state);
            let header = match self.has_shifted_extensions() {
                true => self.encode_with_extensions(),
                false => self.encode_with_sequence(state_id),
            };
            append(&header).inspect_err(|_| {
                self.sequences.get_mut(state_id).into_iter().for_each(|it| *it = previous_state)
            })?;
        } else if state_id == TRANSACTION_IDS.state_id || self.is_position_lost(state_id) {
            let states = self.sequences.replace_states(&BTreeSet::new(), vec![(state_id, state)]);
            let previous_states = std::mem::replace(&mut self.sequences, states);
            append(&self.encode_with_extensions())
                .inspect_err(|_| self.sequences = previous_states)?;
            self.uncommitted_positions.remove(&state_id);
        } else {
            self.uncommitted_positions.insert(state_id, state.get_position());
            return Ok(());
        }
        self.record_logged_state(state_id);
        Ok(())
    }
}

fn encode_fields(fields: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(fields).expect("a header is serializable")
}

fn create_decoding_error(error: postcard::Error) -> SqlError {
    sql_error!(DATA_CORRUPTED, "the database header is malformed: {error}")
}

fn compute_next_value(sequence: &Sequence, position: Position) -> SqlResult<i64> {
    if !position.is_called {
        return Ok(position.value);
    }
    let range = sequence.minimum..=sequence.maximum;
    match position.value.checked_add(sequence.increment).filter(|value| range.contains(value)) {
        Some(value) => Ok(value),
        None if !sequence.is_cyclic => Err(create_exhausted_error(sequence)),
        None if sequence.increment > 0 => Ok(sequence.minimum),
        None => Ok(sequence.maximum),
    }
}

fn create_exhausted_error(sequence: &Sequence) -> SqlError {
    let (bound_name, bound) = match sequence.increment > 0 {
        true => ("maximum", sequence.maximum),
        false => ("minimum", sequence.minimum),
    };
    sql_error!(
        SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: reached {bound_name} value of sequence \"{}\" ({bound})",
        sequence.name
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_keeps_the_newest_terminated_sessions() {
        let mut header = Header::default();
        (0..1000).for_each(|key| header.terminated_sessions.add_session(key));
        let sessions = Header::decode(&header.encode().bytes).unwrap().terminated_sessions;
        assert_eq!(
            [743, 744, 999, 1000].map(|key| sessions.contains(key)),
            [false, true, true, false]
        );
        assert!(header.terminated_sessions.contains(0));
        assert_eq!(sessions.get_known_range(), 744..1000);
        (1000..20_000).for_each(|key| header.terminated_sessions.add_session(key));
        assert_eq!(header.terminated_sessions.get_known_range(), 3616..20_000);
        let sessions = Header::decode(&header.encode().bytes).unwrap().terminated_sessions;
        assert_eq!(sessions.get_known_range(), 19_744..20_000);
    }

    #[test]
    fn a_header_is_readable_with_and_without_setval_marks() {
        // The version, a fingerprint, and sequence 9 at (5, true).
        let unmarked = [&[1][..], &[7; 32], &[1, 9, 10, 1]].concat();
        let header = Header::decode(&unmarked).unwrap();
        assert_eq!(header.sequences.get(9).unwrap().logged, Position { value: 5, is_called: true });
        let marked = header.encode().bytes;
        assert!(marked.len() > unmarked.len() && marked.starts_with(&unmarked));
        assert_eq!(Header::decode(&marked).unwrap().encode().bytes, marked);
    }
}
