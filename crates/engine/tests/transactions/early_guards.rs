//! Look-ups that compare a row of a later commit with an early sequence value, time or transaction id.

use std::cell::RefCell;
use std::rc::Rc;

use crate::harness::run_test;
use crate::postgres::compare_with_postgres;

const LOCK_WALLET: &str = "SELECT FROM wallets WHERE id = 1 FOR UPDATE";
/// Each is a type, an expression that obtains a value, and one that repeats it.
const SOURCES: [(&str, &str, &str); 5] = [
    ("int", "nextval('up')", "currval('up')"),
    ("bigint", "nextval('up')", "lastval()"),
    ("bigint", "txid_current()", "txid_current()"),
    ("timestamptz", "now()", "now()"),
    ("timestamp", "now()", "now()"),
];
const DERIVED_SOURCES: [(&str, &str, &str); 3] = [
    ("numeric", "extract(epoch FROM now())", "extract(epoch FROM now())"),
    ("bigint", "nextval('up') * 1000", "currval('up') * 1000"),
    ("text", "to_char(nextval('up'), 'FM000')", "to_char(currval('up'), 'FM000')"),
];
const GUARDED_WRITES: [&str; 5] = [
    "UPDATE wallets SET balance = balance + 10, version = $own WHERE id = 1 AND version < $own",
    "UPDATE wallets SET balance = balance + 10, version = $own
     WHERE id IN (1, 9) AND (version IS NULL OR $own >= version)",
    "UPDATE wallets SET balance = balance + 10, version = $own
     WHERE id = 1 AND coalesce(version, $old) < $own",
    "UPDATE wallets SET balance = CASE WHEN version > $own THEN balance ELSE balance + 10 END,
     version = greatest(version, $own) WHERE id = 1",
    "INSERT INTO wallets VALUES (1, 10, $own) ON CONFLICT (id) DO UPDATE
     SET balance = wallets.balance + 10, version = excluded.version
     WHERE wallets.version < excluded.version",
];

