//! Converts a page file of format 1, while the group serves.
//!
//! The old file lies below all runs and is never written. Compaction moves its pages, in key order,
//! into the oldest run, and each checkpoint returns their space to the file system.

use std::ops::Range;

use celldb_protocol::{Lsn, PAGE_SIZE};
use serde::{Deserialize, Serialize};

use super::Store;
use super::batch::{Location, RecordBatch};
use super::merge::{END_KEY, MergeStep, StepOutput};
use super::table::MAX_RECORD_COUNT;
use crate::pages::change::PageKey;
use crate::pages::files::LegacyLayout;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Migration {
    pub layout: LegacyLayout,
    /// The last checkpoint of the old file.
    pub sequence: u64,
    /// Replay stores the later changes again, even if the old file has them.
    pub max_lsn: Lsn,
    /// The pages before this key have been moved.
    pub next_key: PageKey,
}

impl Migration {
    pub(super) fn locate_page(&self, key: PageKey) -> Option<Location> {
        self.layout.find_offset(key).filter(|_| key >= self.next_key).map(Location::Legacy)
    }
}

impl Store {
    /// Returns the next step if `output_index` is the run of a migration.
    pub fn plan_migration_step(&self, output_index: usize, table_bytes: u64) -> Option<MergeStep> {
        let migration = self.migration.as_ref().filter(|_| output_index == 0)?;
        // Pages shrink to about half.
        let page_count = (2 * table_bytes as usize).div_ceil(PAGE_SIZE).min(MAX_RECORD_COUNT);
        let mut pages = migration.layout.list_pages(migration.next_key);
        let mut batch = RecordBatch::default();
        for (key, offset) in pages.by_ref().take(page_count) {
            if self.state.catalog.has_page(key) {
                batch.add_record(key, Location::Legacy(offset));
            }
        }
        Some(MergeStep {
            output: StepOutput::Rewritten { batch, max_lsn: migration.max_lsn, is_oldest: true },
            end_key: pages.next().map_or(END_KEY, |(key, _)| key),
        })
    }

    pub(super) fn advance_migration(&mut self, end_key: PageKey) {
        let Some(migration) = &mut self.migration else { return };
        let first_key = std::mem::replace(&mut migration.next_key, end_key);
        for (_, offset) in
            migration.layout.list_pages(first_key).take_while(|page| page.0 < end_key)
        {
            self.migrated_extents.insert(offset..offset + PAGE_SIZE as u64);
            self.retired_bytes += PAGE_SIZE as u64;
        }
        if end_key == END_KEY {
            (self.migration, self.files.legacy) = (None, None);
        }
    }

    /// Returns the parts of the old file that a manifest taken now does not need.
    pub fn take_migrated_extents(&mut self) -> Vec<Range<u64>> {
        let extents = std::mem::take(&mut self.migrated_extents).into_iter();
        extents.inspect(|extent| self.retired_bytes -= extent.end - extent.start).collect()
    }
}
