//! Deletes the objects that no restore inside the window needs.
//!
//! A database keeps the base from which a restore to the start of the window would begin, and
//! everything later. A base's manifest is deleted before its pages, and bases before the log, so an
//! interrupted pass leaves no base that looks usable but is not.

use std::time::Duration;

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;

use crate::format::History;
use crate::format::base::BaseName;
use crate::format::batch::Span;
use crate::format::state::{GroupState, SegmentName};
use crate::store::StoreResult;

/// Sorts after every base.
const END_OF_BASES: BaseName = BaseName { start_lsn: Lsn(u64::MAX), start_time: Timestamp::MAX };

/// Returns the start of the window. Deletion cannot be undone, so the store's clock must agree.
pub(super) fn find_cutoff(now: Timestamp, store_time: Timestamp, window: Duration) -> Timestamp {
    now.min(store_time) - window
}

/// Returns a cutoff that precedes the doubtful times of `state`, unless `cutoff` follows them.
pub(super) fn avoid_doubtful_times(state: &GroupState, cutoff: Timestamp) -> Timestamp {
    let ranges = state.doubtful_times.iter().filter(|times| cutoff <= *times.end());
    ranges.map(|times| *times.start()).fold(cutoff, Ord::min)
}

/// Returns the cutoff of one database. One that has moved is also the start of every state that its
/// destination has archived before its first base, which an outage of up to twice `retention` delays.
pub(super) fn find_database_cutoff(
    state: &GroupState,
    id: DatabaseId,
    cutoff: Timestamp,
    retention: Duration,
) -> Timestamp {
    let move_time =
        state.databases[&id].deletion_time.filter(|_| state.destinations.contains_key(&id));
    move_time.map_or(cutoff, |time| cutoff.min(time).max(cutoff - 2 * retention))
}

/// Returns the base from which a restore of `id` to `cutoff` would begin, if its manifest is intact.
pub(super) async fn find_first_needed_base(
    history: &History,
    state: &GroupState,
    id: DatabaseId,
    cutoff: Timestamp,
) -> StoreResult<Option<BaseName>> {
    let max_lsn = state.get_database_watermark(&state.databases[&id]).lsn;
    match history.find_newest_base(id, max_lsn, cutoff).await {
        Err(error) if error.concerns_one_object() => Ok(None),
        base => Ok(base?.map(|(name, _)| name)),
    }
}

/// Keeps every time of `id` from `cutoff` on restorable, and returns the LSN up to which its bases
/// need no log. Before it deletes anything, it passes the first remaining base to `keep_base`.
pub(super) async fn expire_database(
    history: &History,
    state: &GroupState,
    id: DatabaseId,
    cutoff: Timestamp,
    keep_base: impl AsyncFnOnce(BaseName),
) -> StoreResult<Lsn> {
    let database = &state.databases[&id];
    let max_upload_time = if database.is_expired(cutoff) { Timestamp::MAX } else { cutoff };
    for store in [history.open_pages(id), history.open_changes(id)] {
        store.delete_interrupted_uploads(max_upload_time).await?;
    }
    let mut first_kept = END_OF_BASES;
    if !database.is_expired(cutoff) {
        match find_first_needed_base(history, state, id, cutoff).await? {
            Some(name) => first_kept = name,
            None => {
                return Ok(history
                    .list_base_names(id)
                    .await?
                    .first()
                    .unwrap_or(&first_kept)
                    .start_lsn);
            }
        }
        keep_base(first_kept).await;
    }
    let first_key = first_kept.format_key();
    for store in [history.open_bases(id), history.open_pages(id)] {
        store.delete_matching_objects(|key| *key < *first_key).await?;
    }
    let is_unneeded = |span: Span| span.last_lsn <= first_kept.start_lsn;
    let is_match = |key: &str| Span::parse_key(key).is_some_and(is_unneeded);
    history.open_changes(id).delete_matching_objects(is_match).await?;
    Ok(first_kept.start_lsn)
}

