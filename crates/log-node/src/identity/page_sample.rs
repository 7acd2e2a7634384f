//! Compares the page files of release 0.1.0, which can be another mount than the log, between nodes.
//!
//! A checkpoint shows that each page had one content from the page's LSN up to its own. Replicas of
//! one history cannot differ on that, whenever they made their checkpoints.

use std::collections::BTreeMap;
use std::path::Path;

use celldb_protocol::identity::{GroupSample, PageVersion};
use celldb_protocol::page::{get_page_lsn, verify_page};
use celldb_protocol::{GroupId, Lsn, PageNumber};
use celldb_storage::{FileDisk, PageInspection};
use xxhash_rust::xxh3::xxh3_64;

/// Per group. The oldest databases are those that two checkpoints most likely share.
const SAMPLED_DATABASE_COUNT: usize = 3;
/// These hold the schema and the first tables. After them, one page per doubling is sampled.
const FIRST_PAGE_COUNT: PageNumber = 16;

pub(super) type PageSample = BTreeMap<GroupId, GroupSample>;

/// Samples the intact pages of every group in `page_directory`, except the cell map.
/// `lsn_bounds` has the first and the last LSN of each group in the log.
pub(super) fn sample_pages(
    page_directory: &Path,
    lsn_bounds: &BTreeMap<GroupId, (Lsn, Lsn)>,
) -> anyhow::Result<PageSample> {
    let (disk, mut sample) = (FileDisk::open(page_directory)?, PageSample::new());
    for group in PageInspection::list_groups(&disk)? {
        let Some(checkpoint) = PageInspection::open(&disk, group)? else { continue };
        let mut versions = Vec::new();
        for database in checkpoint.list_databases().take(SAMPLED_DATABASE_COUNT) {
            let later_pages = (FIRST_PAGE_COUNT.ilog2()..PageNumber::BITS).map(|shift| 1 << shift);
            for page_number in (0..FIRST_PAGE_COUNT).chain(later_pages) {
                let Some(page) = checkpoint.read_page(database, page_number)? else { break };
                if verify_page(&page, database, page_number) {
                    let (lsn, hash) = (get_page_lsn(&page), xxh3_64(&page));
                    versions.push(PageVersion { page: (database, page_number), lsn, hash });
                }
            }
        }
        if group != GroupId::MAP {
            let checkpoint_lsn = checkpoint.get_lsn();
            let is_in_log = lsn_bounds.get(&group).is_some_and(|(_, last)| *last >= checkpoint_lsn);
            sample.insert(group, GroupSample { checkpoint_lsn, is_in_log, versions });
        }
    }
    Ok(sample)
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
            GroupSample { checkpoint_lsn, is_in_log: false, versions: versions.collect() },
        )]
        .into()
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
