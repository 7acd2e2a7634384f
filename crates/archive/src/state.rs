//! What an archive holds.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// A round of the archiver may be this late, for example while it waits for a dark node.
pub(crate) const MAX_ROUND_DELAY: Duration = Duration::from_secs(3);

/// Bounds the size of the state, which is written in every round.
const MAX_TOMBSTONE_COUNT: usize = 10_000;

/// The archiver's progress. It is written after the objects that it covers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArchiveState {
    pub groups: BTreeMap<GroupId, GroupState>,
    pub databases: BTreeMap<DatabaseId, ArchivedDatabase>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupState {
    /// The segments are contiguous after this LSN, which ends the last gap.
    pub gap_end_lsn: Lsn,
    /// The last archived record, which is never in the middle of a commit.
    pub last_lsn: Lsn,
    /// When the archiver last saw a commit LSN up to which it has since archived everything.
    pub time: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ArchivedDatabase {
    pub name: String,
    pub group: GroupId,
    /// When the archiver noticed the creation and the deletion.
    pub creation_time: Timestamp,
    pub deletion_time: Option<Timestamp>,
    pub last_base: Option<Base>,
}

/// A copy of a database's pages, taken while it was being written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    /// Every page is at least as new as this LSN, so a replay starts after it.
    pub start_lsn: Lsn,
    /// The LSN of the newest page. The base cannot restore an earlier state.
    pub max_page_lsn: Lsn,
    pub page_count: u32,
    /// When the copy ended.
    pub time: Timestamp,
}

/// A range of a group's log in the archive. The name of its object holds all these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Segment {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The group's [`GroupState::time`] before this segment.
    pub start_time: Timestamp,
    /// All its records were committed before this time.
    pub end_time: Timestamp,
    /// Whether the records were truncated before the archiver read them.
    pub is_gap: bool,
}

impl ArchiveState {
    /// Returns the time up to which every group is archived, or `None` before the first round.
    pub fn get_complete_time(&self) -> Option<Timestamp> {
        self.groups.values().map(|group| group.time).min()
    }

    pub fn update_databases(&mut self, map: &CellMap, now: Timestamp) {
        for (&id, entry) in &map.databases {
            self.databases.entry(id).or_insert_with(|| ArchivedDatabase {
                name: entry.name.clone(),
                group: entry.group,
                creation_time: now,
                deletion_time: None,
                last_base: None,
            });
        }
        // A stale map lacks new databases too, but their identifiers are above its last one.
        for (id, database) in &mut self.databases {
            let is_deleted = *id <= map.last_database_id && !map.databases.contains_key(id);
            database.deletion_time = is_deleted.then(|| database.deletion_time.unwrap_or(now));
        }
    }

    /// Drops the oldest databases that were deleted before `cutoff`. The others stay as tombstones,
    /// which keep a restore from falling back to a database of that name in an earlier history.
    pub fn trim_tombstones(&mut self, cutoff: Timestamp) {
        let databases = self.databases.iter().filter(|(_, database)| database.is_expired(cutoff));
        let mut tombstones: Vec<_> =
            databases.map(|(&id, database)| (database.deletion_time, id)).collect();
        tombstones.sort_unstable();
        for (_, id) in tombstones.iter().rev().skip(MAX_TOMBSTONE_COUNT) {
            self.databases.remove(id);
        }
    }

    /// Returns the live databases that have no base since the last gap, and then those whose base
    /// is older than `max_age`.
    pub fn list_due_bases(&self, now: Timestamp, max_age: Duration) -> Vec<DatabaseId> {
        let get_priority = |database: &ArchivedDatabase| {
            let group =
                self.groups.get(&database.group).filter(|_| database.deletion_time.is_none())?;
            match database.last_base.filter(|base| base.start_lsn >= group.gap_end_lsn) {
                None => Some(Timestamp::MIN),
                Some(base) => (now >= base.time + max_age).then_some(base.time),
            }
        };
        let databases = self.databases.iter();
        let mut due: Vec<_> =
            databases.filter_map(|(&id, database)| Some((get_priority(database)?, id))).collect();
        due.sort_unstable();
        due.into_iter().map(|(_, id)| id).collect()
    }
}

impl ArchivedDatabase {
    pub fn is_expired(&self, cutoff: Timestamp) -> bool {
        self.deletion_time.is_some_and(|time| time < cutoff)
    }
}

impl Base {
    /// Returns the first LSN of the newest commit that the base may hold.
    pub fn get_min_lsn(&self) -> Lsn {
        self.start_lsn.max(self.max_page_lsn)
    }

    /// Returns whether the base has nothing from after `lsn`, or from after `time`.
    pub fn is_usable(&self, lsn: Lsn, time: Option<Timestamp>) -> bool {
        self.get_min_lsn() <= lsn && time.is_none_or(|time| self.time <= time)
    }
}

impl Segment {
    pub fn format_name(&self) -> String {
        let (start, end) = (self.start_time.as_millisecond(), self.end_time.as_millisecond());
        let extension = if self.is_gap { "gap" } else { "log" };
        format!("{:020}-{:020}-{start}-{end}.{extension}", self.first_lsn.0, self.last_lsn.0)
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let numbers: Vec<u64> =
            stem.split('-').map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let [first_lsn, last_lsn, start, end] = numbers[..] else { return None };
        let parse_time = |number: u64| Timestamp::from_millisecond(number.try_into().ok()?).ok();
        matches!(extension, "gap" | "log").then_some(Self {
            first_lsn: Lsn(first_lsn),
            last_lsn: Lsn(last_lsn),
            start_time: parse_time(start)?,
            end_time: parse_time(end)?,
            is_gap: extension == "gap",
        })
    }
}

/// Returns the first of `segments`, up to `last_lsn`, that may hold a commit from after `time`.
pub(crate) fn find_next_segment(
    segments: &[Segment],
    last_lsn: Lsn,
    time: Timestamp,
) -> Option<&Segment> {
    segments.iter().find(|segment| segment.end_time > time && segment.first_lsn <= last_lsn)
}

/// Returns the current time, rounded up to the milliseconds that object names hold.
pub(crate) fn get_current_time() -> Timestamp {
    Timestamp::from_millisecond(Timestamp::now().as_millisecond() + 1)
        .expect("the clock is in range")
}
