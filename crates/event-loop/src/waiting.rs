//! Makes the current thread's event loop wait in its [`WaitMode`].

use std::cell::RefCell;
use std::thread;
use std::time::{Duration, Instant};

use crate::policy::{SPIN_TIME, WaitMode};
use crate::schedule::Phase;

/// A `sched_yield` that takes longer than this has let another thread run.
const MAX_UNCONTENDED_YIELD_TIME: Duration = Duration::from_micros(20);
/// Spinning needs a core of its own. It stops for the rest of a measurement interval once other
/// threads have used the core for this long.
const MAX_CONTENDED_TIME: Duration = Duration::from_millis(10);

thread_local! {
    static WAITER: RefCell<Waiter> = RefCell::default();
}

#[derive(Default)]
struct Waiter {
    mode: WaitMode,
    phase: Phase,
    /// The time of the next poll, or the end of spinning.
    deadline: Option<Instant>,
    contended_time: Duration,
}

pub(crate) fn set_wait_mode(mode: WaitMode, phase: Phase) {
    WAITER.set(Waiter { mode, phase, ..Waiter::default() });
}

pub(crate) fn extend_spin() {
    WAITER.with_borrow_mut(|waiter| {
        if waiter.mode == WaitMode::Spin {
            waiter.deadline = Some(Instant::now() + SPIN_TIME);
        }
    });
}

/// Makes a spinning event loop block for the rest of the measurement interval.
pub fn stop_spinning() {
    WAITER.with_borrow_mut(Waiter::stop_spinning);
}

/// Runs before the runtime blocks until the next event.
pub(crate) fn begin_wait(now: Instant) {
    WAITER.with_borrow_mut(|waiter| {
        let Some(deadline) = waiter.deadline.filter(|deadline| now < *deadline) else { return };
        match waiter.mode {
            WaitMode::Block => {}
            // Events do not end this sleep. A thread with an urgent result ends it by `unpark`.
            WaitMode::Poll(_) => thread::park_timeout(deadline - now),
            WaitMode::Spin => waiter.spin_once(now),
        }
    });
}

/// Runs after the runtime has collected events.
pub(crate) fn end_wait() {
    WAITER.with_borrow_mut(|waiter| {
        if let WaitMode::Poll(period) = waiter.mode {
            waiter.deadline = Some(waiter.phase.find_next_time(period, Duration::ZERO));
        }
    });
}

impl Waiter {
    fn spin_once(&mut self, now: Instant) {
        // With a task to run, the runtime collects events without blocking.
        tokio::spawn(async {});
        thread::yield_now();
        let yield_time = now.elapsed();
        if yield_time > MAX_UNCONTENDED_YIELD_TIME {
            self.contended_time += yield_time;
        }
        if self.contended_time > MAX_CONTENDED_TIME {
            self.stop_spinning();
        }
    }

    fn stop_spinning(&mut self) {
        if self.mode == WaitMode::Spin {
            self.mode = WaitMode::Block;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;
    use tokio::sync::oneshot;
    use tokio::time::sleep;

    use super::*;
    use crate::build_runtime;

    const HOUR: Duration = Duration::from_secs(3600);

    fn set_waiter(mode: WaitMode, deadline: Instant) {
        WAITER.set(Waiter { mode, deadline: Some(deadline), ..Waiter::default() });
    }

    #[test]
    fn polling_loop_sleeps_through_events_until_its_deadline() {
        build_runtime().unwrap().block_on(async {
            let deadline = Instant::now() + Duration::from_millis(200);
            set_waiter(WaitMode::Poll(HOUR), deadline);
            sleep(Duration::from_millis(5)).await;
            assert!(Instant::now() >= deadline);
        });
    }

    #[test]
    fn unpark_wakes_polling_loop() {
        build_runtime().unwrap().block_on(async {
            let deadline = Instant::now() + Duration::from_secs(60);
            set_waiter(WaitMode::Poll(HOUR), deadline);
            let (event_loop, (sender, receiver)) = (thread::current(), oneshot::channel());
            thread::spawn(move || {
                thread::sleep(Duration::from_millis(20));
                sender.send(()).unwrap();
                event_loop.unpark();
            });
            receiver.await.unwrap();
            assert!(Instant::now() < deadline);
        });
    }

    #[test]
    fn spinning_loop_blocks_only_after_contention_or_its_deadline() {
        build_runtime().unwrap().block_on(async {
            let count_parks = || Handle::current().metrics().worker_park_count(0);
            set_waiter(WaitMode::Spin, Instant::now() + HOUR);
            sleep(Duration::from_millis(5)).await;
            let (park_count, contended_time) =
                (count_parks(), WAITER.with_borrow(|waiter| waiter.contended_time));
            assert!(park_count == 0 || contended_time > MAX_CONTENDED_TIME);

            set_waiter(WaitMode::Spin, Instant::now());
            sleep(Duration::from_millis(5)).await;
            assert!(count_parks() > park_count);
        });
    }

    #[tokio::test]
    async fn contention_ends_spinning() {
        let mut waiter = Waiter { mode: WaitMode::Spin, ..Waiter::default() };
        waiter.spin_once(Instant::now() - 2 * MAX_CONTENDED_TIME);
        assert_eq!(waiter.mode, WaitMode::Block);
    }
}
