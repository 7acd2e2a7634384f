//! Programs that append an entry with `now()` after an increment.

use celldb_sql_types::SqlResult;
use celldb_transaction::Isolation::{ReadCommitted, Serializable};
use celldb_transaction::Limits;

use crate::client::*;
use crate::explorer::{Counts, Program, Session, Workload};
use crate::workloads::{MERCHANT, check_workload, has_all_credits};

fn credit_and_append(session: &Session, index: i64) -> SqlResult<()> {
    session.add_amount(MERCHANT, 1)?;
    let row = [index + 1, 0, index + 1, 0];
    session.run_statement(|_| append_entry(&session.transaction, row)).map(drop)
}

fn read_after_append(session: &Session, index: i64) -> SqlResult<()> {
    credit_and_append(session, index)?;
    session.select_rows(Search::from_id(ACCOUNTS, MERCHANT)).map(drop)
}

/// Requires serial outcomes when the first append already leaves the locks shared. Returns the counts
/// with a history and without pins.
fn check_shared_locks(programs: &'static [Program]) -> Counts {
    let shared = Limits { final_append_count: 0, ..Limits::default() };
    let without_history = Limits { history_bytes: 0, ..shared };
    let pinning = Limits { buffered_bytes: 1, waiting_factor: usize::MAX, ..shared };
    let [counts, ..] = [shared, without_history, pinning].map(|limits| {
        let workload = Workload { programs, invariant: has_all_credits };
        let counts = workload.explore_schedules(Serializable, limits);
        assert!(counts.with_anomaly == 0 && counts.non_serial_schedule.is_none(), "{counts:?}");
        counts
    });
    counts
}

#[test]
fn final_appends_neither_wait_nor_abort() {
    let programs = &[credit_and_append as Program; 3];
    let read_committed = Workload { programs, invariant: has_all_credits }
        .explore_schedules(ReadCommitted, Limits::default());
    for counts in [check_shared_locks(programs), read_committed] {
        assert_eq!((counts.with_wait, counts.with_abort, counts.with_anomaly), (0, 0, 0));
    }
}

#[test]
fn read_after_an_append_does_not_abort_before_appends_have_proved_final() {
    for counts in check_workload(&[read_after_append, credit_and_append], has_all_credits) {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
}

#[test]
fn read_after_an_append_with_shared_locks_is_serializable() {
    let counts = check_shared_locks(&[read_after_append, read_after_append, credit_and_append]);
    assert!(counts.with_abort > 0);
}
