//! The threads on which long computations run while their statement's coroutine is suspended.
//!
//! Each job gets a new thread, which costs a small part of the shortest job. Databases therefore
//! share no pool and no queue, and a job that never ends takes nothing from another database.

use std::cell::OnceCell;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;

use celldb_sql_types::{SqlError, SqlResult, sql_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::coroutine::{STACK_SIZE, block_on};
use crate::interrupt::Interrupt;

/// For one database. An abandoned job counts until it has ended.
const MAX_WORKER_COUNT: usize = 4;
/// The first worker has a third of the event loop's weight, and each further one half as much as the
/// previous. If they all share one core, the event loop therefore keeps more than half of it.
const FIRST_NICENESS: i32 = 5;
const NICENESS_STEP: i32 = 3;

static RUNNING_COUNT: AtomicI32 = AtomicI32::new(0);

/// What a worker knows of the statement that waits for it.
#[derive(Clone)]
struct JobControl {
    cancellation: Arc<OnceLock<SqlError>>,
    /// The job shares no data with its statement, so it can stop at any point.
    can_unwind: bool,
}

thread_local! {
    static CURRENT_JOB: OnceCell<JobControl> = const { OnceCell::new() };
}

pub fn is_on_worker() -> bool {
    CURRENT_JOB.with(|job| job.get().is_some())
}

/// Stops the job of this thread, if it has one and its statement is cancelled.
pub(crate) fn check_job_cancellation() -> SqlResult<()> {
    let Some(job) = CURRENT_JOB.with(|job| job.get().cloned()) else { return Ok(()) };
    match job.cancellation.get() {
        None => Ok(()),
        // Unlike an error, this also stops code that cannot fail.
        Some(_) if job.can_unwind => resume_unwind(Box::new(())),
        Some(error) => Err(error.clone()),
    }
}

/// The workers of one database.
pub(crate) struct WorkerSet {
    permits: Arc<Semaphore>,
}

impl WorkerSet {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_WORKER_COUNT)) }
    }

    /// See [`celldb_sql_types::Workers::run_job`].
    pub fn run_job(
        &self,
        job: impl FnOnce() + Send + 'static,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let permit = self.acquire_permit(interrupt)?;
        let (body, mut handle) = prepare_job(job, Some(permit), true);
        let thread = create_builder().spawn(body).map_err(|error| {
            sql_error!(INSUFFICIENT_RESOURCES, "cannot start a worker thread: {error}")
        })?;
        if handle.wait(interrupt)?.is_err() {
            thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        }
        Ok(())
    }

    /// See [`celldb_sql_types::Workers::run_borrowing_job`].
    pub fn run_borrowing_job(&self, job: &mut (dyn FnMut() + Send), interrupt: &Interrupt) {
        // The caller needs a result even after a cancellation, which must not wait for other jobs.
        let permit = self.acquire_permit(interrupt).ok();
        let (body, mut handle) = prepare_job(&mut *job, permit, false);
        let has_run = thread::scope(|scope| {
            let Ok(thread) = create_builder().spawn_scoped(scope, body) else { return false };
            if handle.wait(interrupt).unwrap_or_else(|_| block_on(handle.completion)).is_err() {
                thread.join().unwrap_or_else(|panic| resume_unwind(panic));
            }
            true
        });
        if !has_run {
            job();
        }
    }

    fn acquire_permit(&self, interrupt: &Interrupt) -> SqlResult<OwnedSemaphorePermit> {
        interrupt.check()?;
        interrupt.wait(Arc::clone(&self.permits).acquire_owned())?.map_err(SqlError::internal)
    }
}

/// The statement's side of a job.
struct JobHandle {
    cancellation: Arc<OnceLock<SqlError>>,
    /// Fails if the job has panicked.
    completion: oneshot::Receiver<()>,
}

impl JobHandle {
    /// Waits for `completion`, or passes a cancellation on to the job and fails.
    fn wait(&mut self, interrupt: &Interrupt) -> SqlResult<Result<(), oneshot::error::RecvError>> {
        interrupt.wait(&mut self.completion).inspect_err(|error| {
            self.cancellation.get_or_init(|| error.clone());
        })
    }
}

/// Returns the body of the thread that runs `job`.
fn prepare_job(
    job: impl FnOnce() + Send,
    permit: Option<OwnedSemaphorePermit>,
    can_unwind: bool,
) -> (impl FnOnce() + Send, JobHandle) {
    let (completion_sender, completion) = oneshot::channel();
    let handle = JobHandle { cancellation: Arc::default(), completion };
    let control = JobControl { cancellation: Arc::clone(&handle.cancellation), can_unwind };
    let body = move || {
        let _priority = LowPriority::set();
        CURRENT_JOB.with(|current| drop(current.set(control)));
        job();
        drop(permit);
        let _ = completion_sender.send(());
    };
    (body, handle)
}

/// Counts the calling thread as a worker until it is dropped.
struct LowPriority;

impl LowPriority {
    fn set() -> Self {
        let other_count = RUNNING_COUNT.fetch_add(1, Ordering::Relaxed);
        // On Linux this affects only the calling thread. A job also works at normal priority.
        let _ = rustix::process::nice(FIRST_NICENESS + NICENESS_STEP * other_count);
        Self
    }
}

impl Drop for LowPriority {
    fn drop(&mut self) {
        RUNNING_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

fn create_builder() -> thread::Builder {
    thread::Builder::new().name("sql-worker".to_owned()).stack_size(STACK_SIZE)
}
