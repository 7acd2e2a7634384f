//! Transaction blocks, savepoints, conflicts, timeouts and cancellation.

use std::time::Duration;

use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_session::HoldScope;

use crate::cell::{GROUP, run_scenario, simulate_with_options, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

#[test]
fn a_failed_block_accepts_only_rollback() {
    run_scenario(async |cell| {
        connect_with_table(&cell)
            .await
            .check_queries(&[
                ("SAVEPOINT a", "ERROR 25P01; idle"),
                (
                    "BEGIN; BEGIN; INSERT INTO items VALUES (1); SAVEPOINT a",
                    "BEGIN; WARNING 25001; BEGIN; INSERT 0 1; SAVEPOINT; open",
                ),
                ("INSERT INTO items VALUES (2); SAVEPOINT b; SELEC", "ERROR 42601; failed"),
                ("RELEASE a", "ERROR 25P02; failed"),
                ("ROLLBACK TO b", "ERROR 3B001; failed"),
                (
                    "ROLLBACK TO a; INSERT INTO items VALUES (3); ROLLBACK TO a",
                    "ROLLBACK; INSERT 0 1; ROLLBACK; open",
                ),
                (
                    "INSERT INTO items VALUES (4); RELEASE a; COMMIT",
                    "INSERT 0 1; RELEASE; COMMIT; idle",
                ),
                ("SELECT id FROM items ORDER BY id", "<id>; (1); (4); SELECT 2; idle"),
            ])
            .await;
    });
}

#[test]
fn modes_come_from_defaults_and_follow_a_chain() {
    run_scenario(async |cell| {
        let show = "SHOW transaction_isolation";
        connect_with_table(&cell)
            .await
            .check_queries(&[
                (show, "<transaction_isolation>; (serializable); SHOW; idle"),
                (
                    "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED",
                    "SET; idle",
                ),
                ("BEGIN; SET TRANSACTION READ ONLY; COMMIT AND CHAIN", "BEGIN; SET; COMMIT; open"),
                (show, "<transaction_isolation>; (read committed); SHOW; open"),
                ("DELETE FROM items", "ERROR 25006; failed"),
                ("ROLLBACK; BEGIN; DELETE FROM items", "ROLLBACK; BEGIN; DELETE 0; open"),
                ("SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED", "ERROR 25001; failed"),
            ])
            .await;
    });
}

#[test]
fn a_failed_commit_ends_the_block() {
    run_scenario(async |cell| {
        connect_with_table(&cell)
            .await
            .check_queries(&[
                ("CREATE TABLE parts (id integer REFERENCES items DEFERRABLE INITIALLY DEFERRED)", "CREATE TABLE; idle"),
                ("INSERT INTO parts VALUES (1)", "ERROR 23503; idle"),
                ("BEGIN; SET application_name = 'a'; INSERT INTO parts VALUES (1)", "BEGIN; SET; INSERT 0 1; open"),
                ("COMMIT", "ERROR 23503; idle"),
                ("SHOW application_name", "<application_name>; (); SHOW; idle"),
            ])
            .await;
    });
}

#[test]
fn a_conflict_within_one_request_is_retried_unseen() {
    run_scenario(async |cell| {
        let (mut first, mut second) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        let messages = Messages::new()
            .run("BEGIN")
            .parse("count", "SELECT count(*) FROM items")
            .run_prepared("count", &[]);
        first.submit(
            messages
                .run("SELECT pg_sleep(0.2)")
                .run("INSERT INTO items VALUES (1)")
                .run("COMMIT")
                .sync(),
        );
        sleep_millis(100).await;
        second.check_queries(&[("INSERT INTO items VALUES (2)", "INSERT 0 1; idle")]).await;
        let expected = "parsed; bound; BEGIN; parsed; bound; (1); SELECT 1; parsed; bound; (); SELECT 1; \
            parsed; bound; INSERT 0 1; parsed; bound; COMMIT; idle";
        assert_eq!(first.receive().await, expected);
    });
}

#[test]
fn parse_and_copy_wait_for_ddl_and_use_the_new_columns() {
    run_scenario(async |cell| {
        let mut migration = connect_with_table(&cell).await;
        let (mut inserter, mut loader) =
            (Client::connect(&cell, 1).await, Client::connect(&cell, 1).await);
        migration.query("BEGIN; ALTER TABLE items ADD COLUMN tier int DEFAULT 7").await;
        let insert = Messages::new().run("INSERT INTO items VALUES (1) RETURNING *").sync();
        inserter.query("SET statement_timeout = '1s'").await;
        assert_eq!(inserter.send(insert.clone()).await, "ERROR 57014; idle");
        inserter.submit(insert);
        loader.submit(
            Messages::new().query("COPY items FROM STDIN").copy_data(b"2\t3\t8\n").copy_done(),
        );
        sleep_millis(100).await;
        migration.query("COMMIT").await;
        assert_eq!(inserter.receive().await, "parsed; bound; (1,NULL,7); INSERT 0 1; idle");
        assert_eq!(loader.receive().await, "copy in; COPY 1; idle");
    });
}

#[test]
fn statement_timeout_does_not_end_a_deferred_trigger() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let setup = "CREATE TABLE items (id int);
            CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_sleep(2); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON items INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION delay_commit();
            SET statement_timeout = '1s'";
        client.query(setup).await;
        let insert = "INSERT INTO items VALUES (1)";
        let answer = client.send(Messages::new().run(insert).sync()).await;
        assert_eq!(answer, "parsed; bound; INSERT 0 1; idle");
        let copy = Messages::new().query("COPY items FROM STDIN").copy_data(b"2\n").copy_done();
        assert_eq!(client.send(copy).await, "copy in; COPY 1; idle");
        client
            .check_queries(&[
                (insert, "INSERT 0 1; idle"),
                (&format!("BEGIN; {insert}; COMMIT"), "BEGIN; INSERT 0 1; COMMIT; idle"),
                (
                    &format!("SET CONSTRAINTS ALL IMMEDIATE; {insert}"),
                    "SET CONSTRAINTS; ERROR 57014; idle",
                ),
            ])
            .await;
        client.submit(Messages::new().query(insert));
        sleep_millis(1500).await;
        client.cancel();
        assert_eq!(client.receive().await, "ERROR 57014; idle");
    });
}

