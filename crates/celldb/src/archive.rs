//! `celldb archive`: the histories in a cell's archive.

use std::io::{Write, stdout};

use celldb_archive::{HistoryId, HistorySummary, adopt_histories, summarize_histories};

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct ArchiveArgs {
    #[command(flatten)]
    config: ConfigOption,
    #[command(subcommand)]
    command: ArchiveCommand,
}

#[derive(clap::Subcommand)]
enum ArchiveCommand {
    /// Print one line per history in a cell's archive; needs no running node
    List {
        /// The cell whose `archive` setting names the location
        #[arg(long)]
        cell: String,
    },
    /// Let a rebuilt cell use its archive again, and restore from its earlier histories
    Adopt {
        /// The running cell
        #[arg(long)]
        cell: String,
        /// The histories from which it may restore; they replace those of an earlier adoption
        #[arg(value_name = "HISTORY")]
        histories: Vec<HistoryId>,
    },
}

pub async fn run(arguments: ArchiveArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    match arguments.command {
        ArchiveCommand::List { cell } => {
            for summary in summarize_histories(config.get_cell(&cell)?).await? {
                writeln!(stdout(), "{}", format_summary(&summary))?;
            }
            Ok(())
        }
        ArchiveCommand::Adopt { cell, histories } => {
            adopt_histories(&config, &cell, histories.into_iter().collect()).await
        }
    }
}

fn format_summary(summary: &HistorySummary) -> String {
    let HistorySummary { id, cell, adopted_histories, database_count, end_time } = summary;
    let mut fields = vec![format!("{id} databases={database_count}")];
    fields.extend(cell.iter().map(|cell| format!("cell={cell}")));
    fields.extend(end_time.map(|time| format!("end={time}")));
    fields.extend(adopted_histories.iter().map(|id| format!("adopted={id}")));
    fields.join(" ")
}
