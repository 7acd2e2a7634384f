//! What sessions keep, and what others can do to them, when the owner changes.

use std::time::Duration;

use celldb_engine::DatabaseLog;
use celldb_session::HoldScope;

use crate::cell::{COMPUTE_NODES, GATEWAYS, GROUP, LAST_PROCESS_ID, run_scenario, sleep_millis};
use crate::client::{Client, Messages};

const CURRENT_VALUES: &str = "SELECT lastval() AS a, currval('first') AS b";

#[test]
fn sequence_values_follow_the_session() {
    let cases = [
        ("SELECT nextval('first'), nextval('second')", "<a,b>; (10,1); SELECT 1"),
        ("SELECT nextval('first'), setval('first', 7)", "<a,b>; (7,7); SELECT 1"),
        ("BEGIN; SELECT nextval('first'); ROLLBACK", "<a,b>; (1,1); SELECT 1"),
        (
            "SELECT nextval('first'); CREATE SEQUENCE third START 30; SELECT nextval('third')",
            "<a,b>; (30,1); SELECT 1",
        ),
        (
            "SELECT nextval('first'); BEGIN; CREATE SEQUENCE third; SELECT nextval('third'); ROLLBACK",
            "ERROR 55000",
        ),
    ];
    for (statements, expected) in cases {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            other.query("CREATE SEQUENCE first; CREATE SEQUENCE second START 10").await;
            client.query(statements).await;
            for _ in 0..2 {
                cell.fail_over(true);
                // It gets the id of a sequence whose creation has been rolled back.
                other.query("CREATE SEQUENCE IF NOT EXISTS later").await;
                let answer = client.query(CURRENT_VALUES).await;
                assert!(answer.contains(expected), "{statements}: {answer}");
            }
            client.query("DISCARD ALL").await;
            cell.fail_over(true);
            assert!(client.query(CURRENT_VALUES).await.contains("ERROR 55000"));
        });
    }
}

#[test]
fn a_receipt_has_the_sequence_values_of_its_commit_and_its_deferred_triggers() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let setup = "CREATE SEQUENCE first; CREATE SEQUENCE second START 10; CREATE TABLE items (id bigint);
            CREATE FUNCTION draw() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM nextval(''second''); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER draw AFTER INSERT ON items INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION draw()";
        assert!(!client.query(setup).await.contains("ERROR"));
        cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
        client.submit(Messages::new().query("INSERT INTO items VALUES (nextval('first'))"));
        sleep_millis(50).await;
        cell.fail_over(true);
        assert_eq!(client.receive().await, "INSERT 0 1; idle");
        assert_eq!(client.query(CURRENT_VALUES).await, "<a,b>; (10,1); SELECT 1; idle");
    });
}

#[test]
fn a_lost_transaction_leaves_no_outdated_sequence_value() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE SEQUENCE first; SELECT nextval('first')").await;
        client.query("BEGIN; SELECT nextval('first')").await;
        for _ in 0..2 {
            cell.fail_over(true);
            client.query("ROLLBACK").await;
            assert!(client.query(CURRENT_VALUES).await.contains("ERROR 55000"));
        }
    });
}

#[test]
fn a_session_that_has_been_idle_since_a_takeover_is_listed_and_terminated() {
    run_scenario(async |cell| {
        let mut idle = Client::connect(&cell, 1).await;
        let process_id = LAST_PROCESS_ID.get();
        idle.query("SET application_name = 'pool'").await;
        let mut operator = Client::connect(&cell, 0).await;
        let list = "SELECT pid, application_name AS name, state FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
        let expected = format!("<pid,name,state>; ({process_id},pool,idle); SELECT 1; idle");
        assert_eq!(operator.query(list).await, expected);
        cell.fail_over(true);
        assert_eq!(operator.query(list).await, expected);
        let terminate = format!("SELECT pg_terminate_backend({process_id}) AS a");
        assert_eq!(operator.query(&terminate).await, "<a>; (t); SELECT 1; idle");
        assert_eq!(idle.receive().await, "FATAL 57P01");
        assert_eq!(operator.query(list).await, "<pid,name,state>; SELECT 0; idle");
    });
}

