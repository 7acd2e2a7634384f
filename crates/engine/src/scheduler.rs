//! Shares the thread between databases.
//!
//! A database that has used up a time slice waits in a queue, of which one entry resumes per turn of
//! the event loop. Sockets and all other databases are therefore served between any two slices. A
//! database has one entry, however many of its coroutines wait, and an idle thread delays nobody.
//!
//! A request needs several turns, and waits for a slice in each. A transaction that has been
//! preempted therefore continues in shorter slices while other databases are active. See
//! `journal/tenant-isolation.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_protocol::DatabaseId;
use celldb_quota::Account;
use tokio::sync::Mutex;

use crate::Engine;
use crate::coroutine::get_resume_time;
use crate::interrupt::Cancellation;
use crate::workers::WorkerSet;

/// Usage is forgotten after this many time slices, so a database that takes less than this part of
/// the thread never waits.
const SLICES_PER_WINDOW: u32 = 4;

/// The shortest slice of a preempted transaction is this part of a full one.
const SHORT_SLICES_PER_SLICE: u32 = 5;
/// A database counts as sharing the thread for this long after another one has run.
const SHARING_TIMEOUT: Duration = Duration::from_millis(100);

/// A database with this many coroutines waiting for the thread should begin no more transactions.
const MAX_WAITER_COUNT: usize = 128;

thread_local! {
    /// Each database that waits for a time slice holds a clone.
    static WAITING_DATABASE_TOKEN: Rc<()> = Rc::default();
}

