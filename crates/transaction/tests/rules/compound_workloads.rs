//! Programs with filters, upserts, deferred triggers and job queues.

use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::CommandKind::{Locking, Plain};
use celldb_transaction::Isolation::Serializable;
use celldb_transaction::{Limits, RowStore};

use crate::client::*;
use crate::explorer::{Program, Session, State, Workload};
use crate::workloads::check_workload;

/// Scans all entries for those with the balance `BALANCE_VALUE`, and adds one if there is none.
fn insert_if_missing<const BALANCE_VALUE: i64>(session: &Session, index: i64) -> SqlResult<()> {
    let filter: fn(&TestRow) -> bool = |row| row[BALANCE] == BALANCE_VALUE;
    let search = Search { filter: Some(filter), ..Search::new(ENTRIES, ID, ANY) };
    if session.select_rows(search)?.is_empty() {
        session.insert_entry([index + 1, 0, index + 1, BALANCE_VALUE])?;
    }
    Ok(())
}

fn has_distinct_balances([_, entries]: &State, _: i64) -> bool {
    entries
        .iter()
        .all(|row| entries.iter().filter(|other| other[BALANCE] == row[BALANCE]).count() == 1)
}

#[test]
fn scans_conflict_only_if_their_filters_overlap() {
    let disjoint =
        check_workload(&[insert_if_missing::<5>, insert_if_missing::<6>], has_distinct_balances);
    assert_eq!(disjoint[0].with_abort, 0);
    let equal = check_workload(&[insert_if_missing::<5> as Program; 2], has_distinct_balances);
    assert!(equal[1].with_anomaly > 0);
}

#[test]
fn filter_notices_a_row_that_enters_or_leaves_it() {
    const CLOSE_EMPTY: Program = |session, _| {
        let search =
            Search { filter: Some(|row| row[BALANCE] == 0), ..Search::new(ACCOUNTS, ID, ANY) };
        let closed =
            session.run_statement(|store| modify_rows(store, Locking, search, Action::Delete))?;
        session.insert_entry([1, 2, 1, closed.len() as i64]).map(drop)
    };
    const DEBIT: Program = |session, _| session.add_amount(1, -1).map(drop);
    const CREDIT: Program = |session, _| session.add_amount(1, 1).map(drop);
    check_workload(&[CLOSE_EMPTY, DEBIT, CREDIT], |[accounts, entries], _| {
        accounts.len() as i64 + entries[entries.len() - 1][BALANCE] == 3
    });
}

fn upsert_counter(session: &Session, id: i64) -> SqlResult<()> {
    session.run_statement(|store| upsert_row(store, ENTRIES, [id, 0, 7, 1])).map(drop)
}

#[test]
fn upserts_of_one_key_queue_and_lose_no_amount() {
    const UPSERT: Program = |session, index| upsert_counter(session, index + 1);
    let invariant =
        |[_, entries]: &State, count| entries.len() == 2 && entries[1][BALANCE] == count;
    for counts in check_workload(&[UPSERT; 3], invariant) {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
}

#[test]
fn upsert_with_an_early_id_is_serializable_beside_a_deletion_of_its_key() {
    const UPSERT: Program = |session, _| upsert_counter(session, session.obtain_id()?);
    const DRAIN: Program = |session, _| {
        let search = Search::new(ENTRIES, CODE, [7, 7]);
        let rows =
            session.run_statement(|store| modify_rows(store, Locking, search, Action::Delete))?;
        session.add_amount(0, 1 + rows.iter().map(|row| row[BALANCE]).sum::<i64>()).map(drop)
    };
    let counts = check_workload(&[UPSERT, UPSERT, DRAIN], |[accounts, entries], count| {
        accounts[0][BALANCE] + entries.iter().map(|row| row[BALANCE]).sum::<i64>() == 1 + count
    });
    assert_eq!((counts[1].with_abort, counts[1].with_anomaly), (0, 0));
}

/// Credits the account `id`. A deferred trigger then limits the sum of all balances to 4.
fn credit_under_limit(session: &Session, id: i64) -> SqlResult<()> {
    session.add_amount(id, 1)?;
    let run_trigger = |store: &dyn RowStore| {
        let rows = select_rows(store, Plain, Search::new(ACCOUNTS, ID, ANY))?;
        match rows.iter().map(|row| row[BALANCE]).sum::<i64>() {
            ..=4 => Ok(Vec::new()),
            sum => Err(sql_error!(CHECK_VIOLATION, "sum={sum}")),
        }
    };
    session.run_statement(run_trigger).map(drop)
}

#[test]
fn deferred_trigger_sees_all_increments_of_its_row_and_is_validated() {
    const CREDIT_FIRST: Program = |session, _| credit_under_limit(session, 0);
    let invariant =
        |[accounts, _]: &State, _| accounts.iter().map(|row| row[BALANCE]).sum::<i64>() <= 4;
    for counts in check_workload(&[CREDIT_FIRST; 3], invariant) {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
    assert!(check_workload(&[credit_under_limit as Program; 2], invariant)[1].with_anomaly > 0);
}

/// Deletes the first job, which is an account. The producers add one with a lower id.
fn claim_job(session: &Session) -> SqlResult<i64> {
    let search = Search { limit: 1, ..Search::new(ACCOUNTS, ID, ANY) };
    let jobs =
        session.run_statement(|store| modify_rows(store, Locking, search, Action::SkipLocked))?;
    session.modify_account(jobs[0][ID], Action::Delete).map(|_| jobs[0][ID])
}

fn add_job(session: &Session) -> SqlResult<()> {
    session.run_statement(|store| insert_row(store, ACCOUNTS, [-1, 0, -1, 0])).map(drop)
}

#[test]
fn worker_fails_only_for_a_job_that_is_inserted_after_its_claim() {
    const WORK: Program = |session, _| claim_job(session).map(drop);
    const PRODUCE: Program = |session, _| add_job(session);
    let invariant = |[jobs, _]: &State, count| jobs.len() == if count == 2 { 3 } else { 4 };
    let counts = Workload { programs: &[WORK, PRODUCE], invariant }
        .explore_schedules(Serializable, Limits::default());
    // Of the 10 orders, 3 have the insert and its commit between the claim and the worker's commit.
    assert_eq!((counts.total, counts.with_abort, counts.with_anomaly), (10, 3, 0));
}

#[test]
fn worker_does_not_ignore_a_late_job_whose_producer_has_read_its_writes() {
    // The worker closes the queue after the lowest job, and the producer adds a job only to an open one.
    const WORK: Program = |session, _| {
        let job_id = claim_job(session)?;
        session.run_statement(|store| insert_row(store, ENTRIES, [1, job_id, 1, 0])).map(drop)
    };
    const PRODUCE: Program = |session, _| match session.select_rows(Search::from_id(ENTRIES, 1))?[..]
    {
        [] => add_job(session),
        _ => Ok(()),
    };
    let counts = check_workload(&[WORK, PRODUCE], |[jobs, entries], _| {
        entries.len() == 1 || jobs[0][ID] >= 0
    });
    assert!(counts[1].with_anomaly > 0);
}
