//! `COPY` in all formats.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const OPTION_LISTS: [&str; 5] = [
    "(FORMAT text)",
    "(FORMAT text, DELIMITER ',', NULL '', HEADER)",
    "(FORMAT csv, HEADER)",
    r"(FORMAT csv, QUOTE '''', ESCAPE '\', NULL 'n')",
    "(FORMAT binary)",
];

/// Replaces the table's rows with `data`, which it sends in messages of `chunk_length` bytes.
async fn copy_in(client: &mut Client, options: &str, data: &[u8], chunk_length: usize) -> String {
    let answer = client.query(&format!("DELETE FROM items; COPY items FROM STDIN {options}")).await;
    assert!(answer.ends_with("; copy in"), "{answer}");
    client
        .send(data.chunks(chunk_length).fold(Messages::new(), Messages::copy_data).copy_done())
        .await
}

async fn copy_out(client: &mut Client, options: &str) -> Vec<u8> {
    let answer =
        client.query(&format!("COPY (SELECT * FROM items ORDER BY id) TO STDOUT {options}")).await;
    assert!(answer.starts_with("copy out; copy done; COPY"), "{answer}");
    std::mem::take(&mut client.copied_data)
}

#[test]
fn converts_between_text_and_csv() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let text = b"1\ta\\tb\\\\\\101\\x42\\\nc\n2\t\\N\n3\t\n4\tx,\"y\"\n\\.\nignored";
        assert_eq!(copy_in(&mut client, "", text, 1).await, "COPY 4; idle");
        let csv = b"id,name\n1,\"a\tb\\AB\nc\"\n2,\n3,\"\"\n4,\"x,\"\"y\"\"\"\n";
        assert_eq!(copy_out(&mut client, "CSV HEADER").await, csv);
        assert_eq!(
            copy_in(&mut client, "(FORMAT csv, HEADER match, FORCE_NULL (name))", csv, 1).await,
            "COPY 4; idle"
        );
        assert_eq!(
            copy_out(&mut client, "").await,
            b"1\ta\\tb\\\\AB\\nc\n2\t\\N\n3\t\\N\n4\tx,\"y\"\n"
        );
    });
}

#[test]
fn rejects_malformed_data() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let cases: [(&str, &[u8], &str); 8] = [
            ("", b"1\n", "22P04"),
            ("", b"1\ta\tb\n", "22P04"),
            ("", b"x\ta\n", "22P02"),
            ("", b"1\t\\377\n", "22021"),
            ("", b"1\ta\n1\tb", "23505"),
            ("CSV", b"1,\"a\n", "22P04"),
            ("(HEADER match)", b"id\tother\n", "22P04"),
            ("BINARY", b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0", "22P04"),
        ];
        for (options, data, state) in cases {
            assert_eq!(
                copy_in(&mut client, options, data, 3).await,
                format!("ERROR {state}; idle"),
                "{}",
                data.escape_ascii()
            );
        }
    });
}

#[test]
fn follows_the_message_flow_of_both_protocols() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        assert_eq!(
            client.send(Messages::new().run("COPY items (id) FROM STDIN").sync()).await,
            "parsed; bound; copy in"
        );
        assert_eq!(
            client.send(Messages::new().copy_data(b"1\n").copy_done().sync()).await,
            "COPY 1; idle"
        );
        assert_eq!(
            client.query("COPY items (id) FROM STDIN; SELECT count(*) FROM items").await,
            "copy in"
        );
        assert_eq!(
            client.send(Messages::new().copy_data(b"2\n").copy_done()).await,
            "COPY 1; <count>; (2); SELECT 1; idle"
        );
        assert_eq!(client.query("COPY items (id) FROM STDIN").await, "copy in");
        assert_eq!(
            client.send(Messages::new().copy_data(b"3\n").add_message(b'f', &[b"\0"])).await,
            "ERROR 57014; idle"
        );
        client
            .check_queries(&[("SELECT count(*) FROM items", "<count>; (2); SELECT 1; idle")])
            .await;
    });
}

