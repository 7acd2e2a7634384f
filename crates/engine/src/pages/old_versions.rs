//! The replaced versions of one database's pages that its open snapshots still see.
//!
//! Each version is stored once, and belongs to the newest snapshot that sees it. The cost of a commit
//! is therefore independent of the number of snapshots, which reaches hundreds during a backlog.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::{Lsn, Page, PageNumber};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Version;
use super::buffer::recycle_page;

struct OldVersion {
    /// The snapshots after the owner of the previous version, up to this one, see `page`.
    owner: Lsn,
    page: Arc<Page>,
}

struct OpenSnapshot {
    page_count: u32,
    /// The pages of which it owns a version.
    owned_pages: Vec<PageNumber>,
}

/// A snapshot is identified by its LSN.
#[derive(Default)]
pub(super) struct OldVersions {
    /// Oldest first.
    versions: FxHashMap<PageNumber, SmallVec<[OldVersion; 1]>>,
    snapshots: BTreeMap<Lsn, OpenSnapshot>,
    /// No version has a later owner, so most reads at the head need no search.
    max_owner: Lsn,
    version_count: usize,
}

impl OldVersions {
    pub fn add_snapshot(&mut self, Version { lsn, page_count }: Version) {
        self.snapshots.insert(lsn, OpenSnapshot { page_count, owned_pages: Vec::new() });
    }

    /// Iterates over the snapshots whose versions are in memory, oldest first.
    pub fn list_snapshots(&self) -> impl Iterator<Item = Lsn> {
        self.snapshots.keys().copied()
    }

    pub fn has_snapshot(&self, lsn: Lsn) -> bool {
        self.snapshots.contains_key(&lsn)
    }

    /// Counts the pages that have an old version.
    pub fn count_pages(&self) -> usize {
        self.versions.len()
    }

    pub fn count_versions(&self) -> usize {
        self.version_count
    }

    pub fn find_oldest_snapshot(&self) -> Option<Version> {
        let (&lsn, snapshot) = self.snapshots.first_key_value()?;
        Some(Version { lsn, page_count: snapshot.page_count })
    }

    /// Iterates over the replaced pages that the snapshot at `lsn` sees.
    pub fn list_pages(&self, lsn: Lsn) -> impl Iterator<Item = (PageNumber, &Arc<Page>)> {
        let page_numbers = self.versions.keys();
        page_numbers.filter_map(move |&number| Some((number, self.find_page(number, lsn)?)))
    }

    /// Returns the page as of the snapshot at `lsn`, if it has been replaced since.
    pub fn find_page(&self, page_number: PageNumber, lsn: Lsn) -> Option<&Arc<Page>> {
        if lsn > self.max_owner {
            return None;
        }
        let versions = self.versions.get(&page_number)?;
        let index = versions.partition_point(|version| version.owner < lsn);
        versions.get(index).map(|version| &version.page)
    }

    /// Keeps `page`, which is about to be replaced, for the snapshots before `end_lsn`. Returns
    /// `false` if none of them sees it.
    pub fn preserve_page(
        &mut self,
        page_number: PageNumber,
        page: &Arc<Page>,
        end_lsn: Lsn,
    ) -> bool {
        let newest = self.snapshots.range_mut(..end_lsn).next_back();
        let Some((&owner, snapshot)) =
            newest.filter(|(_, snapshot)| page_number < snapshot.page_count)
        else {
            return false;
        };
        let versions = self.versions.entry(page_number).or_default();
        let is_visible = versions.last().is_none_or(|previous| previous.owner < owner);
        if is_visible {
            versions.push(OldVersion { owner, page: page.clone() });
            self.max_owner = self.max_owner.max(owner);
            snapshot.owned_pages.push(page_number);
            self.version_count += 1;
        }
        is_visible
    }

    /// Passes the versions of the snapshot at `lsn` to the previous snapshot, if that sees them.
    /// Returns the number of the others, which are freed.
    pub fn remove_snapshot(&mut self, lsn: Lsn) -> usize {
        let Some(removed) = self.snapshots.remove(&lsn) else { return 0 };
        let mut previous = self.snapshots.range_mut(..lsn).next_back();
        let mut freed_count = 0;
        for page_number in removed.owned_pages {
            let versions =
                self.versions.get_mut(&page_number).expect("an owned page has a version");
            let index = versions.partition_point(|version| version.owner < lsn);
            if let Some((previous_lsn, snapshot)) = &mut previous
                && page_number < snapshot.page_count
                && versions[..index].last().is_none_or(|older| older.owner < **previous_lsn)
            {
                versions[index].owner = **previous_lsn;
                snapshot.owned_pages.push(page_number);
                continue;
            }
            recycle_page(versions.remove(index).page);
            freed_count += 1;
            if versions.is_empty() {
                self.versions.remove(&page_number);
            }
        }
        if self.snapshots.is_empty() {
            // An idle database keeps no allocation.
            (self.versions, self.snapshots) = Default::default();
        }
        self.version_count -= freed_count;
        freed_count
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::PAGE_SIZE;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn keeps_exactly_the_versions_that_full_copies_would_hold() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut old_versions, mut version_count) = (OldVersions::default(), 0);
        let mut head = vec![Arc::new([0; PAGE_SIZE])];
        let mut copies = Vec::<(Lsn, Vec<Arc<Page>>)>::new();
        for lsn in (0..2000).map(Lsn) {
            if random.random() {
                old_versions.add_snapshot(Version { lsn, page_count: head.len() as u32 });
                copies.push((lsn, head.clone()));
            }
            head.resize_with(1 + lsn.0 as usize / 100, || Arc::new([0; PAGE_SIZE]));
            let index = random.random_range(0..head.len());
            version_count +=
                usize::from(old_versions.preserve_page(index as u32, &head[index], lsn.next()));
            head[index] = Arc::new([0; PAGE_SIZE]);
            if random.random_range(0..20) < copies.len() {
                let (closed_lsn, _) = copies.remove(random.random_range(0..copies.len()));
                version_count -= old_versions.remove_snapshot(closed_lsn);
            }

            let mut visible_versions = std::collections::BTreeSet::new();
            for (snapshot_lsn, copy) in &copies {
                for (index, expected) in copy.iter().enumerate() {
                    let old_page = old_versions.find_page(index as u32, *snapshot_lsn);
                    assert!(
                        Arc::ptr_eq(old_page.unwrap_or(&head[index]), expected),
                        "page {index} at LSN {snapshot_lsn}"
                    );
                    visible_versions.extend(old_page.map(Arc::as_ptr));
                }
            }
            assert_eq!(version_count, visible_versions.len());
        }
    }
}
