//! Scripted takeovers, link failures and handoffs.

use std::time::Duration;

use celldb_session::HoldScope;
use tokio::time::Instant;

use crate::cell::{COMPUTE_NODES, GATEWAYS, GROUP, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};

pub async fn connect_with_table(cell: &SimulatedCell) -> Client {
    let mut client = Client::connect(cell, 0).await;
    let text = "CREATE TABLE items (id integer PRIMARY KEY, name text)";
    client.check_queries(&[(text, "CREATE TABLE; idle")]).await;
    client
}

/// Sends `messages`, and fails over while their commit is in the log's tail.
async fn send_through_takeover(
    cell: &SimulatedCell,
    client: &mut Client,
    messages: Messages,
    should_adopt_tail: bool,
) -> String {
    cell.get_log().set_stalled(true);
    client.submit(messages);
    sleep_millis(50).await;
    assert_eq!((cell.get_log().get_tail_length(), client.count_unread_replies()), (1, 0));
    cell.fail_over(should_adopt_tail);
    client.receive().await
}

#[test]
fn a_request_in_flight_commits_once() {
    for should_adopt_tail in [false, true] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            let messages = Messages::new()
                .run("SET application_name = 'kept'")
                .parse("insert", "INSERT INTO items VALUES ($1) RETURNING id");
            let answer = send_through_takeover(
                &cell,
                &mut client,
                messages.run_prepared("insert", &["1"]).sync(),
                should_adopt_tail,
            )
            .await;
            assert_eq!(answer, "parsed; bound; SET; parsed; bound; (1); INSERT 0 1; idle");
            cell.fail_over(false);
            assert_eq!(
                client.send(Messages::new().run_prepared("insert", &["2"]).sync()).await,
                "bound; (2); INSERT 0 1; idle"
            );
            let answer = client
                .query("SELECT count(*), current_setting('application_name') AS name FROM items")
                .await;
            assert_eq!(answer, "<count,name>; (2,kept); SELECT 1; idle");
        });
    }
}

#[test]
fn a_request_that_outlives_two_owners_is_resolved_but_not_run_again() {
    for (should_adopt_tail, expected) in [(true, "INSERT 0 1; idle"), (false, "ERROR 40001; idle")]
    {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
            for should_adopt_tail in [false, should_adopt_tail] {
                cell.get_log().set_stalled(true);
                sleep_millis(250).await;
                // An owner that has crashed detaches no session.
                cell.network.reset_connection(GATEWAYS[0], cell.get_owner_id(), true);
                cell.fail_over_to_new_process(should_adopt_tail);
            }
            assert_eq!(client.receive().await, expected);
        });
    }
}

#[test]
fn a_request_whose_owner_reports_a_crash_is_resolved_but_not_run_again() {
    for (is_own_database, should_adopt_tail, expected) in [
        (true, false, "ERROR 40001; idle"),
        (true, true, "INSERT 0 1; idle"),
        (false, false, "INSERT 0 1; idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            cell.get_log().set_stalled(true);
            client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
            sleep_millis(250).await;
            let database =
                celldb_protocol::DatabaseId(crate::cell::DATABASE.0 + u64::from(!is_own_database));
            let boot = cell.epoch.get().boot;
            cell.gateways[0].update(|multiplexer| multiplexer.quarantine_requests(database, boot));
            cell.network.reset_connection(GATEWAYS[0], cell.get_owner_id(), true);
            cell.fail_over_to_new_process(should_adopt_tail);
            assert_eq!(client.receive().await, expected);
            client.check_queries(&[("INSERT INTO items VALUES (2)", "INSERT 0 1; idle")]).await;
        });
    }
}

