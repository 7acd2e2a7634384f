//! Finds the gateways that have gone silent, and measures the latency of the others. See `journal/proxy.md`.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use celldb_postgres_wire::startup::ProxyPurpose;
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, ECHO_FRAME, FRAME_HEADER_BYTES, GatewayList, MIN_ECHO_INTERVAL,
    PROXY_HEARTBEAT_INTERVAL, ToProxy,
};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, MissedTickBehavior, sleep, sleep_until, timeout, timeout_at};

use crate::Proxy;
use crate::discovery::Discovery;
use crate::gateways::{Gateway, GatewayPool};
use crate::peer::Peer;
use crate::slowness::{COMPARISON_INTERVAL, SlownessDetector};

/// A lost retransmission stalls one TCP connection for over 200 ms, but rarely two at once.
const CONNECTIONS_PER_GATEWAY: usize = 2;
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A gateway is dark after 250 ms of silence, in which it has missed five heartbeats.
const DARK_TICK_COUNT: u32 = 25;
/// Silence counts only while another gateway has been heard within this many ticks.
const WITNESS_TICK_COUNT: u32 = 10;
/// A new connection finds a gateway that has returned sooner than TCP's retransmissions do.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// The delay for a discovered gateway doubles up to this, because it may never be reachable.
const MAX_DISCOVERED_RECONNECT_DELAY: Duration = Duration::from_secs(10);
/// A gateway may queue new connections for this long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The start waits this much longer for discovered gateways, so that the first sessions spread too.
const DISCOVERY_START_TIMEOUT: Duration = Duration::from_millis(200);

/// Nothing is sent on it. The start of the proxy waits until all clones are dropped.
type StartSignal = Option<mpsc::Sender<()>>;

/// What the tasks of the main thread share.
struct Monitor {
    proxy: Arc<Proxy>,
    discovery: Discovery,
}

/// Returns once each gateway has answered or failed, or after [`FIRST_ANSWER_TIMEOUT`].
pub async fn start_monitoring(proxy: &Arc<Proxy>, discovery: Discovery) {
    let monitor = Rc::new(Monitor { proxy: Arc::clone(proxy), discovery });
    let (url_signal, mut url_receiver) = mpsc::channel(1);
    let (discovery_signal, mut discovery_receiver) = mpsc::channel(1);
    for index in 0..proxy.gateways.gateways.iter().count() {
        monitor.follow_gateway(index, &Some(url_signal.clone()), Some(discovery_signal.clone()));
    }
    drop((url_signal, discovery_signal));
    let deadline = Instant::now() + FIRST_ANSWER_TIMEOUT;
    timeout_at(deadline, url_receiver.recv()).await.ok();
    let deadline = deadline.min(Instant::now() + DISCOVERY_START_TIMEOUT);
    timeout_at(deadline, discovery_receiver.recv()).await.ok();
    let proxy = Arc::clone(proxy);
    spawn_local(async move {
        tokio::join!(detect_silence(&proxy.gateways), detect_slowness(&proxy.gateways))
    });
}

impl Monitor {
    fn follow_gateway(
        self: &Rc<Self>,
        index: usize,
        start_signal: &StartSignal,
        discovery_signal: StartSignal,
    ) {
        let list_requests = Rc::new(Notify::new());
        for _ in 0..CONNECTIONS_PER_GATEWAY {
            let (monitor, list_requests) = (Rc::clone(self), Rc::clone(&list_requests));
            spawn_local(monitor.maintain_connection(index, list_requests, start_signal.clone()));
        }
        if !self.proxy.gateways.gateways[index].is_discovered {
            spawn_local(Rc::clone(self).fetch_lists(index, list_requests, discovery_signal));
        }
    }

    /// Asks a gateway of the URL for its list after each of `requests`. The list changes only when the
    /// gateway restarts, which ends its heartbeat connections.
    async fn fetch_lists(
        self: Rc<Self>,
        index: usize,
        requests: Rc<Notify>,
        mut start_signal: StartSignal,
    ) {
        let pool = &self.proxy.gateways;
        let gateway = &pool.gateways[index];
        loop {
            requests.notified().await;
            let fetch = async {
                pool.connect(gateway, ProxyPurpose::Discovery).await?.receive_frame().await
            };
            match timeout(CONNECT_TIMEOUT, fetch).await {
                // A gateway of an earlier release refuses, and is not asked again until it restarts.
                Ok(Ok(frame)) => {
                    if let Ok(ToProxy::Gateways(list)) = decode_frame(&frame) {
                        self.adopt_list(gateway, &list, &start_signal);
                    }
                }
                _ if gateway.is_healthy.load(Relaxed) => requests.notify_one(),
                _ => {}
            }
            start_signal = None;
            sleep(RECONNECT_TIMEOUT).await;
        }
    }