#[test]
fn timeouts_and_cancellation_end_a_statement() {
    run_scenario(async |cell| {
        let (mut holder, mut client) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        holder
            .query("INSERT INTO items VALUES (1); COMMIT; BEGIN; SELECT * FROM items FOR UPDATE")
            .await;
        client.submit(Messages::new().query("DELETE FROM items"));
        sleep_millis(100).await;
        client.cancel();
        assert_eq!(client.receive().await, "ERROR 57014; idle");
        client.cancel();
        client
            .check_queries(&[
                ("SET lock_timeout = 50; DELETE FROM items", "SET; ERROR 55P03; idle"),
                ("SET statement_timeout = '1s'", "SET; idle"),
                (
                    "SELECT pg_sleep(0.7) AS a; SELECT pg_sleep(0.7) AS b",
                    "<a>; (); SELECT 1; <b>; (); SELECT 1; idle",
                ),
                ("BEGIN; DELETE FROM items", "BEGIN; ERROR 57014; failed"),
                ("SELECT 1", "ERROR 25P02; failed"),
            ])
            .await;
    });
}

#[test]
fn an_idle_or_closed_transaction_releases_its_locks() {
    run_scenario(async |cell| {
        let (mut idle, mut client) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        idle.query(
            "SET idle_in_transaction_session_timeout = '1s'; BEGIN; INSERT INTO items VALUES (1)",
        )
        .await;
        client
            .check_queries(&[("BEGIN; INSERT INTO items VALUES (1)", "BEGIN; INSERT 0 1; open")])
            .await;
        assert_eq!(idle.receive().await, "FATAL 25P03");
        drop(client);
        Client::connect(&cell, 0)
            .await
            .check_queries(&[("INSERT INTO items VALUES (1)", "INSERT 0 1; idle")])
            .await;
    });
}

