//! A writer that has queried the system catalogs conflicts with the DDL that changes its result.

use std::time::Duration;

use celldb_engine::EngineOptions;

use crate::cell::simulate_with_options;
use crate::client::Client;

const SCHEMA: &str = "CREATE ROLE auditor; CREATE SCHEMA reports; CREATE TABLE history (version int);
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE reports.totals (total int);
    CREATE TABLE names AS SELECT unnest('{accounts,fees,late}'::text[]) AS name;
    CREATE VIEW schema_names AS SELECT nspname::text FROM pg_namespace;
    CREATE FUNCTION count_schemas(name text) RETURNS bigint LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN (SELECT count(*) FROM pg_namespace WHERE nspname = name); END'";
const SEARCH_PATH: &str = "SET search_path = late, public";
const WRITE: &str = "INSERT INTO public.history VALUES (1)";

const MIGRATIONS: &[&str] = &[
    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO auditor",
    "GRANT CREATE ON SCHEMA public, reports TO auditor",
    "CREATE SCHEMA late",
    "CREATE SCHEMA late; CREATE TABLE late.accounts (id int)",
    "DROP SCHEMA reports CASCADE",
    "CREATE TABLE reports.history (LIKE history)",
    "CREATE SCHEMA late; CREATE TABLE late.history (LIKE public.history)",
    "ALTER SCHEMA reports OWNER TO auditor",
    "CREATE TEMP TABLE scratch (id int); CREATE TABLE fees (id int)",
    "CREATE VIEW fees AS SELECT 1",
    "ALTER TABLE accounts RENAME TO fees",
    "DROP TABLE accounts; CREATE TABLE reports.accounts (id int)",
    "ALTER TABLE accounts ADD note text",
    "ALTER TABLE accounts ALTER balance SET NOT NULL",
    "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY",
    "CREATE INDEX ON reports.totals (total)",
    "DROP TABLE accounts; CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
    "COMMENT ON TABLE accounts IS 'balances'",
];

/// With these, a migration tool looks for its history table before it inserts a row there.
const HISTORY_QUERIES: &[&str] = &[
    "SELECT EXISTS (SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE n.nspname = 'public' AND c.relname = 'history' AND c.relkind = 'r')",
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'public'",
    "PREPARE find_schema AS SELECT count(*) FROM pg_namespace WHERE nspname = $1;
     EXECUTE find_schema ('public'); DEALLOCATE find_schema",
];

/// Some migration changes the result of each.
const AFFECTED_QUERIES: &[&str] = &[
    "SELECT count(*) FROM pg_namespace",
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'late'",
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'public' OR nspname LIKE 'la%'",
    "SELECT count(*) FROM pg_namespace WHERE nspname = lower(current_setting('app.schema'))",
    "SELECT count(*) FROM pg_namespace WHERE has_schema_privilege('auditor', oid, 'CREATE')",
    "SELECT nspacl FROM pg_namespace WHERE nspname = 'reports'",
    "SELECT n FROM pg_namespace n WHERE nspname = 'reports'",
    "SELECT nspname FROM pg_namespace WHERE nspname < 's' ORDER BY nspowner DESC, 1 DESC LIMIT 2",
    "SELECT count(DISTINCT nspowner) FROM pg_namespace",
    "SELECT count(*) FILTER (WHERE relacl IS NULL) FROM pg_class WHERE relname = 'accounts'",
    "SELECT count(*) FROM pg_class WHERE relname = 'accounts' AND relacl IS NULL",
    "SELECT count(*) FROM pg_class WHERE relname = 'fees' AND relkind = 'r'",
    "SELECT count(*) FROM pg_class WHERE relname IN ('fees', 'totals') AND NOT relhasindex",
    "SELECT count(*) FROM pg_class WHERE relrowsecurity",
    "SELECT count(*) FROM pg_class WHERE relname = 'accounts' AND 1 / (3 - relnatts) = 1",
    "SELECT oid FROM pg_class WHERE relname = 'accounts' AND pg_table_is_visible(oid)",
    "SELECT oid::regclass::text FROM pg_class WHERE relname = 'accounts' AND relnatts = 2",
    "SELECT obj_description(oid) FROM pg_class WHERE relname = 'accounts'",
    "SELECT sum(relnatts) OVER (ORDER BY relname) FROM pg_class WHERE relname LIKE 'acc%'",
    "SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = 'accounts'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = 'reports'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = 'late' AND relname = 'history'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname IN ('public', 'reports') AND relname = 'history'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid <> relnamespace
        WHERE nspname = 'public' AND relname = 'history'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (nspname = 'public' OR relkind = 'r') AND relname = 'history'",
    "SELECT count(*) FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = relnamespace
        AND nspname = 'public' WHERE relname = 'history'",
    "SELECT count(*) FROM pg_class WHERE relname = 'history' AND NOT EXISTS
        (SELECT FROM pg_namespace n WHERE n.oid = relnamespace AND nspname = 'public')",
    "SELECT count(*) FROM pg_namespace n JOIN (SELECT relnamespace FROM pg_class
        WHERE relname = 'history' ORDER BY oid DESC LIMIT 1) c ON n.oid = relnamespace
        WHERE nspname = 'public'",
    "SELECT total FROM pg_namespace n JOIN (SELECT relnamespace, count(*) OVER () total FROM pg_class
        WHERE relname = 'history') c ON n.oid = relnamespace WHERE nspname = 'public'",
    "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        JOIN pg_class other USING (relname) WHERE nspname = 'public' AND relname = 'history'",
    "SELECT name FROM names FULL JOIN pg_namespace ON nspname = name WHERE oid IS NULL",
    "SELECT name, (SELECT count(*) FROM pg_namespace WHERE nspname = name) FROM names",
    "SELECT name, (SELECT count(*) FROM pg_namespace WHERE nspname > name) FROM names",
    "SELECT name FROM names WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = name)",
    "SELECT name FROM names WHERE name IN (SELECT nspname FROM pg_namespace)",
    "SELECT name, (SELECT count(*) FROM names WHERE length(name) > relnatts + 1)
        FROM names JOIN pg_class ON relname = name",
    "SELECT name FROM names EXCEPT SELECT nspname::text FROM pg_namespace ORDER BY 1",
    "SELECT relnatts FROM pg_class WHERE relname = 'accounts' UNION ALL SELECT 0",
    "WITH classes AS MATERIALIZED (TABLE pg_class) SELECT relacl FROM classes WHERE relname = 'names'",
    "SELECT count(*) FROM schema_names WHERE nspname = 'late'",
    "SELECT count_schemas('public'), count_schemas('late')",
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'public';
     SELECT count(*) FROM pg_namespace WHERE nspname = 'late'",
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'public';
     SELECT count(*) FROM pg_namespace WHERE nspname <> 'public'",
    "SELECT relname FROM pg_class WHERE relname = 'accounts';
     SELECT relacl FROM pg_class WHERE relname = 'accounts'",
    "SET search_path = public; SELECT to_regclass('accounts')::oid;
     SET search_path = late, public; SELECT to_regclass('accounts')::oid",
    "SELECT count(*) FROM pg_attribute WHERE attrelid = 'public.accounts'::regclass AND attnotnull",
    "SELECT is_nullable FROM information_schema.columns WHERE column_name = 'balance'",
    "SELECT count(*) FROM pg_indexes WHERE schemaname = 'reports'",
    "SELECT definition FROM pg_views WHERE schemaname = 'public' AND viewname = 'fees'",
];

