//! The state of a call of an aggregate that SQLite does not have.

use std::cmp::Ordering;
use std::rc::Rc;

use celldb_quota::WorkingMemory;
use celldb_sql_types::{
    Accumulator, Context, Cost, Function, Implementation, SlidingAccumulator, SqlResult, Type,
    Value, compare_values, drop_in_background, offload, run_with_context, should_offload,
};

use super::range_frame::{RangeFrame, RangeRows};
use super::sorted_rows::SortedRows;
use super::{Callee, Routine, internal, is_null};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SortDirection {
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

/// How an aggregate receives its rows. It is encoded in [`Callee::options`].
#[derive(Debug)]
pub(crate) enum AggregateMode {
    Plain,
    /// Over a window frame from which rows are also removed.
    Sliding,
    Range(RangeFrame),
    /// With `WITHIN GROUP`. The last argument is the sort key.
    OrderedSet(SortDirection),
    /// With `DISTINCT` or `ORDER BY`. The sort keys follow the arguments of the call.
    Sorted {
        is_distinct: bool,
        directions: Vec<SortDirection>,
    },
}

impl AggregateMode {
    const SLIDING: i64 = 0;
    const SORTED: i64 = 1;
    const DISTINCT: i64 = 2;
    const RANGE: i64 = 3;
    const ORDERED_SET: i64 = 4;

    pub fn to_options(&self) -> Vec<i64> {
        match self {
            Self::Plain => Vec::new(),
            Self::Sliding => vec![Self::SLIDING],
            Self::Range(frame) => [&[Self::RANGE][..], &frame.to_options()].concat(),
            Self::OrderedSet(key) => {
                vec![Self::ORDERED_SET, key.is_descending.into(), key.is_nulls_first.into()]
            }
            Self::Sorted { is_distinct, directions } => {
                let tag = if *is_distinct { Self::DISTINCT } else { Self::SORTED };
                let flags =
                    directions.iter().flat_map(|key| [key.is_descending, key.is_nulls_first]);
                std::iter::once(tag).chain(flags.map(i64::from)).collect()
            }
        }
    }

    pub fn from_options(options: &[i64]) -> Self {
        let decode = |&[is_descending, is_nulls_first]: &[i64; 2]| SortDirection {
            is_descending: is_descending != 0,
            is_nulls_first: is_nulls_first != 0,
        };
        match options {
            [] => Self::Plain,
            [Self::SLIDING] => Self::Sliding,
            [Self::RANGE, fields @ ..] if let Ok(fields) = fields.try_into() => {
                Self::Range(RangeFrame::from_options(fields))
            }
            [Self::ORDERED_SET, flags @ ..] if let Ok(flags) = flags.try_into() => {
                Self::OrderedSet(decode(flags))
            }
            [tag, flags @ ..] => {
                let directions = flags.as_chunks().0.iter().map(decode).collect();
                Self::Sorted { is_distinct: *tag == Self::DISTINCT, directions }
            }
        }
    }

    /// Returns the number of arguments that follow those of the function.
    pub fn get_extra_argument_count(&self) -> usize {
        match self {
            Self::Plain | Self::Sliding | Self::OrderedSet(_) => 0,
            Self::Range(_) => RangeFrame::ARGUMENT_COUNT,
            Self::Sorted { directions, .. } => directions.len(),
        }
    }
}

pub(crate) struct AggregateState {
    pub callee: Rc<Callee>,
    rows: RowState,
    /// For an accumulator. Buffered rows charge their own memory.
    memory: WorkingMemory,
    /// The cost of the rows since `memory` was updated.
    uncharged_cost: Cost,
}

enum RowState {
    Plain(Box<dyn Accumulator>),
    Sliding(SlidingAccumulator),
    Range(RangeRows),
    Sorted(Box<SortedRows>),
    First(FirstRow),
}

/// The state of [`internal::FIRST`].
struct FirstRow {
    directions: Vec<SortDirection>,
    /// The argument and the sort keys. Of rows with equal keys, the earliest stays.
    row: Vec<Value>,
}

impl AggregateState {
    pub fn new(callee: Rc<Callee>) -> SqlResult<Self> {
        let get_factory = || match callee.routine {
            Routine::Function(&Function {
                implementation: Implementation::Aggregate(create_accumulator),
                ..
            }) => Ok(create_accumulator),
            _ => Err(callee.create_misuse_error()),
        };
        let argument_count = callee.argument_types.len();
        let rows = match AggregateMode::from_options(&callee.options) {
            AggregateMode::Plain => RowState::Plain(get_factory()?()),
            AggregateMode::Sliding => RowState::Sliding(SlidingAccumulator::new(get_factory()?)),
            AggregateMode::Range(frame) => RowState::Range(RangeRows::new(frame)),
            AggregateMode::Sorted { directions, .. }
                if callee.get_name() == internal::FIRST.name =>
            {
                RowState::First(FirstRow { directions, row: Vec::new() })
            }
            AggregateMode::Sorted { is_distinct, directions } => RowState::Sorted(Box::new(
                SortedRows::new(get_factory()?, argument_count, directions, is_distinct),
            )),
            AggregateMode::OrderedSet(direction) => RowState::Sorted(Box::new(
                SortedRows::for_ordered_set(get_factory()?, argument_count, direction),
            )),
        };
        Ok(Self { callee, rows, memory: WorkingMemory::default(), uncharged_cost: Cost::default() })
    }

    #[inline(always)]
    pub fn add_row(&mut self, arguments: &[Value], context: &dyn Context) -> SqlResult<()> {
        let (rows, callee, cost) = (&mut self.rows, &*self.callee, Cost::of_row(arguments));
        self.uncharged_cost += cost;
        if !self.uncharged_cost.is_high() {
            return rows.add_row(arguments, callee, context);
        }
        run_with_context(cost, context, |context| rows.add_row(arguments, callee, context))?;
        self.uncharged_cost = Cost::default();
        self.memory.resize(self.rows.get_accumulator_size())
    }

    /// Returns the size of the row that [`internal::FIRST`] holds, and 0 for other aggregates.
    #[inline]
    pub fn get_row_size(&self) -> usize {
        let RowState::First(first) = &self.rows else { return 0 };
        first.row.iter().map(Value::get_size).sum()
    }

    pub fn remove_oldest_row(&mut self) -> SqlResult<()> {
        match &mut self.rows {
            RowState::Sliding(accumulator) => accumulator.remove_oldest_row(),
            RowState::Range(rows) => rows.current_index += 1,
            _ => return Err(self.callee.create_misuse_error()),
        }
        Ok(())
    }

    pub fn get_result(&mut self, context: &dyn Context) -> SqlResult<Value> {
        if !should_offload(self.rows.estimate_cost()) {
            return self.rows.get_result(&self.callee, context);
        }
        let (callee, context) = (Callee::clone(&self.callee), context.create_snapshot());
        let mut rows = std::mem::take(&mut self.rows);
        let result;
        (result, self.rows) = offload(move || (rows.get_result(&callee, &context), rows))?;
        result
    }
}

impl Drop for AggregateState {
    fn drop(&mut self) {
        if self.rows.estimate_cost().is_high() {
            drop_in_background(std::mem::take(&mut self.rows));
        }
    }
}

impl Default for RowState {
    /// What a cancelled statement keeps of a state that it has moved to a worker.
    fn default() -> Self {
        Self::First(FirstRow { directions: Vec::new(), row: Vec::new() })
    }
}

impl RowState {
    #[inline(always)]
    fn add_row(
        &mut self,
        arguments: &[Value],
        callee: &Callee,
        context: &dyn Context,
    ) -> SqlResult<()> {
        match self {
            Self::Plain(accumulator) => accumulator.add_row(arguments, context),
            Self::Sliding(accumulator) => accumulator.add_row(arguments.to_vec(), context),
            Self::Range(rows) => rows.buffer.push(arguments.to_vec()),
            Self::Sorted(rows) => rows.add_row(arguments),
            Self::First(first) => {
                first.add_row(arguments, &callee.argument_types, context);
                Ok(())
            }
        }
    }

    fn get_accumulator_size(&self) -> usize {
        match self {
            Self::Plain(accumulator) => accumulator.estimate_cost().to_byte_count(),
            Self::Sliding(accumulator) => accumulator.get_size(),
            Self::Range(_) | Self::Sorted(_) | Self::First(_) => 0,
        }
    }

    /// Returns the cost of [`get_result`](Self::get_result).
    fn estimate_cost(&self) -> Cost {
        match self {
            Self::Plain(accumulator) => accumulator.estimate_cost(),
            Self::Sliding(accumulator) => accumulator.estimate_cost(),
            Self::Range(rows) => rows.estimate_cost(),
            Self::Sorted(rows) => rows.estimate_cost(),
            Self::First(first) => Cost::of_row(&first.row),
        }
    }

    fn get_result(&mut self, callee: &Callee, context: &dyn Context) -> SqlResult<Value> {
        match self {
            Self::Plain(accumulator) => accumulator.get_result(context),
            Self::Sliding(accumulator) => accumulator.get_result(context),
            Self::Range(rows) => rows.get_result(callee, context),
            Self::Sorted(rows) => rows.get_result(&callee.argument_types, context),
            Self::First(first) => Ok(first.row.first().cloned().unwrap_or(Value::Null)),
        }
    }
}

impl FirstRow {
    fn add_row(&mut self, row: &[Value], types: &[Type], context: &dyn Context) {
        let mut orderings = (1..).zip(&self.directions).map(|(index, &direction)| {
            compare_keys(&row[index], &self.row[index], types[index], direction, context)
        });
        if self.row.is_empty() {
            self.row = row.to_vec();
        } else if orderings.find(|ordering| ordering.is_ne()) == Some(Ordering::Less) {
            self.row.clone_from_slice(row);
        }
    }
}

pub(super) fn compare_keys(
    left: &Value,
    right: &Value,
    data_type: Type,
    direction: SortDirection,
    context: &dyn Context,
) -> Ordering {
    if is_null(left) || is_null(right) {
        let nulls_last = is_null(left).cmp(&is_null(right));
        return if direction.is_nulls_first { nulls_last.reverse() } else { nulls_last };
    }
    // The binder has checked that the type is comparable, and the values came from storage.
    let ordering = compare_values(left, right, data_type, context).unwrap_or(Ordering::Equal);
    if direction.is_descending { ordering.reverse() } else { ordering }
}
