//! Row, key and advisory locks.

use std::time::Duration;

use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test};

const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";
const DEBIT: &str = "UPDATE accounts SET balance = balance - 60 WHERE id = 1";
const LOCK_FIRST: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";
const LOCK_SECOND: &str = "SELECT balance FROM accounts WHERE id = 2 FOR UPDATE";
const READ_FIRST: &str = "SELECT balance FROM accounts WHERE id = 1";

fn run_at_both_levels(test: fn(Fixture, &str)) {
    for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
        run_test(move |fixture| test(fixture, begin));
    }
}

#[test]
fn queues_lockers_in_order_and_shows_each_the_newest_row() {
    run_at_both_levels(|fixture, begin| {
        let [first, second, third] = fixture.begin(begin);
        third.run_all("INSERT INTO accounts VALUES (4, 4)");
        assert_eq!(first.run(LOCK_FIRST), "100");
        let (second_lock, third_lock) =
            (second.start_blocked(LOCK_FIRST), third.start_blocked(LOCK_FIRST));
        first.run_all("UPDATE accounts SET balance = 50 WHERE id = 1; COMMIT");
        assert_eq!(second_lock.finish(), "50");
        assert!(third_lock.is_blocked());
        second.run_all("UPDATE accounts SET balance = 20 WHERE id = 1; COMMIT");
        assert_eq!(third_lock.finish(), "20");
        third.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "20, 100, 100, 4");
    });
}

#[test]
fn queues_debits_so_that_the_second_fails_its_check() {
    run_at_both_levels(|fixture, begin| {
        let [first, second] = fixture.begin(begin);
        first.run_all(DEBIT);
        let debit = second.start_blocked(DEBIT);
        first.run_all("COMMIT");
        assert_eq!(debit.finish(), "23514");
    });
}

#[test]
fn blind_credits_do_not_exclude_each_other() {
    run_test(|fixture| {
        let clients = fixture.begin::<8>("BEGIN");
        clients.iter().for_each(|client| assert_eq!(client.run(CREDIT), "UPDATE 1"));
        clients.iter().rev().for_each(|client| client.run_all("COMMIT"));
        assert_eq!(fixture.get_balances(), "180, 100, 100");
    });
}

#[test]
fn locker_waits_for_blind_credits_and_precedes_later_ones() {
    run_test(|fixture| {
        let [early, locker, late] = fixture.begin("BEGIN");
        early.run_all(CREDIT);
        let lock = locker.start_blocked(LOCK_FIRST);
        let credit = late.start_blocked(CREDIT);
        early.run_all("COMMIT");
        assert_eq!(lock.finish(), "110");
        locker.run_all("UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT");
        assert_eq!(credit.finish(), "UPDATE 1");
        late.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "10, 100, 100");
    });
}

#[test]
fn reading_after_blind_credit_makes_other_credits_wait() {
    run_test(|fixture| {
        let [reader, second_reader, committer] = fixture.begin(&format!("BEGIN; {CREDIT}"));
        assert_eq!(reader.run(READ_FIRST), "110");
        let read = second_reader.start_blocked(READ_FIRST);
        let commit = committer.start_blocked("COMMIT");
        reader.run_all("COMMIT");
        assert_eq!(read.finish(), "120");
        second_reader.run_all("COMMIT");
        assert_eq!(commit.finish(), "COMMIT");
        assert_eq!(fixture.get_balances(), "130, 100, 100");
    });
}

#[test]
fn supports_nowait_and_lock_timeout() {
    run_at_both_levels(|fixture, begin| {
        let [holder] = fixture.begin(begin);
        holder.run_all(CREDIT);
        assert_eq!(fixture.run(&format!("{LOCK_FIRST} NOWAIT")), "55P03");
        let client = fixture.connect();
        client.settings.lock_timeout.set(Some(Duration::from_secs(3)));
        assert_eq!(client.start_blocked(LOCK_FIRST).finish(), "55P03");
        assert_eq!(client.run("SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE"), "1");
    });
}

