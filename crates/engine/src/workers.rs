//! The threads on which long computations run while their statement's coroutine is suspended.
//!
//! Each job gets a new thread, which costs a small part of the shortest job. Databases therefore
//! share no pool and no queue, and a job that never ends takes nothing from another database.

use std::cell::{Cell, OnceCell};
use std::panic::resume_unwind;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;

use celldb_protocol::DatabaseId;
use celldb_quota::Account;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::coroutine::{STACK_SIZE, block_on};
use crate::interrupt::Interrupt;
use crate::preemption::fail_statement;

/// For one database. An abandoned job counts until it has ended.
const MAX_WORKER_COUNT: usize = 4;
/// The first worker has a third of the event loop's weight, and each further one half as much as the
/// previous. If they all share one core, the event loop therefore keeps more than half of it.
const FIRST_NICENESS: i32 = 5;
const NICENESS_STEP: i32 = 3;

/// The database of each job of the process, oldest first. The event loop never takes this lock.
static RUNNING_JOBS: Mutex<Vec<DatabaseId>> = Mutex::new(Vec::new());

/// What a worker knows of the statement that waits for it.
struct JobControl {
    memory: Account,
    cancellation: Arc<OnceLock<SqlError>>,
    /// The job shares no data with its statement, so it can stop at any point.
    can_unwind: bool,
}

thread_local! {
    static CURRENT_JOB: OnceCell<JobControl> = const { OnceCell::new() };
    /// The first error that the job could not return.
    static JOB_FAILURE: Cell<Option<SqlError>> = const { Cell::new(None) };
    static JOB_DATABASE: Cell<Option<DatabaseId>> = const { Cell::new(None) };
}

/// Returns the database whose job the calling thread runs. This function is async-signal-safe.
pub fn find_job_database() -> Option<DatabaseId> {
    JOB_DATABASE.get()
}

/// Makes [`find_job_database`] return `database` on the calling thread, which works for no other.
pub fn dedicate_thread(database: DatabaseId) {
    JOB_DATABASE.set(Some(database));
}

pub(crate) fn is_worker_thread() -> bool {
    CURRENT_JOB.with(|job| job.get().is_some())
}

/// Makes `error` fail the statement of the calling thread's job, when that job ends.
pub(crate) fn record_job_failure(error: SqlError) {
    JOB_FAILURE.set(JOB_FAILURE.take().or(Some(error)));
}

/// Returns the database of the running job that has started last.
pub fn find_newest_job_database() -> Option<DatabaseId> {
    lock_running_jobs().last().copied()
}

pub(crate) fn find_job_account() -> Option<Account> {
    CURRENT_JOB.with(|job| Some(job.get()?.memory.clone()))
}

/// Stops the job of this thread, if it has one and its statement is cancelled.
pub(crate) fn check_job_cancellation() -> SqlResult<()> {
    CURRENT_JOB.with(|job| match job.get().and_then(|job| Some((job, job.cancellation.get()?))) {
        None => Ok(()),
        // Unlike an error, this also stops code that cannot fail.
        Some((job, _)) if job.can_unwind => resume_unwind(Box::new(())),
        Some((_, error)) => Err(error.clone()),
    })
}

/// The workers of one database.
pub(crate) struct WorkerSet {
    database: DatabaseId,
    memory: Account,
    permits: Arc<Semaphore>,
    refusal: Option<SqlError>,
}

impl WorkerSet {
    pub fn new(database: DatabaseId, memory: Account) -> Self {
        Self {
            database,
            memory,
            permits: Arc::new(Semaphore::new(MAX_WORKER_COUNT)),
            refusal: None,
        }
    }

    /// Makes each statement fail with `error`, as if it were cancelled, once it needs a worker.
    pub fn refuse_jobs(&mut self, error: SqlError) {
        self.refusal = Some(error);
    }

    /// See [`celldb_sql_types::Workers::run_job`].
    pub fn run_job(
        &self,
        job: impl FnOnce() + Send + 'static,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let permit = self.acquire_permit(interrupt)?;
        let (body, mut handle) = self.prepare_job(job, Some(permit), true);
        let thread = create_builder().spawn(body).map_err(|error| {
            sql_error!(INSUFFICIENT_RESOURCES, "cannot start a worker thread: {error}")
        })?;
        match handle.wait(interrupt)? {
            Ok(failure) => failure.into_iter().for_each(fail_statement),
            Err(_) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
        }
        Ok(())
    }

