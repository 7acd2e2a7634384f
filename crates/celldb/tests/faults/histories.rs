//! Strict serializability under each kind of fault, through `celldb verify`.

use std::process::Command;

use celldb_bench::faults::FaultKind;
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

fn assert_ownership_settled(report: &Value) {
    for fault in report["faults"].as_array().unwrap() {
        assert!(fault["max_epoch_count"].as_u64().unwrap() <= MAX_EPOCH_COUNT, "{fault}");
    }
}

/// Whether this machine lacks the tools or privileges for `kind`. CI never skips.
fn should_skip(kind: FaultKind) -> bool {
    std::env::var_os("CI").is_none()
        && kind.check_support().inspect_err(|error| eprintln!("skipped: {error:#}")).is_err()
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
fn history_is_valid_with_read_leases() -> TestResult {
    verify_faults("kill-owner,freeze-owner,zone-plus-one", &["--read-leases"]).map(drop)
}

#[test]
fn history_is_valid_across_cold_starts() -> TestResult {
    verify_faults("cold-start,cold-start-without-zone", &[]).map(drop)
}

#[test]
fn history_is_valid_and_ownership_settles_under_packet_drops() -> TestResult {
    if should_skip(FaultKind::PartitionZone) {
        return Ok(());
    }
    let report = verify_faults("partition-zone,one-way-cut,link-cut,flapping,packet-loss", &[])?;
    assert_ownership_settled(&report);
    Ok(())
}

#[test]
fn history_is_valid_and_ownership_settles_with_slow_and_stalled_nodes() -> TestResult {
    if should_skip(FaultKind::StalledOwner) {
        return Ok(());
    }
    assert_ownership_settled(&verify_faults("stalled-owner,stalled-disk,slow-zone", &[])?);
    Ok(())
}

#[test]
fn history_is_valid_with_mixed_versions() -> TestResult {
    let faults = "kill-owner,kill-gateway,zone-plus-one,empty-disk,cold-start";
    verify_faults(faults, &["--mixed-versions", "--tls", "--archive"]).map(drop)
}
