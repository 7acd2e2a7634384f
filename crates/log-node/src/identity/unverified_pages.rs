//! Compares the page files of release 0.1.0 with the log beside them.
//!
//! Replicas of a busy database have different checkpoints, and may have none of its newest pages in
//! common. Replay and an incremental copy would then both keep the older pages of a clone.

use std::path::Path;
use std::sync::Arc;

use celldb_protocol::commit::Commit;
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{GroupId, Lsn, Record, RecordKind};
use celldb_storage::{FileDisk, LogOptions, LogStore, PageInspection};

use super::admission::Refusal;
use super::legacy::decode_truncate_lsn;

/// The records before a checkpoint that are compared with it, and the pages of each commit.
const COMPARED_RECORD_COUNT: u64 = 256;
const COMPARED_PAGE_COUNT: usize = 16;

/// Fails if the pages of a group contradict its log. Otherwise it removes those that are older than the
/// log's truncation, which shows that enough other replicas have later ones. They are then copied whole.
pub(super) fn remove_unverified_pages(
    log_directory: &Path,
    page_directory: &Path,
) -> anyhow::Result<()> {
    let (log_disk, disk) = (FileDisk::open(log_directory)?, FileDisk::open(page_directory)?);
    // Nothing is appended, so the limit does not matter.
    let (mut log, _) = LogStore::open(Arc::new(log_disk), LogOptions::from_limit(u64::MAX))?;
    let mut outdated_groups = Vec::new();
    for group in PageInspection::list_groups(&disk)? {
        let Some((pages, metadata)) =
            PageInspection::open(&disk, group)?.zip(log.get_metadata(group))
        else {
            continue;
        };
        let truncate_lsn = decode_truncate_lsn(&metadata)?;
        if pages.get_lsn() < truncate_lsn {
            outdated_groups.push(group);
        } else if contradicts_log(&pages, &mut log, group, truncate_lsn)? {
            return Err(Refusal::UnrelatedPages.into());
        }
    }
    for group in outdated_groups {
        tracing::warn!(%group, "removing pages that are older than the log");
        PageInspection::remove_group(&disk, group)?;
    }
    Ok(())
}

fn contradicts_log(
    pages: &PageInspection,
    log: &mut LogStore,
    group: GroupId,
    truncate_lsn: Lsn,
) -> anyhow::Result<bool> {
    let last_lsn = pages.get_lsn().min(log.get_commit_lsn(group));
    let previous_lsn = Lsn(last_lsn.0.saturating_sub(COMPARED_RECORD_COUNT)).max(truncate_lsn);
    let records =
        log.read_records(group, previous_lsn.next(), last_lsn, usize::MAX).unwrap_or_default();
    let commits = records.split_inclusive(|record| record.kind != RecordKind::Partial);
    // Only the truncation is known to lie between two commits.
    for records in commits.skip(usize::from(previous_lsn > truncate_lsn)) {
        if pages.is_complete() && contradicts_commit(pages, records)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the commit in `records` changes an intact page that has no later change.
fn contradicts_commit(pages: &PageInspection, records: &[Record]) -> anyhow::Result<bool> {
    let Some(last) = records.last().filter(|last| last.kind == RecordKind::Final) else {
        return Ok(false);
    };
    let payload = Vec::from_iter(records.iter().map(|record| &record.payload[..])).concat();
    let Ok(commit) = Commit::decode(&payload) else { return Ok(false) };
    let database = commit.database;
    for delta in commit.map_while(Result::ok).take(COMPARED_PAGE_COUNT) {
        let Some(page) = pages.read_page(database, delta.page_number)? else { continue };
        let mut changed_page = page;
        if verify_page(&page, database, delta.page_number)
            && get_page_lsn(&page) <= last.lsn
            && delta.apply(&mut changed_page).is_ok()
            && changed_page != page
        {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use celldb_protocol::Epoch;
    use celldb_protocol::encoding::encode;
    use celldb_protocol::log::Incarnations;

    use super::*;
    use crate::identity::page_sample::compare_samples;
    use crate::identity::page_sample::tests::{
        Commits, build_records, sample_files, write_page_files,
    };

    /// Returns how many groups keep the pages of `page_commits`, or `None` after a refusal.
    fn count_kept_groups(
        page_commits: &Commits,
        log_commits: &Commits,
        truncate_lsn: u64,
    ) -> Option<usize> {
        let (log_directory, page_directory) =
            (tempfile::tempdir().unwrap(), write_page_files(page_commits));
        let disk = Arc::new(FileDisk::open(log_directory.path()).unwrap());
        let (mut log, _) = LogStore::open(disk, LogOptions::from_limit(1 << 30)).unwrap();
        let history = Vec::<(Epoch, Lsn)>::new();
        let metadata = (0u8, Epoch::default(), history, Incarnations::default(), Lsn(truncate_lsn));
        log.put_metadata(GroupId(1), encode(&metadata).into());
        let records = build_records(log_commits);
        log.append_records(GroupId(1), &records[1..], Lsn(records.len() as u64));
        let result = log.start_flush().unwrap().run();
        log.finish_flush(result).unwrap();
        drop(log);

        remove_unverified_pages(log_directory.path(), page_directory.path()).ok()?;
        let disk = FileDisk::open(page_directory.path()).unwrap();
        Some(PageInspection::list_groups(&disk).unwrap().len())
    }

    #[test]
    fn refuses_pages_that_contradict_log_and_removes_those_behind_it() {
        let commits = [(1300..1301, 1), (7..8, 1), (1300..1301, 2)];
        for (page_commits, truncate_lsn, expected_group_count) in [
            (&commits[..], 1, Some(1)),
            (&commits[..1], 1, Some(1)),
            (&commits[..1], 2, Some(1)),
            (&commits[..1], 3, Some(0)),
            (&[(1300..1301, 2)], 1, None),
            (&[(1299..1300, 1)], 1, None),
        ] {
            let group_count = count_kept_groups(page_commits, &commits, truncate_lsn);
            assert_eq!(group_count, expected_group_count, "{page_commits:?}, {truncate_lsn}");
        }
    }

    /// A known limit: neither the log nor the sample of a later replica has the page that differs.
    #[test]
    #[should_panic(expected = "adopted the clone's pages")]
    fn rejects_clone_whose_checkpoint_is_at_truncation() {
        let (commits, clone_commits) = ([(1300..1301, 1), (600..900, 1)], [(1300..1301, 2)]);
        let verdict = compare_samples(&sample_files(&clone_commits), &sample_files(&commits));
        let group_count = count_kept_groups(&clone_commits, &commits, 2);
        assert_ne!((verdict, group_count), (Some(true), Some(1)), "adopted the clone's pages");
    }
}
