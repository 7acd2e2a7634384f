//! Rebuilds a database as of a time or an LSN. It reads only the archive, not the cell.

mod catalog;
mod image;
mod import;
mod namesakes;
mod rebuild;
mod replay;
mod source;
mod successors;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{bail, ensure};
use celldb_config::RegionConfig;
use celldb_protocol::archive::Removals;
use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;

pub use self::catalog::{ArchivedNames, HistorySummary, list_archived_names, summarize_histories};
pub use self::image::DatabaseImage;
pub use self::import::import_image;
use self::namesakes::ArchivedDatabase;
use self::rebuild::{ProgressCallback, Rebuild};
use self::replay::Replay;
use self::source::{Source, find_destination, find_origin, find_source};
use crate::LiveHistories;
use crate::format::state::Watermark;

pub struct RestoreRequest {
    /// The name that the database had at `target`.
    pub name: String,
    pub target: RestoreTarget,
    /// Limits the search to the archive of one cell.
    pub source_cell: Option<String>,
    /// The database that has the name now.
    pub live_database: Option<LiveDatabase>,
    pub live_histories: LiveHistories,
    /// `ArchiveEntry::removals` of the cells of `live_histories`.
    pub removals: BTreeMap<String, BTreeMap<GroupId, Removals>>,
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
    let rebuild = Rebuild::start(&source.database, request).await?;
    let replay = match rebuild.load_newest_base(&mut report_progress).await? {
        Some(base) => Some(rebuild.replay_log(base, &mut report_progress).await?),
        None => None,
    };
    let first_lsn = source.database.get_state().get_first_whole_lsn().unwrap_or_default();
    if replay.as_ref().is_none_or(|replay| replay.get_last_lsn() < first_lsn)
        && let Some(result) =
            rebuild_from_origin(config, request, &source, &mut report_progress).await?
    {
        return Ok(result);
    }
    let Some(replay) = replay else { match rebuild.explain_missing_base().await? {} };
    if replay.destination.is_some()
        && !replay.is_within_tolerance()
        && let RestoreTarget::Time(_) = request.target
        && let Some(copy) = find_destination(config, request, &source.database).await
        && let Some(replay) =
            replay_copy(&copy, request, &replay.image, &mut report_progress).await?
        && replay.destination.is_none()
        && !has_reached_end(&copy, request, &replay)
    {
        return replay.finish(copy.id);
    }
    require_requested_database(&source, request, &replay)?;
    replay.finish(source.database.id)
}

/// Rebuilds the destination of a move whose own archive does not show that it is whole at the target.
/// If its cell was lost before the copy was archived, the result is the state at the cutover.
async fn rebuild_from_origin<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    source: &Source<'a>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<Option<(DatabaseImage, RestorePoint)>> {
    let copy = &source.database;
    if matches!(request.target, RestoreTarget::Lsn(_)) || source.possible_successor.is_some() {
        return Ok(None);
    }
    let Some(origin) = find_origin(config, request, copy).await? else { return Ok(None) };
    let rebuild = Rebuild::start(&origin, request).await?;
    let Some(base) = rebuild.load_newest_base(report_progress).await? else { return Ok(None) };
    let origin_replay = rebuild.replay_log(base, report_progress).await?;
    if origin_replay.destination.is_none() {
        return Ok(None);
    }
    let is_lost = copy.group.is_adopted && copy.get_state().deletion_time.is_none();
    match replay_copy(copy, request, &origin_replay.image, report_progress).await? {
        Some(replay) if replay.destination.is_none() => replay.finish(copy.id).map(Some),
        None if is_lost && matches!(request.target, RestoreTarget::Latest) => {
            origin_replay.finish(origin.id).map(Some)
        }
        _ => Ok(None),
    }
}

/// Replays the `copy` of a move to a target before its first base or its known cutover. Returns `None`
/// unless the result is whole: a client has changed it, or it has the pages of `moved_image`.
async fn replay_copy(
    copy: &ArchivedDatabase<'_>,
    request: &RestoreRequest,
    moved_image: &DatabaseImage,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<Option<Replay>> {
    let rebuild = Rebuild::start(copy, request).await?;
    let base = match rebuild.load_newest_base(report_progress).await? {
        Some(base) => base,
        None => rebuild.load_empty_base().await?,
    };
    let replay = rebuild.replay_log(base, report_progress).await?;
    let is_whole = replay.has_changed_page || replay.image.has_same_content(moved_image)?;
    Ok(is_whole.then_some(replay))
}

/// Returns whether `database` may have lost its name by the target of `request`.
fn has_reached_end(database: &ArchivedDatabase, request: &RestoreRequest, replay: &Replay) -> bool {
    let RestoreTarget::Time(time) = request.target else { return true };
    replay.has_reached_deletion || database.get_state().deletion_time.is_some_and(|end| end <= time)
}

/// Checks that the state at the end of `replay` is that of the database that `request` means.
fn require_requested_database(
    source: &Source<'_>,
    request: &RestoreRequest,
    replay: &Replay,
) -> anyhow::Result<()> {
    let (name, state) = (&request.name, source.database.get_state());
    let is_final_state_valid = source.is_destination_lost || replay.is_within_tolerance();
    if let Some(cell) = replay.destination.as_ref().filter(|_| !is_final_state_valid) {
        bail!(
            "the database moved to {cell} at LSN {}, and no archive of that cell has it yet; an \
             earlier --time restores a state before the move",
            replay.get_last_lsn().next()
        );
    }
    let has_ended = has_reached_end(&source.database, request, replay)
        || !replay.proves_existence(state.last_seen_time);
    if let Some(reason) = source.possible_successor.as_ref().filter(|_| has_ended) {
        bail!(
            "a later database named {name:?} may exist, because {reason}; --time {} selects the \
             earlier one",
            replay.find_last_live_time(state.last_seen_time)
        );
    }
    let first_lsn = state.get_first_whole_lsn().unwrap_or_default();
    ensure!(
        replay.get_last_lsn() >= first_lsn,
        "database {name:?} was being moved until LSN {first_lsn}; an earlier --time restores a state before the move"
    );
    Ok(())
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