impl Engine {
    /// Returns the number of databases that wait for a time slice on this thread.
    pub fn count_waiting_databases() -> usize {
        WAITING_DATABASE_TOKEN.with(Rc::strong_count) - 1
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SliceKind {
    #[default]
    Full,
    /// For a transaction that has already been preempted.
    Short,
}

pub(crate) struct Scheduler {
    time_slice: Duration,
    run_queue: Mutex<()>,
    /// Running time up to here has been charged to some database.
    charged_until: Cell<Instant>,
    /// How long other work ran before the latest slice began.
    last_yield_duration: Cell<Duration>,
}

impl Scheduler {
    pub fn new(time_slice: Duration) -> Self {
        Self {
            time_slice,
            run_queue: Mutex::new(()),
            charged_until: Cell::new(Instant::now()),
            last_yield_duration: Cell::default(),
        }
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
    /// Equals the scheduler's unless another database has been charged since this one.
    charged_until: Cell<Instant>,
    shared_until: Cell<Instant>,
    /// Grows until the node reads it, to compare the load of its databases.
    pub running_time: Cell<Duration>,
    pub total_running_time: Cell<Duration>,
    /// Triggered when the database is closed.
    pub cancellation: Cancellation,
    /// For its transactions and its running statements.
    pub memory: Account,
    /// `None` if the engine must be deterministic.
    pub workers: Option<WorkerSet>,
}

impl Tenant {
    pub fn new(scheduler: Rc<Scheduler>, database: DatabaseId, memory: Account) -> Self {
        let now = Instant::now();
        Self {
            charged_until: scheduler.charged_until.clone(),
            shared_until: Cell::new(now),
            workers: (!matches!(scheduler.time_slice, Duration::ZERO | Duration::MAX))
                .then(|| WorkerSet::new(database, memory.clone())),
            memory,
            scheduler,
            run_queue: Mutex::new(()),
            waiter_token: Rc::default(),
            window_start: Cell::new(now),
            used_time: Cell::default(),
            running_time: Cell::default(),
            total_running_time: Cell::default(),
            cancellation: Cancellation::default(),
        }
    }

    #[cfg(test)]
    pub fn new_unlimited(scheduler: Rc<Scheduler>) -> Self {
        Self::new(
            scheduler,
            DatabaseId(1),
            crate::memory::create_memory_pool(usize::MAX).open_account(),
        )
    }

    /// Charges the current coroutine's time to this database. Returns how long that coroutine has
    /// run since it was last resumed.
    pub fn charge_running_time(&self) -> Option<Duration> {
        let resumed_at = get_resume_time()?;
        let Scheduler { time_slice, charged_until, .. } = &*self.scheduler;
        let now = Instant::now();
        if self.charged_until.replace(now) != charged_until.get() {
            self.shared_until.set(now + SHARING_TIMEOUT);
        }
        let start = charged_until.replace(now).max(resumed_at);
        if start - self.window_start.get() > time_slice.saturating_mul(SLICES_PER_WINDOW) {
            self.start_window(start);
        }
        self.running_time.update(|total| total + (now - start));
        self.total_running_time.update(|total| total + (now - start));
        self.used_time.update(|used| used.saturating_add(now - start));
        Some(now - resumed_at)
    }

    /// Charges the current coroutine's time. Returns whether that coroutine alone has run for its
    /// time slice, after which it must call [`wait_for_turn`](Self::wait_for_turn).
    pub fn check_time_slice(&self, slice_kind: SliceKind) -> bool {
        let Some(running_time) = self.charge_running_time() else { return false };
        let has_ended = running_time >= self.get_time_slice(slice_kind, self.charged_until.get());
        if has_ended {
            self.used_time.set(self.scheduler.time_slice);
        }
        has_ended
    }

    /// A short slice grows with the other work of a turn, so that a busy node does not starve it.
    fn get_time_slice(&self, slice_kind: SliceKind, now: Instant) -> Duration {
        let Scheduler { time_slice, last_yield_duration, .. } = &*self.scheduler;
        if slice_kind == SliceKind::Short && now < self.shared_until.get() {
            last_yield_duration.get().clamp(*time_slice / SHORT_SLICES_PER_SLICE, *time_slice)
        } else {
            *time_slice
        }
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
            let _database_token = WAITING_DATABASE_TOKEN.with(Rc::clone);
            let _node_turn = self.scheduler.run_queue.lock().await;
            let yielded_at = Instant::now();
            tokio::task::yield_now().await;
            let now = Instant::now();
            self.scheduler.last_yield_duration.set(now - yielded_at);
            self.start_window(now);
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
    async fn shortens_slices_of_preempted_transactions_while_another_database_is_active() {
        let scheduler = Rc::new(Scheduler::new(Duration::from_secs(50)));
        let [tenant, other_tenant] = [(); 2].map(|()| Tenant::new_unlimited(scheduler.clone()));
        run_coroutine(move || {
            let start_time = Instant::now();
            let get_seconds = |kind, time| tenant.get_time_slice(kind, time).as_secs();
            tenant.charge_running_time();
            assert_eq!(get_seconds(SliceKind::Short, start_time), 50);

            std::thread::sleep(Duration::from_millis(1));
            other_tenant.charge_running_time();
            tenant.charge_running_time();
            assert_eq!(get_seconds(SliceKind::Full, start_time), 50);
            for (yield_seconds, expected_seconds) in [(99, 50), (20, 20), (0, 10)] {
                scheduler.last_yield_duration.set(Duration::from_secs(yield_seconds));
                assert_eq!(get_seconds(SliceKind::Short, start_time), expected_seconds);
            }
            assert_eq!(get_seconds(SliceKind::Short, Instant::now() + SHARING_TIMEOUT), 50);
        })
        .await;
    }

    #[tokio::test]
    async fn alternates_databases_whatever_their_coroutine_counts() {
        let scheduler = Rc::new(Scheduler::new(Duration::ZERO));
        let turns = Rc::new(RefCell::new(String::new()));
        let local_set = LocalSet::new();
        let mut tasks = JoinSet::new();
        for (name, coroutine_count) in [('a', 5), ('b', 1)] {
            let tenant = Rc::new(Tenant::new_unlimited(scheduler.clone()));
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
