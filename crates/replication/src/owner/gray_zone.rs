//! Whether one zone is gray: its paths to both others are lossy or slow, while theirs to each other
//! are not.
//!
//! One link has too few probes to tell 5% packet loss from 1% within seconds, so the counts of all
//! log nodes are added up. See `journal/gray-zones.md`.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::PROBE_WINDOW_LENGTH;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId, ZONE_COUNT, ZoneId};

/// The share of late replies at which a zone becomes gray. One short pause stays below it.
const ENTRY_SHARE: f32 = 0.08;
/// A gray zone stays so down to this share.
const EXIT_SHARE: f32 = 0.03;
/// The share must also be this multiple of that between the other zones, which an overload raises too.
const MIN_CONTRAST: f32 = 3.0;
const MIN_REPORTERS_PER_ZONE: u32 = 2;

/// The late replies that the log nodes of one zone have had.
#[derive(Default)]
struct ZoneReport {
    reporter_count: u32,
    late_counts: BTreeMap<NodeId, u32>,
}

/// `reports` has each log node's `late_probe_counts`.
pub(super) fn find_gray_zone<'a>(
    reports: impl Iterator<Item = (NodeId, &'a [(NodeId, u8)])>,
    previous: Option<ZoneId>,
    map: &CellMap,
) -> Option<ZoneId> {
    let mut zones: [ZoneReport; ZONE_COUNT] = Default::default();
    for (reporter, late_counts) in reports {
        let Some(entry) = map.nodes.get(&reporter) else { continue };
        let zone = &mut zones[usize::from(entry.zone.0)];
        zone.reporter_count += 1;
        for (node, count) in late_counts {
            *zone.late_counts.entry(*node).or_default() += u32::from(*count);
        }
    }
    let is_gray = |zone: &ZoneId| {
        let [first, second] = [1, 2].map(|offset| ZoneId((zone.0 + offset) % ZONE_COUNT as u8));
        let observers = [first, second].map(|id| &zones[usize::from(id.0)]);
        let min_share = if previous == Some(*zone) { EXIT_SHARE } else { ENTRY_SHARE };
        let share = find_late_share(&observers, *zone, map);
        share >= min_share
            && observers.iter().zip([second, first]).all(|(observer, other_zone)| {
                observer.reporter_count >= MIN_REPORTERS_PER_ZONE
                    && find_late_share(&[observer], *zone, map) >= min_share / 4.0
                    && MIN_CONTRAST * find_late_share(&[observer], other_zone, map) <= share
            })
    };
    (0..ZONE_COUNT as u8).map(ZoneId).find(is_gray)
}

/// Returns the share of late replies that more than half of the nodes of `zone` reach, so that one
/// faulty machine does not count as its zone.
fn find_late_share(observers: &[&ZoneReport], zone: ZoneId, map: &CellMap) -> f32 {
    let nodes = (map.nodes.iter())
        .filter(|(_, entry)| entry.zone == zone && matches!(entry.role, Role::Log | Role::Compute));
    let count_late_replies = |node: &NodeId| -> u32 {
        observers.iter().filter_map(|observer| observer.late_counts.get(node)).sum()
    };
    let mut counts = Vec::from_iter(nodes.map(|(node, _)| count_late_replies(node)));
    counts.sort_unstable();
    let late_count = counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    let reporter_count: u32 = observers.iter().map(|observer| observer.reporter_count).sum();
    late_count as f32 / (reporter_count.max(1) * PROBE_WINDOW_LENGTH) as f32
}

#[cfg(test)]
mod tests {
    use celldb_protocol::map::NodeEntry;

    use super::*;

    /// Zone `z` has the nodes `4z` to `4z + 3`. `count_late` takes a reporter and a peer.
    fn find_zone(previous: Option<u8>, count_late: impl Fn(u32, u32) -> Option<u8>) -> Option<u8> {
        let create_entry = |node: u32| {
            let (name, zone) = (node.to_string(), ZoneId(node as u8 / 4));
            (NodeId(node), NodeEntry { name, role: Role::Log, zone, is_drained: false })
        };
        let map = CellMap { nodes: (0..12).map(create_entry).collect(), ..CellMap::default() };
        let build_report = |reporter| {
            let counts = (0..12).map(|peer| Some((NodeId(peer), count_late(reporter, peer)?)));
            Some((NodeId(reporter), counts.collect::<Option<Vec<_>>>()?))
        };
        let reports = Vec::from_iter((0..12).filter_map(build_report));
        let reports = reports.iter().map(|(reporter, counts)| (*reporter, counts.as_slice()));
        find_gray_zone(reports, previous.map(ZoneId), &map).map(|zone| zone.0)
    }

    fn count_if_crossing(zone: u32, count: u8) -> impl Fn(u32, u32) -> Option<u8> {
        move |reporter, peer| Some(count * u8::from((reporter / 4 == zone) != (peer / 4 == zone)))
    }

    #[test]
    fn one_pause_keeps_a_zone_gray_but_does_not_make_it_so() {
        assert_eq!(find_zone(None, count_if_crossing(1, 2)), Some(1));
        assert_eq!(find_zone(None, count_if_crossing(1, 1)), None);
        assert_eq!(find_zone(Some(1), count_if_crossing(1, 1)), Some(1));
        assert_eq!(find_zone(Some(1), count_if_crossing(1, 0)), None);
    }

    #[test]
    fn no_zone_is_gray_unless_the_two_others_do_better() {
        assert_eq!(find_zone(None, |_, _| Some(8)), None, "overload");
        assert_eq!(find_zone(None, |_, peer| Some(16 * u8::from(peer < 2))), None, "one machine");
        let count_on_one_path = |reporter, peer| Some(16 * u8::from(reporter / 4 + peer / 4 == 1));
        assert_eq!(find_zone(None, count_on_one_path), None, "one path");
        let count_without_zone_2 =
            |reporter, peer| count_if_crossing(0, 16)(reporter, peer).filter(|_| reporter < 8);
        assert_eq!(find_zone(Some(0), count_without_zone_2), None, "another zone is dark");
    }
}