#[test]
fn skips_locked_rows() {
    run_at_both_levels(|fixture, begin| {
        let take_job = "DELETE FROM accounts WHERE id =
            (SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id";
        let workers = fixture.begin::<4>(begin);
        assert_eq!(workers.each_ref().map(|worker| worker.run(take_job)), ["1", "2", "3", ""]);
        workers[0].run_all("ROLLBACK");
        workers[1..].iter().for_each(|worker| worker.run_all("COMMIT"));
        assert_eq!(fixture.run("SELECT id FROM accounts"), "1");
    });
}

#[test]
fn detects_deadlock() {
    run_at_both_levels(|fixture, begin| {
        let [first, second] = fixture.begin(begin);
        first.run_all(LOCK_FIRST);
        second.run_all(LOCK_SECOND);
        let (victim, survivor) =
            (first.start_blocked(LOCK_SECOND), second.start_blocked(LOCK_FIRST));
        assert_eq!(victim.finish(), "40P01");
        first.run_all("ROLLBACK");
        assert_eq!(survivor.finish(), "100");
    });
}

#[test]
fn reorders_queue_instead_of_reporting_deadlock() {
    run_at_both_levels(|fixture, begin| {
        let share_first = "SELECT balance FROM accounts WHERE id = 1 FOR SHARE";
        let [first, second, third] = fixture.begin(begin);
        first.run_all(share_first);
        third.run_all(LOCK_SECOND);
        let pending = [
            second.start_blocked(LOCK_FIRST),
            first.start_blocked(LOCK_SECOND),
            third.start_blocked(share_first),
        ];
        for (statement, client) in pending.into_iter().zip([second, first, third]).rev() {
            assert_eq!(statement.finish(), "100");
            client.run_all("COMMIT");
        }
    });
}

#[test]
fn rollback_to_savepoint_releases_later_locks() {
    run_at_both_levels(|fixture, begin| {
        let [client] = fixture.begin(&format!("{begin}; {LOCK_SECOND}; SAVEPOINT; {DEBIT}"));
        let lock = fixture.connect().start_blocked(LOCK_FIRST);
        client.run_all("ROLLBACK TO");
        assert_eq!(lock.finish(), "100");
        assert_eq!(fixture.run(&format!("{LOCK_SECOND} NOWAIT")), "55P03");
    });
}

#[test]
fn queues_inserts_of_equal_keys() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all("CREATE TABLE counters (key numeric UNIQUE, count int)");
        let [first, duplicate, upsert] = fixture.begin(begin);
        first.run_all("INSERT INTO counters VALUES (1.0, 1)");
        let insert = duplicate.start_blocked("INSERT INTO counters VALUES (1.00, 1)");
        let update = upsert.start_blocked(
            "INSERT INTO counters VALUES (1, 1) ON CONFLICT (key) DO UPDATE SET count = counters.count + 1 RETURNING count",
        );
        first.run_all("COMMIT");
        assert_eq!(insert.finish(), "23505");
        duplicate.run_all("ROLLBACK");
        assert_eq!(update.finish(), "2");
        upsert.run_all("COMMIT");
    });
}

#[test]
fn rows_inserted_by_different_transactions_share_no_lock() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all("CREATE TABLE notes (author int, is_final bool)");
        let clients = fixture.begin::<2>(begin);
        for (author, client) in clients.iter().enumerate() {
            client.run_all(&format!("INSERT INTO notes VALUES ({author}, false)"));
            assert_eq!(client.run(&format!("UPDATE notes SET is_final = NOT is_final WHERE author = {author} RETURNING is_final")), "t");
        }
        clients.iter().for_each(|client| client.run_all("COMMIT"));
        assert_eq!(fixture.run("SELECT * FROM notes ORDER BY author"), "0|t, 1|t");
    });
}

#[test]
fn foreign_key_orders_child_insert_and_parent_delete() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all("CREATE TABLE cards (account_id int REFERENCES accounts)");
        let [inserter, deleter] = fixture.begin(begin);
        inserter.run_all("INSERT INTO cards VALUES (1)");
        assert_eq!(fixture.run(DEBIT), "UPDATE 1");
        let delete = deleter.start_blocked("DELETE FROM accounts WHERE id = 1");
        inserter.run_all("COMMIT");
        assert_eq!(delete.finish(), "23503");

        let [inserter, deleter] = fixture.begin(begin);
        deleter.run_all("DELETE FROM accounts WHERE id = 2");
        let insert = inserter.start_blocked("INSERT INTO cards VALUES (2)");
        deleter.run_all("COMMIT");
        assert_eq!(insert.finish(), "23503");
    });
}

