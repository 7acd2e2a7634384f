//! `statement_timeout`, through the interrupt handler that the engine also uses to yield.

use std::cell::Cell;
use std::time::{Duration, Instant};

use celldb_sql_types::{SqlResult, set_interrupt_handler, sql_error};

thread_local! {
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) fn run_with_timeout<T>(timeout: Option<Duration>, run: impl FnOnce() -> T) -> T {
    set_interrupt_handler(check_deadline);
    DEADLINE
        .set(timeout.filter(|timeout| !timeout.is_zero()).map(|timeout| Instant::now() + timeout));
    let result = run();
    DEADLINE.set(None);
    result
}

fn check_deadline() -> SqlResult<()> {
    if DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline) {
        return Err(sql_error!(QUERY_CANCELED, "canceling statement due to statement timeout"));
    }
    Ok(())
}
