//! What an owner's own fetches tell it about the queue of each log node.

use std::collections::BTreeMap;

use celldb_protocol::{NodeId, ZONE_COUNT, ZoneId};
use smallvec::SmallVec;

use crate::time::{RETRY_TICKS, TICKS_PER_SECOND, Tick};
use crate::writer::PageSource;

/// A log node that has answered no fetch for this long, and for twice the usual latency, is not
/// working through a queue.
pub(super) const SILENCE_TICKS: Tick = RETRY_TICKS / 2;
const LATENCY_SAMPLE_COUNT: Tick = 8;
/// A silent log node gets one fetch in this interval, which shows when it has recovered.
const PROBE_TICKS: Tick = TICKS_PER_SECOND;
/// A disk reads about this many queued pages in the round trip to another zone.
const REMOTE_PAGE_COUNT: usize = 24;
/// A replica in another zone needs more reads per page, and so does the local one after each change
/// that follows such a fetch. It must answer this many times faster. See `journal/cold-peak.md`.
const MIN_REMOTE_SPEEDUP: f32 = 2.0;
/// The weight of one fetch in the latency of its source. Most samples are 0 or 1 tick.
const SOURCE_LATENCY_WEIGHT: f32 = 1.0 / 32.0;
/// The weight of the first fetch after a pause of half of [`PROBE_TICKS`].
const PROBE_LATENCY_WEIGHT: f32 = 0.5;
/// A source is slow from this latency on, if another answers [`MIN_SLOWDOWN`] times faster. Smaller
/// differences also occur between the queues of saturated disks. See `journal/slow-page-replicas.md`.
const MIN_SLOW_LATENCY_TICKS: f32 = 3.0;
const MIN_SLOWDOWN: f32 = 6.0;

#[derive(Clone, Copy, Debug, Default)]
struct SourceLoad {
    awaited_page_count: usize,
    sent_at: Tick,
    /// The last reply, or the first fetch after it if none was awaited until then.
    active_at: Tick,
    /// Whether a fetch was sent after the last reply. It stays set if that fetch goes elsewhere.
    is_unanswered: bool,
    /// A moving average of the latency of successful attempts.
    latency_ticks: f32,
    measured_at: Tick,
}

impl SourceLoad {
    fn owes_reply(&self) -> bool {
        self.is_unanswered || self.awaited_page_count > 0
    }

    fn is_due_for_probe(&self, now: Tick) -> bool {
        now - self.sent_at >= PROBE_TICKS
    }

    fn has_high_latency(&self, now: Tick) -> bool {
        self.latency_ticks >= MIN_SLOW_LATENCY_TICKS && !self.is_due_for_probe(now)
    }

    fn is_much_faster_than(&self, other: &Self, now: Tick) -> bool {
        now - self.measured_at < 2 * PROBE_TICKS
            && MIN_SLOWDOWN * self.latency_ticks <= other.latency_ticks
    }
}

#[derive(Debug, Default)]
pub(super) struct SourceLoads {
    loads: BTreeMap<NodeId, SourceLoad>,
    /// A moving average of the latency of successful attempts, times [`LATENCY_SAMPLE_COUNT`].
    latency_sum: Tick,
}

impl SourceLoads {
    pub fn add_pages(&mut self, source: NodeId, page_count: usize, now: Tick) {
        let load = self.loads.entry(source).or_default();
        if !load.owes_reply() {
            load.active_at = now;
        }
        load.awaited_page_count += page_count;
        (load.sent_at, load.is_unanswered) = (now, true);
    }

    pub fn remove_pages(&mut self, source: NodeId, page_count: usize) {
        self.loads.entry(source).or_default().awaited_page_count -= page_count;
    }

    pub fn record_reply(&mut self, source: NodeId, now: Tick) {
        let load = self.loads.entry(source).or_default();
        (load.active_at, load.is_unanswered) = (now, false);
    }

    pub fn record_latency(&mut self, latency: Tick) {
        self.latency_sum += latency;
        self.latency_sum -= self.latency_sum.div_ceil(LATENCY_SAMPLE_COUNT);
    }

    pub fn record_source_latency(&mut self, source: NodeId, latency: Tick, now: Tick) {
        let load = self.loads.entry(source).or_default();
        let is_probe = now - load.measured_at >= PROBE_TICKS / 2;
        let weight = if is_probe { PROBE_LATENCY_WEIGHT } else { SOURCE_LATENCY_WEIGHT };
        load.latency_ticks += weight * (latency as f32 - load.latency_ticks);
        load.measured_at = now;
    }