#[test]
fn checks_deferred_foreign_key_on_newest_version() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all(
            "CREATE TABLE cards (account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)",
        );
        let [orphan, adopted] = fixture.begin(begin);
        orphan.run_all("INSERT INTO cards VALUES (8)");
        adopted.run_all("INSERT INTO cards VALUES (9)");
        assert_eq!(fixture.run("INSERT INTO accounts VALUES (9, 0)"), "INSERT 0 1");
        assert_eq!([adopted.run("COMMIT"), orphan.run("COMMIT")], ["COMMIT", "23503"]);
    });
}

#[test]
fn advisory_lock_holder_sees_work_of_previous_holder() {
    run_at_both_levels(|fixture, begin| {
        let [first, second] = fixture.begin(begin);
        first.run_all("SELECT pg_advisory_xact_lock(7)");
        let lock = second.start_blocked("SELECT pg_advisory_xact_lock(7)");
        first.run_all(&format!("{DEBIT}; COMMIT"));
        assert_eq!(lock.finish(), "");
        assert_eq!(second.run(READ_FIRST), "40");
        second.run_all("UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT");
    });
}

#[test]
fn counts_session_advisory_locks_once_beside_another_commit() {
    run_test(|fixture| {
        let try_lock = "SELECT pg_try_advisory_lock(7)";
        let [client] = fixture.begin(&format!("BEGIN; {try_lock}; {try_lock}; {CREDIT}"));
        assert_eq!(fixture.run(CREDIT), "UPDATE 1");
        client.run_all("COMMIT");
        assert_eq!([client.run("SELECT pg_advisory_unlock(7)"), fixture.run(try_lock)], ["t", "f"]);
        assert!(client.session.has_session_locks());
        assert_eq!([client.run("SELECT pg_advisory_unlock(7)"), fixture.run(try_lock)], ["t", "t"]);
        assert_eq!(client.run(try_lock), "t", "closing a session releases its locks");
    });
}

#[test]
fn rollback_to_savepoint_restores_constraint_timing_beside_another_commit() {
    run_at_both_levels(|fixture, begin| {
        fixture
            .connect()
            .run_all("CREATE TABLE cards (account_id int REFERENCES accounts DEFERRABLE)");
        let [client] = fixture.begin(&format!("{begin}; SAVEPOINT; SET CONSTRAINTS ALL DEFERRED"));
        assert_eq!(fixture.run(CREDIT), "UPDATE 1");
        assert_eq!(client.run(LOCK_FIRST), "110");
        client.run_all("INSERT INTO cards VALUES (9); ROLLBACK TO");
        assert_eq!(client.run("INSERT INTO cards VALUES (9)"), "23503");
    });
}

#[test]
fn insert_waits_for_transaction_that_frees_its_key() {
    run_at_both_levels(|fixture, begin| {
        for (removal, ending, insert, expected) in [
            (
                "DELETE FROM accounts WHERE id = 1",
                "ROLLBACK",
                "INSERT INTO accounts VALUES (1, 1)",
                "23505",
            ),
            (
                "DELETE FROM accounts WHERE id = 1",
                "COMMIT",
                "INSERT INTO accounts VALUES (1, 1)",
                "INSERT 0 1",
            ),
            (
                "UPDATE accounts SET id = 9 WHERE id = 2",
                "COMMIT",
                "INSERT INTO accounts VALUES (2, 2) ON CONFLICT DO NOTHING",
                "INSERT 0 1",
            ),
            (
                "DELETE FROM accounts WHERE id = 3",
                "COMMIT",
                "UPDATE accounts SET id = 3 WHERE id = 9",
                "UPDATE 1",
            ),
        ] {
            let [remover, inserter] = fixture.begin(begin);
            remover.run_all(removal);
            let insert = inserter.start_blocked(insert);
            remover.run_all(ending);
            assert_eq!(insert.finish(), expected);
            inserter.run(ending);
        }
        assert_eq!(fixture.run("SELECT * FROM accounts ORDER BY id"), "1|1, 2|2, 3|100");
    });
}

