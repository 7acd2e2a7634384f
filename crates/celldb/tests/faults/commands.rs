//! The demo, and the power of the sale's verification.

use std::process::{Command, Stdio};

use anyhow::Context;
use celldb_bench::sale::SaleReport;
use serde_json::Value;

use crate::common::acquire_cores;
use crate::harness::*;

/// Runs `demo` or `verify` to its end, and returns its report.
pub fn run_json_command(command: &mut Command) -> anyhow::Result<Value> {
    let _cores = acquire_cores()?;
    command.args(["--json", "--compute-nodes=1", "--gateways=1", "--data-dir", DATA_DIRECTORY]);
    let output = command.stdin(Stdio::null()).output()?;
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    let report: Value =
        serde_json::from_slice(&output.stdout).context("the command printed no report")?;
    assert_eq!(report["passed"], output.status.success());
    Ok(report)
}

#[test]
fn demo_shows_300_databases_writable_after_zone_freezes() -> TestResult {
    let arguments =
        ["demo", "--databases=300", "--rate=500", "--duration=9", "--warm-up=0", "--history=10"];
    let report = run_json_command(Command::new(EXECUTABLE).args(arguments))?;
    assert_eq!(report["failover"]["writable_count"], 300);
    assert!(report["failover"]["orphan_count"].as_u64().unwrap() > 0);
    assert_eq!(report["passed"], true, "{report:#}");
    Ok(())
}

#[test]
fn sale_fails_when_acknowledged_row_is_removed() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let (mut sale, load) =
            run_sale(cell, create_sale_options(SALE_PHASE), async { Ok(()) }).await?;
        assert_eq!(sale.audit().await?.violations.count, 0);
        let mut client = create_client(cell, "a");
        let connection = client.connect().await?;
        let newest = connection
            .query("SELECT payment_key FROM bench_ledger ORDER BY id DESC LIMIT 1")
            .await?;
        let key = newest[0].rows[0].get_text(0)?;
        connection
            .query(&format!("DELETE FROM bench_payments WHERE idempotency_key = '{key}'"))
            .await?;

        let report = SaleReport::new(load, sale.audit().await?);
        let expected = format!("tenant0: confirmed payment {key} has 2 of its 3 rows");
        assert_eq!(report.audit.violations.examples, [expected]);
        assert!(!report.passed);
        Ok(())
    })
}

#[test]
fn demo_runs_on_cold_data_and_reuses_it() -> TestResult {
    let _cores = acquire_cores()?;
    let directory = tempfile::tempdir_in(DATA_DIRECTORY)?;
    let run_demo = || -> anyhow::Result<Value> {
        let mut command = Command::new(EXECUTABLE);
        command.args(["demo", "--cold", "--reuse", "--databases=20", "--history=2000", "--json"]);
        command.args([
            "--rate=200",
            "--duration=6",
            "--warm-up=0",
            "--compute-nodes=1",
            "--gateways=1",
        ]);
        let output = command.arg("--data-dir").arg(directory.path()).output()?;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    };
    let [first, second] = [run_demo()?, run_demo()?];
    let count_rows = |report: &Value| report["audit"]["row_count"].as_u64().unwrap();
    assert!(count_rows(&first) > 3 * 40_000);
    assert!(count_rows(&second) > count_rows(&first) + 3 * 100, "the first run's payments remain");
    for name in ["celldb_compute_page_misses_total", "celldb_log_page_misses_total"] {
        assert!(second["counts_per_request"][name].as_f64().unwrap() > 0.5, "{name}");
    }
    Ok(())
}
