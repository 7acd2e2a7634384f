//! Measures the engine alone, on one thread and an in-memory log.
//!
//! `cargo bench -p celldb-engine -- [cost] [cold] [takeover] [contention] [pauses]`

mod cold;
mod delayed_log;
mod workload;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_engine::testing::TestContext;
use celldb_engine::{
    Engine, EngineOptions, Isolation, TransactionOptions, block_on, run_coroutine,
};
use celldb_protocol::DatabaseId;
use celldb_sql_types::SqlResult;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::{JoinSet, LocalSet, yield_now};

use workload::{Lookup, Payment, Tenant, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TENANT_COUNT: u64 = 4000;
const ORPHAN_COUNT: u64 = 1300;
const PAYMENTS_PER_BATCH: u32 = 2000;
const BATCH_COUNT: usize = 50;

struct Node {
    engine: Engine,
    workload: Rc<Workload>,
    random: StdRng,
}

impl Node {
    fn new() -> SqlResult<Self> {
        let engine = create_engine();
        Ok(Self {
            workload: Rc::new(Workload::new(&engine)?),
            engine,
            random: StdRng::seed_from_u64(1),
        })
    }

    fn create_tenants(&mut self, count: u64) -> SqlResult<Vec<Tenant>> {
        (1..=count)
            .map(|id| self.workload.create_tenant(&self.engine, DatabaseId(id), &mut self.random))
            .collect()
    }
}

fn create_engine() -> Engine {
    Engine::new(EngineOptions { page_cache_bytes: 4 << 30, ..EngineOptions::default() })
}

fn get_quantile(durations: &mut [Duration], quantile: f64) -> Duration {
    durations.sort();
    durations[((durations.len() - 1) as f64 * quantile) as usize]
}

/// Cached requests over Zipf-distributed tenants. The log applies its records between batches.
fn measure_cost(mut node: Node) -> SqlResult<()> {
    let mut tenants = node.create_tenants(TENANT_COUNT)?;
    let zipf = WeightedIndex::new((1..=TENANT_COUNT).map(|rank| 1.0 / rank as f64)).unwrap();
    let get_logged_bytes = |tenants: &[Tenant]| {
        tenants.iter().map(|tenant| tenant.log.get_statistics().appended_bytes).sum::<u64>()
    };
    let preloaded_bytes = get_logged_bytes(&tenants);
    let Node { workload, random, .. } = &mut node;
    let (mut payment_times, mut lookup_times) = (Vec::new(), Vec::new());
    for _ in 0..BATCH_COUNT {
        tenants.iter().for_each(|tenant| tenant.log.set_commits_paused(true));
        let (mut payment_time, mut lookup_time) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..PAYMENTS_PER_BATCH {
            block_on(yield_now());
            let start = Instant::now();
            let tenant = &mut tenants[random.sample(&zipf)];
            let payment = Payment::generate(tenant.payment_count, random);
            workload.run_payment(&tenant.session, &payment, TransactionOptions::default(), None)?;
            tenant.payment_count += 1;
            let middle = Instant::now();
            for _ in 0..4 {
                let tenant = &tenants[random.sample(&zipf)];
                workload.run_lookup(&tenant.session, Lookup::generate(tenant, random))?;
            }
            payment_time += middle - start;
            lookup_time += middle.elapsed();
        }
        payment_times.push(payment_time / PAYMENTS_PER_BATCH);
        lookup_times.push(lookup_time / PAYMENTS_PER_BATCH / 4);
        tenants.iter().for_each(|tenant| tenant.log.set_commits_paused(false));
    }
    for (name, times) in [("payment", &mut payment_times), ("look-up", &mut lookup_times)] {
        let [best, median, worst] = [0.0, 0.5, 1.0].map(|quantile| get_quantile(times, quantile));
        println!("{name}: {median:.1?} (batches from {best:.1?} to {worst:.1?})");
    }
    let payment_count = BATCH_COUNT as u64 * u64::from(PAYMENTS_PER_BATCH);
    println!(
        "log bytes per payment: {}",
        (get_logged_bytes(&tenants) - preloaded_bytes) / payment_count
    );
    Ok(())
}

/// One payment on each of many databases at once, on a node that has none of their pages.
fn measure_takeover(mut node: Node) -> SqlResult<()> {
    let orphans = node.create_tenants(ORPHAN_COUNT)?;
    let engine = create_engine();
    let logs: Vec<_> = orphans.iter().map(|orphan| orphan.log.take_over()).collect();
    let start = Instant::now();
    let mut tasks = JoinSet::new();
    for (orphan, log) in orphans.iter().zip(&logs) {
        let tenant =
            Tenant::open(&engine, orphan.database.get_id(), log.clone(), orphan.payment_count);
        let (workload, payment) =
            (node.workload.clone(), Payment::generate(tenant.payment_count, &mut node.random));
        tasks.spawn_local(run_coroutine(move || {
            workload.run_payment(&tenant.session, &payment, TransactionOptions::default(), None)
        }));
    }
    block_on(tasks.join_all()).into_iter().collect::<SqlResult<()>>()?;
    let elapsed = start.elapsed();
    let (fetch_count, page_count) =
        logs.iter().map(|log| log.get_statistics()).fold((0, 0), |(fetches, pages), log| {
            (fetches + log.fetch_count, pages + log.fetched_page_count)
        });
    println!(
        "{ORPHAN_COUNT} first payments: {elapsed:.0?}; per database {:.1} serial fetches of {:.1} pages in total",
        fetch_count as f64 / ORPHAN_COUNT as f64,
        page_count as f64 / ORPHAN_COUNT as f64,
    );
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Contention {
    /// Every payment credits one account.
    HotMerchant,
    /// The same, and one client waits 300 ms after each statement.
    SlowClient,
    /// Every payment locks and debits one account.
    HotPayer,
}

/// Interactive payments on one database, with the row locks and with the database lock alone.
fn measure_contention(mut node: Node) -> SqlResult<()> {
    let default = TransactionOptions::default();
    for contention in [Contention::HotMerchant, Contention::SlowClient, Contention::HotPayer] {
        for (name, options) in [
            ("database lock", TransactionOptions { is_exclusive: true, ..default }),
            ("serializable", default),
            (
                "read committed",
                TransactionOptions { isolation: Isolation::ReadCommitted, ..default },
            ),
        ] {
            print!("{contention:?}, {name}: ");
            run_interactive_clients(&mut node, contention, options)?;
        }
    }
    Ok(())
}

fn run_interactive_clients(
    node: &mut Node,
    contention: Contention,
    options: TransactionOptions,
) -> SqlResult<()> {
    let tenant = node.create_tenants(1)?.remove(0);
    let (payment_count, latencies) =
        (Rc::new(Cell::new(tenant.payment_count)), Rc::new(RefCell::new(Vec::new())));
    let start = Instant::now();
    let mut tasks = JoinSet::new();
    for client_index in 0..64 {
        let session = tenant.database.open_session(Rc::new(TestContext::default()));
        let (workload, payment_count, latencies) =
            (node.workload.clone(), payment_count.clone(), latencies.clone());
        let is_slow = contention == Contention::SlowClient && client_index == 0;
        let round_trip = Duration::from_millis(if is_slow { 300 } else { 1 });
        tasks.spawn_local(run_coroutine(move || {
            let mut random = StdRng::seed_from_u64(client_index);
            while start.elapsed() < Duration::from_secs(4) {
                let mut payment =
                    Payment::generate(payment_count.replace(payment_count.get() + 1), &mut random);
                match contention {
                    Contention::HotPayer => payment.payer = workload::ACCOUNT_COUNT - 1,
                    Contention::HotMerchant | Contention::SlowClient => payment.merchant = 0,
                }
                let payment_start = Instant::now();
                workload.run_payment(&session, &payment, options, Some(round_trip))?;
                latencies.borrow_mut().extend((!is_slow).then(|| payment_start.elapsed()));
            }
            Ok(())
        }));
    }
    block_on(tasks.join_all()).into_iter().collect::<SqlResult<()>>()?;
    let mut latencies = latencies.take();
    let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
    let [median, tail] = [0.5, 0.99].map(|quantile| get_quantile(&mut latencies, quantile));
    println!("{rate:.0} payments/s, p50 {median:.1?}, p99 {tail:.1?}");
    Ok(())
}

/// The gaps between turns of the event loop while one statement works on 600,000 rows.
fn measure_pauses(mut node: Node) -> SqlResult<()> {
    let session = node.create_tenants(1)?.remove(0).session;
    for sql in [
        "CREATE TABLE items (id bigint PRIMARY KEY, name text)",
        "INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, 600000) AS n",
        "SELECT count(*) FROM items",
        "SELECT name, count(*) FROM items GROUP BY name",
        "CREATE INDEX ON items (name)",
    ] {
        let (workload, session, start) = (node.workload.clone(), session.clone(), Instant::now());
        let statement =
            tokio::task::spawn_local(run_coroutine(move || workload.run_script(&session, &[sql])));
        let mut pauses = Vec::new();
        while !statement.is_finished() {
            let turn_start = Instant::now();
            block_on(yield_now());
            pauses.push(turn_start.elapsed());
        }
        block_on(statement).unwrap()?;
        let [tail, longest] = [0.99, 1.0].map(|quantile| get_quantile(&mut pauses, quantile));
        println!("{sql}: {:.0?}, pause p99 {tail:.1?}, longest {longest:.1?}", start.elapsed());
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let selected: Vec<_> =
        std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    for (name, measure) in [
        ("cost", measure_cost as fn(Node) -> SqlResult<()>),
        ("cold", cold::measure_cold_reads),
        ("takeover", measure_takeover),
        ("contention", measure_contention),
        ("pauses", measure_pauses),
    ] {
        if selected.is_empty() || selected.iter().any(|selected| selected == name) {
            LocalSet::new().block_on(&runtime, run_coroutine(move || measure(Node::new()?)))?;
        }
    }
    Ok(())
}
