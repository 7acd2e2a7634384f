//! The memory that syntax trees and plans take while a statement is compiled.

use celldb_engine::testing::MemoryLog;
use celldb_engine::{Engine, EngineOptions, TransactionOptions};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::SqlState;

use crate::harness::{open_session, run_test};

#[test]
fn compilation_is_charged_and_its_refusal_is_not_cached() {
    let conditions: Vec<_> = (0..10_000).map(|index| format!("g <> {index}")).collect();
    let statements = [
        format!("DO $$ DECLARE x int; BEGIN {} END $$", "x := 1;".repeat(10_000)),
        format!("DO $$ DECLARE x int; BEGIN {} END $$", "x := 1;".repeat(50_000)),
        format!("SELECT FROM generate_series(1, 2) g WHERE {}", conditions.join(" AND ")),
    ];
    run_test(move |fixture| {
        let options = EngineOptions { working_memory_bytes: 8 << 20, ..EngineOptions::default() };
        let small_database = Engine::new(options).open_database(DatabaseId(2), MemoryLog::new());
        let [refused, admitted] = [&small_database, &fixture.database].map(open_session);
        let catalog = admitted.begin(TransactionOptions::default()).get_catalog().unwrap();
        let plans = PlanCache::new(1 << 30);
        for sql in statements {
            let prepare = || plans.prepare(&sql, &[], &catalog).map(drop);
            let error = refused.run_preemptible(prepare).unwrap_err();
            assert_eq!(error.state, SqlState::OUT_OF_MEMORY, "{sql:.50}");
            assert_eq!(admitted.run_preemptible(prepare), Ok(()), "{sql:.50}");
        }
    });
}

#[test]
fn runs_conditions_with_many_constants() {
    run_test(|fixture| {
        fixture.run("CREATE TABLE items AS SELECT unnest(ARRAY[-2, 0, 7, 50000, 60000]) AS id");
        for (count, template, separator, expected) in [
            (32_769, "id <> $n", " AND ", "3"),
            (100_000, "$n < id", " OR ", "3"),
            (40_000, "id = $n AND id > 0", " OR ", "1"),
            (40_000, "id NOT IN ($n, -1)", " AND ", "3"),
        ] {
            let conditions = Vec::from_iter(
                (0..count).map(|number| template.replace("$n", &number.to_string())),
            );
            let sql = format!("SELECT count(*) FROM items WHERE {}", conditions.join(separator));
            assert_eq!(fixture.run(&sql), expected, "{count}: {template}");
        }
    });
}
