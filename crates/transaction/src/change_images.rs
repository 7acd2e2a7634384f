//! Searches the old and new images of changed rows for those that can change the result of a read.
//!
//! The first reads scan the images. Later ones search them by key, and by the equalities and terms of their filters.

use std::hash::{BuildHasher, Hasher};
use std::ops::{Bound, Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{
    Context, Cost, SqlResult, Term, Type, Value, count_steps, hash_value, run_with_cost,
};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

use crate::history::CommittedChange;
use crate::key::create_row_key;
use crate::read_set::Read;
use crate::{
    AccessPath, ColumnEquality, Direction, Key, KeyOrder, Row, RowFilter, TableSchema, Version,
};

/// The number of reads of one tree that scan its images.
pub(crate) const MAX_SCANNING_READ_COUNT: usize = 8;
/// A range with more images is searched by the equalities of the read's filter.
const MAX_SCANNED_IMAGE_COUNT: usize = 8;
/// The cost of copying the key of one image, or of testing it, in the steps of [`count_steps`].
const STEPS_PER_IMAGE: usize = 2;

/// The old or the new image of a changed row.
pub(crate) struct Image<'a> {
    pub change: &'a CommittedChange,
    pub is_new: bool,
    /// `None` if the reader's schema has other columns. The image then matches every filter.
    row: Option<&'a Row>,
    key: Key,
}

/// The changes of one table. Its methods may yield.
pub(crate) struct ChangeImages<'a> {
    changes: &'a [Rc<CommittedChange>],
    trees: SmallVec<[TreeImages<'a>; 2]>,
}

/// The images that have an entry in one tree.
pub(crate) struct TreeImages<'a> {
    table: Arc<TableSchema>,
    path: AccessPath,
    order: KeyOrder,
    /// In the order of their keys, once `read_count` exceeds [`MAX_SCANNING_READ_COUNT`].
    images: Vec<Image<'a>>,
    read_count: usize,
    hash_indexes: Vec<HashIndex>,
    has_unknown_row: bool,
    /// The last change whose key cannot be computed.
    pub unknown_key_version: Version,
}

#[derive(Clone, Copy, PartialEq)]
enum HashSource {
    /// The hash of the value at this column index.
    Column(usize, Type),
    /// The terms of the inverted index with this number.
    Terms(usize),
}

struct HashIndex {
    source: HashSource,
    /// The ascending indexes of the images with each hash. `None` if the terms of an image are unknown.
    image_indexes: Option<FxHashMap<u64, SmallVec<[usize; 2]>>>,
}

impl<'a> ChangeImages<'a> {
    pub fn new(changes: &'a [Rc<CommittedChange>]) -> Self {
        Self { changes, trees: SmallVec::new() }
    }

    pub fn open_tree(
        &mut self,
        table: &Arc<TableSchema>,
        path: AccessPath,
        context: &dyn Context,
    ) -> SqlResult<&mut TreeImages<'a>> {
        let is_equal = |tree: &TreeImages| tree.path == path && Arc::ptr_eq(&tree.table, table);
        let index = self.trees.iter().position(is_equal).unwrap_or(self.trees.len());
        if index == self.trees.len() {
            self.trees.push(TreeImages::new(table, path, self.changes, context)?);
        }
        Ok(&mut self.trees[index])
    }

    /// Keeps at most `max_count` trees. The readers of different commits may each have their own schema.
    pub fn limit_trees(&mut self, max_count: usize) {
        self.trees.drain(..self.trees.len().saturating_sub(max_count));
    }
}

