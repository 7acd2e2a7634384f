//! The event loop of a client thread.

/// Bounds the threads that derive SCRAM keys when thousands of clients reconnect at once.
const MAX_BLOCKING_THREADS: usize = 2;

/// Runs `future` on a new single-threaded runtime that supports `spawn_local`.
pub fn run_local<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .build()?;
    tokio::task::LocalSet::new().block_on(&runtime, future)
}
