//! Aggregate functions, and their use over a window frame.

mod collect;
mod ordered_set;
mod reduce;
mod regression;
mod statistics;

use std::collections::VecDeque;

pub use self::ordered_set::select_mode_accumulator;
use crate::function::registry::Registry;
use crate::{
    Context, Cost, Implementation, SqlError, SqlResult, Type, Value, Volatility, count_steps,
    drop_in_background,
};

pub type AccumulatorFactory = fn() -> Box<dyn Accumulator>;

/// The state of one aggregate call. It receives every row, null arguments included.
pub trait Accumulator: Send {
    fn add_row(&mut self, arguments: &[Value], context: &dyn Context) -> SqlResult<()>;

    /// Undoes the addition of `arguments`, if that gives exactly the aggregate of `remaining_rows`.
    /// Otherwise it returns `false`, and the caller must discard the accumulator.
    fn try_remove_row(
        &mut self,
        _arguments: &[Value],
        _remaining_rows: &mut dyn Iterator<Item = &[Value]>,
    ) -> bool {
        false
    }

    /// May be called repeatedly, between rows.
    fn get_result(&self, context: &dyn Context) -> SqlResult<Value>;

    /// Returns the cost of one pass over the state, which decides where the result is computed.
    fn estimate_cost(&self) -> Cost;
}

/// Adapts any aggregate to a window frame from which rows are also removed.
///
/// If the aggregate cannot remove a row exactly, it is recomputed with one pass over the frame.
pub struct SlidingAccumulator {
    create_accumulator: AccumulatorFactory,
    rows: VecDeque<Vec<Value>>,
    max_row_cost: Cost,
    /// Holds the aggregate of `rows`, unless that must be recomputed.
    accumulator: Option<Box<dyn Accumulator>>,
}

impl SlidingAccumulator {
    pub fn new(create_accumulator: AccumulatorFactory) -> Self {
        Self {
            create_accumulator,
            rows: VecDeque::new(),
            max_row_cost: Cost::default(),
            accumulator: None,
        }
    }

    pub fn add_row(&mut self, arguments: Vec<Value>, context: &dyn Context) -> SqlResult<()> {
        if let Some(accumulator) = &mut self.accumulator {
            accumulator.add_row(&arguments, context)?;
        }
        self.max_row_cost = self.max_row_cost.max(Cost::of_row(&arguments));
        self.rows.push_back(arguments);
        Ok(())
    }

    pub fn remove_oldest_row(&mut self) {
        let Some(row) = self.rows.pop_front() else { return };
        let remaining_rows = &mut self.rows.iter().map(Vec::as_slice);
        self.accumulator.take_if(|accumulator| !accumulator.try_remove_row(&row, remaining_rows));
    }

    pub fn get_result(&mut self, context: &dyn Context) -> SqlResult<Value> {
        if let Some(accumulator) = &self.accumulator {
            return accumulator.get_result(context);
        }
        let mut accumulator = (self.create_accumulator)();
        count_steps(self.rows.len())?;
        self.rows.iter().try_for_each(|row| accumulator.add_row(row, context))?;
        self.accumulator.insert(accumulator).get_result(context)
    }

    /// Returns the approximate number of bytes that the rows of the frame occupy.
    pub fn get_size(&self) -> usize {
        let value_bytes = self.rows.front().map_or(0, |row| size_of_val(&row[..]));
        self.rows.len() * (value_bytes + self.max_row_cost.to_byte_count())
    }

    /// Returns the cost of the next result.
    pub fn estimate_cost(&self) -> Cost {
        match &self.accumulator {
            Some(accumulator) => accumulator.estimate_cost(),
            None => self.max_row_cost.repeat(self.rows.len()),
        }
    }
}

impl Drop for SlidingAccumulator {
    fn drop(&mut self) {
        if self.max_row_cost.repeat(self.rows.len()).is_high() {
            drop_in_background(std::mem::take(&mut self.rows));
        }
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    collect::register_functions(registry);
    ordered_set::register_functions(registry);
    reduce::register_functions(registry);
    regression::register_functions(registry);
    statistics::register_functions(registry);
}

impl Registry {
    fn add_aggregate(
        &mut self,
        names: &'static str,
        parameter_types: &[Type],
        result_type: Type,
        create_accumulator: AccumulatorFactory,
    ) {
        let implementation = Implementation::Aggregate(create_accumulator);
        let function = self.add(names, parameter_types, result_type, implementation);
        function.is_strict = false;
        if matches!(result_type, Type::Json | Type::Jsonb) {
            function.volatility = Volatility::Stable;
        }
    }
}

fn get_arguments<const N: usize>(arguments: &[Value]) -> SqlResult<&[Value; N]> {
    let create_error = |_| SqlError::internal(format_args!("the aggregate takes {N} arguments"));
    arguments.try_into().map_err(create_error)
}
