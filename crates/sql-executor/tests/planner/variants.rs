//! Which databases and parameter values share a plan.

use std::cell::Cell;
use std::ops::Bound;
use std::sync::Arc;

use celldb_sql_binder::tree::Statement;
use celldb_sql_binder::{Binder, CompileContext, Parameters};
use celldb_sql_catalog::{Catalog, Oid, Table};
use celldb_sql_executor::testing::TestSession;
use celldb_sql_parser::parse_statements;
use celldb_sql_planner::plan::PhysicalPlan;
use celldb_sql_planner::{
    ExplainOptions, NoStatistics, PlanOptions, PlanRequest, PlanVariant, PlanVariants,
    SAMPLE_ROW_COUNT, Statistics, explain_plan, plan_statement,
};
use celldb_sql_types::Value;
use celldb_transaction::{KeyRange, Row};

const SCHEMA: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, queue int NOT NULL, state int);
    CREATE INDEX by_queue ON jobs (queue);
    CREATE INDEX by_shard ON jobs ((id % 1000));
    CREATE INDEX waiting ON jobs (id) WHERE state = 1";

pub fn plan_without_statistics(
    session: &mut TestSession,
    text: &str,
    options: PlanOptions,
) -> (Arc<Catalog>, PhysicalPlan) {
    let (catalog, statement) = &bind_statement(session, text);
    let request = PlanRequest {
        catalog,
        context: &CompileContext::new(catalog),
        statistics: &NoStatistics,
        parameters: &[],
        options,
    };
    (catalog.clone(), plan_statement(statement, &request).unwrap())
}

fn bind_statement(session: &mut TestSession, text: &str) -> (Arc<Catalog>, Statement) {
    let catalog = session.run_with_host(|_, catalog| Ok(catalog.clone())).unwrap();
    let parsed = parse_statements(text).unwrap();
    let statement =
        Binder::new(&catalog, Parameters::new(&[])).bind_statement(&parsed[0].statement).unwrap();
    (catalog, statement)
}

/// Describes a table in which the queue 0 has 90% of the jobs, each other queue has one, and none is waiting.
struct Tenant {
    row_count: usize,
    size_request_count: Cell<usize>,
    other_request_count: Cell<usize>,
}

impl Tenant {
    fn new(row_count: usize) -> Self {
        Self { row_count, size_request_count: Cell::new(0), other_request_count: Cell::new(0) }
    }

    fn take_request_counts(&self) -> (usize, usize) {
        (self.size_request_count.take(), self.other_request_count.take())
    }
}

impl Statistics for Tenant {
    fn estimate_row_count(&self, _: &Table) -> Option<f64> {
        self.size_request_count.update(|count| count + 1);
        Some(self.row_count as f64)
    }

    fn estimate_range(&self, _: &Table, _: Option<Oid>, range: KeyRange<&[Value]>) -> Option<f64> {
        self.other_request_count.update(|count| count + 1);
        Some(if let Bound::Included([Value::Int(0)]) = range.start {
            self.row_count as f64 * 0.9
        } else {
            1.0
        })
    }

    fn sample_rows(&self, _: &Table) -> Option<Arc<[Row]>> {
        self.other_request_count.update(|count| count + 1);
        let create_row = |id| Row::from([id, if id % 10 == 0 { id } else { 0 }, 0].map(Value::Int));
        Some((1..=self.row_count.min(SAMPLE_ROW_COUNT) as i64).map(create_row).collect())
    }
}

struct CachedStatement {
    catalog: Arc<Catalog>,
    statement: Statement,
    variants: PlanVariants<String>,
}

impl CachedStatement {
    fn new(text: &str) -> Self {
        let (catalog, statement) = bind_statement(&mut TestSession::new(SCHEMA), text);
        Self { catalog, statement, variants: PlanVariants::default() }
    }

    fn get_plan(&self, statistics: &Tenant, parameter: i64) -> Arc<PlanVariant<String>> {
        let (catalog, options) = (&self.catalog, PlanOptions::default());
        let (context, parameters) = (&CompileContext::new(catalog), &[Value::Int(parameter)]);
        let explain = |plan| {
            Ok(explain_plan(&plan, catalog, ExplainOptions::default(), &|_| None)?
                .format_lines()
                .join("\n"))
        };
        self.variants
            .get_or_plan(
                &self.statement,
                &PlanRequest { catalog, context, statistics, parameters, options },
                explain,
            )
            .unwrap()
    }
}

