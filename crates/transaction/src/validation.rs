//! Finds the commits that conflict with a read set.
//!
//! A commit conflicts with a read if its old or new row matches the range and the filter, and it
//! inserts, deletes or changes a used column.

use std::rc::Rc;

use celldb_sql_types::{Context, SharedCell, SqlResult, Type, count_steps};
use smallvec::SmallVec;

use crate::change_images::{ChangeImages, Image, MAX_SCANNING_READ_COUNT, has_columns_of};
use crate::history::{CommittedChange, History, TableVersions};
use crate::key_filter::KeyFilter;
use crate::read_set::{Claim, Read, ReadSet, ReadVersions, TableReads};
use crate::rescan::{StatePair, has_equal_results};
use crate::{KeyRange, RowId, Snapshot, TableId, TableSchema, Version};

const SCANNED_CHANGES_PER_STEP: usize = 8;
/// Bounds the memory of [`TableReads::is_affected_by`].
const MAX_KEPT_TREE_COUNT: usize = 4;

/// The reads that a validation examines.
#[derive(Clone, Copy)]
pub(crate) struct ReadSelection<'a> {
    pub is_table_selected: &'a dyn Fn(TableId) -> bool,
    /// Whether it omits the scans of open cursors, which may yet stop before a changed row.
    pub skips_suspended: bool,
}

impl ReadSelection<'_> {
    fn includes_read(&self, read: &Read) -> bool {
        !(self.skips_suspended && read.is_suspended)
    }
}

/// The inputs of one validation. It may yield, and `history` may grow meanwhile.
pub(crate) struct Validation<'a> {
    pub history: &'a SharedCell<History>,
    pub version: Version,
    pub selection: ReadSelection<'a>,
    /// Returns the transaction's snapshot and the state at `version`, if a table has kept its
    /// definition since the given version. They are compared where `history` lacks the changed rows.
    pub open_states: &'a dyn Fn(TableId, Version) -> SqlResult<Option<StatePair>>,
    /// Returns the snapshot with the given version, which a late read has used.
    pub find_earlier_snapshot: &'a dyn Fn(Version) -> Option<Rc<dyn Snapshot>>,
    pub context: &'a dyn Context,
}

