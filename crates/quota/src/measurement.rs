//! Measures the memory that a function keeps, for structures whose size no formula bounds.
//!
//! The global allocator must call [`record_allocation`]. Otherwise each measurement is 0.

use std::cell::Cell;

use celldb_sql_types::{SqlResult, fail_statement};

use crate::WorkingMemory;

struct Measurement {
    /// The value of [`NET_BYTES`] at the start.
    start_bytes: isize,
    memory: WorkingMemory,
}

thread_local! {
    /// Allocated minus freed bytes. Only differences have a meaning.
    static NET_BYTES: Cell<isize> = const { Cell::new(0) };
    /// The innermost measurement of the running coroutine.
    static MEASUREMENT: Cell<Option<Measurement>> = const { Cell::new(None) };
}

/// `change` is negative for freed bytes. It allocates nothing.
#[inline]
pub fn record_allocation(change: isize) {
    NET_BYTES.set(NET_BYTES.get().wrapping_add(change));
}

/// Returns the bytes that `job` allocates, less those that it frees, for the [`record_allocation`] of
/// the thread that waits for it. They do not count for this thread.
pub fn take_allocations(job: impl FnOnce()) -> isize {
    let start_bytes = NET_BYTES.get();
    job();
    NET_BYTES.replace(start_bytes).wrapping_sub(start_bytes)
}

fn get_growth_since(start_bytes: isize) -> usize {
    NET_BYTES.get().wrapping_sub(start_bytes).max(0).unsigned_abs()
}

impl Measurement {
    fn update_charge(&mut self) -> SqlResult<usize> {
        let byte_count = get_growth_since(self.start_bytes);
        self.memory.resize(byte_count).map(|()| byte_count)
    }
}

/// Returns the result of `build`, and the bytes that it has allocated and not freed.
pub fn count_allocations<T>(build: impl FnOnce() -> T) -> (T, usize) {
    let start_bytes = NET_BYTES.get();
    (build(), get_growth_since(start_bytes))
}

/// Like [`count_allocations`], but the bytes are charged to the running database until this returns.
/// It fails, and interrupts `build`, if that database has no room for them.
pub fn measure_allocations<T>(build: impl FnOnce() -> SqlResult<T>) -> SqlResult<(T, usize)> {
    /// Restores the enclosing measurement even if `build` panics.
    struct Guard(Option<Measurement>);
    impl Drop for Guard {
        fn drop(&mut self) {
            MEASUREMENT.set(self.0.take());
        }
    }

    let measurement = Measurement { start_bytes: NET_BYTES.get(), memory: Default::default() };
    let _guard = Guard(MEASUREMENT.replace(Some(measurement)));
    let output = build()?;
    // A cache must not keep this error, which concerns one database.
    Ok((output, charge_measured_allocations().inspect_err(fail_statement)?))
}

/// Charges and returns what the running measurement has counted so far, if there is one.
pub fn charge_measured_allocations() -> SqlResult<usize> {
    let Some(mut measurement) = MEASUREMENT.take() else { return Ok(0) };
    let result = measurement.update_charge();
    MEASUREMENT.set(Some(measurement));
    result
}

/// Excludes the allocations of the coroutines that run during `suspend` from the measurements.
pub fn suspend_measurement<T>(suspend: impl FnOnce() -> T) -> T {
    let (measurement, net_bytes) = (MEASUREMENT.take(), NET_BYTES.get());
    let output = suspend();
    MEASUREMENT.set(measurement);
    NET_BYTES.set(net_bytes);
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_nested_measurements_and_omits_suspensions() {
        let result = measure_allocations(|| {
            record_allocation(100);
            suspend_measurement(|| record_allocation(5000));
            record_allocation(-30);
            measure_allocations(|| {
                record_allocation(7);
                Ok(())
            })
        });
        assert_eq!(result, Ok((((), 7), 77)));
    }
}
