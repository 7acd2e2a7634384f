//! The sharing of plans between statements and between databases.

use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_executor::testing::TestSession;
use celldb_sql_executor::{Plan, PlanCache, execute, is_data_statement};
use celldb_sql_types::{FixedTimeContext, SqlResult, TimeZone, Timestamp, Type, Value};

const SCHEMA: &str = "
    CREATE TABLE t (id integer PRIMARY KEY, name varchar(9), amount numeric(6, 2));
    CREATE TABLE jobs (state text);
    CREATE INDEX ON jobs (state) WHERE state = 'ready';
    INSERT INTO t VALUES (1, 'b', 2), (2, 'a', 1)";

struct Database {
    session: TestSession,
    catalog: Arc<Catalog>,
}

impl Database {
    fn new(schema: &str) -> Self {
        let mut session = TestSession::new(schema);
        Self {
            catalog: session.run_with_host(|_, catalog| Ok(Arc::clone(catalog))).unwrap(),
            session,
        }
    }

    fn execute(&self, plan: &Plan, parameters: &[Value]) -> SqlResult<Vec<String>> {
        let mut rows = Vec::new();
        self.session
            .open_session()
            .run_with_host(|host, _| execute(plan, parameters, host, &mut rows))?;
        Ok(rows.iter().map(|row| self.session.format_row(row)).collect())
    }
}

fn prepare_with_literals(
    cache: &PlanCache,
    database: &Database,
    sql: &str,
) -> Option<(Arc<Plan>, Vec<Value>)> {
    let context =
        FixedTimeContext { time_zone: TimeZone::default(), transaction_time: Timestamp(0) };
    cache.prepare_with_literals(sql, &database.catalog, &context)
}

#[test]
fn shares_plans_only_between_equal_schemas_and_types() {
    let cache = PlanCache::new(1 << 20);
    let prepare = |schema, types: &[Type]| {
        cache
            .prepare("SELECT * FROM t WHERE id = $1", types, &Database::new(schema).catalog)
            .unwrap()
    };
    let plan = prepare(SCHEMA, &[]);
    assert!(Arc::ptr_eq(&plan, &prepare(SCHEMA, &[])));
    assert!(!Arc::ptr_eq(&plan, &prepare(SCHEMA, &[Type::Int2])));
    assert!(!Arc::ptr_eq(&plan, &prepare("CREATE TABLE t (id text)", &[])));
}

#[test]
fn evicts_only_unused_plans() {
    let (cache, database) = (PlanCache::new(1 << 20), Database::new(SCHEMA));
    let prepare =
        |number| cache.prepare(&format!("SELECT {number}"), &[], &database.catalog).unwrap();
    let (used_plan, unused_plan) = (prepare(0), Arc::downgrade(&prepare(1)));
    for number in 2..1000 {
        prepare(number);
        assert!(Arc::ptr_eq(&used_plan, &prepare(0)));
    }
    assert!(unused_plan.upgrade().is_none());
}

#[test]
fn known_issue_statements_that_exceed_the_cache_are_compiled_at_every_use() {
    let (cache, database) = (PlanCache::new(1 << 20), Database::new(SCHEMA));
    let prepare =
        |number| cache.prepare(&format!("SELECT {number}"), &[], &database.catalog).unwrap();
    let plans = Vec::from_iter((0..1000).map(|number| Arc::downgrade(&prepare(number))));
    assert!(plans.iter().any(|plan| plan.strong_count() > 0));
    let is_hit = |&number: &usize| plans[number].as_ptr() == Arc::as_ptr(&prepare(number));
    assert_eq!((0..plans.len()).filter(is_hit).count(), 0);
}

#[test]
fn statements_that_differ_in_literals_share_a_plan() {
    let (cache, database) = (PlanCache::new(1 << 20), Database::new(SCHEMA));
    let template = "SELECT name, (amount * @.5)::numeric(5, 1), concat('@', id) FROM t WHERE id >= @ AND name <> 'x@' ORDER BY 2, 1 LIMIT 1";
    let [first, second] = ["1", "2"].map(|digit| {
        prepare_with_literals(&cache, &database, &template.replace('@', digit)).unwrap()
    });
    assert!(Arc::ptr_eq(&first.0, &second.0));
    assert_eq!(database.execute(&first.0, &first.1).unwrap(), ["a,1.5,12"]);
    assert_eq!(database.execute(&second.0, &second.1).unwrap(), ["a,2.5,22"]);
}

