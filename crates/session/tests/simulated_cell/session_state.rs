//! Notifications and temporary objects, which last only while their session keeps its owner.

use crate::cell::{
    COMPUTE_NODES, GATEWAYS, LAST_PROCESS_ID, SimulatedCell, run_scenario, sleep_millis,
};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

async fn connect_listener(cell: &SimulatedCell) -> Client {
    let mut listener = Client::connect(cell, 1).await;
    listener.check_queries(&[("LISTEN jobs", "LISTEN; idle")]).await;
    listener
}

async fn receive_payloads(listener: &mut Client) -> Vec<String> {
    sleep_millis(100).await;
    let mut payloads = Vec::new();
    while listener.count_unread_replies() > 0 {
        let answer = listener.receive().await.replace("notification jobs ", "");
        payloads.extend(answer.split("; ").map(str::to_owned));
    }
    payloads
}

#[test]
fn only_committed_notifications_are_delivered() {
    let scripts: [(&str, &[&str]); 6] = [
        ("NOTIFY jobs, 'a'; NOTIFY other; NOTIFY jobs, 'b'; NOTIFY jobs, 'a'", &["a", "b"]),
        ("SELECT pg_notify('jobs', 'a')", &["a"]),
        ("NOTIFY jobs, 'a'; SELECT 1 / 0", &[]),
        ("BEGIN; NOTIFY jobs, 'a'; SAVEPOINT s; NOTIFY jobs, 'b'; ROLLBACK TO s; COMMIT", &["a"]),
        ("DO $$ BEGIN NOTIFY jobs, 'a'; RAISE ''; EXCEPTION WHEN others THEN END $$", &[]),
        ("DO $$ BEGIN NOTIFY jobs, 'a'; END $$", &["a"]),
    ];
    run_scenario(async |cell| {
        cell.start_readers();
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, connect_listener(&cell).await);
        for (script, expected) in scripts {
            client.query(script).await;
            assert_eq!(receive_payloads(&mut listener).await, expected, "{script}");
        }
    });
}

#[test]
fn an_overtaken_transaction_keeps_its_notifications() {
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        run_scenario(async |cell| {
            let (mut client, mut listener) =
                (connect_with_table(&cell).await, connect_listener(&cell).await);
            client.query(&format!("BEGIN ISOLATION LEVEL {level}")).await;
            let insert = "INSERT INTO items VALUES (0, 'b') RETURNING pg_notify('jobs', name)";
            for (id, statement) in (1..).zip(["NOTIFY jobs, 'a'", insert, "NOTIFY jobs, 'c'"]) {
                client.query(statement).await;
                listener.query(&format!("INSERT INTO items VALUES ({id})")).await;
            }
            assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
            assert_eq!(receive_payloads(&mut listener).await, ["a", "b", "c"], "{level}");
        });
    }
}

#[test]
fn a_notification_waits_for_the_quorum_and_for_the_listeners_transaction() {
    run_scenario(async |cell| {
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, connect_listener(&cell).await);
        cell.get_log().set_stalled(true);
        client.submit(Messages::new().query("INSERT INTO items VALUES (1); NOTIFY jobs, 'a'"));
        assert!(receive_payloads(&mut listener).await.is_empty());
        listener.query("BEGIN").await;
        cell.get_log().set_stalled(false);
        client.receive().await;
        assert!(receive_payloads(&mut listener).await.is_empty());
        listener.query("COMMIT").await;
        assert_eq!(receive_payloads(&mut listener).await, ["a"]);
    });
}

#[test]
fn a_takeover_ends_the_sessions_whose_state_it_loses() {
    for (statement, cleanup) in
        [("LISTEN jobs", "UNLISTEN *"), ("CREATE TEMP TABLE t ()", "DISCARD ALL")]
    {
        run_scenario(async |cell| {
            let (mut client, mut cleared) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
            client.query(statement).await;
            cleared.query(statement).await;
            cleared.query(cleanup).await;
            cell.fail_over(false);
            assert_eq!(cleared.query("").await, "empty; idle", "{cleanup}");
            assert_eq!(client.receive().await, "FATAL 08006");
        });
    }
}

