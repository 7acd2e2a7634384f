//! Grouping sets.

use celldb_sql_executor::testing::TestSession;

#[test]
fn computes_masks_beside_a_column_that_depends_on_the_primary_key() {
    let mut session = TestSession::new(
        "CREATE TABLE t (a int PRIMARY KEY, b int, c int, d int); INSERT INTO t VALUES (1, 2, 3, 4)",
    );
    let query =
        "SELECT d, grouping(a, b, c) FROM t GROUP BY GROUPING SETS ((a, b), (a, c)) ORDER BY 2";
    assert_eq!(session.query_rows(query), ["4,1", "4,2"]);
}

#[test]
fn returns_the_columns_that_depend_on_a_grouped_primary_key() {
    let mut session = TestSession::new(
        "CREATE TABLE buyers (id int PRIMARY KEY, profile jsonb);
         CREATE TABLE orders (buyer_id int);
         INSERT INTO buyers VALUES (1, '1'), (2, '1'), (3, NULL);
         INSERT INTO orders VALUES (1), (2), (1), (3), (8), (9)",
    );
    let actual = session.query_rows(
        "SELECT id, profile, count(*) FROM orders LEFT JOIN buyers ON id = buyer_id
         GROUP BY id ORDER BY 3, 1",
    );
    assert_eq!(actual, ["2,1,1", "3,NULL,1", "1,1,2", "NULL,NULL,2"]);
}
