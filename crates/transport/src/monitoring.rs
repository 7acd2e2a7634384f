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

use crate::socket;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// `/health` fails once the main event loop has not run for this long.
const MAX_EVENT_LOOP_STALL: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: u64 = 8 << 10;
const MAX_HEADER_COUNT: usize = 64;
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

/// Requests `/health` from the process whose node port is `address`.
pub async fn check_health(address: &Address) -> io::Result<()> {
    let mut socket = socket::connect(address, None).await?;
    socket.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
    let mut response = String::new();
    socket.take(MAX_REQUEST_BYTES).read_to_string(&mut response).await?;
    match response.lines().next().unwrap_or_default() {
        status_line if status_line.ends_with(STATUS_OK) => Ok(()),
        status_line => Err(io::Error::other(format!("/health answered {status_line:?}"))),
    }
}

/// Waits for the first byte. No preamble of the node protocol starts like `GET`.
pub(crate) async fn is_http_request(socket: &TcpStream) -> io::Result<bool> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    Ok(first_byte == *b"G")
}

pub(crate) async fn answer_request(mut socket: TcpStream) -> io::Result<()> {
    let path = read_request_path(&mut socket).await?;
    let (status, body) = match (path.as_str(), MONITOR.get()) {
        ("/metrics", Some(monitor)) => (STATUS_OK, monitor.recorder.render()),
        ("/health", Some(monitor)) if monitor.is_stalled() => {
            ("503 Service Unavailable", "the event loop is stalled\n".to_owned())
        }
        ("/health", _) => (STATUS_OK, "ok\n".to_owned()),
        _ => ("404 Not Found", "use /metrics or /health\n".to_owned()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(response.as_bytes()).await
}

impl Monitor {
    fn is_stalled(&self) -> bool {
        let last_tick = Duration::from_millis(self.last_tick_ms.load(Ordering::Relaxed));
        self.start_time.elapsed() > last_tick + MAX_EVENT_LOOP_STALL
    }
}

async fn read_request_path(socket: &mut TcpStream) -> io::Result<String> {
    let (mut reader, mut input) = (socket.take(MAX_REQUEST_BYTES), Vec::new());
    while reader.read_buf(&mut input).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&input).map_err(io::Error::other)?.is_complete() {
            return Ok(request.path.unwrap_or_default().to_owned());
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
