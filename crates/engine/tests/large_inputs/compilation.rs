//! The memory that syntax trees and plans take while a statement is compiled.

use celldb_engine::testing::MemoryLog;
use celldb_engine::{Engine, EngineOptions, TransactionOptions};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::SqlState;

use crate::harness::{open_session, run_test};

#[test]
fn compilation_is_charged_and_its_refusal_is_not_cached() {
    let sums: Vec<_> = (0..100).map(|index| format!("sum(g + {index})")).collect();
    let keys = "CUBE (g, -g, g * 2, g * 3, g * 4, g * 5)";
    let statements = [
        format!("DO $$ DECLARE x int; BEGIN {} END $$", "x := 1;".repeat(10_000)),
        format!("DO $$ DECLARE x int; BEGIN {} END $$", "x := 1;".repeat(50_000)),
        format!("SELECT {} FROM generate_series(1, 2) g GROUP BY {keys}", sums.join(", ")),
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
fn refuses_only_more_compared_constants_than_the_limit() {
    run_test(|fixture| {
        fixture.run("CREATE TABLE items (id int)");
        let session = open_session(&fixture.database);
        let catalog = session.begin(TransactionOptions::default()).get_catalog().unwrap();
        let refusal = Err(SqlState::STATEMENT_TOO_COMPLEX);
        for (count, template, separator, expected) in [
            (32_768, "id <> $n", " AND ", Ok(())),
            (32_769, "id <> $n", " AND ", refusal),
            (100_000, "$n < id", " OR ", refusal),
            (40_000, "id = $n AND id > 0", " OR ", Ok(())),
            (40_000, "id NOT IN ($n, -1)", " AND ", Ok(())),
        ] {
            let conditions = Vec::from_iter(
                (0..count).map(|number| template.replace("$n", &number.to_string())),
            );
            let sql = format!("SELECT FROM items WHERE {}", conditions.join(separator));
            let result = session.run_preemptible(|| PlanCache::new(0).prepare(&sql, &[], &catalog));
            assert_eq!(
                result.map(drop).map_err(|error| error.state),
                expected,
                "{count}: {template}"
            );
        }
    });
}
