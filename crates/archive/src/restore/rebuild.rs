//! Chooses a base of one archived database, and replays its log over it.

use std::convert::Infallible;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use celldb_protocol::Lsn;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use super::namesakes::ArchivedDatabase;
use super::replay::Replay;
use super::source::NoBaseYet;
use super::{DatabaseImage, RestorePoint, RestoreRequest, RestoreTarget};
use crate::archiver::get_time_tolerance;
use crate::format::base::{Base, BaseName, list_chunks};
use crate::format::database_log::{DatabaseLog, SegmentBatches};
use crate::store::StoreError;

const CONCURRENT_READ_COUNT: usize = 8;

pub(super) struct Rebuild<'a> {
    database: &'a ArchivedDatabase<'a>,
    request: &'a RestoreRequest,
    segments: SegmentBatches,
    limit: RestorePoint,
    /// See [`Replay::limit_to_copied_pages`].
    pub is_limited_to_copied_pages: bool,
}

/// A base whose pages have been read, and the log that follows it.
pub(super) struct LoadedBase<'a> {
    base: Base,
    image: DatabaseImage,
    log: DatabaseLog<'a>,
}

/// Receives the numbers of read and of all objects.
pub(super) type ProgressCallback<'a> = &'a mut dyn FnMut(usize, usize);

impl<'a> Rebuild<'a> {
    pub async fn start(
        database: &'a ArchivedDatabase<'a>,
        request: &'a RestoreRequest,
    ) -> anyhow::Result<Self> {
        let ArchivedDatabase { group, id } = database;
        // Segments are deleted soon after their compaction, so they are read before the long part.
        let entries = group.state.segments.iter().filter(|entry| entry.databases.contains(id));
        let segments = group.history.read_segments(group.id, entries).await?;
        let limit = request.target.resolve_limit(database.get_watermark())?;
        if let RestoreTarget::Time(time) = request.target
            && let Some(times) =
                group.state.doubtful_times.iter().find(|times| times.contains(&time))
        {
            let is_open = *times.end() == Timestamp::MAX;
            let end = if is_open { "on".to_owned() } else { format!("to {}", times.end()) };
            bail!(
                "the times from {} {end} are doubtful, because the cell's clocks have stepped or \
                 disagreed with the store's; use another --time, or --lsn",
                times.start()
            );
        }
        Ok(Self { database, request, segments, limit, is_limited_to_copied_pages: false })
    }