#[test]
fn plans_lookups_and_short_ranges_without_statistics() {
    for text in [
        "SELECT * FROM jobs WHERE id = $1",
        "SELECT sum(queue) FROM jobs WHERE queue + state > $1",
        "UPDATE jobs SET state = (SELECT state FROM jobs WHERE id = 1) WHERE id = $1",
        "SELECT * FROM jobs a JOIN jobs b ON b.id = a.queue WHERE a.id = $1",
        "SELECT * FROM jobs WHERE queue = $1 ORDER BY id DESC LIMIT 20",
        "SELECT * FROM jobs WHERE id IN ($1, 7) ORDER BY id FOR UPDATE",
    ] {
        let tenant = Tenant::new(1_000_000);
        let plan = &CachedStatement::new(text).get_plan(&tenant, 0).plan;
        assert_eq!(tenant.take_request_counts(), (0, 0), "{plan}");
    }
}

#[test]
fn shares_plans_between_tenants_of_similar_size() {
    let statement = CachedStatement::new("SELECT * FROM jobs WHERE queue = $1");
    for [first, second] in [[0, 150], [1_000_000, 2_000_000]].map(|counts| counts.map(Tenant::new))
    {
        assert!(Arc::ptr_eq(&statement.get_plan(&first, 5), &statement.get_plan(&second, 6)));
        assert_eq!(second.take_request_counts(), (1, 0));
    }
    assert_eq!(statement.variants.list_variants().len(), 2);
}

#[test]
fn replaces_the_plan_of_a_table_that_has_grown() {
    let statement = CachedStatement::new("SELECT * FROM jobs WHERE queue = $1");
    assert!(statement.get_plan(&Tenant::new(10), 0).plan.contains("by_queue"));
    assert!(statement.get_plan(&Tenant::new(100_000), 0).plan.contains("Seq Scan"));
    assert!(statement.get_plan(&Tenant::new(20), 0).plan.contains("by_queue"));
}

#[test]
fn does_not_reuse_an_expensive_plan_for_a_rare_value() {
    let (statement, tenant) =
        (CachedStatement::new("SELECT * FROM jobs WHERE queue = $1"), Tenant::new(100_000));
    for (queue, expected) in [(0, "Seq Scan"), (5, "by_queue"), (0, "Seq Scan"), (6, "by_queue")] {
        assert!(statement.get_plan(&tenant, queue).plan.contains(expected), "{queue}");
    }
    assert_eq!(statement.variants.list_variants().len(), 2);
}

#[test]
fn checks_a_cheap_plan_after_it_has_read_many_rows() {
    let (statement, tenant) =
        (CachedStatement::new("SELECT * FROM jobs WHERE queue = $1"), Tenant::new(100_000));
    let variant = statement.get_plan(&tenant, 5);
    statement.variants.record_execution(&variant, 1);
    assert!(Arc::ptr_eq(&statement.get_plan(&tenant, 0), &variant));
    statement.variants.record_execution(&variant, 90_000);
    assert!(statement.get_plan(&tenant, 0).plan.contains("Seq Scan"));
}

#[test]
fn uses_a_partial_index_only_for_parameters_that_imply_its_predicate() {
    let statement = CachedStatement::new("SELECT * FROM jobs WHERE state = $1 ORDER BY id LIMIT 1");
    for state in [0, 1, 2, 1] {
        assert_eq!(
            statement.get_plan(&Tenant::new(100_000), state).plan.contains("waiting"),
            state == 1
        );
    }
}

#[test]
fn uses_an_expression_index_only_for_parameters_that_equal_its_constants() {
    let statement = CachedStatement::new("SELECT * FROM jobs WHERE id % $1 = 7");
    for divisor in [999, 1000, 10, 1000] {
        assert_eq!(
            statement.get_plan(&Tenant::new(100_000), divisor).plan.contains("by_shard"),
            divisor == 1000
        );
    }
}

#[test]
fn resolves_the_parameter_that_selects_a_sort_key() {
    for key in [
        "CASE WHEN $1 = 1 THEN id ELSE state END",
        "CASE $1::int WHEN 1 THEN id ELSE state END",
        "CASE WHEN $1 = 2 THEN state END, CASE WHEN $1 = 1 THEN id END",
    ] {
        let statement =
            CachedStatement::new(&format!("SELECT id FROM jobs ORDER BY {key} DESC LIMIT 5"));
        for (parameter, is_sorted) in [(1, false), (2, true), (1, false)] {
            let plan = &statement.get_plan(&Tenant::new(1_000_000), parameter).plan;
            assert_eq!(plan.contains("Sort Key"), is_sorted, "{plan}");
        }
    }
}
