//! Rebuilds a database as of a time or an LSN. It reads only the archive, not the cell.

mod catalog;
mod image;
mod import;
mod replay;
mod source;

use std::fmt;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use celldb_config::RegionConfig;
use celldb_protocol::{DatabaseId, GroupId, Lsn};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

pub use self::catalog::{ArchivedNames, HistorySummary, list_archived_names, summarize_histories};
pub use self::image::DatabaseImage;
pub use self::import::import_image;
use self::replay::Replay;
use self::source::{Source, find_source};
use crate::LiveHistories;
use crate::archiver::get_time_tolerance;
use crate::format::base::{Base, BaseName, list_chunks};
use crate::format::state::Watermark;

const CONCURRENT_READ_COUNT: usize = 8;

pub struct RestoreRequest {
    /// The name that the database had at `target`.
    pub name: String,
    pub target: RestoreTarget,
    /// Limits the search to the archive of one cell.
    pub source_cell: Option<String>,
    /// The database that has the name now.
    pub live_database: Option<LiveDatabase>,
    pub live_histories: LiveHistories,
}

pub struct LiveDatabase {
    pub cell: String,
    pub group: GroupId,
    pub id: DatabaseId,
}

#[derive(Clone, Copy, Debug)]
pub enum RestoreTarget {
    /// The newest archived state, which for a deleted database is its last.
    Latest,
    Time(Timestamp),
    /// An LSN of the database's group.
    Lsn(Lsn),
}

/// The state that a restore has produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorePoint {
    pub lsn: Lsn,
    /// When the archiver saw that state as the newest. `None` for a restore to a chosen LSN.
    pub time: Option<Timestamp>,
}

/// Rebuilds the requested database in temporary files. It passes the numbers of read and of all
/// objects to `report_progress`.
pub async fn rebuild_database(
    config: &RegionConfig,
    request: &RestoreRequest,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<(DatabaseImage, RestorePoint)> {
    let source = find_source(config, request).await?;
    let (database, group) = (source.id, &source.group);
    // Segments are deleted soon after their compaction, so they are read before the long part.
    let entries = group.state.segments.iter().filter(|entry| entry.databases.contains(&database));
    let mut segments = group.history.read_segments(group.id, entries).await?;

    let watermark = group.state.get_database_watermark(source.get_state());
    let limit = request.target.resolve_limit(watermark)?;
    let (base_name, base) = choose_base(&source, limit.lsn, request.target, watermark).await?;
    let log =
        group.history.open_log((group.id, &group.state), &mut segments, database, base.start_lsn);
    let log = log.await?;

    let object_count = list_chunks(0..base.page_count).count() + log.parts.len();
    let mut read_count = 0;
    let mut count_object = || {
        read_count += 1;
        report_progress(read_count, object_count);
    };
    let image = load_base(&source, base_name, base, &mut count_object).await?;
    let tolerance = get_time_tolerance(&group.cell.settings);
    let mut replay = Replay::new(image, base, limit, request.target.get_max_time(), tolerance);
    let reads = stream::iter(&log.parts).map(|part| log.read_part(part));
    let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
    while !replay.is_complete()
        && let Some(batches) = reads.try_next().await?
    {
        batches.into_iter().try_for_each(|batch| replay.apply_batch(batch))?;
        count_object();
    }
    if log.hole_lsn.is_some() && !replay.is_complete() {
        let message = replay.describe_gap();
        return Err(match segments.damage {
            Some(damage) => anyhow!(damage).context(message),
            None => anyhow!(message),
        });
    }
    ensure!(
        !(replay.has_reached_deletion && source.may_have_successor),
        "database {:?} was deleted and created again while the archive was down, and the second one \
         was not archived yet at that time",
        request.name
    );
    let first_lsn = source.get_state().get_first_whole_lsn().unwrap_or_default();
    ensure!(
        replay.get_last_lsn() >= first_lsn,
        "database {:?} was being moved until LSN {first_lsn}; an earlier --time restores a state before the move",
        request.name
    );
    replay.finish(database)
}

/// Returns the newest base that has nothing from after `max_lsn` or `target`.
async fn choose_base(
    source: &Source<'_>,
    max_lsn: Lsn,
    target: RestoreTarget,
    watermark: Watermark,
) -> anyhow::Result<(BaseName, Base)> {
    let (history, max_time) = (&source.group.history, target.get_max_time());
    if let Some(base) = history.find_newest_base(source.id, max_lsn, max_time).await? {
        return Ok(base);
    }
    let database = source.get_state();
    let name = &database.name;
    let Some(&oldest_name) = history.list_base_names(source.id).await?.first() else {
        let Some(time) = database.deletion_time else { bail!("database {name:?} has no base yet") };
        bail!(
            "database {name:?} was deleted at {time}, and no base of it is left; a --time before \
             {} selects an earlier database of that name",
            database.creation_time
        );
    };
    let base = history.read_base(source.id, oldest_name).await?;
    let (start_time, start_lsn) = (base.time, base.get_min_lsn());
    ensure!(
        start_lsn <= watermark.lsn || max_time < start_time,
        "the first base of database {name:?} needs the log up to LSN {start_lsn}, which is not \
         archived yet"
    );
    bail!("the archive of database {name:?} starts at {start_time}, LSN {start_lsn}")
}

async fn load_base(
    source: &Source<'_>,
    name: BaseName,
    base: Base,
    mut count_object: impl FnMut(),
) -> anyhow::Result<DatabaseImage> {
    let image = DatabaseImage::create(base.page_count).context("cannot create a temporary file")?;
    let store = source.group.history.open_pages(source.id);
    let reads = stream::iter(list_chunks(0..base.page_count)).map(async |chunk| {
        let pages: Vec<Bytes> = store.read_object(&name.format_chunk_key(chunk.start)).await?;
        anyhow::Ok(chunk.zip(pages))
    });
    let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
    while let Some(mut pages) = reads.try_next().await? {
        pages.try_for_each(|(page_number, page)| image.write_page(page_number, &page))?;
        count_object();
    }
    Ok(image)
}

impl RestoreTarget {
    fn get_max_time(self) -> Timestamp {
        if let Self::Time(time) = self { time } else { Timestamp::MAX }
    }

    /// Returns the point past which the replay must not go. For a time, the replay lowers the LSN.
    fn resolve_limit(self, watermark: Watermark) -> anyhow::Result<RestorePoint> {
        match self {
            Self::Latest => Ok(RestorePoint { lsn: watermark.lsn, time: Some(watermark.time) }),
            Self::Lsn(lsn) => {
                ensure!(lsn <= watermark.lsn, "the archive ends at LSN {}", watermark.lsn);
                Ok(RestorePoint { lsn, time: None })
            }
            Self::Time(time) => {
                ensure!(time <= watermark.time, "the archive ends at {}", watermark.time);
                Ok(RestorePoint { lsn: watermark.lsn, time: Some(time) })
            }
        }
    }
}

impl fmt::Display for RestorePoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LSN {}", self.lsn)?;
        self.time.map_or(Ok(()), |time| write!(formatter, ", {time}"))
    }
}
