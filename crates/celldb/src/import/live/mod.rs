//! `celldb db import --follow`: a copy that follows its source until a cutover.
//!
//! The copy stays staged until the source refuses writes and its last change has been applied, so
//! the two never accept writes together. Every step can be interrupted, and the next run continues.

mod follower;
mod publisher;
mod source_state;
mod table;

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use celldb_config::RegionConfig;
use celldb_control::{StagedDatabase, StagingConflict, find_url};
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use self::follower::{DROP_STATE, Follower, create_state, has_state};
use self::publisher::{Publisher, parse_lsn};
pub use self::publisher::{check_not_cut_over, list_obstacles, list_unblocked_writes};
use self::source_state::{DefinitionDigest, POPULATED_VIEWS};
use super::data::{SOURCE_SETTINGS, Snapshot, continue_transaction_ids};
use super::differences::Obstacles;
use super::materialized_views::refresh_views;
use super::objects::list_omitted_objects;
use super::settings::SourceSettings;
use super::source::Source;
use super::{ImportArgs, copy_database};
use crate::sql_client::{connect_to_database, connect_with_heartbeats};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The cutover begins once catching up takes less than this.
const MAX_CUTOVER_LAG: Duration = Duration::from_secs(1);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(3);
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Overrides the settings that the import has copied.
const PREPARE_TARGET: &str = "SET idle_in_transaction_session_timeout = 0;
    SET default_transaction_isolation = 'read committed'";
const READ_ID_OFFSET: &str =
    "SELECT pg_catalog.current_setting('celldb.transaction_id_offset', true)";
/// The cutover relies on its own commits for flushing those of others.
const PREPARE_SOURCE: &str = "SET client_min_messages = warning; SET synchronous_commit = local";

pub struct LiveImport<'a> {
    config: &'a RegionConfig,
    arguments: &'a ImportArgs,
    publisher: Publisher,
    source: Source,
}

impl<'a> LiveImport<'a> {
    pub async fn open(
        config: &'a RegionConfig,
        arguments: &'a ImportArgs,
        mut source: Source,
    ) -> anyhow::Result<Self> {
        let publisher = Publisher::new(config, &arguments.name);
        prepare_source(&mut source, &publisher).await?;
        Ok(Self { config, arguments, publisher, source })
    }

    /// Returns the URL after a cutover. Without `--cutover`, it returns only an error.
    pub async fn run(mut self, settings: &SourceSettings) -> anyhow::Result<String> {
        let name = &self.arguments.name;
        if let Some(url) = find_url(self.config, name).await? {
            let has_cut_over = self.is_published_copy(&url).await?;
            ensure!(has_cut_over, "database {name:?} already exists");
            self.publisher.drop_slot_and_publication(&mut self.source).await?;
            return Ok(url);
        }
        let staged = self.find_copy().await?;
        if self.arguments.cutover {
            let differences = list_unblocked_writes(&mut self.source).await?;
            Obstacles::new(self.arguments).check_differences(&differences)?;
        }
        let staged = match staged {
            Some(staged) => staged,
            None => self.create_copy(settings).await?,
        };
        eprintln!(
            "the source retains WAL for the slot {} until --cutover or --cancel",
            self.publisher.name
        );
        let target = connect_with_heartbeats(self.config, &staged.url).await?;
        target.batch_execute(PREPARE_TARGET).await?;
        let pause_start_time = self.follow_until_cutover(&staged, &target).await?;
        let deadline = Instant::now() + PUBLICATION_TIMEOUT;
        while let Err(error) = publish_copy(self.config, &staged).await {
            if Instant::now() >= deadline {
                return Err(error.context("the source refuses writes; run the command again"));
            }
            eprintln!("the source refuses writes, and the copy is not published yet: {error:#}");
            sleep(POLL_INTERVAL).await;
        }
        eprintln!(
            "cut over after {:.1} s without writes",
            pause_start_time.elapsed().as_secs_f64()
        );
        self.publisher.drop_slot_and_publication(&mut self.source).await?;
        Ok(staged.url)
    }

