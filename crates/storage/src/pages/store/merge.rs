//! One step of a merge: about one table's worth of the first records of its inputs.
//!
//! The runs are valid after every step, so a merge needs little free space and resumes after a
//! restart.

use std::sync::Arc;

use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, PageNumber};
use futures_util::future::join_all;
use itertools::{Either, Itertools};

use super::batch::{Location, RecordBatch};
use super::index::TableIndex;
use super::index_cache::IndexCache;
use super::run::Run;
use super::table::{MAX_RECORD_COUNT, Table};
use super::{Store, StoreFiles};
use crate::pages::change::PageKey;
use crate::pages::device::{Cause, Device, ReadError};
use crate::pages::state::Catalog;

/// The tables of each input whose indexes a step loads.
const INPUT_TABLE_COUNT: usize = 3;
/// No page has this key or a later one.
pub(super) const END_KEY: PageKey = (DatabaseId(u64::MAX), PageNumber::MAX);

struct InputTable {
    /// 0 for the newest input.
    age: usize,
    table: Arc<Table>,
    min_key: PageKey,
    /// `None` if it is damaged.
    index: Option<Arc<TableIndex>>,
}

pub struct MergeInputs {
    tables: Vec<InputTable>,
    /// The first key of the tables that are not in `tables`.
    end_key: PageKey,
    is_oldest: bool,
}

pub struct MergeStep {
    pub output: StepOutput,
    /// The step covers all records before this key.
    pub end_key: PageKey,
}

pub enum StepOutput {
    /// No other input has a record in the table's key range, so it is not rewritten.
    Moved(Arc<Table>),
    /// The arguments of [`RecordBatch::merge_records`].
    Rewritten { batch: RecordBatch, max_lsn: Lsn, is_oldest: bool },
}

impl Store {
    pub fn is_merging(&self) -> bool {
        self.migration.is_some() || self.runs.iter().any(|run| run.input_count > 0)
    }

    /// Returns the indexes of the runs to which merges, or the migration, are adding.
    pub fn list_merge_outputs(&self) -> Vec<usize> {
        let merges = self.runs.iter().positions(|run| run.input_count > 0);
        self.migration.iter().map(|_| 0).chain(merges).collect()
    }

    pub fn list_merge_inputs(&self, output_index: usize) -> MergeInputs {
        let first_index = output_index - self.runs[output_index].input_count;
        let (mut tables, mut end_key) = (Vec::new(), END_KEY);
        for (age, run) in self.runs[first_index..output_index].iter().rev().enumerate() {
            let min_key = run.get_min_key();
            let first_tables = run.list_tables().take(INPUT_TABLE_COUNT).cloned();
            tables.extend(first_tables.map(|table| InputTable {
                age,
                table,
                min_key,
                index: None,
            }));
            if let Some(table) = run.list_tables().nth(INPUT_TABLE_COUNT) {
                end_key = end_key.min(table.first_key);
            }
        }
        MergeInputs { tables, end_key, is_oldest: first_index == 0 }
    }

    /// Replaces the inputs' records before `end_key` with `table`. Indexes of runs change only here,
    /// and a group has one step at a time.
    pub fn finish_step(
        &mut self,
        output_index: usize,
        end_key: PageKey,
        table: Option<Arc<Table>>,
    ) {
        let inputs = output_index - self.runs[output_index].input_count..output_index;
        let removed_tables: Vec<_> = (self.runs[inputs.clone()].iter_mut())
            .flat_map(|run| run.remove_prefix(end_key))
            .filter(|removed| table.as_ref().is_none_or(|moved| !Arc::ptr_eq(removed, moved)))
            .collect();
        self.retire_tables(removed_tables);
        if let Some(table) = table {
            self.runs[output_index].push_table(table);
        }
        if inputs.is_empty() {
            self.advance_migration(end_key);
        } else if self.runs[inputs.clone()].iter().all(Run::is_empty) {
            self.runs[output_index].input_count = 0;
            self.runs.drain(inputs);
        }
        self.record_change();
    }