#[test]
fn an_interactive_commit_gets_its_true_outcome() {
    for (should_adopt_tail, outcome, count) in
        [(true, "COMMIT; idle", 1), (false, "ERROR 40001; idle", 0)]
    {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client
                .check_queries(&[(
                    "BEGIN; INSERT INTO items VALUES (1)",
                    "BEGIN; INSERT 0 1; open",
                )])
                .await;
            assert_eq!(
                send_through_takeover(
                    &cell,
                    &mut client,
                    Messages::new().query("COMMIT"),
                    should_adopt_tail
                )
                .await,
                outcome
            );
            assert_eq!(
                client.query("SELECT count(*) FROM items").await,
                format!("<count>; ({count}); SELECT 1; idle")
            );
        });
    }
}

#[test]
fn a_lost_transaction_fails_until_rollback() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client
            .query(
                "BEGIN; SET application_name = 'lost'; INSERT INTO items VALUES (1); SAVEPOINT a",
            )
            .await;
        cell.fail_over(true);
        client
            .check_queries(&[
                ("INSERT INTO items VALUES (2)", "ERROR 40001; failed"),
                ("ROLLBACK TO a", "ROLLBACK; open"),
                ("INSERT INTO items VALUES (2)", "ERROR 40001; failed"),
                ("INSERT INTO items VALUES (3)", "ERROR 25P02; failed"),
                ("COMMIT", "ERROR 40001; idle"),
                ("SELECT count(*) FROM items", "<count>; (0); SELECT 1; idle"),
                ("SHOW application_name", "<application_name>; (); SHOW; idle"),
            ])
            .await;
    });
}

#[test]
fn commit_reports_a_lost_transaction_after_statements_whose_errors_drivers_ignore() {
    let rollback = [("ROLLBACK TO a", "ROLLBACK; open"), ("RELEASE a", "RELEASE; open")];
    for (last_statement, later_statements) in [
        ("INSERT INTO items VALUES (2)", &rollback[..]),
        ("SELECT 1 / 0", &rollback),
        ("SELECT 1", &[("SAVEPOINT b", "SAVEPOINT; open")]),
        ("PREPARE query AS SELECT 1", &[("DEALLOCATE query", "DEALLOCATE; open")]),
        (
            "PREPARE query AS SELECT 1",
            &[rollback[0], rollback[1], ("DEALLOCATE ALL", "DEALLOCATE ALL; open")],
        ),
        ("SELECT 1", &[("CLOSE ALL", "ERROR 40001; failed")]),
    ] {
        for commit in ["COMMIT", "END", "COMMIT AND CHAIN"] {
            for (is_extended, has_second_failover) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                run_scenario(async |cell| {
                    let mut client = connect_with_table(&cell).await;
                    client.query("BEGIN; INSERT INTO items VALUES (1); SAVEPOINT a").await;
                    client.query(last_statement).await;
                    cell.fail_over(true);
                    let create_request = |text| match is_extended {
                        true => Messages::new().run(text).sync(),
                        false => Messages::new().query(text),
                    };
                    for &(statement, expected) in later_statements {
                        let answer = client.send(create_request(statement)).await;
                        assert!(answer.ends_with(expected), "{statement}: {answer}");
                    }
                    if has_second_failover {
                        cell.fail_over(true);
                    }
                    let answer = client.send(create_request(commit)).await;
                    assert!(answer.ends_with("ERROR 40001; idle"), "{commit}: {answer}");
                    client
                        .check_queries(&[
                            ("SELECT count(*) FROM items", "<count>; (0); SELECT 1; idle"),
                            ("BEGIN; SELECT 1 / 0", "BEGIN; ERROR 22012; failed"),
                            ("COMMIT", "ROLLBACK; idle"),
                        ])
                        .await;
                });
            }
        }
    }
}

#[test]
fn commit_rolls_back_an_ordinary_failed_block_without_an_error() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("BEGIN; SAVEPOINT a; SELECT 1 / 0").await;
        client
            .check_queries(&[
                ("ROLLBACK TO b", "ERROR 3B001; failed"),
                ("SELECT 1", "ERROR 25P02; failed"),
                ("COMMIT", "ROLLBACK; idle"),
            ])
            .await;
    });
}