#[test]
fn a_dark_gateway_does_not_block_the_list_of_sessions() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        for node in [COMPUTE_NODES[0], GATEWAYS[0]] {
            cell.network.set_cut(GATEWAYS[1], node, true);
        }
        let count = "SELECT count(*) FROM pg_stat_activity";
        assert_eq!(client.query(count).await, "<count>; (1); SELECT 1; idle");
    });
}

#[test]
fn a_retry_does_not_repeat_a_cancellation() {
    run_scenario(async |cell| {
        let mut target = Client::connect(&cell, 1).await;
        let cancel =
            format!("SELECT pg_cancel_backend({}); SELECT pg_sleep(1)", LAST_PROCESS_ID.get());
        let mut operator = Client::connect(&cell, 0).await;
        let sleep = "DO 'BEGIN PERFORM pg_sleep(5); END'";
        target.submit(Messages::new().query(sleep));
        sleep_millis(50).await;
        operator.submit(Messages::new().query(&cancel));
        assert_eq!(target.receive().await, "ERROR 57014; idle");
        target.submit(Messages::new().query(sleep));
        sleep_millis(50).await;
        cell.network.reset_connection(GATEWAYS[0], COMPUTE_NODES[0], true);
        assert!(operator.receive().await.ends_with("ERROR 40001; idle"));
        assert_eq!(target.receive().await, "DO; idle");
        assert!(!operator.query(&cancel).await.contains("ERROR"));
    });
}

#[test]
fn a_retry_does_not_repeat_a_change_of_a_slot() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        for (call, slot_count) in [
            ("pg_create_logical_replication_slot('ledger', 'pgoutput')", 1),
            ("pg_drop_replication_slot('ledger')", 0),
        ] {
            client
                .submit(Messages::new().query(&format!("SELECT FROM {call}; SELECT pg_sleep(1)")));
            sleep_millis(200).await;
            cell.network.reset_connection(GATEWAYS[0], COMPUTE_NODES[0], true);
            let reply = client.receive().await;
            assert!(reply.ends_with("ERROR 40001; idle"), "{call}: {reply}");
            let reply = client.query("SELECT count(*) FROM pg_replication_slots").await;
            assert_eq!(reply, format!("<count>; ({slot_count}); SELECT 1; idle"));
        }
    });
}

#[test]
fn a_handoff_waits_until_the_gateway_knows_that_a_lock_or_transaction_has_ended() {
    let cases = [
        (
            "SELECT pg_advisory_lock(1)",
            "SELECT pg_advisory_unlock(1) AS a",
            "<a>; (t); SELECT 1; idle",
        ),
        ("BEGIN; SELECT count(*) FROM pg_class", "COMMIT", "COMMIT; idle"),
    ];
    for (first, second, expected) in cases {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query(first).await;
            cell.network.delay_messages(COMPUTE_NODES[0], GATEWAYS[0], Duration::from_millis(80));
            client.submit(Messages::new().query(second));
            sleep_millis(30).await;
            let server = &cell.get_owner().server;
            let hold = server.hold_requests(HoldScope::Group(GROUP));
            assert!(hold.wait_until_idle().await && !server.has_session_state(GROUP));
            cell.fail_over(true);
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn a_receipt_reports_the_lock_of_a_deferred_trigger() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let setup = "CREATE TABLE items (id int);
            CREATE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_advisory_lock(1); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER take_lock AFTER INSERT ON items INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION take_lock()";
        client.query(setup).await;
        cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
        client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        sleep_millis(50).await;
        cell.fail_over(true);
        assert_eq!(client.receive().await, "FATAL 08007");
    });
}

