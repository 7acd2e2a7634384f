//! Makes a restore include every commit that was acknowledged before it began, or before its time.
//!
//! The proof for the newest state compares LSNs, so it holds whatever any clock shows.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::RegionConfig;
use celldb_transport::Network;
use jiff::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use super::moves::ReplayedDatabase;
use super::namesakes::ArchivedDatabase;
use super::source::{NoBaseYet, Source, find_source};
use super::{RestoreRequest, RestoreTarget};
use crate::archiver::{CellReader, get_time_tolerance};

const CELL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a restore waits beyond the next round, which covers a new owner and a new archiver.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Why a restored state may lack acknowledged commits.
pub struct ArchiveLag {
    /// The state has every commit before this time.
    time: Timestamp,
    reason: String,
}

/// Returns the source of `request`. For the newest state, it first waits for the archive to catch up.
pub(super) async fn find_current_source<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
) -> anyhow::Result<(Source<'a>, Option<ArchiveLag>)> {
    let mut source = find_source(config, request).await?;
    while matches!(request.target, RestoreTarget::Latest) && !has_ended(&source.database) {
        let result = wait_for_archive(config, request, &source.database).await;
        let previous = std::mem::replace(&mut source, find_source(config, request).await?).database;
        let database = &source.database;
        if let Err(error) = result {
            let lag =
                ArchiveLag { time: database.get_watermark().time, reason: format!("{error:#}") };
            // Otherwise the replay may still reach the deletion.
            if database.is_live(request) {
                lag.require_acceptance(request.allows_stale_state)?;
            }
            return Ok((source, Some(lag)));
        }
        if (previous.group.history.id, previous.id) == (database.group.history.id, database.id) {
            break;
        }
    }
    Ok((source, None))
}

/// Repeats `attempt` while the archiver has had less than one round to write the first base of a
/// database that has just been created, restored or moved.
pub(super) async fn retry_without_base<T>(
    config: &RegionConfig,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let intervals = config.cells.iter().map(|cell| cell.settings.get_archive_interval());
    let deadline = Instant::now() + intervals.max().unwrap_or_default() + ARCHIVE_TIMEOUT;
    loop {
        match attempt().await {
            Err(error) if error.is::<NoBaseYet>() && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Returns the lag of the restored state, or fails if `request` does not accept it. `lag` is that of
/// the source's archive.
pub(super) fn check_lag(
    request: &RestoreRequest,
    lag: Option<ArchiveLag>,
    ReplayedDatabase { database, replay }: &ReplayedDatabase,
) -> anyhow::Result<Option<ArchiveLag>> {
    let lag = match (&replay.destination, request.target) {
        (Some(cell), RestoreTarget::Latest) => Some(ArchiveLag {
            time: replay.get_time().unwrap_or_default(),
            reason: format!("the database then moved to {cell}, which has not archived it"),
        }),
        (destination, RestoreTarget::Time(_)) if !replay.is_exact() => {
            let reason = match destination {
                Some(cell) => format!(
                    "the database then moved to {cell}, which has not archived the requested time"
                ),
                None => "it has a gap there, or commits that are not dated exactly".to_owned(),
            };
            let lag = ArchiveLag { time: replay.get_time().unwrap_or_default(), reason };
            return lag.require_acceptance(request.allows_stale_state).map(|()| Some(lag));
        }
        _ => lag.filter(|_| !replay.has_reached_deletion),
    };
    // Whoever names a lost cell as the source asks for what is left of it.
    let is_cell_lost = database.group.is_adopted || replay.destination.is_some();
    let is_accepted = request.allows_stale_state || (is_cell_lost && request.source_cell.is_some());
    lag.iter().try_for_each(|lag| lag.require_acceptance(is_accepted))?;
    Ok(lag)
}

/// An owner may commit for a moment after the cell map has lost the database.
fn has_ended(database: &ArchivedDatabase) -> bool {
    let tolerance = get_time_tolerance(&database.group.cell.settings);
    let deletion_time = database.get_state().deletion_time;
    deletion_time.is_some_and(|time| time + tolerance <= database.get_watermark().time)
}

/// Fails with the reason why the archive of `database` may lack a commit from before the call.
async fn wait_for_archive(
    config: &RegionConfig,
    request: &RestoreRequest,
    database: &ArchivedDatabase<'_>,
) -> anyhow::Result<()> {
    let (ArchivedDatabase { group, id }, cell) = (database, &database.group.cell.name);
    ensure!(!group.is_adopted, "the lost incarnation of {cell} has archived nothing later");
    let reader = CellReader::new(Network::connect(config, cell)?);
    let end_lsn = timeout(CELL_TIMEOUT, reader.read_log_end(group.history.id, group.id)).await;
    let Ok(end_lsn) = end_lsn else { bail!("{cell} does not answer") };
    let end_lsn = end_lsn.with_context(|| format!("the end of the log in {cell} is unknown"))?;
    let deadline = Instant::now() + group.cell.settings.get_archive_interval() + ARCHIVE_TIMEOUT;
    let mut archived_lsn = database.get_watermark().lsn;
    while archived_lsn < end_lsn {
        ensure!(
            !request.allows_stale_state && Instant::now() < deadline,
            "it ends at LSN {archived_lsn}, and the log at LSN {end_lsn}"
        );
        sleep(POLL_INTERVAL).await;
        if let Some(state) = group.history.load_head(group.id).await?.state
            && let Some(database) = state.databases.get(id)
        {
            archived_lsn = state.get_database_watermark(database).lsn;
        }
    }
    Ok(())
}

impl ArchiveLag {
    fn require_acceptance(&self, is_accepted: bool) -> anyhow::Result<()> {
        ensure!(is_accepted, "{self}; --allow-stale restores that state");
        Ok(())
    }
}

impl fmt::Display for ArchiveLag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, reason } = self;
        let seconds = Timestamp::now().duration_since(*time).as_secs();
        write!(
            formatter,
            "the archive may lack commits since {time} ({seconds} s ago), because {reason}"
        )
    }
}