#[test]
fn a_lost_implicit_transaction_fails_at_its_sync() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        assert_eq!(
            client.send(Messages::new().run("INSERT INTO items VALUES (1)").flush()).await,
            "parsed; bound; INSERT 0 1"
        );
        cell.fail_over(true);
        assert_eq!(client.send(Messages::new().sync()).await, "FATAL 40001");
    });
}

#[test]
fn begin_alone_needs_no_round_and_survives_a_takeover() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        sleep_millis(50).await;
        let round = cell.get_log().get_sent_round();
        client.check_queries(&[("BEGIN READ ONLY", "BEGIN; open")]).await;
        assert_eq!(cell.get_log().get_sent_round(), round);
        cell.fail_over(false);
        client.check_queries(&[("DELETE FROM items", "ERROR 25006; failed")]).await;
    });
}

#[test]
fn an_error_waits_for_the_state_that_caused_it() {
    run_scenario(async |cell| {
        let (mut first, mut second) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        cell.get_log().set_stalled(true);
        for client in [&first, &second] {
            client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
            sleep_millis(50).await;
        }
        first.cancel();
        sleep_millis(50).await;
        assert_eq!((first.count_unread_replies(), second.count_unread_replies()), (0, 0));
        cell.get_log().set_stalled(false);
        assert_eq!(first.receive().await, "INSERT 0 1; idle");
        assert_eq!(second.receive().await, "ERROR 23505; idle");
    });
}

#[test]
fn only_a_request_that_cannot_have_committed_ends_with_a_retryable_error() {
    run_scenario(async |cell| {
        let (mut writer, mut reader) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        cell.get_log().set_stalled(true);
        writer.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        assert_eq!(reader.query("SELECT * FROM items").await, "FATAL 57P03");
        assert_eq!(writer.receive().await, "FATAL 08007");
    });
    run_scenario(async |cell| {
        let (mut sent, mut held) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        GATEWAYS
            .into_iter()
            .for_each(|gateway| cell.network.set_cut(COMPUTE_NODES[0], gateway, true));
        sent.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        sleep_millis(1000).await;
        assert_eq!(held.query("INSERT INTO items VALUES (2)").await, "FATAL 57P03");
        assert_eq!(sent.receive().await, "FATAL 08007");
    });
}

#[test]
fn a_gateway_relays_around_a_cut_link() {
    let (gateway, owner) = (GATEWAYS[0], COMPUTE_NODES[0]);
    for (source, target) in [(gateway, owner), (owner, gateway)] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            cell.network.set_cut(source, target, true);
            let start_time = Instant::now();
            client.check_queries(&[("INSERT INTO items VALUES (1)", "INSERT 0 1; idle")]).await;
            assert!(
                start_time.elapsed() < Duration::from_secs(1),
                "{:?} of virtual time",
                start_time.elapsed()
            );

            // Once the link has healed, the gateway stops using the relay.
            cell.network.set_cut(source, target, false);
            sleep_millis(6000).await;
            client
                .check_queries(&[(
                    "BEGIN; INSERT INTO items VALUES (2)",
                    "BEGIN; INSERT 0 1; open",
                )])
                .await;
            cell.network.set_cut(gateway, GATEWAYS[1], true);
            sleep_millis(2000).await;
            client.check_queries(&[("COMMIT", "COMMIT; idle")]).await;
        });
    }
}

