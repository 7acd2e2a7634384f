//! The placement of the map group, which a node needs before it can read the map.
//!
//! Each log node stores the newest committed placement that it knows, and repeats it in its
//! heartbeats. A stale one is harmless, because its recovery would find no quorum (LOG-5).

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{CellMap, GroupId};
use celldb_storage::LogStore;

use crate::replica::{decode_metadata, encode_metadata};

/// This group has no log. Its metadata is the placement, once that differs from the initial one.
pub const MAP_PLACEMENT_KEY: GroupId = GroupId(u16::MAX - 2);

pub fn load_map_placement(
    store: &LogStore,
    initial_map: &CellMap,
) -> Result<GroupPlacement, DecodeError> {
    match store.get_metadata(MAP_PLACEMENT_KEY) {
        Some(bytes) => decode_metadata(&bytes),
        None => Ok(initial_map.groups[&GroupId::MAP].clone()),
    }
}

/// Call it before any vote in the generation of the committed `placement`.
pub fn store_map_placement(placement: &GroupPlacement, store: &mut LogStore) {
    let members: Vec<_> = placement.members.iter().map(|member| member.node.0).collect();
    tracing::info!(placement.generation, ?members, "the cell map has a new replica set");
    store.put_metadata(MAP_PLACEMENT_KEY, encode_metadata(placement));
}