#[test]
fn declines_if_literals_matter() {
    let (cache, database) = (PlanCache::new(1 << 20), Database::new(SCHEMA));
    for sql in [
        "SELECT * FROM jobs WHERE state = 'ready'",
        "SELECT id + 1 FROM t GROUP BY id + 1",
        "SELECT id + 1 FROM t GROUP BY ROLLUP (id, id + 1)",
        "SELECT '2024-01-01 12:00' BETWEEN current_date AND now()",
        "SELECT * FROM t WHERE id = 'x'",
        "SELECT * FROM t WHERE id = $1",
        "SELECT 't'::regclass",
        "SELECT 1 / 0 FROM jobs",
        "SELECT 1; SELECT 2",
        "CREATE TABLE u (n integer DEFAULT (1))",
    ] {
        assert!(prepare_with_literals(&cache, &database, sql).is_none(), "{sql}");
    }
}

#[test]
fn recognizes_single_data_statements() {
    for (sql, is_expected) in [
        ("/* a */ SELECT ';' ;; ", true),
        ("with a as (select 1) delete from t", true),
        ("SELECT 1; SELECT 2", false),
        ("SELECT 1; -- comment", true),
        ("BEGIN", false),
        ("", false),
    ] {
        assert_eq!(is_data_statement(sql), is_expected, "{sql}");
    }
}

#[test]
fn counts_the_views_and_the_catalogs_that_plans_keep() {
    let selects = vec!["SELECT id FROM t"; 100].join(" UNION ALL ");
    let view = format!("{SCHEMA}; CREATE VIEW ids AS {selects}");
    let tables = String::from_iter((0..200).map(|index| format!("CREATE TABLE u{index} ();")));
    let (cache, database) = (PlanCache::new(4 << 20), Database::new(&view));
    let prepare = |number| {
        cache.prepare(&format!("TABLE ids /* {number} */"), &[], &database.catalog).unwrap()
    };
    let first_plan = Arc::downgrade(&prepare(0));
    (1..50).for_each(|number| drop(prepare(number)));
    assert!(first_plan.upgrade().is_none());

    let cache = PlanCache::new(256 << 10);
    let prepare = |number| {
        let database = Database::new(&format!("{tables} CREATE TABLE v{number} ()"));
        cache.prepare("SELECT 1", &[], &database.catalog).unwrap()
    };
    let first_plan = Arc::downgrade(&prepare(0));
    (1..8).for_each(|number| drop(prepare(number)));
    assert!(first_plan.upgrade().is_none());
}

#[test]
fn counts_the_physical_plans_of_a_statement() {
    // The 30 statements fit in one generation, but their 720 plans exceed both.
    let (cache, database) = (PlanCache::new(1280 << 10), Database::new(SCHEMA));
    let prepare = |number| {
        let text = format!("TABLE jobs /* {number} */");
        cache.prepare(&text, &[], &database.catalog).unwrap()
    };
    let plans = Vec::from_iter((0..30).map(prepare));
    assert!(Arc::ptr_eq(&plans[0], &prepare(0)));
    let first_plan = Arc::downgrade(&plans[0]);
    for (number, plan) in plans.into_iter().enumerate().skip(1) {
        // Each combination of options needs a physical plan of its own.
        for bits in 0..24 {
            let mut session = database.session.open_session();
            let options = &mut session.plan_options;
            [
                options.enable_sort,
                options.enable_hash_join,
                options.enable_merge_join,
                options.enable_nested_loop,
                options.enable_index_scan,
            ] = std::array::from_fn(|index| bits >> index & 1 == 0);
            session.run_with_host(|host, _| execute(&plan, &[], host, &mut Vec::new())).unwrap();
        }
        prepare(number);
    }
    assert!(first_plan.upgrade().is_none());
}

#[test]
fn literals_remove_the_same_calls_from_a_shared_plan() {
    let definition = "CREATE FUNCTION add_job() RETURNS int LANGUAGE sql
        AS 'INSERT INTO jobs DEFAULT VALUES RETURNING 1'";
    let (cache, mut database) =
        (PlanCache::new(1 << 20), Database::new(&format!("{SCHEMA}; {definition}")));
    for (factor, call_count) in [
        ("CASE WHEN 'USD' = 'EUR' THEN 2 END", 0),
        ("CASE 3 WHEN 3 THEN 4 END", 1),
        ("CASE 2 WHEN 3 THEN 4 END", 0),
        ("2", 1),
    ] {
        let sql = &format!("SELECT add_job() * {factor}");
        let (plan, values) = prepare_with_literals(&cache, &database, sql)
            .unwrap_or_else(|| (cache.prepare(sql, &[], &database.catalog).unwrap(), Vec::new()));
        database.execute(&plan, &values).unwrap();
        assert_eq!(
            database.session.query_rows("DELETE FROM jobs RETURNING 1").len(),
            call_count,
            "{sql}"
        );
    }
}
