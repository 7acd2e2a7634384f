//! Random concurrent transactions with tiny thresholds, checked against an independent model (I10).
//!
//! `CELLDB_SEEDS=FIRST..END` selects other seeds. See docs/testing.md.

mod catalog_changes;
mod catalog_queries;
mod checker;
mod commit_order;
mod history;
mod index_builds;
mod ledgers;
mod lock_waits;
mod low_limits;
mod model;
mod operation;
mod ordered_transfers;
mod snapshots;
mod table_locks;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{EngineOptions, EscalationThresholds};
use celldb_sql_executor::testing::TableLayout;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use self::history::{History, Statement, Workload, record_history};
use self::operation::Operation;
use crate::cell::{SimulatedCell, get_seeds, simulate_with_options};
use crate::client::set_table_layout;
use crate::counters::{ANSWERED_LOOKUPS, Counters, DECLINED_LOOKUPS};

/// Each counts a path that is rare with the default thresholds.
const RARE_PATH_COUNTERS: [&str; 7] = [
    "celldb_compute_commit_locks_total",
    "celldb_compute_discarded_runs_total",
    "celldb_compute_page_misses_total",
    "celldb_compute_pinned_transactions_total",
    "celldb_compute_reservation_waits_total",
    "celldb_compute_staged_pages_total",
    "celldb_compute_transaction_restarts_total",
];

/// Each threshold is tiny, small or the default.
fn draw_options(seed: u64) -> EngineOptions {
    let mut random = StdRng::seed_from_u64(!seed);
    let mut choose = |choices: [usize; 3]| *choices.choose(&mut random).unwrap();
    let defaults = EscalationThresholds::default();
    let limits = defaults.limits;
    let pinning_lock_count = choose([3, 30, limits.pinning_lock_count]);
    let page_cache_bytes = choose([16 << 10, 128 << 10, 64 << 20]);
    let read_count = choose([1, 4, limits.read_count]);
    EngineOptions {
        page_cache_bytes,
        time_slice: [Duration::ZERO, Duration::MAX][choose([0, 0, 1])],
        escalation: EscalationThresholds {
            limits: celldb_engine::Limits {
                pinning_lock_count,
                read_count,
                waiting_factor: choose([2, 1000, 1000]),
                buffered_bytes: choose([500, 24 << 10, limits.buffered_bytes]),
                history_bytes: choose([500, 5000, limits.history_bytes]),
                ..limits
            },
            attempt_count: choose([1, 2, 4]) as u32,
            staging_batch_page_count: choose([1, 3, defaults.staging_batch_page_count]),
        },
        ..EngineOptions::default()
    }
}

/// Virtual time otherwise stands still while a statement runs, so no request would arrive at a yield.
async fn advance_time_at_random_yields(cell: Rc<SimulatedCell>) {
    loop {
        for _ in 0..cell.environment.draw_number(1..=8) {
            tokio::task::yield_now().await;
        }
        tokio::time::advance(Duration::from_millis(1)).await;
    }
}

fn run_seed(seed: u64, workload: Workload) -> History {
    simulate_with_options(seed, None, draw_options(seed), async |cell| {
        tokio::task::spawn_local(advance_time_at_random_yields(Rc::clone(&cell)));
        record_history(&cell, workload).await
    })
}

/// Lists the transactions that overlap the one at `failed_index`.
fn format_trace(history: &History, failed_index: usize) -> String {
    let get_span = |index: usize| {
        let transaction = &history.transactions[index];
        transaction.statements.first().map_or(0, |first| first.time.start)..transaction.end_time.end
    };
    let (failed_span, mut lines) = (get_span(failed_index), Vec::new());
    for (index, transaction) in history.transactions.iter().enumerate() {
        if get_span(index).start <= failed_span.end && get_span(index).end >= failed_span.start {
            let version = history
                .commit_order
                .iter()
                .position(|other| *other == index)
                .map(|position| position + 1);
            lines.push(format!(
                "transaction {index}: is_serializable={}, creates version {version:?}",
                transaction.is_serializable
            ));
            for statement in &transaction.statements {
                lines.push(format!(
                    "  {:?} {:?} -> {:.150}",
                    statement.time,
                    statement.operation,
                    format!("{:?}", statement.answer)
                ));
            }
        }
    }
    lines.join("\n")
}

