//! Lets long computations that have no [`Context`](crate::Context) yield and be cancelled.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::{SqlError, SqlResult};

/// A step takes 10 ns to 1 µs, such as comparing two values or compiling one token.
const STEPS_PER_CHECK: usize = 4096;
/// The length of text that is copied or scanned in one step.
pub const BYTES_PER_STEP: usize = 32;

static HANDLER: OnceLock<fn() -> SqlResult<()>> = OnceLock::new();
static FAILURE_HANDLER: OnceLock<fn(SqlError)> = OnceLock::new();

thread_local! {
    static STEP_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Sets the function that [`count_steps`] calls, unless the process already has one.
pub fn set_interrupt_handler(handler: fn() -> SqlResult<()>) {
    HANDLER.get_or_init(|| handler);
}

/// Sets the function that [`fail_statement`] calls, unless the process already has one.
pub fn set_failure_handler(handler: fn(SqlError)) {
    FAILURE_HANDLER.get_or_init(|| handler);
}

/// Gives `error` the effect of a cancellation, so that no caller ignores or caches it.
pub fn fail_statement(error: &SqlError) {
    FAILURE_HANDLER.get().inspect(|handler| handler(error.clone()));
}

/// Restarts the count, so that a short computation that follows is never interrupted.
pub fn reset_step_count() {
    STEP_COUNT.set(0);
}

/// Accounts for work, and calls the interrupt handler at intervals. The handler may run other
/// statements on this thread, so the caller must not hold a borrow of shared state.
#[inline]
pub fn count_steps(step_count: usize) -> SqlResult<()> {
    let total = STEP_COUNT.get() + step_count;
    if total < STEPS_PER_CHECK {
        STEP_COUNT.set(total);
        return Ok(());
    }
    check_interrupt()
}

/// Accounts for `compute`, which cannot fail, and runs it. If the interrupt handler has failed, the
/// next [`count_steps`] calls it again. Otherwise, such work could consume every check of a statement.
pub(crate) fn run_with_deferred_error<T>(step_count: usize, compute: impl FnOnce() -> T) -> T {
    let is_interrupted = count_steps(step_count).is_err();
    let output = compute();
    if is_interrupted {
        STEP_COUNT.set(STEPS_PER_CHECK);
    }
    output
}

/// Calls the interrupt handler now. After an error, every call fails until the statement ends.
pub fn check_interrupt() -> SqlResult<()> {
    reset_step_count();
    HANDLER.get().map_or(Ok(()), |handler| handler())
}
