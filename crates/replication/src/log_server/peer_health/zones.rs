//! Whether a whole zone has fallen silent.
//!
//! Its silence is measured against the messages of the other zones, not against the clock, so an
//! observer that is starved or cut off finds no zone silent. See `journal/failure-timeout.md`.

use std::collections::BTreeMap;

use celldb_protocol::{CellMap, NodeId, ZONE_COUNT, ZoneId};

use crate::owner::count_zone_timeout_ticks;
use crate::time::Tick;

/// Fewer nodes may well be late, or lose a packet, at the same time.
const MIN_SILENT_NODE_COUNT: usize = 3;

#[derive(Debug)]
pub struct ZoneMonitor {
    zone_timeout: Tick,
    heard_at: BTreeMap<NodeId, Tick>,
    silent_zone: Option<ZoneId>,
    has_new_message: bool,
}

impl ZoneMonitor {
    pub fn new(failure_timeout: Tick) -> Self {
        let zone_timeout = count_zone_timeout_ticks(failure_timeout);
        Self { zone_timeout, heard_at: BTreeMap::new(), silent_zone: None, has_new_message: false }
    }

    pub fn record_message(&mut self, sender: NodeId, now: Tick) {
        self.heard_at.insert(sender, now);
        self.has_new_message = true;
    }

    pub fn get_silent_zone(&self) -> Option<ZoneId> {
        self.silent_zone
    }

    /// Returns whether the silent zone has changed.
    pub fn update(&mut self, map: &CellMap) -> bool {
        std::mem::take(&mut self.has_new_message) && {
            let zone = self.find_silent_zone(map);
            std::mem::replace(&mut self.silent_zone, zone) != zone
        }
    }

    fn find_silent_zone(&self, map: &CellMap) -> Option<ZoneId> {
        let messages = (self.heard_at.iter())
            .filter_map(|(node, time)| Some((*time, map.nodes.get(node)?.zone)));
        let mut last_messages = [None; ZONE_COUNT];
        for (time, zone) in messages.clone() {
            let last_message = &mut last_messages[usize::from(zone.0)];
            *last_message = Some((time, zone)).max(*last_message);
        }
        last_messages.sort_unstable();
        let ((silent_since, silent_zone), (others_heard_at, _)) =
            last_messages[0].zip(last_messages[1])?;
        let simultaneous_nodes = messages
            .filter(|(time, zone)| *zone == silent_zone && silent_since - time < self.zone_timeout);
        (others_heard_at - silent_since >= self.zone_timeout
            && simultaneous_nodes.count() >= MIN_SILENT_NODE_COUNT)
            .then_some(silent_zone)
    }
}
