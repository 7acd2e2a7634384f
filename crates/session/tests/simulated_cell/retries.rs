//! Requests that are in flight while their owner changes.

use crate::cell::{COMPUTE_NODES, GATEWAYS, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};

const LOCK: &str = "SELECT pg_advisory_lock(1)";
const UNLOCK: &str = "SELECT pg_advisory_unlock(1)";

/// Returns a session that holds lock 1, and a session that is running `waiting_query`.
async fn start_waiter(cell: &SimulatedCell, waiting_query: &str) -> (Client, Client) {
    let (mut holder, waiter) = (Client::connect(cell, 0).await, Client::connect(cell, 1).await);
    holder.query("CREATE TABLE items (id int); CREATE SEQUENCE ids").await;
    holder.query(LOCK).await;
    waiter.submit(Messages::new().query(waiting_query));
    sleep_millis(100).await;
    (holder, waiter)
}

/// `Retry::sent_after` decides about evicted `setval` marks as about evicted receipts, and the marks
/// are evicted after 32 sessions instead of 32,768.
#[test]
fn a_migration_keeps_a_waiter_that_is_older_than_an_eviction() {
    run_scenario(async |cell| {
        let query = format!("{LOCK}; SELECT setval('ids', 7)");
        let (mut holder, mut waiter) = start_waiter(&cell, &query).await;
        for _ in 0..2 {
            for _ in 0..40 {
                Client::connect(&cell, 0).await.query("SELECT setval('ids', 1)").await;
            }
            assert!(cell.migrate_sessions().await);
            cell.fail_over(false);
            sleep_millis(500).await;
        }
        holder.query(UNLOCK).await;
        let answer = waiter.receive().await;
        assert!(answer.ends_with("(7); SELECT 1; idle"), "{answer}");
    });
}

#[test]
fn a_migration_waits_for_a_waiter_whose_request_has_committed() {
    let cases = [("SELECT pg_advisory_lock(2);", false), ("", false), ("", true)];
    for (statement, is_retry) in cases {
        run_scenario(async |cell| {
            let query = format!("BEGIN; {statement} INSERT INTO items VALUES (1); COMMIT; {LOCK}");
            let (_holder, _waiter) = start_waiter(&cell, &query).await;
            if is_retry {
                cell.migrate_sessions().await;
                cell.fail_over(true);
                sleep_millis(500).await;
            }
            assert!(!cell.migrate_sessions().await, "{query}, is_retry={is_retry}");
        });
    }
}

/// Without a reset, the gateway first waits for the `Detached` of a handoff.
#[test]
fn a_request_that_outlives_two_silent_owners_is_resolved_but_not_run_again() {
    for (should_adopt_tail, expected) in [(true, "INSERT 0 1; idle"), (false, "ERROR 40001; idle")]
    {
        run_scenario(async |cell| {
            let set_cut = |node, is_cut| {
                GATEWAYS.iter().for_each(|&gateway| cell.network.set_cut(node, gateway, is_cut));
            };
            let mut client = Client::connect(&cell, 0).await;
            client.query("CREATE TABLE items (id int)").await;
            client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
            for should_adopt_tail in [false, should_adopt_tail] {
                cell.get_log().set_stalled(true);
                sleep_millis(250).await;
                COMPUTE_NODES.iter().for_each(|&node| set_cut(node, false));
                sleep_millis(500).await;
                set_cut(cell.get_owner_id(), true);
                cell.fail_over_to_new_process(should_adopt_tail);
            }
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn a_retry_undoes_no_setval_that_another_session_has_seen() {
    for observation in ["PERFORM setval('ids', 1000)", "PERFORM last_value FROM ids"] {
        run_scenario(async |cell| {
            let [mut first, mut second] =
                [Client::connect(&cell, 0).await, Client::connect(&cell, 1).await];
            first
                .query("CREATE SEQUENCE ids; CREATE TABLE migrations (version int PRIMARY KEY)")
                .await;
            let format_migration = |body: &str| {
                format!(
                    "DO $$ BEGIN IF NOT EXISTS (TABLE migrations) THEN
                        {body}; INSERT INTO migrations VALUES (1); END IF; END $$"
                )
            };
            let text = format_migration("PERFORM setval('ids', 1000); PERFORM pg_sleep(1)");
            first.submit(Messages::new().query(&text));
            sleep_millis(500).await;
            assert_eq!(second.query(&format_migration(observation)).await, "DO; idle");
            assert_eq!(first.receive().await, "ERROR 40001; idle");
            let answer = second.query("SELECT nextval('ids')").await;
            assert_eq!(answer, "<nextval>; (1001); SELECT 1; idle");
        });
    }
}

#[test]
fn a_takeover_skips_no_values_that_a_former_increment_has_reserved() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE SEQUENCE ids INCREMENT 10000").await;
        client.query("SELECT nextval('ids')").await;
        client.query("ALTER SEQUENCE ids INCREMENT 1").await;
        cell.fail_over(true);
        assert_eq!(client.query("SELECT nextval('ids')").await, "<nextval>; (2); SELECT 1; idle");
    });
}

#[test]
fn a_transaction_that_closes_its_own_cursor_runs_again() {
    for (earlier, closing, expected) in [
        ("SELECT", "CLOSE rows", "COMMIT; idle"),
        ("SELECT", "CLOSE ALL", "COMMIT; idle"),
        ("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "CLOSE rows", "COMMIT; idle"),
        ("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "CLOSE ALL", "ERROR 40001; failed"),
    ] {
        run_scenario(async |cell| {
            let [mut client, mut other] =
                [Client::connect(&cell, 0).await, Client::connect(&cell, 1).await];
            other.query("CREATE TABLE items AS SELECT 1 AS id").await;
            client.query(earlier).await;
            other.query("BEGIN; UPDATE items SET id = id * 2").await;
            client.submit(Messages::new().query(&format!(
                "BEGIN; DECLARE rows CURSOR FOR SELECT 1; {closing}; SELECT now();
                 UPDATE items SET id = id * 3; COMMIT"
            )));
            sleep_millis(100).await;
            other.query("COMMIT").await;
            let answer = client.receive().await;
            assert!(answer.ends_with(expected), "{earlier}; {closing}: {answer}");
        });
    }
}

#[test]
fn ddl_after_setval_restarts_unless_another_session_has_seen_the_value() {
    const READ: &str = "SELECT last_value FROM ids";
    for (earlier, observation, expected, next_value) in [
        ("SELECT", "SELECT", "DO; open", 12),
        ("SELECT", READ, "ERROR 40001; failed", 12),
        ("SELECT setval('ids', 5)", READ, "ERROR 40001; failed", 16),
    ] {
        run_scenario(async |cell| {
            let [mut client, mut other] =
                [Client::connect(&cell, 0).await, Client::connect(&cell, 1).await];
            other.query("CREATE SEQUENCE ids").await;
            client.query("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1").await;
            client.submit(Messages::new().query(&format!(
                "{earlier}; DO $$ BEGIN PERFORM setval('ids', (SELECT last_value + 10 FROM ids));
                    PERFORM pg_sleep(1); CREATE TEMPORARY TABLE batch (id int); END $$"
            )));
            sleep_millis(500).await;
            other.query(&format!("CREATE TEMPORARY TABLE unrelated (id int); {observation}")).await;
            let answer = client.receive().await;
            assert!(answer.ends_with(expected), "{earlier}, {observation}: {answer}");
            let answer = other.query("SELECT nextval('ids')").await;
            assert!(
                answer.contains(&format!("({next_value})")),
                "{earlier}, {observation}: {answer}"
            );
        });
    }
}
