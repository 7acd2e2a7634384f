//! Plans over partitions, in a cache that is too small for them.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{Engine, EngineOptions, Session, TransactionOptions, run_coroutine};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::{Plan, PlanCache};
use celldb_sql_types::{SqlResult, SqlState};
use tokio::task::LocalSet;

use crate::shapes::EVENTS;
use crate::{TEST_LOCK, wait_for_background_drops};

fn run_statement(session: &Session, plans: &PlanCache, text: &str) -> SqlResult<Arc<Plan>> {
    let mut transaction = session.begin(TransactionOptions::default());
    let catalog = transaction.get_catalog()?;
    let plan = session.run_preemptible(|| plans.prepare(text, &[], &catalog))?;
    transaction.execute(&plan, &[], &mut Vec::new())?;
    transaction.commit(None).map(|_| plan)
}

#[test]
fn evicted_plans_are_charged_and_shared_until_they_are_dropped() {
    let _guard = TEST_LOCK.lock();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let test = run_coroutine(|| {
        let engine = Engine::new(EngineOptions {
            working_memory_bytes: 32 << 20,
            time_slice: Duration::MAX,
            ..EngineOptions::default()
        });
        let database = engine.open_database(DatabaseId(1), MemoryLog::new());
        let session = database.open_session(Rc::new(TestContext::default()));
        let plans = PlanCache::new(2 << 20);
        let (table, partitions) = EVENTS.split_once(';').unwrap();
        for text in [table, partitions] {
            run_statement(&session, &plans, text).unwrap();
        }
        let format_query = |index: usize| format!("SELECT sum(amount) AS a{index} FROM events");
        let run_query = |index| run_statement(&session, &plans, &format_query(index));
        let mut kept_plans = Vec::new();
        let error =
            (0..500).find_map(|index| run_query(index).map(|plan| kept_plans.push(plan)).err());
        assert_eq!(error.map(|error| error.state), Some(SqlState::OUT_OF_MEMORY));
        // Evicted plans that are in use are shared, so they need no more memory.
        let catalog = session.begin(TransactionOptions::default()).get_catalog().unwrap();
        for (index, plan) in kept_plans.iter().enumerate() {
            let result =
                session.run_preemptible(|| plans.prepare(&format_query(index), &[], &catalog));
            assert!(Arc::ptr_eq(plan, &result.unwrap()), "plan {index} was copied");
        }
        run_statement(&session, &plans, "SELECT count(*) FROM events_1").unwrap();
        // The cache has not kept the refusal.
        let refused_index = std::mem::take(&mut kept_plans).len();
        wait_for_background_drops();
        run_query(refused_index).unwrap();
        assert!(engine.get_memory_pool().get_used_amount() < 1 << 20);
    });
    LocalSet::new().block_on(&runtime, test);
}

/// The cache counts about 2.7 KB for each partition that a plan can scan.
#[test]
fn known_issue_unprepared_statements_over_many_partitions_are_planned_at_each_use() {
    let _guard = TEST_LOCK.lock();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let test = run_coroutine(|| {
        let options = EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() };
        let engine = Engine::new(options);
        let database = engine.open_database(DatabaseId(1), MemoryLog::new());
        let session = database.open_session(Rc::new(TestContext::default()));
        let plans = PlanCache::new(2 << 20);
        let (table, partitions) = EVENTS.split_once(';').unwrap();
        for text in [table, partitions] {
            run_statement(&session, &plans, text).unwrap();
        }
        let run_query = |index: usize| {
            let text = format!("SELECT sum(amount) AS a{index} FROM events WHERE amount > 0");
            let plan = Arc::downgrade(&run_statement(&session, &plans, &text).unwrap());
            wait_for_background_drops();
            plan
        };
        let first_plans = Vec::from_iter((0..40).map(run_query));
        let is_reused = |&index: &usize| run_query(index).ptr_eq(&first_plans[index]);
        assert_eq!((0..40).filter(is_reused).count(), 0);
    });
    LocalSet::new().block_on(&runtime, test);
}
