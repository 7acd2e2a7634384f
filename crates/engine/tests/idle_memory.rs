//! The memory of an idle database. This is a program of its own because it counts allocations.

use std::alloc::{GlobalAlloc, Layout, System};
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{Database, Engine, EngineOptions, TransactionOptions, run_coroutine};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use tokio::task::LocalSet;

const DATABASE_COUNT: usize = 100;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.dealloc(address, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn run_statement(database: &Database, plans: &PlanCache, sql: &str) {
    let session = database.open_session(Rc::new(TestContext::default()));
    let mut transaction = session.begin(TransactionOptions::default());
    let plan = plans.prepare(sql, &[], &transaction.get_catalog().unwrap()).unwrap();
    transaction.execute(&plan, &[], &mut Vec::new()).unwrap();
    transaction.commit(None).unwrap();
}

/// Writes 1,000 rows while a reader is open, which fills the lock table and the recent commits.
fn use_database(database: &Database, plans: &PlanCache) {
    run_statement(database, plans, "CREATE TABLE items (id serial PRIMARY KEY, value int)");
    let session = database.open_session(Rc::new(TestContext::default()));
    let mut reader = session.begin(TransactionOptions::default());
    reader.get_catalog().unwrap();
    run_statement(
        database,
        plans,
        "INSERT INTO items (value) SELECT n FROM generate_series(1, 1000) AS n",
    );
}

#[tokio::test]
async fn idle_database_keeps_no_connection_and_little_memory() {
    let coroutine = run_coroutine(|| {
        let (engine, plans) = (Engine::new(EngineOptions::default()), PlanCache::new(1 << 20));
        let logs: Vec<_> = (0..DATABASE_COUNT).map(|_| MemoryLog::new()).collect();
        let databases: Vec<_> = logs
            .iter()
            .zip(1..)
            .map(|(log, id)| engine.open_database(DatabaseId(id), log.clone()))
            .collect();
        databases.iter().for_each(|database| use_database(database, &plans));
        let statistics = engine.get_statistics();
        assert_eq!(statistics.open_transaction_count, 0);

        let allocated_bytes = ALLOCATED_BYTES.load(Ordering::Relaxed);
        drop(databases);
        let freed_bytes = allocated_bytes - ALLOCATED_BYTES.load(Ordering::Relaxed);
        // Nearly a quarter of the charge for a page is overhead, mostly the allocator's rounding.
        let page_bytes = statistics.page_cache_bytes / 4 * 3;
        let bytes_per_database = (freed_bytes - page_bytes) / DATABASE_COUNT;
        println!("{bytes_per_database} bytes per idle database, apart from evictable pages");
        assert!(bytes_per_database < 8 << 10);
    });
    LocalSet::new().run_until(coroutine).await;
}
