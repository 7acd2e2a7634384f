//! A stable external merge sort, which can keep only the first rows.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;

use celldb_quota::get_available_bytes;
use celldb_sql_types::{AbbreviatedKey, Context, SqlResult, Value, count_steps};

use super::row_spool::MAX_BLOCK_BYTES;
use super::spill_file::SpillFile;
use super::{
    MemoryBudget, OrderKey, RowList, RowSpool, SpoolReader, WorkSpace, compare_keys, compare_rows,
};

/// Rows of this total size are sorted without yielding, in about a millisecond.
const BYTES_PER_SLICE: usize = 1 << 20;
/// With a row limit, the surplus rows are discarded in batches of at least this many.
const MIN_DISCARDED_ROW_COUNT: usize = 32;
/// A merge buffers a block of each run. Runs that it has no memory for take another pass.
const MIN_MERGED_RUN_COUNT: usize = 8;
const MAX_MERGED_RUN_COUNT: usize = 1024;

pub(crate) struct Sorter<'p> {
    keys: &'p [OrderKey],
    row_limit: usize,
    space: Rc<WorkSpace>,
    rows: RowList,
    /// The first `row_limit` of `rows` are sorted, so a row that does not precede them all is surplus.
    has_threshold: bool,
    runs: Option<(RowSpool, Vec<Range<usize>>)>,
}

/// A row with prefixes of its first keys, so that most comparisons do not wait for its memory.
#[derive(Clone, Copy)]
struct SortEntry {
    keys: [AbbreviatedKey; 2],
    row_index: usize,
}

impl<'p> Sorter<'p> {
    /// The result may omit the rows after the first `row_limit`.
    pub fn new(
        column_count: usize,
        keys: &'p [OrderKey],
        row_limit: usize,
        space: &Rc<WorkSpace>,
    ) -> Self {
        let (space, rows) = (Rc::clone(space), RowList::new(column_count));
        Self { keys, row_limit: row_limit.max(1), space, rows, has_threshold: false, runs: None }
    }

    pub fn get_byte_count(&self) -> usize {
        self.rows.get_byte_count()
    }

