//! Counts the pages that the sale fetches from cold data, and the round trips that it waits for.
//!
//! The model has every 20th tenant of a cell with 18 million payments, and a 20th of the cache that
//! the cell has with a zone dark. Requests run one at a time in virtual time, and select their rows
//! as those of `celldb bench` do. An interactive payment commits after other requests have run.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{Database, Engine, EngineOptions, Session, Transaction, TransactionOptions};
use celldb_protocol::{DatabaseId, PAGE_SIZE, PageNumber};
use celldb_sql_types::SqlResult;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::delayed_log::{DelayedLog, ROUND_TRIP};
use crate::workload::{Lookup, Payment, commit_payment};
use crate::{Node, TENANT_COUNT};

const SCALE: usize = 20;
const CACHE_BYTES: usize = (240 << 20) / SCALE;
const LARGEST_PAYMENT_COUNT: u64 = 2_029_000;
const MERCHANT_COUNT: i64 = 10;
const RECENT_PAYMENT_COUNT: usize = 8;
const REQUESTS_PER_SECOND: usize = 40_000 / SCALE;
/// The requests during which an interactive payment stays open: 30 ms on a node with this cache.
const OPEN_REQUEST_COUNT: usize = 100;
/// The consecutive phases after a takeover, with their lengths in seconds.
const PHASES: [(&str, usize); 4] =
    [("first second", 1), ("next 4 s", 4), ("next 15 s", 15), ("next 30 s", 30)];

