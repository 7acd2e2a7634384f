//! Decides when a gateway sends the clients of a group to other gateways (I12).
//!
//! Closing a connection leaves its commit in doubt, so a gateway does that only if another gateway
//! may do better. None can while
//! - a reachable compute node *covers* the group: it serves it, or knows that nobody does; or
//! - a gateway of every other zone is in contact, and through them it reaches whatever they do.
//!
//! See `journal/partial-partitions.md`.

use std::collections::BTreeMap;

use celldb_protocol::{GroupId, NodeId, ZoneId};

/// How many failure timeouts a group may stay uncovered if no other zone is in contact, or if a peer
/// is better connected.
const ISOLATED_TIMEOUT_FACTOR: f64 = 1.5;
/// Likewise if one zone is in contact. The other is then probably dark, and the owner merely busy.
const CONNECTED_TIMEOUT_FACTOR: f64 = 8.0;
/// Replaces both in a gray zone, where five losses of one packet hold up a link for 6.2 s.
const GRAY_TIMEOUT_FACTOR: f64 = 12.0;
/// Replaces that once no other zone has been in contact for as many failure timeouts.
const GRAY_ISOLATED_TIMEOUT_FACTOR: f64 = 5.0;
/// A peer is better connected once it has reached one compute node, and this gateway has not, for this
/// many failure timeouts, in which each relay is tried.
const BETTER_PEER_TIMEOUT_FACTOR: f64 = 4.0;

/// A state machine without I/O or clocks. A tick is one heartbeat interval.
#[derive(Clone, Debug)]
pub struct Reachability {
    silence_tick_count: u64,
    /// Per other zone, when one of its gateways last showed that messages pass both ways.
    contact_ticks: BTreeMap<ZoneId, u64>,
    coverage_ticks: BTreeMap<GroupId, u64>,
    /// Per compute node, the first and the last tick of the latest period in which only a peer reached it.
    better_peer_ticks: BTreeMap<NodeId, (u64, u64)>,
    is_in_gray_zone: bool,
    now: u64,
}

impl Reachability {
    pub fn new(other_zones: impl IntoIterator<Item = ZoneId>, silence_tick_count: u32) -> Self {
        Self {
            silence_tick_count: silence_tick_count.into(),
            contact_ticks: other_zones.into_iter().map(|zone| (zone, 0)).collect(),
            coverage_ticks: BTreeMap::new(),
            better_peer_ticks: BTreeMap::new(),
            is_in_gray_zone: false,
            now: 0,
        }
    }

    pub fn handle_tick(&mut self) {
        self.now += 1;
    }

    pub fn set_gray_zone(&mut self, is_in_gray_zone: bool) {
        self.is_in_gray_zone = is_in_gray_zone;
    }

    pub fn record_contact(&mut self, zone: ZoneId) {
        self.contact_ticks.entry(zone).and_modify(|tick| *tick = self.now);
    }

    /// Takes note that a peer reaches `compute_node`, and this gateway does not. A slow or lossy path
    /// can keep two gateways in contact, and still be useless for relaying.
    pub fn record_better_peer(&mut self, compute_node: NodeId) {
        let ticks = self.better_peer_ticks.entry(compute_node).or_insert((self.now, self.now));
        let (first_tick, last_tick) = *ticks;
        let is_continued = self.now - last_tick <= self.silence_tick_count;
        *ticks = (if is_continued { first_tick } else { self.now }, self.now);
    }

    pub fn record_coverage(&mut self, groups: impl IntoIterator<Item = GroupId>) {
        self.coverage_ticks.extend(groups.into_iter().map(|group| (group, self.now)));
    }

    /// Returns whether no other zone has been in contact for `tick_count` ticks.
    pub fn is_isolated_for(&self, tick_count: u32) -> bool {
        self.contact_ticks.values().max().is_some_and(|tick| self.now - tick >= tick_count.into())
    }

