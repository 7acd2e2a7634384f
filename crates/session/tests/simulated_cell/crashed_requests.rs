//! A request that a crash record names does not run again, in any session.

use crate::cell::{GATEWAYS, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const INSERT: &str = "INSERT INTO items VALUES ($1)";

/// Makes the crash record name the last request that has started.
fn record_crash(cell: &SimulatedCell) {
    cell.environment.crashed_request_hash.set(cell.environment.last_request_hash.get());
}

#[test]
fn a_repetition_is_refused_under_any_statement_name_and_other_values_run() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.send(Messages::new().parse("", INSERT).run_prepared("", &["1"]).sync()).await;
        record_crash(&cell);
        client.query("DELETE FROM items").await;
        for (is_prepared, value, expected) in [
            (false, "1", "FATAL 55000"),
            (true, "1", "FATAL 55000"),
            (true, "2", "bound; INSERT 0 1; idle"),
        ] {
            let mut other = Client::connect(&cell, 1).await;
            let mut messages = Messages::new().parse("named", INSERT);
            if is_prepared {
                assert_eq!(other.send(messages.sync()).await, "parsed; idle");
                messages = Messages::new();
            }
            assert_eq!(other.send(messages.run_prepared("named", &[value]).sync()).await, expected);
        }
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (2); SELECT 1; idle");
    });
}

#[test]
fn a_commit_is_refused_only_after_the_same_statements() {
    run_scenario(async |cell| {
        let run_transaction = async |id: u32| {
            let mut client = Client::connect(&cell, 1).await;
            client.query("BEGIN").await;
            client.query(&format!("INSERT INTO items VALUES ({id})")).await;
            client.query("COMMIT").await
        };
        let mut client = connect_with_table(&cell).await;
        run_transaction(1).await;
        record_crash(&cell);
        client.query("DELETE FROM items").await;
        assert_eq!(run_transaction(1).await, "FATAL 55000");
        assert_eq!(run_transaction(2).await, "COMMIT; idle");
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (2); SELECT 1; idle");
    });
}

#[test]
fn a_retry_gets_the_outcome_of_its_first_attempt() {
    for (should_adopt_tail, expected, row_count) in
        [(true, "INSERT 0 1; idle", 1), (false, "ERROR 40001; idle", 0)]
    {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            cell.get_log().set_stalled(true);
            client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
            sleep_millis(250).await;
            record_crash(&cell);
            cell.network.reset_connection(GATEWAYS[0], cell.get_owner_id(), true);
            cell.fail_over_to_new_process(should_adopt_tail);
            assert_eq!(client.receive().await, expected);
            let reply = client.query("SELECT count(*) FROM items").await;
            assert_eq!(reply, format!("<count>; ({row_count}); SELECT 1; idle"));
        });
    }
}
