//! Finds the gateways that have gone silent, and measures the latency of the others. See `journal/proxy.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use celldb_postgres_wire::startup::ProxyPurpose;
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, ECHO_FRAME, FRAME_HEADER_BYTES, MIN_ECHO_INTERVAL, PROXY_HEARTBEAT_INTERVAL,
    ToProxy,
};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{Instant, MissedTickBehavior, sleep, sleep_until, timeout};

use crate::Proxy;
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
/// A gateway may queue new connections for this long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns once each gateway has answered or failed, or after [`FIRST_ANSWER_TIMEOUT`].
pub async fn start_monitoring(proxy: &Arc<Proxy>) {
    let (sender, mut receiver) = mpsc::channel(1);
    for index in 0..proxy.gateways.gateways.len() {
        for _ in 0..CONNECTIONS_PER_GATEWAY {
            spawn_local(follow_gateway(Arc::clone(proxy), index, sender.clone()));
        }
    }
    drop(sender);
    timeout(FIRST_ANSWER_TIMEOUT, receiver.recv()).await.ok();
    let proxy = Arc::clone(proxy);
    spawn_local(async move {
        tokio::join!(detect_silence(&proxy.gateways), detect_slowness(&proxy.gateways))
    });
}

/// Drops `start_signal` after the first heartbeat or error.
async fn follow_gateway(proxy: Arc<Proxy>, index: usize, start_signal: mpsc::Sender<()>) {
    let (pool, mut start_signal) = (&proxy.gateways, Some(start_signal));
    let (gateway, mut is_failing) = (&pool.gateways[index], false);
    loop {
        let record_success = || (start_signal, is_failing) = (None, false);
        let Err(error) = receive_heartbeats(pool, gateway, record_success).await;
        gateway.is_healthy.store(false, Relaxed);
        if !std::mem::replace(&mut is_failing, true) {
            tracing::warn!(gateway = %gateway.address, "cannot receive heartbeats: {error}");
        }
        start_signal = None;
        sleep(RECONNECT_DELAY).await;
    }
}

async fn receive_heartbeats(
    pool: &GatewayPool,
    gateway: &Gateway,
    mut record_success: impl FnMut(),
) -> io::Result<std::convert::Infallible> {
    let connection = async {
        let mut peer = pool.connect(gateway, ProxyPurpose::Heartbeats).await?;
        let frame = peer.receive_frame().await?;
        io::Result::Ok((peer, frame))
    };
    let (mut peer, mut frame) = timeout(CONNECT_TIMEOUT, connection).await??;
    let mut meter = LatencyMeter::new(gateway);
    loop {
        let body = &frame[FRAME_HEADER_BYTES..];
        let (CONTROL_TAG, Ok(ToProxy::Heartbeat { zone, is_healthy })) = (frame[0], decode(body))
        else {
            let message = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"M"));
            return Err(io::Error::other(String::from_utf8_lossy(message.unwrap_or(b"bad frame"))));
        };
        gateway.is_healthy.store(is_healthy, Relaxed);
        gateway.is_in_own_zone.store(pool.zone == Some(zone), Relaxed);
        gateway.record_traffic();
        record_success();
        frame = timeout(RECONNECT_TIMEOUT, meter.receive_heartbeat(&mut peer)).await??;
    }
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
    let mut detector = SlownessDetector::new(gateways.len());
    loop {
        sleep(COMPARISON_INTERVAL).await;
        let take_latency = |gateway: &Gateway| {
            let latency = gateway.latency_samples.lock().unwrap().take_mean();
            latency.filter(|_| gateway.is_healthy.load(Relaxed))
        };
        let speeds = detector.compare_latencies(&Vec::from_iter(gateways.iter().map(take_latency)));
        gateways.iter().zip(speeds).for_each(|(gateway, speed)| gateway.set_speed(speed));
    }
}

async fn detect_silence(GatewayPool { gateways, .. }: &GatewayPool) {
    let mut detector = SilenceDetector::new(gateways.len());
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
        for (silence, has_traffic) in self.silences.iter_mut().zip(traffic) {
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
