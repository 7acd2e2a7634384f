//! The placement of the map group, which a node needs before it can read the map.
//!
//! Each log node stores the newest committed placement that it knows, and repeats it in its
//! heartbeats. A stale one is harmless, because its recovery would find no quorum (LOG-5).

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::map::{GroupPlacement, MAP_MEMBERS_PER_ZONE, Role};
use celldb_protocol::{CellMap, GroupId};
use celldb_storage::LogStore;

use super::LogServer;
use crate::replica::{decode_metadata, encode_metadata};

/// This group has no log. Its metadata is the placement, once that differs from the initial one.
pub(super) const MAP_PLACEMENT_KEY: GroupId = GroupId(u16::MAX - 2);

pub(super) fn load_map_placement(
    store: &LogStore,
    initial_map: &CellMap,
) -> Result<GroupPlacement, DecodeError> {
    match store.get_metadata(MAP_PLACEMENT_KEY) {
        Some(bytes) => decode_metadata(&bytes),
        None => Ok(initial_map.groups[&GroupId::MAP].clone()),
    }
}

impl LogServer {
    /// Adopts the committed `placement` if it is newer. It is stored before any vote in its generation.
    pub(super) fn observe_map_placement(&mut self, placement: &GroupPlacement) {
        if placement.generation > self.map_owner.get_placement().generation {
            let members: Vec<_> = placement.members.iter().map(|member| member.node.0).collect();
            tracing::info!(placement.generation, ?members, "the cell map has a new replica set");
            self.environment.store.put_metadata(MAP_PLACEMENT_KEY, encode_metadata(placement));
            self.set_map_placement(placement);
        }
    }

    /// A log node that has returned is added only once the map has recovered. Its removal must not
    /// keep it from helping with that.
    pub(super) fn find_map_substitute(&mut self) {
        let Some(map_group) =
            self.groups.get_mut(&GroupId::MAP).filter(|group| group.is_recovering())
        else {
            return;
        };
        let (owner, members) = (&self.map_owner.owner, &self.map_owner.get_placement().members);
        let is_substitute = |node| {
            let mut zone_members =
                members.iter().filter(|member| member.zone == owner.get_map().nodes[&node].zone);
            owner.get_health().get_heartbeat(node).is_some()
                && zone_members.clone().count() < MAP_MEMBERS_PER_ZONE
                && zone_members.all(|member| member.node != node)
        };
        if owner.get_map().list_nodes(Role::Log).any(is_substitute) {
            map_group.replica.record_substitute();
        }
    }

    pub(super) fn set_map_placement(&mut self, placement: &GroupPlacement) {
        let map = self.map_owner.set_placement(placement.clone());
        self.update_placement(GroupId::MAP, &map, placement);
        self.is_heartbeat_due = true;
    }
}
