//! The running state of an aggregate function.

use std::cmp::Ordering;

use celldb_quota::WorkingMemory;
use celldb_sql_binder::routine::{UserAggregate, check_row_array_size};
use celldb_sql_catalog::{Oid, TypeArguments};
use celldb_sql_types::{
    Accumulator, AccumulatorFactory, Category, Context, Cost, Function, Implementation, Numeric,
    SqlError, SqlResult, Type, Value, compare_values, count_steps, drop_in_background, offload,
    run_with_context, select_mode_accumulator, should_offload,
};

use crate::environment::Environment;

/// The size of a typical accumulator and of its box.
const GENERAL_STATE_BYTES: usize = 192;

/// The common aggregates have a state that needs no allocation.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AggregateKind {
    Count,
    Extreme { side: Ordering, data_type: Type },
    IntegerSum { result_type: Type, is_average: bool },
    NumericSum { is_average: bool },
    General(AccumulatorFactory),
    User { function_id: Oid, type_arguments: TypeArguments },
}

pub(crate) enum AggregateState {
    Count(i64),
    Extreme(Value),
    IntegerSum {
        sum: i128,
        count: i64,
    },
    /// `scale_count` inputs have the scale of `sum`. The others have a lower one.
    NumericSum {
        sum: Numeric,
        count: i64,
        scale_count: i64,
    },
    General(Box<GeneralState>),
    /// Absent before the first use.
    User(Option<Box<UserAggregate>>),
}

pub(crate) struct GeneralState {
    /// Absent after a cancellation, if a worker has it.
    accumulator: Option<Box<dyn Accumulator>>,
    memory: WorkingMemory,
    /// The cost of the rows since `memory` was updated.
    uncharged_cost: Cost,
}

impl AggregateKind {
    pub fn new(function: &Function, argument_types: &[Type]) -> SqlResult<Self> {
        let is_average = function.name == "avg";
        Ok(match (function.name, argument_types, function.implementation) {
            ("count", ..) => Self::Count,
            ("min", &[data_type], _) => Self::Extreme { side: Ordering::Less, data_type },
            ("max", &[data_type], _) => Self::Extreme { side: Ordering::Greater, data_type },
            ("sum" | "avg", [Type::Int2 | Type::Int4 | Type::Int8], _) => {
                Self::IntegerSum { result_type: function.result_type, is_average }
            }
            ("sum" | "avg", [Type::Numeric], _) => Self::NumericSum { is_average },
            ("mode", &[data_type], _) => Self::General(select_mode_accumulator(data_type)),
            (_, _, Implementation::Aggregate(create_accumulator)) => {
                Self::General(create_accumulator)
            }
            (name, ..) => return Err(SqlError::internal(format!("{name} is not an aggregate"))),
        })
    }

    pub fn has_fixed_size(&self) -> bool {
        match self {
            Self::Extreme { data_type, .. } => {
                !matches!(data_type.get_category(), Category::String | Category::Array)
            }
            Self::General(_) | Self::User { .. } => false,
            _ => true,
        }
    }

    pub fn create_state(&self) -> AggregateState {
        match self {
            Self::Count => AggregateState::Count(0),
            Self::Extreme { .. } => AggregateState::Extreme(Value::Null),
            Self::IntegerSum { .. } => AggregateState::IntegerSum { sum: 0, count: 0 },
            Self::NumericSum { .. } => {
                AggregateState::NumericSum { sum: 0.into(), count: 0, scale_count: 0 }
            }
            Self::User { .. } => AggregateState::User(None),
            Self::General(create_accumulator) => AggregateState::General(Box::new(GeneralState {
                accumulator: Some(create_accumulator()),
                memory: WorkingMemory::default(),
                uncharged_cost: Cost::default(),
            })),
        }
    }

    #[inline(always)]
    pub fn add_row(
        &self,
        state: &mut AggregateState,
        arguments: &[Value],
        context: &Environment,
    ) -> SqlResult<()> {
        match (state, arguments) {
            (AggregateState::User(state), _) => {
                self.open_user_state(state, context)?.add_row(arguments, context)?
            }
            (AggregateState::General(state), _) => state.add_row(arguments, context)?,
            (_, [Value::Null]) => {}
            (AggregateState::Count(count), _) => *count += 1,
            (AggregateState::IntegerSum { sum, count }, &[Value::Int(addend)]) => {
                (*sum, *count) = (*sum + i128::from(addend), *count + 1);
            }
            (AggregateState::NumericSum { sum, count, scale_count }, [Value::Numeric(addend)]) => {
                match addend.get_scale().cmp(&sum.get_scale()) {
                    Ordering::Equal => *scale_count += 1,
                    Ordering::Greater => *scale_count = 1,
                    Ordering::Less => {}
                }
                if !sum.try_add_in_place(addend) {
                    *sum = sum.add(addend)?;
                }
                *count += 1;
            }
            // Of equal values such as 1.0 and 1.00, PostgreSQL returns the last, except for `char(n)`.
            (AggregateState::Extreme(extreme), [value])
                if let &Self::Extreme { side, data_type } = self =>
            {
                let ordering = compare_values(extreme, value, data_type, context)?;
                let keeps_value =
                    ordering == side || (ordering.is_eq() && data_type.has_comparison_key());
                if extreme.is_null() || !keeps_value {
                    extreme.assign(value);
                }
            }
            _ => return Err(create_state_error()),
        }
        Ok(())
    }

