//! `GET /metrics` and `GET /health`, which every process answers on its node port.
//!
//! The listener thread answers them, so they work while the main event loop is stuck.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use celldb_config::{Address, Process};
use metrics_exporter_prometheus::{BuildError, PrometheusBuilder, PrometheusHandle};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_local;

use crate::health::list_problems;
use crate::{HttpResponse, answer_http_request, socket};

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// `/health` fails once the main event loop has not run for this long.
const MAX_EVENT_LOOP_STALL: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: u64 = 64 << 10;
const STATUS_OK: &str = "200 OK";

static MONITOR: OnceLock<Monitor> = OnceLock::new();

struct Monitor {
    recorder: PrometheusHandle,
    start_time: Instant,
    /// When the main event loop last ran, in milliseconds since `start_time`.
    last_tick_ms: AtomicU64,
}

/// Starts recording this process's metrics, and watching the event loop from which it is called.
pub fn start_monitoring(process: &Process) -> Result<(), BuildError> {
    let mut builder = PrometheusBuilder::new()
        .add_global_label("node", process.name)
        .add_global_label("role", process.role.to_string())
        .add_global_label("zone", process.zone);
    if let Some(cell) = process.cell {
        builder = builder.add_global_label("cell", cell);
    }
    let recorder = builder.install_recorder()?;
    let monitor = MONITOR.get_or_init(|| Monitor {
        recorder,
        start_time: Instant::now(),
        last_tick_ms: 0.into(),
    });
    spawn_local(async {
        loop {
            monitor
                .last_tick_ms
                .store(monitor.start_time.elapsed().as_millis() as u64, Ordering::Relaxed);
            monitor.recorder.run_upkeep();
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    });
    Ok(())
}

/// Returns whether the process whose node port is `address` reports itself as healthy.
pub(crate) async fn check_health(address: &Address) -> io::Result<bool> {
    let response = send_get_request(address, "/health").await?;
    Ok(response.lines().next().is_some_and(|status_line| status_line.ends_with(STATUS_OK)))
}

/// Returns the value of each counter in `names` that the process at `address` has.
pub async fn read_counters(
    address: &Address,
    names: &[&'static str],
) -> io::Result<Vec<(&'static str, u64)>> {
    let parse_line = |line: &str| {
        let name = names.iter().find(|name| line.split('{').next() == Some(name))?;
        Some((*name, line.rsplit(' ').next()?.parse().ok()?))
    };
    Ok(send_get_request(address, "/metrics").await?.lines().filter_map(parse_line).collect())
}

async fn send_get_request(address: &Address, path: &str) -> io::Result<String> {
    let mut socket = socket::connect(address, None, socket::CONNECT_TIMEOUT).await?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
    let mut response = String::new();
    socket.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
    Ok(response)
}

/// Waits for the first byte. No preamble of the node protocol starts like `GET`.
pub(crate) async fn is_http_request(socket: &TcpStream) -> io::Result<bool> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    Ok(first_byte == *b"G")
}

pub(crate) async fn answer_request(socket: TcpStream) -> io::Result<()> {
    answer_http_request(socket, build_response).await
}

/// The description of `move_stalled` names a database, which `/health` must not reveal.
fn list_public_problems() -> Vec<String> {
    let describe = |(kind, description)| if kind == "move_stalled" { kind } else { description };
    list_problems().into_iter().map(describe).collect()
}

fn build_response(path: &str) -> HttpResponse {
    let (status, body) = match (path, MONITOR.get()) {
        ("/metrics", Some(monitor)) => (STATUS_OK, monitor.recorder.render()),
        ("/health", _) => match list_public_problems().as_slice() {
            [] => (STATUS_OK, "ok\n".to_owned()),
            problems => ("503 Service Unavailable", problems.join("\n") + "\n"),
        },
        _ => ("404 Not Found", "use /metrics or /health\n".to_owned()),
    };
    HttpResponse { status, content_type: "text/plain; version=0.0.4", body }
}

pub(crate) fn is_stalled() -> bool {
    MONITOR.get().is_some_and(|monitor| {
        let last_tick = Duration::from_millis(monitor.last_tick_ms.load(Ordering::Relaxed));
        monitor.start_time.elapsed() > last_tick + MAX_EVENT_LOOP_STALL
    })
}
