//! Changes of replica sets, driven by the log node that owns the cell map.
//!
//! The map records every step, so the next owner of the map finishes an abandoned repair.

use std::collections::BTreeMap;

use celldb_protocol::log::LogBody;
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{BootId, CellMap, Epoch, GroupId, NodeId};

use super::editor::MapEditor;
use crate::{Outbox, Writer};

/// The writers that copy the tails of closed groups to their target members.
#[derive(Debug)]
pub(super) struct RepairWriters {
    node: NodeId,
    boot: BootId,
    writers: BTreeMap<GroupId, Writer>,
    /// The highest counter that this process has used or been fenced by. It outlives the writers,
    /// so that no epoch is used twice.
    last_counter: u32,
}

impl RepairWriters {
    pub fn new(node: NodeId, boot: BootId) -> Self {
        Self { node, boot, writers: BTreeMap::new(), last_counter: 0 }
    }

    pub fn handle_reply(
        &mut self,
        replica: NodeId,
        group: GroupId,
        reply: LogBody,
        outbox: &mut Outbox,
    ) {
        if let Some(writer) = self.writers.get_mut(&group) {
            writer.handle_reply(replica, reply, outbox);
        }
    }

    /// Advances all repairs. `map` is committed; `editor` is present if this node owns the map.
    pub fn drive_writers(
        &mut self,
        map: &CellMap,
        editor: Option<&mut MapEditor>,
        outbox: &mut Outbox,
    ) {
        let Some(editor) = editor else { return self.writers.clear() };
        for (group, placement) in &map.groups {
            if let Some(change) = self.drive_writer(*group, placement, outbox)
                && !editor.has_pending_change(*group, map)
            {
                editor.change_replica_set(&change);
            }
        }
    }

    /// Seals the old members of a closed group and stores a marker on its target members.
    /// Returns the change that completes the repair once that is done.
    fn drive_writer(
        &mut self,
        group: GroupId,
        placement: &GroupPlacement,
        outbox: &mut Outbox,
    ) -> Option<MapChange> {
        let generation = placement.generation;
        if let Some(writer) = self.writers.get_mut(&group) {
            writer.observe_epoch(Epoch::from_generation(generation));
            let Some(fencing_epoch) = writer.get_fencing_epoch() else {
                writer.tick(outbox);
                return writer
                    .has_copied_log()
                    .then_some(MapChange::FinishRepair { group, generation });
            };
            self.last_counter = self.last_counter.max(fencing_epoch.counter);
            self.writers.remove(&group);
        } else if placement.target.is_some() {
            self.last_counter += 1;
            let epoch =
                Epoch { generation, counter: self.last_counter, node: self.node, boot: self.boot };
            self.writers.insert(group, Writer::start(group, epoch, placement, outbox));
        }
        None
    }
}
