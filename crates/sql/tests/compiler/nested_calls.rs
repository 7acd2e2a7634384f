//! Nested arithmetic in one call gives the results and errors of separate calls.

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE t (id integer PRIMARY KEY, x numeric, i integer);
    INSERT INTO t VALUES (1, 12.50, 3), (2, -0.005, 2147483647), (3, NULL, NULL), (4, 'NaN', 0),
        (5, 9223372036854775807, -1), (6, -99999999999999999999999999999999999999, 7),
        (7, 0.0000000000000000001, 1)";

#[test]
fn one_call_equals_separate_calls() {
    let mut database = Database::new(SCHEMA);
    for template in [
        "round(?(?(x * 0.029) + 0.30), 2)",
        "?(x * x) - ?(x / i)",
        "?(i + 1) * ?(i % 2)",
        "?(?(x - i)::numeric(20, 1) + x)::bigint",
        "abs(?(-x)) + ?(i::bigint * i)",
    ] {
        let [nested, separate] = ["", "coalesce"].map(|wrapper| template.replace('?', wrapper));
        let plan = database.compile(&format!("SELECT {nested} FROM t")).unwrap();
        assert_eq!(plan.get_sqlite_queries()[0].matches("call").count(), 1, "{nested}");
        for id in 1..=7 {
            let [actual, expected] = [&nested, &separate]
                .map(|expr| database.run(&format!("SELECT {expr} FROM t WHERE id = {id}")));
            assert_eq!(actual, expected, "{nested} in row {id}");
        }
    }
}

#[test]
fn indexed_expression_keeps_separate_calls() {
    let database = Database::new(&format!("{SCHEMA}; CREATE INDEX ON t ((x * 2 + 1))"));
    let plan = database.compile("SELECT id FROM t WHERE x * 2 + 1 = 26").unwrap();
    assert_eq!(plan.get_sqlite_queries()[0].matches("call(").count(), 2);
}
