//! When a silent node counts as failed.
//!
//! One late node proves little, so it gets the whole failure timeout. The nodes of a zone that both
//! other zones report as silent get the zone timeout. See `journal/failure-timeout.md`.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::heartbeat::get_zone_timeout;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId, ZONE_COUNT, ZoneId};

use crate::time::{TICK_INTERVAL, Tick, count_ticks};

/// A zone is dark once this many log nodes of each other zone report it. A takeover needs as many.
const MIN_REPORTS_PER_ZONE: usize = 2;

pub(crate) fn count_zone_timeout_ticks(failure_timeout: Tick) -> Tick {
    count_ticks(get_zone_timeout(TICK_INTERVAL * failure_timeout as u32))
}

#[derive(Debug)]
struct DarkZone {
    id: ZoneId,
    nodes: BTreeSet<NodeId>,
    since: Tick,
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    failure_timeout: Tick,
    zone_timeout: Tick,
    dark_zone: Option<DarkZone>,
    now: Tick,
}

impl FailureDetector {
    pub fn new(failure_timeout: Tick) -> Self {
        let zone_timeout = count_zone_timeout_ticks(failure_timeout);
        Self { failure_timeout, zone_timeout, dark_zone: None, now: 0 }
    }

    /// Advances the time, and counts the `reports` in which a log node calls a zone silent.
    pub fn update(
        &mut self,
        reports: impl Iterator<Item = (NodeId, ZoneId)>,
        map: &CellMap,
        now: Tick,
    ) {
        self.now = now;
        let zone = find_dark_zone(reports, map);
        if zone != self.dark_zone.as_ref().map(|zone| zone.id) {
            tracing::info!(dark_zone = ?zone.map(|zone| zone.0), "the dark zone has changed");
            self.dark_zone = zone.map(|id| {
                let entries = map.nodes.iter().filter(|(_, entry)| entry.zone == id);
                DarkZone { id, nodes: entries.map(|(node, _)| *node).collect(), since: now }
            });
        }
    }

    /// Returns whether `node`, which the caller last heard at `heard_at`, counts as failed.
    pub fn has_timed_out(&self, node: NodeId, heard_at: Tick) -> bool {
        self.now > heard_at + self.failure_timeout || self.is_dark(node, heard_at)
    }

    /// Returns whether `node` fell silent together with its zone. The reports of other nodes never
    /// outweigh a message that the caller has received since.
    pub fn is_dark(&self, node: NodeId, heard_at: Tick) -> bool {
        self.dark_zone.as_ref().is_some_and(|zone| {
            heard_at < zone.since
                && self.now >= heard_at + self.zone_timeout
                && zone.nodes.contains(&node)
        })
    }
}

fn find_dark_zone(
    reports: impl Iterator<Item = (NodeId, ZoneId)>,
    map: &CellMap,
) -> Option<ZoneId> {
    let mut report_counts = BTreeMap::<ZoneId, BTreeMap<ZoneId, usize>>::new();
    for (reporter, silent_zone) in reports {
        if let Some(entry) = map.nodes.get(&reporter).filter(|entry| entry.role == Role::Log) {
            *report_counts.entry(silent_zone).or_default().entry(entry.zone).or_default() += 1;
        }
    }
    report_counts.into_iter().find_map(|(silent_zone, counts)| {
        let zone_count = counts.values().filter(|count| **count >= MIN_REPORTS_PER_ZONE).count();
        (zone_count == ZONE_COUNT - 1).then_some(silent_zone)
    })
}
