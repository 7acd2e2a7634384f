//! The locks and reads of writes, as another session sees them. A wait for a lock gives 55P03.

use celldb_sql_executor::testing::TestSession;

use crate::get_outcome;

const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(12, 2) NOT NULL CHECK (balance >= 0),
        slots integer CHECK (slots < 9), visits integer, code numeric UNIQUE);
    CREATE TABLE entries (id integer PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE CASCADE);
    CREATE TABLE holds (account_id bigint REFERENCES accounts);
    CREATE SEQUENCE numbers;
    INSERT INTO accounts SELECT n, 10 * n, 0, 0, n FROM generate_series(1, 5) n;
    INSERT INTO entries VALUES (7, 1)";
const BLOCKED: &str = "55P03";
const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";

/// Returns a session in which `text` has run, and another one.
fn open_sessions(text: &str) -> (TestSession, TestSession) {
    let mut session = TestSession::new(SCHEMA);
    session.query_rows(text);
    let other = session.open_session();
    (session, other)
}

/// Returns the weakest lock on account 2 that must wait for the transaction of `text`.
fn find_blocked_lock(text: &str) -> Option<&'static str> {
    let (_holder, mut other) = open_sessions(&format!("BEGIN; {text}"));
    ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"].into_iter().find(|strength| {
        get_outcome(&mut other, &format!("SELECT FROM accounts WHERE id = 2 FOR {strength}"))
            == BLOCKED
    })
}

#[test]
fn takes_the_row_locks_of_postgres() {
    let merge = "MERGE INTO accounts USING (VALUES (2)) source (key) ON id = key WHEN MATCHED";
    for (text, expected) in [
        ("UPDATE accounts SET visits = 3 WHERE id = 2", Some("SHARE")),
        ("UPDATE accounts SET balance = balance + 1 WHERE id = 2", Some("SHARE")),
        ("UPDATE accounts SET code = code WHERE id = 2", Some("SHARE")),
        ("UPDATE accounts SET code = 9 WHERE id = 2", Some("KEY SHARE")),
        ("UPDATE accounts SET visits = 3 WHERE id = 2 AND balance = 0", None),
        ("DELETE FROM accounts WHERE id = 2", Some("KEY SHARE")),
        ("INSERT INTO entries VALUES (8, 2)", Some("UPDATE")),
        ("INSERT INTO accounts VALUES (2, 0) ON CONFLICT DO NOTHING", None),
        (
            "INSERT INTO accounts VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET slots = 1 WHERE false",
            Some("SHARE"),
        ),
        (&format!("{merge} AND balance = 0 THEN DELETE"), None),
        (&format!("{merge} AND balance > 0 THEN DELETE"), Some("KEY SHARE")),
        ("SELECT FROM accounts ORDER BY balance DESC LIMIT 3 FOR SHARE", None),
        ("SELECT FROM accounts ORDER BY balance DESC LIMIT 4 FOR SHARE", Some("NO KEY UPDATE")),
    ] {
        assert_eq!(find_blocked_lock(text), expected, "{text}");
    }
}

#[test]
fn shares_a_lock_only_if_the_updates_commute() {
    for (begin, clauses, is_shared) in [
        ("BEGIN", "balance = balance + 1 WHERE id = 2", true),
        ("BEGIN", "balance = balance - -1, visits = visits - 1 WHERE id = 2 RETURNING id", true),
        ("BEGIN", "balance = balance + 1, slots = slots - 1 WHERE code = 2", true),
        (READ_COMMITTED, "balance = balance + 1, visits = 3 WHERE id = 2", true),
        ("BEGIN", "balance = balance + 1, visits = 3 WHERE id = 2", false),
        ("BEGIN", "balance = balance - 1 WHERE id = 2", false),
        ("BEGIN", "balance = balance + nextval('numbers') WHERE id = 2", false),
        ("BEGIN", "balance = balance + 1 WHERE id = 2 RETURNING balance", false),
        ("BEGIN", "balance = balance + 1 WHERE id = 2 AND balance > 0", false),
        ("BEGIN", "balance = balance * 2 WHERE id = 2", false),
        ("BEGIN", "visits = slots + 1 WHERE id = 2", false),
        ("BEGIN", "slots = slots + 1 WHERE id = 2", false),
    ] {
        let text = format!("{begin}; UPDATE accounts SET {clauses}");
        let (mut first, mut second) = open_sessions(&text);
        assert_eq!(get_outcome(&mut second, &text) != BLOCKED, is_shared, "{text}");
        if is_shared {
            second.query_rows("COMMIT");
            assert_eq!(
                get_outcome(&mut first, "COMMIT; SELECT balance FROM accounts WHERE id = 2"),
                "22.00",
                "{text}"
            );
        }
    }
}

#[test]
fn computes_a_volatile_operand_once_and_only_for_an_existing_row() {
    let mut session = TestSession::new(SCHEMA);
    for id in [9, 2] {
        session.query_rows(&format!(
            "UPDATE accounts SET balance = balance + nextval('numbers') WHERE id = {id};
             UPDATE accounts SET visits = visits + nextval('numbers') WHERE id = {id}"
        ));
    }
    assert_eq!(
        session.query_rows("SELECT balance, visits FROM accounts WHERE id = 2"),
        ["21.00,2"]
    );
}