impl ReadSet {
    /// Returns whether each read of a selected table has the same result in the snapshot, in the
    /// state that it has observed, and at `validation.version`.
    pub fn validate_reads(&mut self, validation: &Validation) -> SqlResult<bool> {
        let is_selected = validation.selection.is_table_selected;
        for table_reads in self.tables.iter_mut().filter(|reads| is_selected(reads.table.id)) {
            count_steps(1)?;
            if !table_reads.validate_reads(
                validation,
                self.snapshot_version,
                &mut self.ignored_writers,
                &mut self.conflicting_row,
            )? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl TableReads {
    fn validate_reads(
        &mut self,
        validation: &Validation,
        snapshot_version: Version,
        ignored_writers: &mut Vec<Rc<Vec<TableReads>>>,
        conflicting_row: &mut Option<(TableId, RowId)>,
    ) -> SqlResult<bool> {
        let &Validation { history, version, selection, context, .. } = validation;
        self.versions.follow_snapshot(snapshot_version);
        let ReadVersions { validated, observed, is_late } = self.versions;
        let last_version = version.max(observed);
        if validated >= last_version
            || validated >= history.borrow().get_versions(self.table.id).any_row
        {
            if is_late {
                self.convert_probed_rows(context)?;
                self.mark_validated(version, selection);
            }
            return Ok(true);
        }
        // Filters and row images have the labels of an enum, and such a commit may have renamed one.
        if history.borrow().type_definition_version > validated && self.has_enum_column() {
            return Ok(false);
        }
        self.convert_probed_rows(context)?;
        self.reads.iter_mut().for_each(|(_, read)| read.versions.follow_snapshot(snapshot_version));
        let table = &self.table;
        let has_few_reads = self.reads.len() <= MAX_SCANNING_READ_COUNT;
        let ranges = self.reads.iter().map(|(_, read)| (read.path, &read.range));
        let key_filter = has_few_reads.then(|| KeyFilter::new(table, ranges)).flatten();
        let is_relevant = |change: &&Rc<CommittedChange>| {
            change.version <= last_version
                && (change.affects_columns(&self.columns) || !has_columns_of(change, table))
                && key_filter.as_ref().is_none_or(|filter| filter.may_match(change, context))
        };
        let unknown_rows_version = history.borrow().get_versions(table.id).unknown_rows;
        let mut scanned_count = 0;
        let changes: Vec<_> = history
            .borrow()
            .list_changes(table.id, validated)
            .inspect(|_| scanned_count += 1)
            .filter(is_relevant)
            .cloned()
            .collect();
        drop(key_filter);
        count_steps(scanned_count / SCANNED_CHANGES_PER_STEP)?;

        let mut images = ChangeImages::new(&changes);
        for (_, read) in &self.reads {
            count_steps(1)?;
            let versions = read.versions.validated + 1..=version.max(read.versions.observed);
            if versions.is_empty() || !selection.includes_read(read) {
                continue;
            }
            let tree = images.open_tree(table, read.path, context)?;
            let unknown_version = unknown_rows_version.max(tree.unknown_key_version);
            let is_valid = match &read.claim {
                _ if unknown_version > read.versions.validated => {
                    self.rescan_read(read, validation)?
                }
                Some(claim) => {
                    let matches = tree.find_matches(read, versions, usize::MAX, context)?;
                    claim.ignore_images(matches, ignored_writers)
                }
                None => {
                    let change = tree
                        .find_matches(read, versions, 1, context)?
                        .pop()
                        .map(|image| image.change);
                    // A search could conflict with any other row next.
                    if !read.is_search
                        && let Some(update) =
                            change.filter(|change| change.updated_columns.is_some())
                    {
                        *conflicting_row = Some((table.id, update.row.row_id));
                    }
                    change.is_none()
                }
            };
            if !is_valid {
                return Ok(false);
            }
        }
        self.mark_validated(version, selection);
        Ok(true)
    }

    /// Validates `read` without the history, in each state from the one that it has used.
    fn rescan_read(&self, read: &Read, validation: &Validation) -> SqlResult<bool> {
        let &Validation { history, version, open_states, context, .. } = validation;
        let table = &self.table;
        let table_versions = history.borrow().get_versions(table.id);
        let states = open_states(table.id, self.first_version)?;
        let Some([snapshot, state]) =
            states.filter(|_| is_rescan_sufficient(table, read, table_versions, version))
        else {
            return Ok(false);
        };
        if read.versions.is_late {
            let Some(earlier) = (validation.find_earlier_snapshot)(read.versions.validated) else {
                return Ok(false);
            };
            if !has_equal_results(table, read, [earlier, snapshot.clone()], context)? {
                return Ok(false);
            }
        }
        has_equal_results(table, read, [snapshot, state], context)
    }

    /// Records that no commit up to `version`, or up to the state that it has observed, conflicts with
    /// a read of `selection`.
    fn mark_validated(&mut self, version: Version, selection: ReadSelection) {
        let validated = self.versions.validated.max(version);
        self.versions = ReadVersions::new(validated, self.versions.observed);
        for (_, read) in &mut self.reads {
            let ReadVersions { validated, observed, .. } = read.versions;
            match selection.includes_read(read) {
                true => {
                    read.versions =
                        ReadVersions::new(validated.max(observed).max(version), observed)
                }
                false => self.versions = self.versions.merge(read.versions),
            }
        }
    }

    /// Returns whether one of `images`, which are those of this table, conflicts with a selected read.
    pub fn is_affected_by(
        &self,
        images: &mut ChangeImages,
        is_selected: fn(&Read) -> bool,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        images.limit_trees(MAX_KEPT_TREE_COUNT);
        for (_, read) in self.reads.iter().filter(|(_, read)| is_selected(read)) {
            count_steps(1)?;
            let tree = images.open_tree(&self.table, read.path, context)?;
            if !tree.find_matches(read, 0..=Version::MAX, 1, context)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_enum_column(&self) -> bool {
        let mut types = self.table.columns.iter().map(|column| column.data_type);
        types.any(|data_type| {
            matches!(data_type.get_element_type().unwrap_or(data_type), Type::Enum(_))
        })
    }

    fn convert_probed_rows(&mut self, context: &dyn Context) -> SqlResult<()> {
        if self.probed_rows.is_empty() {
            return Ok(());
        }
        let mut key_reads = Vec::new();
        for (number, row, versions) in &self.probed_rows {
            count_steps(4)?;
            for path in self.table.list_unique_paths() {
                if let Some(key) = self.table.compute_unique_key(path, row, context)? {
                    let columns = self.table.get_key_columns(path);
                    let read = Read::new(path, KeyRange::from_prefix(key), columns, *versions);
                    key_reads.push((*number, read));
                }
            }
        }
        self.probed_rows.clear();
        self.reads.append(&mut key_reads);
        self.reads.sort_by_key(|(number, _)| *number);
        Ok(())
    }
}

impl Claim {
    /// Returns whether the scan may ignore all of `images`, which match its range and its filter.
    fn ignore_images(
        &self,
        mut images: SmallVec<[&Image; 1]>,
        ignored_writers: &mut Vec<Rc<Vec<TableReads>>>,
    ) -> bool {
        images.sort_by_key(|image| image.change.version);
        let skipped_rows = &mut *self.skipped_rows.borrow_mut();
        images.into_iter().all(|&Image { change, is_new, .. }| {
            // An insert is another row, even if it has the id of a skipped one.
            if change.row.old_row.is_none() {
                skipped_rows.remove(&change.row.row_id);
            }
            if skipped_rows.contains(&change.row.row_id) {
                return true;
            }
            if !self.has_reached_limit.get() || (is_new && change.claim_time >= self.time) {
                return false;
            }
            // The query has enough rows without an old image, since those that it has locked are
            // separate reads.
            if is_new {
                skipped_rows.insert(change.row.row_id);
                ignored_writers.push(change.writer_reads.clone());
                ignored_writers.dedup_by(|left, right| Rc::ptr_eq(left, right));
            }
            true
        })
    }
}

/// A rescan compares the snapshot with the state at `version`. Returns whether equal results in those
/// two imply the same result in the state that `read` has observed.
fn is_rescan_sufficient(
    table: &TableSchema,
    read: &Read,
    table_versions: TableVersions,
    version: Version,
) -> bool {
    let ReadVersions { validated, observed, .. } = read.versions;
    let key_columns = table.get_unique_columns();
    let uses_only_keys =
        !key_columns.is_empty() && key_columns.clone().union(&read.columns) == key_columns;
    // Without a removal, such a result only grows.
    let is_monotonic = uses_only_keys && table_versions.key_removal <= validated;
    observed <= validated
        || table_versions.any_row <= observed.min(version)
        || (is_monotonic && observed <= version)
}
