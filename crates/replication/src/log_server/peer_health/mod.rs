//! Peer health: what a log node observes of the other nodes, and repeats in its heartbeats.

mod absence;
mod crash_loop;
mod latency;
mod witness;
mod zones;

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, NodeId};
use celldb_storage::LogStore;

pub use self::absence::ABSENT_NODES_KEY;
use self::absence::AbsenceTracker;
use self::crash_loop::CrashLoopDetector;
pub use self::crash_loop::SHORT_RUNS_KEY;
use self::latency::{LatencyMonitor, PROBE_TICKS};
pub use self::witness::OwnerWitness;
use self::zones::ZoneMonitor;
use super::environment::Environment;
use crate::owner::HealthView;
use crate::time::{HEARTBEAT_TICKS, Tick};

#[derive(Debug)]
pub struct PeerHealth {
    pub witness: OwnerWitness,
    latency: LatencyMonitor,
    pub absences: AbsenceTracker,
    pub zones: ZoneMonitor,
    pub crash_loop: CrashLoopDetector,
}

impl PeerHealth {
    pub fn load(failure_timeout: Tick, store: &mut LogStore) -> Result<Self, DecodeError> {
        Ok(Self {
            witness: OwnerWitness::default(),
            latency: LatencyMonitor::default(),
            absences: AbsenceTracker::load(store)?,
            zones: ZoneMonitor::new(failure_timeout),
            crash_loop: CrashLoopDetector::record_start(store)?,
        })
    }

    /// Call it once per tick. Returns whether there is news that the next heartbeat must not wait with.
    pub fn detect_failures(
        &mut self,
        map: &CellMap,
        health: &HealthView,
        store: &mut LogStore,
        now: Tick,
    ) -> bool {
        if now.is_multiple_of(HEARTBEAT_TICKS) {
            self.absences.update(map, health, store, now);
        }
        self.crash_loop.tick(store, now);
        self.zones.update(map) | self.witness.expire_entries(&health.detector)
    }

    pub fn record_probe_reply(&mut self, peer: NodeId, sent_at: Tick, now: Tick) {
        self.latency.record_reply(peer, sent_at, now);
    }

    pub fn list_slow_nodes(&self) -> Vec<NodeId> {
        self.latency.list_slow_nodes()
    }

    pub fn list_late_intervals(&self) -> Vec<(NodeId, u16)> {
        self.latency.list_late_intervals()
    }

    /// Call it once per tick.
    pub fn send_due_probes(&mut self, map: &CellMap, environment: &mut Environment) {
        if environment.now.is_multiple_of(PROBE_TICKS) {
            self.latency.update_scores(map);
            for node in map.list_nodes(Role::Log).chain(map.list_nodes(Role::Compute)) {
                environment.outbox.send_heartbeat(node, Heartbeat::Probe(environment.now));
            }
        }
    }
}
