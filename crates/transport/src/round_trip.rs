//! Timeouts that grow with a path's round trip, so that a slow path is not mistaken for a dead one.

use std::os::fd::AsRawFd;
use std::time::Duration;

use crate::client_socket::read_tcp_info;

/// A handshake with TLS takes six round trips.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTrip(Duration);

impl RoundTrip {
    /// Returns the kernel's estimate, which starts from the TCP handshake.
    pub fn from_socket(socket: &impl AsRawFd) -> Self {
        let info = read_tcp_info(socket.as_raw_fd());
        Self(info.map_or(Duration::ZERO, |info| Duration::from_micros(info.tcpi_rtt.into())))
    }

    pub fn extend_timeout(self, timeout: Duration) -> Duration {
        timeout + ROUND_TRIPS_PER_TIMEOUT * self.0
    }
}
