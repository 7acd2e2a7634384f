//! Statements that PostgreSQL answers and that must fail here, because the answer would differ.

use crate::cell::run_scenario;
use crate::client::Client;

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
        ] {
            let reply = client.query(statement).await;
            assert!(reply.ends_with("ERROR 0A000; idle"), "{statement}: {reply}");
        }
    });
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
