//! The memory of idle databases and of DDL. This is a program of its own because it counts allocations.

use std::alloc::{GlobalAlloc, Layout, System};
use std::rc::Rc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{Database, Engine, EngineOptions, TransactionOptions, run_coroutine};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::Value;
use tokio::task::LocalSet;

const DATABASE_COUNT: usize = 100;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Like [`ALLOCATED_BYTES`], but it never decreases.
static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size(), Ordering::Relaxed);
        TOTAL_BYTES.fetch_add(layout.size(), Ordering::Relaxed);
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

/// Runs one test at a time, so that all allocations belong to it.
fn run_test(test: fn()) {
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    LocalSet::new().block_on(&runtime, run_coroutine(test));
}

/// Runs the statements of `script` in one transaction, and returns their rows.
fn run_statement(database: &Database, plans: &PlanCache, script: &str) -> Vec<Vec<Value>> {
    let session = database.open_session(Rc::new(TestContext::default()));
    let (mut transaction, mut rows) = (session.begin(TransactionOptions::default()), Vec::new());
    for sql in script.split_terminator(';') {
        let plan = plans.prepare(sql, &[], &transaction.get_catalog().unwrap()).unwrap();
        transaction.execute(&plan, &[], &mut rows).unwrap();
    }
    transaction.commit(None).unwrap();
    rows
}

fn format_table_definition(number: usize) -> String {
    format!(
        "CREATE TABLE t{number} (id bigserial PRIMARY KEY, name text UNIQUE, parent_id bigint,
            amount numeric CHECK (amount > 0), created_at timestamptz DEFAULT now(), note text);
        CREATE INDEX ON t{number} (parent_id, created_at);"
    )
}

/// Returns the bytes that dropping each of `databases` frees, apart from evictable pages.
fn measure_idle_bytes(engine: &Engine, databases: Vec<Database>) -> usize {
    let (statistics, database_count) = (engine.get_statistics(), databases.len());
    assert_eq!(statistics.open_transaction_count, 0);
    let allocated_bytes = ALLOCATED_BYTES.load(Ordering::Relaxed);
    drop(databases);
    let freed_bytes = allocated_bytes - ALLOCATED_BYTES.load(Ordering::Relaxed);
    // Nearly a quarter of the charge for a page is overhead, mostly the allocator's rounding.
    let page_bytes = statistics.page_cache_bytes / 4 * 3;
    let bytes_per_database = (freed_bytes - page_bytes) / database_count;
    println!("{bytes_per_database} bytes per idle database, apart from evictable pages");
    bytes_per_database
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

#[test]
fn idle_database_keeps_no_connection_and_little_memory() {
    run_test(|| {
        let (engine, plans) = (Engine::new(EngineOptions::default()), PlanCache::new(1 << 20));
        let logs: Vec<_> = (0..DATABASE_COUNT).map(|_| MemoryLog::new()).collect();
        let databases: Vec<_> = logs
            .iter()
            .zip(1..)
            .map(|(log, id)| engine.open_database(DatabaseId(id), log.clone()))
            .collect();
        databases.iter().for_each(|database| use_database(database, &plans));
        assert!(measure_idle_bytes(&engine, databases) < 8 << 10);
    });
}

/// Returns tenants with `table_count` tables, whose roots differ because rows precede each migration.
fn create_migrated_tenants(tenant_count: usize, table_count: usize) -> Vec<Rc<MemoryLog>> {
    let (engine, plans) = (Engine::new(EngineOptions::default()), PlanCache::new(1 << 26));
    let create_tenant = |index: usize| {
        let log = MemoryLog::new();
        let database = engine.open_database(DatabaseId(index as u64), log.clone());
        for numbers in Vec::from_iter(0..table_count).chunks(50) {
            let script = String::from_iter(numbers.iter().copied().map(format_table_definition));
            run_statement(&database, &plans, &script);
            let sql = format!("INSERT INTO t0 (note) VALUES (repeat('x', {index} * 4100))");
            run_statement(&database, &plans, &sql);
        }
        log.take_over()
    };
    (0..tenant_count).map(create_tenant).collect()
}

#[test]
fn migrated_tenant_with_200_tables_is_small_and_reads_no_schema_after_a_takeover() {
    /// The node keeps the 64 last schemas, which a dropped database therefore does not free.
    const TENANT_COUNT: usize = 130;
    run_test(|| {
        let (logs, plans) = (create_migrated_tenants(TENANT_COUNT, 200), PlanCache::new(1 << 26));
        let options = EngineOptions { page_cache_bytes: 0, ..EngineOptions::default() };
        let (engine, mut databases) = (Engine::new(options), Vec::new());
        for (log, id) in logs.iter().zip(0..) {
            let database = engine.open_database(DatabaseId(id), log.clone());
            let rows = run_statement(&database, &plans, "SELECT id FROM t199");
            assert!(rows.is_empty());
            // The first pages with the header, and the root of the table.
            assert!(id == 0 || log.get_statistics().fetch_count == 2, "{:?}", log.get_statistics());
            for number in 1..200 {
                let sql = format!("INSERT INTO t{number} (name) VALUES ('{id}')");
                run_statement(&database, &plans, &sql);
            }
            let rows = run_statement(&database, &plans, "SELECT name FROM t150 WHERE name > ''");
            assert_eq!(rows, [[Value::Text(id.to_string())]]);
            databases.push(database);
        }
        let _recent_databases = databases.split_off(TENANT_COUNT - 64);
        assert!(measure_idle_bytes(&engine, databases) < 32 << 10);
    });
}

#[test]
fn ddl_allocates_about_as_much_in_a_large_catalog_as_in_a_small_one() {
    run_test(|| {
        let measure_migration = |table_count| {
            let (engine, plans) = (Engine::new(EngineOptions::default()), PlanCache::new(1 << 26));
            let database = engine.open_database(DatabaseId(1), MemoryLog::new());
            let script = String::from_iter((1..table_count).map(format_table_definition));
            run_statement(&database, &plans, &script);
            let start_bytes = TOTAL_BYTES.load(Ordering::Relaxed);
            let script = format_table_definition(0)
                + "ALTER TABLE t0 ADD FOREIGN KEY (parent_id) REFERENCES t1, ADD size int;
                ALTER TABLE t0 RENAME note TO remark; CREATE VIEW names AS SELECT name FROM t0;
                CREATE TEMPORARY TABLE scratch (id int); DROP TABLE t0 CASCADE";
            run_statement(&database, &plans, &script);
            TOTAL_BYTES.load(Ordering::Relaxed) - start_bytes
        };
        let [small_bytes, large_bytes] = [20, 2000].map(measure_migration);
        println!("{small_bytes} bytes with 20 tables, and {large_bytes} with 2,000");
        assert!(large_bytes < 3 * small_bytes);
    });
}