/// tokio-postgres takes the tag of a `COPY` for its outcome, and postgres.js that of any statement.
#[test]
fn sends_no_tag_for_the_last_statement_of_a_failed_commit() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("CREATE TABLE parts (id integer REFERENCES items INITIALLY DEFERRED)").await;
        let insertion = Messages::new().run("INSERT INTO parts VALUES (1)").sync();
        assert_eq!(client.send(insertion).await, "parsed; bound; ERROR 23503; idle");
        client.send(Messages::new().run("COPY parts FROM STDIN").sync()).await;
        let end = Messages::new().copy_data(b"1\n").copy_done().sync();
        assert_eq!(client.send(end).await, "ERROR 23503; idle");
        let copy_out = "COPY (INSERT INTO parts VALUES (1) RETURNING id) TO STDOUT";
        assert_eq!(client.query(copy_out).await, "copy out; ERROR 23503; idle");
    });
}

const RATE_SCHEMA: &str = "CREATE TABLE rates AS SELECT 1 AS rate;
    CREATE TABLE payments (id serial PRIMARY KEY, item integer REFERENCES items, rate integer);
    CREATE FUNCTION set_rate() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN SELECT rate INTO NEW.rate FROM rates; RETURN NEW; END';
    CREATE TRIGGER set_rate BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION set_rate();
    INSERT INTO items VALUES (1), (2), (3)";
const COPY_PAYMENTS: &str = "COPY payments (item) FROM STDIN";

