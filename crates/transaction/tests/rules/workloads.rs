//! Small programs with an invariant each. All accounts start with the balance 1.

use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::CommandKind::{Constraint, Locking, Plain};
use celldb_transaction::Isolation::{ReadCommitted, Serializable};
use celldb_transaction::{Direction, Limits, LockMode, RowStore};

use crate::client::*;
use crate::explorer::{Counts, Program, Session, State, Workload};

type Rows = SqlResult<Vec<TestRow>>;

pub const MERCHANT: i64 = 2;

impl Session<'_> {
    pub fn select_rows(&self, search: Search) -> Rows {
        self.run_statement(|store| select_rows(store, Plain, search))
    }

    pub fn modify_account(&self, id: i64, action: Action) -> Rows {
        let search = Search { columns: &[], ..Search::from_id(ACCOUNTS, id) };
        self.run_statement(|store| modify_rows(store, Locking, search, action))
    }

    pub fn lock_accounts(&self, ids: [i64; 2]) -> Rows {
        let search = Search::new(ACCOUNTS, ID, ids);
        self.run_statement(|store| {
            modify_rows(store, Locking, search, Action::Lock(LockMode::NoKeyLock))
        })
    }

    pub fn add_amount(&self, id: i64, amount: i64) -> Rows {
        self.run_statement(|store| increment_balance(store, id, amount))
    }

    /// The group of an entry is a foreign key to its account.
    pub fn insert_entry(&self, row: TestRow) -> Rows {
        let parent = Search { columns: &[], ..Search::from_id(ACCOUNTS, row[GROUP]) };
        self.run_statement(|store| {
            let rows = insert_row(store, ENTRIES, row)?;
            match modify_rows(store, Constraint, parent, Action::Lock(LockMode::KeyShare))?[..] {
                [] => Err(sql_error!(FOREIGN_KEY_VIOLATION, "the account is missing")),
                _ => Ok(rows),
            }
        })
    }
}

/// Returns whether a statement has succeeded, as a handler for constraint violations would.
fn catch_violation(result: Rows) -> SqlResult<bool> {
    match result {
        Err(error) if error.state.as_str().starts_with("23") => Ok(false),
        result => result.map(|_| true),
    }
}

/// Requires the invariant at `SERIALIZABLE`, also without a history and with every write pinning its
/// table. Returns the counts under the default limits, at that level and at `READ COMMITTED`.
pub fn check_workload(
    programs: &'static [Program],
    invariant: fn(&State, i64) -> bool,
) -> [Counts; 2] {
    let (workload, default) = (Workload { programs, invariant }, Limits::default());
    let without_history = Limits { history_bytes: 0, ..default };
    let pinning =
        Limits { buffered_bytes: 1, waiting_factor: usize::MAX, read_count: 2, ..default };
    let counts = [default, without_history, pinning]
        .map(|limits| workload.explore_schedules(Serializable, limits));
    assert!(
        counts
            .iter()
            .all(|counts| counts.with_anomaly == 0 && counts.non_serial_schedule.is_none()),
        "{counts:?}"
    );
    let [serializable, ..] = counts;
    assert!(serializable.with_abort < serializable.total);
    [serializable, workload.explore_schedules(ReadCommitted, default)]
}

pub fn has_all_credits([accounts, _]: &State, commit_count: i64) -> bool {
    accounts[MERCHANT as usize][BALANCE] == 1 + commit_count
}

fn has_all_postings([_, entries]: &State, commit_count: i64) -> bool {
    entries[entries.len() - 1][BALANCE] == commit_count
}

fn run_sale(session: &Session, payer: i64) -> SqlResult<()> {
    session.lock_accounts([payer, payer])?;
    let id = session.obtain_id()?;
    session.insert_entry([id, MERCHANT, id, 0])?;
    session.add_amount(payer, -1)?;
    session.add_amount(MERCHANT, 1).map(drop)
}

fn post_entry(session: &Session, is_bounded: bool) -> SqlResult<()> {
    let id = session.obtain_id()?;
    let search = Search::new(ENTRIES, ID, [0, if is_bounded { id - 1 } else { i64::MAX }]);
    let newest =
        session.select_rows(Search { direction: Direction::Backward, limit: 1, ..search })?;
    session.insert_entry([id, 0, id, newest[0][BALANCE] + 1]).map(drop)
}

