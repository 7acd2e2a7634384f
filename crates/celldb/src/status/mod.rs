//! `celldb status`: the state of a region as text, JSON or web pages.

mod page;
mod rows;
mod server;

use std::io::{IsTerminal, Write, stdout};
use std::time::{Duration, Instant};

use anyhow::bail;
use celldb_config::{Address, RegionConfig};
use celldb_control::get_status;
use celldb_control::status::{CellStatus, Health, RegionStatus};

use crate::config_option::ConfigOption;
use crate::table::format_table;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// Print one line of JSON that also lists every group and database
    #[arg(long)]
    json: bool,
    /// Print the status again every second
    #[arg(long)]
    watch: bool,
    /// Serve a web page per cell on an address such as 127.0.0.1:8080; database names need a token
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["json", "watch"])]
    listen: Option<Address>,
    /// Wait until every cell is healthy; fail after this many seconds
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["listen", "watch"])]
    wait: Option<u32>,
    /// Also wait until every restarted log node has verified all of its pages
    #[arg(long, requires = "wait")]
    verified: bool,
}

pub async fn run(arguments: StatusArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    if let Some(address) = &arguments.listen {
        return server::serve_pages(&config, address).await;
    }
    if let Some(seconds) = arguments.wait {
        wait_until_healthy(&config, Duration::from_secs(seconds.into()), arguments.verified)
            .await?;
    }
    let prefix = if arguments.watch && !arguments.json && stdout().is_terminal() {
        CLEAR_SCREEN
    } else {
        ""
    };
    loop {
        let status = get_status(&config).await?;
        let text =
            if arguments.json { serde_json::to_string(&status)? } else { format_status(&status) };
        writeln!(stdout(), "{prefix}{text}")?;
        if !arguments.watch {
            return status.require_no_decision();
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

async fn wait_until_healthy(
    config: &RegionConfig,
    timeout: Duration,
    requires_verification: bool,
) -> anyhow::Result<()> {
    let is_pending = |cell: &&CellStatus| {
        cell.health != Health::Healthy || (requires_verification && cell.verifying_node_count > 0)
    };
    let start_time = Instant::now();
    loop {
        let status = get_status(config).await?;
        let Some(cell) = status.cells.iter().find(is_pending) else { return Ok(()) };
        let (name, health, summary) = (&cell.name, cell.health, rows::format_summary(cell));
        if start_time.elapsed() >= timeout {
            status.require_no_decision()?;
            bail!("after {timeout:?}, {name} is {health}; {summary}");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn format_status(status: &RegionStatus) -> String {
    let nodes = format_table(rows::NODE_HEADER, status.nodes.iter().map(rows::format_node));
    let cells: Vec<_> = status.cells.iter().map(format_cell).collect();
    format!("{nodes}\n{}", cells.join("\n")).trim_end().to_owned()
}

fn format_cell(cell: &CellStatus) -> String {
    let mut tables =
        vec![format_table(rows::ZONE_HEADER, cell.zones.iter().map(rows::format_zone))];
    if !cell.busiest_databases.is_empty() {
        tables.push(format_table(rows::ACTIVITY_HEADER, rows::format_activities(cell)));
        tables.push(format_table(rows::DATABASE_HEADER, rows::format_busiest_databases(cell)));
    }
    format!(
        "{} is {}; {}\n{}",
        cell.name,
        cell.health,
        rows::format_summary(cell),
        tables.join("\n")
    )
}
