//! The gateways of the cell: their state, the choice between them, and connections to them.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use celldb_config::Address;
use celldb_postgres_wire::startup::{ProxyPurpose, ProxyRequest};
use celldb_protocol::proxy::PROXY_PROTOCOL_VERSION;
use celldb_router::gateways::{connect_to_gateway, request_tls};
use celldb_transport::{LoginThread, configure_client_socket};
use socket2::SockRef;
use tokio::sync::watch;
use tokio_rustls::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::authority::Authority;
use crate::gateway_table::GatewayTable;
use crate::peer::Peer;
use crate::slowness::{LatencySamples, Speed};

/// Ends a single connection whose path has failed, although the gateway's heartbeats arrive.
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(5);
/// After each comparison, an eighth of a slow gateway's sessions may leave it, within these bounds.
/// Each costs its destination a handshake.
const MOVE_DIVISOR: usize = 8;
const MIN_MOVE_COUNT: usize = 8;
const MAX_MOVE_COUNT: usize = 32;
/// Latencies below this count as equal, so that the distance to a zone does not skew the load.
const MIN_LATENCY_MICROS: u32 = 5000;
/// Each comparison contributes the inverse of this to a gateway's smoothed latency.
const LATENCY_SMOOTHING_DIVISOR: u32 = 8;
/// The busiest sessions move first, so a gateway with few sessions must not get a whole burst. Its
/// recent assignments are limited to this multiple of those of any equal gateway, plus the slack.
const MAX_BURST_FACTOR: u64 = 2;
const BURST_SLACK_COUNT: usize = 2;

pub struct GatewayPool {
    pub gateways: GatewayTable,
    pub zone: Option<String>,
    tls: Option<Arc<Authority>>,
    /// It computes the handshakes of logins, so that established sessions do not wait for them.
    pub login_thread: OnceLock<LoginThread>,
}

pub struct Gateway {
    pub address: Address,
    /// Whether the address is from a gateway's list instead of the URL.
    pub is_discovered: bool,
    /// The heartbeat connections on which it has shown that it belongs to the URL's cell.
    pub verified_connection_count: AtomicUsize,
    /// Whether the gateway is silent while another one is not. Its sessions leave it.
    pub is_dark: watch::Sender<bool>,
    /// As of its last heartbeat. It is false without one.
    pub is_healthy: AtomicBool,
    pub is_in_own_zone: AtomicBool,
    /// Whether it has sent anything since the monitor's last tick.
    pub has_traffic: AtomicBool,
    pub latency_samples: Mutex<LatencySamples>,
    /// Whether its [`Speed`] is not normal.
    is_slow: AtomicBool,
    /// The number of sessions that may still leave it before the next comparison.
    move_permit_count: AtomicUsize,
    session_count: AtomicUsize,
    /// It is halved at each comparison.
    recent_assignment_count: AtomicUsize,
    smoothed_latency_micros: AtomicU32,
}

/// Counts a session toward the load of a gateway.
pub struct Assignment<'a> {
    pub gateway: &'a Gateway,
    pub index: usize,
}

impl GatewayPool {
    pub fn new(addresses: &[Address], tls: Option<Arc<Authority>>, zone: Option<String>) -> Self {
        let create_gateway = |address: &Address| Gateway::new(address.clone(), false);
        let mut gateways: Vec<_> = addresses.iter().map(create_gateway).collect();
        // Many proxies with one session each must not all choose the same gateway.
        gateways.rotate_left(rand::random_range(0..addresses.len()));
        Self { gateways: GatewayTable::new(gateways), zone, tls, login_thread: OnceLock::new() }
    }

