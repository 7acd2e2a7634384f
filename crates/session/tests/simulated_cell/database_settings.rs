//! `ALTER DATABASE`.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};

const ALTERED: &str = "ALTER DATABASE; idle";
const USE_UNICODE: &str = "ALTER DATABASE tenant SET celldb.case_mapping = unicode";

async fn check_setting(client: &mut Client, name: &str, expected_value: &str) {
    let response = client.query(&format!("SELECT current_setting('{name}') AS value")).await;
    assert_eq!(response, format!("<value>; ({expected_value}); SELECT 1; idle"), "{name}");
}

#[test]
fn startup_parameters_override_the_settings_of_the_database() {
    run_scenario(async |cell| {
        let mut owner = Client::connect(&cell, 0).await;
        owner
            .check_queries(&[
                ("ALTER DATABASE tenant SET TIME ZONE 'asia/tokyo'", ALTERED),
                ("ALTER DATABASE tenant SET lock_timeout = 2000", ALTERED),
                (
                    "ALTER DATABASE tenant SET default_transaction_isolation = 'read committed'",
                    ALTERED,
                ),
                ("SET app.region = 'eu'", "SET; idle"),
                ("ALTER DATABASE tenant SET app.region FROM CURRENT", ALTERED),
            ])
            .await;
        check_setting(&mut owner, "timezone", "UTC").await;

        let mut client = Client::open(&cell, 0, &[("lock_timeout", "3s")]);
        assert_eq!(client.send(Messages::new().sync()).await, "idle");
        assert!(client.parameters.contains(&"TimeZone=Asia/Tokyo".to_owned()));
        check_setting(&mut client, "lock_timeout", "3s").await;
        check_setting(&mut client, "transaction_isolation", "read committed").await;
        for reset in ["RESET timezone; RESET app.region", "RESET ALL", "DISCARD ALL"] {
            client
                .check_queries(&[("SET timezone = 'UTC'; SET app.region = us", "SET; SET; idle")])
                .await;
            client.query(reset).await;
            check_setting(&mut client, "timezone", "Asia/Tokyo").await;
            check_setting(&mut client, "app.region", "eu").await;
        }

        owner.check_queries(&[("ALTER DATABASE tenant RESET timezone", ALTERED)]).await;
        let mut client = Client::connect(&cell, 0).await;
        check_setting(&mut client, "timezone", "UTC").await;
        check_setting(&mut client, "lock_timeout", "2s").await;
        owner.check_queries(&[("ALTER DATABASE tenant RESET ALL", ALTERED)]).await;
        check_setting(&mut Client::connect(&cell, 0).await, "lock_timeout", "0").await;
    });
}

#[test]
fn a_session_keeps_the_settings_of_its_login_through_a_takeover() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for zone in ["Asia/Tokyo", "Europe/Paris"] {
            let mut client = Client::connect(&cell, 0).await;
            let statement = format!("ALTER DATABASE tenant SET timezone = '{zone}'");
            client.check_queries(&[(&statement, ALTERED)]).await;
            clients.push(client);
        }
        cell.fail_over_to_new_process(false);
        clients.push(Client::connect(&cell, 0).await);
        for (client, zone) in clients.iter_mut().zip(["UTC", "Asia/Tokyo", "Europe/Paris"]) {
            check_setting(client, "timezone", zone).await;
        }
    });
}

#[test]
fn refused_and_rolled_back_changes_store_nothing() {
    run_scenario(async |cell| {
        Client::connect(&cell, 0)
            .await
            .check_queries(&[
                ("ALTER DATABASE other SET timezone = 'UTC'", "ERROR 3D000; idle"),
                ("ALTER DATABASE tenant SET timezone = 'Nowhere'", "ERROR 22023; idle"),
                ("ALTER DATABASE tenant SET missing = 1", "ERROR 42704; idle"),
                ("ALTER DATABASE tenant SET lc_ctype = 'C'", "ERROR 55P02; idle"),
                ("ALTER DATABASE tenant SET datestyle = german", "ERROR 0A000; idle"),
                ("ALTER DATABASE tenant RENAME TO other", "ERROR 0A000; idle"),
                ("SET celldb.case_mapping = unicode", "ERROR 55P02; idle"),
                (&format!("ALTER DATABASE tenant SET a.b = '{:20000}'", ""), "ERROR 54000; idle"),
                (
                    "BEGIN; ALTER DATABASE tenant SET a.b = 1; ROLLBACK",
                    "BEGIN; ALTER DATABASE; ROLLBACK; idle",
                ),
                ("SELECT setconfig FROM pg_db_role_setting", "<setconfig>; SELECT 0; idle"),
            ])
            .await;
    });
}

#[test]
fn the_case_mapping_never_changes_under_a_stored_expression() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        for definition in [
            "CREATE TABLE t (a text); CREATE INDEX ON t (lower(a))",
            "CREATE TABLE t (a text); CREATE INDEX ON t (a) WHERE a ILIKE 'é'",
            "CREATE TABLE t (a text CHECK (a = lower(a)))",
            "CREATE TABLE t (a text, b text GENERATED ALWAYS AS (lower(a)) STORED)",
            "CREATE DOMAIN d AS text CHECK (VALUE ~* 'é')",
        ] {
            let response = client.query(&format!("{definition}; {USE_UNICODE}")).await;
            assert!(response.ends_with("ERROR 55000; idle"), "{definition}: {response}");
        }
        client
            .check_queries(&[
                ("SELECT lower('É')", r"<lower>; (\xc3\x89); SELECT 1; idle"),
                (USE_UNICODE, ALTERED),
                ("ALTER DATABASE tenant RESET ALL", ALTERED),
                ("SELECT lower('É')", r"<lower>; (\xc3\xa9); SELECT 1; idle"),
                ("SELECT lower('É') COLLATE \"C\"", r"<lower>; (\xc3\xa9); SELECT 1; idle"),
                ("SELECT lower('É' COLLATE \"C\")", "ERROR 0A000; idle"),
                ("CREATE TABLE t (a text COLLATE \"C\")", "ERROR 0A000; idle"),
                ("CREATE TABLE t (a text CHECK (a = lower(a)))", "CREATE TABLE; idle"),
                ("ALTER DATABASE tenant RESET celldb.case_mapping", "ERROR 55000; idle"),
            ])
            .await;
    });
}

#[test]
fn reset_in_database_keeps_general_settings() {
    run_scenario(async |cell| {
        let mut owner = Client::connect(&cell, 0).await;
        for (change, expected_value) in [
            ("SET lock_timeout = '1s'", "1s"),
            ("IN DATABASE tenant SET lock_timeout = '2s'", "2s"),
            ("IN DATABASE tenant RESET lock_timeout", "1s"),
            ("IN DATABASE tenant RESET ALL", "1s"),
            ("RESET ALL", "0"),
            ("IN DATABASE tenant SET lock_timeout = '2s'", "2s"),
            ("IN DATABASE tenant RESET ALL", "0"),
        ] {
            let response = owner.query(&format!("ALTER ROLE CURRENT_USER {change}")).await;
            assert_eq!(response, "ALTER ROLE; idle");
            check_setting(&mut Client::connect(&cell, 0).await, "lock_timeout", expected_value)
                .await;
        }
    });
}