    /// Adds the row whose value at each position is `get_value(position)`.
    #[inline]
    pub fn push<'a>(
        &mut self,
        get_value: impl Fn(usize) -> &'a Value,
        context: &dyn Context,
    ) -> SqlResult<()> {
        if self.has_threshold {
            let threshold = self.rows.get_row(self.row_limit - 1);
            let compare = |key: &OrderKey| {
                compare_keys(get_value(key.index), &threshold[key.index], key, context)
            };
            if self.keys.iter().map(compare).find(|order| order.is_ne()) != Some(Ordering::Less) {
                return Ok(());
            }
        }
        self.rows.push((0..self.rows.get_column_count()).map(get_value))?;
        self.rows.charge_bytes(size_of::<SortEntry>())?;
        if self.rows.len() / 2 >= self.row_limit.max(MIN_DISCARDED_ROW_COUNT) {
            self.discard_surplus_rows(context)?;
        }
        if self.space.should_spill(self.rows.get_byte_count()) {
            self.write_run(context)?;
        }
        Ok(())
    }

    pub fn finish(mut self, context: &dyn Context) -> SqlResult<SortedRows<'p>> {
        if self.runs.is_some() && self.rows.len() > 0 {
            self.write_run(context)?;
        }
        let Some((mut spool, mut ranges)) = self.runs.take() else {
            let entries = self.sort_rows(context)?.into_iter();
            return Ok(SortedRows(Output::Resident { rows: self.rows, entries }));
        };
        let run_count = (get_available_bytes() / (8 * MAX_BLOCK_BYTES))
            .clamp(MIN_MERGED_RUN_COUNT, MAX_MERGED_RUN_COUNT);
        while ranges.len() > run_count {
            let file = SpillFile::new(&self.space);
            let mut output = RowSpool::from_file(self.rows.get_column_count(), &file);
            for inputs in std::mem::take(&mut ranges).chunks(run_count) {
                let (mut merge, start) =
                    (Merge::new(self.keys, spool, inputs, context)?, output.len());
                while let Some(row) = merge.fetch_row(context)? {
                    count_steps(1)?;
                    output.push(row)?;
                }
                ranges.push(start..output.len());
                spool = merge.spool;
            }
            spool = output;
        }
        Merge::new(self.keys, spool, &ranges, context)
            .map(|merge| SortedRows(Output::Merged(merge)))
    }

    fn discard_surplus_rows(&mut self, context: &dyn Context) -> SqlResult<()> {
        let mut kept_rows = RowList::new(self.rows.get_column_count());
        for entry in self.sort_rows(context)? {
            count_steps(1)?;
            kept_rows.push(self.rows.get_row(entry.row_index))?;
        }
        (self.rows, self.has_threshold) = (kept_rows, true);
        Ok(())
    }

    fn write_run(&mut self, context: &dyn Context) -> SqlResult<()> {
        let entries = self.sort_rows(context)?;
        let (spool, ranges) = self.runs.get_or_insert_with(|| {
            let file = SpillFile::new(&self.space);
            (RowSpool::from_file(self.rows.get_column_count(), &file), Vec::new())
        });
        ranges.push(spool.len()..spool.len() + entries.len());
        entries.iter().try_for_each(|entry| spool.push(self.rows.get_row(entry.row_index)))?;
        self.rows.clear();
        self.has_threshold = false;
        Ok(())
    }

    /// Returns the first `row_limit` rows in order.
    fn sort_rows(&self, context: &dyn Context) -> SqlResult<Vec<SortEntry>> {
        let compare = |left: &SortEntry, right: &SortEntry| {
            let mut keys = self.keys;
            for (left, right) in left.keys.iter().zip(&right.keys) {
                match left.compare(right) {
                    Some(Ordering::Equal) => keys = &keys[1..],
                    Some(ordering) => return ordering,
                    None => break,
                }
            }
            let [left, right] = [left, right].map(|entry| self.rows.get_row(entry.row_index));
            compare_rows(left, right, keys, context)
        };
        let mut entries = self.create_entries()?;
        let row_bytes = self.rows.get_byte_count() / entries.len().max(1);
        let mut sorted_length = (BYTES_PER_SLICE / row_bytes.max(1)).max(2);
        let steps_per_row = 1 + row_bytes / 1024;
        for slice in entries.chunks_mut(sorted_length) {
            count_steps(slice.len() * steps_per_row)?;
            slice.sort_by(compare);
        }
        let mut merged = Vec::new();
        while sorted_length < entries.len() {
            merged.clear();
            merged.reserve(entries.len());
            for pair in entries.chunks(2 * sorted_length) {
                let (mut left, mut right) = pair.split_at(sorted_length.min(pair.len()));
                while let ([first_left, ..], [first_right, ..]) = (left, right) {
                    count_steps(steps_per_row)?;
                    let is_right = compare(first_right, first_left).is_lt();
                    merged.extend(if is_right { &mut right } else { &mut left }.split_off_first());
                }
                merged.extend_from_slice(left);
                merged.extend_from_slice(right);
            }
            std::mem::swap(&mut entries, &mut merged);
            sorted_length *= 2;
        }
        entries.truncate(self.row_limit);
        Ok(entries)
    }

    /// A key is abbreviated only if that of every row can be.
    fn create_entries(&self) -> SqlResult<Vec<SortEntry>> {
        let abbreviate = |row: &[Value], key: &OrderKey| match &row[key.index] {
            Value::Null if key.is_nulls_first => Some(AbbreviatedKey::MIN),
            Value::Null => Some(AbbreviatedKey::MAX),
            value => AbbreviatedKey::new(value, key.data_type)
                .map(|prefix| if key.is_descending { prefix.reverse() } else { prefix }),
        };
        let mut entries = Vec::with_capacity(self.rows.len());
        let mut abbreviated_count = self.keys.len().min(2);
        for row_index in 0..self.rows.len() {
            count_steps(1)?;
            let (row, mut keys) = (self.rows.get_row(row_index), [AbbreviatedKey::UNKNOWN; 2]);
            let prefixes =
                self.keys[..abbreviated_count].iter().map_while(|key| abbreviate(row, key));
            abbreviated_count = 0;
            for prefix in prefixes {
                keys[abbreviated_count] = prefix;
                abbreviated_count += 1;
            }
            entries.push(SortEntry { keys, row_index });
        }
        if abbreviated_count < self.keys.len().min(2) {
            entries
                .iter_mut()
                .for_each(|entry| entry.keys[abbreviated_count..].fill(AbbreviatedKey::UNKNOWN));
        }
        Ok(entries)
    }
}

