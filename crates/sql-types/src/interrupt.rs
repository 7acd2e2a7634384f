//! Lets long computations that have no [`Context`](crate::Context) yield and be cancelled.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::{NoYieldGuard, SqlError, SqlResult};

/// A step takes 10 ns to 1 µs, such as comparing two values or compiling one token.
const STEPS_PER_CHECK: usize = 4096;
/// The length of text that is copied or scanned in one step.
pub const BYTES_PER_STEP: usize = 32;

static HANDLER: OnceLock<fn() -> SqlResult<()>> = OnceLock::new();
static FAILURE_HANDLER: OnceLock<fn(SqlError)> = OnceLock::new();
static FAILURE_CHECK: OnceLock<fn() -> SqlResult<()>> = OnceLock::new();

thread_local! {
    static STEP_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Sets the function that [`count_steps`] calls, unless the process already has one.
pub fn set_interrupt_handler(handler: fn() -> SqlResult<()>) {
    HANDLER.get_or_init(|| handler);
}

/// Sets the functions that [`fail_statement`] and [`check_statement_failure`] call, unless the process
/// already has them.
pub fn set_failure_handler(handler: fn(SqlError), check: fn() -> SqlResult<()>) {
    FAILURE_HANDLER.get_or_init(|| handler);
    FAILURE_CHECK.get_or_init(|| check);
}

/// Gives `error` the effect of a cancellation, so that no caller ignores or caches it.
pub fn fail_statement(error: &SqlError) {
    FAILURE_HANDLER.get().inspect(|handler| handler(error.clone()));
}

/// Returns the error with which the running statement will fail, even if its code has ignored that.
/// Whatever it has computed since may be wrong, so each cache that outlives it calls this before it stores.
pub fn check_statement_failure() -> SqlResult<()> {
    FAILURE_CHECK.get().map_or(Ok(()), |check| check())
}

/// Restarts the count, so that a short computation that follows is never interrupted.
pub fn reset_step_count() {
    STEP_COUNT.set(0);
}

/// Accounts for work, and calls the interrupt handler at intervals. The handler may run other
/// statements on this thread, so shared state belongs in a [`SharedCell`](crate::SharedCell).
#[inline]
pub fn count_steps(step_count: usize) -> SqlResult<()> {
    let total = STEP_COUNT.get() + step_count;
    STEP_COUNT.set(total);
    if total < STEPS_PER_CHECK { Ok(()) } else { check_interrupt() }
}

/// Like [`count_steps`], for work that cannot return an error. If the interrupt handler fails, the next
/// [`count_steps`] calls it again. Otherwise, such work could consume every check of an endless loop.
#[inline]
pub fn count_infallible_steps(step_count: usize) {
    let previous_total = STEP_COUNT.get();
    let total = previous_total + step_count;
    // After an error the count starts at `STEPS_PER_CHECK`, and the interval of this work stays the same.
    STEP_COUNT.set(total);
    if total / STEPS_PER_CHECK != previous_total / STEPS_PER_CHECK && check_interrupt().is_err() {
        STEP_COUNT.set(STEPS_PER_CHECK);
    }
}

/// Like [`count_infallible_steps`] before `compute`, during which other statements may restart the count.
pub(crate) fn run_with_deferred_error<T>(step_count: usize, compute: impl FnOnce() -> T) -> T {
    let is_interrupted = count_steps(step_count).is_err();
    let output = compute();
    if is_interrupted {
        STEP_COUNT.set(STEPS_PER_CHECK);
    }
    output
}

/// Runs `compute`, whose result a cancellation must not change, and then accounts for its steps.
pub(crate) fn run_uninterrupted<T>(compute: impl FnOnce() -> T) -> T {
    let (previous_total, guard) = (STEP_COUNT.get(), NoYieldGuard::begin());
    let output = compute();
    drop(guard);
    count_infallible_steps(STEP_COUNT.replace(previous_total).saturating_sub(previous_total));
    output
}

/// Calls the interrupt handler now, unless the thread has a [`NoYieldGuard`]. After an error, every call
/// of the handler fails until the statement ends.
pub fn check_interrupt() -> SqlResult<()> {
    if NoYieldGuard::is_active() {
        return Ok(());
    }
    reset_step_count();
    HANDLER.get().map_or(Ok(()), |handler| handler())
}
