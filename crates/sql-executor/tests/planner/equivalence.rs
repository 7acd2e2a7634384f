//! Every plan of a query returns the same rows.

use celldb_sql_executor::execute;
use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::PlanOptions;
use celldb_sql_types::{Type, Value};
use rand::Rng;

use crate::generator::{Generator, PARAMETER_COUNT};

const QUERY_COUNT: usize = 100;
const PLAN_COUNT: usize = 4;

fn create_options(mut is_enabled: impl FnMut() -> bool) -> PlanOptions {
    PlanOptions {
        enable_sequential_scan: is_enabled(),
        enable_index_scan: is_enabled(),
        enable_nested_loop: is_enabled(),
        enable_hash_join: is_enabled(),
        enable_merge_join: is_enabled(),
        enable_hash_aggregate: is_enabled(),
        enable_sort: is_enabled(),
        enable_join_reordering: is_enabled(),
        enable_decorrelation: is_enabled(),
        enable_rewrites: is_enabled(),
    }
}

fn run_query(
    session: &mut TestSession,
    query: &str,
    is_ordered: bool,
    parameters: &[Value],
    options: PlanOptions,
) -> Vec<String> {
    session.plan_options = options;
    // Some of the forced plans spill.
    session.limit_memory(if options.enable_sort { 16 << 20 } else { 2000 });
    session.query_rows("BEGIN");
    let result = session.run_with_host(|host, catalog| {
        let (plan, mut rows) = (
            host.get_plan_cache().prepare(query, &[Type::Int4; PARAMETER_COUNT], catalog)?,
            Vec::new(),
        );
        execute(&plan, parameters, host, &mut rows).map(|_| rows)
    });
    let answer =
        result.unwrap_or_else(|error| panic!("{error}\n{query}\n{parameters:?}\n{options:?}"));
    session.query_rows("ROLLBACK");
    let mut rows: Vec<_> = answer.iter().map(|row| session.format_row(row)).collect();
    if !is_ordered {
        rows.sort();
    }
    rows
}

/// Compares random plans with one that has no rewrite, index or hash table. Each plan also runs with
/// further parameter values, which tests the guards of cached plans.
fn compare_plans(seed: u64, row_counts: [usize; 4], depth: usize) {
    compare_plans_after(seed, row_counts, depth, "");
}

fn compare_plans_after(seed: u64, row_counts: [usize; 4], depth: usize, extra_setup: &str) {
    let mut generator = Generator::from_seed(seed);
    let mut session = TestSession::new(&generator.generate_setup(row_counts));
    session.query_rows(extra_setup);
    let plain_options = PlanOptions {
        enable_sequential_scan: true,
        enable_nested_loop: true,
        enable_sort: true,
        ..create_options(|| false)
    };
    let mut nonempty_count = 0;
    for _ in 0..QUERY_COUNT {
        let (query, is_ordered) = generator.generate_statement(depth);
        let random = &mut generator.random;
        let mut all_options =
            [(); PLAN_COUNT].map(|()| create_options(|| random.random_bool(0.65)));
        all_options[0] = PlanOptions::default();
        for _ in 0..if query.contains('$') { 3 } else { 1 } {
            let parameters = [(); PARAMETER_COUNT].map(|()| {
                if random.random_bool(0.2) {
                    Value::Null
                } else {
                    Value::Int(random.random_range(0..5))
                }
            });
            let expected = run_query(&mut session, &query, is_ordered, &parameters, plain_options);
            nonempty_count += usize::from(!expected.is_empty());
            for options in all_options {
                let actual = run_query(&mut session, &query, is_ordered, &parameters, options);
                assert_eq!(actual, expected, "seed {seed}\n{query}\n{parameters:?}\n{options:?}");
            }
        }
    }
    assert!(
        nonempty_count > QUERY_COUNT / 3,
        "only {nonempty_count} executions of seed {seed} returned rows"
    );
}

/// `PLANNER_SEEDS=100..200` selects other seeds.
fn list_seeds() -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("PLANNER_SEEDS") else { return 0..6 };
    let (start, end) = range.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn scans_return_equal_rows() {
    list_seeds().for_each(|seed| compare_plans(seed, [300, 250, 40, 9], 0));
}

#[test]
fn joins_with_statistics_return_equal_rows() {
    list_seeds().for_each(|seed| compare_plans(seed, [210, 12, 9, 7], 1));
}

#[test]
fn nested_queries_return_equal_rows() {
    list_seeds().for_each(|seed| compare_plans(seed, [9, 8, 7, 6], 2));
}

#[test]
fn deeply_nested_queries_return_equal_rows() {
    list_seeds().for_each(|seed| compare_plans(seed, [5, 4, 4, 3], 3));
}

/// The planner fails a statement whose scan does not test its policy first.
#[test]
fn queries_under_policies_return_equal_rows() {
    let setup = "CREATE ROLE clerk;
        DO $$ DECLARE name text; BEGIN
            FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
                EXECUTE format('ALTER TABLE %I ENABLE ROW LEVEL SECURITY', name);
                EXECUTE format('CREATE POLICY visible ON %I USING (id %% 7 <> 3) WITH CHECK (true)', name);
            END LOOP;
        END $$;
        GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
        SET ROLE clerk";
    for seed in list_seeds() {
        let (row_counts, depth) =
            [([300, 250, 40, 9], 0), ([60, 12, 9, 7], 1), ([9, 8, 7, 6], 2)][seed as usize % 3];
        compare_plans_after(seed, row_counts, depth, setup);
    }
}