    /// Returns whether a table that [`StepOutput::Moved`] names has not been removed meanwhile.
    pub fn has_table(&self, table: &Arc<Table>) -> bool {
        self.list_tables(table.last_key).any(|other| Arc::ptr_eq(other, table))
    }
}

impl InputTable {
    fn list_records<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (PageKey, &'a InputTable, Location)> {
        let table = &self.table;
        let first_key = self.min_key.max(table.first_key);
        match &self.index {
            Some(index) => Either::Left(
                (index.list_entries(first_key))
                    .map(move |(key, entry)| (key, self, Location::Record(table.clone(), entry))),
            ),
            None => Either::Right(
                (catalog.list_pages(first_key).take_while(|key| *key <= table.last_key))
                    .map(move |key| (key, self, Location::Lost)),
            ),
        }
    }
}

impl MergeInputs {
    pub async fn load_indexes(
        &mut self,
        cache: &IndexCache,
        device: &Device,
        files: &StoreFiles,
    ) -> Result<(), ReadError> {
        let requester = Cause::Compaction.into();
        let loads = self.tables.iter_mut().map(async |input| {
            input.index = cache.load_index(device, &files.tables, &input.table, requester).await?;
            Ok(())
        });
        join_all(loads).await.into_iter().collect()
    }

    /// Omits the records that an image supersedes, and those of pages that are not in `catalog`.
    pub fn plan_step(self, catalog: &Catalog, table_bytes: u64) -> MergeStep {
        let mut records = (self.tables.iter().map(|input| input.list_records(catalog)))
            .kmerge_by(|left, right| (left.0, left.1.age) < (right.0, right.1.age))
            .peekable();
        let (mut batch, mut max_lsn) = (RecordBatch::default(), Lsn::ZERO);
        let (mut byte_count, mut end_key) = (0, self.end_key);
        while let Some(&(key, input, _)) = records.peek().filter(|record| record.0 < end_key) {
            let is_movable = self.is_movable(input, key, catalog, table_bytes);
            if is_movable && batch.get_record_count() == 0 {
                let (database, page_number) = input.table.last_key;
                let output = StepOutput::Moved(input.table.clone());
                return MergeStep { output, end_key: (database, page_number + 1) };
            }
            if is_movable
                || byte_count >= table_bytes
                || batch.get_record_count() >= MAX_RECORD_COUNT
            {
                end_key = key;
                break;
            }
            let mut is_needed = catalog.has_page(key);
            while let Some((_, input, location)) = records.next_if(|record| record.0 == key) {
                if is_needed {
                    is_needed = !location.is_image();
                    max_lsn = max_lsn.max(input.table.max_lsn);
                    byte_count += match location {
                        Location::Record(_, entry) => entry.length.into(),
                        _ => PAGE_SIZE as u64,
                    };
                    batch.add_record(key, location);
                }
            }
        }
        let output = StepOutput::Rewritten { batch, max_lsn, is_oldest: self.is_oldest };
        MergeStep { output, end_key }
    }

    /// Returns whether `input` starts at `key`, is large, and would come out of a merge unchanged.
    fn is_movable(
        &self,
        input: &InputTable,
        key: PageKey,
        catalog: &Catalog,
        table_bytes: u64,
    ) -> bool {
        let Table { first_key, last_key, usage, .. } = *input.table;
        let is_disjoint = |other: &InputTable| match &other.index {
            Some(index) => index.list_entries(key).next().is_none_or(|(next, _)| next > last_key),
            None => false,
        };
        key == first_key
            && last_key < self.end_key
            && usage.extent_bytes >= table_bytes / 2
            && (usage.patch_bytes == 0 || !self.is_oldest)
            && input.index.is_some()
            && self.tables.iter().filter(|other| other.age != input.age).all(is_disjoint)
            && input.list_records(catalog).all(|(key, ..)| catalog.has_page(key))
    }
}