#[test]
fn duplicate_insert_neither_waits_for_locker_nor_blocks_deleter() {
    run_at_both_levels(|fixture, begin| {
        let [locker, inserter] = fixture.begin(begin);
        locker.run_all(LOCK_FIRST);
        assert_eq!(
            inserter.run("INSERT INTO accounts VALUES (1, 1) ON CONFLICT DO NOTHING"),
            "INSERT 0 0"
        );
        assert_eq!(locker.run("DELETE FROM accounts WHERE id = 1"), "DELETE 1");
    });
}

#[test]
fn upsert_that_waits_for_a_row_does_not_block_the_holder_of_that_row() {
    const UPSERT: &str = "INSERT INTO accounts VALUES (1, 1) \
        ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING balance";
    run_at_both_levels(|fixture, begin| {
        let [holder, waiter] = fixture.begin(begin);
        holder.run_all(LOCK_FIRST);
        let upsert = waiter.start_blocked(UPSERT);
        assert_eq!(holder.run(UPSERT), "101");
        holder.run_all("COMMIT");
        assert_eq!(upsert.finish(), "102");
    });
}

#[test]
fn insert_that_waits_for_a_deleter_lets_it_insert_the_key_again() {
    run_at_both_levels(|fixture, begin| {
        let [deleter, inserter] = fixture.begin(begin);
        deleter.run_all("DELETE FROM accounts WHERE id = 1");
        let insert = inserter.start_blocked("INSERT INTO accounts VALUES (1, 2)");
        assert_eq!(deleter.run("INSERT INTO accounts VALUES (1, 1)"), "INSERT 0 1");
        deleter.run_all("COMMIT");
        assert_eq!(insert.finish(), "23505");
    });
}

#[test]
fn claim_that_has_run_out_of_rows_notices_a_new_row() {
    for (limit, new_id, expected) in [(1, 4, "COMMIT"), (5, 0, "40001"), (5, 4, "40001")] {
        run_test(move |fixture| {
            let [worker] = fixture.begin(&format!(
                "BEGIN; DELETE FROM accounts WHERE id IN
                 (SELECT id FROM accounts ORDER BY id LIMIT {limit} FOR UPDATE SKIP LOCKED) RETURNING id"
            ));
            fixture.connect().run_all(&format!("INSERT INTO accounts VALUES ({new_id}, 7)"));
            assert_eq!(worker.run("COMMIT"), expected);
        });
    }
}

#[test]
fn claim_that_has_reached_its_limit_skips_an_older_row_unless_that_is_write_skew() {
    let format_claim = |limit| {
        format!(
            "DELETE FROM accounts WHERE id IN
             (SELECT id FROM accounts ORDER BY id LIMIT {limit} FOR UPDATE SKIP LOCKED) RETURNING id"
        )
    };
    let (claim, add_row) = (format_claim(1), "INSERT INTO accounts VALUES (0, 7)");
    let add_row_if_open = "INSERT INTO accounts SELECT 0, 7 FROM batches WHERE id = 1 AND is_open";
    let close = "UPDATE batches SET is_open = false";
    for (own_statements, other_statement, expected) in [
        (claim.clone(), add_row, "COMMIT"),
        (format!("{}; {claim}; {close}", format_claim(2)), add_row, "COMMIT"),
        (claim.clone(), add_row_if_open, "COMMIT"),
        (format!("{claim}; {close}"), add_row_if_open, "40001"),
        (
            format!("{claim}; INSERT INTO batches VALUES (2, false)"),
            "INSERT INTO accounts SELECT 0, 7 FROM batches WHERE id = 1 FOR SHARE",
            "COMMIT",
        ),
        (
            format!("{claim}; INSERT INTO batches VALUES (2, false)"),
            "INSERT INTO accounts SELECT 0, 7 FROM batches WHERE id >= 1 FOR SHARE",
            "40001",
        ),
        (format!("{}; {claim}", format_claim(3)), add_row, "40001"),
        (claim.replace("LIMIT 1", "LIMIT ALL"), add_row, "40001"),
        (claim.replace("SKIP LOCKED", ""), add_row, "40001"),
        ("SELECT drain_accounts()".to_owned(), add_row, "40001"),
    ] {
        run_test(move |fixture| {
            let function = format!(
                "CREATE FUNCTION drain_accounts() RETURNS int LANGUAGE plpgsql AS $$
                 DECLARE claimed_id int; total int := 0;
                 BEGIN LOOP {} INTO claimed_id; EXIT WHEN NOT found; total := total + 1; END LOOP;
                 RETURN total; END $$",
                format_claim(1)
            );
            assert_eq!(fixture.run(&function), "CREATE FUNCTION");
            fixture.connect().run_all(
                "CREATE TABLE batches (id int PRIMARY KEY, is_open bool);
                 INSERT INTO batches VALUES (1, true); CREATE TABLE payments (id int)",
            );
            let [producer] = fixture.begin(&format!("BEGIN; {other_statement}"));
            let [worker] = fixture.begin(&format!("BEGIN; {own_statements}"));
            producer.run_all("INSERT INTO payments VALUES (1); COMMIT");
            assert_eq!(worker.run("COMMIT"), expected, "{own_statements}, {other_statement}");
            assert_eq!(fixture.run("SELECT balance FROM accounts WHERE id = 0"), "7");
        });
    }
}