pub(crate) struct SortedRows<'p>(Output<'p>);

enum Output<'p> {
    Resident { rows: RowList, entries: std::vec::IntoIter<SortEntry> },
    Merged(Merge<'p>),
}

impl SortedRows<'_> {
    #[inline]
    pub fn fetch_row(&mut self, context: &dyn Context) -> SqlResult<Option<&[Value]>> {
        count_steps(1)?;
        match &mut self.0 {
            Output::Resident { rows, entries } => {
                Ok(entries.next().map(|entry| rows.get_row(entry.row_index)))
            }
            Output::Merged(merge) => merge.fetch_row(context),
        }
    }
}

struct Merge<'p> {
    keys: &'p [OrderKey],
    spool: RowSpool,
    /// A binary heap by current row. The standard one cannot pass a context to its comparison.
    #[expect(clippy::vec_box, reason = "the heap swaps its elements for every row")]
    heap: Vec<Box<Run>>,
    has_started: bool,
    /// The buffers of the runs.
    budget: MemoryBudget,
}

struct Run {
    /// `reader` holds the first of these rows.
    remaining: Range<usize>,
    reader: SpoolReader,
}

impl<'p> Merge<'p> {
    fn new(
        keys: &'p [OrderKey],
        spool: RowSpool,
        ranges: &[Range<usize>],
        context: &dyn Context,
    ) -> SqlResult<Self> {
        let budget = MemoryBudget::default();
        let mut merge = Self { keys, spool, heap: Vec::new(), has_started: false, budget };
        for remaining in ranges.iter().cloned() {
            let mut run = Box::new(Run { remaining, reader: SpoolReader::default() });
            merge.spool.get_row(run.remaining.start, &mut run.reader)?;
            merge.budget.charge_bytes(run.reader.get_byte_count())?;
            merge.heap.push(run);
        }
        (0..merge.heap.len()).rev().for_each(|index| merge.sift_down(index, context));
        Ok(merge)
    }

    fn fetch_row(&mut self, context: &dyn Context) -> SqlResult<Option<&[Value]>> {
        if std::mem::replace(&mut self.has_started, true)
            && let Some(run) = self.heap.first_mut()
        {
            run.remaining.start += 1;
            if run.remaining.is_empty() {
                self.heap.swap_remove(0);
            } else {
                self.spool.get_row(run.remaining.start, &mut run.reader)?;
            }
            self.sift_down(0, context);
        }
        Ok(self.heap.first().map(|run| run.reader.get_decoded_row()))
    }

    fn sift_down(&mut self, mut index: usize, context: &dyn Context) {
        let precedes = |left: &Run, right: &Run| {
            let [left_row, right_row] = [left, right].map(|run| run.reader.get_decoded_row());
            compare_rows(left_row, right_row, self.keys, context)
                .then(left.remaining.start.cmp(&right.remaining.start))
                .is_lt()
        };
        loop {
            let mut least = index;
            for child in 2 * index + 1..self.heap.len().min(2 * index + 3) {
                if precedes(&self.heap[child], &self.heap[least]) {
                    least = child;
                }
            }
            if least == index {
                return;
            }
            self.heap.swap(index, least);
            index = least;
        }
    }
}