    /// Takes note of an attempt that another source has overtaken after `latency`. Without these
    /// samples, a slow source would be measured only by its fastest fetches.
    pub fn record_min_latency(&mut self, source: NodeId, latency: Tick, now: Tick) {
        if self.loads.get(&source).is_some_and(|load| load.latency_ticks < latency as f32) {
            self.record_source_latency(source, latency, now);
        }
    }

    /// While every replica has a queue, a pause of one is normal, and another would not be faster.
    pub fn is_silent(&self, source: NodeId, now: Tick) -> bool {
        let limit = SILENCE_TICKS.max(2 * self.latency_sum / LATENCY_SAMPLE_COUNT);
        self.loads
            .get(&source)
            .is_some_and(|load| load.owes_reply() && now - load.active_at >= limit)
    }

    /// Returns the candidate that should answer soonest. A repeated fetch visits all of them in turn:
    /// `tried_sources` has those of its earlier attempts, the most recent last.
    pub fn select_source(
        &self,
        candidates: impl Iterator<Item = PageSource>,
        zone: Option<ZoneId>,
        tried_sources: &[NodeId],
        now: Tick,
    ) -> Option<NodeId> {
        let candidates = SmallVec::<[_; ZONE_COUNT]>::from_iter(candidates);
        let get_load = |node| self.loads.get(&node).copied().unwrap_or_default();
        let local_source = candidates.iter().find(|candidate| Some(candidate.zone) == zone);
        let local_latency = local_source.map(|source| get_load(source.node).latency_ticks);
        let usable_loads = (candidates.iter())
            .filter(|candidate| candidate.is_responsive && candidate.has_current_pages)
            .map(|candidate| get_load(candidate.node));
        // Only the latencies of the others tell a slow source from a saturated cell.
        let needs_probes = usable_loads.clone().any(|load| load.has_high_latency(now));
        let best = candidates.iter().min_by_key(|candidate| {
            let (load, is_local) = (get_load(candidate.node), Some(candidate.zone) == zone);
            let is_too_slow = !is_local
                && now - load.measured_at < PROBE_TICKS
                && local_latency
                    .is_some_and(|ticks| MIN_REMOTE_SPEEDUP * load.latency_ticks > ticks);
            let is_silent = self.is_silent(candidate.node, now) && now - load.sent_at < PROBE_TICKS;
            let is_slow = load.has_high_latency(now)
                && usable_loads.clone().any(|other| other.is_much_faster_than(&load, now));
            let distance = if is_local { 0 } else { REMOTE_PAGE_COUNT };
            (
                tried_sources.iter().position(|tried| *tried == candidate.node),
                is_silent || !candidate.is_responsive,
                !candidate.has_current_pages,
                !(needs_probes && load.is_due_for_probe(now)),
                is_slow,
                is_too_slow,
                load.awaited_page_count + distance,
            )
        });
        best.map(|candidate| candidate.node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_source(index: u8) -> PageSource {
        PageSource {
            node: NodeId(index.into()),
            zone: ZoneId(index),
            is_responsive: true,
            has_current_pages: true,
        }
    }

    fn select_node(loads: &SourceLoads, tried_nodes: &[u32], now: Tick) -> u32 {
        let candidates = (0..3).map(build_source);
        let tried_sources: Vec<_> = tried_nodes.iter().copied().map(NodeId).collect();
        loads.select_source(candidates, Some(ZoneId(1)), &tried_sources, now).unwrap().0
    }

    #[test]
    fn leaves_own_zone_only_for_shorter_queue() {
        let mut loads = SourceLoads::default();
        let mut page_counts = [0; 3];
        for index in 0..REMOTE_PAGE_COUNT + 300 {
            let node = select_node(&loads, &[], 0);
            assert!(node == 1 || index >= REMOTE_PAGE_COUNT);
            loads.add_pages(NodeId(node), 1, 0);
            page_counts[node as usize] += 1;
        }
        assert_eq!(page_counts, [100, 100 + REMOTE_PAGE_COUNT, 100]);
    }

    #[test]
    fn stays_in_own_zone_while_others_are_as_slow() {
        for (local_latency, remote_latency, expected_node) in [(4, 4, 1), (4, 3, 1), (4, 1, 0)] {
            let mut loads = SourceLoads::default();
            for (node, latency) in [(0, remote_latency), (1, local_latency), (2, remote_latency)] {
                (0..100).for_each(|_| loads.record_source_latency(NodeId(node), latency, 0));
            }
            loads.add_pages(NodeId(1), 10 * REMOTE_PAGE_COUNT, 0);
            assert_eq!(select_node(&loads, &[], 0), expected_node);
            assert_eq!(select_node(&loads, &[1], 0), 0);
            loads.record_reply(NodeId(1), PROBE_TICKS);
            assert_eq!(select_node(&loads, &[], PROBE_TICKS), 0, "the latencies are outdated");
        }
    }

    /// Returns how many of 1,000 sequential fetches each source gets.
    fn count_fetches(loads: &mut SourceLoads, latencies: [Tick; 3], now: &mut Tick) -> [u32; 3] {
        let mut fetch_counts = [0; 3];
        for _ in 0..1000 {
            let index = select_node(loads, &[], *now) as usize;
            let (node, latency) = (NodeId(index as u32), latencies[index]);
            loads.add_pages(node, 1, *now);
            *now += latency.max(1);
            loads.record_reply(node, *now);
            loads.record_source_latency(node, latency, *now);
            loads.remove_pages(node, 1);
            fetch_counts[index] += 1;
        }
        fetch_counts
    }

    #[test]
    fn leaves_slow_source_without_a_queue_and_returns_after_its_recovery() {
        let (mut loads, mut now) = (SourceLoads::default(), PROBE_TICKS);
        assert_eq!(count_fetches(&mut loads, [0, 0, 0], &mut now)[1], 1000);
        let slow_counts = count_fetches(&mut loads, [0, 20, 0], &mut now);
        assert!(slow_counts[1] <= 20, "fetch_counts={slow_counts:?}");
        count_fetches(&mut loads, [0, 0, 0], &mut now);
        assert_eq!(count_fetches(&mut loads, [0, 0, 0], &mut now)[1], 1000);
    }

    #[test]
    fn only_probes_other_zones_while_all_sources_are_slow() {
        let (mut loads, mut now) = (SourceLoads::default(), PROBE_TICKS);
        let fetch_counts = count_fetches(&mut loads, [2, 5, 2], &mut now);
        assert!(fetch_counts[1] >= 900, "fetch_counts={fetch_counts:?}");
    }

    #[test]
    fn avoids_silent_source_until_it_answers_probe() {
        let mut loads = SourceLoads::default();
        loads.add_pages(NodeId(1), 1, 0);
        loads.remove_pages(NodeId(1), 1);
        assert_eq!(select_node(&loads, &[], SILENCE_TICKS), 0);
        assert_eq!(select_node(&loads, &[], PROBE_TICKS), 1);
        loads.add_pages(NodeId(1), 1, PROBE_TICKS);
        assert_eq!(select_node(&loads, &[], PROBE_TICKS), 0);
        loads.record_reply(NodeId(1), PROBE_TICKS);
        loads.remove_pages(NodeId(1), 1);
        assert_eq!(select_node(&loads, &[], PROBE_TICKS + SILENCE_TICKS), 1);
    }

    #[test]
    fn silence_is_relative_to_the_usual_latency() {
        let mut loads = SourceLoads::default();
        loads.add_pages(NodeId(1), 1, 0);
        (0..50).for_each(|_| loads.record_latency(TICKS_PER_SECOND / 2));
        assert!(!loads.is_silent(NodeId(1), TICKS_PER_SECOND / 2));
        assert!(loads.is_silent(NodeId(1), TICKS_PER_SECOND));
        (0..50).for_each(|_| loads.record_latency(0));
        assert!(loads.is_silent(NodeId(1), SILENCE_TICKS));
    }

    #[test]
    fn leaves_own_zone_while_its_source_is_unresponsive() {
        for (is_responsive, expected_node) in [(false, 1), (true, 0)] {
            let candidates = [PageSource { is_responsive, ..build_source(0) }, build_source(1)];
            let node = SourceLoads::default().select_source(
                candidates.into_iter(),
                Some(ZoneId(0)),
                &[],
                0,
            );
            assert_eq!(node, Some(NodeId(expected_node)));
        }
    }

    #[test]
    fn repeated_fetch_visits_every_source() {
        let loads = SourceLoads::default();
        assert_eq!(
            [&[1][..], &[1, 0], &[1, 0, 2]].map(|tried| select_node(&loads, tried, 0)),
            [0, 2, 1]
        );
    }
}
