//! Deletes the objects that no restore inside the window needs.
//!
//! A database keeps the base from which a restore to the start of the window would begin, and all
//! later ones. A group keeps its segments from the oldest base that any of its databases keeps.
//! A base's manifest is deleted before its pages, and bases before segments, so an interrupted pass
//! leaves no base that looks usable but is not.

use std::convert::Infallible;
use std::time::Duration;

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;
use metrics::gauge;
use tokio::time::sleep;
use tracing::warn;

use crate::archiver::Archiver;
use crate::state::{ArchiveState, find_next_segment, get_current_time};
use crate::store::{Archive, get_segment_key};

/// A pass lists every object, so it is rare.
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_hours(6);

impl Archiver {
    pub async fn run_expiry(&self) -> Infallible {
        let (cell, window) = (&self.cell.name, self.cell.settings.get_restore_window());
        loop {
            let time = get_current_time();
            let result = async {
                let cutoff = find_cutoff(&self.archive, time, window).await?;
                expire_objects(&self.archive, cutoff).await.map(|()| cutoff)
            };
            match result.await {
                Ok(cutoff) => {
                    self.state.borrow_mut().trim_tombstones(cutoff);
                    gauge!("celldb_archive_expiry_time_seconds", "cell" => cell.clone())
                        .set(time.as_second() as f64);
                }
                Err(error) => warn!(cell, "cannot expire the archive: {error:#}"),
            }
            sleep(MAX_EXPIRY_INTERVAL.min(window / 4)).await;
        }
    }
}

/// Returns the start of the window. Deletion cannot be undone, so the store's clock must agree.
async fn find_cutoff(
    archive: &Archive,
    now: Timestamp,
    window: Duration,
) -> anyhow::Result<Timestamp> {
    let store_time = archive.read_state_time().await?;
    Ok(store_time.map_or(Timestamp::UNIX_EPOCH, |store_time| now.min(store_time) - window))
}

/// Keeps every time from `cutoff` on restorable. A group that fails does not hold the others back.
async fn expire_objects(archive: &Archive, cutoff: Timestamp) -> anyhow::Result<()> {
    // Restores read the stored state, which may be behind the archiver's own.
    let state = archive.read_state().await?;
    let mut result = Ok(());
    for &group in state.groups.keys() {
        result = result.and(expire_group(archive, &state, group, cutoff).await);
    }
    result
}

async fn expire_group(
    archive: &Archive,
    state: &ArchiveState,
    group: GroupId,
    cutoff: Timestamp,
) -> anyhow::Result<()> {
    let (segments, last_lsn) = (archive.list_segments(group).await?, state.groups[&group].last_lsn);
    let cutoff_lsn = find_next_segment(&segments, last_lsn, cutoff)
        .map_or(last_lsn, |segment| segment.first_lsn.previous());
    let mut unneeded_lsn = cutoff_lsn;
    for (&id, database) in state.databases.iter().filter(|(_, database)| database.group == group) {
        if database.is_expired(cutoff) {
            archive.delete_bases(id, None).await?;
        } else {
            unneeded_lsn = unneeded_lsn.min(expire_bases(archive, id, cutoff, cutoff_lsn).await?);
        }
    }
    let unneeded = segments.iter().filter(|segment| segment.last_lsn <= unneeded_lsn);
    archive.delete_objects(unneeded.map(|segment| get_segment_key(group, segment))).await
}

