//! Compares the page files of release 0.1.0, which can be another mount than the log, between nodes.
//!
//! A checkpoint shows that each page had one content from the page's LSN up to its own. Replicas of
//! one history cannot differ on that, whenever they made their checkpoints.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use celldb_protocol::identity::{GroupSample, PageVersion};
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{GroupId, Lsn, PageNumber};
use celldb_storage::{FileDisk, PageInspection};
use xxhash_rust::xxh3::xxh3_64;

/// These hold the schema and the first tables of a database. After them, one page per doubling is
/// inspected.
const INSPECTED_PAGE_COUNT: PageNumber = 256;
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
        let (mut versions, mut is_intact) = (Vec::new(), checkpoint.is_complete());
        for database in checkpoint.list_databases() {
            let later_pages =
                (INSPECTED_PAGE_COUNT.ilog2()..PageNumber::BITS).map(|shift| 1 << shift);
            for page_number in (0..INSPECTED_PAGE_COUNT).chain(later_pages) {
                let Some(page) = checkpoint.read_page(database, page_number)? else { break };
                if verify_page(&page, database, page_number) {
                    let (lsn, hash) = (get_page_lsn(&page), xxh3_64(&page));
                    versions.push(PageVersion { page: (database, page_number), lsn, hash });
                } else {
                    is_intact = false;
                }
            }
        }
        let max_unlisted_lsn = Some(select_versions(&mut versions)).filter(|_| is_intact);
        let checkpoint_lsn = checkpoint.get_lsn();
        let is_in_log = lsn_bounds.get(&group).is_some_and(|(_, last)| *last >= checkpoint_lsn);
        sample.insert(group, GroupSample { checkpoint_lsn, is_in_log, versions, max_unlisted_lsn });
    }
    Ok(sample)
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
    let mut has_common_version = None;
    for (group, first) in first {
        let Some(second) = second.get(group).filter(|_| !first.versions.is_empty()) else {
            continue;
        };
        // The log is kept until every replica has checkpointed the group's first database.
        if second.versions.is_empty() && first.is_in_log {
            continue;
        }
        if lacks_version(first, second) || lacks_version(second, first) {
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
mod tests {
    use celldb_protocol::DatabaseId;

    use super::*;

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
        [(GroupId(1), GroupSample { checkpoint_lsn, is_in_log: false, versions, max_unlisted_lsn })]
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
