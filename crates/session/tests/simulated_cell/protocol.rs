//! The simple and extended query protocols, portals, cursors and prepared statements.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const THREE_ROWS: &str = "SELECT n FROM generate_series(1, 3) AS n";

#[test]
fn a_query_runs_its_statements_in_one_implicit_transaction() {
    run_scenario(async |cell| {
        connect_with_table(&cell)
            .await
            .check_queries(&[
                (" ; ", "empty; idle"),
                ("INSERT INTO items VALUES (1); SELEC", "ERROR 42601; idle"),
                (
                    "INSERT INTO items VALUES (1); INSERT INTO items VALUES (1)",
                    "INSERT 0 1; ERROR 23505; idle",
                ),
                (
                    "INSERT INTO items VALUES (2); COMMIT; SELECT missing",
                    "INSERT 0 1; WARNING 25P01; COMMIT; ERROR 42703; idle",
                ),
                ("SELECT * FROM items", "<id,name>; (2,NULL); SELECT 1; idle"),
                ("SELECT $1::integer", "ERROR 42P02; idle"),
            ])
            .await;
    });
}

#[test]
fn an_error_skips_to_the_next_sync_and_rolls_back() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let insert = |messages: Messages, id| messages.run_prepared("insert", &[id]);
        let messages = ["1", "x", "2"]
            .into_iter()
            .fold(Messages::new().parse("insert", "INSERT INTO items VALUES ($1)"), insert);
        let answer = client
            .send(
                insert(messages.query("SELECT 1").sync(), "3").sync().query("SELECT id FROM items"),
            )
            .await;
        assert_eq!(
            answer,
            "parsed; bound; INSERT 0 1; ERROR 22P02; idle; bound; INSERT 0 1; idle; <id>; (3); SELECT 1; idle"
        );
    });
}

#[test]
fn describes_statements_and_uses_binary_formats() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let messages = Messages::new()
            .parse("s", "INSERT INTO items VALUES ($1, $2) RETURNING *")
            .describe(b'S', "s");
        assert_eq!(client.send(messages.flush()).await, "parsed; parameters 23,25; <id,name>");
        let messages = Messages::new()
            .bind("p", "s", 1, &[&[0, 0, 0, 7], b"a"])
            .describe(b'P', "p")
            .execute("p", 0);
        assert_eq!(
            client.send(messages.sync()).await,
            r"bound; <id binary,name binary>; (\x00\x00\x00\x07,a); INSERT 0 1; idle"
        );
        let messages = Messages::new().parse("", "").describe(b'S', "").run_prepared("", &[]);
        assert_eq!(
            client.send(messages.sync()).await,
            "parsed; parameters ; no data; bound; empty; idle"
        );
    });
}

#[test]
fn rejects_misuse_of_statements_and_portals() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let start = Messages::new;
        let cases = [
            (start().parse("s", "DELETE FROM items").parse("s", "SELECT 2"), "parsed; ERROR 42P05"),
            (start().parse("", "SELECT 1; SELECT 2"), "ERROR 42601"),
            (start().run_prepared("missing", &[]), "ERROR 26000"),
            (start().run_prepared("s", &["1"]), "ERROR 08P01"),
            (start().execute("missing", 0), "ERROR 34000"),
            (start().bind("p", "s", 0, &[]).bind("p", "s", 0, &[]), "bound; ERROR 42P03"),
            (start().run_prepared("s", &[]).execute("", 0), "bound; DELETE 0; ERROR 55000"),
            (start().add_message(b'C', &[b"Ss\0"]).run_prepared("s", &[]), "closed; ERROR 26000"),
            (start().add_message(b'P', &[b"\0SELECT '\xff'\0\0\0"]), "ERROR 22021"),
            (start().add_message(b'B', &[b"truncated"]), "ERROR 08P01"),
        ];
        for (messages, expected) in cases {
            assert_eq!(client.send(messages.sync()).await, format!("{expected}; idle"));
        }
    });
}

