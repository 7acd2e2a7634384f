//! asyncpg's pool resets a session after a commit, and raises any error from the call that has committed.

use crate::cell::{COMPUTE_NODES, GATEWAYS, run_scenario, sleep_millis};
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
        (query("SELECT pg_advisory_unlock_all() FROM items"), "ERROR 53000; idle"),
        (query(&POOL_RESET.repeat(20)), "ERROR 53000; idle"),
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
