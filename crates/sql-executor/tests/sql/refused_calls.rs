//! The search for constant arguments that are refused only when a call runs.

use celldb_sql_executor::testing::TestSession;

const TABLE: &str = "CREATE TABLE t (s text, n numeric, b bytea, d timestamptz)";

/// Returns the objects in which the checks find a refused call.
fn list_reported_objects(definitions: &str) -> Vec<String> {
    TestSession::new(&format!("{TABLE}; {definitions}")).query_rows(
        "SELECT split_part(message, ':', 1) FROM unnest(celldb_check_calls()) message
        UNION ALL SELECT 'body' FROM pg_proc WHERE celldb_check_function(oid) IS NOT NULL",
    )
}

#[test]
fn reports_only_refusals_that_constants_cause() {
    for (call, is_refused) in [
        ("s ~ 'a(?=b)'", true),
        ("s::varchar !~* '(a)\\1'", true),
        ("s ~ ANY (ARRAY['a', 'a(?=b)'])", true),
        ("regexp_replace(s, 'a', s, 'gm')", true),
        ("regexp_matches(s, '(?<!a)b')", true),
        ("(SELECT count(*) FROM regexp_split_to_table(s, '(?=a)'))", true),
        ("format('%*s', 3, s)", true),
        ("to_char(n, 'RN')", true),
        ("d AT TIME ZONE 'EST5EDT4,M3.2.0,M11.1.0'", true),
        ("s ~ '^(a|b)+$'", false),
        ("'a' ~ s", false),
        ("encode('a', s)", false),
        ("encode(b, 'hex')", false),
        ("to_number(s, '999D99')", false),
        ("to_char(d, 'YYYY-MM-DD') || to_char(n, '999')", false),
        ("date_trunc(s, timestamp '2020-01-01')", false),
    ] {
        let objects = list_reported_objects(&format!("CREATE VIEW v AS SELECT {call} AS c FROM t"));
        assert_eq!(objects, ["view public.v"][..is_refused.into()], "{call}");
    }
}

#[test]
fn searches_every_kind_of_definition() {
    let trigger = "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.s ~ @) EXECUTE FUNCTION f()";
    for (template, expected) in [
        ("ALTER TABLE t ADD CHECK (s ~ @)", "table public.t"),
        ("ALTER TABLE t ADD c bool GENERATED ALWAYS AS (s ~ @) STORED", "table public.t"),
        (
            "ALTER TABLE t ADD c bool; ALTER TABLE t ALTER c SET DEFAULT (now()::text ~ @)",
            "table public.t",
        ),
        ("CREATE INDEX ON t (n) WHERE s ~ @", "table public.t"),
        ("CREATE DOMAIN code AS text CHECK (VALUE ~ @)", "domain public.code"),
        ("CREATE FUNCTION f(a bool = now()::text ~ @) RETURNS bool RETURN a", "function public.f"),
        ("CREATE FUNCTION f(a text) RETURNS bool RETURN a ~ @", "body"),
        (
            "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN DELETE FROM t WHERE s ~ @; END $$",
            "body",
        ),
        (trigger, "a trigger of public.t"),
    ] {
        assert_eq!(list_reported_objects(&template.replace('@', "'a(?=b)'")), [expected]);
        assert_eq!(list_reported_objects(&template.replace('@', "'ab'")), [""; 0]);
    }
}