#[test]
fn sessions_with_equal_process_ids_share_no_temporary_objects() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for gateway_index in 0..2 {
            LAST_PROCESS_ID.set(0);
            let mut client = Client::connect(&cell, gateway_index).await;
            assert_eq!(client.query("TABLE drafts").await, "ERROR 42P01; idle");
            client
                .query(&format!("CREATE TEMP TABLE drafts AS SELECT {gateway_index} AS id"))
                .await;
            clients.push(client);
        }
        for (gateway_index, client) in clients.iter_mut().enumerate() {
            assert_eq!(
                client.query("SELECT id, pg_backend_pid() AS pid FROM drafts").await,
                format!("<id,pid>; ({gateway_index},1); SELECT 1; idle")
            );
        }
    });
}

#[test]
fn temporary_objects_are_private_and_end_with_their_session() {
    run_scenario(async |cell| {
        let (mut owner, mut other) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        owner
            .query("CREATE TYPE state AS ENUM ('a'); CREATE TEMP TABLE items AS SELECT 'a'::state")
            .await;
        other
            .check_queries(&[
                ("TABLE items", "<id,name>; SELECT 0; idle"),
                ("DROP TYPE state", "ERROR 2BP01; idle"),
            ])
            .await;
        assert_eq!(owner.query("TABLE items").await, "<state>; (a); SELECT 1; idle");
        drop(owner);
        sleep_millis(100).await;
        assert_eq!(other.query("DROP TYPE state").await, "DROP TYPE; idle");
    });
}

#[test]
fn ddl_on_an_old_snapshot_keeps_the_temporary_table_that_another_session_has_created_since() {
    run_scenario(async |cell| {
        let mut owner = connect_with_table(&cell).await;
        let (mut other, mut blocker) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
        owner.query("CREATE TEMP TABLE drafts ()").await;
        other.query("BEGIN; TABLE items").await;
        owner.query("DROP TABLE drafts").await;
        blocker.query("BEGIN; CREATE TABLE first ()").await;
        owner.submit(Messages::new().query("CREATE TEMP TABLE drafts AS SELECT 7 AS id"));
        sleep_millis(100).await;
        other.submit(Messages::new().query("CREATE TABLE second (); COMMIT"));
        sleep_millis(100).await;
        blocker.query("COMMIT").await;
        assert_eq!(owner.receive().await, "SELECT 1; idle");
        assert_eq!(other.receive().await, "CREATE TABLE; COMMIT; idle");
        assert_eq!(owner.query("TABLE drafts").await, "<id>; (7); SELECT 1; idle");
    });
}

#[test]
fn a_client_cannot_drop_the_temporary_schema_of_another_session() {
    run_scenario(async |cell| {
        let (mut owner, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
        owner.query("CREATE TEMP TABLE drafts ()").await;
        let answer = other.query("SELECT nspname FROM pg_namespace WHERE nspname ~ 'temp'").await;
        let statement = format!("DROP SCHEMA {} CASCADE", answer.split(['(', ')']).nth(1).unwrap());
        for text in [format!("DO $$ BEGIN {statement}; END $$"), statement] {
            assert_eq!(other.query(&text).await, "ERROR 42501; idle");
        }
        assert_eq!(owner.query("TABLE drafts").await, "<>; SELECT 0; idle");
    });
}

/// Requests, and whether their session has state that a takeover loses afterwards.
fn list_temporary_table_requests() -> [(String, bool); 15] {
    let (create, drop) = ("CREATE TEMP TABLE drafts AS SELECT 5 AS id", "DROP TABLE drafts");
    [
        (format!("{create}; INSERT INTO items TABLE drafts; {drop}"), false),
        (format!("{create}; DISCARD TEMP"), false),
        (format!("BEGIN; {create}; COMMIT; {drop}"), false),
        (format!("BEGIN; {create}; ROLLBACK"), false),
        (format!("{create}; SELECT 1 / 0"), false),
        (format!("BEGIN; SAVEPOINT a; {create}; ROLLBACK TO a; COMMIT"), false),
        (format!("BEGIN; {create}; {drop}; SAVEPOINT a; {create}; ROLLBACK TO a; COMMIT"), false),
        (format!("{create}; {drop}; {create}"), true),
        (format!("{create}; {drop}; DO $$ BEGIN CREATE TEMP TABLE drafts (); END $$"), true),
        (format!("BEGIN; {create}; COMMIT; BEGIN; {drop}; ROLLBACK"), true),
        (format!("BEGIN; {create}; COMMIT; BEGIN; {drop}; {create}; ROLLBACK"), true),
        (format!("BEGIN; {create}; SAVEPOINT a; {drop}; SAVEPOINT b; ROLLBACK TO a; COMMIT"), true),
        (format!("BEGIN; {create}; SAVEPOINT a; DISCARD TEMP; ROLLBACK TO a; COMMIT"), true),
        (format!("{create}; SELECT pg_advisory_lock(1); {drop}"), true),
        (format!("{create}; LISTEN jobs; {drop}"), true),
    ]
}

#[test]
fn a_takeover_ends_a_session_only_if_its_temporary_table_still_exists() {
    for is_reply_lost in [false, true] {
        for (request, has_state) in list_temporary_table_requests() {
            run_scenario(async |cell| {
                let mut client = connect_with_table(&cell).await;
                if !is_reply_lost {
                    client.query(&request).await;
                }
                cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
                let answer = client.query(if is_reply_lost { &request } else { "BEGIN" }).await;
                assert_eq!(answer.contains("FATAL 0800"), has_state, "{request}: {answer}");
            });
        }
    }
}

#[test]
fn a_retry_does_not_repeat_or_deny_a_notification() {
    let cases =
        [("", "NOTIFY jobs, 'a'", "NOTIFY"), ("BEGIN; NOTIFY jobs, 'a'", "COMMIT", "COMMIT")];
    // A database has no table of receipts before its first schema change.
    for setup in ["", "CREATE TABLE items ()"] {
        for (first, second, tag) in cases {
            run_scenario(async |cell| {
                let (mut client, mut listener) =
                    (Client::connect(&cell, 0).await, connect_listener(&cell).await);
                client.query(setup).await;
                client.query(first).await;
                cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
                assert_eq!(client.query(second).await, format!("{tag}; idle"));
                assert_eq!(receive_payloads(&mut listener).await, ["a"]);
            });
        }
    }
}

#[test]
fn a_reader_that_notifies_does_not_fail_to_serialize() {
    run_scenario(async |cell| {
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, connect_listener(&cell).await);
        client.query("BEGIN READ ONLY; TABLE items; SAVEPOINT a; NOTIFY jobs, 'a'").await;
        listener.query("INSERT INTO items VALUES (1); ALTER TABLE items ADD note text").await;
        assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
        assert_eq!(receive_payloads(&mut listener).await, ["a"]);
    });
}