#[test]
fn a_value_that_takes_seconds_to_transfer_does_not_silence_its_link() {
    // The takeovers interrupt the request and the reply.
    for takeover_millis in [None, Some(1000), Some(3000)] {
        run_scenario(async |cell| {
            let (mut client, mut open) =
                (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
            open.query("BEGIN; INSERT INTO items VALUES (1)").await;
            let messages =
                Messages::new().parse("", "SELECT $1 AS value, $1 = repeat('x', 20000000)");
            client.submit(messages.run_prepared("", &[&"x".repeat(20_000_000)]).sync());
            if let Some(milliseconds) = takeover_millis {
                sleep_millis(milliseconds).await;
                cell.fail_over(false);
            }
            assert_eq!(client.receive().await, "parsed; bound; (20000000 bytes,t); SELECT 1; idle");
            let expected =
                if takeover_millis.is_some() { "ERROR 40001; idle" } else { "COMMIT; idle" };
            assert_eq!(open.query("COMMIT").await, expected);
        });
    }
}

#[test]
fn a_silent_gateway_loses_its_locks() {
    run_scenario(async |cell| {
        let (mut silent, mut other) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        silent
            .query("INSERT INTO items VALUES (1); COMMIT; BEGIN; SELECT * FROM items FOR UPDATE")
            .await;
        [GATEWAYS[1], COMPUTE_NODES[0]]
            .into_iter()
            .for_each(|peer| cell.network.set_cut(GATEWAYS[0], peer, true));
        let start_time = Instant::now();
        other.check_queries(&[("DELETE FROM items", "DELETE 1; idle")]).await;
        assert!(
            start_time.elapsed() < Duration::from_secs(1),
            "{:?} of virtual time",
            start_time.elapsed()
        );
    });
}

#[test]
fn a_handoff_lets_open_transactions_finish_and_holds_new_ones() {
    run_scenario(async |cell| {
        let (mut open, mut held) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        open.query("BEGIN; INSERT INTO items VALUES (1)").await;
        held.query("BEGIN").await;
        let server = &cell.get_owner().server;
        let _hold = server.hold_requests(HoldScope::Group(GROUP));
        held.submit(Messages::new().query("SELECT id FROM items"));
        sleep_millis(2000).await;
        assert_eq!(
            (server.count_open_transactions(HoldScope::Group(GROUP)), held.count_unread_replies()),
            (1, 0)
        );
        open.check_queries(&[("COMMIT", "COMMIT; idle")]).await;
        assert_eq!(server.count_open_transactions(HoldScope::Group(GROUP)), 0);
        cell.fail_over(false);
        server.drop_group(GROUP);
        assert_eq!(held.receive().await, "<id>; (1); SELECT 1; open");
    });
}

#[test]
fn a_session_with_advisory_locks_does_not_outlive_them() {
    run_scenario(async |cell| {
        let (mut holder, mut released) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
        holder.query("SELECT pg_advisory_lock(1)").await;
        released.query("SELECT pg_advisory_lock(2)").await;
        released.query("SELECT pg_advisory_unlock(2)").await;
        cell.fail_over(false);
        assert_eq!(holder.query("").await, "FATAL 08006");
        assert_eq!(released.query("").await, "empty; idle");
    });
}

#[test]
fn a_slow_client_bounds_the_output_and_a_result_cut_short_ends_in_an_error() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.submit(
            Messages::new().query("SELECT repeat('x', 70000) FROM generate_series(1, 1000)"),
        );
        sleep_millis(1000).await;
        assert_eq!(client.count_unread_replies(), 9);
        cell.fail_over(false);
        assert_eq!(
            client.receive().await,
            format!("<repeat>; {}ERROR 40001; idle", "(70000 bytes); ".repeat(9))
        );
    });
}

#[test]
fn a_restored_statement_notices_a_changed_result_type() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client
            .query("PREPARE all_items AS SELECT * FROM items; PREPARE ids AS SELECT id FROM items")
            .await;
        client.query("ALTER TABLE items ADD COLUMN note text").await;
        cell.fail_over(false);
        client
            .check_queries(&[
                ("EXECUTE all_items", "ERROR 0A000; idle"),
                ("EXECUTE ids", "<id>; SELECT 0; idle"),
            ])
            .await;
    });
}