/// Runs `statements` in a transaction behind `later_statements` of one with a later value of `source`.
/// Returns the result of its commit.
fn commit_with_early_value(
    (data_type, new_value, own_value): (&'static str, &'static str, &'static str),
    uses_literal: bool,
    later_statements: &str,
    statements: &str,
) -> String {
    let result = Rc::new(RefCell::new(String::new()));
    let (output, texts) = (result.clone(), [later_statements, statements].map(str::to_owned));
    run_test(move |fixture| {
        fixture.connect().run_all(&format!(
            "CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1; CREATE TABLE payments (id int);
             CREATE TABLE wallets (id int PRIMARY KEY, balance int, version {data_type});
             INSERT INTO wallets VALUES (1, 100, {new_value}), (2, 100, {new_value})"
        ));
        let old_value = format!("'{}'", fixture.run("SELECT min(version) FROM wallets"));
        let [first, second] = [(); 2].map(|()| {
            // The next commit gives each transaction its own `now()`.
            fixture.connect().run_all("INSERT INTO payments VALUES (0)");
            let [client] = fixture.begin("BEGIN");
            let literal = client.run(&format!("SELECT ({new_value})::{data_type}"));
            (client, if uses_literal { format!("'{literal}'") } else { own_value.to_owned() })
        });
        for ((client, value), text) in [second, first].into_iter().zip(texts) {
            assert!(
                ["", "COMMIT"].contains(&&**output.borrow()),
                "the later transaction has failed"
            );
            output.replace(
                client.commit_after(&text.replace("$own", &value).replace("$old", &old_value)),
            );
        }
    });
    result.take()
}

#[test]
fn rejects_write_whose_guard_has_compared_an_early_value() {
    for source in SOURCES.into_iter().chain(DERIVED_SOURCES) {
        for (write, uses_literal) in GUARDED_WRITES.iter().flat_map(|w| [(w, false), (w, true)]) {
            // Without the insert, the rejected write leaves the transaction without any.
            for suffix in ["", "; INSERT INTO payments VALUES (1)"] {
                let statements = format!("{LOCK_WALLET}; {write}{suffix}");
                let result = commit_with_early_value(source, uses_literal, write, &statements);
                assert_eq!(result, "40001", "{source:?}, {uses_literal}, {statements}");
            }
        }
    }
}

#[test]
fn rejects_test_of_a_later_value_that_assigns_no_column() {
    let later_write = "UPDATE wallets SET version = $own WHERE id = 1";
    let descending_source = ("bigint", "nextval('down')", "currval('down')");
    for source in SOURCES.into_iter().chain([descending_source]) {
        for test in [
            "SELECT FROM wallets WHERE id = 1 AND version >= $own FOR UPDATE",
            "SELECT version < $own FROM wallets WHERE id = 1",
            "DELETE FROM wallets WHERE id = 1 AND version < $own",
            "UPDATE wallets SET balance = balance + 10 WHERE id = 1 AND (version, id) < ($own, 2)",
            "UPDATE wallets w SET balance = balance + 10 FROM (VALUES (1, $own)) v (id, version)
             WHERE w.id = v.id AND w.version < v.version",
            "MERGE INTO wallets w USING (SELECT 1 AS id) v ON w.id = v.id
             WHEN MATCHED AND version < $own THEN UPDATE SET balance = balance + 10",
        ] {
            for uses_literal in [test.starts_with("MERGE"), !test.contains("VALUES")] {
                let statements = format!("{LOCK_WALLET}; {test}");
                let result =
                    commit_with_early_value(source, uses_literal, later_write, &statements);
                assert_eq!(result, "40001", "{source:?}, {uses_literal}, {test}");
            }
        }
    }
}

#[test]
fn rejects_search_whose_guard_has_prevented_the_only_write() {
    let write = "UPDATE wallets SET version = $own WHERE balance = 100 AND version < $own";
    for source in SOURCES {
        let result =
            commit_with_early_value(source, true, write, &format!("{LOCK_WALLET}; {write}"));
        assert_eq!(result, "40001", "{source:?}");
    }
}

#[test]
fn rejects_guarded_write_of_a_column_that_a_later_commit_has_changed() {
    compare_with_postgres();
    let later_statements = "UPDATE wallets SET version = $own WHERE id = 2;
        UPDATE wallets SET balance = 50 WHERE id = 1";
    let cases = (SOURCES.map(|source| (source, false)).into_iter())
        .chain(SOURCES.into_iter().chain(DERIVED_SOURCES).map(|source| (source, true)));
    for (source, uses_literal) in cases {
        for write in GUARDED_WRITES {
            let statements = format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)");
            let result =
                commit_with_early_value(source, uses_literal, later_statements, &statements);
            assert_eq!(result, "40001", "{source:?}, {uses_literal}, {write}");
        }
    }
}

#[test]
fn rejects_test_of_an_amount_or_of_an_old_bound() {
    compare_with_postgres();
    // The sequence `up` has issued 3 and 4 to the two transactions.
    let later_write = "UPDATE wallets SET balance = 4, version = $own WHERE id = 1";
    for source in SOURCES {
        for statement in [
            "UPDATE wallets SET balance = balance - 3, version = $own WHERE id = 1 AND balance >= 3",
            "UPDATE wallets SET balance = balance - 9 WHERE id = 1 AND balance >= 9",
            "UPDATE wallets SET balance = 2, version = $own WHERE id = 1 AND balance >= 2",
            "UPDATE wallets SET balance = CASE WHEN balance < 2 THEN balance ELSE 2 END WHERE id = 1",
            "UPDATE wallets SET balance = -5 WHERE id = 1 AND balance >= 9",
            "UPDATE wallets SET balance = CASE WHEN balance >= 1 THEN balance - 1 ELSE 0 END WHERE id = 1",
            "INSERT INTO wallets VALUES (1, 3) ON CONFLICT (id) DO UPDATE
             SET balance = wallets.balance - excluded.balance WHERE wallets.balance >= excluded.balance",
            match source.1 {
                "now()" => "UPDATE wallets SET version = now() WHERE id = 1 AND version > now() - interval '1 day'",
                _ => "UPDATE wallets SET version = $own WHERE id = 1 AND version > $old",
            },
        ] {
            let statements = format!("{LOCK_WALLET}; {statement}; INSERT INTO payments VALUES (1)");
            let result = commit_with_early_value(source, false, later_write, &statements);
            assert_eq!(result, "40001", "{source:?}, {statement}");
        }
    }
}