#[test]
fn claim_notices_a_row_that_was_inserted_after_it() {
    run_test(|fixture| {
        let [worker] = fixture.begin(
            "BEGIN; DELETE FROM accounts WHERE id IN
             (SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
        );
        fixture.connect().run_all("INSERT INTO accounts VALUES (0, 7)");
        assert_eq!(worker.run("COMMIT"), "40001");
    });
}

#[test]
fn claim_finds_a_row_that_was_committed_between_its_snapshot_and_it() {
    run_test(|fixture| {
        let [worker] = fixture.begin("BEGIN; SELECT 1");
        fixture.connect().run_all("INSERT INTO accounts VALUES (0, 7)");
        let claim = "DELETE FROM accounts WHERE id IN
            (SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id";
        assert_eq!([worker.run(claim), worker.run("COMMIT")], ["0", "COMMIT"]);
    });
}

#[test]
fn claim_notices_a_new_row_with_the_rowid_of_one_that_it_could_skip() {
    // The claim meets the lock of the deleted row in the first case, and stops before it in the second.
    for order in ["balance DESC, id DESC", "balance DESC, id"] {
        run_test(move |fixture| {
            let [other_worker] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 3");
            fixture.connect().run_all("CREATE TABLE results (id int)");
            let [worker] = fixture.begin(&format!(
                "BEGIN; INSERT INTO results
                 SELECT id FROM accounts ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED RETURNING id"
            ));
            other_worker.run_all("COMMIT; INSERT INTO accounts VALUES (3, 900)");
            assert_eq!(worker.run("COMMIT"), "40001", "{order}");
        });
    }
}

#[test]
fn join_condition_restricts_the_locks_of_a_subquery() {
    for statement in [
        "SELECT l.id FROM owners o JOIN $locked ON l.id = o.id AND l.id > 1 AND l.id < 3",
        "SELECT l.id FROM owners o JOIN $locked ON l.id = o.id WHERE o.id = 2",
        "SELECT l.id FROM owners o JOIN owners p USING (id), $locked WHERE p.id = l.id AND o.id = 2",
        "SELECT max(l.id) FROM owners o LEFT JOIN $locked ON l.id = 2",
        "UPDATE owners o SET id = l.id FROM $locked WHERE l.id = o.id AND o.id = 2 RETURNING o.id",
        "DELETE FROM owners o USING $locked WHERE l.id = o.id AND l.id = 2 RETURNING o.id",
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE owners AS SELECT id FROM accounts");
            let [client] = fixture.begin("BEGIN");
            let statement = statement.replace("$locked", "(SELECT * FROM accounts FOR UPDATE) l");
            assert_eq!(client.run(&statement), "2", "{statement}");
            let free_ids =
                fixture.run("SELECT id FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED");
            assert_eq!(free_ids, "1, 3", "{statement}");
        });
    }
}

