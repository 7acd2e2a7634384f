//! Cancellation and time slices: the two reasons for which running code gives up the thread.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::{SqlError, SqlResult};
use tokio::sync::{Mutex, Notify};

use crate::coroutine::{block_on, get_running_time};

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

/// Shares the thread between the coroutines that have used up a time slice.
///
/// One of them resumes per turn of the event loop, so sockets and short requests are served between
/// any two slices. Databases take turns, however many coroutines each one has waiting.
pub(crate) struct Scheduler {
    time_slice: Duration,
    run_queue: Mutex<()>,
}

impl Scheduler {
    pub fn new(time_slice: Duration) -> Self {
        Self { time_slice, run_queue: Mutex::new(()) }
    }
}

/// The scheduling state of one database.
pub(crate) struct Tenant {
    scheduler: Rc<Scheduler>,
    run_queue: Mutex<()>,
    /// Triggered when the database is closed.
    pub cancellation: Cancellation,
}

impl Tenant {
    pub fn new(scheduler: Rc<Scheduler>) -> Self {
        Self { scheduler, run_queue: Mutex::new(()), cancellation: Cancellation::default() }
    }

    async fn wait_for_turn(&self) {
        let _tenant_turn = self.run_queue.lock().await;
        let _node_turn = self.scheduler.run_queue.lock().await;
        tokio::task::yield_now().await;
    }
}

/// The handle through which one session's work waits, yields and is cancelled.
pub(crate) struct Interrupt {
    tenant: Rc<Tenant>,
    pub cancellation: Cancellation,
}

impl Interrupt {
    pub fn new(tenant: Rc<Tenant>) -> Self {
        Self { tenant, cancellation: Cancellation::default() }
    }

    /// Yields if the time slice has ended, and fails if the work is cancelled.
    pub fn check(&self) -> SqlResult<()> {
        if get_running_time() >= self.tenant.scheduler.time_slice {
            self.wait(self.tenant.wait_for_turn())?;
        }
        self.check_cancellation()
    }

    pub fn check_cancellation(&self) -> SqlResult<()> {
        self.tenant.cancellation.check()?;
        self.cancellation.check()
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
