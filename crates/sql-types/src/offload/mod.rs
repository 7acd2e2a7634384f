//! Moves long computations from the event loop to a worker thread, while their statement waits.
//!
//! No function decides this for itself. The places through which all calls, casts, aggregates and
//! codecs pass estimate a [`Cost`] from the inputs, and offload the work if that is high. See
//! `journal/worker-threads.md`.

mod context;
mod cost;

use std::sync::{OnceLock, mpsc};

pub use self::context::ContextSnapshot;
pub use self::cost::Cost;
use crate::{Context, NoYieldGuard, SqlError, SqlResult, Value, count_infallible_steps};

const MAX_SMALL_BYTES: usize = 64;

/// The threads of the engine. Other statements run on the calling thread during a job, so the
/// caller must not hold a borrow of shared state.
pub trait Workers: Sync {
    /// Returns whether the calling code may wait for a job. A job itself may not.
    fn is_available(&self) -> bool;
    /// Waits for `job`. If the statement is cancelled, this fails at once and abandons the job.
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> SqlResult<()>;
    /// Calls `job` once. If the statement is cancelled, [`count_steps`](crate::count_steps) fails
    /// in the job.
    fn run_borrowing_job(&self, job: &mut (dyn FnMut() + Send));
}

static WORKERS: OnceLock<&dyn Workers> = OnceLock::new();

/// Does nothing if the process already has workers. Without any, all work runs on its own thread.
pub fn set_workers(workers: &'static dyn Workers) {
    WORKERS.get_or_init(|| workers);
}

#[cold]
fn find_workers() -> Option<&'static dyn Workers> {
    WORKERS.get().copied().filter(|workers| !NoYieldGuard::is_active() && workers.is_available())
}

#[inline]
pub fn should_offload(cost: Cost) -> bool {
    cost.is_high() && find_workers().is_some()
}

/// Runs `job` on a worker. A cancellation does not wait for it, so it may take any time.
#[cold]
pub fn offload<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> SqlResult<T> {
    let Some(workers) = find_workers() else { return Ok(job()) };
    let (sender, receiver) = mpsc::channel();
    workers.run_job(Box::new(move || drop(sender.send(job()))))?;
    receiver.try_recv().map_err(SqlError::internal)
}

/// Runs `job` on a worker. A cancellation waits for it, so its time must be linear in the size of
/// one value.
#[cold]
pub fn offload_borrowing<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    let Some(workers) = find_workers() else { return job() };
    let (mut job, mut result) = (Some(job), None);
    workers.run_borrowing_job(&mut || result = job.take().map(|job| job()));
    result.expect("a borrowing job is called once")
}

/// Calls `job` directly if `cost` is low, and otherwise through [`offload_borrowing`].
#[inline(always)]
pub fn run_with_cost<T: Send>(cost: Cost, job: impl FnOnce() -> T + Send) -> T {
    if cost.is_high() { offload_borrowing(job) } else { job() }
}

/// Like [`run_with_cost`], for a `job` that needs `context` and is not volatile.
#[inline(always)]
pub fn run_with_context<T: Send>(
    cost: Cost,
    context: &dyn Context,
    job: impl FnOnce(&dyn Context) -> T + Send,
) -> T {
    if should_offload(cost) {
        let snapshot = context.create_snapshot();
        offload_borrowing(move || job(&snapshot))
    } else {
        job(context)
    }
}

/// Runs `function`, which is not volatile, through [`offload`] on copies of its inputs.
#[cold]
pub fn offload_call<T: Send + 'static>(
    arguments: &[Value],
    context: &dyn Context,
    function: impl FnOnce(&[Value], &dyn Context) -> SqlResult<T> + Send + 'static,
) -> SqlResult<T> {
    let arguments = run_with_cost(Cost::of_copies(arguments), || arguments.to_vec());
    let context = context.create_snapshot();
    offload(move || function(&arguments, &context))?
}

/// Drops `owner` on another thread. It never waits, so any code may call it.
#[cold]
pub fn drop_in_background(owner: impl Send + 'static) {
    // If no thread can start, the closure is dropped here.
    let _ = std::thread::Builder::new().name("sql-drop".to_owned()).spawn(|| drop(owner));
}

impl Value {
    /// Clones a value of any size. Unlike `clone`, it may wait for a worker.
    #[inline]
    pub fn copy(&self) -> Self {
        if self.is_small() {
            return self.clone();
        }
        run_with_cost(Cost::of_copies(std::slice::from_ref(self)), || self.clone())
    }

    /// Replaces the value with a [`copy`](Self::copy) of `source`. A string reuses its buffer.
    #[inline(always)]
    pub fn assign(&mut self, source: &Self) {
        match (&mut *self, source) {
            (Value::Int(target), Value::Int(source)) => *target = *source,
            _ => self.assign_by_type(source),
        }
    }

    fn assign_by_type(&mut self, source: &Self) {
        const MAX_REUSED_BYTES: usize = 4096;
        match (&mut *self, source) {
            (Value::Numeric(target), Value::Numeric(source)) => *target = source.clone(),
            (Value::Timestamptz(target), Value::Timestamptz(source)) => *target = *source,
            (Value::Text(target), Value::Text(source)) if source.len() <= MAX_REUSED_BYTES => {
                target.clear();
                target.push_str(source);
            }
            _ => {
                if !source.is_small() {
                    count_infallible_steps(
                        Cost::of_copies(std::slice::from_ref(source)).get_step_count(),
                    );
                }
                self.discard_long_array();
                *self = source.copy();
            }
        }
    }

    /// Empties a long array, whose elements are then dropped on another thread.
    #[inline(always)]
    pub fn discard_long_array(&mut self) {
        if let Value::Array(elements) = self
            && Cost::of_elements(elements.len()).is_high()
        {
            drop_in_background(std::mem::take(elements));
        }
    }

    /// Returns whether the cost of the value is negligible. This is cheaper than estimating it.
    #[inline(always)]
    pub(crate) fn is_small(&self) -> bool {
        match self {
            Value::Numeric(number) => number.estimate_long_digit_count().is_none(),
            Value::Text(text) | Value::Json(text) => text.len() <= MAX_SMALL_BYTES,
            Value::Bytea(_) | Value::Jsonb(_) | Value::Array(_) | Value::Record(_) => false,
            Value::Range(range) => range.list_values().all(Value::is_small),
            _ => true,
        }
    }

    #[inline]
    fn has_parts(&self) -> bool {
        matches!(self, Value::Array(_) | Value::Record(_))
    }
}
