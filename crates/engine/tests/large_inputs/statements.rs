//! Cases that the registry does not generate: syntax, long texts, and small inputs that cause much work.

use crate::harness::{AllowedErrors, run_test};
use crate::samples::create_samples;

fn join_numbers(count: usize, separator: &str, format: impl Fn(usize) -> String) -> String {
    (0..count).map(format).collect::<Vec<_>>().join(separator)
}

#[test]
fn appends_to_an_array_variable_as_a_copy_would() {
    run_test(|fixture| {
        fixture.run(
            "CREATE FUNCTION build_arrays() RETURNS text LANGUAGE plpgsql AS $$
            DECLARE numbers bigint[]; texts text[] := '{}'; copy bigint[]; other bigint[];
                amounts numeric(4, 1)[] := '{}';
            BEGIN
                FOR i IN 1..100 LOOP
                    copy := numbers;
                    numbers := numbers || (cardinality(numbers) + 1)::bigint;
                    other := numbers || 0::bigint;
                    texts := array_append(texts, repeat('a', 3 * i));
                    amounts := amounts || 1.26;
                END LOOP;
                BEGIN numbers := numbers || 1 / other[101]; EXCEPTION WHEN division_by_zero THEN END;
                RETURN concat_ws(' ', numbers[1:3], numbers[99:], array_length(copy, 1),
                    array_upper(other, 1), length(texts[100]), amounts[100], array_length(texts[0:0], 1));
            END $$",
        );
        assert_eq!(fixture.run("SELECT build_arrays()"), "{NULL,2,3} {99,100} 99 101 300 1.3");
    });
}

#[test]
fn sort_by_a_large_enum_yields() {
    run_test(|fixture| {
        let labels = join_numbers(4000, ", ", |index| format!("'category_{index}'"));
        fixture.run(&format!("CREATE TYPE category AS ENUM ({labels})"));
        let query = "SELECT ('category_' || g * 7919 % 4000)::category FROM generate_series(1, 4000) g ORDER BY 1";
        fixture.check_statements([query.to_owned()], AllowedErrors::None);
    });
}

#[test]
fn syntax_yields_on_large_values() {
    run_test(|fixture| {
        create_samples(fixture);
        fixture.run("CREATE EXTENSION pgcrypto");
        fixture.run("CREATE TABLE documents (body jsonb CHECK (body::text <> ''))");
        let statements = [
            "SELECT 'x' = ANY (value), 'x' LIKE ANY (value), 'x' <> ALL (value) FROM large_array",
            "SELECT value[5], value[2:90000], nullif(value, value) FROM large_array",
            "SELECT greatest(value, value), ARRAY[value], (ROW(value)).f1 FROM large_jsonb_object",
            "SELECT DISTINCT value FROM large_jsonb_object, generate_series(1, 3)",
            "SELECT g * 7919 % 100003, count(*) FROM generate_series(1, 50000) g GROUP BY 1",
            "SELECT * FROM jsonb_to_record((SELECT value FROM large_jsonb_object)) r (\"1\" int)",
            "SELECT count(*) FROM json_to_recordset(('[' || repeat('{\"a\": 1},', 30000) || '{}]')::json) r (a int)",
            "SELECT count(*) FROM jsonb_to_recordset(('[' || repeat('{},', 200000) || '{}]')::jsonb) r (a int)",
            "SELECT digest(value, 'sha512'), hmac(value, value, 'sha512') FROM large_text",
            "INSERT INTO documents SELECT value FROM large_jsonb_object RETURNING body - '1'",
            "DO $$ DECLARE a jsonb := (SELECT value FROM large_jsonb_object); b jsonb;
             BEGIN LOOP b := a; END LOOP; END $$",
            "SELECT sum(g) OVER (ORDER BY to_timestamp(g) RANGE BETWEEN CURRENT ROW AND '2 days' FOLLOWING)
             FROM generate_series(1, 50000) g",
        ];
        fixture.check_statements(statements.map(String::from), AllowedErrors::None);
    });
}

#[test]
fn small_inputs_that_cause_much_work_yield() {
    run_test(|fixture| {
        let statements = [
            "SELECT repeat('ab', 10000) ~ '([ab]{50}){50}[cd]'",
            "SELECT regexp_replace(repeat('a', 30000), 'a.*[bc]|a', 'x', 'g')",
            "SELECT repeat('a', 100000) LIKE '%' || repeat('_', 2000) || 'b'",
            "SELECT replace(repeat('a', 2000), 'a', repeat('b', 2000))",
            "SELECT format('%4000000s', 1), 'a'::char(4000000)",
            "SELECT exp(5000.0 + g), 7.0 ^ (100000 + g) FROM generate_series(1, 100) g",
            "SELECT ln(g * 1e-999), ('1e' || 130000 + g)::numeric FROM generate_series(1, 100) g",
            "SELECT sum(g) OVER (ROWS 5000 PRECEDING) FROM generate_series(1, 100000) g",
        ];
        fixture.check_statements(statements.map(String::from), AllowedErrors::None);
    });
}

