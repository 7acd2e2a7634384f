//! Decoding of cell maps of formats 1 to 4. The next change stores the map in the current format.
//!
//! A struct is encoded as the tuple of its fields.

use std::collections::{BTreeMap, BTreeSet};

use crate::credentials::Credentials;
use crate::encoding::DecodeError;
use crate::map::{CapacityPlan, DatabaseEntry, ScramVerifier};
use crate::moves::{Forward, IncomingMove, Moves};
use crate::{CellMap, DatabaseId, FormatVersion, GroupId};

/// No release that wrote one of these formats can share a cell with a later one, so there is no
/// upgrade to undo.
const ACTIVE_VERSION: FormatVersion = FormatVersion(6);

/// Decodes parts that have not changed until version 5.
fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    FormatVersion(5).decode(bytes)
}

/// A [`DatabaseEntry`] with only one password.
type LegacyEntry = (String, GroupId, String, ScramVerifier);

fn convert_entry((name, group, user, verifier): LegacyEntry) -> DatabaseEntry {
    DatabaseEntry { name, group, user, credentials: Credentials::new(verifier) }
}

/// Format 2 planned for cached data, so neither I/O nor the cache limits it.
fn convert_plan(fields: [u64; 6]) -> CapacityPlan {
    CapacityPlan {
        requests_per_second: fields[0],
        connection_count: fields[1],
        size_mib: fields[2],
        max_client_connections: fields[3],
        session_memory_mib: fields[4],
        page_disk_mib: fields[5],
        disk_iops: u32::MAX.into(),
        compute_cache_mib: u32::MAX.into(),
        table_count: 0,
        log_cache_mib: None,
    }
}

fn convert_values<T, U>(
    map: BTreeMap<DatabaseId, T>,
    convert: impl Fn(T) -> U,
) -> BTreeMap<DatabaseId, U> {
    map.into_iter().map(|(id, value)| (id, convert(value))).collect()
}

pub fn decode_format_1(bytes: &[u8]) -> Result<CellMap, DecodeError> {
    // Format 2 adds seven fields. A zero byte encodes each as empty.
    decode_format_2(&[bytes, &[0; 7]].concat())
}

pub fn decode_format_2(bytes: &[u8]) -> Result<CellMap, DecodeError> {
    let (
        (databases, deleted_databases, last_database_id, nodes, groups, version, history_id),
        (outgoing, incoming, forwards, lsn_offsets),
        (control_term, crashes, capacity_plan),
    ) = decode(bytes)?;
    let incoming = convert_values(incoming, |(source_cell, attempt, entry)| IncomingMove {
        source_cell,
        attempt,
        entry: convert_entry(entry),
    });
    let forwards =
        convert_values(forwards, |(entry, target)| Forward { entry: convert_entry(entry), target });
    Ok(mark_unstarted_groups(CellMap {
        databases: convert_values(databases, convert_entry),
        deleted_databases,
        last_database_id,
        nodes,
        groups,
        version,
        history_id,
        moves: Moves { outgoing, incoming, forwards, lsn_offsets },
        control_term,
        crashes,
        capacity_plan: Option::map(capacity_plan, convert_plan),
        format_version: ACTIVE_VERSION,
        ..CellMap::default()
    }))
}

pub fn decode_format_3(bytes: &[u8]) -> Result<CellMap, DecodeError> {
    let (
        (databases, deleted_databases, last_database_id, nodes, groups, version, history_id),
        (moves, control_term, crashes, capacity_plan, staged_databases, group_usage),
    ) = decode(bytes)?;
    Ok(mark_unstarted_groups(CellMap {
        databases,
        deleted_databases,
        last_database_id,
        nodes,
        groups,
        version,
        history_id,
        moves,
        control_term,
        crashes,
        capacity_plan,
        staged_databases,
        group_usage,
        format_version: ACTIVE_VERSION,
        ..CellMap::default()
    }))
}

pub fn decode_format_4(bytes: &[u8]) -> Result<CellMap, DecodeError> {
    // Format 5 adds three fields. A zero byte encodes each as empty.
    Ok(CellMap { format_version: ACTIVE_VERSION, ..decode(&[bytes, &[0; 3]].concat())? })
}

/// Formats 1 to 3 do not say which groups have started. One without a database may still wait for
/// its first member, and has no data to lose.
fn mark_unstarted_groups(mut map: CellMap) -> CellMap {
    let copies = map.moves.incoming.values().map(|incoming| &incoming.entry);
    let used_groups: BTreeSet<_> = (map.databases.values().chain(copies).map(|entry| entry.group))
        .chain(map.deleted_databases.values().copied())
        .chain([GroupId::MAP])
        .collect();
    map.unstarted_groups = &map.groups.keys().copied().collect() - &used_groups;
    map
}