#[test]
fn repeats_copy_outside_a_block_after_a_conflict() {
    // A change of the second row's parent moves the conflict from the commit to that row.
    for change in ["", "DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2)"] {
        for is_extended in [false, true] {
            run_scenario(async move |cell| {
                let (mut loader, mut writer) =
                    (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
                loader.query(RATE_SCHEMA).await;
                let (start, end) = (Messages::new(), Messages::new().copy_data(b"3\n").copy_done());
                let (start, end) = match is_extended {
                    true => (start.run(COPY_PAYMENTS).sync(), end.sync()),
                    false => (start.query(COPY_PAYMENTS), end),
                };
                loader.send(start).await;
                loader.send(Messages::new().copy_data(b"1\n")).await;
                writer.query(&format!("UPDATE rates SET rate = 2; {change}")).await;
                loader.send(Messages::new().copy_data(b"2\n")).await;
                assert_eq!(loader.send(end).await, "COPY 3; idle");
                let answer = loader.query("SELECT item, rate FROM payments ORDER BY id").await;
                assert_eq!(answer, "<item,rate>; (1,2); (2,2); (3,2); SELECT 3; idle");
            });
        }
    }
}

#[test]
fn does_not_repeat_copy_that_shares_its_transaction() {
    run_scenario(async |cell| {
        let (mut loader, mut writer) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        loader.query(RATE_SCHEMA).await;
        loader.send(Messages::new().run("INSERT INTO items VALUES (9)").query(COPY_PAYMENTS)).await;
        loader.send(Messages::new().copy_data(b"1\n")).await;
        writer.query("UPDATE rates SET rate = 2").await;
        assert_eq!(loader.send(Messages::new().copy_done()).await, "ERROR 40001; idle");
        let answer = loader.query("SELECT item FROM payments").await;
        assert_eq!(answer, "<item>; SELECT 0; idle");
    });
}

#[test]
fn repeated_copy_sends_only_the_notices_of_its_last_run() {
    run_scenario(async |cell| {
        let (mut loader, mut writer) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        loader
            .query(&RATE_SCHEMA.replace("RETURN NEW;", "RAISE NOTICE $$row$$; RETURN NEW;"))
            .await;
        loader.query(COPY_PAYMENTS).await;
        loader.send(Messages::new().copy_data(b"1\n")).await;
        writer.query("UPDATE rates SET rate = 2").await;
        assert_eq!(loader.send(Messages::new().copy_done()).await, "NOTICE 00000; COPY 1; idle");
    });
}

#[test]
fn does_not_repeat_copy_with_other_column_types() {
    run_scenario(async |cell| {
        let (mut loader, mut writer) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        loader.query(RATE_SCHEMA).await;
        loader.query(COPY_PAYMENTS).await;
        loader.send(Messages::new().copy_data(b"1\n")).await;
        writer.query("UPDATE rates SET rate = 2").await;
        writer.submit(Messages::new().query("ALTER TABLE payments DROP item, ADD item real"));
        sleep_millis(100).await;
        assert_eq!(loader.send(Messages::new().copy_done()).await, "ERROR 40001; idle");
    });
}

#[test]
fn random_rows_survive_a_round_trip_and_corrupt_data_fails_cleanly() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let mut random = StdRng::seed_from_u64(1);
        let pieces = ["\\", "N", ".", "n", "\"", "'", ",", "\t", "\n", "\r", "é"];
        for _ in 0..400 {
            let name: String = (0..random.random_range(1..6))
                .map(|_| *pieces.choose(&mut random).unwrap())
                .collect();
            let messages = Messages::new()
                .run("DELETE FROM items")
                .parse("", "INSERT INTO items VALUES (1, $1), (2, NULL)");
            client.send(messages.run_prepared("", &[&name]).sync()).await;
            let expected = client.query("SELECT * FROM items ORDER BY id").await;
            let options = OPTION_LISTS.choose(&mut random).unwrap();
            let mut data = copy_out(&mut client, options).await;
            assert_eq!(
                copy_in(&mut client, options, &data, random.random_range(1..9)).await,
                "COPY 2; idle"
            );
            assert_eq!(
                client.query("SELECT * FROM items ORDER BY id").await,
                expected,
                "{options}"
            );

            let index = random.random_range(0..data.len());
            data[index] = *[0, 0x7f, 0xff, b'\\', b'"', b'\n'].choose(&mut random).unwrap();
            let answer = copy_in(&mut client, options, &data, 5).await;
            assert!(
                answer.starts_with("COPY") || answer.starts_with("ERROR 2"),
                "{answer} for {}",
                data.escape_ascii()
            );
        }
    });
}

#[test]
fn requires_the_line_terminator_of_the_first_line() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        for chunk_length in [1, 100] {
            for terminator in ["\n", "\r\n", "\r"] {
                let data = ["id,name", "1,\"a\r\nb\"", "2,c", ""].join(terminator);
                let answer =
                    copy_in(&mut client, "CSV HEADER", data.as_bytes(), chunk_length).await;
                assert_eq!(answer, "COPY 2; idle", "{terminator:?}");
                assert_eq!(copy_out(&mut client, "CSV").await, b"1,\"a\r\nb\"\n2,c\n");
            }
        }
        for data in ["1,a\r\n2,b\n", "1,a\n2,b\r\n", "1,a\n2,b\rc\n"] {
            let answer = copy_in(&mut client, "CSV", data.as_bytes(), 100).await;
            assert!(answer.contains("22P04"), "{data:?}: {answer}");
        }
    });
}

#[test]
fn a_cancellation_between_two_messages_fails_the_copy() {
    for is_signalled in [false, true] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
            assert_eq!(client.query("COPY items (id) FROM STDIN").await, "copy in");
            client.send(Messages::new().copy_data(b"1\n")).await;
            if is_signalled {
                other
                    .query(
                        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query ^@ 'COPY'",
                    )
                    .await;
            } else {
                client.cancel();
            }
            assert_eq!(client.send(Messages::new().copy_done()).await, "ERROR 57014; idle");
            assert_eq!(client.query("TABLE items").await, "<id,name>; SELECT 0; idle");
        });
    }
}

