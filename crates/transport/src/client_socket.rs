//! Detects PostgreSQL clients whose machine has failed silently, so that their locks are released.
//!
//! Keepalive covers an idle connection, but Linux sends no keepalive probe while data is
//! unacknowledged. `TCP_USER_TIMEOUT` would cover that, but also ends a live client that merely
//! stops reading a large result. One task per thread therefore samples `TCP_INFO`.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{AbortHandle, abortable};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A client is unreachable after this many unanswered keepalive probes, or samples in a row.
const MAX_UNANSWERED_COUNT: u32 = 5;
/// Each sample is a system call, so all sockets of a full gateway would block its event loop.
const SAMPLES_PER_TURN: usize = 256;
const MAX_UNSENT_BYTES: u32 = 128 << 10;

thread_local! {
    static WATCHED_SOCKETS: RefCell<Vec<Weak<WatchedSocket>>> = const { RefCell::new(Vec::new()) };
}

struct WatchedSocket {
    descriptor: RawFd,
    unanswered_count: Cell<u32>,
    acknowledged_bytes: Cell<u64>,
    connection: AbortHandle,
}

/// The options fail only on a socket that is already broken, which the first read reports.
pub fn configure_client_socket(socket: &TcpStream) {
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(SAMPLE_INTERVAL)
        .with_retries(MAX_UNANSWERED_COUNT);
    drop(socket.set_nodelay(true));
    drop(SockRef::from(socket).set_tcp_keepalive(&keepalive));
}

/// Makes a relay pass each small read of its server on to the client. With a full-size send buffer,
/// the client's window would stay closed for longer than its `tcp_user_timeout`.
pub fn limit_unsent_bytes(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)
}

/// Runs `connection`, which uses the socket `descriptor`, until it ends or the client stops
/// acknowledging what the socket sends. It must be called on a `LocalSet`.
pub fn run_while_client_answers(
    descriptor: RawFd,
    connection: impl Future,
) -> impl Future<Output = ()> {
    let (future, connection) = abortable(connection);
    let socket = Rc::new(WatchedSocket {
        descriptor,
        unanswered_count: Cell::new(0),
        acknowledged_bytes: Cell::new(0),
        connection,
    });
    WATCHED_SOCKETS.with_borrow_mut(|sockets| {
        if sockets.is_empty() {
            tokio::task::spawn_local(sample_sockets());
        }
        sockets.push(Rc::downgrade(&socket));
    });
    future.map(|_| drop(socket))
}

async fn sample_sockets() {
    while !WATCHED_SOCKETS.with_borrow(Vec::is_empty) {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let sockets = WATCHED_SOCKETS.with_borrow(Vec::clone);
        for sockets in sockets.chunks(SAMPLES_PER_TURN) {
            sockets.iter().filter_map(Weak::upgrade).for_each(|socket| socket.take_sample());
            tokio::task::yield_now().await;
        }
        WATCHED_SOCKETS
            .with_borrow_mut(|sockets| sockets.retain(|socket| socket.strong_count() > 0));
    }
}

impl WatchedSocket {
    fn take_sample(&self) {
        let Some(info) = read_tcp_info(self.descriptor) else { return };
        // On a lossy path, consecutive samples can find the retransmissions of different segments.
        if self.acknowledged_bytes.replace(info.tcpi_bytes_acked) != info.tcpi_bytes_acked {
            self.unanswered_count.set(0);
        }
        // The kernel resets both counters when the peer answers.
        let is_unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 0;
        self.unanswered_count.update(|count| if is_unanswered { count + 1 } else { 0 });
        if self.unanswered_count.get() >= MAX_UNANSWERED_COUNT {
            self.connection.abort();
        }
    }
}

pub(crate) fn read_tcp_info(descriptor: RawFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let pointer = (&raw mut info).cast();
        (libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length) == 0)
            .then_some(info)
    }
}
