//! Guards that compare an early `localtimestamp` with the one that a later transaction has stored.

use crate::cell::{run_scenario, sleep_millis};
use crate::client::Client;

const INSERT_PAYMENT: &str = "INSERT INTO payments VALUES (now()) RETURNING paid_at";
const GUARDED_WRITES: [&str; 4] = [
    "UPDATE wallets SET balance = balance + 10, paid_at = localtimestamp
     WHERE id = 1 AND paid_at <= localtimestamp",
    "UPDATE wallets SET balance = balance + 10 WHERE id = 1 AND paid_at <= localtimestamp",
    "UPDATE wallets SET balance = balance + 10 WHERE id = 1 AND paid_at <= now()::timestamp",
    "INSERT INTO wallets VALUES (1, 10, localtimestamp) ON CONFLICT (id) DO UPDATE
     SET balance = wallets.balance + 10 WHERE wallets.paid_at <= localtimestamp",
];

fn check_guard(time_zone: &str, write: &str, later_value: &str, later_id: i32, expected: &str) {
    run_scenario(async |cell| {
        let (mut first, mut second) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        let schema = "CREATE TABLE payments (paid_at timestamptz);
            CREATE TABLE wallets (id int PRIMARY KEY, balance int, paid_at timestamp);
            INSERT INTO wallets VALUES (1, 100, '-infinity'), (2, 100, '-infinity')";
        first.query(schema).await;
        for client in [&mut first, &mut second] {
            assert_eq!(
                client.query(&format!("SET TIME ZONE '{time_zone}'")).await.find("ERROR"),
                None
            );
        }
        first.query(&format!("BEGIN; {INSERT_PAYMENT}")).await;
        sleep_millis(10).await;
        let later_write =
            format!("UPDATE wallets SET paid_at = {later_value} WHERE id = {later_id}");
        second.query(&format!("{INSERT_PAYMENT}; {later_write}")).await;
        let mut answer = String::new();
        for statement in ["SELECT FROM wallets WHERE id = 1 FOR UPDATE", write, "COMMIT"] {
            answer = first.query(statement).await;
            if answer.contains("ERROR") {
                break;
            }
        }
        assert!(answer.contains(expected), "{time_zone}, {later_value}, {write}: {answer}");
    });
}

/// These are the outcomes of PostgreSQL at `SERIALIZABLE`.
#[test]
fn rejects_guard_only_if_a_later_commit_has_changed_its_row() {
    for time_zone in ["UTC", "America/New_York", "Asia/Kolkata"] {
        for write in GUARDED_WRITES {
            for offset in ["0", "-1 minute", "15 minutes"] {
                let later_value = format!("localtimestamp + interval '{offset}'");
                check_guard(time_zone, write, &later_value, 1, "ERROR 40001");
                check_guard(time_zone, write, &later_value, 2, "COMMIT; idle");
            }
        }
    }
}