#[test]
fn overload_refuses_statements_but_keeps_transaction_boundaries() {
    run_scenario(async |cell| {
        let mut observer = connect_with_table(&cell).await;
        let mut clients = Vec::new();
        for _ in 0..1500 {
            clients.push(Client::connect(&cell, 1).await);
        }
        // The hold makes all requests enter the queue at once.
        let server = cell.get_owner().server.clone();
        let hold = server.hold_requests(HoldScope::Group(GROUP));
        for (id, client) in clients.iter().enumerate() {
            let insert = format!("INSERT INTO items VALUES ({id})");
            client.submit(Messages::new().query("BEGIN").query(&insert).query("COMMIT"));
        }
        sleep_millis(100).await;
        drop(hold);
        // Virtual time stands still while tasks are ready, so the test makes each turn take long.
        for _ in 0..20 {
            tokio::time::advance(HEARTBEAT_INTERVAL).await;
        }
        let mut commit_count = 0;
        for client in &mut clients {
            match client.receive().await.as_str() {
                "BEGIN; open; INSERT 0 1; open; COMMIT; idle" => commit_count += 1,
                answer => assert_eq!(answer, "BEGIN; open; ERROR 53000; failed; ROLLBACK; idle"),
            }
        }
        assert!((1..clients.len()).contains(&commit_count), "{commit_count} commits");
        let answer = observer.query("SELECT count(*) FROM items").await;
        assert_eq!(answer, format!("<count>; ({commit_count}); SELECT 1; idle"));
    });
}

#[test]
fn a_retry_does_not_queue_writers_behind_a_long_transaction() {
    for (isolation, statement) in
        [("SERIALIZABLE", "SELECT 1"), ("READ COMMITTED", "CREATE INDEX ON notes (id)")]
    {
        run_scenario(async |cell| {
            let mut holder = Client::connect(&cell, 0).await;
            let (mut retrier, mut writer) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            holder.query("CREATE TABLE notes (id int); CREATE TABLE counters (id int PRIMARY KEY, value int);
                     INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0)").await;
            let format_update =
                |id| format!("UPDATE counters SET value = value + 1 WHERE id = {id}");
            holder.query(&format!("BEGIN ISOLATION LEVEL {isolation}")).await;
            holder.query(&format!("{}; {statement}", format_update(1))).await;
            writer.query(&format!("BEGIN; {} RETURNING value", format_update(2))).await;
            let sql = format!("SELECT value FROM counters WHERE id = 2; {}", format_update(2));
            retrier.submit(Messages::new().query(&sql));
            sleep_millis(100).await;
            let start_time = tokio::time::Instant::now();
            writer.query("COMMIT").await;
            assert_eq!(writer.query(&format_update(3)).await, "UPDATE 1; idle", "{statement}");
            assert_eq!(retrier.receive().await, "<value>; (1); SELECT 1; UPDATE 1; idle");
            assert!(start_time.elapsed().as_millis() < 200, "{statement}");
            assert_eq!(holder.query("COMMIT").await, "COMMIT; idle");
        });
    }
}

#[test]
fn a_definition_delays_no_writer_of_the_table_of_the_previous_statement() {
    for isolation in ["SERIALIZABLE", "READ COMMITTED"] {
        run_scenario(async |cell| {
            let (mut holder, mut writer) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            holder.query("CREATE TABLE notes (id int); CREATE TABLE counters (id int)").await;
            holder.query(&format!("BEGIN ISOLATION LEVEL {isolation}")).await;
            holder.query("INSERT INTO counters VALUES (1); CREATE INDEX ON notes (id)").await;
            writer.submit(Messages::new().query("INSERT INTO counters VALUES (2)"));
            sleep_millis(100).await;
            assert_eq!(writer.count_unread_replies(), 1);
            assert_eq!(holder.query("COMMIT").await, "COMMIT; idle");
            assert_eq!(writer.receive().await, "INSERT 0 1; idle");
            assert_eq!(
                writer.query("SELECT sum(id) FROM counters").await,
                "<sum>; (3); SELECT 1; idle"
            );
        });
    }
}

