//! Compares the page files of release 0.1.0 with the log beside them.
//!
//! Replicas of a busy database have different checkpoints, and may have none of its newest pages in
//! common. Replay and an incremental copy would then both keep the older pages of a clone.

use std::path::Path;
use std::sync::Arc;

use celldb_protocol::commit::Commit;
use celldb_protocol::identity::GroupSample;
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{GroupId, Lsn, Record, RecordKind};
use celldb_storage::{FileDisk, LogOptions, LogStore, PageInspection};

use super::admission::Refusal;
use super::legacy::decode_truncate_lsn;
use super::page_sample::{PageSample, confirms_sample};

/// The records before a checkpoint that are compared with it, and the pages of each commit.
const COMPARED_RECORD_COUNT: u64 = 256;
const COMPARED_PAGE_COUNT: usize = 16;

/// Unconfirmed pages are removed only if this many replicas have later ones. One may be a clone's.
const MIN_LATER_COPY_COUNT: usize = 2;

/// Nothing confirms the pages of a group, and too few other replicas could replace them.
#[derive(Debug, thiserror::Error)]
#[error(
    "nothing confirms that the pages of group {0} belong to this cell; start the other log nodes, or \
     move `pages/` out of the data_dir and restart this node, which then copies its pages"
)]
pub(super) struct UnconfirmedPages(GroupId);

/// Fails if the pages of a group contradict its log. Otherwise it removes those that neither the log
/// nor one of `peer_samples` confirms, if enough other replicas have later ones, as a later truncation
/// of the log also shows. They are then copied whole. `is_complete` says that every peer has answered.
pub(super) fn remove_unverified_pages(
    [log_directory, page_directory]: [&Path; 2],
    own_sample: &PageSample,
    peer_samples: &[&PageSample],
    is_complete: bool,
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
            continue;
        }
        let is_confirmed = compare_with_log(&pages, &mut log, group, truncate_lsn)?;
        let Some(sample) = own_sample.get(&group).filter(|_| !is_confirmed) else { continue };
        let databases = Vec::from_iter(pages.list_databases());
        let others = || peer_samples.iter().filter_map(|sample| sample.get(&group));
        if databases.is_empty() || others().any(|other| confirms_sample(sample, &databases, other))
        {
            continue;
        }
        let is_later_copy = |other: &&GroupSample| {
            other.checkpoint_lsn > sample.checkpoint_lsn && other.max_unlisted_lsn.is_some()
        };
        match others().filter(is_later_copy).count() {
            MIN_LATER_COPY_COUNT.. => outdated_groups.push(group),
            // No other replica could replace these pages.
            0 if is_complete => {}
            _ => return Err(UnconfirmedPages(group).into()),
        }
    }
    for group in outdated_groups {
        tracing::warn!(%group, "removing pages that nothing confirms");
        PageInspection::remove_group(&disk, group)?;
    }
    Ok(())
}

/// Returns whether the log has a commit that confirms `pages`. Fails if one contradicts them.
fn compare_with_log(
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
    let mut is_confirmed = false;
    // Only the truncation is known to lie between two commits.
    for records in commits.skip(usize::from(previous_lsn > truncate_lsn)) {
        if pages.is_complete() && contradicts_commit(pages, records)? {
            return Err(Refusal::UnrelatedPages.into());
        }
        is_confirmed |= records.last().is_some_and(|last| last.kind == RecordKind::Final);
    }
    Ok(is_confirmed)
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
    use crate::identity::page_sample::tests::{
        Commits, build_records, sample_files, write_page_files,
    };

    /// Returns how many groups keep the pages of `page_commits`, or `None` after a refusal.
    fn count_kept_groups(
        page_commits: &Commits,
        log_commits: &Commits,
        truncate_lsn: u64,
        peer_commits: &[&Commits],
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

        let peer_samples = Vec::from_iter(peer_commits.iter().map(|commits| sample_files(commits)));
        let (directories, own_sample) =
            ([log_directory.path(), page_directory.path()], sample_files(page_commits));
        remove_unverified_pages(directories, &own_sample, &Vec::from_iter(&peer_samples), true)
            .ok()?;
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
            let group_count =
                count_kept_groups(page_commits, &commits, truncate_lsn, &[&commits, &commits[..1]]);
            assert_eq!(group_count, expected_group_count, "{page_commits:?}, {truncate_lsn}");
        }
    }

    /// Neither the log nor the sample of a later replica has the page that differs.
    #[test]
    fn rejects_clone_whose_checkpoint_is_at_truncation() {
        let (commits, clone_commits) = ([(1300..1301, 1), (600..900, 1)], [(1300..1301, 2)]);
        assert_eq!(count_kept_groups(&clone_commits, &commits, 2, &[&commits, &commits]), Some(0));
        assert_eq!(
            count_kept_groups(&clone_commits, &commits, 2, &[&commits, &commits[..1]]),
            None
        );
        assert_eq!(count_kept_groups(&clone_commits, &commits, 2, &[&commits]), None);
    }
}
