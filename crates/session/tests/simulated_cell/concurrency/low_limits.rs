//! Interleavings at low limits that the random histories reach only in a few seeds.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{EngineOptions, Limits};

use crate::cell::{SimulatedCell, simulate_with_options, sleep_millis};
use crate::client::{Client, Messages};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT id, id FROM generate_series(1, 1000) id;
    CREATE TABLE entries (id int PRIMARY KEY)";

fn run_with_limits(limits: Limits, scenario: impl AsyncFnOnce(Rc<SimulatedCell>)) {
    let mut options = EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() };
    options.escalation.limits = limits;
    simulate_with_options(0, None, options, scenario);
}

#[test]
fn pinning_a_table_does_not_pin_another_whose_lock_is_queued() {
    let limits = Limits { pinning_lock_count: 3, waiting_factor: 1000, ..Limits::default() };
    run_with_limits(limits, async |cell| {
        let (mut client, mut holder) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        client.query(SCHEMA).await;
        let double_balance = "UPDATE accounts SET balance = balance * 2 WHERE id = 9";
        holder.query(&format!("BEGIN; {double_balance}")).await;
        client.query("BEGIN ISOLATION LEVEL READ COMMITTED").await;
        client.query("DELETE FROM accounts WHERE id < 6").await;
        client.query("INSERT INTO entries SELECT generate_series(1, 5)").await;
        client.submit(Messages::new().query(&format!("{double_balance}; COMMIT")));
        sleep_millis(100).await;
        assert_eq!(holder.query("COMMIT").await, "COMMIT; idle");
        assert_eq!(client.receive().await, "UPDATE 1; COMMIT; idle");
        let answer = client.query("SELECT balance FROM accounts WHERE id = 9").await;
        assert_eq!(answer, "<balance>; (36); SELECT 1; idle");
    });
}

#[test]
fn validation_without_the_history_does_not_scan_a_dropped_index() {
    run_with_limits(Limits { history_bytes: 0, ..Limits::default() }, async |cell| {
        let (mut client, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        client.query(&format!("{SCHEMA}; CREATE INDEX by_balance ON accounts (balance)")).await;
        client.query("BEGIN; SELECT id FROM accounts WHERE balance = 7").await;
        assert_eq!(other.query("DROP INDEX by_balance").await, "DROP INDEX; idle");
        client.query("INSERT INTO entries VALUES (1); TABLE entries").await;
        other.query("INSERT INTO accounts VALUES (1001, 7)").await;
        assert_eq!(client.query("COMMIT").await, "ERROR 40001; idle");
    });
}
