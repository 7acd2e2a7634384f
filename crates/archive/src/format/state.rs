//! What the archive holds of one group and its databases.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use celldb_protocol::archive::Removals;
use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::history::EpochSpan;
use celldb_protocol::moves::Forward;
use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn, PageNumber, Record, RecordKind};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::base::BaseName;
use super::batch::BatchHeader;
use super::parse_numbers;
use super::tombstone::Tombstone;

/// Bounds the size of the state, which is written in every round.
const MAX_TOMBSTONE_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupState {
    /// The number of the head that holds this state.
    pub sequence: u64,
    pub cursor: LogCursor,
    /// Every commit that was acknowledged before this time precedes `cursor`.
    pub time: Timestamp,
    /// The end of the cell's log when the archiver last looked, which identifies that log.
    pub committed_span: EpochSpan,
    /// How many groups the writer has seen with a head, so that a reader notices a lost one.
    pub group_count: usize,
    /// The records up to this LSN are in segments of format 1.
    pub legacy_lsn: Lsn,
    /// The segments that have not been compacted, oldest first.
    pub segments: Vec<SegmentEntry>,
    pub databases: BTreeMap<DatabaseId, DatabaseState>,
    /// The last marker up to `cursor`. Format 2 lacks this field and the following ones.
    pub marker_lsn: Lsn,
    /// The LSN and checksum of the last other record, which identify the log without its epochs.
    pub last_record: Option<(Lsn, u64)>,
    /// The times that no restore may select. The last range ends at `Timestamp::MAX` while the
    /// cell's clocks are doubtful.
    pub doubtful_times: Vec<RangeInclusive<Timestamp>>,
    /// How many of the group's removals in the cell map `databases` accounts for.
    pub removal_count: u64,
    /// A database whose name `databases` lacks may have existed before this time.
    pub unknown_name_time: Option<Timestamp>,
    /// The cell and the new identifier of each of `databases` that has moved.
    pub destinations: BTreeMap<DatabaseId, (String, DatabaseId)>,
    /// Until when the rounds have had each tolerance, which follows `archive_interval_ms`. The
    /// entry of `Duration::ZERO` is the time of the first round, unless an earlier release ran that.
    pub tolerances: BTreeMap<Duration, Timestamp>,
    /// The value of `time` before it began to follow clocks that the store has not confirmed yet.
    pub unconfirmed_since: Option<Timestamp>,
}

/// A position in a group's log, which may be in the middle of a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogCursor {
    pub last_lsn: Lsn,
    /// The commit that continues after `last_lsn`.
    open_commit: Option<CommitHeader>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitHeader {
    pub database: DatabaseId,
    pub page_count: u32,
    first_lsn: Lsn,
}

/// A position between two commits, and a time up to which it includes every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Watermark {
    pub lsn: Lsn,
    pub time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentEntry {
    pub name: SegmentName,
    pub time: Timestamp,
    pub byte_count: usize,
    pub databases: BTreeSet<DatabaseId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    /// The only head that can add the segment to the state.
    pub sequence: u64,
    /// Keeps a fenced writer from replacing its successor's segment.
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatabaseState {
    pub name: String,
    /// When the archiver noticed the creation and the deletion.
    pub creation_time: Timestamp,
    pub deletion_time: Option<Timestamp>,
    /// When the archiver last saw that the database did not exist yet, and that it still existed.
    pub absence_time: Timestamp,
    pub last_seen_time: Timestamp,
    /// Where the span of the last batch ends.
    pub last_lsn: Lsn,
    /// Large batches whose records only the log nodes have so far, oldest first.
    pub pending_batches: Vec<PendingBatch>,
    /// The base from which on the archive has neither a gap nor known damage. While there is none,
    /// the newest state may not be restorable.
    pub first_base: Option<BaseName>,
    pub unfinished_base: Option<UnfinishedBase>,
    /// The size after the last archived commit.
    pub page_count: u32,
    /// What a restore must read besides the newest base.
    pub changed_bytes: u64,
    /// Whether expiry has deleted all its objects.
    pub is_tombstone: bool,
    pub arrival: Arrival,
}

/// The copy of a move is archived while it is made, so that it needs no base after the cutover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Arrival {
    /// The database was whole when the archiver noticed it.
    #[default]
    Whole,
    Copying,
    /// The last page of the copy was committed before `creation_time`.
    Activated,
    /// The states before this LSN may lack pages.
    WholeFrom(Lsn),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingBatch {
    pub header: BatchHeader,
    /// The position before the first record.
    pub cursor: LogCursor,
}

/// The progress of a base, from which any node can continue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnfinishedBase {
    pub name: BaseName,
    /// `None` until the first fetch.
    pub page_count: Option<u32>,
    pub next_page: PageNumber,
    pub max_page_lsn: Lsn,
}

