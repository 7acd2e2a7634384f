//! What clients see of a transaction that the server runs again.

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages};

const SCHEMA: &str = "CREATE TABLE prices (amount int); INSERT INTO prices VALUES (100);
    CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE events (id int)";

#[test]
fn notifications_are_those_of_the_attempt_that_commits() {
    for last_statement in ["SELECT 1", "CREATE TABLE drafts (id int)"] {
        for (is_interactive, expected) in [(false, "notification price_7; "), (true, "")] {
            run_scenario(async |cell| {
                let (mut client, mut other) =
                    (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
                client.query(SCHEMA).await;
                other.query("LISTEN price_7; LISTEN price_100").await;
                let start = "BEGIN; INSERT INTO events VALUES (1);
                    SELECT pg_notify('price_' || amount, '') FROM prices";
                let mut end = format!("SELECT pg_sleep(1); {last_statement}; COMMIT");
                if is_interactive {
                    client.query(start).await;
                } else {
                    end = format!("{start}; {end}");
                }
                client.submit(Messages::new().query(&end));
                sleep_millis(100).await;
                other.query("UPDATE prices SET amount = 7").await;
                let answer = client.receive().await;
                assert_eq!(answer.contains("ERROR 40001"), is_interactive, "{answer}");
                sleep_millis(100).await;
                let mut answer = other.query("SELECT 1").await;
                if !answer.ends_with("idle") {
                    answer = format!("{answer}; {}", other.receive().await);
                }
                assert_eq!(answer, format!("{expected}<?column?>; (1); SELECT 1; idle"));
            });
        }
    }
}

#[test]
fn a_held_cursor_keeps_records_and_its_error_rolls_back_the_commit() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(SCHEMA).await;
        let declare = "BEGIN; DECLARE rows CURSOR WITH HOLD FOR SELECT ROW(amount) FROM prices";
        client
            .check_queries(&[
                (declare, "BEGIN; DECLARE CURSOR; open"),
                (
                    "FETCH ALL rows; COMMIT; CLOSE rows",
                    "<row>; ((100)); FETCH 1; COMMIT; CLOSE CURSOR; idle",
                ),
                (declare, "BEGIN; DECLARE CURSOR; open"),
                ("COMMIT", "COMMIT; idle"),
                ("FETCH ALL rows; CLOSE rows", "<row>; ((100)); FETCH 1; CLOSE CURSOR; idle"),
                (&declare.replace("amount", "1 / (amount - 100)"), "BEGIN; DECLARE CURSOR; open"),
                ("INSERT INTO events VALUES (1); COMMIT", "INSERT 0 1; ERROR 22012; idle"),
                ("TABLE events", "<id>; SELECT 0; idle"),
            ])
            .await;
    });
}

#[test]
fn a_retry_stops_no_writer_while_it_waits_for_its_client() {
    for last_statement in ["SELECT 1", "COPY prices FROM STDIN"] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client.query(&format!("{SCHEMA}; INSERT INTO orders VALUES (1, 0), (2, 0)")).await;
            other.query("BEGIN; UPDATE orders SET amount = 1 WHERE id = 1 RETURNING amount").await;
            client.submit(Messages::new().query(&format!(
                "BEGIN; TABLE events; SELECT amount FROM orders WHERE id = 1;
                 DELETE FROM orders WHERE id = 1; {last_statement}"
            )));
            sleep_millis(100).await;
            other.query("COMMIT; SET lock_timeout = '1s'").await;
            sleep_millis(100).await;
            let writes = "INSERT INTO events VALUES (1); DELETE FROM orders WHERE id = 2";
            assert_eq!(other.query(writes).await, "INSERT 0 1; DELETE 1; idle");
            assert_eq!(other.query("DELETE FROM orders").await, "ERROR 55P03; idle");
            assert_eq!(other.query("LOCK orders; SELECT 1").await, "ERROR 55P03; idle");
            assert!(client.receive().await.contains("(1); SELECT 1; DELETE 1"));
        });
    }
}

#[test]
fn a_small_transaction_is_retried_behind_the_large_result_of_an_earlier_one() {
    for earlier_length in [65_400, 65_460, 65_490] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client.query(SCHEMA).await;
            other.query("BEGIN; UPDATE prices SET amount = 7 RETURNING amount").await;
            let messages = Messages::new()
                .query(&format!("SELECT repeat('x', {earlier_length})"))
                .query("TABLE prices; UPDATE prices SET amount = amount + 1 RETURNING amount");
            client.submit(messages);
            sleep_millis(100).await;
            other.query("COMMIT").await;
            let answer = client.receive().await;
            let expected = "SELECT 1; idle; <amount>; (7); SELECT 1; <amount>; (8); UPDATE 1; idle";
            assert!(answer.ends_with(expected), "{}", answer.replace('x', ""));
        });
    }
}

