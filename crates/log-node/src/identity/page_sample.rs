//! Compares the page files of release 0.1.0, which can be another mount than the log, between nodes.
//!
//! A checkpoint shows that each page had one content from the page's LSN up to its own. Replicas of
//! one history cannot differ on that, whenever they made their checkpoints.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use celldb_protocol::identity::{DatabaseDigest, GroupSample, PageVersion};
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{DatabaseId, GroupId, Lsn, PageNumber};
use celldb_storage::{FileDisk, PageInspection};
use xxhash_rust::xxh3::xxh3_64;

const PAGES_PER_READ: PageNumber = 1024;
/// Per group. The first pages of the oldest databases are those that two checkpoints most likely
/// share.
const OLDEST_DATABASE_COUNT: usize = 3;
const FIRST_PAGE_COUNT: PageNumber = 16;
/// Per group. The newest pages are those in which a clone of the cell differs from it.
const NEWEST_PAGE_COUNT: usize = 128;

pub(super) type PageSample = BTreeMap<GroupId, GroupSample>;

/// Samples the intact pages of every group in `page_directory`, except the cell map.
/// `lsn_bounds` has the first and the last LSN of each group in the log.
pub(super) fn sample_pages(
    page_directory: &Path,
    lsn_bounds: &BTreeMap<GroupId, (Lsn, Lsn)>,
) -> anyhow::Result<PageSample> {
    let (disk, mut sample) = (FileDisk::open(page_directory)?, PageSample::new());
    for group in PageInspection::list_groups(&disk)?.into_iter().filter(|id| *id != GroupId::MAP) {
        let Some(checkpoint) = PageInspection::open(&disk, group)? else { continue };
        let last_lsn = lsn_bounds.get(&group).map(|(_, last)| *last);
        sample.insert(group, sample_group(&checkpoint, last_lsn)?);
    }
    Ok(sample)
}

/// Reads every page. `last_lsn` is the end of the group's log.
fn sample_group(checkpoint: &PageInspection, last_lsn: Option<Lsn>) -> io::Result<GroupSample> {
    let checkpoint_lsn = checkpoint.get_lsn();
    let (mut versions, mut digests) = (Vec::new(), BTreeMap::new());
    let (mut max_unlisted_lsn, mut is_intact) = (Lsn::ZERO, checkpoint.is_complete());
    for database in checkpoint.list_databases() {
        let (mut digest, mut is_database_intact) =
            (DatabaseDigest::default(), checkpoint.is_complete());
        for first_page in (0..).step_by(PAGES_PER_READ as usize) {
            let pages = checkpoint.read_pages(database, first_page..first_page + PAGES_PER_READ)?;
            for (page_number, page) in (first_page..).zip(&pages) {
                if verify_page(page, database, page_number) {
                    let (lsn, hash) = (get_page_lsn(page), xxh3_64(page));
                    versions.push(PageVersion { page: (database, page_number), lsn, hash });
                    digest = DatabaseDigest {
                        max_lsn: digest.max_lsn.max(lsn),
                        hash: digest.hash ^ hash,
                    };
                } else {
                    is_database_intact = false;
                }
            }
            max_unlisted_lsn = max_unlisted_lsn.max(select_versions(&mut versions));
            if pages.len() < PAGES_PER_READ as usize {
                break;
            }
        }
        is_intact &= is_database_intact;
        if is_database_intact && digest.max_lsn <= checkpoint_lsn {
            digests.insert(database, digest);
        }
    }
    Ok(GroupSample {
        checkpoint_lsn,
        is_in_log: last_lsn >= Some(checkpoint_lsn),
        versions,
        max_unlisted_lsn: Some(max_unlisted_lsn).filter(|_| is_intact),
        digests,
    })
}

/// Keeps the first pages of the oldest databases, and the newest pages. Returns an LSN after which
/// it has removed none.
fn select_versions(versions: &mut Vec<PageVersion>) -> Lsn {
    let databases = BTreeSet::from_iter(versions.iter().map(|version| version.page.0));
    let oldest_databases = Vec::from_iter(databases.into_iter().take(OLDEST_DATABASE_COUNT));
    versions.sort_by_key(|version| Reverse(version.lsn));
    let mut older_versions = versions.split_off(NEWEST_PAGE_COUNT.min(versions.len()));
    let max_unlisted_lsn = older_versions.first().map_or(Lsn::ZERO, |version| version.lsn);
    older_versions.retain(|&PageVersion { page: (database, page_number), .. }| {
        oldest_databases.contains(&database)
            && (page_number < FIRST_PAGE_COUNT || page_number.is_power_of_two())
    });
    versions.append(&mut older_versions);
    max_unlisted_lsn
}