impl GroupState {
    pub fn get_watermark(&self) -> Watermark {
        Watermark { lsn: self.cursor.get_commit_boundary(), time: self.time }
    }

    /// Returns the newest point to which `database` can be restored.
    pub fn get_database_watermark(&self, database: &DatabaseState) -> Watermark {
        database.pending_batches.first().map_or(self.get_watermark(), PendingBatch::get_watermark)
    }

    /// Returns the time up to which every database is archived.
    pub fn get_complete_time(&self) -> Timestamp {
        self.list_pending_batches().map(|batch| batch.header.start_time).fold(self.time, Ord::min)
    }

    /// Returns a time by which the group's archive had begun.
    pub fn get_max_start_time(&self) -> Timestamp {
        let creation_times = self.databases.values().map(|database| database.creation_time);
        let first_round_time = self.tolerances.get(&Duration::ZERO).copied();
        creation_times.chain(first_round_time).fold(self.time, Ord::min)
    }

    /// Returns false for a state that an earlier release has begun.
    pub fn has_start_time(&self) -> bool {
        self.tolerances.contains_key(&Duration::ZERO)
    }

    /// Records that the group's archive had begun by `time`, unless it has a start time.
    pub fn record_start_time(&mut self, time: Timestamp) {
        self.tolerances.entry(Duration::ZERO).or_insert(time);
    }

    /// Returns the highest tolerance of the rounds around `time` and later.
    pub fn find_max_tolerance(&self, time: Timestamp) -> Duration {
        let tolerances = self.tolerances.iter();
        let mut tolerances =
            tolerances.filter(|(tolerance, end_time)| time <= **end_time + **tolerance);
        tolerances.next_back().map_or(Duration::ZERO, |(tolerance, _)| *tolerance)
    }

    /// Returns the LSN up to which the archiver needs no record of the log nodes any more.
    pub fn get_archived_lsn(&self) -> Lsn {
        let lsns = self.list_pending_batches().map(|batch| batch.cursor.last_lsn);
        lsns.fold(self.cursor.last_lsn, Lsn::min)
    }

    fn list_pending_batches(&self) -> impl Iterator<Item = &PendingBatch> {
        self.databases.values().flat_map(|database| &database.pending_batches)
    }

