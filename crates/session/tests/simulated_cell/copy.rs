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