struct Outcome {
    is_result_changed: bool,
    is_committed: bool,
}

/// Runs each of `queries` in a transaction of its own, which inserts into the table that `migration`
/// has read. Both can therefore commit only if the query has the same result after `migration`.
fn run_cycles(queries: &[&str], migration: &str, writes_first: bool) -> Vec<Outcome> {
    let options = EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() };
    simulate_with_options(0, None, options, async |cell| {
        let run_step = async |client: &mut Client, text: &str| {
            let summary = client.query(text).await;
            assert!(!summary.contains("ERROR"), "{text}: {summary}");
            summary
        };
        let mut migrator = Client::connect(&cell, 0).await;
        run_step(&mut migrator, SCHEMA).await;
        let mut writers = Vec::new();
        for query in queries {
            let mut writer = Client::connect(&cell, 1).await;
            run_step(&mut writer, &format!("{SEARCH_PATH}; SET app.schema = LATE")).await;
            let old_result = run_step(&mut writer, &format!("BEGIN; {query}")).await;
            if writes_first {
                run_step(&mut writer, WRITE).await;
            }
            writers.push((writer, query, old_result));
        }
        run_step(&mut migrator, &format!("TABLE history; {migration}")).await;
        let mut outcomes = Vec::new();
        for (mut writer, query, old_result) in writers {
            let end = if writes_first { "COMMIT".to_owned() } else { format!("{WRITE}; COMMIT") };
            let summary = writer.query(&end).await;
            let is_committed = !summary.contains("ERROR");
            assert!(is_committed || summary.contains("ERROR 40001"), "{query}: {summary}");
            writer.query("ROLLBACK").await;
            let new_result = writer.query(&format!("BEGIN; {query}")).await;
            outcomes.push(Outcome { is_result_changed: new_result != old_result, is_committed });
            writer.query("ROLLBACK").await;
        }
        outcomes
    })
}

#[test]
fn no_migration_fails_the_transaction_that_records_it() {
    for migration in MIGRATIONS {
        for writes_first in [false, true] {
            let outcomes = run_cycles(HISTORY_QUERIES, migration, writes_first);
            for (query, outcome) in HISTORY_QUERIES.iter().zip(outcomes) {
                assert!(outcome.is_committed, "{migration} has failed {query}");
            }
        }
    }
}

#[test]
fn repeated_queries_count_once_toward_the_limit_of_recorded_reads() {
    let queries = HISTORY_QUERIES[..2].join("; ") + ";";
    let outcomes = run_cycles(&[&queries.repeat(400)], "CREATE TABLE fees (id int)", true);
    assert!(outcomes[0].is_committed);
}

#[test]
fn a_writer_conflicts_with_each_migration_that_changes_its_result() {
    let mut change_counts = vec![0; AFFECTED_QUERIES.len()];
    for migration in MIGRATIONS {
        for writes_first in [false, true] {
            let outcomes = run_cycles(AFFECTED_QUERIES, migration, writes_first);
            for (index, outcome) in outcomes.into_iter().enumerate() {
                let query = AFFECTED_QUERIES[index];
                assert!(
                    !(outcome.is_result_changed && outcome.is_committed),
                    "{migration}: {query}"
                );
                change_counts[index] += usize::from(outcome.is_result_changed);
            }
        }
    }
    for (query, change_count) in AFFECTED_QUERIES.iter().zip(change_counts) {
        assert_ne!(change_count, 0, "no migration changes the result of {query}");
    }
}
