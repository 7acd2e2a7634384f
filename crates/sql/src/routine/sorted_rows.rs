//! The input of an aggregate with `DISTINCT`, `ORDER BY` or `WITHIN GROUP`.

use std::cmp::Ordering;

use celldb_sql_types::{
    AbbreviatedKey, AccumulatorFactory, Context, Cost, SqlResult, Type, Value, count_steps,
};

use super::aggregate::{SortDirection, compare_keys};
use super::is_null;
use crate::row_buffer::MemoryBudget;

/// Bounds the copy that adding a row can cause.
const ROWS_PER_CHUNK: usize = 1024;

pub(super) struct SortedRows {
    create_accumulator: AccumulatorFactory,
    is_distinct: bool,
    /// The leading arguments, which are the same for all rows. No row stores them.
    direct_arguments: Vec<Value>,
    /// The number of columns that the accumulator receives. The others are only sort keys.
    argument_count: usize,
    column_count: usize,
    /// The index and direction of each column to sort by. It is never empty.
    keys: Vec<(usize, SortDirection)>,
    /// Each holds consecutive rows.
    chunks: Vec<Vec<Value>>,
    row_count: usize,
    cost: Cost,
    budget: MemoryBudget,
}

/// A row with a prefix of its first key, so that most comparisons do not wait for its memory.
struct SortEntry<'a> {
    key: AbbreviatedKey,
    row: &'a [Value],
}

impl SortedRows {
    /// The last of the `column_count` values of a row are the keys for `directions`.
    pub fn new(
        create_accumulator: AccumulatorFactory,
        column_count: usize,
        directions: Vec<SortDirection>,
        is_distinct: bool,
    ) -> Self {
        let argument_count = column_count - directions.len();
        let mut keys: Vec<_> = (argument_count..).zip(directions).collect();
        if is_distinct {
            keys.extend((0..argument_count).map(|index| (index, SortDirection::default())));
        }
        Self {
            create_accumulator,
            is_distinct,
            direct_arguments: Vec::new(),
            argument_count,
            column_count,
            keys,
            chunks: Vec::new(),
            row_count: 0,
            cost: Cost::default(),
            budget: MemoryBudget::default(),
        }
    }

    /// Sorts by the last of `argument_count` arguments. The others are direct arguments.
    pub fn for_ordered_set(
        create_accumulator: AccumulatorFactory,
        argument_count: usize,
        direction: SortDirection,
    ) -> Self {
        Self {
            direct_arguments: vec![Value::Null; argument_count - 1],
            keys: vec![(0, direction)],
            ..Self::new(create_accumulator, 1, Vec::new(), false)
        }
    }

    pub fn add_row(&mut self, arguments: &[Value]) -> SqlResult<()> {
        let (direct_arguments, row) = arguments.split_at(self.direct_arguments.len());
        self.budget.charge(row)?;
        self.cost += Cost::of_row(row);
        if self.row_count == 0 {
            self.budget.charge(direct_arguments)?;
            self.direct_arguments.clone_from_slice(direct_arguments);
            self.chunks.push(Vec::new());
        } else if self.row_count.is_multiple_of(ROWS_PER_CHUNK) {
            self.chunks.push(Vec::with_capacity(ROWS_PER_CHUNK * self.column_count));
        }
        self.chunks[self.row_count / ROWS_PER_CHUNK].extend_from_slice(row);
        self.row_count += 1;
        Ok(())
    }

    pub fn estimate_cost(&self) -> Cost {
        let direct_cost = self.direct_arguments.iter().map(Cost::of_value).sum();
        Cost::of_sort(self.row_count, self.cost.divide(self.row_count) + direct_cost)
    }

    /// `types` describes the argument of [`add_row`](Self::add_row).
    pub fn get_result(&self, types: &[Type], context: &dyn Context) -> SqlResult<Value> {
        let types = &types[self.direct_arguments.len()..];
        let mut entries = self.abbreviate_rows(types).unwrap_or_else(|| {
            self.list_rows().map(|row| SortEntry { key: AbbreviatedKey::UNKNOWN, row }).collect()
        });
        entries.sort_by(|left, right| self.compare_entries(left, right, types, context));
        if self.is_distinct {
            entries
                .dedup_by(|left, right| self.compare_entries(left, right, types, context).is_eq());
        }
        let mut accumulator = (self.create_accumulator)();
        let mut arguments = self.direct_arguments.clone();
        for SortEntry { row, .. } in entries {
            count_steps(1)?;
            if self.direct_arguments.is_empty() {
                accumulator.add_row(&row[..self.argument_count], context)?;
            } else {
                arguments.truncate(self.direct_arguments.len());
                arguments.extend_from_slice(row);
                accumulator.add_row(&arguments, context)?;
            }
        }
        accumulator.get_result(context)
    }

    fn list_rows(&self) -> impl Iterator<Item = &[Value]> {
        self.chunks.iter().flat_map(|chunk| chunk.chunks_exact(self.column_count))
    }

    /// Returns `None` unless the first key of every row has an abbreviation.
    fn abbreviate_rows(&self, types: &[Type]) -> Option<Vec<SortEntry<'_>>> {
        let (index, SortDirection { is_descending, is_nulls_first }) = self.keys[0];
        let null_key = if is_nulls_first { AbbreviatedKey::MIN } else { AbbreviatedKey::MAX };
        let mut entries = Vec::with_capacity(self.row_count);
        for row in self.list_rows() {
            let key = match &row[index] {
                value if is_null(value) => null_key,
                value if is_descending => AbbreviatedKey::new(value, types[index])?.reverse(),
                value => AbbreviatedKey::new(value, types[index])?,
            };
            entries.push(SortEntry { key, row });
        }
        Some(entries)
    }

    #[inline]
    fn compare_entries(
        &self,
        left: &SortEntry,
        right: &SortEntry,
        types: &[Type],
        context: &dyn Context,
    ) -> Ordering {
        let remaining_keys = match left.key.compare(&right.key) {
            Some(Ordering::Equal) => &self.keys[1..],
            Some(ordering) => return ordering,
            None => &self.keys,
        };
        let mut orderings = remaining_keys.iter().map(|&(index, direction)| {
            compare_keys(&left.row[index], &right.row[index], types[index], direction, context)
        });
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}