#[test]
fn outer_condition_restricts_the_locks_of_a_subquery_or_a_view() {
    for (source, expected) in [
        ("(SELECT * FROM accounts FOR UPDATE) AS locked", "1, 3"),
        ("(SELECT * FROM accounts ORDER BY balance FOR UPDATE SKIP LOCKED) AS locked", "1, 3"),
        ("(SELECT id FROM locked_accounts) AS locked JOIN (VALUES (1)) AS other ON true", "1, 3"),
        ("(SELECT * FROM accounts ORDER BY id DESC LIMIT 2 FOR UPDATE) AS locked", "1"),
    ] {
        run_test(move |fixture| {
            fixture
                .connect()
                .run_all("CREATE VIEW locked_accounts AS SELECT * FROM accounts FOR UPDATE");
            let [client] = fixture.begin("BEGIN");
            assert_eq!(client.run(&format!("SELECT id FROM {source} WHERE id = 2")), "2");
            let free_ids =
                fixture.run("SELECT id FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED");
            assert_eq!(free_ids, expected, "{source}");
        });
    }
}

#[test]
fn function_that_reads_a_locking_view_runs_again_after_its_first_row() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE VIEW locked_account AS SELECT balance FROM accounts WHERE id = 1 FOR UPDATE",
        );
        let function = "CREATE FUNCTION get_balance(number int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN IF number = 1 THEN RETURN 0; END IF; RETURN (SELECT balance FROM locked_account); END $$";
        assert_eq!(fixture.run(function), "CREATE FUNCTION");
        let [holder, waiter] = fixture.begin(crate::harness::BEGIN_READ_COMMITTED);
        holder.run_all("UPDATE accounts SET balance = 7");
        let query =
            waiter.start_blocked("SELECT get_balance(number) FROM generate_series(1, 2) AS number");
        holder.run_all("COMMIT");
        assert_eq!(query.finish(), "0, 7");
    });
}

#[test]
fn claim_keeps_its_row_that_another_commit_has_updated_beside_the_key_lock() {
    run_test(|fixture| {
        let [writer] = fixture.begin("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1");
        let [worker] = fixture.begin(
            "BEGIN; SELECT id FROM accounts ORDER BY id LIMIT 1 FOR KEY SHARE SKIP LOCKED;
             INSERT INTO accounts VALUES (9, 9)",
        );
        writer.run_all("COMMIT");
        assert_eq!(worker.run("COMMIT"), "COMMIT");
    });
}

#[test]
fn claim_notices_a_row_that_was_locked_after_it() {
    run_test(|fixture| {
        fixture
            .connect()
            .run_all("CREATE TABLE ready_jobs (id int); INSERT INTO ready_jobs VALUES (2)");
        let [producer] = fixture.begin("BEGIN; INSERT INTO accounts VALUES (9, 9)");
        fixture.connect().run_all("UPDATE accounts SET balance = 0 WHERE id = 3");
        let [worker] = fixture.begin(
            "BEGIN; SELECT id FROM accounts WHERE id IN (TABLE ready_jobs)
             ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; INSERT INTO ready_jobs VALUES (7)",
        );
        producer.run_all(
            "SELECT FROM accounts WHERE id = 1 FOR UPDATE; INSERT INTO ready_jobs VALUES (1); COMMIT",
        );
        assert_eq!(worker.run("COMMIT"), "40001");
    });
}

#[test]
fn deferrable_constraint_waits_for_the_open_removal_of_an_equal_key() {
    for (constraint, violation) in
        [("UNIQUE (number)", "23505"), ("EXCLUDE (number WITH =)", "23P01")]
    {
        for removal in
            ["DELETE FROM seats WHERE id = 2", "UPDATE seats SET number = 8 WHERE id = 2"]
        {
            for (new_id, end) in [(1, "COMMIT"), (3, "COMMIT"), (3, "ROLLBACK")] {
                run_test(move |fixture| {
                    fixture.connect().run_all(&format!(
                        "CREATE TABLE seats (id int PRIMARY KEY, number int, {constraint} DEFERRABLE);
                         INSERT INTO seats VALUES (2, 7)"
                    ));
                    let [remover, inserter] = fixture.begin(BEGIN_READ_COMMITTED);
                    remover.run_all(removal);
                    let insert = inserter.start_blocked(match new_id {
                        1 => "INSERT INTO seats VALUES (1, 7)",
                        _ => "INSERT INTO seats VALUES (3, 7)",
                    });
                    remover.run_all(end);
                    let expected = if end == "COMMIT" { "INSERT 0 1" } else { violation };
                    assert_eq!(insert.finish(), expected, "{constraint}: {removal}; {end}");
                });
            }
        }
    }
}