impl<'a> TreeImages<'a> {
    fn new(
        table: &Arc<TableSchema>,
        path: AccessPath,
        changes: &'a [Rc<CommittedChange>],
        context: &dyn Context,
    ) -> SqlResult<Self> {
        let (mut images, mut unknown_key_version) = (Vec::with_capacity(2 * changes.len()), 0);
        let mut has_unknown_row = false;
        for change in changes {
            count_steps(1)?;
            for (row, is_new) in [(&change.row.old_row, false), (&change.row.new_row, true)] {
                let Some(row) = row else { continue };
                let row = has_columns_of(change, table).then_some(row);
                has_unknown_row |= row.is_none();
                let key = match path {
                    AccessPath::Table => Some(Some(create_row_key(change.row.row_id))),
                    AccessPath::Index(number) => {
                        row.and_then(|row| table.indexes[number].compute_key(row, context).ok())
                    }
                };
                match key {
                    Some(key) => images.extend(key.map(|key| Image { change, is_new, row, key })),
                    None => unknown_key_version = change.version,
                }
            }
        }
        Ok(Self {
            table: table.clone(),
            path,
            order: KeyOrder::new(table, path),
            images,
            read_count: 0,
            hash_indexes: Vec::new(),
            has_unknown_row,
            unknown_key_version,
        })
    }

    /// Returns the first `max_count` images of `versions` that can change the result of `read`.
    pub fn find_matches(
        &mut self,
        read: &Read,
        versions: RangeInclusive<Version>,
        max_count: usize,
        context: &dyn Context,
    ) -> SqlResult<SmallVec<[&Image<'a>; 1]>> {
        let range = self.find_range(read)?;
        let selected = self.select_by_hash(read, range.clone(), context)?;
        let candidate_count = selected.as_ref().map_or(range.len(), Vec::len);
        let (mut matches, mut series_filter) = (SmallVec::new(), None);
        for position in 0..candidate_count {
            count_steps(STEPS_PER_IMAGE)?;
            let image =
                &self.images[selected.as_ref().map_or(range.start + position, |all| all[position])];
            if !versions.contains(&image.change.version)
                || self.order.locate_key(&image.key, &read.range).is_ne()
                || self.is_past_last_row(image, read)
                || (image.row.is_some() && !image.change.affects_columns(&read.columns))
            {
                continue;
            }
            if let Some((row, filter)) = image.row.zip(read.filter.as_deref()) {
                let filter: &dyn RowFilter = series_filter
                    .get_or_insert_with(|| filter.begin_series())
                    .as_deref()
                    .unwrap_or(filter);
                let result = match image.is_new && read.claim.is_some() {
                    true => filter.matches_late_row(row, context),
                    false => filter.matches_row(row, context),
                };
                if !result.unwrap_or(true) {
                    continue;
                }
            }
            matches.push(image);
            if matches.len() == max_count {
                break;
            }
        }
        Ok(matches)
    }

    /// Returns the indexes of at least the images in the range of `read`.
    fn find_range(&mut self, read: &Read) -> SqlResult<Range<usize>> {
        let Self { order, images, read_count, .. } = self;
        *read_count += 1;
        if *read_count <= MAX_SCANNING_READ_COUNT {
            return Ok(0..images.len());
        }
        if *read_count == MAX_SCANNING_READ_COUNT + 1 {
            let mut result = Ok(());
            images.sort_by(|left, right| {
                result = count_steps(1);
                order.compare_keys(&left.key, &right.key)
            });
            result?;
        }
        let locate_image = |image: &Image| order.locate_key(&image.key, &read.range);
        let start = images.partition_point(|image| locate_image(image).is_lt());
        Ok(start..start + images[start..].partition_point(|image| locate_image(image).is_eq()))
    }

