//! asyncpg's pool resets a session after a commit, and raises any error from the call that has committed.

use crate::cell::{COMPUTE_NODES, GATEWAYS, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const INSERT: &str = "INSERT INTO items VALUES (1)";
const POOL_RESET: &str = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";

#[test]
fn overload_refuses_a_request_unless_it_only_resets_the_session() {
    let query = |text: &str| Messages::new().query(text);
    let parse_reset = || Messages::new().parse("reset", "RESET ALL");
    for (messages, expected_end) in [
        (query(POOL_RESET), "CLOSE CURSOR ALL; UNLISTEN; RESET; idle"),
        (query("discard all"), "DISCARD ALL; idle"),
        (Messages::new().run("UNLISTEN *").sync(), "UNLISTEN; idle"),
        (query(&format!("{POOL_RESET} {INSERT}")), "ERROR 53000; idle"),
        (query("SELECT pg_advisory_unlock_all() FROM items"), "SELECT 0; idle"),
        (query("SELECT pg_advisory_lock(2) FROM items"), "ERROR 53000; idle"),
        (query(&POOL_RESET.repeat(20)), "FATAL 08007"),
        (parse_reset().run_prepared("", &[]).sync(), "ERROR 53000; idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.query("CREATE TEMP TABLE drafts (id int); SELECT pg_advisory_lock(1)").await;
            client.send(Messages::new().parse("", INSERT).sync()).await;
            let mut busy_clients = Vec::new();
            for _ in 0..3 {
                let busy_client = Client::connect(&cell, 0).await;
                busy_client.submit(query("SELECT pg_sleep(5)"));
                busy_clients.push(busy_client);
            }
            sleep_millis(100).await;
            cell.get_owner().server.set_max_coroutine_count(4);
            let reply = client.send(messages).await;
            assert!(reply.ends_with(expected_end), "{reply}");
        });
    }
}

#[test]
fn a_held_reset_gets_no_retryable_error() {
    for text in [POOL_RESET, "DISCARD ALL", "ROLLBACK", ";"] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            for gateway in GATEWAYS {
                cell.network.set_cut(COMPUTE_NODES[0], gateway, true);
            }
            sleep_millis(1000).await;
            assert_eq!(client.query(text).await, "FATAL 08007", "{text}");
        });
    }
}

#[test]
fn a_reset_without_a_quorum_gets_no_retryable_error() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        cell.get_log().set_stalled(true);
        assert_eq!(client.query(POOL_RESET).await, "FATAL 08007");
    });
}

#[test]
fn a_quarantined_reset_gets_no_retryable_error() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.submit(Messages::new().query(POOL_RESET));
        for _ in 0..2 {
            cell.get_log().set_stalled(true);
            sleep_millis(250).await;
            cell.network.reset_connection(GATEWAYS[0], cell.get_owner_id(), true);
            cell.fail_over_to_new_process(true);
        }
        assert_eq!(client.receive().await, "FATAL 08007");
    });
}

#[test]
fn an_invalid_reset_or_one_inside_a_block_keeps_its_error() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        assert_eq!(client.query("CLOSE missing").await, "ERROR 34000; idle");
        assert_eq!(client.query("DEALLOCATE missing").await, "ERROR 26000; idle");
        client.query(&format!("BEGIN; {INSERT}")).await;
        cell.fail_over(true);
        assert_eq!(client.query(POOL_RESET).await, "ERROR 40001; failed");
    });
}

/// The reset of pools that keep prepared statements.
const PIECEWISE_RESET: &str = "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *;
    SELECT pg_advisory_unlock_all(); DISCARD PLANS; DISCARD SEQUENCES; DISCARD TEMP";

fn list_resets() -> [Messages; 4] {
    [
        Messages::new().query("DISCARD ALL"),
        Messages::new().query("/* pool */ DISCARD ALL"),
        Messages::new().run("/* pool */ DISCARD ALL").sync(),
        Messages::new().query(PIECEWISE_RESET),
    ]
}

async fn connect_with_session_state(cell: &SimulatedCell) -> Client {
    let mut client = connect_with_table(cell).await;
    let statements = "CREATE SEQUENCE ids; SELECT nextval('ids'), pg_advisory_lock(1); LISTEN jobs;
        CREATE TEMP TABLE report (id serial); DECLARE totals CURSOR WITH HOLD FOR SELECT 1;
        SET app.merchant_id = '7'";
    let reply = client.query(statements).await;
    assert!(reply.ends_with("SET; idle"), "{reply}");
    client
}

async fn assert_session_is_reset(client: &mut Client) {
    for (query, expected) in [
        ("TABLE report", "ERROR 42P01; idle"),
        ("SELECT lastval()", "ERROR 55000; idle"),
        ("FETCH totals", "ERROR 34000; idle"),
        ("DELETE FROM items", "DELETE 0; idle"),
        ("SELECT WHERE current_setting('app.merchant_id', true) = '7'", "SELECT 0; idle"),
    ] {
        let reply = client.query(query).await;
        assert!(reply.ends_with(expected), "{query}: {reply}");
    }
}

#[test]
fn a_reset_discards_all_state_of_a_read_only_session() {
    for reset in list_resets() {
        run_scenario(async |cell| {
            let mut client = connect_with_session_state(&cell).await;
            client.query("SET default_transaction_read_only = on").await;
            let reply = client.send(reset).await;
            assert!(!reply.contains("ERROR") && reply.ends_with("idle"), "{reply}");
            assert_session_is_reset(&mut client).await;
            // A takeover ends a session that still has a lock, a channel or a temporary table.
            cell.fail_over(true);
            assert_session_is_reset(&mut client).await;
        });
    }
}

#[test]
fn a_failed_reset_ends_the_session() {
    let after_rollback = ["ROLLBACK", "ABORT", "ROLLBACK TRANSACTION"].map(|rollback| {
        ("BEGIN", Messages::new().query(&format!("{rollback}; {PIECEWISE_RESET}")))
    });
    let other_forms = [
        Messages::new()
            .query("UNLISTEN*; SELECT /* pool */ pg_advisory_unlock_all (); DISCARD TEMP"),
        PIECEWISE_RESET.split(';').fold(Messages::new(), Messages::run).sync(),
    ];
    let resets = list_resets().into_iter().chain(other_forms).map(|reset| ("", reset));
    for (last_query, reset) in resets.chain(after_rollback) {
        run_scenario(async |cell| {
            let mut client = connect_with_session_state(&cell).await;
            client.query("SET lock_timeout = 100").await;
            client.query(last_query).await;
            let mut migration = Client::connect(&cell, 1).await;
            migration.query("BEGIN; CREATE TABLE other (id int)").await;
            let reply = client.send(reset).await;
            assert!(reply.ends_with("FATAL 08007"), "{reply}");
        });
    }
}

#[test]
fn a_later_error_in_the_pipeline_does_not_undo_discard_all() {
    run_scenario(async |cell| {
        let mut client = connect_with_session_state(&cell).await;
        let reply =
            client.send(Messages::new().run("DISCARD ALL").run("TABLE missing").sync()).await;
        assert!(reply.ends_with("ERROR 42P01; idle"), "{reply}");
        assert_session_is_reset(&mut client).await;
    });
}
