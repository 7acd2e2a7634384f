//! Commits to rows that a hash table or a sort has read, and that cannot change its result.

use crate::harness::run_test;

const SCHEMA: &str = "
    CREATE TABLE owners (id int, region int); CREATE TABLE cards (owner_id int, rank int);
    INSERT INTO owners SELECT n, n / 3 FROM generate_series(1, 60) n;
    INSERT INTO cards SELECT n % 60, n FROM generate_series(1, 600) n";

/// Each case is a concurrent transaction, and the result of the commit that follows `query`.
fn check_commits(query: &'static str, cases: &[(&'static str, &'static str)]) {
    for &(other_statements, expected) in cases {
        run_test(move |fixture| {
            fixture.connect().run_all(SCHEMA);
            let [client] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 1");
            let rows = client.try_run(query).unwrap();
            fixture.connect().run_all(&format!("BEGIN; {other_statements}; COMMIT"));
            assert_eq!(client.run("COMMIT"), expected, "{other_statements}");
            assert_eq!(fixture.run(query) == rows, expected == "COMMIT", "{other_statements}");
        });
    }
}

#[test]
fn join_conflicts_only_with_rows_that_have_a_partner() {
    check_commits(
        "SELECT count(*) FROM owners JOIN cards ON owner_id = id WHERE region = 1",
        &[
            ("INSERT INTO cards VALUES (9, 0)", "COMMIT"),
            ("DELETE FROM cards WHERE owner_id = 9", "COMMIT"),
            ("INSERT INTO cards VALUES (4, 0)", "40001"),
            ("UPDATE cards SET owner_id = 4 WHERE owner_id = 9", "40001"),
            ("UPDATE cards SET owner_id = 9 WHERE owner_id = 4", "40001"),
            ("INSERT INTO owners VALUES (99, 1); INSERT INTO cards VALUES (99, 0)", "40001"),
        ],
    );
}

#[test]
fn outer_join_conflicts_with_each_row_of_its_preserved_side() {
    check_commits(
        "SELECT count(*), count(id) FROM cards LEFT JOIN owners ON owner_id = id AND region = 1",
        &[
            ("INSERT INTO cards VALUES (99, 0)", "40001"),
            ("INSERT INTO owners VALUES (9, 1)", "40001"),
        ],
    );
}

#[test]
fn correlated_subquery_conflicts_only_with_the_keys_that_it_has_looked_up() {
    check_commits(
        "SELECT (SELECT count(*) FROM cards WHERE owner_id = id AND rank < 0) FROM owners
         WHERE region = 1",
        &[
            ("INSERT INTO cards VALUES (9, -1)", "COMMIT"),
            ("INSERT INTO cards VALUES (4, -1)", "40001"),
        ],
    );
}

#[test]
fn limited_sort_conflicts_only_with_rows_up_to_its_last_one() {
    check_commits(
        "SELECT rank FROM cards ORDER BY rank * 2 DESC LIMIT 2 OFFSET 1",
        &[
            ("INSERT INTO cards VALUES (1, 597)", "COMMIT"),
            ("DELETE FROM cards WHERE rank < 598", "COMMIT"),
            ("DELETE FROM cards WHERE rank = 598", "40001"),
            ("DELETE FROM cards WHERE rank = 600", "40001"),
            ("INSERT INTO cards VALUES (1, NULL)", "40001"),
            ("UPDATE cards SET rank = 599 WHERE rank = 1", "40001"),
        ],
    );
}

#[test]
fn sort_that_runs_out_of_rows_or_returns_ties_conflicts_with_any_later_row() {
    let cases = [("INSERT INTO cards VALUES (1, 600)", "40001")];
    check_commits("SELECT rank FROM cards WHERE rank > 599 ORDER BY rank LIMIT 2", &cases);
    check_commits("SELECT rank FROM cards ORDER BY rank DESC FETCH FIRST ROW WITH TIES", &cases);
}