#[test]
fn a_portal_has_side_effects_only_for_fetched_rows() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let messages = Messages::new()
            .query("CREATE SEQUENCE numbers")
            .query("BEGIN")
            .parse("s", "SELECT nextval('numbers') FROM generate_series(1, 100)")
            .bind("p", "s", 0, &[])
            .execute("p", 2)
            .query("SELECT last_value FROM numbers")
            .execute("p", 1);
        assert_eq!(
            client.send(messages.sync()).await,
            "CREATE SEQUENCE; idle; BEGIN; open; parsed; bound; (1); (2); suspended; \
             <last_value>; (2); SELECT 1; open; (3); suspended; open"
        );
        let answer = client.query("SELECT last_value FROM numbers").await;
        assert_eq!(answer, "<last_value>; (3); SELECT 1; open");
    });
}

#[test]
fn a_portal_returns_its_rows_in_parts() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let messages = Messages::new()
            .query("BEGIN")
            .parse("s", THREE_ROWS)
            .bind("p", "s", 0, &[])
            .execute("p", 2);
        assert_eq!(
            client.send(messages.sync()).await,
            "BEGIN; open; parsed; bound; (1); (2); suspended; open"
        );
        let messages =
            Messages::new().execute("p", 1).execute("p", 1).query("COMMIT").execute("p", 1);
        assert_eq!(
            client.send(messages.sync()).await,
            "(3); suspended; SELECT 0; COMMIT; idle; ERROR 34000; idle"
        );
        // This query would not finish, but no later Execute can ask for its other rows.
        let messages = Messages::new().parse("", "SELECT generate_series(1, 1000000000000)").bind(
            "",
            "",
            0,
            &[],
        );
        assert_eq!(
            client.send(messages.execute("", 1).sync()).await,
            "parsed; bound; (1); suspended; idle"
        );
    });
}

#[test]
fn cursors_follow_their_transactions() {
    run_scenario(async |cell| {
        Client::connect(&cell, 0)
            .await
            .check_queries(&[
                (&format!("DECLARE a CURSOR FOR {THREE_ROWS}"), "ERROR 25P01; idle"),
                (
                    &format!("BEGIN; DECLARE a CURSOR FOR {THREE_ROWS}"),
                    "BEGIN; DECLARE CURSOR; open",
                ),
                (
                    &format!("DECLARE held CURSOR WITH HOLD FOR {THREE_ROWS}"),
                    "DECLARE CURSOR; open",
                ),
                ("MOVE a; FETCH 5 FROM a; COMMIT", "MOVE 1; <n>; (2); (3); FETCH 2; COMMIT; idle"),
                ("FETCH a", "ERROR 34000; idle"),
                (
                    "FETCH held; CLOSE held; CLOSE held",
                    "<n>; (1); FETCH 1; CLOSE CURSOR; ERROR 34000; idle",
                ),
                // These rows exceed the memory of a spool.
                (
                    "BEGIN; DECLARE b BINARY CURSOR FOR SELECT generate_series(1, 50000) AS n",
                    "BEGIN; DECLARE CURSOR; open",
                ),
                (
                    "MOVE 49999 IN b; FETCH ALL b",
                    r"MOVE 49999; <n binary>; (\x00\x00\xc3P); FETCH 1; open",
                ),
            ])
            .await;
    });
}

#[test]
fn sql_prepare_shares_names_with_the_protocol() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client
            .check_queries(&[
                ("PREPARE sum (bigint) AS SELECT $1 + $2::integer AS n", "PREPARE; idle"),
                ("EXECUTE sum (1 + 1, '3')", "<n>; (5); SELECT 1; idle"),
                ("EXECUTE sum (1)", "ERROR 42601; idle"),
            ])
            .await;
        assert_eq!(
            client.send(Messages::new().run_prepared("sum", &["1", "2"]).sync()).await,
            "bound; (3); SELECT 1; idle"
        );
        client
            .check_queries(&[
                ("BEGIN; DISCARD ALL", "BEGIN; ERROR 25001; failed"),
                ("ROLLBACK", "ROLLBACK; idle"),
                ("DISCARD ALL", "DISCARD ALL; idle"),
                ("DEALLOCATE sum", "ERROR 26000; idle"),
            ])
            .await;
    });
}

