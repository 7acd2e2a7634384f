//! Timers with microsecond resolution. Tokio's own round up to a millisecond.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    /// The deadline that the kernel has been given, until it is reported.
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open until the `AsyncFd` drops it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// It is cancel safe, and a repeated call with the same `deadline` makes no system call.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            if self.armed_deadline.replace(deadline) != Some(deadline) {
                let it_value = Timespec::try_from(remaining).map_err(io::Error::other)?;
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                // Setting the timer resets its expiration count, so the descriptor is never read.
                timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
            }
            self.descriptor.readable().await?.clear_ready();
            self.armed_deadline.take_if(|deadline| *deadline <= Instant::now());
        }
    }
}