#[test]
fn sale_neither_waits_nor_aborts_for_the_merchant() {
    for counts in check_workload(&[run_sale, run_sale], has_all_credits) {
        assert_eq!((counts.with_wait, counts.with_abort, counts.with_anomaly), (0, 0, 0));
    }
}

#[test]
fn payments_of_one_payer_queue_and_cannot_overdraw() {
    const PAY: Program = |session, _| run_sale(session, 0);
    for counts in check_workload(&[PAY; 3], |state, count| count == 1 && has_all_credits(state, 1))
    {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
}

#[test]
fn ledger_loses_a_posting_only_at_read_committed() {
    const POST: Program = |session, _| post_entry(session, false);
    assert!(check_workload(&[POST; 2], has_all_postings)[1].with_anomaly > 0);
}

#[test]
fn ledger_that_searches_below_its_own_id_loses_no_posting() {
    const POST: Program = |session, _| post_entry(session, true);
    check_workload(&[POST; 2], has_all_postings);
}

#[test]
fn ledger_that_locks_or_credits_its_account_first_never_aborts() {
    const LOCK: Program =
        |session, _| session.lock_accounts([0, 0]).and_then(|_| post_entry(session, false));
    const CREDIT: Program =
        |session, _| session.add_amount(0, 1).and_then(|_| post_entry(session, false));
    for counts in check_workload(&[LOCK, CREDIT], has_all_postings)
        .into_iter()
        .chain(check_workload(&[CREDIT; 2], has_all_postings))
    {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
}

#[test]
fn guard_on_an_early_id_skips_no_credit() {
    const CREDIT: Program = |session, _| {
        let id = session.obtain_id()?;
        if session.lock_accounts([MERCHANT; 2])?[0][GROUP] < id {
            session.modify_account(MERCHANT, Action::Assign(GROUP, id))?;
            session.add_amount(MERCHANT, 1)?;
        }
        Ok(())
    };
    assert!(check_workload(&[CREDIT; 3], has_all_credits)[1].with_anomaly > 0);
}

#[test]
fn assignment_of_an_early_id_counts_as_a_read() {
    const POINT: Program = |session, _| {
        let id = session.obtain_id()?;
        session.insert_entry([id, 1, id, 0])?;
        session.modify_account(0, Action::Assign(GROUP, id)).map(drop)
    };
    let counts = check_workload(&[POINT; 2], |[accounts, entries], _| {
        accounts[0][GROUP] == entries[entries.len() - 1][ID]
    });
    assert!(counts[1].with_anomaly > 0);
}

#[test]
fn increments_of_two_rows_in_one_order_never_deadlock() {
    const CREDIT: Program = |session, index| {
        session.run_statement(|store| {
            increment_balance(store, 0, 1).and_then(|_| increment_balance(store, MERCHANT, 1))
        })?;
        if index > 0 {
            session.select_rows(Search::new(ACCOUNTS, GROUP, ANY))?;
        }
        Ok(())
    };
    for counts in check_workload(&[CREDIT; 3], has_all_credits) {
        assert_eq!((counts.with_abort, counts.with_anomaly), (0, 0));
    }
}

#[test]
fn frozen_transaction_does_not_see_later_credits_through_its_own() {
    const CREDIT: Program = |session, _| {
        let id = session.obtain_id()?;
        session.add_amount(MERCHANT, 1)?;
        let balance = session.select_rows(Search::from_id(ACCOUNTS, MERCHANT))?[0][BALANCE];
        session.insert_entry([id, 0, id, balance - 1]).map(drop)
    };
    check_workload(&[CREDIT; 2], has_all_postings);
}

#[test]
fn foreign_key_leaves_no_orphan() {
    const INSERT: Program = |session, _| {
        session.obtain_id().and_then(|id| session.insert_entry([id, 1, id, 0])).map(drop)
    };
    const CREDIT: Program = |session, _| session.add_amount(1, 1).map(drop);
    const DELETE: Program = |session, _| {
        session.obtain_id()?;
        let delete_account = |store: &dyn RowStore| {
            let rows = modify_rows(store, Locking, Search::from_id(ACCOUNTS, 1), Action::Delete)?;
            match select_rows(store, Constraint, Search::new(ENTRIES, GROUP, [1, 1]))?[..] {
                [] => Ok(rows),
                _ => Err(sql_error!(FOREIGN_KEY_VIOLATION, "the account has an entry")),
            }
        };
        session.run_statement(delete_account).map(drop)
    };
    let counts = check_workload(&[INSERT, DELETE, CREDIT], |[accounts, entries], _| {
        accounts.len() == 3 || entries.len() == 1
    });
    assert_eq!(counts[1].with_anomaly, 0);
}

#[test]
fn unique_key_has_one_row_and_a_caught_duplicate_is_a_read() {
    const TAKE: Program = |session, index| {
        let is_free = catch_violation(session.insert_entry([index + 1, 0, 0, 0]))?;
        session.modify_account(index, Action::Assign(BALANCE, is_free.into())).map(drop)
    };
    const FREE: Program = |session, _| {
        session
            .run_statement(|store| {
                modify_rows(store, Locking, Search::from_id(ENTRIES, 0), Action::Assign(CODE, 9))
            })
            .map(drop)
    };
    let counts = check_workload(&[TAKE, TAKE, FREE], |[_, entries], _| {
        entries.iter().filter(|row| row[CODE] == 0).count() <= 1
    });
    assert_eq!((counts[1].with_abort, counts[1].with_anomaly), (0, 0));
}

#[test]
fn outcome_of_a_write_that_was_rolled_back_is_a_read() {
    const PROBE: Program = |session, _| {
        let savepoint = session.transaction.create_savepoint()?;
        let has_funds = catch_violation(session.add_amount(0, -1))?;
        let is_free = catch_violation(session.insert_entry([5, 1, 5, 0]))?;
        session.transaction.roll_back_to(&savepoint)?;
        session.add_amount(1, i64::from(has_funds) + 2 * i64::from(is_free)).map(drop)
    };
    const DEBIT: Program = |session, _| session.add_amount(0, -1).map(drop);
    const INSERT: Program = |session, _| session.insert_entry([6, 1, 5, 0]).map(drop);
    let counts =
        check_workload(&[PROBE, DEBIT, INSERT], |[accounts, _], _| accounts[0][BALANCE] >= 0);
    assert!(counts[0].with_abort > 0);
}

#[test]
fn reader_never_aborts_and_write_skew_does() {
    const WITHDRAW: Program = |session, index| {
        if session.select_rows(Search::new(ACCOUNTS, GROUP, [0, 0]))?.len() == 3 {
            session.modify_account(
                index,
                if index == 0 { Action::Delete } else { Action::Assign(GROUP, 1) },
            )?;
        }
        Ok(())
    };
    const READ: Program = |session, _| {
        (0..2).for_each(|id| _ = session.select_rows(Search::from_id(ACCOUNTS, id)).unwrap());
        Ok(())
    };
    let invariant =
        |[accounts, _]: &State, _| accounts.iter().filter(|row| row[GROUP] == 0).count() >= 2;
    assert!(check_workload(&[WITHDRAW, WITHDRAW, READ], invariant)[1].with_anomaly > 0);
    assert_eq!(check_workload(&[WITHDRAW, READ], invariant)[0].with_abort, 0);
}

#[test]
fn workers_that_skip_locked_rows_take_different_jobs_without_aborts() {
    const WORK: Program = |session, _| {
        let search = Search { limit: 1, ..Search::new(ACCOUNTS, GROUP, [0, 0]) };
        let jobs = session
            .run_statement(|store| modify_rows(store, Locking, search, Action::SkipLocked))?;
        let id = session.obtain_id()?;
        session.modify_account(jobs[0][ID], Action::Assign(GROUP, id)).map(drop)
    };
    let invariant =
        |[jobs, _]: &State, count| jobs.iter().filter(|job| job[GROUP] > 0).count() as i64 == count;
    // The worker that has skipped a job may commit first, which no serial execution does.
    let workload = Workload { programs: &[WORK; 2], invariant };
    for isolation in [Serializable, ReadCommitted] {
        let counts = workload.explore_schedules(isolation, Limits::default());
        assert_eq!((counts.with_wait, counts.with_abort, counts.with_anomaly), (0, 0, 0));
    }
}

#[test]
fn waiter_does_not_abort_for_changes_that_cancel_out() {
    const CREDIT: Program = |session, _| session.add_amount(0, 1).map(drop);
    const DEBIT: Program = |session, _| session.add_amount(0, -1).map(drop);
    const LOCK: Program =
        |session, _| session.lock_accounts([0, 0]).and_then(|_| session.add_amount(1, 1)).map(drop);
    let counts =
        check_workload(&[CREDIT, DEBIT, LOCK], |[accounts, _], _| accounts[0][BALANCE] == 1);
    assert_eq!(counts[0].with_abort, 0);
}
