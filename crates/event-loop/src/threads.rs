//! Threads that each run one event loop.

use std::time::Instant;
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::task::LocalSet;

use crate::idle_time::{end_idle_period, start_idle_period};
use crate::waiting::{begin_wait, end_wait};

/// Returns a single-threaded runtime that waits as [`adapt_to_load`](crate::adapt_to_load) decides.
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(|| {
            let now = Instant::now();
            start_idle_period(now);
            begin_wait(now);
        })
        .on_thread_unpark(|| {
            end_idle_period(Instant::now());
            end_wait();
        })
        .build()
}

/// Runs `task` on a new thread that has its own single-threaded runtime and `LocalSet`.
pub fn spawn_event_loop<T: Send + 'static>(
    thread_name: &str,
    task: impl AsyncFnOnce() -> T + Send + 'static,
) -> io::Result<thread::JoinHandle<T>> {
    let runtime = build_runtime()?;
    let builder = thread::Builder::new().name(thread_name.to_owned());
    builder.spawn(move || LocalSet::new().block_on(&runtime, async { task().await }))
}

/// Runs `task` on a temporary event loop, for callers that have no `LocalSet` of their own.
pub async fn run_on_event_loop<T: Send + 'static>(
    task: impl AsyncFnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    spawn_event_loop("client", async move || drop(sender.send(task().await)))?;
    receiver.await.map_err(|_| io::Error::other("the client thread panicked"))
}
