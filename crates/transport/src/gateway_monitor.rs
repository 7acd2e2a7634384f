//! The health of a cell's gateways, for a process outside the cell that relays clients to them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_config::{CellConfig, NodeConfig};
use celldb_protocol::map::Role;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout};

use crate::monitoring::check_health;

/// Also the timeout of a probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// After this many consecutive failed probes, a gateway's connections are closed. A dark gateway
/// sends no reset, so its clients would otherwise wait for their own timeouts.
const EVICTION_FAILURE_COUNT: u32 = 4;

pub struct GatewayMonitor {
    gateways: Vec<MonitoredGateway>,
    next_index: Cell<usize>,
}

pub struct MonitoredGateway {
    pub config: NodeConfig,
    is_in_other_zone: bool,
    /// Consecutive failed probes.
    failure_count: Cell<u32>,
    /// Whether the last probe got an answer. An unhealthy gateway may still serve some databases.
    is_answering: Cell<bool>,
    eviction: Notify,
}

impl GatewayMonitor {
    /// Starts the probes on the current `LocalSet`, which end when the result is dropped. `zone` is
    /// that of the calling process.
    pub fn start(cell: &CellConfig, zone: &str) -> Rc<Self> {
        let gateways = cell.list_nodes(Role::Gateway).map(|node| MonitoredGateway {
            config: node.clone(),
            is_in_other_zone: node.zone != zone,
            failure_count: Cell::new(0),
            is_answering: Cell::new(true),
            eviction: Notify::new(),
        });
        let monitor = Rc::new(Self { gateways: gateways.collect(), next_index: Cell::new(0) });
        for index in 0..monitor.gateways.len() {
            spawn_local(Rc::clone(&monitor).probe_gateway(index));
        }
        monitor
    }

    /// Returns the gateways that are not dark: healthy ones first, among them those of the own
    /// zone, and equals in rotation.
    pub fn list_candidates(&self) -> Vec<&MonitoredGateway> {
        let get_rank = |gateway: &&MonitoredGateway| {
            (gateway.failure_count.get() > 0, gateway.is_in_other_zone)
        };
        let mut candidates: Vec<_> =
            self.gateways.iter().filter(|gateway| !gateway.is_dark()).collect();
        candidates.sort_by_key(get_rank);
        self.next_index.update(|index| index.wrapping_add(1));
        if let Some(best) = candidates.chunk_by_mut(|a, b| get_rank(a) == get_rank(b)).next() {
            best.rotate_left(self.next_index.get() % best.len());
        }
        candidates
    }

    async fn probe_gateway(self: Rc<Self>, index: usize) {
        let gateway = &self.gateways[index];
        // Each probe has one reference.
        while Rc::strong_count(&self) > self.gateways.len() {
            let next_probe_time = Instant::now() + PROBE_INTERVAL;
            let was_dark = gateway.is_dark();
            let probe = timeout(PROBE_INTERVAL, check_health(&gateway.config.address));
            let answer = probe.await.ok().and_then(Result::ok);
            let is_healthy = answer == Some(true);
            gateway.is_answering.set(answer.is_some());
            gateway
                .failure_count
                .update(|count| if is_healthy { 0 } else { count.saturating_add(1) });
            if gateway.is_dark() != was_dark {
                tracing::warn!(
                    gateway = gateway.config.name,
                    is_healthy,
                    "the health of a gateway changed"
                );
            }
            // If no gateway answers, closing connections would gain their clients nothing.
            if gateway.is_dark() && self.gateways.iter().any(|other| other.failure_count.get() == 0)
            {
                gateway.eviction.notify_waiters();
            }
            sleep_until(next_probe_time).await;
        }
    }
}

impl MonitoredGateway {
    /// Returns when the connections to this gateway must be closed.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    fn is_dark(&self) -> bool {
        self.failure_count.get() >= EVICTION_FAILURE_COUNT && !self.is_answering.get()
    }
}
