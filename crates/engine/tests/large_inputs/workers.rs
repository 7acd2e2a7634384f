//! The answers of offloaded work, and what happens to work that cannot be stopped.

use std::sync::mpsc::channel;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use celldb_engine::follower::{Follower, QuerySettings, VersionSource};
use celldb_engine::testing::MemoryLog;
use celldb_engine::{Database, EngineOptions, block_on, find_job_database};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::{
    Jsonb, Numeric, SqlResult, SqlState, check_interrupt, count_steps, fail_statement, offload,
    sql_error,
};
use tokio::task::spawn_local;

use crate::harness::{open_session, run_test};
use crate::samples::create_samples;

#[test]
fn workers_see_enums_and_return_errors() {
    run_test(|fixture| {
        create_samples(fixture);
        for (sql, expected) in [
            (
                "SELECT j.value ?& a.value, j.value ?& (a.value || '{x}'), j.value ?| '{x,5}' FROM large_jsonb_array j, large_array a",
                "t|f|t",
            ),
            (
                "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY -g) FROM generate_series(1, 100000) g",
                "-50000.5",
            ),
            (
                "SELECT (array_agg(s ORDER BY s DESC))[50000:50001] FROM (SELECT (g % 2 + 1)::text::status s FROM generate_series(1, 100000) g) t",
                "{2,1}",
            ),
            (
                "SELECT (string_to_array(repeat('now,', 50000) || 'now', ',')::timestamptz[])[9] = now()",
                "t",
            ),
            (
                "DO $$ BEGIN PERFORM decode(value, 'hex') FROM large_text; RAISE 'no error'; EXCEPTION WHEN invalid_parameter_value THEN END $$",
                "",
            ),
        ] {
            assert_eq!(fixture.run(sql), expected, "{sql}");
        }
    });
}

#[test]
fn large_statements_see_uncommitted_tables_and_are_not_expanded_exponentially() {
    run_test(|fixture| {
        let sums: Vec<_> = (0..500).map(|index| format!("sum(x + {index})")).collect();
        let select_from = |source: &str| format!("SELECT {} FROM {source}", sums.join(", "));
        let expected: Vec<_> = (0..500).map(|index| (3 + 2 * index).to_string()).collect();
        assert_eq!(fixture.run(&select_from("generate_series(1, 2) x")), expected.join("|"));

        fixture.run(&format!(
            "DO $$ BEGIN
                CREATE TABLE numbers AS SELECT x::bigint FROM generate_series(1, 2) x;
                CREATE TABLE sums AS SELECT concat_ws('|', {}) FROM numbers;
            END $$",
            sums.join(", ")
        ));
        assert_eq!(fixture.run("SELECT * FROM sums"), expected.join("|"));

        let doubling = "(SELECT x + x AS x FROM ".repeat(40) + "numbers" + &") s".repeat(40);
        let expected = Vec::from_iter((0..500).map(|index| ((3i64 << 40) + 2 * index).to_string()));
        assert_eq!(fixture.run(&select_from(&doubling)), expected.join("|"));
    });
}

#[test]
fn follower_declines_a_query_that_needs_a_worker() {
    run_test(|fixture| {
        fixture.run("CREATE TABLE accounts (id int)");
        let (version, _guard) = VersionSource::new(&fixture.database).share_head().unwrap();
        let follower = Follower::new(DatabaseId(1), EngineOptions::default());
        let settings =
            QuerySettings { time_zone: Default::default(), search_path: Default::default() };
        let (sender, receiver) = channel();
        let query = follower
            .open_version(version)
            .run_query(settings, |_| offload(move || sender.send(())));
        assert_eq!(block_on(spawn_local(query)).unwrap(), None);
        assert!(receiver.recv().is_err(), "the job has run");
    });
}

#[test]
fn work_that_ignores_its_cancellation_still_yields() {
    run_test(|fixture| {
        let session = open_session(&fixture.database);
        session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
        let result = session.run_preemptible(|| {
            assert!(check_interrupt().is_err());
            let other_task = spawn_local(async {});
            std::thread::sleep(EngineOptions::default().time_slice);
            assert!(check_interrupt().is_err());
            assert!(other_task.is_finished());
            Ok(())
        });
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
    });
}

#[test]
fn step_after_long_arithmetic_reports_the_cancellation() {
    run_test(|fixture| {
        let number = Numeric::parse(&"7".repeat(60_000)).unwrap();
        let session = open_session(&fixture.database);
        session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
        let result = session.run_preemptible(|| {
            number.multiply(&number).unwrap();
            assert!(count_steps(1).is_err());
            Ok(())
        });
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
    });
}

#[test]
fn step_after_infallible_work_reports_the_cancellation() {
    run_test(|fixture| {
        let document = Jsonb::parse(&format!("[{}0]", "0,".repeat(5000))).unwrap();
        let session = open_session(&fixture.database);
        session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
        let result = session.run_preemptible(|| {
            assert_eq!(document.to_string().len(), 3 * 5001);
            assert!(count_steps(1).is_err());
            Ok(())
        });
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
    });
}

#[test]
fn plan_of_a_failed_statement_is_not_cached() {
    run_test(|fixture| {
        let (session, plans) = (open_session(&fixture.database), PlanCache::new(1 << 20));
        let catalog = Arc::default();
        let result = session.run_preemptible(|| {
            fail_statement(&sql_error!(QUERY_CANCELED, "statement timeout"));
            plans.prepare("SELECT 1", &[], &catalog)
        });
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
        assert_eq!(plans.get_byte_count(), 0);
        session.run_preemptible(|| plans.prepare("SELECT 1", &[], &catalog)).unwrap();
        assert_ne!(plans.get_byte_count(), 0);
    });
}

/// Offloads `job` in a statement that is cancelled once it waits.
fn run_cancelled_job(database: &Database, job: impl FnOnce() + Send + 'static) -> SqlResult<()> {
    let session = open_session(database);
    let cancelled_session = session.clone();
    spawn_local(async move {
        tokio::time::sleep(Duration::from_millis(5)).await;
        cancelled_session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
    });
    session.run_preemptible(|| offload(job))
}

#[test]
fn endless_jobs_are_cancellable_limited_and_block_no_other_database() {
    run_test(|fixture| {
        let lock = Arc::new(RwLock::new(()));
        let guard = lock.write();
        for _ in 0..20 {
            let lock = Arc::clone(&lock);
            let result = run_cancelled_job(&fixture.database, move || drop(lock.read()));
            assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
        }
        let running_job_count = Arc::strong_count(&lock) - 1;
        assert_eq!(running_job_count, 4);

        let run_job =
            |database| open_session(database).run_preemptible(|| offload(find_job_database));
        let other_database = fixture.engine.open_database(DatabaseId(2), MemoryLog::new());
        assert_eq!(run_job(&other_database), Ok(Some(DatabaseId(2))));
        drop(guard);
        assert_eq!(run_job(&fixture.database), Ok(Some(DatabaseId(1))));
    });
}