    /// Chooses the least loaded of the best gateways whose indexes are not in `failed_indexes`.
    pub fn assign_gateway(&self, failed_indexes: &[usize]) -> Option<Assignment<'_>> {
        let (index, gateway) = self.find_best_gateway(failed_indexes)?;
        gateway.session_count.fetch_add(1, Relaxed);
        gateway.recent_assignment_count.fetch_add(1, Relaxed);
        Some(Assignment { gateway, index })
    }

    /// Returns whether an idle session of `gateway` should move to another one.
    pub fn should_leave(&self, gateway: &Gateway) -> bool {
        self.find_best_gateway(&[]).is_some_and(|(_, best)| {
            let count = best.session_count.load(Relaxed);
            (best.get_rank(), count + count / 4 + 1)
                < (gateway.get_rank(), gateway.session_count.load(Relaxed))
        })
    }

    fn find_best_gateway(&self, failed_indexes: &[usize]) -> Option<(usize, &Gateway)> {
        let candidates = (self.gateways.iter().enumerate())
            .filter(|(index, gateway)| !failed_indexes.contains(index) && gateway.is_usable());
        let compute_burst_cost = |gateway: &Gateway, slack_count| {
            gateway.compute_cost(gateway.recent_assignment_count.load(Relaxed) + slack_count)
        };
        let (_, min_burst_cost) = (candidates.clone())
            .map(|(_, gateway)| {
                (gateway.get_rank(), compute_burst_cost(gateway, BURST_SLACK_COUNT))
            })
            .min()?;
        candidates.min_by_key(|(_, gateway)| {
            let has_burst = compute_burst_cost(gateway, 1) > MAX_BURST_FACTOR * min_burst_cost;
            let session_count = gateway.session_count.load(Relaxed);
            (gateway.get_rank(), has_burst, gateway.compute_cost(session_count + 1))
        })
    }

    /// Returns a connection whose output starts with the request for `purpose`.
    pub async fn connect(&self, gateway: &Gateway, purpose: ProxyPurpose) -> io::Result<Peer> {
        let mut socket = connect_to_gateway(&gateway.address).await?;
        configure_client_socket(&socket);
        SockRef::from(&socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_DATA_TIMEOUT))?;
        let mut peer = Peer::new(match &self.tls {
            None => Box::new(socket),
            Some(tls) => {
                let host = gateway.address.host.clone();
                let name = ServerName::try_from(host).map_err(io::Error::other)?;
                request_tls(&mut socket).await?;
                let connector = tls.get_connector();
                let handshake = Box::pin(async move { connector.connect(name, socket).await });
                let stream =
                    match self.login_thread.get().filter(|_| purpose == ProxyPurpose::Login) {
                        Some(thread) => thread.run_handshake(handshake).await?,
                        None => handshake.await?,
                    };
                Box::new(TlsStream::from(stream))
            }
        });
        peer.output = ProxyRequest { version: PROXY_PROTOCOL_VERSION, purpose }.encode();
        Ok(peer)
    }
}

impl Gateway {
    pub fn new(address: Address, is_discovered: bool) -> Self {
        Self {
            address,
            is_discovered,
            verified_connection_count: AtomicUsize::new(0),
            is_dark: watch::Sender::new(false),
            is_healthy: AtomicBool::new(false),
            is_in_own_zone: AtomicBool::new(false),
            has_traffic: AtomicBool::new(false),
            latency_samples: Mutex::default(),
            is_slow: AtomicBool::new(false),
            move_permit_count: AtomicUsize::new(0),
            session_count: AtomicUsize::new(0),
            recent_assignment_count: AtomicUsize::new(0),
            smoothed_latency_micros: AtomicU32::new(0),
        }
    }

    /// No session waits for a discovered address that may be unreachable, or sends it a credential.
    fn is_usable(&self) -> bool {
        (!self.is_discovered || self.verified_connection_count.load(Relaxed) > 0)
            && !*self.is_dark.borrow()
    }

    /// Equal costs give each gateway sessions in inverse proportion to its latency.
    fn compute_cost(&self, session_count: usize) -> u64 {
        let latency = self.smoothed_latency_micros.load(Relaxed).max(MIN_LATENCY_MICROS);
        session_count as u64 * u64::from(latency)
    }

    /// Ends an interval between two comparisons, in which the echoes took `mean_latency`.
    pub fn finish_interval(&self, mean_latency: Option<Duration>) {
        self.recent_assignment_count.update(Relaxed, Relaxed, |count| count / 2);
        if let Some(latency) = mean_latency {
            let previous = self.smoothed_latency_micros.load(Relaxed);
            // The bound keeps one pause or retransmission from outweighing the other intervals.
            let max_micros = previous.max(MIN_LATENCY_MICROS).saturating_mul(4);
            let micros = latency.as_micros().min(max_micros.into()) as u32;
            let smoothed = previous - previous / LATENCY_SMOOTHING_DIVISOR
                + micros / LATENCY_SMOOTHING_DIVISOR;
            self.smoothed_latency_micros.store(smoothed, Relaxed);
        }
    }

    /// Lower is better.
    fn get_rank(&self) -> (bool, bool, bool) {
        let is_slow = self.is_slow.load(Relaxed);
        (!self.is_healthy.load(Relaxed), is_slow, !self.is_in_own_zone.load(Relaxed))
    }

    /// Applies the result of a comparison of the gateways' latencies.
    pub fn set_speed(&self, speed: Speed) {
        let is_slow = speed != Speed::Normal;
        if self.is_slow.swap(is_slow, Relaxed) != is_slow {
            let change = if is_slow { "is slow, so its sessions move" } else { "is fast again" };
            tracing::warn!(gateway = %self.address, "the gateway {change}");
        }
        let move_count =
            (self.session_count.load(Relaxed) / MOVE_DIVISOR).clamp(MIN_MOVE_COUNT, MAX_MOVE_COUNT);
        self.move_permit_count.store(if speed == Speed::Slow { move_count } else { 0 }, Relaxed);
    }