#[test]
fn an_idle_holder_of_advisory_locks_is_told_when_they_are_lost() {
    let faults: [fn(&SimulatedCell); 3] = [
        |cell| cell.fail_over(false),
        |cell| cell.get_owner().server.drop_group(GROUP),
        |cell| cell.network.set_cut(GATEWAYS[0], COMPUTE_NODES[0], true),
    ];
    for inject_fault in faults {
        run_scenario(async |cell| {
            let mut holder = Client::connect(&cell, 0).await;
            holder.query("SELECT pg_advisory_lock(1)").await;
            sleep_millis(5000).await;
            assert_eq!(holder.count_unread_replies(), 0);
            inject_fault(&cell);
            Client::connect(&cell, 1).await.query("SELECT pg_advisory_lock(1)").await;
            assert_eq!(holder.count_unread_replies(), 1);
            assert_eq!(holder.receive().await, "FATAL 08006");
        });
    }
}

#[test]
fn a_holder_of_advisory_locks_waits_for_its_owner_while_no_gateway_hears_a_compute_node() {
    for has_lost_lock in [false, true] {
        run_scenario(async |cell| {
            let mut holder = Client::connect(&cell, 0).await;
            holder.query("SELECT pg_advisory_lock(1)").await;
            sleep_millis(1000).await;
            for (node, gateway) in
                COMPUTE_NODES.iter().flat_map(|node| GATEWAYS.map(|id| (*node, id)))
            {
                cell.network.delay_messages(node, gateway, Duration::from_secs(8));
            }
            cell.network.set_cut(GATEWAYS[0], COMPUTE_NODES[0], has_lost_lock);
            sleep_millis(7000).await;
            assert_eq!(holder.count_unread_replies(), 0);
            cell.network.set_cut(GATEWAYS[0], COMPUTE_NODES[0], false);
            sleep_millis(1200).await;
            assert_eq!(holder.count_unread_replies(), usize::from(has_lost_lock));
        });
    }
}

/// The owner still has the lock, but the gateway cannot tell that no other node has granted it.
#[test]
fn known_issue_pause_of_all_compute_nodes_ends_a_holder_of_advisory_locks() {
    for (pause_seconds, is_peer_down) in [(35, false), (8, true)] {
        run_scenario(async |cell| {
            let mut holder = Client::connect(&cell, 0).await;
            holder.query("SELECT pg_advisory_lock(1)").await;
            cell.network.set_cut(GATEWAYS[1], GATEWAYS[0], is_peer_down);
            sleep_millis(1000).await;
            for node in COMPUTE_NODES {
                for gateway in GATEWAYS {
                    cell.network.delay_messages(node, gateway, Duration::from_secs(pause_seconds));
                }
            }
            sleep_millis(pause_seconds * 1000).await;
            assert_eq!(holder.count_unread_replies(), 1);
            assert_eq!(holder.receive().await, "FATAL 08006");
        });
    }
}

/// The other zones may hand the locks to another session after the zone timeout.
#[test]
fn an_isolated_gateway_tells_holders_of_advisory_locks_before_the_failure_timeout() {
    run_scenario(async |cell| {
        let mut holder = Client::connect(&cell, 0).await;
        holder.query("SELECT pg_advisory_lock(1)").await;
        sleep_millis(1000).await;
        for peer in [GATEWAYS[1], COMPUTE_NODES[0]] {
            cell.network.set_cut(GATEWAYS[0], peer, true);
            cell.network.set_cut(peer, GATEWAYS[0], true);
        }
        sleep_millis(310).await;
        assert_eq!(holder.count_unread_replies(), 1);
        assert_eq!(holder.receive().await, "FATAL 08006");
    });
}

#[test]
fn an_isolated_gateway_ends_its_sessions_with_their_true_outcomes() {
    run_scenario(async |cell| {
        let (mut sent, mut idle) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        for peer in [GATEWAYS[1], COMPUTE_NODES[0]] {
            cell.network.set_cut(GATEWAYS[0], peer, true);
        }
        let start_time = Instant::now();
        assert_eq!(sent.query("INSERT INTO items VALUES (1)").await, "FATAL 08007");
        assert_eq!(idle.receive().await, "FATAL 08007");
        assert!(
            start_time.elapsed() < Duration::from_secs(2),
            "{:?} of virtual time",
            start_time.elapsed()
        );
    });
}