#[test]
fn a_receipt_has_the_notices_of_a_deferred_trigger() {
    let cases = [
        ("", 1, "INSERT 0 1; WARNING 01000; idle"),
        ("CREATE TABLE notes (); ", 1, "CREATE TABLE; INSERT 0 1; WARNING 01000; idle"),
        ("", 100, "INSERT 0 100; idle"),
    ];
    for (definition, row_count, expected) in cases {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let setup = "CREATE TABLE items (id int);
                CREATE FUNCTION raise_warning() RETURNS trigger LANGUAGE plpgsql
                    AS $$ BEGIN RAISE WARNING '%', repeat('x', 1000); RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER raise_warning AFTER INSERT ON items INITIALLY DEFERRED
                    FOR EACH ROW EXECUTE FUNCTION raise_warning()";
            client.query(setup).await;
            cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
            let text =
                format!("{definition}INSERT INTO items SELECT generate_series(1, {row_count})");
            client.submit(Messages::new().query(&text));
            sleep_millis(50).await;
            cell.fail_over(true);
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn a_cancellation_fails_one_statement_although_its_request_is_retried() {
    // The error is in a receipt, in a reply that the gateway has, or in neither.
    for second in ["INSERT INTO items VALUES (1)", "SELECT repeat('x', 70000)", ""] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query("CREATE TABLE items (id int)").await;
            let sleep = "DO 'BEGIN PERFORM pg_sleep(5); END'";
            client.submit(Messages::new().query(sleep).query(second).query(sleep));
            sleep_millis(50).await;
            client.cancel();
            sleep_millis(500).await;
            cell.fail_over(true);
            let answer = client.receive().await;
            assert!(
                answer.starts_with("ERROR 57014; idle") && answer.ends_with("DO; idle"),
                "{second}"
            );
        });
    }
}

#[test]
fn a_chained_transaction_has_the_modes_of_one_that_a_failover_has_ended() {
    let show = "SELECT current_setting('transaction_isolation') AS a, \
        current_setting('transaction_read_only') AS b";
    for (statements, later_statements) in [
        ("SELECT 1", &[][..]),
        ("SELECT 1", &[("SELECT 1", "ERROR 40001; failed")]),
        (
            "SAVEPOINT a; SELECT 1 / 0",
            &[("ROLLBACK TO a; SELECT 1", "ROLLBACK; ERROR 40001; failed")],
        ),
    ] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query("SET default_transaction_isolation = 'read committed'").await;
            client.query("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY").await;
            client.query(statements).await;
            cell.fail_over(true);
            for &(statement, expected) in later_statements {
                assert_eq!(client.query(statement).await, expected);
                cell.fail_over(true);
            }
            assert_eq!(client.query("ROLLBACK AND CHAIN").await, "ROLLBACK; open");
            assert_eq!(client.query(show).await, "<a,b>; (serializable,on); SELECT 1; open");
            client.query("ROLLBACK").await;
            assert_eq!(client.query(show).await, "<a,b>; (read committed,off); SELECT 1; idle");
        });
    }
}

#[test]
fn a_failover_before_a_rollback_to_a_savepoint_commits_no_part_of_the_transaction() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE items (id int PRIMARY KEY)").await;
        client.query("BEGIN; INSERT INTO items VALUES (1); SAVEPOINT a").await;
        assert_eq!(client.query("INSERT INTO items VALUES (1)").await, "ERROR 23505; failed");
        cell.fail_over(true);
        client
            .check_queries(&[
                (
                    "ROLLBACK TO a; INSERT INTO items VALUES (2); COMMIT",
                    "ROLLBACK; ERROR 40001; failed",
                ),
                ("RELEASE a", "ERROR 25P02; failed"),
                ("SAVEPOINT a", "ERROR 25P02; failed"),
                (
                    "ROLLBACK TO a; SAVEPOINT b; SELECT 1",
                    "ROLLBACK; SAVEPOINT; ERROR 40001; failed",
                ),
                ("INSERT INTO items VALUES (3)", "ERROR 25P02; failed"),
                ("COMMIT", "ERROR 40001; idle"),
                ("SELECT count(*) FROM items", "<count>; (0); SELECT 1; idle"),
            ])
            .await;
    });
}

