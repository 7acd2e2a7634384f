//! Counts what the requests of each database allocate on the event loop, for the memory watchdog
//! and for [`celldb_quota::measure_allocations`].

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use celldb_protocol::DatabaseId;

use crate::running::find_running_request;

/// A poll that changes less is not recorded, so that an ordinary request takes no lock.
const MIN_RECORDED_BYTES: usize = 16 << 10;

/// Allocated minus freed bytes: of the running poll, and of the finished ones by database.
static POLL_BYTES: AtomicIsize = AtomicIsize::new(0);
static DATABASE_BYTES: Mutex<BTreeMap<DatabaseId, isize>> = Mutex::new(BTreeMap::new());

thread_local!(static IS_COUNTED: Cell<bool> = const { Cell::new(false) });

/// The global allocator of a compute node.
pub struct CountingAllocator<A>(pub A);

#[inline]
fn count_bytes(change: isize) {
    celldb_quota::record_allocation(change);
    if IS_COUNTED.get() {
        // Only the event loop writes, so no atomic read-modify-write is needed.
        POLL_BYTES.store(POLL_BYTES.load(Relaxed).wrapping_add(change), Relaxed);
    }
}

// SAFETY: every call is passed on unchanged, and counting allocates nothing.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_bytes(new_size as isize - layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.realloc(pointer, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

pub(crate) fn begin_poll() {
    IS_COUNTED.set(true);
}

pub(crate) fn finish_poll(database: DatabaseId) {
    IS_COUNTED.set(false);
    let byte_count = POLL_BYTES.load(Relaxed);
    POLL_BYTES.store(0, Relaxed);
    if byte_count.unsigned_abs() >= MIN_RECORDED_BYTES
        && let Ok(mut totals) = DATABASE_BYTES.lock()
    {
        *totals.entry(database).or_default() += byte_count;
    }
}

/// Returns the database whose requests have added the most memory since the last call, and how much.
pub fn take_largest_allocation() -> Option<(DatabaseId, u64)> {
    let mut totals = std::mem::take(&mut *DATABASE_BYTES.lock().ok()?);
    if let Some(request) = find_running_request() {
        *totals.entry(request.database).or_default() += POLL_BYTES.load(Relaxed);
    }
    let (database, byte_count) = totals.into_iter().max_by_key(|&(_, byte_count)| byte_count)?;
    Some((database, byte_count.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::hint::black_box;

    use super::*;
    use crate::running::run_attributed_request;

    #[global_allocator]
    static ALLOCATOR: CountingAllocator<System> = CountingAllocator(System);

    #[tokio::test]
    async fn counts_only_what_a_request_keeps() {
        let allocate = async |byte_count| black_box(vec![1_u8; byte_count]);
        let _kept = run_attributed_request(DatabaseId(1), allocate(1 << 20)).await;
        run_attributed_request(DatabaseId(2), async { drop(allocate(8 << 20).await) }).await;
        let _outside = allocate(8 << 20).await;
        assert_eq!(take_largest_allocation(), Some((DatabaseId(1), 1 << 20)));
        assert_eq!(take_largest_allocation(), None);
    }
}