struct ColdTenant {
    rank: u64,
    log: Rc<DelayedLog>,
    database: Database,
    /// Each with the number of the request before which it commits.
    open_payments: Vec<(usize, Payment, Transaction)>,
    account_count: i64,
    payments: Vec<Payment>,
    /// The fetches of the current phase, with the kind of request that made each.
    fetched_pages: Vec<(&'static str, PageNumber)>,
}

/// The fetched pages and the round trips of each request, by kind.
#[derive(Default)]
struct Costs(BTreeMap<&'static str, Vec<(usize, usize)>>);

impl ColdTenant {
    fn create(node: &mut Node, rank: u64) -> SqlResult<Self> {
        let payment_count = LARGEST_PAYMENT_COUNT / rank;
        let account_count = (payment_count as i64 / 20).max(MERCHANT_COUNT + 1);
        let log = DelayedLog::new(MemoryLog::new());
        let database = node.engine.open_database(DatabaseId(rank), log.clone());
        let (open_payments, payments, fetched_pages) = Default::default();
        let mut tenant =
            Self { rank, log, database, open_payments, account_count, payments, fetched_pages };
        for _ in 0..payment_count {
            tenant.payments.push(tenant.generate_payment(&mut node.random));
        }
        node.workload.create_tables(&tenant.open_session(), account_count)?;
        for batch in tenant.payments.chunks(100) {
            node.workload.load_payments(&tenant.open_session(), batch)?;
        }
        Ok(tenant)
    }

    fn take_over(self, engine: &Engine) -> Self {
        let log = DelayedLog::new(self.log.inner.take_over());
        Self { database: engine.open_database(DatabaseId(self.rank), log.clone()), log, ..self }
    }

    fn open_session(&self) -> Session {
        self.database.open_session(Rc::<TestContext>::default())
    }

    /// Any fetch of a commit counts for the tenant's next request.
    fn commit_payments(&mut self, is_due: impl Fn(usize, &Payment) -> bool) -> SqlResult<()> {
        let mut due = self.open_payments.extract_if(.., |(end, payment, _)| is_due(*end, payment));
        due.try_for_each(|(_, payment, transaction)| {
            self.payments.push(payment);
            commit_payment(transaction, &payment)
        })
    }

    fn generate_payment(&self, random: &mut StdRng) -> Payment {
        Payment {
            number: (self.payments.len() + self.open_payments.len()) as u64,
            payer: random.random_range(MERCHANT_COUNT..self.account_count),
            merchant: if random.random() { 0 } else { random.random_range(1..MERCHANT_COUNT) },
        }
    }

    fn generate_lookup(&self, random: &mut StdRng) -> (&'static str, Lookup) {
        let range = if random.random() { RECENT_PAYMENT_COUNT } else { self.payments.len() };
        let payment = self.payments[self.payments.len() - 1 - random.random_range(0..range)];
        let account = if random.random_ratio(1, 4) { payment.merchant } else { payment.payer };
        match random.random_range(0..3) {
            0 => ("balance", Lookup::Balance { account }),
            1 => ("payment by key", Lookup::Payment { number: payment.number }),
            _ => ("ledger page", Lookup::Ledger { account }),
        }
    }

    fn run_request(
        &mut self,
        Node { workload, random, .. }: &mut Node,
        number: usize,
        is_payment: bool,
        costs: &mut Costs,
    ) -> SqlResult<()> {
        let start = Instant::now();
        let kind = if is_payment {
            let payment = self.generate_payment(random);
            self.commit_payments(|_, other| other.payer == payment.payer)?;
            let (session, options) = (self.open_session(), TransactionOptions::default());
            if number == 0 || random.random() {
                workload.run_payment(&session, &payment, options, None)?;
                self.payments.push(payment);
                "pipelined"
            } else {
                let transaction =
                    workload.begin_payment(&session, &payment, options, Some(Duration::ZERO))?;
                self.open_payments.push((number + OPEN_REQUEST_COUNT, payment, transaction));
                "interactive"
            }
        } else {
            let (kind, lookup) = self.generate_lookup(random);
            workload.run_lookup(&self.open_session(), lookup)?;
            kind
        };
        let pages = self.log.fetched_pages.take();
        let round_trip_count = start.elapsed().div_duration_f64(ROUND_TRIP).round() as usize;
        for kind in [kind, "all"] {
            costs.0.entry(kind).or_default().push((pages.len(), round_trip_count));
        }
        self.fetched_pages.extend(pages.into_iter().map(|page_number| (kind, page_number)));
        Ok(())
    }
}

impl Costs {
    fn print(&self, phase: &str) {
        println!("{phase}:");
        for (kind, requests) in &self.0 {
            let (pages, mut round_trips): (Vec<_>, Vec<_>) = requests.iter().copied().unzip();
            round_trips.sort_unstable();
            let [page_mean, round_trip_mean] = [&pages, &round_trips]
                .map(|counts| counts.iter().sum::<usize>() as f64 / counts.len() as f64);
            let tail = round_trips[round_trips.len() * 99 / 100];
            println!(
                "  {kind:16} {page_mean:5.2} pages, {round_trip_mean:5.2} round trips, p99 {tail}"
            );
        }
    }
}

pub fn measure_cold_reads(mut node: Node) -> SqlResult<()> {
    tokio::time::pause();
    let ranks = (SCALE as u64 / 2..TENANT_COUNT).step_by(SCALE);
    let zipf = WeightedIndex::new(ranks.clone().map(|rank| 1.0 / rank as f64)).unwrap();
    let successor = Engine::new(EngineOptions {
        page_cache_bytes: CACHE_BYTES,
        time_slice: Duration::MAX,
        ..EngineOptions::default()
    });
    let tenants = ranks.map(|rank| Ok(ColdTenant::create(&mut node, rank)?.take_over(&successor)));
    let mut tenants = tenants.collect::<SqlResult<Vec<_>>>()?;

    let mut costs = Costs::default();
    tenants.iter_mut().try_for_each(|tenant| tenant.run_request(&mut node, 0, true, &mut costs))?;
    costs.print("first payment of each database");
    let mut numbers = OPEN_REQUEST_COUNT..;
    for (phase, seconds) in PHASES {
        costs = Costs::default();
        tenants.iter_mut().for_each(|tenant| tenant.fetched_pages.clear());
        for number in numbers.by_ref().take(seconds * REQUESTS_PER_SECOND) {
            tenants
                .iter_mut()
                .try_for_each(|tenant| tenant.commit_payments(|end, _| end <= number))?;
            let is_payment = node.random.random_ratio(1, 5);
            tenants[node.random.sample(&zipf)]
                .run_request(&mut node, number, is_payment, &mut costs)?;
        }
        costs.print(phase);
    }
    tenants.iter_mut().try_for_each(|tenant| tenant.commit_payments(|_, _| true))?;
    print_page_use(&tenants, &costs)?;
    tokio::time::resume();
    Ok(())
}

/// Prints the fetches of the last phase by B-tree, and the size of the data.
fn print_page_use(tenants: &[ColdTenant], costs: &Costs) -> SqlResult<()> {
    let catalog = tenants[0].open_session().begin(TransactionOptions::default()).get_catalog()?;
    let mut pages_per_request = BTreeMap::<_, f64>::new();
    let (mut page_count, mut payment_count, mut logged_bytes, mut commit_count) = (0, 0, 0, 0);
    for tenant in tenants {
        let descriptions = tenant.log.describe_pages(&catalog);
        for (kind, page_number) in &tenant.fetched_pages {
            *pages_per_request.entry((kind, descriptions[page_number].clone())).or_default() +=
                1.0 / costs.0[kind].len() as f64;
        }
        page_count += descriptions.len();
        payment_count += tenant.payments.len();
        logged_bytes += tenant.log.inner.get_statistics().appended_bytes;
        commit_count += tenant.log.inner.get_statistics().append_count;
    }
    println!("pages per request in that phase:");
    for ((kind, description), count) in pages_per_request {
        if count >= 0.01 {
            println!("  {kind:16} {count:5.2} {description}");
        }
    }
    println!(
        "{} bytes of pages per payment, {} log bytes per commit",
        page_count * PAGE_SIZE / payment_count,
        logged_bytes / commit_count
    );
    Ok(())
}