    /// See [`celldb_sql_types::Workers::run_borrowing_job`].
    pub fn run_borrowing_job(&self, job: &mut (dyn FnMut() + Send), interrupt: &Interrupt) {
        // The caller needs a result even after a cancellation, which must not wait for other jobs.
        let permit = self.acquire_permit(interrupt).ok();
        let (body, mut handle) = self.prepare_job(&mut *job, permit, false);
        let has_run = thread::scope(|scope| {
            let Ok(thread) = create_builder().spawn_scoped(scope, body) else { return false };
            match handle.wait(interrupt).unwrap_or_else(|_| block_on(handle.completion)) {
                Ok(failure) => failure.into_iter().for_each(fail_statement),
                Err(_) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            }
            true
        });
        if !has_run {
            job();
        }
    }

    fn acquire_permit(&self, interrupt: &Interrupt) -> SqlResult<OwnedSemaphorePermit> {
        self.refusal.iter().for_each(|error| interrupt.cancellation.trigger(error.clone()));
        interrupt.check()?;
        interrupt.wait(Arc::clone(&self.permits).acquire_owned())?.map_err(SqlError::internal)
    }

    /// Returns the body of the thread that runs `job`.
    fn prepare_job<Job: FnOnce() + Send>(
        &self,
        job: Job,
        permit: Option<OwnedSemaphorePermit>,
        can_unwind: bool,
    ) -> (impl FnOnce() + Send + use<Job>, JobHandle) {
        let (completion_sender, completion) = oneshot::channel();
        let (database, cancellation) = (self.database, Arc::default());
        let handle = JobHandle { cancellation: Arc::clone(&cancellation), completion };
        let control = JobControl { memory: self.memory.clone(), cancellation, can_unwind };
        let body = move || {
            let _running_job = RunningJob::register(database);
            dedicate_thread(database);
            CURRENT_JOB.with(|current| drop(current.set(control)));
            job();
            drop(permit);
            let _ = completion_sender.send(JOB_FAILURE.take());
        };
        (body, handle)
    }
}

/// The statement's side of a job.
struct JobHandle {
    cancellation: Arc<OnceLock<SqlError>>,
    /// Has the error of [`record_job_failure`]. Fails if the job has panicked.
    completion: oneshot::Receiver<Option<SqlError>>,
}

impl JobHandle {
    /// Waits for `completion`, or passes a cancellation on to the job and fails.
    fn wait(
        &mut self,
        interrupt: &Interrupt,
    ) -> SqlResult<Result<Option<SqlError>, oneshot::error::RecvError>> {
        interrupt.wait(&mut self.completion).inspect_err(|error| {
            self.cancellation.get_or_init(|| error.clone());
        })
    }
}

/// An entry of [`RUNNING_JOBS`], which is removed when this is dropped.
struct RunningJob(DatabaseId);

impl RunningJob {
    /// Also lowers the priority of the calling thread.
    fn register(database: DatabaseId) -> Self {
        let mut jobs = lock_running_jobs();
        let niceness = FIRST_NICENESS + NICENESS_STEP * jobs.len() as i32;
        jobs.push(database);
        drop(jobs);
        // On Linux this affects only the calling thread. A job also works at normal priority.
        let _ = rustix::process::nice(niceness);
        Self(database)
    }
}

impl Drop for RunningJob {
    fn drop(&mut self) {
        lock_running_jobs().extract_if(.., |database| *database == self.0).next();
    }
}

fn lock_running_jobs() -> MutexGuard<'static, Vec<DatabaseId>> {
    RUNNING_JOBS.lock().expect("no holder of the lock panics")
}

fn create_builder() -> thread::Builder {
    thread::Builder::new().name("sql-worker".to_owned()).stack_size(STACK_SIZE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::create_memory_pool;

    #[test]
    fn cancelled_job_fails_at_its_next_check() {
        let workers = WorkerSet::new(DatabaseId(1), create_memory_pool(0).open_account());
        let cancellation = OnceLock::<Arc<OnceLock<SqlError>>>::new();
        let job = || {
            assert!(check_job_cancellation().is_ok());
            cancellation.wait().get_or_init(|| sql_error!(QUERY_CANCELED, "statement timeout"));
            assert!(check_job_cancellation().is_err());
        };
        let (body, handle) = workers.prepare_job(job, None, false);
        cancellation.get_or_init(|| handle.cancellation);
        thread::scope(|scope| scope.spawn(body).join().unwrap());
    }
}