/// Returns the LSN after which the remaining bases of `database` need the log. Without any base,
/// that is zero, because its first one may be in progress.
async fn expire_bases(
    archive: &Archive,
    database: DatabaseId,
    cutoff: Timestamp,
    cutoff_lsn: Lsn,
) -> anyhow::Result<Lsn> {
    let mut first_kept = None;
    for name in archive.list_base_names(database).await? {
        let Some(base) = archive.find_base(&name).await? else { continue };
        if first_kept.is_some() && !base.is_usable(cutoff_lsn, Some(cutoff)) {
            break;
        }
        first_kept = Some((name, base.start_lsn));
    }
    let Some((name, start_lsn)) = first_kept else { return Ok(Lsn::ZERO) };
    archive.delete_bases(database, Some(&name)).await?;
    Ok(start_lsn)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::state::{ArchivedDatabase, Base, GroupState, Segment};
    use crate::store::BaseName;

    const GROUP: GroupId = GroupId(1);

    type BaseTimes = (u64, u64);

    fn build_time(second: u64) -> Timestamp {
        Timestamp::from_second(second as i64).unwrap()
    }

    /// One record commits per second, for 100 s, and a segment holds ten. Each entry of `databases`
    /// has a deletion time, and the start and end times of its bases.
    async fn build_archive(databases: &[(Option<u64>, &[BaseTimes])]) -> Archive {
        let (archive, mut state) =
            (Archive::new(Arc::new(InMemory::new()), 1), ArchiveState::default());
        let time = build_time(100);
        state.groups.insert(GROUP, GroupState { gap_end_lsn: Lsn::ZERO, last_lsn: Lsn(100), time });
        for start in (0..100).step_by(10) {
            let segment = Segment {
                first_lsn: Lsn(start + 1),
                last_lsn: Lsn(start + 10),
                start_time: build_time(start),
                end_time: build_time(start + 10),
                is_gap: false,
            };
            archive.write_object(&get_segment_key(GROUP, &segment), &()).await.unwrap();
        }
        for (database, &(deletion_time, bases)) in (1..).map(DatabaseId).zip(databases) {
            let entry = ArchivedDatabase {
                name: database.to_string(),
                group: GROUP,
                creation_time: build_time(0),
                deletion_time: deletion_time.map(build_time),
                last_base: None,
            };
            state.databases.insert(database, entry);
            for &(start, end) in bases {
                let (start_lsn, time) = (Lsn(start), build_time(end));
                let name = BaseName::new(database, start_lsn, build_time(start));
                let base = Base { start_lsn, max_page_lsn: Lsn(end), page_count: 1, time };
                archive.write_object(&name.get_chunk_key(0), &()).await.unwrap();
                archive.write_object(&name.get_manifest_key(), &base).await.unwrap();
            }
        }
        archive.write_state(&state).await.unwrap();
        archive
    }

    /// Returns the first LSN of the log, and the start LSNs of the bases of database 1.
    async fn expire_at(archive: &Archive, cutoff: u64) -> (Option<u64>, Vec<u64>) {
        expire_objects(archive, build_time(cutoff)).await.unwrap();
        let mut start_lsns = Vec::new();
        for name in archive.list_base_names(DatabaseId(1)).await.unwrap() {
            start_lsns.push(archive.find_base(&name).await.unwrap().unwrap().start_lsn.0);
        }
        assert_eq!(archive.list_keys("pages/1").await.unwrap().len(), start_lsns.len());
        let segments = archive.list_segments(GROUP).await.unwrap();

        (segments.first().map(|segment| segment.first_lsn.0), start_lsns)
    }

    #[tokio::test]
    async fn keeps_base_and_segments_for_start_of_window() {
        let archive = build_archive(&[(None, &[(10, 12), (40, 45), (70, 71)])]).await;
        assert_eq!(expire_at(&archive, 5).await, (Some(1), vec![10, 40, 70]));
        assert_eq!(expire_at(&archive, 44).await, (Some(11), vec![10, 40, 70]));
        // A restore to 47 s ends at LSN 40, and the second base has pages from after that.
        assert_eq!(expire_at(&archive, 47).await, (Some(11), vec![10, 40, 70]));
        assert_eq!(expire_at(&archive, 50).await, (Some(41), vec![40, 70]));
        // The newest state stays restorable however long the archiver has been stalled.
        assert_eq!(expire_at(&archive, 9000).await, (Some(71), vec![70]));
    }

    #[tokio::test]
    async fn keeps_log_for_deleted_database_until_window_has_passed() {
        let archive = build_archive(&[(Some(85), &[(20, 20)]), (None, &[(60, 60)])]).await;
        assert_eq!(expire_at(&archive, 85).await, (Some(21), vec![20]));
        assert_eq!(expire_at(&archive, 86).await, (Some(61), vec![]));
    }

    #[tokio::test]
    async fn continues_after_group_with_unreadable_manifest() {
        let archive = build_archive(&[(None, &[(60, 60)]), (None, &[(10, 10)])]).await;
        let mut state = archive.read_state().await.unwrap();
        state.groups.insert(GroupId(0), GroupState::default());
        state.databases.get_mut(&DatabaseId(2)).unwrap().group = GroupId(0);
        archive.write_state(&state).await.unwrap();
        let name = archive.list_base_names(DatabaseId(2)).await.unwrap().remove(0);
        archive.write_object(&name.get_manifest_key(), &()).await.unwrap();

        let error = expire_objects(&archive, build_time(90)).await.unwrap_err();
        assert!(error.to_string().starts_with("cannot read archive object "), "{error}");
        assert_eq!(archive.list_segments(GROUP).await.unwrap()[0].first_lsn, Lsn(61));
    }

    #[tokio::test]
    async fn ignores_local_clock_that_is_ahead_of_store() {
        let (archive, window) = (build_archive(&[]).await, Duration::from_hours(24));
        let cutoff = find_cutoff(&archive, get_current_time() + 100 * window, window).await;
        assert!(cutoff.unwrap() <= get_current_time() - window);
    }

    #[tokio::test]
    async fn keeps_log_while_first_base_may_be_in_progress() {
        let archive = build_archive(&[(None, &[(10, 10), (60, 60)]), (None, &[])]).await;
        assert_eq!(expire_at(&archive, 90).await, (Some(1), vec![60]));
    }
}