/// Each is a type, the stored value, and the higher one of the later commit.
const MAXIMA: [(&str, &str, &str); 7] = [
    ("int", "5500", "9000"),
    ("int", "3000", "9000"),
    ("numeric", "800.25", "900.50"),
    ("float8", "800.25", "900.50"),
    ("bigint", "1704067200000", "1706832000000"),
    ("timestamptz", "'2004-01-01'", "'2004-02-02'"),
    ("date", "'2004-01-01'", "'2004-02-02'"),
];

/// Returns the result of `write` with `own_value`, behind a commit that has raised the maximum.
fn commit_behind_maximum(
    (data_type, lower_value, higher_value): (&'static str, &str, &str),
    write: &str,
    own_value: &str,
) -> String {
    let [later_write, write] = [higher_value, own_value].map(|value| {
        let write = write.replace("$own", value).replace("$old", lower_value);
        format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)")
    });
    // The transactions obtain a time, and the values 3 and 4 of the sequence.
    let new_value = format!(
        "CASE WHEN nextval('up') > 0 AND now() IS NOT NULL THEN {lower_value}::{data_type} END"
    );
    commit_with_early_value((data_type, &*new_value.leak(), ""), false, &later_write, &write)
}

#[test]
fn rejects_maximum_that_a_later_commit_has_raised() {
    compare_with_postgres();
    for maximum @ (data_type, _, higher_value) in MAXIMA {
        for write in GUARDED_WRITES {
            assert_eq!(
                commit_behind_maximum(maximum, write, higher_value),
                "40001",
                "{data_type}, {write}"
            );
        }
    }
}

/// PostgreSQL gives 40001 for any locked row that has changed, also if the change affects no result.
#[test]
fn accepts_guard_that_matches_neither_version() {
    for maximum @ (data_type, lower_value, _) in MAXIMA {
        // A filter omits a literal that depends on the time zone, until it has matched a row.
        let unmatched = if data_type == "timestamptz" { "40001" } else { "COMMIT" };
        let outcomes = [unmatched, "40001", unmatched, "40001", "40001"];
        for (write, expected) in GUARDED_WRITES.into_iter().zip(outcomes) {
            assert_eq!(
                commit_behind_maximum(maximum, write, lower_value),
                expected,
                "{data_type}, {write}"
            );
        }
    }
}

#[test]
fn rejects_guard_whose_operands_have_casts_or_calls() {
    let epoch = "extract(epoch FROM now()) * 1000000";
    let id = "currval('up')";
    let json_source = ("jsonb", "jsonb_build_object('id', nextval('up'))", id);
    for (source, uses_literal, new_value, guard) in [
        (("bigint", epoch, epoch), false, "$own", "version < $own"),
        (("bigint", epoch, epoch), false, "($own)::bigint", "version < ($own)::bigint"),
        (("bigint", epoch, epoch), true, "$own", "version < $own"),
        (("numeric", "nextval('up')", id), true, "$own::int", "version < $own::int"),
        (SOURCES[1], true, "$own::int + 1", "version <= $own"),
        (SOURCES[1], false, "$own + 1", "version <= $own"),
        (SOURCES[1], true, "$own", "version + 1 <= $own"),
        (SOURCES[1], true, "$own", "greatest(version, 0) < $own"),
        (json_source, false, "jsonb_build_object('id', $own)", "(version->>'id')::bigint < $own"),
    ] {
        let write = format!(
            "UPDATE wallets SET balance = balance + 10, version = {new_value} WHERE id = 1 AND {guard}"
        );
        let statements = format!("{LOCK_WALLET}; {write}");
        let result = commit_with_early_value(source, uses_literal, &write, &statements);
        assert_eq!(result, "40001", "{source:?}, {uses_literal}, {write}");
    }
}