#[test]
fn claim_ignores_a_new_row_that_ties_with_its_last_one() {
    check_commits(
        "SELECT rank FROM cards ORDER BY rank LIMIT 1 FOR UPDATE SKIP LOCKED",
        &[
            ("INSERT INTO cards VALUES (1, 1)", "COMMIT"),
            ("INSERT INTO cards VALUES (1, 0)", "40001"),
        ],
    );
}

#[test]
fn comparison_with_a_subquery_or_a_stable_call_restricts_its_scan() {
    let cases = [
        ("INSERT INTO cards VALUES (9, 0)", "COMMIT"),
        ("INSERT INTO cards VALUES (5, 0)", "40001"),
    ];
    check_commits(
        "SELECT count(*) FROM cards WHERE owner_id = (SELECT max(id) FROM owners WHERE region = 1)",
        &cases,
    );
    check_commits("SELECT count(*) FROM cards WHERE 5 + (now() IS NULL)::int = owner_id", &cases);
}

/// Many searches of one range are validated through the equalities of their filters.
#[test]
fn each_of_many_searches_conflicts_only_with_its_own_rows() {
    for (data_type, condition, stored) in [
        ("int", "code = $n::bigint", "n"),
        ("numeric", "$n.0 = code", "n + 0.000"),
        ("float8", "code = $n - 50", "(50 - n) * -1.0::float8"),
        ("varchar(9)", "code = 'a$n' AND code <> ''", "'a' || n"),
        ("char(9)", "code = 'a$n '", "'a' || n"),
        ("citext", "code = 'a$n'", "'A' || n"),
        ("interval", "code = '$n days'", "n * interval '24 hours'"),
        ("int", "code IN ($n, -1, -2, -3, -4, -5, -6, -7, -8, -9)", "n"),
        ("int", "(code = $n OR code = -1)", "n"),
    ] {
        for (last_code, expected) in [(100, "COMMIT"), (3, "40001"), (50, "40001")] {
            run_test(move |fixture| {
                fixture.connect().run_all(&format!(
                    "CREATE EXTENSION citext; CREATE TABLE items (shop int, code {data_type});
                    CREATE INDEX ON items (shop)"
                ));
                let [reader] = fixture.begin("BEGIN");
                for number in 1..=60 {
                    let condition = condition.replace("$n", &number.to_string());
                    reader.run_all(&format!("SELECT FROM items WHERE shop = 1 AND {condition}"));
                }
                fixture.connect().run_all(&format!(
                    "INSERT INTO items SELECT 1, {stored}
                    FROM (SELECT generate_series(200, 240) UNION SELECT {last_code}) AS codes (n)"
                ));
                assert_eq!(reader.commit_after("DELETE FROM accounts"), expected, "{condition}");
            });
        }
    }
}

#[test]
fn each_of_many_term_searches_conflicts_only_with_its_own_rows() {
    for condition in ["tags @> ARRAY[number, 0]", "tags && ARRAY[-1, number]"] {
        for (last_tag, expected) in [(100, "COMMIT"), (3, "40001"), (50, "40001")] {
            run_test(move |fixture| {
                let insert_items = |numbers| {
                    format!("INSERT INTO items SELECT ARRAY[0, n] FROM ({numbers}) AS tags (n)")
                };
                fixture.connect().run_all(&format!(
                    "CREATE TABLE items (tags int[]); CREATE INDEX ON items USING gin (tags); {}",
                    insert_items("SELECT generate_series(1000, 3000)".to_owned())
                ));
                let [reader] = fixture.begin("BEGIN");
                let searches = format!(
                    "DO $$ BEGIN FOR number IN 1..60 LOOP PERFORM FROM items WHERE {condition}; END LOOP; END $$"
                );
                assert_eq!(reader.run(&searches), "DO");
                fixture.connect().run_all(&insert_items(format!(
                    "SELECT generate_series(200, 240) UNION SELECT {last_tag}"
                )));
                assert_eq!(reader.commit_after("DELETE FROM accounts"), expected, "{condition}");
            });
        }
    }
}