    pub fn is_cut_off(&self, group: GroupId) -> bool {
        let is_silent = |tick: &&u64| self.now - **tick > self.silence_tick_count;
        let exceeds_timeout = |tick_count: u64, factor: f64| {
            tick_count as f64 > factor * self.silence_tick_count as f64
        };
        let has_better_peer = self.better_peer_ticks.values().any(|(first_tick, last_tick)| {
            !is_silent(&last_tick)
                && exceeds_timeout(last_tick - first_tick, BETTER_PEER_TIMEOUT_FACTOR)
        });
        let factor = match self.contact_ticks.values().filter(is_silent).count() {
            count @ 1.. if count == self.contact_ticks.len() => ISOLATED_TIMEOUT_FACTOR,
            _ if has_better_peer => ISOLATED_TIMEOUT_FACTOR,
            0 => return false,
            _ => CONNECTED_TIMEOUT_FACTOR,
        };
        let is_lost = |tick: &u64| exceeds_timeout(self.now - tick, GRAY_ISOLATED_TIMEOUT_FACTOR);
        let factor = match self.is_in_gray_zone {
            true if self.contact_ticks.values().all(is_lost) => GRAY_ISOLATED_TIMEOUT_FACTOR,
            true => GRAY_TIMEOUT_FACTOR,
            false => factor,
        };
        exceeds_timeout(self.now - self.coverage_ticks.get(&group).unwrap_or(&0), factor)
    }

    /// Includes `group` in [`list_cut_off_groups`](Self::list_cut_off_groups) even if it is never covered.
    pub fn add_group(&mut self, group: GroupId) {
        self.coverage_ticks.entry(group).or_default();
    }

    /// Returns the groups in ascending order.
    pub fn list_cut_off_groups(&self) -> Vec<GroupId> {
        self.coverage_ticks.keys().copied().filter(|group| self.is_cut_off(*group)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first tick at which group 1 is cut off.
    fn find_cut_off_tick(zones_in_contact: &[u8], covered_group: u16) -> Option<u32> {
        let mut reachability = Reachability::new([ZoneId(1), ZoneId(2)], 6);
        (1..1000).find(|_| {
            reachability.handle_tick();
            zones_in_contact.iter().for_each(|zone| reachability.record_contact(ZoneId(*zone)));
            reachability.record_coverage([GroupId(covered_group)]);
            reachability.is_cut_off(GroupId(1))
        })
    }

    #[test]
    fn group_is_cut_off_only_if_another_gateway_may_do_better() {
        assert_eq!(find_cut_off_tick(&[], 1), None);
        assert_eq!(find_cut_off_tick(&[1, 2], 2), None);
        assert_eq!(find_cut_off_tick(&[1], 2), Some(49));
        assert_eq!(find_cut_off_tick(&[0], 2), Some(10));
    }

    #[test]
    fn gateway_in_gray_zone_waits_for_retransmissions() {
        for (has_contact, expected_tick) in [(false, 31), (true, 73)] {
            let mut reachability = Reachability::new([ZoneId(1), ZoneId(2)], 6);
            reachability.set_gray_zone(true);
            let cut_off_tick = (1..1000).find(|_| {
                reachability.handle_tick();
                if has_contact {
                    reachability.record_contact(ZoneId(1));
                    reachability.record_better_peer(NodeId(1));
                }
                reachability.is_cut_off(GroupId(1))
            });
            assert_eq!(cut_off_tick, Some(expected_tick));
        }
    }

    #[test]
    fn moments_of_coverage_do_not_keep_clients_from_a_better_peer() {
        let mut reachability = Reachability::new([ZoneId(1), ZoneId(2)], 6);
        let cut_off_tick = (1..1000).find(|tick| {
            reachability.handle_tick();
            reachability.record_contact(ZoneId(1));
            reachability.record_better_peer(NodeId(1));
            reachability.record_coverage((tick % 20 == 0).then_some(GroupId(1)));
            reachability.is_cut_off(GroupId(1))
        });
        assert_eq!(cut_off_tick, Some(30));
    }

    #[test]
    fn short_faults_of_links_to_different_compute_nodes_do_not_add_up() {
        let mut reachability = Reachability::new([ZoneId(1), ZoneId(2)], 6);
        for tick in 0..100 {
            reachability.handle_tick();
            [1, 2].into_iter().for_each(|zone| reachability.record_contact(ZoneId(zone)));
            reachability.record_better_peer(NodeId(tick / 12 % 2));
            assert!(!reachability.is_cut_off(GroupId(1)), "tick {tick}");
        }
    }
}
