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
        load.latency_ticks += SOURCE_LATENCY_WEIGHT * (latency as f32 - load.latency_ticks);
        load.measured_at = now;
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
        let best = candidates.iter().min_by_key(|candidate| {
            let (load, is_local) = (get_load(candidate.node), Some(candidate.zone) == zone);
            let is_too_slow = !is_local
                && now - load.measured_at < PROBE_TICKS
                && local_latency
                    .is_some_and(|ticks| MIN_REMOTE_SPEEDUP * load.latency_ticks > ticks);
            let is_silent = self.is_silent(candidate.node, now) && now - load.sent_at < PROBE_TICKS;
            let distance = if is_local { 0 } else { REMOTE_PAGE_COUNT };
            (
                tried_sources.iter().position(|tried| *tried == candidate.node),
                is_silent || !candidate.is_responsive,
                !candidate.has_current_pages,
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
