//! The clocks that `Instant` does not offer.

use std::io;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the time since boot. Unlike `Instant`, it includes the time for which the machine was
/// suspended, during which a read lease runs out on the replicas.
pub(crate) fn read_lease_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
}

/// The CPU time of one thread, which any thread can read. `rustix` has no such clock.
#[derive(Clone, Copy)]
pub(crate) struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    pub fn open_for_current_thread() -> io::Result<Self> {
        let mut clock = 0;
        // SAFETY: the calling thread is alive, and the pointer is valid.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
            0 => Ok(Self(clock)),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// Returns `None` if the thread has ended.
    pub fn read_time(self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is valid, and an invalid clock is only an error.
        let code = unsafe { libc::clock_gettime(self.0, &mut time) };
        (code == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}