    #[inline(never)]
    fn open_user_state<'s>(
        &self,
        state: &'s mut Option<Box<UserAggregate>>,
        environment: &Environment,
    ) -> SqlResult<&'s mut UserAggregate> {
        if let (None, &Self::User { function_id, type_arguments }) = (&*state, self) {
            let catalog = environment.catalog;
            let function =
                catalog.get_function(function_id)?.instantiate(type_arguments, catalog)?;
            *state = Some(Box::new(UserAggregate::new(&function, environment)?));
        }
        state.as_deref_mut().ok_or_else(create_state_error)
    }

    /// Undoes the addition of the oldest row. If this returns `false`, `state` must be discarded.
    pub fn try_remove_row(
        &self,
        state: &mut AggregateState,
        arguments: &[Value],
        context: &Environment,
    ) -> SqlResult<bool> {
        match (state, arguments) {
            (AggregateState::General(_) | AggregateState::User(_), _) => return Ok(false),
            (_, [Value::Null]) => {}
            (AggregateState::Count(count), _) => *count -= 1,
            (AggregateState::IntegerSum { sum, count }, &[Value::Int(addend)]) => {
                (*sum, *count) = (*sum - i128::from(addend), *count - 1);
            }
            (AggregateState::NumericSum { sum, count, scale_count }, [Value::Numeric(addend)]) => {
                *scale_count -= i64::from(addend.get_scale() == sum.get_scale());
                if sum.get_scale().is_none() || *scale_count == 0 {
                    return Ok(false);
                }
                (*sum, *count) = (sum.subtract(addend)?, *count - 1);
            }
            (AggregateState::Extreme(extreme), [value])
                if let &Self::Extreme { data_type, .. } = self =>
            {
                return Ok(compare_values(extreme, value, data_type, context)?.is_ne());
            }
            _ => return Err(create_state_error()),
        }
        Ok(true)
    }

    /// May be called repeatedly, between rows.
    pub fn get_result(
        &self,
        state: &mut AggregateState,
        context: &Environment,
    ) -> SqlResult<Value> {
        let (sum, count) = match state {
            AggregateState::User(state) => {
                return self.open_user_state(state, context)?.get_result(context);
            }
            AggregateState::General(state) => return state.get_result(context),
            AggregateState::Count(count) => return Ok(Value::Int(*count)),
            AggregateState::Extreme(extreme) => return Ok(extreme.copy()),
            AggregateState::IntegerSum { count: 0, .. }
            | AggregateState::NumericSum { count: 0, .. } => return Ok(Value::Null),
            AggregateState::IntegerSum { sum, .. }
                if matches!(self, Self::IntegerSum { result_type: Type::Int8, .. }) =>
            {
                return i64::try_from(*sum).map(Value::Int).map_err(|_| {
                    celldb_sql_types::sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range")
                });
            }
            AggregateState::IntegerSum { sum, count } => (Numeric::from_scaled(*sum, 0), *count),
            AggregateState::NumericSum { sum, count, .. } => (sum.clone(), *count),
        };
        match self {
            Self::IntegerSum { is_average: true, .. } | Self::NumericSum { is_average: true } => {
                sum.divide(&count.into()).map(Value::Numeric)
            }
            _ => Ok(Value::Numeric(sum)),
        }
    }
}

impl AggregateState {
    /// Returns the approximate number of bytes that the state has allocated.
    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Extreme(value) => value.get_size() - size_of::<Value>(),
            Self::User(Some(state)) => state.get_size(),
            Self::General(state) => GENERAL_STATE_BYTES + state.estimate_cost().to_byte_count(),
            _ => 0,
        }
    }
}

impl GeneralState {
    fn estimate_cost(&self) -> Cost {
        self.accumulator.as_ref().map(|state| state.estimate_cost()).unwrap_or_default()
    }

    fn add_row(&mut self, arguments: &[Value], context: &dyn Context) -> SqlResult<()> {
        count_steps(arguments.len())?;
        let accumulator = self.accumulator.as_mut().ok_or_else(create_state_error)?;
        let cost = Cost::of_row(arguments);
        self.uncharged_cost += cost;
        if !self.uncharged_cost.is_high() {
            return accumulator.add_row(arguments, context);
        }
        run_with_context(cost, context, |context| accumulator.add_row(arguments, context))?;
        self.uncharged_cost = Cost::default();
        self.memory.resize(accumulator.estimate_cost().to_byte_count())
    }

    fn get_result(&mut self, context: &dyn Context) -> SqlResult<Value> {
        let accumulator = self.accumulator.take().ok_or_else(create_state_error)?;
        let (result, accumulator) = if should_offload(accumulator.estimate_cost()) {
            let context = context.create_snapshot();
            offload(move || (accumulator.get_result(&context), accumulator))?
        } else {
            (accumulator.get_result(context), accumulator)
        };
        self.accumulator = Some(accumulator);
        result.and_then(check_row_array_size)
    }
}

impl Drop for GeneralState {
    fn drop(&mut self) {
        if self.estimate_cost().is_high() {
            drop_in_background(self.accumulator.take());
        }
    }
}

#[cold]
fn create_state_error() -> SqlError {
    SqlError::internal("the state of an aggregate does not match its arguments")
}
