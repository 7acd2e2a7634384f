//! Cancellation and time slices: the two reasons for which running code gives up the thread.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::session::HOLD_TIMEOUT;
use celldb_quota::Account;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::locks::{LockOwner, LockWaiter};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::coroutine::block_on;
use crate::scheduler::{SliceKind, Tenant};
use crate::workers::WorkerSet;

/// An error that stops all work that watches it.
#[derive(Default)]
pub(crate) struct Cancellation {
    error: RefCell<Option<SqlError>>,
    triggered: Notify,
}

impl Cancellation {
    pub fn trigger(&self, error: SqlError) {
        self.error.borrow_mut().get_or_insert(error);
        self.triggered.notify_waiters();
    }

    pub fn clear(&self) {
        self.error.take();
    }

    pub fn check(&self) -> SqlResult<()> {
        self.error.borrow().clone().map_or(Ok(()), Err)
    }

    async fn wait_for_error(&self) -> SqlError {
        loop {
            match self.check() {
                Ok(()) => self.triggered.notified().await,
                Err(error) => return error,
            }
        }
    }
}

/// How long a session has waited for other causes than the resources of the cell.
#[derive(Clone, Copy, Debug, Default)]
pub struct WaitTimes {
    /// For rows and tables.
    pub lock: Duration,
    /// In `pg_sleep` and for advisory locks.
    pub deliberate: Duration,
}

/// The handle through which one session's work waits, yields and is cancelled.
pub(crate) struct Interrupt {
    tenant: Rc<Tenant>,
    slice_kind: Cell<SliceKind>,
    pub cancellation: Cancellation,
    is_waiting_for_pages: Cell<bool>,
    pub wait_times: Cell<WaitTimes>,
    creation_time: Instant,
}

impl Interrupt {
    pub fn new(tenant: Rc<Tenant>) -> Self {
        Self {
            tenant,
            slice_kind: Cell::default(),
            cancellation: Cancellation::default(),
            is_waiting_for_pages: Cell::new(false),
            wait_times: Cell::default(),
            creation_time: Instant::now(),
        }
    }

    /// Yields if the time slice has ended, and fails if the work is cancelled.
    pub fn check(&self) -> SqlResult<()> {
        if self.tenant.check_time_slice(self.slice_kind.get()) {
            self.slice_kind.set(SliceKind::Short);
            self.wait(self.tenant.wait_for_turn())?;
        }
        self.check_cancellation()
    }

    /// Yields if the time slice has ended, in work that has failed and cannot stop yet.
    pub fn yield_despite_cancellation(&self) {
        if self.tenant.check_time_slice(self.slice_kind.get()) {
            block_on(self.tenant.wait_for_turn());
        }
    }

    /// Yields if the database has used more than its share of the thread. This is for the start of a
    /// transaction, where waiting holds no lock and no snapshot.
    pub fn wait_for_share(&self) -> SqlResult<()> {
        self.slice_kind.set(SliceKind::Full);
        self.yield_if_over_share()
    }

    pub fn yield_if_over_share(&self) -> SqlResult<()> {
        if self.tenant.has_exceeded_share() {
            self.wait(self.tenant.wait_for_turn())
        } else {
            Ok(())
        }
    }

    pub fn get_tenant(&self) -> &Rc<Tenant> {
        &self.tenant
    }

    pub fn get_memory_account(&self) -> &Account {
        &self.tenant.memory
    }

    pub fn get_workers(&self) -> Option<&WorkerSet> {
        self.tenant.workers.as_ref()
    }

    pub fn check_cancellation(&self) -> SqlResult<()> {
        self.tenant.cancellation.check()?;
        self.cancellation.check()
    }

    /// Like [`wait`](Self::wait), but fails with 57P03 if the pages of `fetch` take too long.
    pub fn wait_for_pages<T>(&self, fetch: impl Future<Output = T>) -> SqlResult<T> {
        self.is_waiting_for_pages.set(true);
        let result = self.wait(timeout(HOLD_TIMEOUT, fetch));
        self.is_waiting_for_pages.set(false);
        result?.map_err(|_| {
            sql_error!(CANNOT_CONNECT_NOW, "no page replica has answered within {HOLD_TIMEOUT:?}")
                .with_hint("Retry the transaction.")
        })
    }

    pub fn is_waiting_for_pages(&self) -> bool {
        self.is_waiting_for_pages.get()
    }

    /// Runs `wait`, which the statement has asked for, and counts it as no other kind of wait.
    pub fn wait_deliberately<T>(&self, wait: impl FnOnce() -> T) -> T {
        let (times, start_time) = (self.wait_times.get(), Instant::now());
        let result = wait();
        let deliberate = times.deliberate + start_time.elapsed();
        self.wait_times.set(WaitTimes { deliberate, ..times });
        result
    }

    /// Blocks until `future` is ready or the work is cancelled.
    pub fn wait<T>(&self, future: impl Future<Output = T>) -> SqlResult<T> {
        let future = pin!(future);
        // Tokio's cooperative budget would otherwise suspend the coroutine on a ready future.
        block_on(tokio::task::unconstrained(async {
            tokio::select! {
                biased;
                output = future => Ok(output),
                error = self.tenant.cancellation.wait_for_error() => Err(error),
                error = self.cancellation.wait_for_error() => Err(error),
            }
        }))
    }
}

impl LockWaiter for Interrupt {
    fn get_monotonic_time(&self) -> Duration {
        self.creation_time.elapsed()
    }

    fn suspend_session(&self, owner: &LockOwner, duration: Duration) -> SqlResult<()> {
        let start_time = Instant::now();
        let result = self.wait(timeout(duration, poll_fn(|context| owner.poll_grant(context))));
        let lock = self.wait_times.get().lock + start_time.elapsed();
        self.wait_times.update(|times| WaitTimes { lock, ..times });
        result.map(drop)
    }
}
