//! Time slices and cancellation for code that has no [`Interrupt`]: the SQL compiler, the functions
//! of the data types, and SQLite's compiler.
//!
//! Such code is interrupted only inside [`run_preemptible`], whose caller is prepared for a yield.

use std::cell::Cell;
use std::rc::Rc;

use celldb_sql::{is_in_host, run_with_host_flag};
use celldb_sql_types::{
    Cost, SqlError, SqlResult, Workers, count_steps, reset_step_count, run_with_cost,
    set_failure_handler, set_interrupt_handler, set_workers, sql_error,
};

use crate::interrupt::Interrupt;
use crate::workers::{WorkerSet, check_job_cancellation, find_job_account, is_worker_thread};

/// Limits the sum of SQLite's allocations for one statement. It copies a subquery's output
/// expression to each reference, so a short text can expand exponentially.
const MAX_COMPILATION_BYTES: usize = 512 << 20;
/// SQLite may search a list of all constants of the statement between two allocations.
const STEPS_PER_ALLOCATION: usize = 16;

struct Scope {
    interrupt: Rc<Interrupt>,
    /// The first error. It is kept because SQLite's allocator and collations cannot return one.
    error: Option<SqlError>,
}

// Both belong to the running coroutine.
thread_local! {
    static SCOPE: Cell<Option<Scope>> = const { Cell::new(None) };
    /// `None` unless SQLite is compiling a statement.
    static COMPILATION_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

thread_local! {
    /// The argument of [`fail_statement`] on a worker, which has no [`Scope`].
    static WORKER_ERROR: Cell<Option<SqlError>> = const { Cell::new(None) };
}

/// Runs `function`, which yields in [`count_steps`] and waits for workers. If either has failed, so
/// does this.
pub(crate) fn run_preemptible<T>(
    interrupt: &Rc<Interrupt>,
    function: impl FnOnce() -> SqlResult<T>,
) -> SqlResult<T> {
    reset_step_count();
    let outer_scope = SCOPE.replace(Some(Scope { interrupt: interrupt.clone(), error: None }));
    let result = function();
    SCOPE.replace(outer_scope).and_then(|scope| scope.error).map_or(result, Err)
}

/// Returns whether the running coroutine is inside [`run_preemptible`], and not in a call from there
/// back into the engine.
pub fn is_running_sql_code() -> bool {
    find_interrupt().is_some() && !is_in_host()
}

/// Runs `compile`, on a worker if `cost` is high. SQLite's allocations are limited and may yield.
pub(crate) fn run_compilation(cost: Cost, compile: &mut (dyn FnMut() + Send)) {
    let worker_error = run_with_cost(cost, || {
        let outer_bytes = COMPILATION_BYTES.replace(Some(0));
        compile();
        COMPILATION_BYTES.set(outer_bytes);
        WORKER_ERROR.take()
    });
    if let Some(error) = worker_error {
        fail_statement(error);
    }
}

/// Hides the state of the running coroutine from those that run during `suspend`.
pub(crate) fn suspend_scope<T>(suspend: impl FnOnce() -> T) -> T {
    let (scope, compilation_bytes) = (SCOPE.take(), COMPILATION_BYTES.take());
    let result = run_with_host_flag(false, suspend);
    SCOPE.set(scope);
    COMPILATION_BYTES.set(compilation_bytes);
    result
}

/// Discards the state of a coroutine that has returned or panicked.
pub(crate) fn clear_scope() {
    SCOPE.set(None);
    COMPILATION_BYTES.set(None);
}

/// Connects [`count_steps`], the offloading of work and memory charges to the running statement.
pub(crate) fn install_handlers() {
    set_interrupt_handler(|| check_job_cancellation().and_then(|()| check_running_scope()));
    set_failure_handler(fail_statement);
    set_workers(&ScopeWorkers);
    celldb_quota::set_account_source(|| {
        find_job_account().or_else(|| Some(find_interrupt()?.get_memory_account().clone()))
    });
}

/// The workers of the database whose statement is running.
struct ScopeWorkers;

impl Workers for ScopeWorkers {
    fn is_available(&self) -> bool {
        find_interrupt().is_some_and(|interrupt| interrupt.get_workers().is_some())
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> SqlResult<()> {
        use_workers(|workers, interrupt| workers.run_job(job, interrupt))
    }

    fn run_borrowing_job(&self, job: &mut (dyn FnMut() + Send)) {
        use_workers(|workers, interrupt| workers.run_borrowing_job(job, interrupt));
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
    let interrupt = Rc::clone(&scope.interrupt);
    SCOPE.set(Some(scope));
    Some(interrupt)
}

/// Returns whether SQLite may allocate `byte_count` bytes.
#[inline]
pub(crate) fn admit_allocation(byte_count: usize) -> bool {
    let Some(total_bytes) = COMPILATION_BYTES.get().map(|bytes| bytes + byte_count) else {
        return true;
    };
    COMPILATION_BYTES.set(Some(total_bytes));
    if total_bytes <= MAX_COMPILATION_BYTES {
        // A long statement is compiled on a worker, where one such search can take a millisecond.
        return check_job_cancellation().and_then(|()| count_steps(STEPS_PER_ALLOCATION)).is_ok();
    }
    fail_statement(sql_error!(
        STATEMENT_TOO_COMPLEX,
        "planning the statement takes more than {MAX_COMPILATION_BYTES} bytes of memory"
    ));
    false
}

/// Makes [`run_preemptible`] fail, for a caller that cannot return `error`.
pub(crate) fn fail_statement(error: SqlError) {
    if is_worker_thread() {
        WORKER_ERROR.set(Some(error));
    } else {
        let _ = check_scope(|_| Err(error));
    }
}

/// Yields even after an error, because code that cannot fail runs on to its end.
fn check_running_scope() -> SqlResult<()> {
    check_scope(Interrupt::check).inspect_err(|_| {
        find_interrupt().inspect(|interrupt| interrupt.yield_despite_cancellation());
    })
}

fn check_scope(check: impl FnOnce(&Interrupt) -> SqlResult<()>) -> SqlResult<()> {
    let Some(mut scope) = SCOPE.take() else { return Ok(()) };
    scope.error = scope.error.or_else(|| check(&scope.interrupt).err());
    let result = scope.error.clone().map_or(Ok(()), Err);
    SCOPE.set(Some(scope));
    result
}