#[test]
fn validation_and_create_table_as_delay_no_writer_although_they_call_a_function() {
    for (statement, expected) in [
        ("ALTER TABLE prices VALIDATE CONSTRAINT is_small", "ALTER TABLE; idle"),
        ("CREATE TABLE verdicts AS SELECT is_allowed(amount) FROM prices", "SELECT 1; idle"),
    ] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            let definitions = "CREATE FUNCTION is_allowed(value int) RETURNS bool LANGUAGE sql
                AS 'SELECT pg_sleep(value / 100); SELECT count(*) = 0 FROM events';
                ALTER TABLE prices ADD CONSTRAINT is_small CHECK (is_allowed(amount)) NOT VALID";
            client.query(&format!("{SCHEMA}; {definitions}")).await;
            client.submit(Messages::new().query(statement));
            sleep_millis(100).await;
            assert_eq!(other.query("INSERT INTO prices VALUES (2)").await, "INSERT 0 1; idle");
            sleep_millis(100).await;
            assert_eq!(client.count_unread_replies(), 0);
            // A retry would take another second.
            sleep_millis(1200).await;
            assert_eq!(client.count_unread_replies(), 1);
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn the_parameter_now_orders_a_ledger_like_the_function() {
    run_scenario(async |cell| {
        let (mut first, mut second) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        first.query("CREATE TABLE entries (time timestamptz, balance int)").await;
        first.query("INSERT INTO entries VALUES ('2020-01-01', 100)").await;
        let insert =
            "INSERT INTO entries SELECT $1, balance + $2 FROM entries ORDER BY time DESC LIMIT 1";
        let post =
            |amount| Messages::new().parse("", insert).run_prepared("", &["now", amount]).sync();
        first.query("BEGIN").await;
        assert!(first.send(post("-80")).await.contains("INSERT 0 1"));
        assert!(second.send(post("0")).await.contains("INSERT 0 1"));
        assert_eq!(first.query("COMMIT").await, "ERROR 40001; idle");
    });
}

#[test]
fn a_retry_that_waits_for_an_advisory_lock_lets_its_holder_write() {
    // In the second case, the retry takes another key than the first attempt.
    for (key, next_key) in [("1", 1), ("(SELECT amount / 100 FROM prices)", 2)] {
        run_scenario(async |cell| {
            let (mut client, mut first, mut second) = (
                Client::connect(&cell, 0).await,
                Client::connect(&cell, 1).await,
                Client::connect(&cell, 1).await,
            );
            let raise = "UPDATE prices SET amount = amount + 100";
            client.query(SCHEMA).await;
            first.query("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
            client.submit(Messages::new().query(&format!(
                "BEGIN; TABLE prices; SELECT pg_advisory_xact_lock({key}); {raise}; COMMIT"
            )));
            sleep_millis(100).await;
            second.submit(Messages::new().query(&format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock({next_key})"
            )));
            sleep_millis(100).await;
            first.query(&format!("{raise}; COMMIT")).await;
            second.receive().await;
            sleep_millis(100).await;
            assert_eq!(second.query(&format!("{raise}; COMMIT")).await, "UPDATE 1; COMMIT; idle");
            let answer = client.receive().await;
            assert!(answer.contains("(300)") && answer.ends_with("COMMIT; idle"), "{answer}");
        });
    }
}

#[test]
fn a_request_that_has_read_a_row_with_a_later_id_runs_again_with_a_new_one() {
    run_scenario(async |cell| {
        let (mut client, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        client.query(&format!("{SCHEMA}; INSERT INTO orders VALUES (1, 0)")).await;
        client.query("CREATE SEQUENCE ids; CREATE TABLE entries (id int, amount int)").await;
        let post = "SELECT nextval('ids'); SELECT amount FROM orders WHERE id = 1 FOR UPDATE;
            UPDATE orders SET amount = amount + 1 WHERE id = 1;
            INSERT INTO entries SELECT lastval(), amount FROM orders WHERE id = 1; COMMIT";
        other.query("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE").await;
        client.submit(Messages::new().query(&format!("BEGIN; {post}")));
        sleep_millis(100).await;
        assert!(other.query(post).await.ends_with("COMMIT; idle"));
        assert!(client.receive().await.ends_with("COMMIT; idle"));
        let query = "SELECT string_agg(id || ':' || amount, ' ' ORDER BY id) FROM entries";
        assert_eq!(other.query(query).await, "<string_agg>; (2:1 3:2); SELECT 1; idle");
    });
}

#[test]
fn a_request_that_runs_again_for_an_early_id_waits_only_for_its_rows() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for index in 0..4 {
            clients.push(Client::connect(&cell, index % 2).await);
        }
        let [client, first, second, open_writer] = &mut clients[..] else { unreachable!() };
        client
            .query(&format!("{SCHEMA}; INSERT INTO orders VALUES (1, 0); CREATE SEQUENCE ids"))
            .await;
        open_writer.query("BEGIN; INSERT INTO prices VALUES (1)").await;
        let take_id = "INSERT INTO events VALUES (nextval('ids'))";
        let credit = "UPDATE orders SET amount = amount + 1 WHERE id = 1 RETURNING amount";
        first.query(&format!("BEGIN; {credit}")).await;
        client.submit(Messages::new().query(&format!("{take_id}; {credit}")));
        sleep_millis(100).await;
        second.submit(Messages::new().query(&format!("BEGIN; {credit}")));
        sleep_millis(100).await;
        first.query(&format!("{take_id}; COMMIT")).await;
        assert!(second.receive().await.ends_with("(2); UPDATE 1; open"));
        sleep_millis(100).await;
        // The second attempt has no id yet, so this commit cannot make it fail too.
        second.query(&format!("{take_id}; COMMIT")).await;
        assert!(client.receive().await.ends_with("(3); UPDATE 1; idle"));
        let answer = client.query("SELECT id FROM events ORDER BY id").await;
        assert_eq!(answer, "<id>; (2); (3); (4); SELECT 3; idle");
        assert_eq!(client.query("SELECT currval('ids')").await, "<currval>; (4); SELECT 1; idle");
    });
}