/// Returns whether `second` has a page version of `first` and contradicts none, or `None` if it
/// says nothing about them.
pub(super) fn compare_samples(first: &PageSample, second: &PageSample) -> Option<bool> {
    compare_groups(first.iter().filter_map(|(group, sample)| Some((sample, second.get(group)?))))
}

fn compare_groups<'a>(
    pairs: impl IntoIterator<Item = (&'a GroupSample, &'a GroupSample)>,
) -> Option<bool> {
    let mut has_common_version = None;
    for (first, second) in pairs.into_iter().filter(|(first, _)| !first.versions.is_empty()) {
        // The log is kept until every replica has checkpointed the group's first database.
        if second.versions.is_empty() && first.is_in_log {
            continue;
        }
        if lacks_version(first, second)
            || lacks_version(second, first)
            || has_other_digest(first, second)
        {
            return Some(false);
        }
        let has_common_version = has_common_version.get_or_insert(false);
        for left in &first.versions {
            let right = second.versions.iter().find(|right| {
                right.page == left.page
                    && left.lsn <= right.lsn.max(second.checkpoint_lsn)
                    && right.lsn <= left.lsn.max(first.checkpoint_lsn)
            });
            match right {
                Some(right) if right.hash != left.hash => return Some(false),
                _ => *has_common_version |= right.is_some(),
            }
        }
    }
    has_common_version
}

/// Returns whether `other` proves the content of all `databases` of `sample`. At one checkpoint, the
/// newest pages do, since they are what a clone has changed.
pub(super) fn confirms_sample(
    sample: &GroupSample,
    databases: &[DatabaseId],
    other: &GroupSample,
) -> bool {
    let has_same_digest = |database| {
        sample
            .digests
            .get(database)
            .is_some_and(|digest| other.digests.get(database) == Some(digest))
    };
    databases.iter().all(has_same_digest)
        || (sample.checkpoint_lsn == other.checkpoint_lsn
            && compare_groups([(sample, other)]) == Some(true))
}

/// Returns whether a database differs that has not changed between the two checkpoints.
fn has_other_digest(first: &GroupSample, second: &GroupSample) -> bool {
    let common_lsn = first.checkpoint_lsn.min(second.checkpoint_lsn);
    first.digests.iter().any(|(database, digest)| {
        (second.digests.get(database))
            .is_some_and(|other| digest.max_lsn.max(other.max_lsn) <= common_lsn && digest != other)
    })
}

