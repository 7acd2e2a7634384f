//! Measures how long a future holds its thread in one poll.

use std::cell::Cell;
use std::ffi::c_int;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;
use std::{mem, ptr};

use rustix::time::{ClockId, clock_gettime};

const TICK_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    static TICK_COUNT: Cell<u32> = const { Cell::new(0) };
    static MAX_POLL_TIME: Cell<PollTime> = Cell::default();
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PollTime {
    /// In a virtual machine, this includes the host's work. One page fault can take 10 ms.
    pub cpu_time: Duration,
    /// Like `cpu_time`, but a page fault, a system call or a pause of the machine counts as at most
    /// one [`TICK_INTERVAL`].
    pub tick_time: Duration,
}

impl PollTime {
    pub fn get_max(self) -> Duration {
        self.cpu_time.max(self.tick_time)
    }
}

/// Runs `future`, and records its polls for [`take_max_poll_time`].
pub async fn measure_polls<T>(future: impl Future<Output = T>) -> T {
    let _timer = TickTimer::start();
    let mut future = pin!(future);
    poll_fn(|context| {
        let (start_time, start_count) = (read_clock(ClockId::ThreadCPUTime), TICK_COUNT.get());
        let poll = future.as_mut().poll(context);
        let cpu_time = read_clock(ClockId::ThreadCPUTime) - start_time;
        let tick_time = cpu_time.min(TICK_INTERVAL * (TICK_COUNT.get() - start_count));
        let max = MAX_POLL_TIME.get();
        MAX_POLL_TIME.set(PollTime {
            cpu_time: max.cpu_time.max(cpu_time),
            tick_time: max.tick_time.max(tick_time),
        });
        poll
    })
    .await
}

/// Returns the longest times of the polls that have ended since the previous call.
pub fn take_max_poll_time() -> PollTime {
    MAX_POLL_TIME.take()
}

pub fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Increments the [`TICK_COUNT`] of its thread. A timer has at most one pending signal, so ticks
/// coalesce until the thread runs in user mode again; see timer_getoverrun(2).
struct TickTimer(libc::timer_t);

impl TickTimer {
    fn start() -> Self {
        extern "C" fn count_tick(_signal: c_int) {
            TICK_COUNT.set(TICK_COUNT.get() + 1);
        }

        let interval = libc::timespec { tv_sec: 0, tv_nsec: TICK_INTERVAL.subsec_nanos().into() };
        let schedule = libc::itimerspec { it_interval: interval, it_value: interval };
        let mut timer = ptr::null_mut();
        // SAFETY: all zeros are valid for both structures, every pointer is valid during its call,
        // and the handler is async-signal-safe.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = count_tick as *const () as usize;
            action.sa_flags = libc::SA_RESTART;
            assert_eq!(libc::sigaction(libc::SIGALRM, &action, ptr::null_mut()), 0);
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_notify_thread_id = libc::gettid();
            event.sigev_signo = libc::SIGALRM;
            assert_eq!(libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer), 0);
            assert_eq!(libc::timer_settime(timer, 0, &schedule, ptr::null_mut()), 0);
        }
        Self(timer)
    }
}

impl Drop for TickTimer {
    fn drop(&mut self) {
        // SAFETY: `self` owns the timer.
        unsafe { libc::timer_delete(self.0) };
    }
}
