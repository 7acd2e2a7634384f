//! Whether one zone is gray: its paths to both others are lossy or slow, while theirs to each other
//! are not.
//!
//! One link has too few probes to tell 5% packet loss from 1% within seconds, so the counts of all
//! log nodes are added up. See `journal/gray-zones.md`.

use std::collections::BTreeMap;

use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId, ZONE_COUNT, ZoneId};

const INTERVAL_COUNT: u32 = u16::BITS;
/// A zone without a late reply in these intervals has recovered.
const RECENT_INTERVALS: u16 = 0xff;
const MIN_REPORTERS_PER_ZONE: u32 = 2;
/// About 1% of the replies are late at 1% packet loss, and 6% at 5%.
const LOSSY: Criteria = Criteria { min_share: 0.04, min_contrast: 5.0 };
/// For a zone whose own log nodes do not find the others late. Its nodes may merely lack CPU time
/// for a moment, so it takes more.
const SLOW: Criteria = Criteria { min_share: 0.3, min_contrast: 10.0 };
/// For a zone that is gray already.
const CONTINUATION: Criteria = Criteria { min_share: 0.02, min_contrast: 2.0 };

struct Criteria {
    /// Of the zone's replies that are late.
    min_share: f32,
    /// The ratio of that share to the one between the other zones, which an overload raises too.
    min_contrast: f32,
}

/// The late replies that the log nodes of one zone have had.
#[derive(Default)]
struct Observations {
    reporter_count: u32,
    late_counts: BTreeMap<NodeId, u32>,
    /// Per zone.
    has_recent_late_reply: [bool; ZONE_COUNT],
}

/// `reports` has each log node's `late_intervals`.
pub(super) fn find_gray_zone<'a>(
    reports: impl Iterator<Item = (NodeId, &'a [(NodeId, u16)])>,
    previous: Option<ZoneId>,
    map: &CellMap,
) -> Option<ZoneId> {
    let mut zone_nodes: [Vec<NodeId>; ZONE_COUNT] = Default::default();
    for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
        zone_nodes[usize::from(map.nodes[&node].zone.0)].push(node);
    }
    let mut observations: [Observations; ZONE_COUNT] = Default::default();
    for (reporter, late_intervals) in reports {
        if let Some(entry) = map.nodes.get(&reporter) {
            observations[usize::from(entry.zone.0)].add_report(late_intervals, &zone_nodes);
        }
    }
    let is_gray = |zone: &ZoneId| {
        let [own, first, second] =
            [0, 1, 2].map(|offset| (usize::from(zone.0) + offset) % ZONE_COUNT);
        let is_mutual = [first, second].iter().all(|other| {
            find_median_shares(&[&observations[own]], &zone_nodes[*other]).1
                >= LOSSY.min_share / 2.0
        });
        let Criteria { min_share, min_contrast } = match is_mutual {
            _ if previous == Some(*zone) => CONTINUATION,
            true => LOSSY,
            false => SLOW,
        };
        // Most nodes of the zone must be late, so that one faulty machine does not count as its zone.
        let (share, _) =
            find_median_shares(&[&observations[first], &observations[second]], &zone_nodes[own]);
        let is_confirmed = |(observer, other_zone): (usize, usize)| {
            let find_shares =
                |zone: usize| find_median_shares(&[&observations[observer]], &zone_nodes[zone]);
            observations[observer].reporter_count >= MIN_REPORTERS_PER_ZONE
                && find_shares(own).1 >= min_share / 2.0
                && min_contrast * find_shares(other_zone).1 <= share
        };
        share >= min_share
            && [first, second].iter().any(|other| observations[*other].has_recent_late_reply[own])
            && [(first, second), (second, first)].into_iter().all(is_confirmed)
    };
    (0..ZONE_COUNT as u8).map(ZoneId).find(is_gray)
}

impl Observations {
    /// Skips one interval per zone in which most of its nodes were late, as after a single pause.
    fn add_report(&mut self, late_intervals: &[(NodeId, u16)], zone_nodes: &[Vec<NodeId>]) {
        self.reporter_count += 1;
        for (zone, nodes) in zone_nodes.iter().enumerate().filter(|_| !late_intervals.is_empty()) {
            let entries =
                Vec::from_iter(late_intervals.iter().filter(|(node, _)| nodes.contains(node)));
            let is_pause = |bit: &u16| {
                2 * entries.iter().filter(|(_, bits)| bits & bit != 0).count() > nodes.len()
            };
            let pause = (0..INTERVAL_COUNT).map(|index| 1 << index).find(is_pause).unwrap_or(0);
            for (node, bits) in entries {
                self.has_recent_late_reply[zone] |= bits & RECENT_INTERVALS != 0;
                *self.late_counts.entry(*node).or_default() += (bits & !pause).count_ones();
            }
        }
    }
}

