//! The event loop of a client thread.

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Bounds the threads that derive SCRAM keys when thousands of clients reconnect at once.
const MAX_BLOCKING_THREADS: usize = 2;

/// Runs `future` on a new single-threaded runtime that supports `spawn_local`.
pub fn run_local<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // Every database needs at least one socket, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .build()?;
    tokio::task::LocalSet::new().block_on(&runtime, future)
}
