//! Runs the simulator on a range of seeds. `RUST_LOG=info` shows what happens in a run.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use celldb_simulator::{
    Statistics, Violation, run_seed, run_seed_with_leases, run_seed_with_outages,
    run_seed_with_partial_failures, run_seed_with_rollbacks,
};
use clap::Parser;
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
struct Arguments {
    first_seed: u64,
    #[arg(default_value_t = 1)]
    seed_count: u64,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Turn `read_leases` on, on some or all compute nodes
    #[arg(long)]
    read_leases: bool,
    /// Draw partial failures, and check that clients keep committing while they last
    #[arg(long, conflicts_with = "read_leases")]
    partial_failures: bool,
    /// Draw cold starts with late nodes, and failures during page copies
    #[arg(long, conflicts_with_all = ["read_leases", "partial_failures"])]
    outages: bool,
    /// Draw cold starts with two old disks, in cells of 9 to 18 log nodes
    #[arg(long, conflicts_with_all = ["read_leases", "partial_failures", "outages"])]
    rollbacks: bool,
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        seed_count,
        threads,
        read_leases,
        partial_failures,
        outages,
        rollbacks,
    } = Arguments::parse();
    let run = match (read_leases, partial_failures, outages) {
        (true, _, _) => run_seed_with_leases,
        (_, true, _) => run_seed_with_partial_failures,
        (_, _, true) => run_seed_with_outages,
        _ if rollbacks => run_seed_with_rollbacks,
        _ => run_seed,
    };
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_target(false).init();
    }
    let start_time = Instant::now();
    let next_index = AtomicU64::new(0);
    let totals = Mutex::new(Statistics::new());
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for index in indexes.take_while(|index| *index < seed_count) {
                    let statistics = run_and_report(first_seed + index, run);
                    let mut totals = totals.lock().expect("no thread panics with the lock");
                    statistics
                        .into_iter()
                        .for_each(|(name, count)| *totals.entry(name).or_default() += count);
                }
            });
        }
    });
    let totals = totals.into_inner().expect("no thread panics with the lock");
    totals.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    let failure_count = totals.get(FAILURES).copied().unwrap_or(0);
    println!("{failure_count} of {seed_count} seeds failed in {:.0?}", start_time.elapsed());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

const FAILURES: &str = "failures";

fn run_and_report(seed: u64, run: fn(u64) -> Result<Statistics, Violation>) -> Statistics {
    match std::panic::catch_unwind(|| run(seed)) {
        Ok(Ok(statistics)) => return statistics,
        Ok(Err(violation)) => println!("seed {seed}: {violation}"),
        Err(_) => println!("seed {seed}: panicked"),
    }
    Statistics::from([(FAILURES, 1)])
}