/// Returns whether `later` has a page version that `earlier` would list if both had one history. In
/// the other direction, a missing page may have been removed in between.
fn lacks_version(earlier: &GroupSample, later: &GroupSample) -> bool {
    let Some(max_unlisted_lsn) = earlier.max_unlisted_lsn else { return false };
    earlier.checkpoint_lsn <= later.checkpoint_lsn
        && later.versions.iter().any(|version| {
            (max_unlisted_lsn.next()..=earlier.checkpoint_lsn).contains(&version.lsn)
                && earlier.versions.iter().all(|listed| listed.page != version.page)
        })
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Arc;

    use celldb_protocol::commit::CommitEncoder;
    use celldb_protocol::page::stamp_page;
    use celldb_protocol::{PAGE_SIZE, Record, RecordKind};
    use celldb_storage::{PageCommand, PageEvent, PageJob, PageOptions, PageService};

    use super::*;

    /// Each commit fills some pages with one byte.
    pub type Commits = [(std::ops::Range<PageNumber>, u8)];

    /// Creates a database of 1,500 pages at LSN 1, and then makes `commits`.
    pub fn build_records(commits: &Commits) -> Vec<Record> {
        let commits = [(0..1500, 0)].into_iter().chain(commits.iter().cloned());
        Vec::from_iter(commits.zip((1..).map(Lsn)).map(|((numbers, byte), lsn)| {
            let mut encoder = CommitEncoder::new(DatabaseId(1), 1500);
            for number in numbers {
                let mut page = [byte; PAGE_SIZE];
                stamp_page(&mut page, DatabaseId(1), number, lsn);
                encoder.add_page(number, None, &page);
            }
            Record::new(GroupId(1), lsn, RecordKind::Final, encoder.finish())
        }))
    }

    pub fn write_page_files(commits: &Commits) -> tempfile::TempDir {
        let (group, records, directory) =
            (GroupId(1), build_records(commits), tempfile::tempdir().unwrap());
        let (disk, last_lsn) =
            (FileDisk::open(directory.path()).unwrap(), Lsn(records.len() as u64));
        let options = PageOptions::from_limits(64 << 20, 1 << 30);
        let mut service = PageService::open(Arc::new(disk), options).unwrap();
        service.handle(PageCommand::AddGroup { group, peers: Vec::new() }).unwrap();
        service.handle(PageCommand::Apply { group, records }).unwrap();
        let (mut events, mut jobs) = (Vec::new(), Vec::new());
        let is_checkpoint = |event| matches!(event, PageEvent::Progress { progress, .. } if progress.checkpoint_lsn == last_lsn);
        while !events.drain(..).any(is_checkpoint) {
            jobs.drain(..).for_each(PageJob::run);
            service.handle(PageCommand::Tick).unwrap();
            service.poll(&mut events, &mut jobs).unwrap();
        }
        directory
    }

    pub fn sample_files(commits: &Commits) -> PageSample {
        sample_pages(write_page_files(commits).path(), &BTreeMap::new()).unwrap()
    }

    #[test]
    fn distinguishes_clone_that_differs_in_one_late_page() {
        let sample = sample_files(&[(1300..1301, 1), (600..900, 1)]);
        for (commits, expected) in [
            (&[(1300..1301, 1)][..], true),
            (&[(1300..1301, 1), (600..900, 1)], true),
            (&[(1300..1301, 1), (600..900, 1), (0..1, 2), (1200..1400, 2)], true),
            (&[(1300..1301, 1), (600..900, 2)], false),
            // The newest pages are the same.
            (&[(1300..1301, 2), (600..900, 1)], false),
        ] {
            let other = sample_files(commits);
            assert_eq!(compare_samples(&sample, &other), Some(expected), "{commits:?}");
            assert_eq!(compare_samples(&other, &sample), Some(expected), "{commits:?}");
        }
    }

    /// Each of `pages` is an LSN and a hash.
    fn build_sample(group: u16, checkpoint_lsn: u64, pages: &[(u64, u64)]) -> PageSample {
        let versions = (0..).zip(pages).map(|(page_number, &(lsn, hash))| PageVersion {
            page: (DatabaseId(1), page_number),
            lsn: Lsn(lsn),
            hash,
        });
        let checkpoint_lsn = Lsn(checkpoint_lsn);
        [(
            GroupId(group),
            GroupSample {
                checkpoint_lsn,
                is_in_log: false,
                versions: versions.collect(),
                max_unlisted_lsn: None,
                digests: [].into(),
            },
        )]
        .into()
    }

    /// Samples 10 databases of 50 pages from LSN 1, after `changes` of a database, a page and a hash.
    fn sample_after_changes(changes: &[(u64, PageNumber, u64)]) -> PageSample {
        let pages =
            (0..500).map(|index| ((DatabaseId(index / 50), index as PageNumber % 50), (Lsn(1), 0)));
        let changed_pages =
            (changes.iter().zip(2..)).map(|(&(database, page_number, hash), lsn)| {
                ((DatabaseId(database), page_number), (Lsn(lsn), hash))
            });
        let pages = BTreeMap::from_iter(pages.chain(changed_pages)).into_iter();
        let mut versions =
            pages.map(|(page, (lsn, hash))| PageVersion { page, lsn, hash }).collect();
        let max_unlisted_lsn = Some(select_versions(&mut versions));
        let checkpoint_lsn = Lsn(1 + changes.len() as u64);
        [(
            GroupId(1),
            GroupSample {
                checkpoint_lsn,
                is_in_log: false,
                versions,
                max_unlisted_lsn,
                digests: [].into(),
            },
        )]
        .into()
    }

    #[test]
    fn distinguishes_clone_that_differs_only_in_newer_databases() {
        let sample = sample_after_changes(&[(7, 20, 1), (8, 30, 1)]);
        for (changes, expected) in [
            (&[(7, 20, 1)][..], true),
            (&[(7, 20, 1), (8, 30, 1), (8, 30, 2), (9, 40, 2)], true),
            (&[(7, 20, 1), (8, 30, 2)], false),
            (&[(7, 20, 1), (9, 40, 2)], false),
            (&[(9, 40, 2)], false),
        ] {
            let other = sample_after_changes(changes);
            assert_eq!(compare_samples(&sample, &other), Some(expected), "{changes:?}");
            assert_eq!(compare_samples(&other, &sample), Some(expected), "{changes:?}");
        }
    }

    #[test]
    fn distinguishes_later_checkpoint_from_other_history() {
        let sample = build_sample(1, 10, &[(2, 100), (8, 101)]);
        for (other, expected) in [
            (build_sample(1, 20, &[(2, 100), (11, 102)]), Some(true)),
            (build_sample(1, 7, &[(2, 100), (5, 102)]), Some(true)),
            (build_sample(1, 20, &[(2, 100), (10, 102)]), Some(false)),
            (build_sample(1, 8, &[(2, 100), (5, 102)]), Some(false)),
            (build_sample(1, 20, &[(12, 103)]), Some(false)),
            (build_sample(2, 10, &[(2, 100)]), None),
        ] {
            assert_eq!(compare_samples(&sample, &other), expected, "{other:?}");
            assert_eq!(compare_samples(&other, &sample), expected, "{other:?}");
        }
    }
}
