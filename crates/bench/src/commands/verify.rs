//! `celldb verify`: records client histories and checks them for strict serializability.

use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use super::local_cell::LocalCellArgs;
use super::{UrlArgs, print_report};
use crate::arguments::parse_seconds;
use crate::faults::{
    FaultKind, FaultResult, LocalCell, PROMISED_RECOVERY_TIME, PacketFilter, run_fault,
};
use crate::history::{HistoryOptions, HistoryReport, HistoryRun};
use crate::postgres::{DatabaseUrl, check_connection};
use crate::run_local;
use crate::table::{Incidents, write_field};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(after_help = "With URLs, the verify_* tables in those databases are replaced, and any \
    faults are yours to inject. Without URLs, the command starts a temporary cell and injects \
    faults itself. The exit status is 1 if a promise is broken.")]
pub struct VerifyArgs {
    #[command(flatten)]
    urls: UrlArgs,
    /// Seconds to run against URLs
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    duration: Duration,
    /// Write the histories to FILE as JSON; anomalies name transactions by their index there
    #[arg(long, value_name = "FILE")]
    history_file: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Workload")]
    options: HistoryOptions,
    #[command(flatten)]
    faults: FaultArgs,
    #[command(flatten)]
    cell: LocalCellArgs,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
#[group(conflicts_with = "UrlArgs")]
struct FaultArgs {
    /// The faults to inject [default: all that this machine supports]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// How often each fault is injected, in an order that the seed determines
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Minimum seconds for which a fault stays in place
    #[arg(long, default_value = "3", value_parser = parse_seconds)]
    fault_duration: Duration,
    /// Databases in the temporary cell
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    databases: u16,
}

#[derive(Default, Serialize)]
struct VerifyReport {
    passed: bool,
    seed: u64,
    #[serde(flatten)]
    history: HistoryReport,
    faults: Vec<FaultResult>,
    /// Crashes, and databases that did not become writable in time.
    outages: Incidents,
}

impl fmt::Display for VerifyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_field(formatter, "seed", self.seed)?;
        write_field(formatter, "faults", self.faults.len())?;
        write!(formatter, "{}", self.history)?;
        write_field(formatter, "outages", &self.outages)
    }
}

pub fn run_verify(args: VerifyArgs) -> anyhow::Result<ExitCode> {
    let history_file = args.history_file.as_ref().map(|path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    });
    let verifier = Verifier { history_file: history_file.transpose()?, args: &args };
    let report = if args.urls.is_present() {
        run_local(verifier.verify_urls(&args.urls.read_urls()?))?
    } else {
        let kinds = select_faults(&args.faults.faults)?;
        let needs_packet_filter = kinds.iter().any(|kind| kind.needs_packet_filter());
        let packet_filter = needs_packet_filter.then(PacketFilter::create_namespace).transpose()?;
        let verify_cell = async |cell: &LocalCell| verifier.verify_cell(cell, kinds).await;
        let database_count = args.faults.databases.into();
        run_local(args.cell.run_with_cell(
            args.cell.build_options(database_count, packet_filter)?,
            verify_cell,
            |report| report.passed,
        ))?
    };
    print_report(&report, args.json, report.passed)
}

/// Returns `requested`, or every supported fault if it is empty.
fn select_faults(requested: &[FaultKind]) -> anyhow::Result<Vec<FaultKind>> {
    if !requested.is_empty() {
        return requested.iter().map(|kind| kind.check_support().map(|()| *kind)).collect();
    }
    let is_supported = |kind: &FaultKind| {
        kind.check_support().inspect_err(|error| eprintln!("warning: {error:#}")).is_ok()
    };
    Ok(FaultKind::value_variants().iter().copied().filter(is_supported).collect())
}

struct Verifier<'a> {
    args: &'a VerifyArgs,
    history_file: Option<File>,
}

impl Verifier<'_> {
    async fn verify_urls(&self, urls: &[DatabaseUrl]) -> anyhow::Result<VerifyReport> {
        ensure!(!urls.is_empty(), "--url-file contains no URL");
        check_connection(&urls[0]).await?;
        let clients = HistoryRun::start(&self.args.options, urls).await?;
        let mut remaining = self.args.duration;
        while !remaining.is_zero() {
            eprintln!("recording: {remaining:.0?} left");
            tokio::time::sleep(remaining.min(PROGRESS_INTERVAL)).await;
            remaining = remaining.saturating_sub(PROGRESS_INTERVAL);
        }
        let mut report = VerifyReport::default();
        if let Err(error) = clients.wait_until_writable(PROMISED_RECOVERY_TIME).await {
            report.outages.record(format!("{error:#}"));
        }
        self.check_histories(clients, report).await
    }

    async fn verify_cell(
        &self,
        cell: &LocalCell,
        mut kinds: Vec<FaultKind>,
    ) -> anyhow::Result<VerifyReport> {
        let FaultArgs { rounds, fault_duration, .. } = self.args.faults;
        let clients = HistoryRun::start(&self.args.options, &cell.urls).await?;
        clients.wait_until_writable(PROMISED_RECOVERY_TIME).await?;
        let mut random = SmallRng::seed_from_u64(self.args.options.seed);
        let mut report = VerifyReport::default();
        let run_faults = async {
            for _ in 0..rounds {
                kinds.shuffle(&mut random);
                for kind in &kinds {
                    let result =
                        run_fault(cell, &clients, *kind, fault_duration, &mut random).await?;
                    eprintln!("{result}");
                    report.faults.push(result);
                }
            }
            anyhow::Ok(())
        };
        if let Err(error) = run_faults.await {
            // The history so far may still hold an anomaly, which matters more than the outage.
            eprintln!("outage: {error:#}");
            report.outages.record(format!("{error:#}"));
            cell.heal()?;
        }
        self.check_histories(clients, report).await
    }

    async fn check_histories(
        &self,
        clients: HistoryRun,
        report: VerifyReport,
    ) -> anyhow::Result<VerifyReport> {
        let histories = clients.finish().await?;
        if let Some(file) = &self.history_file {
            let mut writer = BufWriter::new(file);
            serde_json::to_writer(&mut writer, &histories)?;
            writer.flush()?;
        }
        let history = HistoryReport::check_histories(&histories);
        let passed = history.has_passed() && report.outages.count == 0;
        Ok(VerifyReport { passed, seed: self.args.options.seed, history, ..report })
    }
}