#[test]
fn a_drain_ends_overlapping_long_transactions_without_delaying_short_ones() {
    run_scenario(async |cell| {
        let run_long_transactions = async |delay_millis| {
            let mut client = Client::connect(&cell, 0).await;
            sleep_millis(delay_millis).await;
            loop {
                client.query("BEGIN; SELECT * FROM items").await;
                sleep_millis(3000).await;
                client.check_queries(&[("COMMIT", "COMMIT; idle")]).await;
            }
        };
        let mut payer = connect_with_table(&cell).await;
        let run_short_transactions = async {
            loop {
                let query = payer.query("SELECT * FROM items");
                tokio::time::timeout(Duration::from_millis(200), query).await.unwrap();
            }
        };
        let hand_off = async {
            let (server, scope) = (&cell.get_owner().server, HoldScope::Group(GROUP));
            sleep_millis(7500).await;
            assert!(!server.hold_requests(scope).wait_until_idle().await);
            sleep_millis(200).await;
            assert!(server.drain_and_hold_requests(scope).await.wait_until_idle().await);
        };
        tokio::select! {
            _ = async { tokio::join!(run_long_transactions(0), run_long_transactions(1000), run_long_transactions(2000), run_short_transactions) } => {}
            () = hand_off => {}
        }
    });
}

#[test]
fn a_hold_lasts_while_the_transactions_of_a_busy_group_keep_ending() {
    run_scenario(async |cell| {
        let run_transactions = async |index: u64| {
            let mut client = Client::connect(&cell, 0).await;
            sleep_millis(40 * index).await;
            loop {
                client.query("BEGIN; SELECT * FROM items").await;
                sleep_millis(320).await;
                client.check_queries(&[("COMMIT", "COMMIT; idle")]).await;
            }
        };
        connect_with_table(&cell).await;
        let hand_off = async {
            let (server, scope) = (&cell.get_owner().server, HoldScope::Group(GROUP));
            sleep_millis(2000).await;
            assert!(server.count_active_sessions()[&GROUP] >= 6);
            assert!(!server.hold_requests(scope).wait_until_idle().await);
            sleep_millis(2000).await;
            assert!(server.hold_requests(scope).wait_while_transactions_end().await);
        };
        tokio::select! {
            _ = futures_util::future::join_all((0..8).map(run_transactions)) => {}
            () = hand_off => {}
        }
    });
}

#[test]
fn a_replaced_owner_grants_no_lock_and_confirms_none() {
    let cases = [
        ("TABLE items", "SELECT id FROM items FOR UPDATE", "failed"),
        ("TABLE items", "SELECT pg_try_advisory_xact_lock(7)", "failed"),
        ("TABLE items", "SELECT try_lock()", "failed"),
        ("TABLE items", "SELECT txid_current()", "failed"),
        ("TABLE items", "SELECT nextval('numbers')", "failed"),
        ("TABLE items", "LOCK items", "failed"),
        ("TABLE items", "DELETE FROM items WHERE id = 2", "failed"),
        ("DELETE FROM items", "SELECT pg_try_advisory_xact_lock(7)", "failed"),
        ("SELECT id FROM items FOR UPDATE", "COMMIT", "idle"),
    ];
    for (first, second, status) in cases {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            let setup = "INSERT INTO items VALUES (1); CREATE SEQUENCE numbers;
                CREATE FUNCTION try_lock() RETURNS boolean LANGUAGE plpgsql
                    AS 'BEGIN RETURN pg_try_advisory_xact_lock(7); END';
                SELECT nextval('numbers'), txid_current()";
            assert!(client.query(setup).await.ends_with("SELECT 1; idle"));
            client.query(&format!("BEGIN; {first}")).await;
            // The gateway hears of the next owner only once the former one has stopped.
            cell.network.set_cut(COMPUTE_NODES[1], GATEWAYS[0], true);
            cell.change_owner(COMPUTE_NODES[1], 0);
            client.submit(Messages::new().query(second));
            sleep_millis(50).await;
            cell.network.set_cut(COMPUTE_NODES[1], GATEWAYS[0], false);
            assert_eq!(client.receive().await, format!("ERROR 40001; {status}"), "{second}");
        });
    }
}