#[test]
fn a_long_rewritten_statement_with_a_long_result_takes_effect_once() {
    let value = "x".repeat(50_000);
    let insert = format!("INSERT INTO items VALUES ('{value}', 'today') RETURNING body");
    // The output of an earlier statement is absent, or fills a reply together with the row.
    for (should_adopt_tail, earlier_bytes) in [(false, 0), (true, 0), (false, 30_000)] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query("CREATE TABLE items (body text, day date)").await;
            let select = format!("SELECT repeat('y', {earlier_bytes})");
            let messages = Messages::new().query(&select).parse("insert", &insert);
            let next_lsn = cell.get_log().get_next_lsn();
            client.submit(messages.run_prepared("insert", &[]).sync());
            let fail_at_commit = async {
                while cell.get_log().get_next_lsn() == next_lsn {
                    tokio::task::yield_now().await;
                    tokio::time::advance(Duration::from_micros(50)).await;
                }
                cell.fail_over(should_adopt_tail);
            };
            let (answer, ()) = tokio::join!(client.receive(), fail_at_commit);
            let (_, end) = answer.split_at(answer.len() - 30);
            assert!(end.ends_with("INSERT 0 1; idle"), "{end}");
            assert_eq!(answer.matches("50000 bytes").count(), 1);
            let answer = client.send(Messages::new().run_prepared("insert", &[]).sync()).await;
            assert!(answer.ends_with("INSERT 0 1; idle"));
            let count = client.query("SELECT count(*) FROM items").await;
            assert_eq!(count, "<count>; (2); SELECT 1; idle");
        });
    }
}

#[test]
fn the_return_from_a_relay_waits_for_a_held_cursor() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        cell.network.set_cut(GATEWAYS[0], COMPUTE_NODES[0], true);
        client.query("DECLARE numbers CURSOR WITH HOLD FOR SELECT 1 AS a").await;
        cell.network.set_cut(GATEWAYS[0], COMPUTE_NODES[0], false);
        sleep_millis(12_000).await;
        assert_eq!(client.query("FETCH numbers").await, "<a>; (1); FETCH 1; idle");
        client.query("CLOSE numbers").await;
        sleep_millis(6000).await;
        let next_hop = cell.gateways[0].update(|multiplexer| multiplexer.find_next_hop(client.id));
        assert_eq!(next_hop, Some(COMPUTE_NODES[0]));
    });
}

#[test]
fn a_handoff_does_not_count_as_a_failure_of_the_owner() {
    for handoffs in [[true, true], [true, false], [false, true]] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.submit(Messages::new().query("DO 'BEGIN PERFORM pg_sleep(2); END'"));
            for is_handoff in handoffs {
                sleep_millis(500).await;
                if is_handoff {
                    // The gateway learns of the next owner first.
                    cell.get_owner().stop_serving(|_| true);
                }
                cell.fail_over_to_new_process(true);
            }
            assert_eq!(client.receive().await, "DO; idle", "{handoffs:?}");
        });
    }
}

#[test]
fn now_is_the_time_of_begin_only_at_read_committed() {
    let (committed, serializable) = ("READ COMMITTED", "SERIALIZABLE");
    for (initial_level, final_level, has_failover, expected) in [
        (committed, committed, true, "(t,t)"),
        (committed, committed, false, "(t,t)"),
        (serializable, committed, true, "(t,t)"),
        (committed, serializable, true, "(t,f)"),
        (serializable, serializable, true, "(t,f)"),
    ] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client.query(&format!("BEGIN ISOLATION LEVEL {initial_level}")).await;
            other.query("CREATE TABLE events AS SELECT clock_timestamp() AS time").await;
            client.query("COMMIT AND CHAIN").await;
            other.query("INSERT INTO events VALUES (clock_timestamp())").await;
            let text = "SELECT now() > min(time), now() <= max(time) FROM events";
            for _ in 0..2 {
                if has_failover {
                    cell.fail_over(true);
                }
                client.send(Messages::new().parse("", text).sync()).await;
            }
            client.query(&format!("SET TRANSACTION ISOLATION LEVEL {final_level}")).await;
            for _ in 0..2 {
                let reply = client.query(text).await;
                assert!(reply.contains(expected), "{initial_level}, {final_level}: {reply}");
            }
        });
    }
}
