//! `celldb db migrate`: applies versioned SQL files to many databases.

mod database;
mod files;
mod undo_section;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stdout};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use celldb_config::RegionConfig;
use celldb_control::{DatabaseLocation, list_databases};
use futures_util::future::{join_all, ready};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::sync::Mutex;
use tokio::time::{MissedTickBehavior, interval};

use self::database::Migrator;
use self::files::Migration;
use crate::api::API_DATABASE;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("targets").required(true))]
pub struct MigrateArgs {
    /// The directory of the SQL files, which are named like 001_create_tables.sql
    directory: PathBuf,
    /// Migrate these databases
    #[arg(value_name = "NAME", group = "targets")]
    names: Vec<String>,
    /// Migrate every database
    #[arg(long, group = "targets")]
    all: bool,
    /// Migrate every database whose name starts with this text
    #[arg(long, value_name = "TEXT", group = "targets")]
    prefix: Option<String>,
    /// Migrate this database first, and stop if it fails [default: the first by name]
    #[arg(long = "canary", value_name = "NAME")]
    canaries: Vec<String>,
    /// How many databases of one cell are migrated at once
    #[arg(long, value_name = "N", default_value = "8")]
    jobs: NonZeroUsize,
    /// How many databases of one cell are started per second
    #[arg(long, value_name = "N", default_value = "50")]
    rate: NonZeroU32,
    /// Start no more databases once this many have failed
    #[arg(long, value_name = "N", default_value = "20")]
    max_failures: NonZeroUsize,
    /// How long a statement may wait for a lock, while other transactions queue behind it
    #[arg(long, value_name = "MS", default_value = "100")]
    lock_timeout_ms: NonZeroU32,
    /// How long a database is tried again after lock timeouts, conflicts and failovers
    #[arg(long, value_name = "SECONDS", default_value = "60")]
    retry_seconds: u32,
    /// Run all statements of this file, although a comment seems to start a section that undoes it
    #[arg(long, value_name = "FILE")]
    ignore_comments: Vec<String>,
    /// Print the databases that have pending files, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// The outcomes so far.
#[derive(Default)]
struct Report {
    migrated_names: BTreeSet<String>,
    current_count: usize,
    failures: BTreeMap<String, anyhow::Error>,
}

struct Rollout<'a> {
    arguments: &'a MigrateArgs,
    migrator: Migrator<'a>,
    progress: ProgressBar,
    report: RefCell<Report>,
}

pub async fn run(config: &RegionConfig, arguments: MigrateArgs) -> anyhow::Result<()> {
    let mut migrations = files::read_migrations(&arguments.directory)?;
    for Migration { file_name, refusal, .. } in &mut migrations {
        refusal.take_if(|_| arguments.ignore_comments.contains(file_name));
        if let Some(refusal) = refusal {
            eprintln!("warning: {file_name}: {refusal}");
        }
    }
    let targets = select_targets(config, &arguments).await?;
    let is_canary = |target: &&DatabaseLocation| match &arguments.canaries[..] {
        [] => target.name == targets[0].name,
        canaries => canaries.contains(&target.name),
    };
    let (canaries, others): (Vec<_>, Vec<_>) = targets.iter().partition(is_canary);
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len}, {msg} failed, {eta} left")?;
    let rollout = Rollout {
        arguments: &arguments,
        migrator: Migrator {
            config,
            migrations: &migrations,
            lock_timeout: Duration::from_millis(arguments.lock_timeout_ms.get().into()),
            retry_period: Duration::from_secs(arguments.retry_seconds.into()),
            is_dry_run: arguments.dry_run,
        },
        progress: ProgressBar::new(targets.len() as u64).with_style(style).with_message("0"),
        report: RefCell::default(),
    };
    rollout.migrate_databases(canaries).await;
    if arguments.dry_run || rollout.report.borrow().failures.is_empty() {
        rollout.migrate_databases(others).await;
    }
    rollout.progress.finish_and_clear();
    rollout.report.take().print(targets.len(), arguments.dry_run)
}

/// Returns at least one database, in the order of the names.
async fn select_targets(
    config: &RegionConfig,
    MigrateArgs { names, prefix, canaries, .. }: &MigrateArgs,
) -> anyhow::Result<Vec<DatabaseLocation>> {
    let listing = list_databases(config).await?;
    listing.require_complete()?;
    let (mut targets, selected_names) = (listing.databases, BTreeSet::from_iter(names));
    targets.retain(|DatabaseLocation { name, .. }| match names.is_empty() {
        true => name != API_DATABASE && name.starts_with(prefix.as_deref().unwrap_or_default()),
        false => selected_names.contains(name),
    });
    let is_missing =
        |name: &&String| targets.binary_search_by_key(name, |target| &target.name).is_err();
    if let Some(name) = names.iter().find(is_missing) {
        bail!("database {name:?} does not exist");
    }
    if let Some(name) = canaries.iter().find(is_missing) {
        bail!("the canary {name:?} is not one of the selected databases");
    }
    ensure!(!targets.is_empty(), "no database is selected");
    Ok(targets)
}

impl Rollout<'_> {
    /// Each cell has its own pace, so a slow cell delays no other.
    async fn migrate_databases(&self, targets: Vec<&DatabaseLocation>) {
        let mut names_by_cell = BTreeMap::<_, Vec<_>>::new();
        for target in targets {
            names_by_cell.entry(&target.cell).or_default().push(target.name.as_str());
        }
        join_all(names_by_cell.into_values().map(|names| self.migrate_cell(names))).await;
    }

    async fn migrate_cell(&self, names: Vec<&str>) {
        let period = Duration::from_secs(1) / self.arguments.rate.get();
        let mut starts = interval(period.max(Duration::from_micros(1)));
        starts.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let starts = Mutex::new(starts);
        let max_failure_count = self.arguments.max_failures.get();
        stream::iter(names)
            .take_while(|_| ready(self.report.borrow().failures.len() < max_failure_count))
            .for_each_concurrent(self.arguments.jobs.get(), async |name| {
                starts.lock().await.tick().await;
                self.record_outcome(name, self.migrator.migrate_database(name).await);
            })
            .await;
    }

    fn record_outcome(&self, name: &str, had_pending: anyhow::Result<bool>) {
        let mut report = self.report.borrow_mut();
        match had_pending {
            Ok(true) => _ = report.migrated_names.insert(name.to_owned()),
            Ok(false) => report.current_count += 1,
            Err(error) => _ = report.failures.insert(name.to_owned(), error),
        }
        self.progress.set_message(report.failures.len().to_string());
        self.progress.inc(1);
    }
}

impl Report {
    /// Fails unless all `target_count` databases have succeeded.
    fn print(self, target_count: usize, is_dry_run: bool) -> anyhow::Result<()> {
        for name in self.migrated_names.iter().filter(|_| is_dry_run) {
            writeln!(stdout(), "{name}")?;
        }
        for (name, error) in &self.failures {
            // A tenant's text must not control the operator's terminal.
            writeln!(stdout(), "{name}\t{}", format!("{error:#}").replace(char::is_control, " "))?;
        }
        let (migrated_count, failure_count) = (self.migrated_names.len(), self.failures.len());
        let summary = format!(
            "{migrated_count} {}, {} already current, {failure_count} failed, {} not started",
            if is_dry_run { "pending" } else { "migrated" },
            self.current_count,
            target_count - migrated_count - self.current_count - failure_count
        );
        ensure!(failure_count == 0, summary);
        eprintln!("{summary}");
        Ok(())
    }
}
