//! Tells other threads and signal handlers whose request the event loop is running.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use celldb_protocol::DatabaseId;

use crate::allocation;

/// Zero, which is the identifier of the cell map, while no request runs.
static RUNNING_DATABASE: AtomicU64 = AtomicU64::new(0);
static POLL_COUNT: AtomicU64 = AtomicU64::new(0);

/// An uninterrupted part of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunningRequest {
    pub database: DatabaseId,
    /// Changes whenever a request starts or resumes.
    pub poll_index: u64,
}

/// Returns the request that has the thread now. It is async-signal-safe.
pub fn find_running_request() -> Option<RunningRequest> {
    let database = DatabaseId(RUNNING_DATABASE.load(Ordering::Acquire));
    let poll_index = POLL_COUNT.load(Ordering::Relaxed);
    (database != DatabaseId::MAP).then_some(RunningRequest { database, poll_index })
}

/// Marks `database` as running during each poll of `request`.
pub(crate) async fn run_attributed_request<T>(
    database: DatabaseId,
    request: impl Future<Output = T>,
) -> T {
    /// Clears the mark even if the request unwinds.
    struct Mark(DatabaseId);
    impl Drop for Mark {
        fn drop(&mut self) {
            RUNNING_DATABASE.store(DatabaseId::MAP.0, Ordering::Release);
            allocation::finish_poll(self.0);
        }
    }

    let mut request = pin!(request);
    poll_fn(|context| {
        // Only the event loop writes, so no atomic read-modify-write is needed.
        POLL_COUNT.store(POLL_COUNT.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
        RUNNING_DATABASE.store(database.0, Ordering::Release);
        allocation::begin_poll();
        let _mark = Mark(database);
        #[cfg(debug_assertions)]
        crate::fault_injection::inject_fault(database);
        request.as_mut().poll(context)
    })
    .await
}