#[test]
fn a_retry_does_not_repeat_setval() {
    let set_value = "SELECT setval('numbers', 1000)";
    let cases = [
        (set_value.to_owned(), "<setval>; (1000); SELECT 1; idle"),
        (format!("{set_value}; SELECT pg_sleep(5)"), "ERROR 40001; idle"),
    ];
    for is_takeover in [false, true] {
        for (text, expected) in &cases {
            run_scenario(async |cell| {
                let (mut client, mut other) =
                    (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
                client.query("CREATE SEQUENCE numbers").await;
                cell.network.set_cut(COMPUTE_NODES[0], GATEWAYS[0], true);
                client.submit(Messages::new().query(text));
                sleep_millis(50).await;
                let advance = "SELECT nextval('numbers') > 1001 AS is_new";
                assert_eq!(other.query(advance).await, "<is_new>; (f); SELECT 1; idle");
                if is_takeover {
                    cell.fail_over(true);
                }
                assert_eq!(client.receive().await, *expected);
                assert_eq!(other.query(advance).await, "<is_new>; (t); SELECT 1; idle");
            });
        }
    }
}

#[test]
fn a_retry_repeats_the_creation_of_a_sequence() {
    for statement in ["", "DO $$ BEGIN PERFORM setval('numbers', 5); END $$"] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query("CREATE TABLE items (id int)").await;
            client.query("BEGIN; CREATE SEQUENCE numbers; ROLLBACK").await;
            let sleep = "DO 'BEGIN PERFORM pg_sleep(1); END'";
            client.submit(
                Messages::new().query(&format!("CREATE SEQUENCE numbers; {statement}; {sleep}")),
            );
            sleep_millis(100).await;
            cell.network.reset_connection(COMPUTE_NODES[0], GATEWAYS[0], true);
            let answer = client.receive().await;
            assert!(answer.ends_with("DO; idle"), "{answer}");
        });
    }
}

#[test]
fn a_retry_runs_each_setval_that_no_earlier_attempt_has_reached() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE SEQUENCE numbers; SELECT setval('numbers', 5)").await;
        let [first, second] = [10, 20].map(|value| format!("SELECT setval('numbers', {value})"));
        let messages = Messages::new().query(&first).query("DO 'BEGIN PERFORM pg_sleep(1); END'");
        client.submit(messages.query(&second));
        sleep_millis(100).await;
        cell.fail_over(true);
        assert_eq!(
            client.receive().await,
            "<setval>; (10); SELECT 1; idle; DO; idle; <setval>; (20); SELECT 1; idle"
        );
    });
}

#[test]
fn a_hold_waits_for_every_transaction_that_another_owner_cannot_continue() {
    let starts = [
        Messages::new().query("BEGIN; SET LOCAL lock_timeout = 1000"),
        Messages::new().query("BEGIN; SET TRANSACTION READ ONLY"),
        Messages::new().query("BEGIN").parse("", "SHOW ALL").bind("a", "", 0, &[]).sync(),
    ];
    for start in starts {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.send(start).await;
            let server = &cell.get_owner().server;
            let hold = server.hold_requests(HoldScope::Group(GROUP));
            assert!(!hold.wait_until_idle().await);
            assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
            assert!(hold.wait_until_idle().await);
        });
    }
}

#[test]
fn a_busy_session_keeps_its_group_from_a_handoff_as_an_idle_one_does() {
    for statement in ["SELECT pg_advisory_lock(1)", "DECLARE rows CURSOR WITH HOLD FOR SELECT 1"] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query(statement).await;
            client.submit(Messages::new().query("SELECT pg_sleep(1)"));
            sleep_millis(50).await;
            assert!(cell.get_owner().server.has_session_state(GROUP), "{statement}");
        });
    }
}
