//! Which replies inside a transaction wait for a commit or a round, and which do not.

use crate::cell::{COMPUTE_NODES, GATEWAYS, run_scenario, sleep_millis};
use crate::client::{Client, Messages};

const SETUP: &str = "CREATE TABLE items (id int PRIMARY KEY, count int);
    INSERT INTO items VALUES (1, 0), (2, 0)";
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM items WHERE id = 0";

#[test]
fn a_statement_waits_only_for_the_commits_that_it_has_read() {
    for (statement, expected) in [
        ("UPDATE items SET count = 5 WHERE id = 2", "UPDATE 1; open"),
        ("UPDATE items SET count = 5 WHERE id = 1 AND count = 1", "ERROR 40001; failed"),
        ("INSERT INTO items VALUES (3)", "ERROR 40001; failed"),
    ] {
        run_scenario(async |cell| {
            let (mut client, writer) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client.query(SETUP).await;
            client.query("BEGIN; SELECT FROM items WHERE id = 0").await;
            cell.get_log().set_stalled(true);
            let text = "UPDATE items SET count = 1 WHERE id = 1; INSERT INTO items VALUES (3)";
            writer.submit(Messages::new().query(text));
            sleep_millis(20).await;
            client.submit(Messages::new().query(statement));
            sleep_millis(20).await;
            cell.fail_over(false);
            assert_eq!(client.receive().await, expected, "{statement}");
            assert_eq!(client.query("COMMIT").await, "ERROR 40001; idle", "{statement}");
        });
    }
}

#[test]
fn a_replaced_owner_sends_no_tag_at_read_committed() {
    const UPDATE: &str = "UPDATE items SET count = 1 WHERE id = 1";
    const FAILURE: &str = "ERROR 40001; failed";
    let cases = [
        (BEGIN.to_owned(), UPDATE.to_owned(), FAILURE),
        (BEGIN.to_owned(), format!("{UPDATE} RETURNING id"), FAILURE),
        (BEGIN.to_owned(), format!("{UPDATE}; TABLE items"), FAILURE),
        (BEGIN.to_owned(), format!("TABLE items; {UPDATE}"), FAILURE),
        (BEGIN.to_owned(), format!("{UPDATE}; DELETE FROM items WHERE id = 7"), FAILURE),
        (BEGIN.to_owned(), format!("{UPDATE}; INSERT INTO items VALUES (2)"), FAILURE),
        (format!("{BEGIN}; {UPDATE}"), "TABLE items".to_owned(), FAILURE),
        (
            format!("{BEGIN}; SAVEPOINT a; {UPDATE}; ROLLBACK TO a"),
            "COMMIT".to_owned(),
            "ERROR 40001; idle",
        ),
    ];
    for (first, second, expected) in &cases {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query(SETUP).await;
            client.query(first).await;
            // The gateway hears of the next owner only once the former one has stopped.
            cell.network.set_cut(COMPUTE_NODES[1], GATEWAYS[0], true);
            cell.change_owner(COMPUTE_NODES[1], 0);
            client.submit(Messages::new().query(second));
            sleep_millis(50).await;
            cell.network.set_cut(COMPUTE_NODES[1], GATEWAYS[0], false);
            assert_eq!(client.receive().await, *expected, "{first}; {second}");
        });
    }
}

#[test]
fn each_write_at_read_committed_needs_a_round() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(SETUP).await;
        for _ in 0..2 {
            client.query("BEGIN ISOLATION LEVEL READ COMMITTED").await;
            for _ in 0..2 {
                let round = cell.get_log().get_sent_round();
                client.query("UPDATE items SET count = count + 1").await;
                assert!(cell.get_log().get_sent_round() > round);
            }
            client.query("ROLLBACK").await;
        }
    });
}