#[test]
fn a_signal_never_chooses_between_sessions_with_equal_process_ids() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for gateway_index in 0..2 {
            LAST_PROCESS_ID.set(0);
            clients.push(Client::connect(&cell, gateway_index).await);
        }
        let mut operator = Client::connect(&cell, 0).await;
        assert_eq!(operator.query("SELECT pg_terminate_backend(1)").await, "ERROR 55000; idle");
        for client in &mut clients {
            assert_eq!(client.query("").await, "empty; idle");
        }
    });
}

#[test]
fn a_notification_does_not_overtake_the_reply_that_ends_the_listeners_transaction() {
    run_scenario(async |cell| {
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, connect_listener(&cell).await);
        listener.query("BEGIN; INSERT INTO items VALUES (1)").await;
        client.query("NOTIFY jobs, 'a'").await;
        cell.get_log().set_stalled(true);
        listener.submit(Messages::new().query("COMMIT"));
        sleep_millis(100).await;
        cell.get_log().set_stalled(false);
        assert_eq!(listener.receive().await, "COMMIT; idle");
        assert_eq!(receive_payloads(&mut listener).await, ["a"]);
    });
}

#[test]
fn a_takeover_fails_only_the_block_that_has_created_the_first_temporary_table() {
    let (create, other) = ("CREATE TEMP TABLE drafts ()", "CREATE TEMP TABLE notes ()");
    for (request, has_state) in [
        (format!("BEGIN; {create}"), false),
        (format!("BEGIN; {create}; SELECT 1 / 0"), false),
        (format!("BEGIN; {create}; SAVEPOINT a; SELECT 1 / 0"), false),
        (format!("BEGIN; {create}; COMMIT AND CHAIN"), true),
        (format!("BEGIN; {other}; COMMIT; BEGIN; {create}"), true),
        (format!("BEGIN; {other}; COMMIT; BEGIN; DISCARD TEMP; {create}"), true),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.query(&request).await;
            cell.fail_over(true);
            let expected = if has_state { "FATAL 08006" } else { "ERROR 40001; idle" };
            assert_eq!(client.query("COMMIT").await, expected, "{request}");
            if !has_state {
                assert_eq!(client.query(create).await, "CREATE TABLE; idle");
            }
        });
    }
}