    /// Records the creations and deletions in `map`, which may be stale. A staged database is left
    /// out, so no restore can find an unfinished copy.
    pub fn update_databases(&mut self, group: GroupId, map: &CellMap, now: Timestamp) {
        // A database's log must not start in the middle of one of its commits.
        let committing_database = self.cursor.open_commit.map(|commit| commit.database);
        let databases =
            map.list_published_databases().map(|(id, entry)| (id, entry, Arrival::Whole));
        let copies =
            map.moves.incoming.iter().map(|(id, copy)| (*id, &copy.entry, Arrival::Copying));
        for (id, entry, arrival) in databases.chain(copies) {
            if entry.group == group && Some(id) != committing_database {
                self.databases.entry(id).or_insert_with(|| DatabaseState {
                    name: entry.name.clone(),
                    creation_time: now,
                    absence_time: self.time,
                    last_lsn: self.cursor.get_commit_boundary(),
                    arrival,
                    ..DatabaseState::default()
                });
            }
        }
        let mut known_count = 0;
        for (&id, database) in &mut self.databases {
            match database.deletion_time {
                None if map.is_removed(id) => {
                    database.deletion_time = Some(now);
                    known_count += u64::from(database.arrival != Arrival::Copying);
                }
                None => database.last_seen_time = now,
                Some(_) => {}
            }
            // The log says the same, unless it has a gap.
            if let Some(Forward { target, .. }) = map.moves.forwards.get(&id) {
                let get_target = || (target.cell.clone(), target.database);
                self.destinations.entry(id).or_insert_with(get_target);
            }
        }
        if let Some(removals) = map.archive.removals.get(&group) {
            self.record_removals(removals, known_count, now);
        }
    }

    /// Records the databases that have begun and ended between two rounds, so that no restore takes
    /// an earlier one of their name for them. `databases` has just had `known_count` of `removals`.
    fn record_removals(&mut self, removals: &Removals, mut known_count: u64, now: Timestamp) {
        let new_removals =
            removals.list_databases().filter(|(index, ..)| *index >= self.removal_count);
        for (_, id, name) in new_removals {
            let database = self.databases.entry(id).or_insert_with(|| DatabaseState {
                name: name.to_owned(),
                deletion_time: Some(now),
                absence_time: self.time,
                last_lsn: self.cursor.get_commit_boundary(),
                arrival: Arrival::Copying,
                ..DatabaseState::default()
            });
            if database.arrival == Arrival::Copying {
                (database.arrival, database.creation_time) = (Arrival::Activated, now);
                known_count += 1;
            }
        }
        if self.removal_count + known_count < removals.count {
            self.unknown_name_time = Some(now);
        }
        self.removal_count = self.removal_count.max(removals.count);
    }

    /// Makes the copies that `map` has activated restorable, once the cursor is past their pages.
    pub fn advance_arrivals(&mut self, map: &CellMap, now: Timestamp) {
        for (id, database) in &mut self.databases {
            match database.arrival {
                Arrival::Copying if map.databases.contains_key(id) => {
                    (database.arrival, database.creation_time) = (Arrival::Activated, now);
                }
                Arrival::Copying if database.deletion_time.is_none() => {
                    database.absence_time = self.time;
                }
                Arrival::Activated if database.creation_time <= self.time => {
                    let lsn = database.last_lsn.min(self.cursor.get_commit_boundary());
                    database.arrival = Arrival::WholeFrom(lsn);
                    database.creation_time = database.deletion_time.unwrap_or(now);
                }
                _ => {}
            }
        }
    }

    /// Returns the oldest tombstones, for which a head has no room.
    pub fn list_excess_tombstones(&self) -> Vec<(DatabaseId, Tombstone)> {
        let databases = self.databases.iter().filter(|(_, database)| database.is_tombstone);
        let mut tombstones = Vec::from_iter(databases.filter_map(|(&id, database)| {
            let name = database.name.clone();
            Some((id, Tombstone { name, deletion_time: database.deletion_time? }))
        }));
        tombstones.sort_by_key(|(_, tombstone)| tombstone.deletion_time);
        tombstones.truncate(tombstones.len().saturating_sub(MAX_TOMBSTONE_COUNT));
        tombstones
    }

    pub fn remove_database(&mut self, id: DatabaseId) {
        self.databases.remove(&id);
        self.destinations.remove(&id);
    }
}

impl LogCursor {
    /// `last_lsn` must be between two commits.
    pub fn new(last_lsn: Lsn) -> Self {
        Self { last_lsn, open_commit: None }
    }