#[test]
fn a_conflict_is_retried_unseen_while_the_output_fits_one_reply() {
    run_scenario(async |cell| {
        let (mut first, mut second) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        first.submit(Messages::new().query(
            "SELECT count(*), repeat('x', 60000) FROM items; SELECT pg_sleep(0.2); INSERT INTO items VALUES (1)",
        ));
        sleep_millis(100).await;
        second.check_queries(&[("INSERT INTO items VALUES (2)", "INSERT 0 1; idle")]).await;
        let reply = first.receive().await;
        assert_eq!(
            reply.rsplit_once("SELECT 1; ").map(|(_, end)| end),
            Some("INSERT 0 1; idle"),
            "{reply}"
        );
    });
}

#[test]
fn database_with_full_run_queue_refuses_further_statements() {
    let options = celldb_engine::EngineOptions { time_slice: Duration::ZERO, ..Default::default() };
    simulate_with_options(0, None, options, async |cell| {
        let mut clients = Vec::new();
        for _ in 0..400 {
            let mut client = Client::connect(&cell, 1).await;
            client.query("SET statement_timeout = '1s'").await;
            clients.push(client);
        }
        for client in &mut clients {
            client.submit(
                Messages::new().query("SELECT sum(i) FROM generate_series(1, 2000000000) i"),
            );
        }
        // Virtual time stands still while tasks are ready.
        while clients.iter().any(|client| client.count_unread_replies() == 0) {
            tokio::time::advance(HEARTBEAT_INTERVAL / 50).await;
        }
        let mut admitted_count = 0;
        for client in &mut clients {
            match client.receive().await.trim_start_matches("<sum>; ") {
                "ERROR 57014; idle" => admitted_count += 1,
                answer => assert_eq!(answer, "ERROR 53000; idle"),
            }
        }
        // Transactions are admitted in batches, so the limit of 128 is not exact.
        assert!((128..256).contains(&admitted_count), "{admitted_count} statements ran");
    });
}

#[test]
fn skip_locked_does_not_hide_a_phantom_from_a_serializable_transaction() {
    run_scenario(async |cell| {
        let (mut closer, mut producer) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        closer.query("CREATE TABLE jobs (id int); CREATE TABLE closures (id int)").await;
        closer.query("BEGIN; SELECT * FROM jobs FOR UPDATE SKIP LOCKED").await;
        let text = "INSERT INTO jobs SELECT 1 WHERE NOT EXISTS (SELECT FROM closures)";
        assert_eq!(producer.query(text).await, "INSERT 0 1; idle");
        closer.query("INSERT INTO closures VALUES (1)").await;
        assert_eq!(closer.query("COMMIT").await, "ERROR 40001; idle");
    });
}

#[test]
fn a_definition_adds_earlier_writes_to_an_index_that_was_built_meanwhile() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for index in 0..3 {
            clients.push(Client::connect(&cell, index % 2).await);
        }
        let [client, builder, earlier_writer] = &mut clients[..] else { unreachable!() };
        client.query("CREATE TABLE notes (id int, code int)").await;
        earlier_writer.query("BEGIN; INSERT INTO notes VALUES (1, 1)").await;
        builder.submit(Messages::new().query("CREATE UNIQUE INDEX CONCURRENTLY ON notes (id)"));
        sleep_millis(100).await;
        client.query("BEGIN; INSERT INTO notes VALUES (2, 2)").await;
        earlier_writer.query("COMMIT").await;
        assert_eq!(builder.receive().await, "CREATE INDEX; idle");
        client
            .check_queries(&[
                ("CREATE INDEX ON notes (code); COMMIT", "CREATE INDEX; COMMIT; idle"),
                ("INSERT INTO notes VALUES (2, 3)", "ERROR 23505; idle"),
            ])
            .await;
    });
}

#[test]
fn rollback_and_chain_discards_the_modes_of_a_savepoint() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        for (command, expected) in [("ROLLBACK", "off"), ("COMMIT", "on")] {
            client.query("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; SAVEPOINT b").await;
            client.query(&format!("{command} AND CHAIN")).await;
            let answer = client.query("SHOW transaction_read_only").await;
            assert_eq!(answer, format!("<transaction_read_only>; ({expected}); SHOW; open"));
            client.query("ROLLBACK").await;
        }
    });
}