    fn adopt_list(
        self: &Rc<Self>,
        source: &Gateway,
        list: &GatewayList,
        start_signal: &StartSignal,
    ) {
        for address in self.discovery.adopt_list(source, list) {
            if let Some(index) = self.proxy.gateways.gateways.add_discovered_gateway(address) {
                self.follow_gateway(index, start_signal, None);
            }
        }
    }

    /// Drops `start_signal` after the first heartbeat or error.
    async fn maintain_connection(
        self: Rc<Self>,
        index: usize,
        list_requests: Rc<Notify>,
        mut start_signal: StartSignal,
    ) {
        let gateway = &self.proxy.gateways.gateways[index];
        let (mut is_failing, mut delay) = (false, RECONNECT_DELAY);
        loop {
            let mut has_requested_list = false;
            let record_success = |is_healthy: bool| {
                (start_signal, is_failing, delay) = (None, false, RECONNECT_DELAY);
                // A gateway that is starting has no list yet.
                if is_healthy && !std::mem::replace(&mut has_requested_list, true) {
                    list_requests.notify_one();
                }
            };
            let Err(error) = self.receive_heartbeats(gateway, record_success).await;
            gateway.is_healthy.store(false, Relaxed);
            if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!(gateway = %gateway.address, "cannot receive heartbeats: {error}");
            }
            start_signal = None;
            sleep(delay).await;
            if gateway.is_discovered {
                delay = (delay * 2).min(MAX_DISCOVERED_RECONNECT_DELAY);
                self.discovery.wait_until_listed(&gateway.address).await;
            }
        }
    }

    async fn receive_heartbeats(
        self: &Rc<Self>,
        gateway: &Gateway,
        mut record_success: impl FnMut(bool),
    ) -> io::Result<std::convert::Infallible> {
        let pool = &self.proxy.gateways;
        let connection = async {
            let purpose = match gateway.is_discovered {
                true => ProxyPurpose::DiscoveryAndHeartbeats,
                false => ProxyPurpose::Heartbeats,
            };
            let (mut peer, mut membership) = (pool.connect(gateway, purpose).await?, None);
            if gateway.is_discovered {
                let ToProxy::Gateways(list) = decode_frame(&peer.receive_frame().await?)? else {
                    return Err(io::Error::other("expected the list of gateways"));
                };
                membership = Some(self.discovery.verify_membership(gateway, &list)?);
                self.adopt_list(gateway, &list, &None);
            }
            io::Result::Ok((peer.receive_frame().await?, peer, membership))
        };
        let (mut frame, mut peer, membership) = timeout(CONNECT_TIMEOUT, connection).await??;
        let mut meter = LatencyMeter::new(gateway);
        loop {
            let ToProxy::Heartbeat { zone, is_healthy } = decode_frame(&frame)? else {
                return Err(io::Error::other("expected a heartbeat"));
            };
            if let Some(membership) = &membership {
                self.discovery.check_incarnation(membership.incarnation)?;
            }
            gateway.is_healthy.store(is_healthy, Relaxed);
            gateway.is_in_own_zone.store(pool.zone == Some(zone), Relaxed);
            gateway.record_traffic();
            record_success(is_healthy);
            frame = timeout(RECONNECT_TIMEOUT, meter.receive_heartbeat(&mut peer)).await??;
        }
    }
}

/// If `frame` is an ErrorResponse, the error has its message.
fn decode_frame(frame: &[u8]) -> io::Result<ToProxy> {
    let body = &frame[FRAME_HEADER_BYTES..];
    if let (CONTROL_TAG, Ok(message)) = (frame[0], decode(body)) {
        return Ok(message);
    }
    let message = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"M"));
    Err(io::Error::other(String::from_utf8_lossy(message.unwrap_or(b"bad frame"))))
}

/// Times echoes on a heartbeat connection. They wait for the gateway's event loop and for the
/// network, but unlike requests for no database.
struct LatencyMeter<'a> {
    gateway: &'a Gateway,
    /// When the next echo is due, or the pending one was sent.
    echo_time: Instant,
    has_pending_echo: bool,
    /// `None` once the gateway has answered an echo.
    last_heartbeat_time: Option<Instant>,
}

impl<'a> LatencyMeter<'a> {
    fn new(gateway: &'a Gateway) -> Self {
        let now = Instant::now();
        Self { gateway, echo_time: now, has_pending_echo: false, last_heartbeat_time: Some(now) }
    }

