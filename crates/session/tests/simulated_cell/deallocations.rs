//! psycopg deallocates statements after a commit, and raises any error from the call that has committed.

use crate::cell::{COMPUTE_NODES, GATEWAYS, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const INSERT: &str = "INSERT INTO items VALUES (1)";
const PARTIAL_ROLLBACK: &str =
    "BEGIN; INSERT INTO items VALUES (1); SAVEPOINT a; ROLLBACK TO a; COMMIT";

async fn connect_with_statements(cell: &SimulatedCell, statement_count: usize) -> Client {
    let mut client = connect_with_table(cell).await;
    for index in 0..statement_count {
        client.send(Messages::new().parse(&format!("_pg3_{index}"), "SELECT 1").sync()).await;
    }
    client
}

fn isolate_gateway(cell: &SimulatedCell) {
    for peer in [GATEWAYS[1], COMPUTE_NODES[0]] {
        cell.network.set_cut(GATEWAYS[0], peer, true);
    }
}

#[test]
fn a_held_deallocation_gets_no_retryable_error() {
    let close_statement = || Messages::new().add_message(b'C', &[b"Sname\0"]);
    for (messages, expected) in [
        (Messages::new().query("DEALLOCATE ALL"), "FATAL 08007"),
        (Messages::new().query("deallocate name;"), "FATAL 08007"),
        (Messages::new().run("DEALLOCATE name").sync(), "FATAL 08007"),
        (close_statement().sync(), "FATAL 08007"),
        (close_statement().run(INSERT).sync(), "FATAL 57P03"),
        (Messages::new().query(&format!("DEALLOCATE ALL; {INSERT}")), "FATAL 57P03"),
        (Messages::new().sync(), "FATAL 57P03"),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            for gateway in GATEWAYS {
                cell.network.set_cut(COMPUTE_NODES[0], gateway, true);
            }
            sleep_millis(1000).await;
            assert_eq!(client.send(messages).await, expected);
        });
    }
}

#[test]
fn an_idle_session_gets_no_retryable_error() {
    let chained_commit = format!("{PARTIAL_ROLLBACK}; BEGIN; SELECT 1");
    for query in ["", INSERT, PARTIAL_ROLLBACK, &chained_commit, "DROP TABLE items", "DISCARD ALL"]
    {
        for statement_count in [0, 1, 100, 101] {
            run_scenario(async |cell| {
                let mut client = connect_with_statements(&cell, statement_count).await;
                client.query("").await;
                client.query(query).await;
                isolate_gateway(&cell);
                assert_eq!(client.receive().await, "FATAL 08007", "{statement_count}, {query:?}");
            });
        }
    }
}

#[test]
fn a_held_deallocation_after_a_chained_commit_gets_no_retryable_error() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query(&format!("BEGIN; {INSERT}; COMMIT AND CHAIN")).await;
        for gateway in GATEWAYS {
            cell.network.set_cut(COMPUTE_NODES[0], gateway, true);
        }
        sleep_millis(1000).await;
        assert_eq!(client.query("DEALLOCATE ALL").await, "FATAL 08007");
    });
}

#[test]
fn a_deallocation_needs_no_quorum() {
    run_scenario(async |cell| {
        let mut client = connect_with_statements(&cell, 1).await;
        client.query(PARTIAL_ROLLBACK).await;
        cell.get_log().set_stalled(true);
        assert_eq!(client.query("DEALLOCATE ALL").await, "DEALLOCATE ALL; idle");
    });
}

#[test]
fn an_idle_session_keeps_the_state_of_a_termination_or_a_timeout() {
    run_scenario(async |cell| {
        let mut client = connect_with_statements(&cell, 1).await;
        let terminate = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE pid <> pg_backend_pid()";
        Client::connect(&cell, 1).await.query(terminate).await;
        assert_eq!(client.receive().await, "FATAL 57P01");
    });
    run_scenario(async |cell| {
        let mut client = connect_with_statements(&cell, 1).await;
        client.query("BEGIN; COMMIT AND CHAIN").await;
        assert_eq!(client.receive().await, "FATAL 25P03");
    });
}

#[test]
fn a_transient_error_at_a_sync_ends_the_session() {
    for (statement_count, has_flush, expected) in
        [(1, true, "FATAL 40001"), (0, true, "FATAL 40001"), (1, false, "idle")]
    {
        run_scenario(async |cell| {
            let mut client = connect_with_statements(&cell, statement_count).await;
            let insert = Messages::new().run(INSERT);
            client.send(if has_flush { insert.flush() } else { insert.sync() }).await;
            cell.fail_over(true);
            assert_eq!(client.send(Messages::new().sync().flush()).await, expected);
        });
    }
}