#[test]
fn a_request_that_runs_again_for_an_early_id_keeps_its_limits_on_lock_waits() {
    const LOCK: &str = "SELECT FROM prices FOR UPDATE";
    for (statements, expected) in [
        (format!("{LOCK} SKIP LOCKED"), "UPDATE 1; idle"),
        (format!("{LOCK} NOWAIT"), "55P03"),
        (format!("SELECT set_config('lock_timeout', '1s', true); {LOCK}"), "55P03"),
        (format!("SET LOCAL lock_timeout = '1s'; {LOCK}"), "55P03"),
        (format!("SET statement_timeout = '1s'; {LOCK}"), "57014"),
    ] {
        run_scenario(async |cell| {
            let mut clients = Vec::new();
            for index in 0..3 {
                clients.push(Client::connect(&cell, index % 2).await);
            }
            let [client, first, second] = &mut clients[..] else { unreachable!() };
            client
                .query(&format!("{SCHEMA}; INSERT INTO orders VALUES (1, 0); CREATE SEQUENCE ids"))
                .await;
            let take_id = "INSERT INTO events VALUES (nextval('ids'))";
            let credit = "UPDATE orders SET amount = amount + 1 WHERE id = 1 RETURNING amount";
            first.query(&format!("BEGIN; {credit}")).await;
            client.submit(Messages::new().query(&format!("{take_id}; {statements}; {credit}")));
            sleep_millis(100).await;
            // It gets the row between the two attempts, and keeps it.
            second.submit(Messages::new().query(&format!("BEGIN; {LOCK}")));
            sleep_millis(100).await;
            first.query(&format!("{take_id}; COMMIT")).await;
            assert!(second.receive().await.ends_with("open"));
            let answer = client.receive().await;
            assert!(answer.contains(expected), "{statements}: {answer}");
        });
    }
}

/// As in PostgreSQL at `SERIALIZABLE`.
#[test]
fn an_unprepared_posting_fails_behind_a_later_request_id() {
    run_scenario(async |cell| {
        let (mut client, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        client.query(&format!("{SCHEMA}; INSERT INTO orders VALUES (1, 0)")).await;
        client.query("CREATE SEQUENCE ids; CREATE TABLE entries (id serial, amount int)").await;
        client.query("BEGIN; SELECT nextval('ids')").await;
        other.query("BEGIN; SELECT nextval('ids')").await;
        for (client, expected) in [(&mut other, "COMMIT; idle"), (&mut client, "ERROR 40001; idle")]
        {
            client.query("SELECT * FROM orders WHERE id = 1 FOR UPDATE").await;
            client.query("SELECT sum(amount) FROM entries WHERE amount < 0").await;
            client.query("SELECT * FROM entries ORDER BY id DESC LIMIT 1").await;
            client.query("INSERT INTO entries (amount) VALUES (-5)").await;
            assert_eq!(client.query("COMMIT").await, expected);
        }
    });
}
