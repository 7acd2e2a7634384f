//! The simulator on fixed seeds. Replay one with `cargo run -p celldb-simulator --example simulate SEED`.

use celldb_simulator::{
    Statistics, Violation, run_seed, run_seed_with_leases, run_seed_with_outages,
    run_seed_with_partial_failures, run_seed_with_rollbacks,
};

const SAFETY_EVENTS: &[&str] = &[
    "backfill replies",
    "damaged logs",
    "fetches",
    "generations",
    "generations of the map",
    "page copies",
    "page removals",
    "stops after a disk error",
    "takeovers",
];

fn check_seeds(
    seeds: std::ops::Range<u64>,
    run_seed: fn(u64) -> Result<Statistics, Violation>,
    expected_events: &[&str],
) -> Statistics {
    let mut totals = Statistics::new();
    for seed in seeds {
        let statistics =
            run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        statistics.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
    }
    // `run_seed` forgives a timeout after a zone loss if the map needs that zone to recover.
    // None of these seeds needs that.
    assert_eq!(totals.get("cold starts that wait for a zone"), None);
    for name in expected_events {
        assert!(totals.get(name).is_some_and(|count| *count > 0), "the seeds caused no {name}");
    }
    totals
}

#[test]
fn passes_seeds_0_to_99() {
    check_seeds(0..100, run_seed, SAFETY_EVENTS);
}

#[test]
fn passes_seeds_100_to_199() {
    check_seeds(100..200, run_seed, SAFETY_EVENTS);
}

#[test]
fn passes_seeds_200_to_299_with_leases() {
    assert!(
        check_seeds(200..300, run_seed_with_leases, SAFETY_EVENTS)["requests under a lease"] > 0
    );
}

#[test]
fn passes_seeds_0_to_199_with_partial_failures() {
    let expected_events = [
        "generations",
        "generations of the map",
        "interrupted zones",
        "restarts of survivors",
        "slow survivors",
    ];
    check_seeds(0..200, run_seed_with_partial_failures, &expected_events);
}

#[test]
fn passes_seeds_0_to_143_with_outages() {
    let expected_events = [
        "cold starts with late nodes",
        "cold starts without disks",
        "failures during page copies",
        "restarts during repairs",
    ];
    check_seeds(0..144, run_seed_with_outages, &expected_events);
}

#[test]
fn passes_seeds_0_to_39_with_rollbacks() {
    check_seeds(0..40, run_seed_with_rollbacks, &["cold starts with two old disks"]);
}

#[test]
fn change_of_map_members_does_not_interrupt_a_repair() {
    check_seeds(7_118_218..7_118_219, run_seed_with_partial_failures, &["generations of the map"]);
}

#[test]
fn gateway_yields_to_a_peer_that_reaches_the_owner_through_a_relay() {
    check_seeds(7_129_850..7_129_851, run_seed_with_partial_failures, &["generations"]);
}

#[test]
fn single_pongs_of_changing_paths_do_not_keep_a_client_at_its_gateway() {
    check_seeds(5_000_271..5_000_272, run_seed_with_partial_failures, &["takeovers"]);
}

#[test]
fn repeats_run_from_its_seed() {
    for seed in 0..5 {
        assert_eq!(run_seed(seed), run_seed(seed));
        assert_eq!(run_seed_with_partial_failures(seed), run_seed_with_partial_failures(seed));
    }
}
