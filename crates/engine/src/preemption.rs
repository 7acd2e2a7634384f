//! Time slices and cancellation for code that has no [`Interrupt`]: the SQL compiler, the executor
//! and the functions of the data types.
//!
//! Such code is interrupted only inside [`run_preemptible`], whose caller is prepared for a yield.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use celldb_quota::{record_allocation, take_allocations};
use celldb_sql_types::{
    NoYieldGuard, SqlError, SqlResult, Workers, reset_step_count, set_failure_handler,
    set_interrupt_handler, set_workers,
};
use celldb_transaction::SharedAccess;

use crate::interrupt::Interrupt;
use crate::workers::{
    WorkerSet, check_job_cancellation, find_job_account, is_worker_thread, record_job_failure,
};

struct Scope {
    interrupt: Rc<Interrupt>,
    /// The first error. It is kept because comparisons and clocks cannot return one.
    error: Option<SqlError>,
    /// See [`run_uncancellable`].
    is_cancellable: bool,
}

thread_local! {
    /// It belongs to the running coroutine.
    static SCOPE: Cell<Option<Scope>> = const { Cell::new(None) };
}

/// Runs `function`, which yields in [`count_steps`](celldb_sql_types::count_steps) and waits for workers. If either has failed, so
/// does this.
pub(crate) fn run_preemptible<T>(
    interrupt: &Rc<Interrupt>,
    function: impl FnOnce() -> SqlResult<T>,
) -> SqlResult<T> {
    reset_step_count();
    let outer_scope = SCOPE.replace(Some(Scope {
        interrupt: interrupt.clone(),
        error: None,
        is_cancellable: true,
    }));
    let result = function();
    SCOPE.replace(outer_scope).and_then(|scope| scope.error).map_or(result, Err)
}

/// Runs `function`, which ends or undoes work. It yields in
/// [`count_steps`](celldb_sql_types::count_steps), which never fails, and it uses no worker.
pub(crate) fn run_uncancellable<T>(interrupt: &Rc<Interrupt>, function: impl FnOnce() -> T) -> T {
    reset_step_count();
    let scope = Scope { interrupt: interrupt.clone(), error: None, is_cancellable: false };
    let outer_scope = SCOPE.replace(Some(scope));
    let output = run_in_host(function);
    SCOPE.set(outer_scope);
    output
}

/// Returns whether the running coroutine is inside [`run_preemptible`].
pub fn is_running_sql_code() -> bool {
    find_interrupt().is_some()
}

/// Returns whether the running code is under [`run_in_host`], or under a call of the row store.
pub fn is_in_host() -> bool {
    SharedAccess::is_active()
}

/// Runs `function`, which changes state that other sessions share, so that a panic must end the process.
pub fn run_in_host<T>(function: impl FnOnce() -> T) -> T {
    let _access = SharedAccess::begin();
    function()
}

/// Hides the state of the running coroutine from those that run during `suspend`.
pub(crate) fn suspend_scope<T>(suspend: impl FnOnce() -> T) -> T {
    let (scope, _suspension) = (SCOPE.take(), SharedAccess::suspend());
    let result = celldb_quota::suspend_measurement(|| NoYieldGuard::check_suspension(suspend));
    SCOPE.set(scope);
    result
}

/// Discards the state of a coroutine that has returned or panicked.
pub(crate) fn clear_scope() {
    SCOPE.set(None);
}

/// Connects [`count_steps`](celldb_sql_types::count_steps), the offloading of work and memory charges to the running statement.
pub(crate) fn install_handlers() {
    set_interrupt_handler(|| check_job_cancellation().and_then(|()| check_running_scope()));
    set_failure_handler(fail_statement, check_scope_failure);
    set_workers(&ScopeWorkers);
    celldb_quota::set_account_source(|| {
        find_job_account().or_else(|| Some(find_interrupt()?.get_memory_account().clone()))
    });
}

/// The workers of the database whose statement is running. Their allocations count as the statement's.
struct ScopeWorkers;

impl Workers for ScopeWorkers {
    fn is_available(&self) -> bool {
        find_interrupt().is_some_and(|interrupt| interrupt.get_workers().is_some())
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> SqlResult<()> {
        let job_bytes = Arc::new(AtomicIsize::new(0));
        let worker_bytes = Arc::clone(&job_bytes);
        let job = Box::new(move || worker_bytes.store(take_allocations(job), Relaxed));
        let result = use_workers(|workers, interrupt| workers.run_job(job, interrupt));
        record_allocation(job_bytes.load(Relaxed));
        result
    }

    fn run_borrowing_job(&self, job: &mut (dyn FnMut() + Send)) {
        let mut job_bytes = 0;
        let job = &mut || job_bytes = take_allocations(&mut *job);
        use_workers(|workers, interrupt| workers.run_borrowing_job(job, interrupt));
        record_allocation(job_bytes);
    }
}

fn use_workers<T>(run: impl FnOnce(&WorkerSet, &Interrupt) -> T) -> T {
    let interrupt = find_interrupt().expect("a job was started outside run_preemptible");
    let result = run(interrupt.get_workers().expect("the engine has no workers"), &interrupt);
    // Statements whose jobs end together would otherwise each get a time slice in the same turn.
    let _ = check_scope(Interrupt::yield_if_over_share);
    // A cancellation may have changed the result of the job, so it must fail the scope.
    let _ = check_scope(Interrupt::check_cancellation);
    result
}

fn find_interrupt() -> Option<Rc<Interrupt>> {
    let scope = SCOPE.take()?;
    let interrupt = scope.is_cancellable.then(|| Rc::clone(&scope.interrupt));
    SCOPE.set(Some(scope));
    interrupt
}

/// Makes [`run_preemptible`] fail, for a caller that cannot return `error`.
pub(crate) fn fail_statement(error: SqlError) {
    if is_worker_thread() {
        record_job_failure(error);
    } else {
        let _ = check_scope(|_| Err(error));
    }
}

/// Returns the error that will make [`run_preemptible`] fail, without yielding.
pub(crate) fn check_scope_failure() -> SqlResult<()> {
    check_scope(|_| Ok(()))
}

/// Yields even after an error, because code that cannot fail runs on to its end.
fn check_running_scope() -> SqlResult<()> {
    if let Err(error) = celldb_quota::charge_measured_allocations() {
        fail_statement(error);
    }
    check_scope(Interrupt::check).inspect_err(|_| {
        find_interrupt().inspect(|interrupt| interrupt.yield_despite_cancellation());
    })
}

fn check_scope(check: impl FnOnce(&Interrupt) -> SqlResult<()>) -> SqlResult<()> {
    let Some(mut scope) = SCOPE.take() else { return Ok(()) };
    match scope.is_cancellable {
        true => scope.error = scope.error.or_else(|| check(&scope.interrupt).err()),
        false => scope.interrupt.yield_despite_cancellation(),
    }
    let result = scope.error.clone().map_or(Ok(()), Err);
    SCOPE.set(Some(scope));
    result
}
