//! How long the current thread's event loop has had nothing to do.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static PARKED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static IDLE_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the total idle time so far. Unlike CPU time, it shows that a loop is saturated even
/// while the kernel or a hypervisor gives its thread only part of a core.
pub fn get_idle_time() -> Duration {
    IDLE_TIME.get()
}

pub(crate) fn start_idle_period(now: Instant) {
    PARKED_AT.set(Some(now));
}

pub(crate) fn end_idle_period(now: Instant) {
    if let Some(parked_at) = PARKED_AT.take() {
        IDLE_TIME.set(IDLE_TIME.get() + (now - parked_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_waits_for_events_but_not_a_blocked_thread() {
        crate::build_runtime().unwrap().block_on(async {
            std::thread::sleep(Duration::from_millis(1));
            tokio::task::yield_now().await;
            assert_eq!(get_idle_time(), Duration::ZERO);
            for _ in 0..5 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert!(get_idle_time() > Duration::ZERO);
        });
    }
}
