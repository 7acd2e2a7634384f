//! The row and key locks that statements request from the host.

use celldb_sql::LockMode::{self, BlindUpdate, Delete, KeyShare, NoKeyUpdate, Share, Update};
use celldb_sql_types::SqlState;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(12, 2) NOT NULL CHECK (balance >= 0),
        slots integer CHECK (slots < 9), visits integer, code numeric UNIQUE);
    CREATE TABLE entries (id integer PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE CASCADE);
    INSERT INTO accounts SELECT n, 10 * n, 0, 0, n FROM generate_series(1, 5) n;
    INSERT INTO entries VALUES (7, 1)";

fn get_row_locks(sql: &str) -> Vec<(i64, LockMode)> {
    let mut database = Database::new(SCHEMA);
    database.run(sql).unwrap();
    database.host.row_locks.take()
}

#[test]
fn update_is_blind_only_if_concurrent_updates_cannot_change_its_result() {
    for (assignments, expected_mode) in [
        ("balance = balance + 1 WHERE id = 2", BlindUpdate),
        ("balance = balance - -1, visits = visits - 1 WHERE id = 2 RETURNING id", BlindUpdate),
        ("visits = 3 WHERE id = 2", NoKeyUpdate),
        ("balance = balance - 1 WHERE id = 2", NoKeyUpdate),
        ("balance = balance + 1 WHERE id = 2 RETURNING balance", NoKeyUpdate),
        ("balance = balance + 1 WHERE id = 2 AND balance > 0", NoKeyUpdate),
        ("balance = balance * 2 WHERE id = 2", NoKeyUpdate),
        ("visits = slots + 1 WHERE id = 2", NoKeyUpdate),
        ("slots = slots + 1 WHERE id = 2", NoKeyUpdate),
        ("code = code WHERE id = 2", NoKeyUpdate),
        ("code = 9 WHERE id = 2", Delete),
    ] {
        let locks = get_row_locks(&format!("UPDATE accounts SET {assignments}"));
        assert_eq!(locks, [(2, expected_mode)], "{assignments}");
    }
}

#[test]
fn locks_only_the_rows_up_to_the_limit() {
    let locks = get_row_locks("SELECT id FROM accounts ORDER BY balance DESC LIMIT 2 FOR SHARE");
    assert_eq!(locks, [(5, Share), (4, Share)]);
    let locks = get_row_locks(
        "SELECT 1 FROM accounts a JOIN entries e ON e.account_id = a.id FOR UPDATE OF e",
    );
    assert_eq!(locks, [(7, Update)]);
}

#[test]
fn skips_locked_rows_before_the_limit() {
    let mut database = Database::new(SCHEMA);
    database.host.busy_rowids = vec![1, 3];
    let next_ids = "SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
    assert_eq!(database.run(next_ids).unwrap(), ["2", "4"]);
    let update = format!("UPDATE accounts SET visits = 1 WHERE id IN ({next_ids}) RETURNING id");
    assert_eq!(database.run(&update).unwrap(), ["2", "4"]);
    let error = database.run("SELECT id FROM accounts FOR UPDATE NOWAIT").unwrap_err();
    assert_eq!((error.state, &*error.message), (SqlState::LOCK_NOT_AVAILABLE, "row 1 is locked"));
}

#[test]
fn foreign_keys_lock_the_other_table() {
    assert_eq!(get_row_locks("INSERT INTO entries VALUES (8, 3)"), [(3, KeyShare)]);
    assert_eq!(get_row_locks("DELETE FROM accounts WHERE id = 1"), [(1, Delete), (7, Delete)]);
}

#[test]
fn equal_keys_get_the_same_lock() {
    let mut database = Database::new(SCHEMA);
    let mut get_key_locks = |values| {
        let insert = format!(
            "INSERT INTO accounts (id, balance, code) VALUES {values} ON CONFLICT DO NOTHING"
        );
        database.run(&insert).unwrap();
        let key_locks = database.host.key_locks.take();
        database.run(&insert).unwrap();
        assert_eq!(database.host.key_locks.take(), [], "a key that a row has is not locked");
        database.run("DELETE FROM accounts WHERE id = 8").unwrap();
        key_locks
    };
    let first_locks = get_key_locks("(8, 0, 1.5)");
    assert_eq!(first_locks.len(), 2);
    assert_eq!(get_key_locks("(8, 1, 1.500)"), first_locks);
    assert_eq!(get_key_locks("(8, 1, NULL)"), first_locks[..1]);
}