    /// Returns the next frame that is no echo.
    async fn receive_heartbeat(&mut self, peer: &mut Peer) -> io::Result<Bytes> {
        loop {
            let frame = tokio::select! {
                frame = peer.receive_frame() => frame?,
                () = sleep_until(self.echo_time), if !self.has_pending_echo => {
                    peer.output.extend_from_slice(&ECHO_FRAME);
                    (self.echo_time, self.has_pending_echo) = (Instant::now(), true);
                    continue;
                }
            };
            let now = Instant::now();
            if frame[..] != ECHO_FRAME {
                // A gateway without echoes shows its delay by late heartbeats.
                if let Some(time) = self.last_heartbeat_time.as_mut() {
                    let interval = now - std::mem::replace(time, now);
                    self.record_latency(interval.saturating_sub(PROXY_HEARTBEAT_INTERVAL));
                }
                return Ok(frame);
            }
            self.record_latency(now - self.echo_time);
            // A fixed delay could keep the echoes in phase with a gateway's periodic pauses.
            let delay = rand::random_range(MIN_ECHO_INTERVAL..PROXY_HEARTBEAT_INTERVAL);
            (self.echo_time, self.has_pending_echo) = (now + delay, false);
            self.last_heartbeat_time = None;
        }
    }

    fn record_latency(&self, latency: Duration) {
        self.gateway.latency_samples.lock().unwrap().record_latency(latency);
    }
}

async fn detect_slowness(GatewayPool { gateways, .. }: &GatewayPool) {
    let mut detector = SlownessDetector::new(gateways.iter().count());
    loop {
        sleep(COMPARISON_INTERVAL).await;
        let take_latency = |gateway: &Gateway| {
            let latency = gateway.latency_samples.lock().unwrap().take_mean();
            let latency = latency.filter(|_| gateway.is_healthy.load(Relaxed));
            gateway.finish_interval(latency);
            latency
        };
        let speeds = detector.compare_latencies(&Vec::from_iter(gateways.iter().map(take_latency)));
        gateways.iter().zip(speeds).for_each(|(gateway, speed)| gateway.set_speed(speed));
    }
}

async fn detect_silence(GatewayPool { gateways, .. }: &GatewayPool) {
    let mut detector = SilenceDetector::new(gateways.iter().count());
    let mut interval = tokio::time::interval(TICK_INTERVAL);
    // A pause of this process counts as one tick, and so is not mistaken for a gateway's silence.
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        detector
            .handle_tick(gateways.iter().map(|gateway| gateway.has_traffic.swap(false, Relaxed)));
        for (index, gateway) in gateways.iter().enumerate() {
            let is_dark = detector.is_dark(index);
            if gateway.is_dark.send_if_modified(|old| std::mem::replace(old, is_dark) != is_dark) {
                let change =
                    if is_dark { "is silent, so its sessions move" } else { "answers again" };
                tracing::warn!(gateway = %gateway.address, "the gateway {change}");
            }
        }
    }
}

/// Compares the gateways with each other, so that a fault of the proxy's own network moves no session.
struct SilenceDetector {
    /// Ticks since any gateway was heard.
    common_silence: u32,
    /// For each gateway, the ticks since it was heard in which another one was alive.
    silences: Vec<u32>,
}

impl SilenceDetector {
    fn new(gateway_count: usize) -> Self {
        Self { common_silence: WITNESS_TICK_COUNT, silences: vec![0; gateway_count] }
    }

    fn handle_tick(&mut self, traffic: impl Iterator<Item = bool>) {
        let has_witness = self.common_silence < WITNESS_TICK_COUNT;
        self.common_silence = self.common_silence.saturating_add(1);
        for (index, has_traffic) in traffic.enumerate() {
            if index == self.silences.len() {
                self.silences.push(0);
            }
            let silence = &mut self.silences[index];
            *silence = silence.saturating_add(has_witness.into());
            if has_traffic {
                (*silence, self.common_silence) = (0, 0);
            }
        }
    }

    fn is_dark(&self, index: usize) -> bool {
        self.silences[index] >= DARK_TICK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gateways in `is_alive` send a heartbeat at every fifth of `tick_count` ticks.
    fn run_ticks(
        detector: &mut SilenceDetector,
        tick_count: u32,
        is_alive: [bool; 2],
    ) -> [bool; 2] {
        for tick in 1..=tick_count {
            detector.handle_tick(is_alive.into_iter().map(|is_alive| is_alive && tick % 5 == 0));
        }
        [0, 1].map(|index| detector.is_dark(index))
    }

    #[test]
    fn a_gateway_is_dark_only_while_another_one_answers() {
        let detector = &mut SilenceDetector::new(2);
        assert_eq!(run_ticks(detector, 100, [true, true]), [false, false]);
        assert_eq!(run_ticks(detector, 1000, [false, false]), [false, false]);
        assert_eq!(run_ticks(detector, 5, [true, true]), [false, false]);
        assert_eq!(run_ticks(detector, 20, [false, true]), [false, false]);
        assert_eq!(run_ticks(detector, 5, [false, true]), [true, false]);
        assert_eq!(run_ticks(detector, 1000, [false, false]), [true, false]);
        assert_eq!(run_ticks(detector, 5, [true, true]), [false, false]);
    }
}