    /// Returns the newest intact base that has nothing from after the target.
    pub async fn load_newest_base(
        &self,
        report_progress: ProgressCallback<'_>,
    ) -> anyhow::Result<Option<LoadedBase<'a>>> {
        let ArchivedDatabase { group, id } = self.database;
        let (max_time, mut first_damage) = (self.request.target.get_max_time(), None);
        for name in group.history.list_candidate_bases(*id, self.limit.lsn, max_time).await? {
            match self.load_base(name, report_progress).await {
                Ok(None) => {}
                Err(error) if error.downcast_ref().is_some_and(StoreError::concerns_one_object) => {
                    first_damage = first_damage.or(Some(error));
                }
                result => return result,
            }
        }
        first_damage.map_or(Ok(None), Err)
    }

    /// Returns a base without pages before the first archived record. A page that the log does not
    /// have whole then fails its verification.
    pub async fn load_empty_base(&self) -> anyhow::Result<LoadedBase<'a>> {
        let ArchivedDatabase { group, id } = self.database;
        let start_lsn = group.history.find_log_start(&self.segments, *id).await?;
        let start_lsn = start_lsn.unwrap_or(self.database.get_state().get_stored_lsn());
        self.open_base(Base {
            start_lsn,
            max_page_lsn: Lsn::ZERO,
            page_count: 0,
            time: Timestamp::MIN,
        })
        .await
    }

    pub async fn replay_log(
        &self,
        LoadedBase { base, image, log }: LoadedBase<'_>,
        report_progress: ProgressCallback<'_>,
    ) -> anyhow::Result<Replay> {
        let (group, target) = (&self.database.group, self.request.target);
        let tolerance = get_time_tolerance(&group.cell.settings)
            .max(group.state.find_max_tolerance(target.get_max_time()));
        let mut replay = Replay::new(image, base, self.limit, target.get_max_time(), tolerance);
        replay.is_lsn_selectable =
            self.database.is_live(self.request) || !matches!(target, RestoreTarget::Time(_));
        if self.is_limited_to_copied_pages {
            replay.limit_to_copied_pages();
        }
        let mut read_count = list_chunks(0..base.page_count).count();
        let object_count = read_count + log.parts.len();
        let reads = stream::iter(&log.parts).map(|part| log.read_part(part));
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
        while !replay.is_complete()
            && let Some(batches) = reads.try_next().await?
        {
            batches.into_iter().try_for_each(|batch| replay.apply_batch(batch))?;
            read_count += 1;
            report_progress(read_count, object_count);
        }
        if log.hole_lsn.is_some() && !replay.is_complete() {
            let message = replay.describe_gap();
            return Err(match self.segments.damage.first() {
                Some((_, damage)) => anyhow!("{damage}").context(message),
                None => anyhow!(message),
            });
        }
        // Format 1 also archived the copies that restores were loading, whose first page was zero.
        let is_legacy =
            group.state.legacy_lsn > Lsn::ZERO && base.start_lsn <= group.state.legacy_lsn;
        ensure!(
            !(is_legacy && replay.image.has_zero_header()?),
            "the database is the unfinished copy of a restore; an earlier --time selects its source"
        );
        Ok(replay)
    }

    /// Fails with the reason why the database has no base from before the target.
    pub async fn explain_missing_base(&self) -> anyhow::Result<Infallible> {
        let (ArchivedDatabase { group, id }, database) = (self.database, self.database.get_state());
        let name = &database.name;
        let Some(&oldest_name) = group.history.list_base_names(*id).await?.first() else {
            let Some(time) = database.deletion_time else { bail!(NoBaseYet(name.clone())) };
            bail!(
                "database {name:?} was deleted at {time}, and no base of it is left; a --time \
                 before {} selects an earlier database of that name",
                database.absence_time
            );
        };
        // The base may have been written since the search for one, or since the head was read.
        if matches!(self.request.target, RestoreTarget::Latest)
            && self.database.is_live(self.request)
        {
            bail!(NoBaseYet(name.clone()));
        }
        let base = group.history.read_base(*id, oldest_name).await?;
        let (start_time, start_lsn) = (base.time, base.get_min_lsn());
        ensure!(
            start_lsn <= group.state.get_database_watermark(database).lsn
                || self.request.target.get_max_time() < start_time,
            "the first base of database {name:?} needs the log up to LSN {start_lsn}, which is not \
             archived yet"
        );
        bail!("the archive of database {name:?} starts at {start_time}, LSN {start_lsn}")
    }

    /// Returns `None` if the base has something from after the target.
    async fn load_base(
        &self,
        name: BaseName,
        report_progress: ProgressCallback<'_>,
    ) -> anyhow::Result<Option<LoadedBase<'a>>> {
        let ArchivedDatabase { group, id } = self.database;
        let base = group.history.read_base(*id, name).await?;
        if !base.precedes(self.limit.lsn, self.request.target.get_max_time()) {
            return Ok(None);
        }
        let (loaded, store) = (self.open_base(base).await?, group.history.open_pages(*id));
        let object_count = list_chunks(0..base.page_count).count() + loaded.log.parts.len();
        let reads = stream::iter(list_chunks(0..base.page_count)).map(async |chunk| {
            let pages: Vec<Bytes> = store.read_object(&name.format_chunk_key(chunk.start)).await?;
            anyhow::Ok(chunk.zip(pages))
        });
        let (mut reads, mut read_count) = (reads.buffered(CONCURRENT_READ_COUNT), 0);
        while let Some(mut pages) = reads.try_next().await? {
            pages
                .try_for_each(|(page_number, page)| loaded.image.write_page(page_number, &page))?;
            read_count += 1;
            report_progress(read_count, object_count);
        }
        Ok(Some(loaded))
    }

    /// The image of the result has no pages yet.
    async fn open_base(&self, base: Base) -> anyhow::Result<LoadedBase<'a>> {
        let ArchivedDatabase { group, id } = self.database;
        let log =
            group.history.open_log((group.id, &group.state), &self.segments, *id, base.start_lsn);
        let image =
            DatabaseImage::create(base.page_count).context("cannot create a temporary file")?;
        Ok(LoadedBase { base, image, log: log.await? })
    }
}