/// Checks the history of each seed, and that some seed has reached each of `counter_names`.
fn check_seeds(seeds: Range<u64>, workload: Workload, counter_names: &[&str]) {
    let counters = Counters::default();
    let (mut transaction_count, mut commit_count) = (0, 0);
    let mut failures = Vec::new();
    for seed in get_seeds(seeds) {
        // The test harness shows this only after a failure, which may be a panic in the engine.
        println!("seed {seed}");
        let history = counters.record(|| run_seed(seed, workload));
        if let Err((description, index)) = checker::check_history(&history) {
            let (trace, options) = (format_trace(&history, index), draw_options(seed));
            println!("seed {seed}, transaction {index}: {description}\n{trace}\n{options:?}");
            failures.push(seed);
        }
        transaction_count += history.transactions.len();
        commit_count += history.commit_order.len();
    }
    assert!(failures.is_empty(), "the seeds {failures:?} have failed");
    println!("{transaction_count} transactions, {commit_count} commits");
    counters.assert_reached(counter_names);
}

#[test]
fn passes_seeds_of_concurrent_transactions() {
    check_seeds(0..80, Workload::Basic, &RARE_PATH_COUNTERS);
}

#[test]
fn passes_seeds_with_lookups_on_a_reader() {
    check_seeds(80..120, Workload::Lookups, &[ANSWERED_LOOKUPS, DECLINED_LOOKUPS]);
}

#[test]
fn passes_seeds_with_writes_that_no_answer_shows() {
    check_seeds(120..180, Workload::HiddenWrites, &["celldb_compute_pinned_transactions_total"]);
}

#[test]
fn passes_seeds_with_failovers() {
    check_seeds(180..220, Workload::Failovers, &["celldb_compute_resolved_requests_total"]);
}

#[test]
fn passes_seeds_with_writes_during_index_builds() {
    check_seeds(220..260, Workload::IndexBuilds, &["celldb_compute_index_catch_up_rows_total"]);
}

#[test]
fn passes_seeds_with_increments_of_few_rows() {
    check_seeds(260..320, Workload::Increments, &[]);
}

#[test]
fn passes_seeds_with_partitioned_tables() {
    // The unique indexes of `cards` have no common column, and a partition cannot change its columns.
    set_table_layout(TableLayout::SeveralLeaves, &["cards"]);
    check_seeds(320..340, Workload::Basic, &[]);
    check_seeds(340..350, Workload::HiddenWrites, &[]);
    set_table_layout(TableLayout::Partition, &["accounts", "items", "jobs"]);
    check_seeds(350..360, Workload::Basic, &[]);
}

#[test]
fn passes_seeds_with_wide_tables() {
    set_table_layout(TableLayout::Wide, &[]);
    check_seeds(360..375, Workload::Basic, &[]);
    check_seeds(375..390, Workload::Increments, &[]);
}

#[test]
fn reports_a_reversed_commit_order() {
    let mut history = run_seed(0, Workload::Basic);
    assert_eq!(checker::check_history(&history), Ok(()));
    let last_index = history.commit_order.len() - 1;
    history.commit_order.swap(last_index / 2, last_index);
    let (description, _) = checker::check_history(&history).unwrap_err();
    assert!(description.starts_with("no version explains"), "{description}");
}

/// Presents the transactions that have run at `READ COMMITTED` as serializable ones.
#[test]
fn reports_the_anomalies_of_a_weaker_isolation_level() {
    let is_reported = |seed: u64| {
        let mut history = run_seed(seed, Workload::Basic);
        assert_eq!(checker::check_history(&history), Ok(()), "seed {seed}");
        history.transactions.iter_mut().for_each(|transaction| transaction.is_serializable = true);
        checker::check_history(&history).is_err()
    };
    assert!((0..20).any(is_reported));
}

#[test]
fn reports_a_write_that_no_client_has_sent() {
    let mut history = run_seed(0, Workload::Basic);
    let is_upsert =
        |statement: &Statement| matches!(statement.operation, Operation::UpsertAccount { .. });
    let index = *(history.commit_order.iter())
        .find(|&&index| {
            let statements = &history.transactions[index].statements;
            let is_savepoint =
                |statement: &Statement| matches!(statement.operation, Operation::Savepoint);
            statements.iter().any(is_upsert) && !statements.iter().any(is_savepoint)
        })
        .unwrap();
    history.transactions[index].statements.retain(|statement| !is_upsert(statement));
    assert!(checker::check_history(&history).is_err());
}

#[test]
fn equal_seeds_give_equal_histories() {
    for seed in 0..4 {
        let workload = if seed == 3 { Workload::Lookups } else { Workload::Basic };
        let format_history = || format!("{:?}", run_seed(seed, workload));
        assert!(format_history() == format_history(), "seed {seed}");
    }
}
