//! Shares the thread between databases.
//!
//! A database that has used up a time slice waits in a queue, of which one entry resumes per turn of
//! the event loop. Sockets and all other databases are therefore served between any two slices. A
//! database has one entry, however many of its coroutines wait, and an idle thread delays nobody.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

use crate::coroutine::get_resume_time;
use crate::interrupt::Cancellation;

/// Usage is forgotten after this many time slices, so a database that takes less than this part of
/// the thread never waits.
const SLICES_PER_WINDOW: u32 = 4;

/// A database with this many coroutines waiting for the thread should begin no more transactions.
const MAX_WAITER_COUNT: usize = 128;

pub(crate) struct Scheduler {
    time_slice: Duration,
    run_queue: Mutex<()>,
    /// Running time up to here has been charged to some database.
    charged_until: Cell<Instant>,
}

impl Scheduler {
    pub fn new(time_slice: Duration) -> Self {
        Self { time_slice, run_queue: Mutex::new(()), charged_until: Cell::new(Instant::now()) }
    }
}

/// The scheduling state of one database.
pub(crate) struct Tenant {
    scheduler: Rc<Scheduler>,
    run_queue: Mutex<()>,
    /// Each coroutine that waits for a turn holds a clone.
    waiter_token: Rc<()>,
    window_start: Cell<Instant>,
    used_time: Cell<Duration>,
    /// Grows until the node reads it, to compare the load of its databases.
    pub running_time: Cell<Duration>,
    /// Triggered when the database is closed.
    pub cancellation: Cancellation,
}

impl Tenant {
    pub fn new(scheduler: Rc<Scheduler>) -> Self {
        Self {
            scheduler,
            run_queue: Mutex::new(()),
            waiter_token: Rc::default(),
            window_start: Cell::new(Instant::now()),
            used_time: Cell::default(),
            running_time: Cell::default(),
            cancellation: Cancellation::default(),
        }
    }

    /// Charges the current coroutine's time to this database. Returns whether that coroutine alone
    /// has run for a time slice, after which it must call [`wait_for_turn`](Self::wait_for_turn).
    pub fn charge_running_time(&self) -> bool {
        let Some(resumed_at) = get_resume_time() else { return false };
        let Scheduler { time_slice, charged_until, .. } = &*self.scheduler;
        let now = Instant::now();
        let start = charged_until.replace(now).max(resumed_at);
        if start - self.window_start.get() > time_slice.saturating_mul(SLICES_PER_WINDOW) {
            self.start_window(start);
        }
        self.running_time.update(|total| total + (now - start));
        let has_used_slice = now - resumed_at >= *time_slice;
        self.used_time
            .update(|used| if has_used_slice { *time_slice } else { used + (now - start) });
        has_used_slice
    }

    pub fn has_exceeded_share(&self) -> bool {
        self.used_time.get() >= self.scheduler.time_slice
    }

    /// Counts a coroutine as waiting for the thread, until the result is dropped.
    pub fn register_waiter(&self) -> Rc<()> {
        Rc::clone(&self.waiter_token)
    }

    pub fn is_run_queue_full(&self) -> bool {
        Rc::strong_count(&self.waiter_token) > MAX_WAITER_COUNT
    }

    /// The first waiter obtains a new time slice, and those behind it run until that is used up.
    pub async fn wait_for_turn(&self) {
        let _waiter_token = self.register_waiter();
        let _tenant_turn = self.run_queue.lock().await;
        if self.has_exceeded_share() {
            let _node_turn = self.scheduler.run_queue.lock().await;
            tokio::task::yield_now().await;
            self.start_window(Instant::now());
        }
    }

    fn start_window(&self, start: Instant) {
        self.window_start.set(start);
        self.used_time.set(Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::task::{JoinSet, LocalSet};

    use super::*;
    use crate::interrupt::Interrupt;
    use crate::run_coroutine;

    #[tokio::test]
    async fn alternates_databases_whatever_their_coroutine_counts() {
        let scheduler = Rc::new(Scheduler::new(Duration::ZERO));
        let turns = Rc::new(RefCell::new(String::new()));
        let local_set = LocalSet::new();
        let mut tasks = JoinSet::new();
        for (name, coroutine_count) in [('a', 5), ('b', 1)] {
            let tenant = Rc::new(Tenant::new(scheduler.clone()));
            for _ in 0..coroutine_count {
                let (interrupt, turns) = (Interrupt::new(tenant.clone()), turns.clone());
                let coroutine = run_coroutine(move || {
                    for _ in 0..3 {
                        interrupt.check().unwrap();
                        turns.borrow_mut().push(name);
                    }
                });
                tasks.spawn_local_on(coroutine, &local_set);
            }
        }
        local_set.run_until(tasks.join_all()).await;
        assert_eq!(*turns.borrow(), "abababaaaaaaaaaaaa");
    }
}
