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
