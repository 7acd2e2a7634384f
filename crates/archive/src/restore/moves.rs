//! Follows a database through its moves. One that stays in a cell only briefly has no base there, so
//! its state comes from the log of the copy, once the records prove that copy whole.

use std::mem;

use celldb_config::RegionConfig;

use super::namesakes::ArchivedDatabase;
use super::rebuild::{ProgressCallback, Rebuild};
use super::replay::Replay;
use super::source::{Source, find_destination, find_origin};
use super::{RestoreRequest, RestoreTarget};

/// Bounds a chain of moves, which could be a cycle because a rebuilt cell reuses identifiers.
const MAX_MOVE_COUNT: usize = 32;

/// A whole state of `database`, at the target or before its move.
pub(super) struct ReplayedDatabase<'a> {
    pub database: ArchivedDatabase<'a>,
    pub replay: Replay,
}

/// Returns whether a `replay` from a base has every page. Only a whole database can move on.
pub(super) fn is_whole_from_base(database: &ArchivedDatabase, replay: &Replay) -> bool {
    let first_lsn = database.get_state().get_first_whole_lsn();
    replay.destination.is_some() || first_lsn.is_some_and(|lsn| replay.get_last_lsn() >= lsn)
}

/// Rebuilds a `source` whose bases do not show that it is whole at the target. The result is a state
/// of an origin if that is recent enough, or if the cell was lost before the copy was archived.
pub(super) async fn replay_arrival<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    source: &Source<'a>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<Option<ReplayedDatabase<'a>>> {
    if matches!(request.target, RestoreTarget::Lsn(_)) {
        return Ok(None);
    }
    let (mut database, mut unproven_copies) = (source.database.clone(), Vec::new());
    let mut state = loop {
        let origin = find_origin(config, request, &database).await?;
        let has_moved = origin.is_some() || database.find_destination().is_some();
        if !has_moved || unproven_copies.len() > MAX_MOVE_COUNT {
            return Ok(None);
        }
        let rebuild = Rebuild::start(&database, request).await?;
        let (replay, is_whole) = replay_placement(&database, rebuild, report_progress).await?;
        if is_whole || (origin.is_some() && replay.has_changed_page) {
            break ReplayedDatabase { database, replay };
        }
        let Some(origin) = origin else { return Ok(None) };
        let database = mem::replace(&mut database, origin);
        unproven_copies.push(ReplayedDatabase { database, replay });
    };
    while let Some(copy) = unproven_copies.pop() {
        if !has_moved_pages(&copy.replay, &state.replay)? {
            let is_lost = matches!(request.target, RestoreTarget::Latest)
                && unproven_copies.is_empty()
                && copy.database.group.is_adopted
                && copy.database.get_state().deletion_time.is_none();
            advance_origin_time(request, &mut state.replay, copy, report_progress).await?;
            let is_valid = state.replay.is_within_tolerance()
                || (is_lost && state.replay.destination.is_some());
            return Ok((is_valid && source.possible_successor.is_none()).then_some(state));
        }
        state = copy;
    }
    Ok(Some(state))
}

/// Continues `state` in the destinations of its moves, up to a requested time.
pub(super) async fn replay_destinations<'a>(
    config: &'a RegionConfig,
    request: &RestoreRequest,
    mut state: ReplayedDatabase<'a>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<ReplayedDatabase<'a>> {
    for _ in 0..MAX_MOVE_COUNT {
        let (RestoreTarget::Time(time), Some(cell)) = (request.target, &state.replay.destination)
        else {
            break;
        };
        let database = find_destination(config, request, &state.database, cell).await?;
        // The archive of a lost cell will never reach that time.
        let is_lost = database.group.is_adopted && database.get_watermark().time < time;
        if is_lost && state.replay.is_within_tolerance() {
            break;
        }
        let rebuild = Rebuild::start(&database, request).await?;
        let (replay, is_whole) = replay_placement(&database, rebuild, report_progress).await?;
        let is_whole =
            is_whole || replay.has_changed_page || has_moved_pages(&replay, &state.replay)?;
        let copy = ReplayedDatabase { database, replay };
        if !is_whole {
            advance_origin_time(request, &mut state.replay, copy, report_progress).await?;
            break;
        }
        state = copy;
    }
    Ok(state)
}

/// The archive of an unfinished `copy` may date the cutover more closely than that of its `origin`.
/// If the copy's later records complete it to the pages of `origin`, no client had changed it yet.
async fn advance_origin_time(
    request: &RestoreRequest,
    origin: &mut Replay,
    ReplayedDatabase { database, replay }: ReplayedDatabase<'_>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<()> {
    if origin.is_exact() || !replay.is_within_tolerance() || !origin.may_have_moved_after(&replay) {
        return Ok(());
    }
    let mut rebuild = Rebuild::start(&database, request).await?;
    rebuild.is_limited_to_copied_pages = true;
    let (finished_replay, _) = replay_placement(&database, rebuild, report_progress).await?;
    if has_moved_pages(&finished_replay, origin)? {
        origin.adopt_time(&replay);
    }
    Ok(())
}

/// Replays `database` from a base, or else from its first archived record. Also returns whether its
/// own archive proves the result whole.
async fn replay_placement(
    database: &ArchivedDatabase<'_>,
    rebuild: Rebuild<'_>,
    report_progress: ProgressCallback<'_>,
) -> anyhow::Result<(Replay, bool)> {
    if let Some(base) = rebuild.load_newest_base(report_progress).await? {
        let replay = rebuild.replay_log(base, report_progress).await?;
        let is_whole = is_whole_from_base(database, &replay);
        return Ok((replay, is_whole));
    }
    let replay = rebuild.replay_log(rebuild.load_empty_base().await?, report_progress).await?;
    // Without a page, no verification would notice that the log lacks the earlier commits.
    let is_whole = replay.destination.is_some() && replay.image.page_count > 0;
    Ok((replay, is_whole))
}

/// Returns whether `origin` has ended with a move, and `copy` has had exactly its pages. The new owner's
/// first commits may be whole pages like those of the move, such as a header.
fn has_moved_pages(copy: &Replay, origin: &Replay) -> anyhow::Result<bool> {
    Ok(origin.destination.is_some() && copy.has_reached_content(&origin.image)?)
}