/// Deletes the segments that `old_state` had compacted, and those that no head had come to name.
pub(super) async fn expire_segments(
    history: &History,
    group: GroupId,
    old_state: &GroupState,
) -> StoreResult {
    let is_unneeded = |name: SegmentName| {
        name.sequence <= old_state.sequence
            && old_state.segments.iter().all(|entry| entry.name != name)
    };
    let is_match = |key: &str| SegmentName::parse_key(key).is_some_and(is_unneeded);
    history.open_segments(group).delete_matching_objects(is_match).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HistoryId;
    use crate::format::base::Base;
    use crate::format::state::{DatabaseState, LogCursor, SegmentEntry};
    use crate::store::Store;

    const DATABASE: DatabaseId = DatabaseId(1);

    fn build_time(second: u64) -> Timestamp {
        Timestamp::from_second(second as i64).unwrap()
    }

    /// One record commits per second, for 100 s, and an object holds ten. `bases` has the start and
    /// end time of each base.
    async fn build_archive(
        deletion_time: Option<u64>,
        bases: &[(u64, u64)],
    ) -> (History, GroupState) {
        let history = History::new(&Store::open_in_memory(), HistoryId(1));
        for start in (0..100).step_by(10) {
            let span = Span { previous_lsn: Lsn(start), last_lsn: Lsn(start + 10) };
            history.open_changes(DATABASE).write_object(&span.format_key(), &()).await.unwrap();
        }
        for &(start, end) in bases {
            let (start_lsn, time) = (Lsn(start), build_time(end));
            let name = BaseName { start_lsn, start_time: build_time(start) };
            let base = Base { start_lsn, max_page_lsn: Lsn(end), page_count: 1, time };
            history
                .open_pages(DATABASE)
                .write_object(&name.format_chunk_key(0), &())
                .await
                .unwrap();
            history.open_bases(DATABASE).write_object(&name.format_key(), &base).await.unwrap();
        }
        let deletion_time = deletion_time.map(build_time);
        let databases = [(DATABASE, DatabaseState { deletion_time, ..Default::default() })].into();
        (history, GroupState { cursor: LogCursor::new(Lsn(100)), databases, ..Default::default() })
    }

    /// Returns the first LSN of the log, and the start LSNs of the bases.
    async fn expire_at(
        (history, state): &(History, GroupState),
        cutoff: u64,
    ) -> (Option<u64>, Vec<u64>) {
        expire_database(history, state, DATABASE, build_time(cutoff), async |_| {}).await.unwrap();
        let names = history.list_base_names(DATABASE).await.unwrap();
        assert_eq!(history.open_pages(DATABASE).list_objects().await.unwrap().len(), names.len());
        let objects = history.open_changes(DATABASE).list_objects().await.unwrap();
        let first_span = objects.first().and_then(|object| Span::parse_key(&object.key));
        let start_lsns = names.iter().map(|name| name.start_lsn.0).collect();
        (first_span.map(|span| span.previous_lsn.next().0), start_lsns)
    }

    #[tokio::test]
    async fn keeps_base_and_log_for_start_of_window() {
        let archive = build_archive(None, &[(10, 12), (40, 45), (70, 71)]).await;
        assert_eq!(expire_at(&archive, 5).await, (Some(1), vec![10, 40, 70]));
        assert_eq!(expire_at(&archive, 44).await, (Some(11), vec![10, 40, 70]));
        assert_eq!(expire_at(&archive, 45).await, (Some(41), vec![40, 70]));
        // The newest state stays restorable however long the archiver has been stalled.
        assert_eq!(expire_at(&archive, 9000).await, (Some(71), vec![70]));
    }

    #[tokio::test]
    async fn keeps_deleted_database_until_window_has_passed() {
        let archive = build_archive(Some(85), &[(20, 20)]).await;
        assert_eq!(expire_at(&archive, 85).await, (Some(21), vec![20]));
        assert_eq!(expire_at(&archive, 86).await, (None, vec![]));
    }

    #[tokio::test]
    async fn keeps_last_state_of_moved_database_for_an_outage_of_its_destination() {
        let mut archive = build_archive(Some(85), &[(20, 20), (70, 70)]).await;
        archive.1.destinations.insert(DATABASE, ("cell2".into(), DatabaseId(7)));
        for (cutoff, expected) in
            [(80, (Some(71), vec![70])), (105, (Some(71), vec![70])), (106, (None, vec![]))]
        {
            let cutoff = find_database_cutoff(
                &archive.1,
                DATABASE,
                build_time(cutoff),
                Duration::from_secs(10),
            );
            assert_eq!(expire_at(&archive, cutoff.as_second() as u64).await, expected);
        }
    }

    #[tokio::test]
    async fn keeps_earlier_base_beside_unreadable_manifest() {
        let archive = build_archive(None, &[(10, 10), (60, 60)]).await;
        let key = archive.0.list_base_names(DATABASE).await.unwrap()[1].format_key();
        archive.0.open_bases(DATABASE).write_object(&key, &()).await.unwrap();
        assert_eq!(expire_at(&archive, 90).await, (Some(1), vec![10, 60]));
    }

    #[tokio::test]
    async fn keeps_log_while_first_base_may_be_in_progress() {
        assert_eq!(expire_at(&build_archive(None, &[]).await, 90).await, (Some(1), vec![]));
    }

    #[test]
    fn ignores_local_clock_that_is_ahead_of_store() {
        let window = Duration::from_secs(10);
        assert_eq!(find_cutoff(build_time(9000), build_time(100), window), build_time(90));
        assert_eq!(find_cutoff(build_time(50), build_time(100), window), build_time(40));
    }

    #[tokio::test]
    async fn keeps_segments_that_any_later_head_may_name() {
        let (history, group) = (History::new(&Store::open_in_memory(), HistoryId(1)), GroupId(1));
        let names = [(4, 0), (5, 0), (5, 1), (6, 0)]
            .map(|(sequence, nonce)| SegmentName { sequence, nonce });
        let store = history.open_segments(group);
        for name in names {
            store.write_object(&name.format_key(), &()).await.unwrap();
        }
        let (time, databases) = (build_time(0), [].into());
        let segments = vec![SegmentEntry { name: names[1], time, byte_count: 0, databases }];
        let state = GroupState { sequence: 5, segments, ..GroupState::default() };
        expire_segments(&history, group, &state).await.unwrap();
        let keys = store.list_objects().await.unwrap().into_iter().map(|object| object.key);
        assert_eq!(Vec::from_iter(keys), [names[1].format_key(), names[3].format_key()]);
    }
}
