//! Rebuilds a database as of a time or an LSN. It reads no data from the cell.

mod catalog;
mod freshness;
mod image;
mod import;
mod moves;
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
pub use self::freshness::ArchiveLag;
use self::freshness::{check_lag, find_current_source, retry_without_base};
pub use self::image::DatabaseImage;
pub use self::import::import_image;
use self::moves::{ReplayedDatabase, is_whole_from_base, replay_arrival, replay_destinations};
use self::namesakes::ArchivedDatabase;
use self::rebuild::{ProgressCallback, Rebuild};
use self::replay::Replay;
use self::source::Source;
use crate::LiveHistories;
use crate::format::state::Watermark;

pub struct RestoreRequest {
    /// The name that the database had at `target`.
    pub name: String,
    pub target: RestoreTarget,
    /// Whether the state may lack commits that were acknowledged before `target`.
    pub allows_stale_state: bool,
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
    /// The current state, which for a deleted database is its last.
    Latest,
    Time(Timestamp),
    /// An LSN of the database's group.
    Lsn(Lsn),
}

/// The state that a restore has produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorePoint {
    pub lsn: Lsn,
    /// The state has every commit before this time. `None` for a restore to a chosen LSN.
    pub time: Option<Timestamp>,
}

/// Rebuilds the requested database in temporary files. It passes the numbers of read and of all
/// objects to `report_progress`.
pub async fn rebuild_database(
    config: &RegionConfig,
    request: &RestoreRequest,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<(DatabaseImage, RestorePoint, Option<ArchiveLag>)> {
    let attempt = retry_without_base(config, async || {
        let (source, lag) = find_current_source(config, request).await?;
        let state = replay_source(config, request, &source, &mut report_progress).await?;
        Ok((source, lag, state))
    });
    let (source, lag, state) = attempt.await?;
    let state = replay_destinations(config, request, state, &mut report_progress).await?;
    require_requested_database(&source, request, &state)?;
    let lag = check_lag(request, lag, &state)?;
    let (mut image, point) = state.replay.finish(state.database.id)?;
    let group = &state.database.group;
    image.min_format_version = group.history.find_format_version(group.id).await?;
    Ok((image, point, lag))
}

async fn replay_source<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    source: &Source<'a>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<ReplayedDatabase<'a>> {
    let rebuild = Rebuild::start(&source.database, request).await?;
    let base = rebuild.load_newest_base(report_progress).await?;
    let has_base = base.is_some();
    if let Some(base) = base {
        let replay = rebuild.replay_log(base, report_progress).await?;
        if is_whole_from_base(&source.database, &replay) {
            return Ok(ReplayedDatabase { database: source.database.clone(), replay });
        }
    }
    if let Some(state) = replay_arrival(config, request, source, report_progress).await? {
        return Ok(state);
    }
    ensure!(
        !has_base,
        "database {:?} was being moved until LSN {}; an earlier --time restores a state before the move",
        request.name,
        source.database.get_state().get_first_whole_lsn().unwrap_or_default()
    );
    match rebuild.explain_missing_base().await? {}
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
    ReplayedDatabase { database, replay }: &ReplayedDatabase<'_>,
) -> anyhow::Result<()> {
    let (name, state) = (&request.name, database.get_state());
    // For the newest state, `replay_arrival` returns an origin only if its copy is lost.
    let is_copy_lost =
        matches!(request.target, RestoreTarget::Latest) && !database.is_same(&source.database);
    let is_final_state_valid =
        source.is_destination_lost || is_copy_lost || replay.is_within_tolerance();
    if let Some(cell) = replay.destination.as_ref().filter(|_| !is_final_state_valid) {
        bail!(
            "the database moved to {cell} at LSN {}, and no archive of that cell has it yet; an \
             earlier --time restores a state before the move",
            replay.get_last_lsn().next()
        );
    }
    let needs_exact_proof = source.has_known_successor || !request.allows_stale_state;
    let has_ended = has_reached_end(database, request, replay)
        || !replay.proves_existence(state.last_seen_time)
        || (needs_exact_proof && !replay.proves_exact_existence(state.last_seen_time));
    if let Some(reason) = source.possible_successor.as_ref().filter(|_| has_ended) {
        bail!(
            "a later database named {name:?} may exist, because {reason}; --time {} selects the \
             earlier one",
            replay.find_last_live_time(state.last_seen_time).min(database.get_watermark().time)
        );
    }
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
