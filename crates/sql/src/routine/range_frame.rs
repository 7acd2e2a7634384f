//! Window frames with a `RANGE` offset that SQLite cannot compute, such as an interval.
//!
//! SQLite runs the call over `ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING`. It therefore adds
//! every row of the partition before it asks for the first result, and removes one row after each
//! result, which tells this module the current row.

use std::cmp::Ordering;
use std::ops::Range;

use celldb_sql_types::{
    Accumulator, Context, Cost, Function, Implementation, SqlResult, Type, Value, count_steps,
    sql_error,
};

use super::aggregate::{SortDirection, compare_keys};
use super::internal::find_extreme;
use super::{Callee, Routine, has_null, is_null};
use crate::row_buffer::RowBuffer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RangeBound {
    Unbounded,
    /// Also `CURRENT ROW`, whose offset is zero.
    Preceding,
    Following,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RangeFrame {
    pub is_descending: bool,
    pub is_nulls_first: bool,
    pub start: RangeBound,
    pub end: RangeBound,
}

impl RangeFrame {
    /// After the function's own arguments come the result of `FILTER`, the sort key, the
    /// values of the sort key at the start and at the end of the row's frame, and whether the
    /// offsets are valid.
    pub const ARGUMENT_COUNT: usize = 5;

    pub fn to_options(self) -> [i64; 4] {
        [self.is_descending.into(), self.is_nulls_first.into(), self.start as i64, self.end as i64]
    }

    pub fn from_options([is_descending, is_nulls_first, start, end]: [i64; 4]) -> Self {
        let decode = |number| {
            [RangeBound::Preceding, RangeBound::Following]
                .into_iter()
                .find(|&bound| bound as i64 == number)
                .unwrap_or(RangeBound::Unbounded)
        };
        Self {
            is_descending: is_descending != 0,
            is_nulls_first: is_nulls_first != 0,
            start: decode(start),
            end: decode(end),
        }
    }
}

/// The rows of one partition.
pub(super) struct RangeRows {
    frame: RangeFrame,
    pub buffer: RowBuffer,
    pub current_index: usize,
    /// The frame of the latest result. As in PostgreSQL, neither end ever moves back.
    start_index: usize,
    end_index: usize,
    /// The aggregate of that frame, if the function has an accumulator.
    accumulator: Option<Box<dyn Accumulator>>,
    /// The number of rows that the latest result has read.
    read_count: usize,
}

impl RangeRows {
    pub fn new(frame: RangeFrame) -> Self {
        Self {
            frame,
            buffer: RowBuffer::default(),
            current_index: 0,
            start_index: 0,
            end_index: 0,
            accumulator: None,
            read_count: 0,
        }
    }

    /// Returns the cost of the next result, which is assumed to read as many rows as the latest.
    pub fn estimate_cost(&self) -> Cost {
        let row_count = match self.current_index {
            0 => self.buffer.get_rows().len(),
            _ => self.read_count,
        };
        let state_cost = self.accumulator.as_ref().map(|accumulator| accumulator.estimate_cost());
        self.buffer.get_mean_row_cost().repeat(row_count) + state_cost.unwrap_or_default()
    }

    pub fn get_result(&mut self, callee: &Callee, context: &dyn Context) -> SqlResult<Value> {
        // SQLite asks once more when it discards the state.
        if self.current_index >= self.buffer.get_rows().len() {
            return Ok(Value::Null);
        }
        let filter_index = callee.argument_types.len() - RangeFrame::ARGUMENT_COUNT;
        let old_frame = self.start_index..self.end_index;
        self.move_frame(filter_index + 1, callee.argument_types[filter_index + 1], context)?;
        let (rows, mut unread) = (self.buffer.get_rows(), self.start_index..self.end_index);
        let list_arguments = |range: Range<usize>| {
            let rows = rows.get(range).unwrap_or_default().iter();
            rows.filter(|row| row[filter_index] == Value::Bool(true))
                .map(|row| &row[..filter_index])
        };
        let try_remove_rows = |accumulator: &mut Box<dyn Accumulator>| {
            list_arguments(old_frame.start..unread.start).all(|row| {
                accumulator.try_remove_row(row, &mut list_arguments(unread.start..old_frame.end))
            })
        };
        self.accumulator
            .take_if(|accumulator| unread.start >= old_frame.end || !try_remove_rows(accumulator));
        if self.accumulator.is_some() {
            unread.start = old_frame.end;
        }
        self.read_count = unread.len();
        count_steps(self.read_count)?;
        let Routine::Function(&Function {
            implementation: Implementation::Aggregate(create_accumulator),
            ..
        }) = callee.routine
        else {
            return aggregate_rows(callee, list_arguments(unread), context);
        };
        let accumulator = self.accumulator.get_or_insert_with(create_accumulator);
        for row in list_arguments(unread) {
            count_steps(1)?;
            accumulator.add_row(row, context)?;
        }
        accumulator.get_result(context)
    }

    fn move_frame(
        &mut self,
        key_index: usize,
        key_type: Type,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let RangeFrame { is_descending, is_nulls_first, start, end } = self.frame;
        let direction = SortDirection { is_descending, is_nulls_first };
        let rows = self.buffer.get_rows();
        let current_row = &rows[self.current_index];
        let compare = |row: &[Value], value: &Value| {
            let (key, current_key) = (&row[key_index], &current_row[key_index]);
            // An infinite offset from the opposite infinity reaches every number.
            let value = match is_nan(value) && !is_nan(current_key) {
                true if !is_null(key) && !is_nan(key) => key,
                true => current_key,
                false => value,
            };
            compare_keys(key, value, key_type, direction, context)
        };
        let (start_value, end_value) = (&current_row[key_index + 1], &current_row[key_index + 2]);
        for (bound, value) in [(start, start_value), (end, end_value)] {
            if is_null(value) != is_null(&current_row[key_index]) {
                return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"));
            }
            let is_reversed = matches!(
                (bound, compare(current_row, value)),
                (RangeBound::Preceding, Ordering::Less)
                    | (RangeBound::Following, Ordering::Greater)
            );
            if is_reversed || current_row[key_index + 3] == Value::Bool(false) {
                return Err(sql_error!(
                    INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function"
                ));
            }
        }
        let is_before_start =
            |row: &&Vec<Value>| start != RangeBound::Unbounded && compare(row, start_value).is_lt();
        let is_before_end =
            |row: &&Vec<Value>| end == RangeBound::Unbounded || compare(row, end_value).is_le();
        self.start_index += rows[self.start_index..].iter().take_while(is_before_start).count();
        self.end_index += rows[self.end_index..].iter().take_while(is_before_end).count();
        Ok(())
    }
}

fn is_nan(value: &Value) -> bool {
    match value {
        Value::Float4(number) => number.is_nan(),
        Value::Float8(number) => number.is_nan(),
        Value::Numeric(number) => number.is_nan(),
        _ => false,
    }
}

/// Computes a function that is otherwise SQLite's own.
fn aggregate_rows<'a>(
    callee: &Callee,
    mut rows: impl DoubleEndedIterator<Item = &'a [Value]>,
    context: &dyn Context,
) -> SqlResult<Value> {
    let get_value = |row: Option<&[Value]>| row.map_or(Value::Null, |row| row[0].clone());
    match callee.get_name() {
        "count" => Ok(Value::Int(rows.filter(|row| !has_null(row)).count() as i64)),
        "min" => find_extreme(Ordering::Less, callee, rows.flatten(), context),
        "max" => find_extreme(Ordering::Greater, callee, rows.flatten(), context),
        "first_value" => Ok(get_value(rows.next())),
        "last_value" => Ok(get_value(rows.next_back())),
        _ => Err(callee.create_misuse_error()),
    }
}