    /// Returns the part of `range` that may satisfy the most selective equality or group of terms of the
    /// filter of `read`.
    fn select_by_hash(
        &mut self,
        read: &Read,
        range: Range<usize>,
        context: &dyn Context,
    ) -> SqlResult<Option<Vec<usize>>> {
        let is_worthwhile = self.read_count > MAX_SCANNING_READ_COUNT
            && range.len() > MAX_SCANNED_IMAGE_COUNT
            && !self.has_unknown_row;
        let Some(filter) = read.filter.as_ref().filter(|_| is_worthwhile) else { return Ok(None) };
        let mut conditions = Vec::new();
        for ColumnEquality { column_index, data_type, value } in filter.list_equalities() {
            let number = self.open_index(HashSource::Column(column_index, data_type), context)?;
            conditions.push((number, vec![hash_field(value, data_type)]));
        }
        if let Some((index_number, groups @ [_, ..])) = filter.find_required_terms() {
            let number = self.open_index(HashSource::Terms(index_number), context)?;
            let to_hashes = |terms: &Vec<Term>| terms.iter().map(|&term| term as u64).collect();
            conditions.extend(groups.iter().map(|terms| (number, to_hashes(terms))));
        }
        let list_candidates = |(number, hashes): (usize, Vec<u64>)| {
            let image_indexes = self.hash_indexes[number].image_indexes.as_ref()?;
            let lists = hashes.iter().filter_map(|hash| image_indexes.get(hash)).map(|indexes| {
                let find_position = |bound| indexes.partition_point(|&index| index < bound);
                &indexes[find_position(range.start)..find_position(range.end)]
            });
            Some(Vec::from_iter(lists))
        };
        let count_images =
            |lists: &Vec<&[usize]>| lists.iter().map(|list| list.len()).sum::<usize>();
        Ok(conditions.into_iter().filter_map(list_candidates).min_by_key(count_images).map(
            |lists| {
                let mut indexes = lists.concat();
                indexes.sort();
                indexes.dedup();
                indexes
            },
        ))
    }

    /// Returns the position of `source` in `hash_indexes`.
    fn open_index(&mut self, source: HashSource, context: &dyn Context) -> SqlResult<usize> {
        if let Some(number) = self.hash_indexes.iter().position(|index| index.source == source) {
            return Ok(number);
        }
        let (mut image_indexes, mut is_complete) = (FxHashMap::<_, SmallVec<_>>::default(), true);
        for (index, image) in self.images.iter().enumerate() {
            let row = image.row.expect("has_unknown_row is false");
            let Some(hashes) = self.list_hashes(row, source, context) else {
                is_complete = false;
                break;
            };
            for hash in hashes {
                count_steps(STEPS_PER_IMAGE)?;
                image_indexes.entry(hash).or_default().push(index);
            }
        }
        self.hash_indexes
            .push(HashIndex { source, image_indexes: is_complete.then_some(image_indexes) });
        Ok(self.hash_indexes.len() - 1)
    }

    fn list_hashes(
        &self,
        row: &Row,
        source: HashSource,
        context: &dyn Context,
    ) -> Option<SmallVec<[u64; 1]>> {
        Some(match source {
            HashSource::Column(index, data_type) => [hash_field(&row[index], data_type)].into(),
            HashSource::Terms(number) => {
                let terms = self.table.indexes[number].get_term_source()?.list_terms(row, context);
                terms.ok()?.into_iter().map(|term| term as u64).collect()
            }
        })
    }

    fn is_past_last_row(&self, image: &Image, read: &Read) -> bool {
        let row_id = image.change.row.row_id;
        let bound = match read.last_row {
            Some((Direction::Forward, last_row_id)) if row_id > last_row_id => &read.range.end,
            Some((Direction::Backward, last_row_id)) if row_id < last_row_id => &read.range.start,
            _ => return false,
        };
        matches!(bound, Bound::Included(key) if self.order.compare_keys(&image.key, key).is_eq())
    }
}

fn hash_field(value: &Value, data_type: Type) -> u64 {
    run_with_cost(Cost::of_value(value), || {
        let mut hasher = FxBuildHasher.build_hasher();
        hash_value(value, data_type, &mut hasher);
        hasher.finish()
    })
}

/// Returns whether the images of `change` have each column of `table` at the same index.
pub(crate) fn has_columns_of(change: &CommittedChange, table: &Arc<TableSchema>) -> bool {
    Arc::ptr_eq(&change.table, table) || change.table.columns.starts_with(&table.columns)
}