    pub async fn cancel(mut self) -> anyhow::Result<()> {
        self.discard_copy().await
    }

    /// Returns whether the source has been cut over to the database at `url`.
    async fn is_published_copy(&mut self, url: &str) -> anyhow::Result<bool> {
        let client = connect_to_database(self.config, url).await?;
        let offset: Option<String> = client.query_one(READ_ID_OFFSET, &[]).await?.try_get(0)?;
        self.publisher.has_cut_over_to(&mut self.source, &offset.unwrap_or_default()).await
    }

    /// Returns the copy of an earlier run, if it can continue.
    async fn find_copy(&mut self) -> anyhow::Result<Option<StagedDatabase>> {
        let staged = StagedDatabase::find(self.config, &self.arguments.name).await?;
        if let Some(staged) = staged
            && self.publisher.has_slot(&mut self.source).await?
            && has_state(&connect_to_database(self.config, &staged.url).await?).await?
        {
            self.publisher.permit_writes(&mut self.source).await?;
            return Ok(Some(staged));
        }
        self.discard_copy().await.map(|()| None)
    }

    /// Also removes all that the import has created in the source.
    async fn discard_copy(&mut self) -> anyhow::Result<()> {
        let name = &self.arguments.name;
        if let Some(staged) = StagedDatabase::find(self.config, name).await? {
            staged.discard(self.config).await?;
        }
        self.publisher.drop_slot_and_publication(&mut self.source).await?;
        if self.publisher.is_refusing_writes(&mut self.source).await? {
            ensure!(
                find_url(self.config, name).await?.is_none(),
                "database {name:?} has been cut over, so its source keeps refusing writes"
            );
        }
        self.publisher.permit_writes(&mut self.source).await
    }

    async fn create_copy(&mut self, settings: &SourceSettings) -> anyhow::Result<StagedDatabase> {
        let obstacles = list_obstacles(&mut self.source).await?;
        ensure!(obstacles.is_empty(), "cannot follow the source:\n  {}", obstacles.join("\n  "));
        let ImportArgs { name, cell, .. } = self.arguments;
        let staged =
            StagedDatabase::create(self.config, cell.as_deref(), name, StagingConflict::Replace)
                .await?;
        let Err(error) = self.load_copy(settings, &staged).await else { return Ok(staged) };
        let cleanup = async {
            staged.discard(self.config).await?;
            reconnect_source(&mut self.source, &self.publisher).await?;
            self.publisher.drop_slot_and_publication(&mut self.source).await
        };
        cleanup.await.with_context(|| format!("{error:#}; --cancel removes what is left"))?;
        Err(error.context("nothing was imported"))
    }

    async fn load_copy(
        &mut self,
        settings: &SourceSettings,
        staged: &StagedDatabase,
    ) -> anyhow::Result<()> {
        let Self { config, arguments, publisher, source } = self;
        staged.protect(config).await?;
        publisher.create_publication(source).await?;
        let exported = publisher.export_snapshot(source).await?;
        let snapshot = Snapshot::import(source, &exported.id).await?;
        let digest = DefinitionDigest::read(publisher, source, settings, Some(&exported)).await?;
        let obstacles = &mut Obstacles::new(arguments);
        copy_database(config, source, settings, &snapshot, &staged.url, obstacles).await?;
        let target = connect_to_database(config, &staged.url).await?;
        let end_lsn = source.run_statements("COMMIT; SELECT pg_current_wal_insert_lsn()").await?;
        let lsn = exported.lsn;
        publisher.create_slot(source, exported).await?;
        create_state(&target, lsn, &digest, parse_lsn(&end_lsn)?).await
    }

