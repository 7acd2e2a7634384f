//! Statements that PostgreSQL answers and that must fail here, because the answer would differ.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};

const CREATE_JOBS: &str = "CREATE TABLE jobs AS SELECT id FROM generate_series(1, 30) id";

#[test]
fn refuses_what_it_cannot_answer_exactly() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(CREATE_JOBS).await;
        for statement in [
            "SELECT n AS p, n AS q FROM (VALUES (5)) s (n) GROUP BY p, ROLLUP (q)",
            r#"SELECT '\302'::"char""#,
            "SELECT rank(2) WITHIN GROUP (ORDER BY id) FROM jobs",
            "CREATE TRIGGER skip_unchanged BEFORE UPDATE ON jobs
             FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
            "SELECT set_config('timezone', 'Asia/Tokyo', false), now() > TIMESTAMPTZ '2025-01-01'",
            "DECLARE pending CURSOR FOR TABLE jobs FOR UPDATE; DELETE FROM jobs; FETCH ALL pending",
            "DO $$ DECLARE job record;
             BEGIN FOR job IN SELECT * FROM jobs FOR UPDATE LOOP DELETE FROM jobs; END LOOP; END $$",
        ] {
            let reply = client.query(statement).await;
            assert!(reply.ends_with("ERROR 0A000; idle"), "{statement}: {reply}");
        }
    });
}

#[test]
fn portal_returns_no_locked_row_that_its_transaction_has_changed() {
    for isolation in ["SERIALIZABLE", "READ COMMITTED"] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client.query(&format!("{CREATE_JOBS}; CREATE TABLE events (id int)")).await;
            client.query(&format!("BEGIN ISOLATION LEVEL {isolation}")).await;
            let parse = Messages::new().parse("", "TABLE jobs ORDER BY id FOR UPDATE");
            client.send(parse.bind("pending", "", 0, &[]).execute("pending", 1).sync()).await;
            for (deleted_id, expected_start) in [(1, "(2)"), (3, "ERROR 0A000")] {
                client.query(&format!("DELETE FROM jobs WHERE id = {deleted_id}")).await;
                // The transaction's next statement may move it to a new snapshot.
                other.query("INSERT INTO events VALUES (1)").await;
                client.query("INSERT INTO events VALUES (2)").await;
                let reply = client.send(Messages::new().execute("pending", 1).sync()).await;
                assert!(reply.starts_with(expected_start), "{isolation}: {reply}");
            }
        });
    }
}

#[test]
fn refuses_call_that_search_path_resolves_to_override_of_built_in_function() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE FUNCTION lower(text) RETURNS text RETURN 'custom'").await;
        let paths =
            [("public", false), ("public, pg_catalog", true), ("pg_catalog, public", false)];
        for (search_path, is_refused) in paths {
            client.query(&format!("SET search_path = {search_path}")).await;
            for statement in [
                "SELECT lower('A')",
                "CREATE VIEW public.names AS SELECT lower('A')",
                "CREATE TABLE public.names (name text DEFAULT lower('A'))",
                "CREATE FUNCTION public.get_name() RETURNS text RETURN lower('A')",
                "DO $$ BEGIN PERFORM lower('A'); END $$",
            ] {
                let reply = client.query(&format!("BEGIN; {statement}")).await;
                assert_eq!(reply.contains("ERROR"), is_refused, "{statement}: {reply}");
                assert_eq!(reply.contains("0A000"), is_refused, "{statement}: {reply}");
                client.query("ROLLBACK").await;
            }
            let reply =
                client.query("SELECT public.lower('A'), pg_catalog.lower('A'), upper('a')").await;
            assert!(reply.contains("(custom,a,A)"), "{search_path}: {reply}");
        }
    });
}
