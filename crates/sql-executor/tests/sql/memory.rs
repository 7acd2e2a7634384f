//! Statements whose intermediate rows are several times as large as their database's memory.

use std::cell::RefCell;

use celldb_quota::{Account, Pool, Refusal, set_account_source};
use celldb_sql_executor::execute;
use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

const MEMORY_BYTES: usize = 4 << 20;

thread_local! {
    static ACCOUNT: RefCell<Option<Account>> = const { RefCell::new(None) };
}

/// Checks that `query` has `plan_step`, and returns the row `expected` within `MEMORY_BYTES`.
#[track_caller]
fn check_answer(query: &str, plan_step: &str, expected: &str) {
    let mut session = TestSession::new(
        "CREATE TABLE items AS SELECT i, i % 50000 AS k, md5(i::text) AS t FROM generate_series(1, 200000) i",
    );
    session.plan_options.enable_sort = plan_step != "HashAggregate";
    let plan = session.query_rows(&format!("EXPLAIN {query}")).join("\n");
    assert!(plan.contains(plan_step), "{plan}");
    limit_database_memory(MEMORY_BYTES);
    assert_eq!(session.query_rows(query), [expected]);
}

fn limit_database_memory(max_bytes: usize) {
    let refusal =
        Refusal { state: SqlState::OUT_OF_MEMORY, message: "out of memory", unit: "bytes" };
    set_account_source(|| ACCOUNT.with_borrow(Clone::clone));
    ACCOUNT.set(Some(Pool::new(usize::MAX / 1024, refusal).open_limited_account(max_bytes)));
}

#[test]
fn spills_the_keys_of_a_hashed_subquery() {
    check_answer(
        "SELECT count(*) FILTER (WHERE is_found), count(*) FILTER (WHERE NOT is_found)
        FROM (SELECT md5((2 * i)::text) IN (SELECT t FROM items) AS is_found FROM items) s",
        "SubPlan",
        "100000,100000",
    );
}

#[test]
fn compares_nulls_with_the_spilled_keys_of_a_hashed_subquery() {
    check_answer(
        "SELECT string_agg(coalesce(((a, b) IN (SELECT i, nullif(k, 49999) FROM items))::text, '?'), ' ')
        FROM (VALUES (199998, 49998), (199998, 1), (199998, NULL), (199999, 1), (0, NULL)) v (a, b)",
        "SubPlan",
        "true false ? ? false",
    );
}

#[test]
fn spills_the_rows_of_a_recursive_union() {
    check_answer(
        "WITH RECURSIVE r (n) AS (SELECT k FROM items UNION SELECT (n + 40000) % 300000 FROM r)
        SELECT count(*), sum(n) FROM r",
        "Recursive",
        "300000,44999850000",
    );
}

#[test]
fn spills_a_hash_lookup_and_keeps_the_order_of_its_rows() {
    check_answer(
        "SELECT count(*) FROM items a WHERE i < 50000
        AND ARRAY(SELECT b.i FROM items b WHERE b.k = a.i) = ARRAY[i, i + 50000, i + 100000, i + 150000]",
        "Hash Lookup",
        "49999",
    );
}

#[test]
fn spills_the_rows_of_groups_whose_states_grow() {
    for aggregate in ["string_agg(t, '')", "array_to_string(array_agg(t), '')"] {
        check_answer(
            &format!(
                "SELECT count(*) FROM (SELECT i % 400 AS g, {aggregate} AS texts FROM items GROUP BY 1) s
                WHERE texts = (SELECT string_agg(md5(n::text), '')
                    FROM generate_series(coalesce(nullif(g, 0), 400), 200000, 400) n)"
            ),
            "HashAggregate",
            "400",
        );
    }
}

#[test]
fn merges_the_runs_of_a_sort_in_several_passes() {
    let query = "SELECT count(*) FILTER (WHERE k <> n - 1), sum(size) FROM (
        SELECT k, length(t) AS size, row_number() OVER () n FROM (
            SELECT i * 7919 % 100003 k, lpad(i::text, 600) t FROM generate_series(0, 100002) i ORDER BY 1, 2
        ) sorted) numbered";
    limit_database_memory(3 << 19);
    assert_eq!(TestSession::new("").query_rows(query), ["0,60001800"]);
}

#[test]
fn charges_a_large_plan_while_it_runs() {
    let conditions = Vec::from_iter((0..3000).map(|number| format!("i <> {number}")));
    let query = format!(
        "SELECT count(*) FROM generate_series(1, 3000) i WHERE {}",
        conditions.join(" AND ")
    );
    let mut session = TestSession::new("");
    let plan = session
        .run_with_host(|host, catalog| host.get_plan_cache().prepare(&query, &[], catalog))
        .unwrap();
    let mut run_plan =
        || session.run_with_host(|host, _| execute(&plan, &[], host, &mut Vec::new()));
    assert_eq!(run_plan().unwrap().row_count, Some(1));
    limit_database_memory(1 << 20);
    assert_eq!(run_plan().unwrap_err().state, SqlState::OUT_OF_MEMORY);
}

#[test]
fn shares_and_charges_the_arguments_of_read_filters() {
    const MAX_BYTES: usize = 256 << 20;
    const ARRAY_BYTES: usize = 10_000 * size_of::<celldb_sql_types::Value>();
    let mut session = TestSession::new(
        "CREATE TABLE items (id int PRIMARY KEY, product_id int);
         INSERT INTO items SELECT i, i FROM generate_series(1, 300) i",
    );
    (session.plan_options.enable_hash_join, session.plan_options.enable_merge_join) =
        (false, false);
    session.plan_options.enable_decorrelation = false;
    limit_database_memory(MAX_BYTES);
    for (excluded_ids, max_bytes) in [
        ("ARRAY(SELECT generate_series(1001, 11000))", 2 * ARRAY_BYTES),
        ("excluded_ids", 33 << 20),
    ] {
        session.query_rows("BEGIN");
        let query = format!(
            "SELECT count(*) FROM generate_series(1, 300) n,
                 (SELECT array_agg(i) FROM generate_series(1001, 11000) i) e (excluded_ids)
             WHERE EXISTS (SELECT FROM items WHERE id = n AND (product_id + 1000 = ANY ({excluded_ids})))"
        );
        assert_eq!(session.query_rows(&query), ["300"]);
        let charged_bytes = MAX_BYTES - celldb_quota::get_available_bytes();
        assert!((ARRAY_BYTES..max_bytes).contains(&charged_bytes), "{charged_bytes}: {query}");
        session.query_rows("ROLLBACK");
        assert_eq!(celldb_quota::get_available_bytes(), MAX_BYTES);
    }
}