    /// Returns when the source began to refuse writes.
    async fn follow_until_cutover(
        &mut self,
        staged: &StagedDatabase,
        target: &Client,
    ) -> anyhow::Result<Instant> {
        let Self { config, arguments, publisher, source } = self;
        let mut follower = Follower::open(publisher, source, target, &arguments.name).await?;
        loop {
            follower.catch_up(source).await?;
            if arguments.cutover {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        // Comparing every row takes long, so it precedes the pause.
        let exported = publisher.export_snapshot(source).await?;
        let snapshot = Snapshot::import(source, &exported.id).await?;
        let verified_versions = follower.check_definitions(source, Some(&exported)).await?;
        let (lsn, digests) = (exported.lsn, snapshot.digest_tables(source).await?);
        exported.release().await?;
        source.run_statements("COMMIT").await?;
        follower.apply_until(source, lsn).await?;
        let reader = connect_to_database(config, &staged.url).await?;
        reader.batch_execute(PREPARE_TARGET).await?;
        snapshot.verify_tables(&reader, &digests).await?;
        refresh_materialized_views(config, arguments, source, &staged.url).await?;

        let mut start_time = None;
        while start_time.is_none_or(|time: Instant| time.elapsed() > MAX_CUTOVER_LAG) {
            start_time = Some(Instant::now());
            follower.catch_up(source).await?;
        }
        let current = StagedDatabase::find(config, &arguments.name).await?;
        ensure!(
            current.is_some_and(|current| current.location == staged.location),
            "the copy has been deleted or replaced"
        );
        let pause_start_time = Instant::now();
        let cutover = async {
            publisher.refuse_writes(source).await?;
            follower.catch_up(source).await?;
            follower.check_definitions(source, None).await?.check_equal(&verified_versions)?;
            // A dump of the schema omits these, so it does not show new ones.
            Obstacles::new(arguments).check_differences(&list_omitted_objects(source).await?)?;
            publisher.begin_sequence_block(source).await?;
            snapshot.copy_sequences(source, target).await?;
            let offset = continue_transaction_ids(source, target).await?;
            target.batch_execute(DROP_STATE).await?;
            // This run has had the lock until now. A later one finds no state, and discards the copy
            // before it permits writes.
            publisher.confirm_cutover(source, offset).await
        };
        let Err(error) = cutover.await else { return Ok(pause_start_time) };
        let undo = async {
            reconnect_source(source, publisher).await?;
            publisher.permit_writes(source).await
        };
        undo.await.with_context(|| {
            format!("{error:#}; the next run removes the cutover's triggers from the source")
        })?;
        bail!("{error:#}; the source accepts writes again")
    }
}

/// The source refuses writes until this succeeds, so it does not depend on control.
async fn publish_copy(config: &RegionConfig, staged: &StagedDatabase) -> anyhow::Result<()> {
    match timeout(CONTROL_TIMEOUT, staged.publish(config)).await {
        Ok(Ok(())) => Ok(()),
        _ => staged.publish_without_control(config).await,
    }
}

/// The source publishes no rows of them. All are emptied first, so that none reads the old rows of another.
async fn refresh_materialized_views(
    config: &RegionConfig,
    arguments: &ImportArgs,
    source: &mut Source,
    url: &str,
) -> anyhow::Result<()> {
    let names = source.run_statements(POPULATED_VIEWS).await?;
    let statements =
        Vec::from_iter(names.lines().map(|name| format!("REFRESH MATERIALIZED VIEW {name}")));
    let client = connect_to_database(config, url).await?;
    client.batch_execute(PREPARE_TARGET).await?;
    for statement in &statements {
        client.batch_execute(&format!("{statement} WITH NO DATA")).await?;
    }
    let mut errors = refresh_views(&client, statements).await?;
    errors.retain(|_| !arguments.accept.iter().any(|name| name == "unpopulated_views"));
    errors.into_iter().try_for_each(Err)
}

/// Also excludes other runs for as long as the connection lasts.
async fn prepare_source(source: &mut Source, publisher: &Publisher) -> anyhow::Result<()> {
    let statements = format!("SET search_path = pg_catalog; {SOURCE_SETTINGS}; {PREPARE_SOURCE}");
    source.run_statements(&statements).await?;
    publisher.lock_import(source).await
}

/// Any error ends `psql`.
async fn reconnect_source(source: &mut Source, publisher: &Publisher) -> anyhow::Result<()> {
    *source = source.connect_again()?;
    prepare_source(source, publisher).await
}
