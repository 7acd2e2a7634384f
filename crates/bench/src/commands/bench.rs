//! `celldb bench`: the sale against any PostgreSQL-protocol URLs.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{anyhow, ensure};

use super::{UrlArgs, print_report};
use crate::counters::{BlockDevice, Counters};
use crate::cpu::ServerProcess;
use crate::run_local;
use crate::sale::{Observer, Sale, SaleOptions, SaleReport, Shard};
use crate::storm::Storm;

#[derive(Debug, clap::Args)]
#[command(after_help = "The tables bench_accounts, bench_payments and bench_ledger are replaced \
    in every database, unless --reuse finds them loaded. The exit status is 1 if a request failed or an answer was wrong.")]
pub struct BenchArgs {
    #[command(flatten)]
    urls: UrlArgs,
    /// Report separately the clients that start on these addresses, as written in the URLs
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    dark_gateway: Vec<String>,
    /// Count the CPU time of these local processes and their descendants
    #[arg(long, value_name = "[LABEL=]PID", value_delimiter = ',')]
    server_pid: Vec<ServerProcess>,
    /// Count the operations of the block device that holds PATH
    #[arg(long, value_name = "PATH")]
    device_of: Option<PathBuf>,
    /// Print the result and the timeline as JSON
    #[arg(long)]
    json: bool,
    /// Add the latency histograms of each interval to the JSON, so that shards can be merged
    #[arg(long, requires = "json")]
    histograms: bool,

    /// Start the load at this Unix time; fail if loading the databases takes longer
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Let this many idle clients log in at once, as in a reconnect storm
    #[arg(long, value_name = "COUNT", requires = "storm_at")]
    storm_clients: Option<usize>,
    /// Seconds from the start of the load until that storm
    #[arg(long, value_name = "SECONDS", requires = "storm_clients")]
    storm_at: Option<u32>,
    #[command(flatten, next_help_heading = "Workload")]
    options: SaleOptions,
    #[command(flatten, next_help_heading = "Several processes")]
    shard: Option<Shard>,
}

struct Servers {
    processes: Vec<ServerProcess>,
    device: Option<BlockDevice>,
}

impl Observer for Servers {
    fn list_servers(&self) -> Vec<ServerProcess> {
        self.processes.clone()
    }

    fn read_counters(&self) -> Counters {
        self.device.as_ref().map(BlockDevice::read_counters).unwrap_or_default()
    }
}

pub fn run_bench(mut args: BenchArgs) -> anyhow::Result<ExitCode> {
    let urls = args.urls.read_urls()?;
    for address in &args.dark_gateway {
        let is_listed = urls.iter().any(|url| url.addresses.contains(address));
        ensure!(is_listed, "--dark-gateway {address} is not a host of any URL");
    }
    args.options.shard = args.shard;
    args.options.keeps_histograms = args.histograms;
    let device = args.device_of.as_deref().map(BlockDevice::find_by_file).transpose()?;
    let mut servers = Servers { processes: args.server_pid, device };
    let report = run_local(async {
        let mut sale = Sale::prepare(args.options, urls.clone(), args.dark_gateway).await?;
        if let Some(unix_seconds) = args.start_at {
            wait_for_start(unix_seconds).await?;
        }
        let run_storm = async {
            tokio::time::sleep(Duration::from_secs(args.storm_at?.into())).await;
            Some(Storm::run(&urls, args.storm_clients?).await)
        };
        let (load, storm) = tokio::join!(sale.run_load(Instant::now(), &mut servers), run_storm);
        let mut report = SaleReport::new(load?, sale.audit().await?);
        storm.inspect(|storm| report.add_storm(storm.report));
        Ok(report)
    })?;
    print_report(&report, args.json, report.passed)
}

async fn wait_for_start(unix_seconds: u32) -> anyhow::Result<()> {
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into());
    let delay = start.duration_since(SystemTime::now()).map_err(|error| {
        anyhow!("the databases were loaded {:.1?} after --start-at", error.duration())
    })?;
    eprintln!("the load starts in {delay:.1?}");
    tokio::time::sleep(delay).await;
    Ok(())
}
