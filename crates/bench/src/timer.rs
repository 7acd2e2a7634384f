//! A timer with microsecond resolution.
//!
//! Tokio's timer rounds up to a millisecond. That would add about 1 ms to every open-loop latency
//! and release the requests in bursts.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open until the `AsyncFd` drops it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            let it_value = Timespec::try_from(remaining).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer resets its expiration count, so the descriptor is never read.
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
            self.0.readable().await?.clear_ready();
        }
    }
}
