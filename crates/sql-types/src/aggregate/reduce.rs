//! Aggregates that fold their non-null inputs into one value: `sum`, `avg`, `bool_and` and so on.

use std::cmp::Ordering;

use super::{Accumulator, get_arguments};
use crate::compare::compare_untyped;
use crate::function::registry::Registry;
use crate::{Context, Cost, Numeric, SqlResult, Type, Value, float, integer};

struct Reduction {
    /// Null until the first non-null input.
    state: Value,
    count: i64,
    /// Converts an input to the type of the state.
    convert: fn(&Value) -> Value,
    combine: fn(&Value, &Value) -> SqlResult<Value>,
    is_sum: bool,
    is_average: bool,
}

impl Reduction {
    fn new(combine: fn(&Value, &Value) -> SqlResult<Value>) -> Self {
        let (state, convert) = (Value::Null, Value::clone);
        Self { state, count: 0, convert, combine, is_sum: false, is_average: false }
    }

    fn new_sum() -> Self {
        Self { is_sum: true, ..Self::new(add_values) }
    }

    /// The common case of a sum, which copies no value. Returns whether it has added `input`.
    fn try_add_in_place(&mut self, input: &Value) -> bool {
        match (self.is_sum, &mut self.state, input) {
            (true, Value::Numeric(sum), Value::Numeric(addend)) => sum.try_add_in_place(addend),
            (true, Value::Numeric(sum), &Value::Int(addend)) => {
                sum.try_add_in_place(&addend.into())
            }
            _ => false,
        }
    }
}

impl Accumulator for Reduction {
    fn estimate_cost(&self) -> Cost {
        Cost::of_value(&self.state)
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        let [input] = get_arguments(arguments)?;
        if self.try_add_in_place(input) {
            self.count += 1;
        } else if !input.is_null() {
            let input = (self.convert)(input);
            self.state = if self.count == 0 { input } else { (self.combine)(&self.state, &input)? };
            self.count += 1;
        }
        Ok(())
    }

    /// A subtraction would change the rounding of floats, and keep the scale of a removed `numeric`.
    fn try_remove_row(
        &mut self,
        arguments: &[Value],
        remaining_rows: &mut dyn Iterator<Item = &[Value]>,
    ) -> bool {
        let difference = match (&self.state, arguments) {
            (_, [Value::Null]) => return true,
            _ if !self.is_sum || self.count == 1 => None,
            (Value::Int(sum), &[Value::Int(input)]) => sum.checked_sub(input).map(Value::Int),
            (Value::Numeric(sum), &[Value::Int(input)]) => {
                sum.subtract(&input.into()).ok().map(Value::Numeric)
            }
            (Value::Numeric(sum), [Value::Numeric(input)]) if sum.is_finite() => {
                let has_scale = |value: &Value| matches!(value, Value::Numeric(number) if number.get_scale() == sum.get_scale());
                sum.subtract(input)
                    .ok()
                    .filter(|_| remaining_rows.flatten().any(has_scale))
                    .map(Value::Numeric)
            }
            _ => None,
        };
        let Some(difference) = difference else { return false };
        (self.state, self.count) = (difference, self.count - 1);
        true
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        Ok(match &self.state {
            Value::Numeric(sum) if self.is_average => {
                Value::Numeric(sum.divide(&self.count.into())?)
            }

            Value::Interval(sum) if self.is_average => {
                Value::Interval(sum.divide(self.count as f64)?)
            }
            state => state.clone(),
        })
    }
}

/// Converts integers to `numeric`, and `float4` to `float8`.
pub(super) fn widen(value: &Value) -> Value {
    match value {
        Value::Int(integer) => Value::Numeric(Numeric::from(*integer)),
        Value::Float4(float) => Value::Float8((*float).into()),
        _ => value.clone(),
    }
}

fn add_values(left: &Value, right: &Value) -> SqlResult<Value> {
    use Value::*;
    Ok(match (left, right) {
        (Int(left), Int(right)) => {
            Int(integer::check_range(i128::from(*left) + i128::from(*right), Type::Int8)?)
        }
        (Numeric(left), Numeric(right)) => Numeric(left.add(right)?),
        (Float4(left), Float4(right)) => Float4(float::add(*left, *right)?),
        (Float8(left), Float8(right)) => Float8(float::add(*left, *right)?),
        (Interval(left), Interval(right)) => Interval(left.add(*right)?),
        _ => return Err(right.create_mismatch_error()),
    })
}

fn combine_bits(left: &Value, right: &Value, combine: fn(i64, i64) -> i64) -> SqlResult<Value> {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => Ok(Value::Int(combine(*left, *right))),
        (Value::Bool(left), Value::Bool(right)) => {
            Ok(Value::Bool(combine((*left).into(), (*right).into()) != 0))
        }
        _ => Err(right.create_mismatch_error()),
    }
}

/// Keeps `state` only if it is on the `side` of `input`. Of equal values such as 1.0 and 1.00,
/// PostgreSQL returns the last.
fn select_extreme(state: &Value, input: &Value, side: Ordering) -> SqlResult<Value> {
    Ok(if compare_untyped(state, input) == side { state } else { input }.clone())
}

pub(super) fn register_functions(registry: &mut Registry) {
    use Type::*;
    for data_type in [Numeric, Interval] {
        registry.add_aggregate("min", &[data_type], data_type, || {
            Box::new(Reduction::new(|state, input| select_extreme(state, input, Ordering::Less)))
        });
        registry.add_aggregate("max", &[data_type], data_type, || {
            Box::new(Reduction::new(|state, input| select_extreme(state, input, Ordering::Greater)))
        });
    }
    for (input, result) in [
        (Int2, Int8),
        (Int4, Int8),
        (Numeric, Numeric),
        (Float4, Float4),
        (Float8, Float8),
        (Interval, Interval),
    ] {
        registry.add_aggregate("sum", &[input], result, || Box::new(Reduction::new_sum()));
    }
    registry.add_aggregate("sum", &[Int8], Numeric, || {
        Box::new(Reduction { convert: widen, ..Reduction::new_sum() })
    });
    for (input, result) in [
        (Int2, Numeric),
        (Int4, Numeric),
        (Int8, Numeric),
        (Numeric, Numeric),
        (Interval, Interval),
    ] {
        registry.add_aggregate("avg", &[input], result, || {
            Box::new(Reduction { convert: widen, is_average: true, ..Reduction::new_sum() })
        });
    }
    for data_type in [Bool, Int2, Int4, Int8] {
        let (and, or) =
            if data_type == Bool { ("bool_and every", "bool_or") } else { ("bit_and", "bit_or") };
        registry.add_aggregate(and, &[data_type], data_type, || {
            Box::new(Reduction::new(|left, right| {
                combine_bits(left, right, |left, right| left & right)
            }))
        });
        registry.add_aggregate(or, &[data_type], data_type, || {
            Box::new(Reduction::new(|left, right| {
                combine_bits(left, right, |left, right| left | right)
            }))
        });
    }
    for data_type in [Int2, Int4, Int8] {
        registry.add_aggregate("bit_xor", &[data_type], data_type, || {
            Box::new(Reduction::new(|left, right| {
                combine_bits(left, right, |left, right| left ^ right)
            }))
        });
    }
}
