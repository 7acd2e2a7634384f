//! `SET`, `SHOW`, `RESET` and startup parameters.

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages};

#[test]
fn changes_are_transactional_and_reported() {
    run_scenario(async |cell| {
        let mut client = Client::open(
            &cell,
            0,
            &[("application_name", "startup"), ("client_encoding", "'utf-8'")],
        );
        assert_eq!(client.send(Messages::new().sync()).await, "idle");
        assert_eq!(client.parameters[..2], ["application_name=startup", "client_encoding=UTF8"]);
        client.parameters.clear();
        for text in [
            "BEGIN; SET application_name = 'session'; SET LOCAL application_name = 'local'",
            "SAVEPOINT a; SELECT set_config('application_name', 'undone', false)",
            "ROLLBACK TO a",
            "COMMIT",
            "SET application_name = 'failed'; SELECT 1 / 0",
            "RESET ALL",
        ] {
            client.query(text).await;
        }
        let expected = ["local", "undone", "local", "session", "startup"]
            .map(|value| format!("application_name={value}"));
        assert_eq!(client.parameters, expected);
    });
}

#[test]
fn validates_and_normalizes_values() {
    run_scenario(async |cell| {
        assert_eq!(
            Client::open(&cell, 0, &[("timezone", "Nowhere")]).send(Messages::new().sync()).await,
            "FATAL 22023"
        );
        Client::connect(&cell, 0)
            .await
            .check_queries(&[
                (
                    "SET lock_timeout = 120000; SHOW lock_timeout",
                    "SET; <lock_timeout>; (2min); SHOW; idle",
                ),
                (
                    "SET datestyle = iso, mdy; SHOW datestyle",
                    "SET; <DateStyle>; (ISO, MDY); SHOW; idle",
                ),
                (
                    "SET app.tenant = 7; RESET app.tenant; SHOW app.tenant",
                    "SET; RESET; <app.tenant>; (); SHOW; idle",
                ),
                ("SET LOCAL lock_timeout = 1", "WARNING 25P01; SET; idle"),
                ("SET client_min_messages = error; COMMIT", "SET; COMMIT; idle"),
                ("SHOW missing", "ERROR 42704; idle"),
                ("SET lock_timeout = '-1'", "ERROR 22023; idle"),
                ("SET server_version = 1", "ERROR 55P02; idle"),
                ("SET datestyle = german", "ERROR 0A000; idle"),
                ("SET standard_conforming_strings = off", "ERROR 0A000; idle"),
            ])
            .await;
    });
}

#[test]
fn validation_calls_a_function_with_the_search_path_of_the_session() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client
            .query(
                "CREATE TABLE limits AS SELECT 100 AS amount;
                 CREATE SCHEMA billing; SET search_path = billing;
                 CREATE TABLE limits AS SELECT 10 AS amount; CREATE DOMAIN cents AS int;
                 CREATE TABLE payments (amount cents); INSERT INTO payments VALUES (50);
                 CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql AS 'TABLE limits'",
            )
            .await;
        client
            .check_queries(&[
                ("ALTER TABLE payments ADD CHECK (amount < get_limit())", "ERROR 23514; idle"),
                ("ALTER DOMAIN cents ADD CHECK (VALUE < get_limit())", "ERROR 23514; idle"),
                ("ALTER TABLE payments ADD CHECK (amount > get_limit())", "ALTER TABLE; idle"),
            ])
            .await;
    });
}

#[test]
fn search_path_without_public_resolves_no_name_to_it() {
    run_scenario(async |cell| {
        Client::connect(&cell, 0)
            .await
            .check_queries(&[
                ("SET search_path = tenant", "SET; idle"),
                ("SET search_path = ''", "SET; idle"),
                ("CREATE TABLE notes (id integer)", "ERROR 3F000; idle"),
                ("CREATE TABLE public.notes (id integer)", "CREATE TABLE; idle"),
                ("DELETE FROM notes", "ERROR 42P01; idle"),
                ("SET search_path = tenant, public; DELETE FROM notes", "SET; DELETE 0; idle"),
            ])
            .await;
    });
}