#[test]
fn the_receipt_of_a_commit_records_the_first_temporary_table() {
    for (is_committed, expected) in [(true, "FATAL 08007"), (false, "ERROR 40001; idle")] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.query("BEGIN; CREATE TEMP TABLE drafts ()").await;
            cell.get_log().set_stalled(true);
            client.submit(Messages::new().query("COMMIT"));
            sleep_millis(100).await;
            cell.fail_over(is_committed);
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn a_takeover_ends_a_session_that_listens_through_a_deferred_trigger() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client
            .query(
                "CREATE FUNCTION subscribe() RETURNS trigger LANGUAGE plpgsql
                    AS 'BEGIN LISTEN jobs; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER subscribe AFTER INSERT ON items INITIALLY DEFERRED
                    FOR EACH ROW EXECUTE FUNCTION subscribe()",
            )
            .await;
        let request = "BEGIN; INSERT INTO items VALUES (1); COMMIT; SELECT pg_sleep(1)";
        client.submit(Messages::new().query(request));
        sleep_millis(100).await;
        cell.fail_over(true);
        let answer = client.receive().await;
        assert!(answer.contains("FATAL 0800"), "{answer}");
    });
}

#[test]
fn a_takeover_keeps_a_session_whose_listen_has_not_committed() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE keys (id int PRIMARY KEY INITIALLY DEFERRED)").await;
        let answer = client.query("LISTEN jobs; INSERT INTO keys VALUES (1), (1)").await;
        assert_eq!(answer, "LISTEN; ERROR 23505; idle");
        cell.fail_over(false);
        assert_eq!(client.query("").await, "empty; idle");
    });
}

#[test]
fn a_prepared_enum_literal_keeps_its_value_after_a_takeover() {
    const SWAP_LABELS: &str = "ALTER TYPE state RENAME VALUE 'paid' TO 'legacy';
        ALTER TYPE state RENAME VALUE 'open' TO 'paid'";
    let cases: [(&[&str], &str); 7] = [
        (&[], "paid"),
        (&[SWAP_LABELS], "legacy"),
        (&[SWAP_LABELS, "EXECUTE get_state"], "legacy"),
        (&["ALTER TYPE state RENAME TO old_state", "EXECUTE get_state"], "paid"),
        // A change of its table binds the statement again.
        (&[SWAP_LABELS, "ALTER TABLE items ADD note text", "EXECUTE get_state"], "paid"),
        (&[SWAP_LABELS, "ALTER TABLE items ADD note text"], "paid"),
        (&["ALTER TABLE items ADD note text", "EXECUTE get_state", SWAP_LABELS], "legacy"),
    ];
    for (steps, expected_label) in cases {
        run_scenario(async |cell| {
            cell.start_readers();
            let mut client = connect_with_table(&cell).await;
            client
                .query(
                    "INSERT INTO items VALUES (1); CREATE TYPE state AS ENUM ('paid', 'open');
                    CREATE FUNCTION to_label(state) RETURNS text RETURN $1::text",
                )
                .await;
            let text = "SELECT to_label('paid') AS label FROM items WHERE id = 1";
            client.submit(Messages::new().parse("get_state", text).sync());
            client.receive().await;
            for step in steps {
                assert!(!client.query(step).await.contains("ERROR"), "{step}");
            }
            cell.fail_over(true);
            let expected = format!("<label>; ({expected_label}); SELECT 1; idle");
            assert_eq!(client.query("EXECUTE get_state").await, expected, "{steps:?}");
        });
    }
}

#[test]
fn a_reader_thread_does_not_change_a_prepared_enum_literal() {
    run_scenario(async |cell| {
        cell.start_readers();
        let mut client = connect_with_table(&cell).await;
        client.query("INSERT INTO items VALUES (1); CREATE TYPE state AS ENUM ('paid')").await;
        client.query("PREPARE get_state AS SELECT 'paid'::state FROM items WHERE id = 1").await;
        client.query("ALTER TYPE state RENAME VALUE 'paid' TO 'legacy'").await;
        client.query("ALTER TYPE state ADD VALUE 'paid'").await;
        for _ in 0..5 {
            sleep_millis(100).await;
            client.submit(Messages::new().bind("", "get_state", 0, &[]).execute("", 0).sync());
            let answer = client.receive().await;
            assert!(answer.contains("(legacy)"), "{answer}");
        }
    });
}

#[test]
fn a_prepared_statement_can_cast_to_an_enum_with_a_call() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TYPE state AS ENUM ('paid')").await;
        let text = "PREPARE compare AS SELECT state('paid') = 'paid' AS is_equal; EXECUTE compare";
        assert_eq!(client.query(text).await, "PREPARE; <is_equal>; (t); SELECT 1; idle");
    });
}