#[test]
fn conflicts_only_on_the_columns_that_a_write_uses() {
    let upsert = "INSERT INTO accounts VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET visits = 1";
    for (text, expected) in [
        ("UPDATE accounts SET visits = 1 WHERE id = 2", "5.00,1"),
        ("UPDATE accounts SET balance = balance - 5 WHERE id = 2", "0.00,0"),
        ("UPDATE accounts SET balance = balance - 6 WHERE id = 2", "23514"),
        ("UPDATE accounts SET balance = 1 WHERE id = 2", "40001"),
        ("UPDATE accounts SET visits = balance WHERE id = 2", "40001"),
        ("UPDATE accounts SET visits = 1 WHERE id = 2 AND balance > 0", "40001"),
        ("UPDATE accounts SET visits = 1 WHERE id = 2 RETURNING balance", "40001"),
        ("DELETE FROM accounts WHERE id = 2", ""),
        ("DELETE FROM accounts WHERE id = 2 RETURNING balance", "40001"),
        (upsert, "5.00,1"),
        (&format!("{upsert} WHERE accounts.balance > 0"), "40001"),
        (
            "MERGE INTO accounts USING (VALUES (2), (3)) source (key) ON id = key
             WHEN MATCHED AND balance <> 20 THEN UPDATE SET visits = 1",
            "40001",
        ),
    ] {
        let (mut frozen, mut other) = open_sessions("BEGIN; SELECT nextval('numbers')");
        other.query_rows("UPDATE accounts SET balance = 5 WHERE id = 2");
        let script = format!("{text}; COMMIT; SELECT balance, visits FROM accounts WHERE id = 2");
        assert_eq!(get_outcome(&mut frozen, &script), expected, "{text}");
    }
}

#[test]
fn foreign_keys_see_commits_after_the_snapshot() {
    let orphans =
        "SELECT count(*) FROM (TABLE holds UNION ALL SELECT account_id FROM entries) children
        WHERE account_id NOT IN (SELECT id FROM accounts)";
    let delete = "DELETE FROM accounts WHERE id = 2";
    for begin in ["BEGIN", READ_COMMITTED] {
        for (committed, text, expected) in [
            (delete, "INSERT INTO holds VALUES (2)", "23503"),
            ("INSERT INTO holds VALUES (2)", delete, "23503"),
            ("INSERT INTO entries VALUES (8, 2)", delete, ""),
        ] {
            let (mut frozen, mut other) =
                open_sessions(&format!("{begin}; SELECT nextval('numbers')"));
            other.query_rows(committed);
            assert_eq!(get_outcome(&mut frozen, text), expected, "{begin}; {text}");
            let is_conflict = begin == "BEGIN" && expected.is_empty();
            assert_eq!(
                get_outcome(&mut frozen, "COMMIT"),
                if is_conflict { "40001" } else { "" },
                "{begin}; {text}"
            );
            assert_eq!(other.query_rows(orphans), ["0"], "{begin}; {text}");
        }
    }
}

#[test]
fn waits_for_an_uncommitted_key() {
    let (_holder, mut other) = open_sessions(
        "BEGIN; INSERT INTO accounts (id, balance, code) VALUES (8, 0, 1.5); DELETE FROM accounts WHERE id = 1",
    );
    for (values, expected) in [
        ("9, 0, 1.500", BLOCKED),
        ("8, 0, NULL", BLOCKED),
        ("9, 0, 1", BLOCKED),
        ("9, 0, 2", ""),
        ("9, 0, NULL", "9"),
    ] {
        let text = format!(
            "INSERT INTO accounts (id, balance, code) VALUES ({values}) ON CONFLICT DO NOTHING RETURNING id"
        );
        assert_eq!(get_outcome(&mut other, &text), expected, "{values}");
    }
    assert_eq!(get_outcome(&mut other, "DELETE FROM entries"), BLOCKED);
}

#[test]
fn updates_the_rows_that_skip_locked_selects() {
    let (_holder, mut other) =
        open_sessions("BEGIN; SELECT FROM accounts WHERE id IN (1, 3) FOR UPDATE");
    let text = "UPDATE accounts SET visits = 1
        WHERE id IN (SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED);
        SELECT id FROM accounts WHERE visits = 1 ORDER BY id";
    assert_eq!(get_outcome(&mut other, text), "2 4");
}

#[test]
fn locks_the_tables_of_a_stable_function() {
    let function = "CREATE FUNCTION count_holds() RETURNS bigint STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM holds); END'";
    let (mut session, mut other) = open_sessions(function);
    session.query_rows("BEGIN; UPDATE accounts SET visits = count_holds() WHERE id = 2");
    assert_eq!(get_outcome(&mut other, "TRUNCATE holds"), BLOCKED);
    session.query_rows("COMMIT");
    other.query_rows("BEGIN; LOCK TABLE holds");
    assert_eq!(get_outcome(&mut session, "SELECT count_holds()"), BLOCKED);
}