    /// Moves past `record`, and returns the commit that it belongs to or voids.
    pub fn pass_record(&mut self, record: &Record) -> Result<Option<CommitHeader>, CommitError> {
        let mut commit = self.open_commit;
        if commit.is_none() && matches!(record.kind, RecordKind::Partial | RecordKind::Final) {
            let Commit { database, page_count, .. } = Commit::decode(&record.payload)?;
            commit = Some(CommitHeader { database, page_count, first_lsn: record.lsn });
        }
        self.last_lsn = record.lsn;
        self.open_commit = commit.filter(|_| record.kind == RecordKind::Partial);
        Ok(commit)
    }

    /// Moves past `records`, and returns those of `database`.
    pub fn select_records(
        &mut self,
        records: Vec<Record>,
        database: DatabaseId,
    ) -> Result<Vec<Record>, CommitError> {
        let mut selected = Vec::new();
        for record in records {
            if self.pass_record(&record)?.is_some_and(|commit| commit.database == database) {
                selected.push(record);
            }
        }
        Ok(selected)
    }

    /// Returns the end of the last whole commit.
    pub fn get_commit_boundary(&self) -> Lsn {
        self.open_commit.map_or(self.last_lsn, |commit| commit.first_lsn.previous())
    }
}

impl PendingBatch {
    /// Returns how far the database can be restored without this batch.
    fn get_watermark(&self) -> Watermark {
        Watermark { lsn: self.cursor.get_commit_boundary(), time: self.header.start_time }
    }
}

impl SegmentName {
    pub fn format_key(&self) -> String {
        format!("{:020}-{}", self.sequence, self.nonce)
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        parse_numbers(key).map(|[sequence, nonce]| Self { sequence, nonce })
    }
}

impl DatabaseState {
    /// Returns the first LSN at which the database is whole, or `None` for an unfinished copy.
    pub fn get_first_whole_lsn(&self) -> Option<Lsn> {
        match self.arrival {
            Arrival::Whole => Some(Lsn::ZERO),
            Arrival::Copying | Arrival::Activated => None,
            Arrival::WholeFrom(lsn) => Some(lsn),
        }
    }

    /// Returns where the last span ends that no pending batch precedes.
    pub fn get_stored_lsn(&self) -> Lsn {
        self.pending_batches.first().map_or(self.last_lsn, |batch| batch.header.span.previous_lsn)
    }

    /// Makes a new base due, because the existing ones do not lead to the newest state.
    pub fn invalidate_bases(&mut self) {
        (self.first_base, self.unfinished_base) = (None, None);
    }

    pub fn lacks_base(&self) -> bool {
        self.deletion_time.is_none() && self.first_base.is_none()
    }

    pub fn is_expired(&self, cutoff: Timestamp) -> bool {
        self.deletion_time.is_some_and(|time| time < cutoff)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId(1);

    /// Returns the state after a round in which the databases 1 to `removal_count` have vanished, of
    /// which the first `known_count` had been archived.
    fn run_round(known_count: u64, removal_count: u64) -> GroupState {
        let list_ids = |count| (1..=count).map(DatabaseId);
        let databases = list_ids(known_count).map(|id| (id, DatabaseState::default())).collect();
        let time = Timestamp::from_second(1).unwrap();
        let mut state = GroupState { time, databases, ..GroupState::default() };
        let mut map = CellMap { last_database_id: DatabaseId(removal_count), ..CellMap::default() };
        let removals = map.archive.removals.entry(GROUP).or_default();
        list_ids(removal_count).for_each(|id| removals.add_database(id, "shop"));
        for _ in 0..2 {
            state.update_databases(GROUP, &map, time);
        }
        state
    }

    #[test]
    fn notes_unknown_name_only_if_map_has_dropped_that_of_unseen_database() {
        for (known_count, removal_count, expected) in [
            (0, 32, (32, false)),
            (0, 33, (32, true)),
            (68, 100, (100, false)),
            (67, 100, (99, true)),
        ] {
            let state = run_round(known_count, removal_count);
            assert_eq!((state.databases.len(), state.unknown_name_time.is_some()), expected);
        }
    }
}