    pub fn has_move_permit(&self) -> bool {
        self.move_permit_count.load(Relaxed) > 0
    }

    /// Returns whether one more session may leave this gateway because it is slow.
    pub fn try_take_move_permit(&self) -> bool {
        self.move_permit_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    pub fn record_traffic(&self) {
        // Most calls thus leave the cache line shared between the threads.
        if !self.has_traffic.load(Relaxed) {
            self.has_traffic.store(true, Relaxed);
        }
    }

    pub async fn wait_until_dark(&self) {
        drop(self.is_dark.subscribe().wait_for(|is_dark| *is_dark).await);
    }

    /// Runs `exchange`, and fails if the gateway goes dark first.
    pub async fn run_unless_dark<T>(
        &self,
        exchange: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        tokio::select! {
            biased;
            result = exchange => result,
            () = self.wait_until_dark() => Err(io::Error::other("the gateway is silent")),
        }
    }
}

impl Drop for Assignment<'_> {
    fn drop(&mut self) {
        self.gateway.session_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pool() -> GatewayPool {
        let pool = GatewayPool::new(&[1, 2, 3].map(|port| Address::new("a", port)), None, None);
        pool.gateways.iter().for_each(|gateway| gateway.is_healthy.store(true, Relaxed));
        pool
    }

    fn assign_sessions(pool: &GatewayPool) -> [usize; 3] {
        let _assignments = [(); 6].map(|()| pool.assign_gateway(&[]));
        [0, 1, 2].map(|index| pool.gateways[index].session_count.load(Relaxed))
    }

    #[test]
    fn spreads_sessions_over_the_best_gateways() {
        let pool = create_pool();
        assert_eq!(assign_sessions(&pool), [2, 2, 2]);
        pool.gateways[1].is_in_own_zone.store(true, Relaxed);
        assert_eq!(assign_sessions(&pool), [0, 6, 0]);
        pool.gateways[1].is_healthy.store(false, Relaxed);
        assert_eq!(assign_sessions(&pool), [3, 0, 3]);
        pool.gateways[0].is_dark.send_replace(true);
        assert_eq!(assign_sessions(&pool), [0, 0, 6]);
        assert_eq!(pool.assign_gateway(&[2]).map(|assignment| assignment.index), Some(1));
        assert!(pool.assign_gateway(&[1, 2]).is_none());
    }

    #[test]
    fn sessions_are_spread_in_proportion_to_speed() {
        for (millis, expected_counts) in [([1, 3, 4], [2, 2, 2]), ([10, 40, 40], [4, 1, 1])] {
            let pool = create_pool();
            for (gateway, millis) in pool.gateways.iter().zip(millis) {
                (0..100).for_each(|_| gateway.finish_interval(Some(Duration::from_millis(millis))));
            }
            assert_eq!(assign_sessions(&pool), expected_counts, "{millis:?}");
        }
    }

    #[test]
    fn empty_gateway_gets_only_part_of_a_burst() {
        let pool = create_pool();
        let _assignments = Vec::from_iter((0..1000).flat_map(|_| pool.assign_gateway(&[0])));
        (0..10)
            .for_each(|_| pool.gateways.iter().for_each(|gateway| gateway.finish_interval(None)));
        let burst = Vec::from_iter((0..100).flat_map(|_| pool.assign_gateway(&[])));
        assert_eq!(burst.iter().filter(|assignment| assignment.index == 0).count(), 52);
    }

    #[test]
    fn slow_gateway_gets_no_sessions_and_loses_a_bounded_number() {
        let pool = create_pool();
        let (gateway, count_permits) = (&pool.gateways[0], |gateway: &Gateway| {
            (0..).take_while(|_| gateway.try_take_move_permit()).count()
        });
        gateway.is_in_own_zone.store(true, Relaxed);
        let assignments = Vec::from_iter((0..1000).flat_map(|_| pool.assign_gateway(&[])));
        for (speed, expected_count) in
            [(Speed::Normal, 0), (Speed::Slow, 32), (Speed::Recovering, 0)]
        {
            gateway.set_speed(speed);
            assert_eq!(count_permits(gateway), expected_count, "{speed:?}");
        }
        drop(assignments);
        assert_eq!(assign_sessions(&pool), [0, 3, 3]);
    }

    #[test]
    fn idle_sessions_return_until_the_load_is_even() {
        let pool = create_pool();
        let mut assignments = Vec::from_iter((0..30).flat_map(|_| pool.assign_gateway(&[0])));
        for assignment in &mut assignments {
            if pool.should_leave(assignment.gateway) {
                *assignment = pool.assign_gateway(&[]).unwrap();
            }
        }
        assert_eq!(pool.gateways[0].session_count.load(Relaxed), 8);
        assert!(!assignments.iter().any(|assignment| pool.should_leave(assignment.gateway)));
    }
}
