//! A group's stored pages: a log-structured merge tree in one file.
//!
//! Each flush adds a sorted run of images and patches. A page is its newest image with the later
//! patches on top, so storing a change needs no read. Merges keep the runs few and remove garbage.

mod batch;
mod index;
mod index_cache;
mod locate;
mod merge;
mod migration;
mod policy;
mod record;
mod run;
mod space;
mod table;
mod usage;

use std::io;
use std::sync::Arc;

use celldb_protocol::DatabaseId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub use self::batch::RecordBatch;
pub use self::index_cache::IndexCache;
pub use self::locate::Locator;
pub use self::merge::{MergeStep, StepOutput};
pub use self::migration::Migration;
pub use self::policy::MergeUrgency;
use self::run::Run;
use self::space::SpaceMap;
pub use self::table::{EncodedTable, MAX_RECORD_COUNT, Table, TableBuilder};
use self::usage::Usage;
use super::change::PageKey;
use super::state::GroupState;
use crate::DiskFile;
use crate::disk::BLOCK_SIZE;

#[derive(Clone)]
pub struct StoreFiles {
    pub tables: Arc<dyn DiskFile>,
    /// The source of a [`Migration`].
    pub legacy: Option<Arc<dyn DiskFile>>,
}

/// What a manifest says about a [`Store`]. It keeps the extents of its tables from being reused.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StoreSnapshot {
    pub state: Arc<GroupState>,
    runs: Vec<Run>,
    pub migration: Option<Migration>,
}

impl StoreSnapshot {
    pub fn from_migration(state: GroupState, migration: Migration) -> StoreSnapshot {
        StoreSnapshot {
            state: state.into(),
            runs: vec![Run::default()],
            migration: Some(migration),
        }
    }

    pub fn get_min_file_length(&self) -> u64 {
        let tables = self.runs.iter().flat_map(Run::list_tables);
        tables.map(|table| table.get_extent().end).max().unwrap_or(0)
    }
}

pub struct Store {
    pub files: StoreFiles,
    /// The group's state at the newest flush, which the runs represent.
    pub state: Arc<GroupState>,
    pub space: SpaceMap,
    /// Oldest first.
    runs: Vec<Run>,
    /// The sum of `runs`.
    usage: Usage,
    migration: Option<Migration>,
    file_length: u64,
    /// Tables that are in no run, but possibly in a snapshot or a read.
    retired_tables: Vec<Arc<Table>>,
    migrated_extents: RangeSet<u64>,
    /// The size of `retired_tables` and `migrated_extents`.
    retired_bytes: u64,
    /// Since the last snapshot.
    has_changed: bool,
    /// That of the last [`Self::plan_merge`], unless the store has changed since.
    planned_urgency: Option<MergeUrgency>,
}

impl Store {
    pub fn open(snapshot: &StoreSnapshot, files: StoreFiles) -> io::Result<Store> {
        let file_length = files.tables.get_length()?;
        let tables = snapshot.runs.iter().flat_map(Run::list_tables);
        let runs = Vec::from_iter(snapshot.runs.iter().map(Run::recount_usage));
        Ok(Store {
            files,
            state: snapshot.state.clone(),
            space: SpaceMap::new(tables.map(|table| table.get_extent()), file_length),
            usage: runs.iter().map(Run::get_usage).sum(),
            runs,
            migration: snapshot.migration.clone(),
            file_length,
            retired_tables: Vec::new(),
            migrated_extents: RangeSet::new(),
            retired_bytes: 0,
            has_changed: false,
            planned_urgency: None,
        })
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub fn take_snapshot(&mut self) -> StoreSnapshot {
        self.has_changed = false;
        let (state, runs) = (self.state.clone(), self.runs.clone());
        StoreSnapshot { state, runs, migration: self.migration.clone() }
    }

    pub fn count_table_bytes(&self) -> u64 {
        self.usage.extent_bytes
    }

    /// Includes the whole source of a migration.
    pub fn count_stored_bytes(&self) -> u64 {
        let legacy_bytes =
            self.migration.as_ref().map(|migration| migration.layout.get_file_length());
        self.count_table_bytes() + legacy_bytes.unwrap_or(0)
    }

    /// Returns the space that a checkpoint would free.
    pub fn get_retired_bytes(&self) -> u64 {
        self.retired_bytes
    }

    /// Gives `encoded` an extent. Returns the table and the bytes to write there.
    pub fn allocate_table(
        &mut self,
        encoded: EncodedTable,
        cache: &IndexCache,
    ) -> io::Result<(Arc<Table>, Vec<u8>)> {
        let EncodedTable { mut table, index, bytes } = encoded;
        let extent = self.space.allocate_extent(table.usage.extent_bytes);
        // A direct write that extends a file would exclude all reads of it.
        if extent.end > self.file_length {
            self.file_length = (extent.end + extent.end / 8).next_multiple_of(BLOCK_SIZE as u64);
            self.files.tables.set_length(self.file_length)?;
        }
        table.offset = extent.start;
        cache.insert_index(&table, index.into());
        Ok((table.into(), bytes))
    }

    /// Adds the result of a flush: ascending `tables` with the changes up to `state`.
    pub fn add_run(&mut self, tables: Vec<Arc<Table>>, state: Arc<GroupState>) {
        let previous_state = std::mem::replace(&mut self.state, state);
        if self.state.catalog.get_removed_page_count()
            != previous_state.catalog.get_removed_page_count()
        {
            self.remove_unused_tables();
        }
        let mut run = Run::default();
        tables.into_iter().for_each(|table| run.push_table(table));
        self.runs.extend((!run.is_empty()).then_some(run));
        self.record_change();
    }

    /// Returns whether the store had pages of a database that `is_removed`.
    pub fn remove_databases(&mut self, is_removed: impl Fn(DatabaseId) -> bool) -> bool {
        let has_pages =
            self.state.catalog.list_databases().any(|listing| is_removed(listing.database));
        if has_pages {
            Arc::make_mut(&mut self.state).catalog.remove_databases(is_removed);
            self.remove_unused_tables();
            self.record_change();
        }
        has_pages
    }

    /// Frees the extents of the retired tables to which nothing else refers (PAGE-3).
    pub fn free_retired_tables(&mut self, cache: &IndexCache) {
        for table in self.retired_tables.extract_if(.., |table| Arc::strong_count(table) == 1) {
            cache.remove_index(&table);
            self.retired_bytes -= table.usage.extent_bytes;
            self.space.free_extent(table.get_extent());
        }
    }

    /// Removes the tables without an existing page. Unlike a merge, that needs no free space.
    fn remove_unused_tables(&mut self) {
        let catalog = &self.state.catalog;
        let is_unused = |table: &Table| {
            catalog.list_pages(table.first_key).next().is_none_or(|key| key > table.last_key)
        };
        let tables = self.runs.iter_mut().flat_map(|run| run.remove_tables(is_unused)).collect();
        self.retire_tables(tables);
    }

    /// Call it after each change of the runs' tables.
    fn record_change(&mut self) {
        self.usage = self.runs.iter().map(Run::get_usage).sum();
        (self.has_changed, self.planned_urgency) = (true, None);
    }

    fn retire_tables(&mut self, tables: Vec<Arc<Table>>) {
        self.retired_bytes += tables.iter().map(|table| table.usage.extent_bytes).sum::<u64>();
        self.retired_tables.extend(tables);
    }

    /// Returns the tables that may have a record for `key`, newest first.
    fn list_tables(&self, key: PageKey) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().rev().filter_map(move |run| run.find_table(key))
    }
}