#[test]
fn prepared_literal_keeps_its_time_zone_through_a_takeover() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("SET timezone = 'Asia/Tokyo'").await;
        client.send(Messages::new().parse("start", "SELECT TIMESTAMPTZ '2025-01-01'").sync()).await;
        client.query("SET timezone = 'UTC'").await;
        for _ in 0..2 {
            let reply = client.send(Messages::new().run_prepared("start", &[]).sync()).await;
            assert!(reply.contains("(2024-12-31 15:00:00+00)"), "{reply}");
            cell.fail_over(true);
        }
    });
}

#[test]
fn savepoints_share_unchanged_settings_and_are_charged_for_changed_ones() {
    for (name, expected) in [("app.item", "SAVEPOINT; SET; open"), ("app.context", "ERROR 53200")] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let set_context = "SELECT set_config('app.context', repeat('x', 1000000), false)";
            client.query(&format!("{set_context}; BEGIN")).await;
            let text = match name {
                "app.item" => "SAVEPOINT item; SET LOCAL app.item = 1".to_owned(),
                _ => format!("SAVEPOINT item; SELECT length(({set_context}))"),
            };
            let mut answer = String::new();
            for _ in 0..600 {
                answer = client.query(&text).await;
                if !answer.ends_with("open") {
                    break;
                }
            }
            assert!(answer.starts_with(expected), "{name}: {answer}");
        });
    }
}

#[test]
fn an_exhausted_quota_allows_a_rollback_to_a_savepoint_and_fails_a_commit_without_one() {
    for (statements, expected) in [
        ("COMMIT", "ERROR 53200; idle"),
        ("ROLLBACK TO item; RELEASE item; COMMIT", "ROLLBACK; RELEASE; COMMIT; idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query("BEGIN").await;
            let use_memory = "SELECT length(set_config('app.context', repeat('x', 1000000), true)); \
                SAVEPOINT item";
            while client.query(use_memory).await.ends_with("open") {}
            let long_request = format!("{statements} -- {}", "x".repeat(2_000_000));
            assert_eq!(client.query(&long_request).await, expected);
        });
    }
}

#[test]
fn an_exhausted_quota_allows_the_parse_and_bind_of_a_rollback_to_a_savepoint() {
    let pad_text = |text: &str| format!("{text:1000}");
    for (uses_portals, text_bytes, expected_error) in [
        (false, 500, "ERROR 53200; failed"),
        (true, 500, "ERROR 53200; failed"),
        (true, 0, "ERROR 54000; failed"),
    ] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let filler_text = format!("{:text_bytes$}", "ROLLBACK");
            client.send(Messages::new().parse("filler", &filler_text).sync()).await;
            client.query("BEGIN").await;
            let use_memory = "SELECT length(set_config('app.context', repeat('x', 1000000), true)); \
                SAVEPOINT item";
            while client.query(use_memory).await.ends_with("open") {}
            // Statements use the rest of the quota, so that the portals cannot.
            for is_portal in [false, true].into_iter().take(1 + usize::from(uses_portals)) {
                for index in 0.. {
                    let name = format!("filler{index}");
                    let request = match is_portal {
                        true => Messages::new().bind(&name, "filler", 0, &[]),
                        false => Messages::new().parse(&name, &format!("{:500}", "ROLLBACK")),
                    };
                    let answer = client.send(request.sync()).await;
                    if answer.contains("ERROR") {
                        let expected =
                            if is_portal { expected_error } else { "ERROR 53200; failed" };
                        assert_eq!(answer, expected);
                        break;
                    }
                }
            }
            for (statement, expected) in [
                ("ROLLBACK TO item", "ROLLBACK; open"),
                ("RELEASE item", "RELEASE; open"),
                ("DEALLOCATE ALL", "DEALLOCATE ALL; open"),
                ("COMMIT", "COMMIT; idle"),
            ] {
                let answer = client.send(Messages::new().run(&pad_text(statement)).sync()).await;
                assert!(answer.ends_with(expected), "{statement}: {answer}");
            }
        });
    }
}

