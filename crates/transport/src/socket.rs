//! TCP sockets with the options that the transport needs.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::Address;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::IpBindAddressNoPort;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::resolver::{resolve_address, resolve_listen_address};
use crate::round_trip::RoundTrip;

/// Holds every client of a zone reconnecting at once. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;
/// Shorter than the kernel's first SYN retransmission (1 s), so a healed path is found sooner.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// A path with a longer round trip counts as dead.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// How long sent data may stay unacknowledged. The kernel retransmits after about 0.2, 0.6 and
/// 1.4 s, and would next wait until 3 s; a new connection is faster from there on.
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_millis(1500);
/// The pause after a failed `accept`, whose usual cause is a lack of file descriptors.
pub(crate) const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Instead of 200 ms. See `journal/bug-lossy-zone-slows-direct-clients.md`.
const MIN_SESSION_RETRANSMISSION_MICROS: libc::c_int = 20_000;
/// The socket option of Linux 6.15, which the `libc` crate lacks.
const TCP_RTO_MIN_US: libc::c_int = 45;

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {error}")]
pub struct ListenError {
    pub address: Address,
    pub error: io::Error,
}

/// Returns a non-blocking listener on `address`, with a large backlog.
pub fn bind_listener(address: &Address) -> Result<TcpListener, ListenError> {
    let bind = || {
        let socket = Address::from(resolve_listen_address(address)?).bind_socket()?;
        socket.set_nonblocking(true)?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    bind().map_err(|error| ListenError { address: address.clone(), error })
}

/// Runs `serve` as a local task for each connection of `listener`, forever. Each task holds one of
/// `permits`; while none is left, new connections wait in the kernel's backlog.
pub async fn serve_connections<F: Future<Output = ()> + 'static>(
    listener: TcpListener,
    permits: Arc<Semaphore>,
    serve: impl Fn(TcpStream) -> F,
) {
    let listener =
        tokio::net::TcpListener::from_std(listener).expect("a new listener can be registered");
    while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
        match listener.accept().await {
            Ok((socket, _)) => {
                let connection = serve(socket);
                spawn_local(async move {
                    connection.await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Prepares a node's socket for a relayed client, which may leave its receive window closed for long.
pub(crate) fn configure_relayed_socket(socket: &TcpStream) -> io::Result<()> {
    crate::configure_client_socket(socket);
    crate::limit_unsent_bytes(socket)?;
    SockRef::from(socket).set_tcp_user_timeout(None)
}

/// Connects to `address`, from `source_ip` if that can reach it.
pub(crate) async fn connect(
    address: &Address,
    source_ip: Option<IpAddr>,
    connect_timeout: Duration,
) -> io::Result<TcpStream> {
    let target = resolve_address(address).await?;
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let can_reach_target = |ip: &IpAddr| {
        ip.is_ipv4() == target.is_ipv4() && ip.is_loopback() == target.ip().is_loopback()
    };
    // An ephemeral port must not keep a restarting node from listening on the same number.
    socket.set_reuseaddr(true)?;
    if let Some(ip) = source_ip.filter(can_reach_target) {
        // Otherwise `bind` needs a port that no socket has, not even a closed one in TIME_WAIT.
        setsockopt(&socket, IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    let stream = timeout(connect_timeout, socket.connect(target)).await??;
    configure_stream(&stream)?;
    Ok(stream)
}

/// Opens a connection only to time it. The result is zero if that fails.
pub(crate) async fn measure_round_trip(address: &Address, source_ip: Option<IpAddr>) -> RoundTrip {
    let stream = connect(address, source_ip, MAX_ROUND_TRIP).await;
    stream.map(|stream| RoundTrip::from_socket(&stream)).unwrap_or_default()
}

pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL),
    )?;
    let round_trip = RoundTrip::from_socket(stream);
    socket.set_tcp_user_timeout(Some(round_trip.extend_timeout(UNACKNOWLEDGED_DATA_TIMEOUT)))
}

/// Makes a lost packet between a gateway and an owner delay its clients only briefly. An older kernel
/// refuses the option, and keeps its own minimum.
pub(crate) fn shorten_retransmission_timeout(stream: &TcpStream) {
    let micros = MIN_SESSION_RETRANSMISSION_MICROS;
    let (pointer, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes at `pointer`, which are those of `micros`.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, pointer, length)
    };
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::thread::{UnshareFlags, unshare_unsafe};

    use super::*;

    #[tokio::test]
    async fn connections_to_different_peers_share_source_ports() {
        // SAFETY: `NEWNET` does not unshare the descriptor table.
        if let Err(error) = unsafe { unshare_unsafe(UnshareFlags::NEWNET) } {
            assert!(std::env::var_os("CI").is_none(), "cannot create a network namespace: {error}");
            return eprintln!("skipped: cannot create a network namespace: {error}");
        }
        assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", "40000 40003").unwrap();
        let (ip, mut connections) = (IpAddr::from([127, 0, 0, 1]), Vec::new());
        for port in 10_000..10_008 {
            let address = Address::from(SocketAddr::new(ip, port));
            let listener = bind_listener(&address).unwrap();
            let stream = connect(&address, Some(ip), MAX_ROUND_TRIP).await.unwrap();
            assert!((40_000..=40_003).contains(&stream.local_addr().unwrap().port()));
            connections.push((listener, stream));
        }
    }
}