#[test]
fn a_slow_copy_is_not_idle() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SET idle_in_transaction_session_timeout = 500").await;
        client.query("BEGIN; COPY items (id) FROM STDIN").await;
        sleep_millis(2000).await;
        let messages = Messages::new().copy_data(b"1\n").copy_done();
        assert_eq!(client.send(messages).await, "COPY 1; open");
        assert_eq!(client.receive().await, "FATAL 25P03");
    });
}

#[test]
fn a_missing_header_or_a_misplaced_end_marker_is_an_error() {
    let cases = [
        ("(FORMAT csv, HEADER MATCH)", "", "ERROR 22P04; idle"),
        ("(HEADER MATCH)", "\\.\n", "ERROR 22P04; idle"),
        ("(HEADER)", "", "COPY 0; idle"),
        ("", "C:\\.config\n", "ERROR 22P04; idle"),
        ("", "C:\\\\.config\n", "COPY 1; idle"),
        ("(FORMAT csv)", "a\n\\.", "COPY 2; idle"),
    ];
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE paths (path text)").await;
        for (options, data, expected) in cases {
            client.query(&format!("COPY paths FROM STDIN {options}")).await;
            let messages = Messages::new().copy_data(data.as_bytes()).copy_done();
            assert_eq!(client.send(messages).await, expected, "{options} {data}");
        }
    });
}

#[test]
fn no_function_shows_that_a_copy_runs_row_by_row() {
    let create_trigger = |time, volatility, body| {
        format!(
            "CREATE FUNCTION on_line() RETURNS trigger {volatility} LANGUAGE plpgsql
                AS $$ BEGIN {body}; RETURN NEW; END $$;
            CREATE TRIGGER on_line {time} INSERT ON lines FOR EACH ROW EXECUTE FUNCTION on_line()"
        )
    };
    let set_default = |volatility, table| {
        format!(
            "CREATE FUNCTION get_batch() RETURNS int {volatility} LANGUAGE sql
                AS 'SELECT count(*) FROM {table}';
            ALTER TABLE lines ALTER batch SET DEFAULT get_batch()"
        )
    };
    let log_line = create_trigger("AFTER", "", "INSERT INTO log DEFAULT VALUES");
    let check_sum = "IF (SELECT sum(amount) FROM lines) <> 0 THEN RAISE 'unbalanced'; END IF";
    // Each has PostgreSQL's values of `batch`.
    let cases = [
        (set_default("STABLE", "lines"), "(0); (0)"),
        (create_trigger("BEFORE", "STABLE", "NEW.batch := count(*) FROM lines"), "(0); (0)"),
        (create_trigger("AFTER", "", check_sum), "(NULL); (NULL)"),
        (format!("{}; {log_line}", set_default("", "log")), "(0); (0)"),
        (set_default("", "lines"), "(0); (1)"),
        (log_line, "(NULL); (NULL)"),
    ];
    for (definitions, expected) in cases {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let tables = "CREATE TABLE log (); CREATE TABLE lines
                (amount int, batch int, loaded_at timestamptz DEFAULT statement_timestamp())";
            assert!(!client.query(&format!("{tables}; {definitions}")).await.contains("ERROR"));
            client.query("COPY lines (amount) FROM STDIN").await;
            let answer = client.send(Messages::new().copy_data(b"5\n-5\n").copy_done()).await;
            assert_eq!(answer, "COPY 2; idle", "{definitions}");
            let answer = client.query("SELECT batch FROM lines ORDER BY amount DESC").await;
            assert_eq!(answer, format!("<batch>; {expected}; SELECT 2; idle"), "{definitions}");
            let answer =
                client.query("SELECT count(DISTINCT loaded_at) <= 1 AS ok FROM lines").await;
            assert_eq!(answer, "<ok>; (t); SELECT 1; idle");
        });
    }
}

