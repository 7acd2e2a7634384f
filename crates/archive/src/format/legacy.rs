//! Reads the objects that only format 1 has. Its bases are those of the current format.
//!
//! ```text
//! state                                the state of all groups
//! log/GROUP/FIRST-LAST-START-END.log   whole commits of all databases; ".gap" marks a gap
//! ```
//!
//! A group's first head continues from `state`, and its old segments stay until they expire.

use std::collections::BTreeMap;

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;
use serde::Deserialize;

use super::base::{Base, BaseName};
use super::batch::{Batch, BatchHeader, BatchKind, Span};
use super::state::{DatabaseState, GroupState, LogCursor};
use super::{History, convert_milliseconds, parse_numbers};
use crate::store::{Store, StoreError, StoreResult};

const STATE_KEY: &str = "state";

#[derive(Default, Deserialize)]
struct LegacyState {
    groups: BTreeMap<GroupId, LegacyGroup>,
    databases: BTreeMap<DatabaseId, LegacyDatabase>,
}

#[derive(Deserialize)]
struct LegacyGroup {
    gap_end_lsn: Lsn,
    last_lsn: Lsn,
    time: Timestamp,
}

#[derive(Deserialize)]
struct LegacyDatabase {
    name: String,
    group: GroupId,
    creation_time: Timestamp,
    deletion_time: Option<Timestamp>,
    last_base: Option<Base>,
}

pub(crate) struct LegacySegment {
    key: String,
    pub header: BatchHeader,
}

impl History {
    pub async fn has_legacy_state(&self) -> StoreResult<bool> {
        match self.store.find_object::<()>(STATE_KEY).await {
            Err(StoreError::Damaged { .. }) => Ok(true),
            state => Ok(state?.is_some()),
        }
    }

    /// Returns no groups if the history has no state of format 1.
    pub async fn read_legacy_groups(&self) -> StoreResult<BTreeMap<GroupId, GroupState>> {
        let state: LegacyState = self.store.find_object(STATE_KEY).await?.unwrap_or_default();
        Ok(state.groups.iter().map(|(&id, group)| (id, state.convert_group(id, group))).collect())
    }

    /// Must wait until every group has a head.
    pub async fn delete_legacy_state(&self) -> StoreResult {
        self.store.delete_objects([STATE_KEY.to_owned()]).await
    }

    pub async fn list_legacy_segments(&self, group: GroupId) -> StoreResult<Vec<LegacySegment>> {
        let objects = self.open_legacy_log(group).list_objects().await?.into_iter();
        let parse = |key: String| Some(LegacySegment { header: parse_segment_key(&key)?, key });
        Ok(objects.filter_map(|object| parse(object.key)).collect())
    }

    /// Returns the records of `segment` that belong to `database`.
    pub async fn read_legacy_batch(
        &self,
        group: GroupId,
        segment: &LegacySegment,
        database: DatabaseId,
    ) -> StoreResult<Batch> {
        let store = self.open_legacy_log(group);
        let records = store.read_object(&segment.key).await?;
        let records = LogCursor::default().select_records(records, database);
        let records = records.map_err(|error| StoreError::Damaged {
            path: store.get_path(&segment.key),
            reason: error.to_string(),
        })?;
        Ok(Batch { header: segment.header, records })
    }

    pub async fn delete_legacy_segments(&self, group: GroupId, last_lsn: Lsn) -> StoreResult {
        let is_match = |key: &str| {
            parse_segment_key(key).is_some_and(|header| header.span.last_lsn <= last_lsn)
        };
        self.open_legacy_log(group).delete_matching_objects(is_match).await
    }

    fn open_legacy_log(&self, group: GroupId) -> Store {
        self.store.open_directory(&format!("log/{group}"))
    }
}

impl LegacyState {
    fn convert_group(&self, id: GroupId, group: &LegacyGroup) -> GroupState {
        let convert_database = |database: &LegacyDatabase| DatabaseState {
            name: database.name.clone(),
            creation_time: database.creation_time,
            deletion_time: database.deletion_time,
            absence_time: database.creation_time,
            last_seen_time: database.deletion_time.map_or(group.time, |_| database.creation_time),
            last_lsn: group.last_lsn,
            first_base: database.last_base.filter(|base| base.start_lsn >= group.gap_end_lsn).map(
                |base| BaseName { start_lsn: base.start_lsn, start_time: Timestamp::default() },
            ),
            // Only a new base lets the old segments expire.
            changed_bytes: u64::MAX,
            ..DatabaseState::default()
        };
        let databases = self.databases.iter().filter(|(_, database)| database.group == id);
        GroupState {
            cursor: LogCursor::new(group.last_lsn),
            time: group.time,
            legacy_lsn: group.last_lsn,
            databases: databases.map(|(&id, database)| (id, convert_database(database))).collect(),
            ..GroupState::default()
        }
    }
}

fn parse_segment_key(key: &str) -> Option<BatchHeader> {
    let (stem, extension) = key.split_once('.')?;
    let [first_lsn, last_lsn, start_time, end_time] = parse_numbers(stem)?;
    matches!(extension, "gap" | "log").then_some(BatchHeader {
        span: Span { previous_lsn: Lsn(first_lsn).previous(), last_lsn: Lsn(last_lsn) },
        first_lsn: Lsn(first_lsn),
        start_time: convert_milliseconds(start_time)?,
        end_time: convert_milliseconds(end_time)?,
        kind: if extension == "gap" { BatchKind::Gap } else { BatchKind::Untimed },
    })
}