#[test]
fn a_takeover_keeps_the_custom_setting_that_a_rolled_back_transaction_has_created() {
    for script in ["BEGIN; SET LOCAL app.tenant = 'a'; ROLLBACK", "SET app.tenant = 'a'; TABLE t"] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            client.query(script).await;
            cell.fail_over(false);
            assert_eq!(client.query("SHOW app.tenant").await, "<app.tenant>; (); SHOW; idle");
        });
    }
}

#[test]
fn a_reply_carries_the_settings_once() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("SELECT length(set_config('app.context', repeat('x', 200000), false))").await;
        let script = (0..100).map(|item| format!("BEGIN; SET app.item = {item}; COMMIT;"));
        client.submit(Messages::new().query(&String::from_iter(script)));
        // The link carries 1 MB in this time.
        sleep_millis(100).await;
        assert_eq!(client.count_unread_replies(), 1);
        client.receive().await;
        cell.fail_over(false);
        assert_eq!(client.query("SHOW app.item").await, "<app.item>; (99); SHOW; idle");
    });
}

#[test]
fn a_takeover_keeps_the_setting_that_a_deferred_trigger_has_changed() {
    for is_in_flight in [false, true] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let setup = "CREATE TABLE logins (tenant text);
                CREATE FUNCTION select_tenant() RETURNS trigger LANGUAGE plpgsql
                    AS $$ BEGIN PERFORM set_config('app.tenant', NEW.tenant, false); RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER select_tenant AFTER INSERT ON logins
                    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION select_tenant();
                SET app.tenant = 'old'";
            client.query(setup).await;
            cell.get_log().set_stalled(is_in_flight);
            client.submit(Messages::new().query("INSERT INTO logins VALUES ('new')"));
            sleep_millis(50).await;
            cell.fail_over(true);
            assert_eq!(client.receive().await, "INSERT 0 1; idle");
            assert_eq!(client.query("SHOW app.tenant").await, "<app.tenant>; (new); SHOW; idle");
        });
    }
}

#[test]
fn planner_settings_change_the_plan() {
    run_scenario(async |cell| {
        let mut client = Client::open(&cell, 0, &[]);
        client.query("CREATE TABLE t (id int PRIMARY KEY)").await;
        let explain = "EXPLAIN SELECT * FROM t WHERE id = 1";
        assert!(client.query(explain).await.contains("Index Scan"));
        client.query("SET enable_indexscan = off").await;
        assert!(client.query(explain).await.contains("Seq Scan"));
    });
}

#[test]
fn a_repeated_transaction_reports_its_changes() {
    run_scenario(async |cell| {
        let (mut holder, mut client) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        holder.query("CREATE TABLE items (count int); INSERT INTO items VALUES (1)").await;
        holder.query("BEGIN; UPDATE items SET count = count * 2").await;
        client.parameters.clear();
        let texts = [
            "BEGIN",
            "SET application_name = 'changed'",
            "SELECT txid_current() > 0, count FROM items",
            "UPDATE items SET count = count * 3",
            "COMMIT",
        ];
        client.submit(texts.into_iter().fold(Messages::new(), Messages::query));
        sleep_millis(100).await;
        holder.query("COMMIT").await;
        let answer = client.receive().await;
        assert!(answer.contains("2); SELECT 1") && answer.ends_with("COMMIT; idle"), "{answer}");
        assert_eq!(client.parameters, ["application_name=changed"]);
    });
}

#[test]
fn client_min_messages_applies_when_a_notice_is_raised() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let text = "SET client_min_messages = warning;
            CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql SET client_min_messages = notice
                AS $$ BEGIN RAISE NOTICE 'shown'; END $$";
        client.query(text).await;
        let text = "DO $$ BEGIN
            FOR n IN 1..50 LOOP RAISE NOTICE '%', repeat('x', 100000); END LOOP;
            RAISE WARNING '%', repeat('x', 100000) USING ERRCODE = '01007';
            PERFORM report();
        END $$";
        assert_eq!(client.query(text).await, "WARNING 01007; NOTICE 00000; DO; idle");
    });
}
