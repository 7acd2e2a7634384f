//! Strict serializability under each kind of fault, through `celldb verify`.

use std::process::Command;

use celldb_bench::faults::PacketFilter;
use serde_json::{Value, json};

use crate::commands::run_json_command;
use crate::harness::*;

/// A takeover and a hand-back, with room for repairs and for one failed attempt at each.
const MAX_EPOCH_COUNT: u64 = 8;

/// Returns the report of a run that has passed.
fn verify_faults(faults: &str, arguments: &[&str]) -> anyhow::Result<Value> {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["verify", "--databases=4", "--fault-duration=1.5", "--faults", faults])
        .args(arguments);
    let report = run_json_command(&mut command)?;
    assert_eq!(report["anomalies"], json!({"count": 0, "examples": []}));
    assert_eq!(report["passed"], true, "{report:#}");
    Ok(report)
}

#[test]
fn clients_learn_every_outcome_when_owners_fail() -> TestResult {
    let report =
        verify_faults("kill-owner,freeze-owner", &["--rounds=2", "--response-timeout=30"])?;
    assert_eq!(report["unknown_count"], 0);
    Ok(())
}

#[test]
fn history_is_valid_when_gateways_and_zones_fail() -> TestResult {
    verify_faults("kill-gateway,kill-zone,freeze-zone,zone-plus-one", &[]).map(drop)
}

#[test]
fn history_is_valid_when_disks_return_empty_old_or_corrupt() -> TestResult {
    verify_faults("empty-disk,old-disk,corrupt-disk", &[]).map(drop)
}

#[test]
fn history_is_valid_across_cold_starts() -> TestResult {
    verify_faults("cold-start,cold-start-without-zone", &[]).map(drop)
}

#[test]
fn history_is_valid_and_ownership_settles_under_packet_drops() -> TestResult {
    if std::env::var_os("CI").is_none()
        && let Err(error) = PacketFilter::check_support()
    {
        eprintln!("skipped, because this machine cannot drop packets: {error:#}");
        return Ok(());
    }
    let report = verify_faults("partition-zone,one-way-cut,link-cut,flapping,packet-loss", &[])?;
    for fault in report["faults"].as_array().into_iter().flatten() {
        assert!(fault["max_epoch_count"].as_u64().unwrap() <= MAX_EPOCH_COUNT, "{fault}");
    }
    Ok(())
}
