//! `SET`, `SHOW`, `RESET` and startup parameters.

use crate::cell::run_scenario;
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