/// A session passes each literal of a statement as a separate parameter, as this function does.
#[test]
fn rejects_guard_whose_equal_constants_are_separate_parameters() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE SEQUENCE up; CREATE TABLE wallets (id int PRIMARY KEY, version bigint);
             INSERT INTO wallets VALUES (1, 0);
             CREATE FUNCTION credit(a int, b int) RETURNS void LANGUAGE sql AS $$
                 UPDATE wallets SET version = lastval() * a WHERE id = 1 AND version < lastval() * b $$",
        );
        let [client] = fixture.begin("BEGIN; SELECT nextval('up')");
        let credit = format!("{LOCK_WALLET}; SELECT credit(7, 7)");
        fixture.connect().run_all(&format!("BEGIN; SELECT nextval('up'); {credit}; COMMIT"));
        assert_eq!(client.commit_after(&credit), "40001");
    });
}

#[test]
fn rejects_guard_with_a_transaction_time_bound() {
    compare_with_postgres();
    for (data_type, bound) in [
        ("date", "current_date"),
        ("date", "now()::date"),
        ("date", "(current_timestamp AT TIME ZONE 'UTC')::date"),
        ("date", "date_trunc('month', current_date)::date"),
        ("timestamptz", "date_trunc('day', current_timestamp)"),
        ("timestamp", "date_trunc('day', localtimestamp)"),
    ] {
        // The wallets get an older value, and the transactions obtain a time and a sequence value.
        let new_value = format!(
            "CASE WHEN nextval('up') > 2 AND now() IS NOT NULL THEN {bound}
             ELSE {bound} - interval '2 days' END"
        );
        let source = (data_type, &*new_value.leak(), bound);
        for write in &GUARDED_WRITES[..4] {
            let statements = format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)");
            for later_value in ["$own", "$own + interval '1 day'"] {
                let later_write =
                    format!("UPDATE wallets SET version = {later_value} WHERE id = 1");
                let result = commit_with_early_value(source, false, &later_write, &statements);
                assert_eq!(result, "40001", "{bound}, {later_value}, {write}");
            }
        }
    }
}

/// None of them has the column as one operand of an inequality and the early value as the other.
const INTEGER_GUARDS: [&str; 7] = [
    "$own - wallets.version > 0",
    "greatest(wallets.version, $own) = $own",
    "wallets.version < ALL (ARRAY[$own::bigint])",
    "(wallets.id, wallets.version) < (1, $own)",
    "(wallets.balance < 0 OR sign($own - wallets.version) = 1)",
    "$own > (SELECT version FROM wallets WHERE id = 1)",
    "$own > (SELECT wallets.version)",
];
const TIME_GUARDS: [&str; 4] = [
    "$own - wallets.version > interval '0'",
    "wallets.version <= $own::timestamptz - interval '1 microsecond'",
    "extract(epoch FROM $own - wallets.version) > 0",
    "date_trunc('microseconds', wallets.version) < $own",
];

/// Returns an `UPDATE` and an upsert that credit the wallet 1 if it passes `guard`.
fn list_guarded_credits(guard: &str) -> [String; 2] {
    let credit = "SET balance = wallets.balance + 10, version =";
    [
        format!("UPDATE wallets {credit} $own WHERE id = 1 AND {guard}"),
        format!(
            "INSERT INTO wallets VALUES (1, 10, $own)
             ON CONFLICT (id) DO UPDATE {credit} excluded.version WHERE {guard}"
        ),
    ]
}

#[test]
fn rejects_guard_of_any_form_only_if_its_row_has_changed() {
    compare_with_postgres();
    for source in SOURCES {
        let guards = if source.1 == "now()" { &TIME_GUARDS[..] } else { &INTEGER_GUARDS[..] };
        for write in guards.iter().flat_map(|guard| list_guarded_credits(guard)) {
            for (later_id, expected) in [(1, "40001"), (2, "COMMIT")] {
                let later_statements = format!(
                    "UPDATE wallets SET version = $own WHERE id = {later_id};
                     UPDATE wallets SET balance = 50 WHERE id = {later_id}"
                );
                let statements = format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)");
                for uses_literal in [false, true] {
                    let result = commit_with_early_value(
                        source,
                        uses_literal,
                        &later_statements,
                        &statements,
                    );
                    assert_eq!(result, expected, "{source:?}, {uses_literal}, {write}");
                }
            }
        }
    }
}