#[test]
fn a_long_search_ends_with_its_cancellation() {
    run_test(|fixture| {
        fixture.run(
            "CREATE TABLE texts AS SELECT string_agg(md5(g::text), '') AS value
             FROM generate_series(1, 30000) g",
        );
        let statements = [
            "SELECT value ~ '[0-7]([0-f]{40}){25}[xy]' FROM texts".to_owned(),
            "SELECT substring(value FROM '^(.*)[0-7](?:[0-f]{40}){25}') FROM texts".to_owned(),
        ];
        fixture.check_statements(statements, AllowedErrors::None);
    });
}

#[test]
fn arrays_reach_their_documented_limits() {
    run_test(|fixture| {
        let count = |element, count| {
            fixture.run(&format!(
                "SELECT cardinality(array_agg({element})) FROM generate_series(1, {count}) g"
            ))
        };
        assert_eq!(count("repeat('a', 32)", 900_000), "900000");
        assert_eq!(count("g", 2_000_000), "2000000");
    });
}

#[test]
fn long_statements_yield() {
    run_test(|fixture| {
        fixture.run("CREATE TABLE numbers (n int)");
        let list = join_numbers(50_000, ",", |index| index.to_string());
        let literals = format!(
            "SELECT length('{list}' || n), '[{list}]'::jsonb ->> n FROM (VALUES (7)) v (n)"
        );
        assert_eq!(fixture.run(&literals), format!("{}|7", list.len() + 1));
        let statements = [
            format!("SELECT * FROM numbers WHERE n IN ({list})"),
            format!("SELECT '{{{list},{list},{list}}}'::int[], '[{list},{list},{list}]'::jsonb"),
            format!("SELECT E'{}'", "\\n''".repeat(2_000_000)),
            format!("SELECT 1 /* {} */", "* ".repeat(4_000_000)),
            format!(
                "INSERT INTO numbers VALUES {}",
                join_numbers(20_000, ",", |n| format!("({n})"))
            ),
            format!(
                "SELECT * FROM numbers WHERE {}",
                join_numbers(5000, " AND ", |n| format!("n <> {n}"))
            ),
            format!(
                "SELECT * FROM numbers WHERE {}",
                join_numbers(5000, " OR ", |n| format!("n + 1 = {n}"))
            ),
            format!(
                "SELECT CASE {} END FROM numbers",
                join_numbers(5000, " ", |n| format!("WHEN n = {n} THEN {n}"))
            ),
            format!("SELECT {} FROM numbers", join_numbers(1500, ",", |n| format!("sum(n + {n})"))),
        ];
        fixture.check_statements(statements, AllowedErrors::None);
    });
}

#[test]
fn long_bodies_and_their_results_yield() {
    run_test(|fixture| {
        let body = |count| format!("$$ DECLARE x int; BEGIN {} END $$", "x := 1;".repeat(count));
        let function = "FUNCTION assign() RETURNS void LANGUAGE plpgsql";
        fixture.run(&format!("CREATE {function} AS {}", body(10_000)));
        fixture.run(
            "CREATE FUNCTION list_numbers() RETURNS SETOF int LANGUAGE plpgsql
             AS $$ BEGIN RETURN QUERY SELECT generate_series(1, 100000); END $$",
        );
        let sums = join_numbers(1500, ",", |n| format!("sum(g + {n})"));
        let statements = [
            format!("DO {}", body(50_000)),
            // The catalog decodes the changed function, and so parses its body.
            "COMMENT ON FUNCTION assign IS 'changed'".to_owned(),
            "SELECT * FROM list_numbers() LIMIT 1".to_owned(),
            format!("SELECT {sums} FROM generate_series(1, 2) g GROUP BY ROLLUP (g)"),
        ];
        fixture.check_statements(statements, AllowedErrors::None);
    });
}

#[test]
fn moving_aggregates_equal_those_computed_for_each_frame() {
    run_test(|fixture| {
        fixture.run(
            "CREATE TABLE payments AS SELECT g AS id, to_timestamp(g * g / 40) AS created,
                 CASE WHEN g % 97 = 0 THEN 'NaN' WHEN g % 31 > 8 THEN round(g / 7.0, g % 11 / 4) END AS amount
             FROM generate_series(1, 300) g",
        );
        for call in [
            "sum(amount)",
            "avg(amount)",
            "sum(id)",
            "avg(id)",
            "sum(id) FILTER (WHERE id % 3 = 0)",
        ] {
            for (window, condition) in [
                ("id ROWS 5 PRECEDING", "id BETWEEN p.id - 5 AND p.id"),
                (
                    "created RANGE BETWEEN '12 s' PRECEDING AND '2 s' PRECEDING",
                    "p.created - created BETWEEN '2 s' AND '12 s'",
                ),
            ] {
                let sql = format!(
                    "SELECT count(*) FROM (SELECT *, {call} OVER (ORDER BY {window}) AS actual FROM payments) p
                     WHERE actual::text IS NOT DISTINCT FROM (SELECT {call}::text FROM payments WHERE {condition})"
                );
                assert_eq!(fixture.run(&sql), "300", "{sql}");
            }
        }
    });
}