/// Returns the lower and the upper median of the shares of the replies of `nodes` that were late.
fn find_median_shares(observers: &[&Observations], nodes: &[NodeId]) -> (f32, f32) {
    let count_late_replies = |node: &NodeId| -> u32 {
        observers.iter().filter_map(|observer| observer.late_counts.get(node)).sum()
    };
    let mut counts = Vec::from_iter(nodes.iter().map(count_late_replies));
    counts.sort_unstable();
    let reporter_count: u32 = observers.iter().map(|observer| observer.reporter_count).sum();
    let get_share = |index: usize| {
        counts
            .get(index)
            .map_or(0.0, |count| *count as f32 / (reporter_count.max(1) * INTERVAL_COUNT) as f32)
    };
    (get_share(counts.len().saturating_sub(1) / 2), get_share(counts.len() / 2))
}

#[cfg(test)]
mod tests {
    use celldb_protocol::map::NodeEntry;

    use super::*;

    /// Zone `z` has the nodes `4z` to `4z + 3`, of which the first three report. `get_intervals`
    /// takes a reporter and a peer.
    fn find_zone(
        previous: Option<u8>,
        get_intervals: impl Fn(u32, u32) -> Option<u16>,
    ) -> Option<u8> {
        let create_entry = |node: u32| {
            let (name, zone) = (node.to_string(), ZoneId(node as u8 / 4));
            (NodeId(node), NodeEntry { name, role: Role::Log, zone, is_drained: false })
        };
        let map = CellMap { nodes: (0..12).map(create_entry).collect(), ..CellMap::default() };
        let build_report = |reporter| {
            let entries = (0..12).map(|peer| Some((NodeId(peer), get_intervals(reporter, peer)?)));
            Some((NodeId(reporter), entries.collect::<Option<Vec<_>>>()?))
        };
        let reports = Vec::from_iter((0..12).filter(|node| node % 4 < 3).filter_map(build_report));
        let reports = reports.iter().map(|(reporter, entries)| (*reporter, entries.as_slice()));
        find_gray_zone(reports, previous.map(ZoneId), &map).map(|zone| zone.0)
    }

    /// Applies `get_intervals` to the paths into and out of zone 1.
    fn impair_zone(get_intervals: fn(u32, u32) -> u16) -> impl Fn(u32, u32) -> Option<u16> {
        move |reporter, peer| {
            Some(get_intervals(reporter, peer) * u16::from((reporter / 4 == 1) != (peer / 4 == 1)))
        }
    }

    #[test]
    fn zone_is_gray_after_scattered_losses_or_repeated_pauses() {
        assert_eq!(find_zone(None, impair_zone(|_, peer| 1 << peer)), Some(1));
        assert_eq!(find_zone(None, impair_zone(|_, _| 0b101)), Some(1));
        assert_eq!(find_zone(None, impair_zone(|_, _| 0b100)), None);
    }

    #[test]
    fn zone_that_is_late_only_for_the_others_must_be_so_often() {
        for (intervals, expected) in [(0xf, None), (0xff, Some(1))] {
            let get_intervals =
                |reporter, peer| Some(intervals * u16::from(reporter / 4 != 1 && peer / 4 == 1));
            assert_eq!(find_zone(None, get_intervals), expected);
        }
    }

    #[test]
    fn rare_losses_keep_a_zone_gray_but_do_not_make_it_so() {
        let get_intervals = impair_zone(|reporter, peer| u16::from(reporter % 4 == 0) << peer);
        assert_eq!(find_zone(None, &get_intervals), None);
        assert_eq!(find_zone(Some(1), &get_intervals), Some(1));
        assert_eq!(find_zone(Some(1), impair_zone(|_, _| !RECENT_INTERVALS)), None);
    }

    #[test]
    fn no_zone_is_gray_unless_the_two_others_do_better() {
        assert_eq!(find_zone(None, |_, _| Some(0xff)), None, "overload");
        assert_eq!(
            find_zone(None, |_, peer| Some(0xff * u16::from(peer < 2))),
            None,
            "one machine"
        );
        let impair_one_path = |reporter, peer| Some(0xff * u16::from(reporter / 4 + peer / 4 == 1));
        assert_eq!(find_zone(None, impair_one_path), None, "one path");
        let lose_zone_2 =
            |reporter, peer| impair_zone(|_, _| 0xff)(reporter, peer).filter(|_| reporter < 8);
        assert_eq!(find_zone(Some(1), lose_zone_2), None, "another zone is dark");
    }
}
