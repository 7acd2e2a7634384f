//! Runs each shape of `shapes.txt` at two sizes, and compares the counts of its work (I11).
//!
//! Without a time slice, a statement yields at each check for an interrupt. The number of its slices
//! then counts its steps, and the allocations within one slice show work that no step has counted.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use celldb_engine::testing::MemoryLog;
use celldb_engine::{Engine, EngineOptions, block_on, run_coroutine};
use celldb_protocol::DatabaseId;
use mimalloc::MiMalloc;
use tokio::task::{LocalSet, yield_now};

use crate::harness::SERIAL_EXECUTION;
use crate::shapes::{Runner, Shape, Step, parse_shapes};

const SIZE_FACTOR: usize = 4;
/// Between linear and quadratic growth.
const MAX_TOTAL_GROWTH: usize = 7;
const MAX_SLICE_GROWTH: usize = 2;
/// About 0.2 ms of work, whose growth does not matter.
const IGNORED_ALLOCATION_COUNT: usize = 4096;
const IGNORED_SLICE_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default)]
struct Work {
    slice_count: usize,
    allocation_count: usize,
    max_slice_allocation_count: usize,
}

thread_local! {
    static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
    static WORK: Cell<Work> = Cell::default();
}

pub struct CountingAllocator;

// SAFETY: each method passes its arguments on to `MiMalloc`, whose caller has the same obligations.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: see above.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, address: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: see above.
        unsafe { MiMalloc.realloc(address, layout, size) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe { MiMalloc.dealloc(address, layout) }
    }
}

/// Returns the work of each line of `shape`.
fn measure_shape(shape: &Shape, size: usize) -> Vec<Work> {
    let steps = Vec::from_iter(shape.lines.iter().map(|line| Step::new(line, size)));
    let mut coroutine = pin!(run_coroutine(move || {
        let options = EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() };
        let mut runner =
            Runner::new(Engine::new(options).open_database(DatabaseId(1), MemoryLog::new()));
        let finish_slice = || block_on(yield_now());
        let measure_step = |step| {
            finish_slice();
            WORK.take();
            runner.run_step(step, finish_slice).unwrap();
            WORK.take()
        };
        steps.iter().map(measure_step).collect()
    }));
    let measure_slice = poll_fn(|context| {
        ALLOCATION_COUNT.set(0);
        let poll = coroutine.as_mut().poll(context);
        let count = ALLOCATION_COUNT.get();
        WORK.with(|work| {
            work.update(|work| Work {
                slice_count: work.slice_count + 1,
                allocation_count: work.allocation_count + count,
                max_slice_allocation_count: work.max_slice_allocation_count.max(count),
            })
        });
        poll
    });
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.unwrap(), measure_slice)
}

#[test]
fn slices_do_not_grow_and_work_grows_linearly() {
    let _guard = SERIAL_EXECUTION.lock();
    let mut failures = Vec::new();
    for shape in parse_shapes(include_str!("shapes.txt")) {
        let [small, large] =
            [1, SIZE_FACTOR].map(|factor| measure_shape(&shape, factor * shape.size));
        for ((line, small), large) in shape.lines.iter().zip(small).zip(large) {
            let has_longer_slice = large.max_slice_allocation_count
                > MAX_SLICE_GROWTH * small.max_slice_allocation_count + IGNORED_ALLOCATION_COUNT;
            let is_superlinear = large.slice_count
                > MAX_TOTAL_GROWTH * small.slice_count + IGNORED_SLICE_COUNT
                || large.allocation_count
                    > MAX_TOTAL_GROWTH * small.allocation_count + IGNORED_ALLOCATION_COUNT;
            if has_longer_slice || (is_superlinear && !line.ends_with("-- quadratic")) {
                failures.push(format!("{}: {line:.80}: from {small:?} to {large:?}", shape.name));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Releasing a lock allocates nothing, so only the number of slices shows whether that yields.
#[test]
fn end_of_a_transaction_with_many_locks_yields() {
    let _guard = SERIAL_EXECUTION.lock();
    for end in ["COMMIT", "ROLLBACK", "ROLLBACK TO"] {
        let lines = vec![
            "CREATE TABLE entries AS SELECT generate_series(1, $n) AS id",
            "BEGIN READ COMMITTED;; SAVEPOINT;; SELECT FROM entries FOR UPDATE",
            end,
        ];
        let work = measure_shape(&Shape { name: end, size: 16_000, lines }, 16_000)[2];
        assert!(work.slice_count >= 10, "{end}: {work:?}");
    }
}

#[test]
fn refuses_nested_repetitions_before_it_binds_them() {
    let _guard = SERIAL_EXECUTION.lock();
    let lines = vec![
        "SELECT [[(…]]true[[ BETWEEN SYMMETRIC true AND true)…]] => 54001",
        "SELECT [[(true BETWEEN SYMMETRIC true AND …]]true[[)…]] => 54001",
    ];
    for work in measure_shape(&Shape { name: "nested ranges", size: 24, lines }, 24) {
        assert!(work.allocation_count < 10_000, "{work:?}");
    }
}