#[test]
fn second_copy_sees_the_rows_of_the_first() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let setup = "CREATE FUNCTION has_name(text) RETURNS bool STABLE LANGUAGE sql
            AS 'SELECT EXISTS (SELECT FROM items WHERE name = $1)'; BEGIN";
        client.query(setup).await;
        for (data, expected) in
            [(b"1\ta\n2\tb\n", "COPY 2; open"), (b"3\tb\n4\tc\n", "COPY 1; open")]
        {
            client.query("COPY items FROM STDIN WHERE NOT has_name(name)").await;
            assert_eq!(client.send(Messages::new().copy_data(data).copy_done()).await, expected);
        }
    });
}

#[test]
fn function_of_a_copy_uses_an_index_that_is_built_meanwhile() {
    run_scenario(async |cell| {
        let (mut client, mut other) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        let setup = "CREATE TABLE blocked (name text); INSERT INTO blocked SELECT generate_series(1, 500);
            CREATE FUNCTION is_known(text) RETURNS bool STABLE LANGUAGE sql
                AS 'SELECT $1 IN (SELECT name FROM blocked WHERE name = $1 UNION SELECT name FROM items)'";
        client.query(setup).await;
        client.query("BEGIN; COPY items FROM STDIN WHERE NOT is_known(name)").await;
        client.send(Messages::new().copy_data(b"1\ta\n")).await;
        assert_eq!(other.query("CREATE INDEX ON blocked (name)").await, "CREATE INDEX; idle");
        let rest = Messages::new().copy_data(b"2\ta\n3\t7\n").copy_done();
        assert_eq!(client.send(rest).await, "COPY 2; open");
    });
}

#[test]
fn loads_row_types_and_the_arrays_of_another_database_in_the_binary_format() {
    const SCHEMA: &str = "CREATE TYPE state AS ENUM ('paid');
        CREATE TYPE price AS (amount float8, note text, due timestamptz, states state[]);
        CREATE TYPE entry AS (prices price[], price price);
        CREATE TABLE items (id int, states state[], price price, entries entry[])";
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let price = r#"ROW(0.1, 'a "b", \c', '2026-05-01 10:00+02', '{paid,NULL}')::price"#;
        let insert = format!(
            "{SCHEMA}; INSERT INTO items VALUES (2, '{{}}', '(,,,)', '{{}}'), (3, NULL, NULL, NULL);
             INSERT INTO items VALUES (1, '{{paid}}', {price}, ARRAY[ROW(ARRAY[{price}], NULL)::entry])"
        );
        let answer = client.query(&insert).await;
        assert!(!answer.contains("ERROR"), "{answer}");
        let (expected, data) =
            (copy_out(&mut client, "").await, copy_out(&mut client, "(FORMAT binary)").await);
        // The new types have other OIDs.
        client.query(&format!("DROP TABLE items; DROP TYPE entry, price, state; {SCHEMA}")).await;
        assert_eq!(copy_in(&mut client, "(FORMAT binary)", &data, 7).await, "COPY 3; idle");
        assert_eq!(copy_out(&mut client, "").await, expected);
        assert_eq!(copy_in(&mut client, "", &expected, 7).await, "COPY 3; idle");

        client.query("CREATE TYPE fee AS (amount int)").await;
        let answer = client.query("SELECT 'fee'::regtype::oid").await;
        let oid: u32 = answer.split(['(', ')']).nth(1).unwrap().parse().unwrap();
        let parse: [&[u8]; 2] = [b"\0SELECT WHERE ($1).amount = 5\0\0\x01", &oid.to_be_bytes()];
        let fee = [1, 23, 4, 5].map(i32::to_be_bytes).concat();
        let messages = Messages::new().add_message(b'P', &parse).bind("", "", 1, &[&fee]);
        let answer = client.send(messages.execute("", 0).sync()).await;
        assert!(answer.contains("SELECT 1"), "{answer}");
    });
}