fn add_random_message(messages: Messages, random: &mut StdRng) -> Messages {
    let texts = [
        "",
        "BEGIN",
        "COMMIT AND CHAIN",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT a",
        "ROLLBACK TO a",
        "RELEASE a",
        "SELECT 1 / 0",
        THREE_ROWS,
        "INSERT INTO items VALUES (1) RETURNING *",
        "DELETE FROM items",
        "COPY items FROM STDIN; COMMIT; SHOW ALL",
        "COPY items FROM STDIN",
        "COPY items TO STDOUT",
        "DECLARE a CURSOR WITH HOLD FOR TABLE items",
        "FETCH a",
        "CLOSE ALL",
        "PREPARE a AS SELECT 1",
        "EXECUTE a",
        "DISCARD ALL",
        "SET LOCAL TIME ZONE 'Asia/Tokyo'",
        "LOCK items",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
    ];
    let (text, name) = (*texts.choose(random).unwrap(), *["", "a"].choose(random).unwrap());
    let kind = *b"SP".choose(random).unwrap();
    match random.random_range(0..14) {
        0..=2 => messages.query(text),
        3 => messages.run(text),
        4 => messages.parse(name, text),
        5 => messages.bind(name, ["", "a"].choose(random).unwrap(), random.random_range(0..2), &[]),
        6 => messages.describe(kind, name),
        7 => messages.execute(name, random.random_range(0..3)),
        8 => messages.add_message(b'C', &[&[kind], name.as_bytes(), b"\0"]),
        9 => messages.copy_data(b"2\tb\n"),
        10 => messages.copy_done(),
        11 => messages
            .add_message(*b"QPBDECSf".choose(random).unwrap(), &[&random.random::<[u8; 3]>()]),
        _ => messages.sync(),
    }
}

#[test]
fn random_message_sequences_leave_the_session_usable() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let messages = (0..random.random_range(1..6))
                .fold(Messages::new(), |messages, _| add_random_message(messages, &mut random));
            let answer = client.send(messages.clone()).await;
            assert!(
                !answer.contains("FATAL") && !answer.contains("XX000"),
                "{answer} for {}",
                messages.0.escape_ascii()
            );
            if random.random_ratio(1, 30) {
                cell.fail_over(false);
            }
        }
        client.send(Messages::new().add_message(b'f', &[b"\0"]).sync().query("ROLLBACK")).await;
        client.check_queries(&[("SELECT 1 AS n", "<n>; (1); SELECT 1; idle")]).await;
    });
}

#[test]
fn a_cursor_cannot_continue_after_a_failed_fetch() {
    for (start, recovery, status) in [
        ("BEGIN; DECLARE rows CURSOR FOR QUERY; SAVEPOINT a", "ROLLBACK TO a", "failed"),
        ("DECLARE rows CURSOR WITH HOLD FOR QUERY", "", "idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let query = "SELECT repeat('x', 70000) FROM generate_series(1, 100)";
            client.query(&start.replace("QUERY", query)).await;
            client.submit(Messages::new().query("FETCH ALL rows"));
            sleep_millis(500).await;
            client.cancel();
            assert!(client.receive().await.ends_with(&format!("ERROR 57014; {status}")));
            client.query(recovery).await;
            assert_eq!(client.query("FETCH 1 rows").await, format!("ERROR 55000; {status}"));
            client.query(recovery).await;
            client.query("CLOSE ALL").await;
            assert_eq!(client.query("FETCH 1 rows").await, format!("ERROR 34000; {status}"));
        });
    }
}

#[test]
fn writes_composite_values_in_the_binary_format() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TYPE pair AS (number smallint, label text)").await;
        let text = "BEGIN; DECLARE c BINARY CURSOR FOR SELECT ROW(7, NULL)::pair AS p";
        client.query(text).await;
        let fields = r"\x00\x00\x00\x15\x00\x00\x00\x02\x00\x07\x00\x00\x00\x19\xff\xff\xff\xff";
        let expected = format!(r"<p binary>; (\x00\x00\x00\x02{fields}); FETCH 1; open");
        assert_eq!(client.query("FETCH c").await, expected);
    });
}