#[test]
fn rejects_guard_whose_result_is_independent_of_the_order_of_the_values() {
    compare_with_postgres();
    let later_write = "UPDATE wallets SET version = $own WHERE id = 1";
    let (id_source, time_source) = (SOURCES[1], SOURCES[3]);
    for (source, uses_literal, guard) in [
        (time_source, false, "wallets.version < now() - interval '1 day'"),
        (time_source, false, "now() - wallets.version > interval '1 day'"),
        (time_source, false, "now() - wallets.version < interval '1 day'"),
        (time_source, false, "now() - wallets.version < (SELECT interval '1 day')"),
        (time_source, false, "wallets.version = $old"),
        (id_source, true, "wallets.version = $old"),
        (id_source, false, "$own - wallets.version < 100"),
    ] {
        for write in list_guarded_credits(guard) {
            let statements = format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)");
            let result = commit_with_early_value(source, uses_literal, later_write, &statements);
            assert_eq!(result, "40001", "{write}");
        }
    }
}

#[test]
fn accepts_update_whose_guard_holds_for_neither_version_of_its_row() {
    let later_write = "UPDATE wallets SET version = $own WHERE id = 1";
    let assert_no_credit = "SELECT 1 / (balance = 100)::int FROM wallets WHERE id = 1";
    let (id_source, time_source) = (SOURCES[1], SOURCES[3]);
    for (source, uses_literal, guard) in [
        (time_source, false, "now() - wallets.version > interval '0' AND wallets.balance >= 900"),
        (time_source, false, "wallets.balance >= 900"),
        (id_source, true, "wallets.version = $own::int - 1"),
        (id_source, true, "coalesce(wallets.version, 0) = 2"),
        (id_source, true, "$own - wallets.version > 100"),
        (id_source, true, "wallets.version - $own > 100"),
    ] {
        // The upsert locks the row before it tests the guard.
        for (write, expected) in list_guarded_credits(guard).iter().zip(["COMMIT", "40001"]) {
            let statements = format!(
                "{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1); {assert_no_credit}"
            );
            let result = commit_with_early_value(source, uses_literal, later_write, &statements);
            assert_eq!(result, expected, "{write}");
        }
    }
}

#[test]
fn rejects_guard_whose_subquery_locks_the_row() {
    let write = "UPDATE wallets SET balance = balance + 10, version = $own
        WHERE id = 1 AND $own > (SELECT version FROM wallets WHERE id = 1 FOR UPDATE)";
    for (source, uses_literal) in SOURCES.into_iter().flat_map(|s| [(s, false), (s, true)]) {
        let statements = format!("{LOCK_WALLET}; {write}; INSERT INTO payments VALUES (1)");
        let result = commit_with_early_value(source, uses_literal, write, &statements);
        assert_eq!(result, "40001", "{source:?}, {uses_literal}");
    }
}

#[test]
fn rejects_use_of_a_later_commit_through_a_search_or_a_changed_key() {
    compare_with_postgres();
    for (assignment, statements) in [
        ("version = 2", "SELECT id FROM wallets WHERE owner = 7 AND version < 1 FOR UPDATE"),
        ("version = 2", "UPDATE wallets SET balance = 1 WHERE owner = 7 AND version < 1"),
        ("version = 2", "UPDATE wallets SET id = 10 WHERE id = 1; SELECT version FROM wallets"),
        ("number = 9", "INSERT INTO wallets VALUES (3, 9) ON CONFLICT DO NOTHING"),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE wallets (id int PRIMARY KEY, number int UNIQUE, owner int, balance int, version int);
                 INSERT INTO wallets VALUES (1, 1, 7, 0, 0); CREATE SEQUENCE up",
            );
            let [client] = fixture.begin("BEGIN; SELECT nextval('up')");
            fixture.connect().run_all(&format!("UPDATE wallets SET {assignment}"));
            assert_eq!(client.commit_after(statements), "40001", "{statements}");
        });
    }
}
