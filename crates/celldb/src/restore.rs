//! `celldb db restore`: a new database from an archive.

use std::io::{Write, stdout};
use std::slice;

use anyhow::{Context, ensure};
use celldb_archive::{DatabaseImage, RestoreTarget, Timestamp, import_image, rebuild_database};
use celldb_config::RegionConfig;
use celldb_control::{Operation, apply_operation, create_databases, list_databases};
use celldb_protocol::Lsn;

use crate::progress::ProgressReporter;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The name of the archived database, which may have been deleted
    source: String,
    /// The name of the new database
    name: String,
    /// Restore the state at this time, such as 2030-01-31T12:00:00Z [default: the newest state]
    #[arg(long, value_parser = parse_time)]
    time: Option<Timestamp>,
    /// Restore the state at this LSN of the database's group
    #[arg(long, conflicts_with = "time")]
    lsn: Option<u64>,
    /// The cell of the new database [default: the one with the most room]
    #[arg(long)]
    cell: Option<String>,
}

pub async fn run(config: &RegionConfig, arguments: RestoreArgs) -> anyhow::Result<()> {
    let RestoreArgs { source, name, time, lsn, cell } = arguments;
    let target = time.map(RestoreTarget::Time).or(lsn.map(Lsn).map(RestoreTarget::Lsn));
    // Fail before the long part.
    ensure!(find_cell(config, &name).await?.is_none(), "database {name:?} already exists");
    let progress = create_progress_reporter("objects read");
    let (image, point) =
        rebuild_database(config, &source, target.unwrap_or(RestoreTarget::Latest), progress)
            .await?;

    let names = slice::from_ref(&name);
    let url = create_databases(config, cell.as_deref(), names).await?.concat();
    if let Err(error) = load_image(config, &name, &image).await {
        let deletion = apply_operation(config, &Operation::Delete, names).await;
        deletion.with_context(|| {
            format!("{error:#}; cannot delete the unfinished database {name:?}")
        })?;
        return Err(error);
    }
    eprintln!("restored {source} as of {point}");
    Ok(writeln!(stdout(), "{url}")?)
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "expected a date, a time and a UTC offset, as in 2030-01-31T12:00:00Z")
}

async fn load_image(
    config: &RegionConfig,
    name: &str,
    image: &DatabaseImage,
) -> anyhow::Result<()> {
    let cell = find_cell(config, name).await?.context("the new database was deleted")?;
    import_image(config, &cell, name, image, create_progress_reporter("pages loaded")).await
}

async fn find_cell(config: &RegionConfig, name: &str) -> anyhow::Result<Option<String>> {
    let databases = list_databases(config).await?.databases;
    Ok(databases.into_iter().find(|database| database.name == name).map(|database| database.cell))
}

fn create_progress_reporter(unit: &str) -> impl FnMut(usize, usize) {
    let mut reporter = ProgressReporter::new();
    move |count, total_count| reporter.report(format_args!("{count} of {total_count} {unit}"))
}
