//! A Sync that ends an implicit transaction whose results a Flush has already requested.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const INSERT: &str = "INSERT INTO items SELECT count(*) FROM items RETURNING id";

#[test]
fn a_lost_query_succeeds_and_a_lost_write_ends_the_session() {
    let create_close = |target: &[u8]| Messages::new().add_message(b'C', &[target]);
    for (prefix, query_answer) in [
        (Messages::new(), "idle"),
        (Messages::new().flush(), "idle"),
        (create_close(b"P\0"), "closed; idle"),
        (create_close(b"Sevicted\0"), "closed; idle"),
    ] {
        for (text, expected) in [("TABLE items", query_answer), (INSERT, "FATAL 40001")] {
            run_scenario(async |cell| {
                let mut client = connect_with_table(&cell).await;
                client.send(Messages::new().run(text).flush()).await;
                cell.fail_over(true);
                assert_eq!(client.send(prefix.clone().sync()).await, expected, "{text}");
            });
        }
    }
}

#[test]
fn a_conflict_ends_the_session() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.send(Messages::new().run(INSERT).flush()).await;
        Client::connect(&cell, 1).await.query("INSERT INTO items VALUES (7)").await;
        assert_eq!(client.send(Messages::new().sync()).await, "FATAL 40001");
    });
}

/// The cases are node-postgres's `rows`, psycopg, postgres.js's cursor and pg-cursor.
#[test]
fn a_conflict_keeps_only_the_session_of_a_paged_query() {
    for (portal, target, row_limit, expected) in [
        ("", b'P', 1, "ERROR 40001; idle"),
        ("", b'P', 0, "FATAL 40001"),
        ("", b'S', 1, "FATAL 40001"),
        ("C_1", b'P', 1, "FATAL 40001"),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            let query = Messages::new().parse("", INSERT).bind(portal, "", 0, &[]);
            client.send(query.describe(target, portal).execute(portal, row_limit).flush()).await;
            if row_limit > 0 {
                client.send(Messages::new().execute(portal, row_limit).flush()).await;
            }
            Client::connect(&cell, 1).await.query("INSERT INTO items VALUES (7)").await;
            assert_eq!(client.send(Messages::new().sync()).await, expected);
        });
    }
}

#[test]
fn a_deferred_constraint_keeps_the_session() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("CREATE TABLE parts (id int REFERENCES items INITIALLY DEFERRED)").await;
        let insert = Messages::new().run("INSERT INTO parts VALUES (1)").flush();
        assert_eq!(client.send(insert).await, "parsed; bound; INSERT 0 1");
        assert_eq!(client.send(Messages::new().sync()).await, "ERROR 23503; idle");
    });
}

/// asyncpg and postgres.js send a Flush after the Describe of a plain statement.
#[test]
fn a_failover_after_a_description_keeps_the_session() {
    for (messages, expected) in [
        (Messages::new(), "idle"),
        (Messages::new().run_prepared("", &[]), "bound; (0); INSERT 0 1; idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.send(Messages::new().parse("", INSERT).describe(b'S', "").flush()).await;
            cell.fail_over(true);
            assert_eq!(client.send(messages.sync()).await, expected);
        });
    }
}

#[test]
fn a_lost_query_succeeds_after_a_live_read_of_an_earlier_transaction() {
    for earlier_text in [
        "SELECT nextval('ids')",
        "SELECT nextval('ids') / 0",
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT pg_advisory_lock(1), pg_advisory_unlock(1)",
    ] {
        for (text, expected) in [("TABLE items", "idle"), ("SELECT nextval('ids')", "FATAL 40001")]
        {
            run_scenario(async |cell| {
                let mut client = connect_with_table(&cell).await;
                client.query("CREATE SEQUENCE ids").await;
                client.query(earlier_text).await;
                client.send(Messages::new().run(text).flush()).await;
                cell.fail_over(true);
                let actual = client.send(Messages::new().sync()).await;
                assert_eq!(actual, expected, "{text} after {earlier_text}");
            });
        }
    }
}

#[test]
fn a_statement_before_the_sync_gets_the_error_and_keeps_the_session() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.send(Messages::new().run(INSERT).flush()).await;
        cell.fail_over(true);
        let actual = client.send(Messages::new().run(INSERT).sync()).await;
        assert!(actual.ends_with("ERROR 40001; idle"), "{actual}");
        assert_eq!(client.query("TABLE items").await, "<id,name>; SELECT 0; idle");
    });
}
