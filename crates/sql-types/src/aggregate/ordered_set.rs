//! The `WITHIN GROUP` aggregates. Rows must arrive in the order of that clause, each with the
//! direct argument, if there is one, before the sorted value.

use super::{Accumulator, AccumulatorFactory};
use crate::function::registry::Registry;
use crate::{Context, Cost, SqlResult, Type, Value, are_equal};

struct OrderedSet {
    /// The non-null inputs.
    values: Vec<Value>,
    /// The memory of `values`, which the caller charges.
    byte_count: usize,
    fraction: Value,
    /// Receives at least one value.
    select: fn(&[Value], f64) -> SqlResult<Value>,
}

impl Accumulator for OrderedSet {
    fn estimate_cost(&self) -> Cost {
        Cost::of_bytes(self.byte_count)
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        if let [fraction, _] = arguments {
            self.fraction = fraction.clone();
        }
        if let Some(value) = arguments.last().filter(|value| !value.is_null()) {
            self.byte_count += value.get_size();
            self.values.push(value.clone());
        }
        Ok(())
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        self.compute_percentile(&self.fraction)
    }
}

impl OrderedSet {
    /// `fraction` is a number or an array of numbers.
    fn compute_percentile(&self, fraction: &Value) -> SqlResult<Value> {
        match fraction {
            Value::Float8(fraction) if !(0.0..=1.0).contains(fraction) => Err(sql_error!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "percentile value {fraction} is not between 0 and 1"
            )),
            _ if self.values.is_empty() => Ok(Value::Null),
            Value::Float8(fraction) => (self.select)(&self.values, *fraction),
            Value::Array(fractions) => {
                let results = fractions.iter().map(|fraction| self.compute_percentile(fraction));
                results.collect::<SqlResult<_>>().map(Value::Array)
            }
            _ => Ok(Value::Null),
        }
    }
}

fn select_discrete(values: &[Value], fraction: f64) -> SqlResult<Value> {
    let position = (fraction * values.len() as f64).ceil() as usize;
    Ok(values[position.saturating_sub(1)].clone())
}

fn interpolate(values: &[Value], fraction: f64) -> SqlResult<Value> {
    let position = fraction * (values.len() - 1) as f64;
    let weight = position.fract();
    match (&values[position.floor() as usize], &values[position.ceil() as usize]) {
        (low, _) if weight == 0.0 => Ok(low.clone()),
        (Value::Float8(low), Value::Float8(high)) => Ok(Value::Float8(low + weight * (high - low))),
        (Value::Interval(low), Value::Interval(high)) => {
            high.add(low.negate()?)?.multiply(weight)?.add(*low).map(Value::Interval)
        }
        (low, _) => Err(low.create_mismatch_error()),
    }
}

/// Returns the first of the most frequent values.
fn select_mode(values: &[Value], element_type: Type) -> SqlResult<Value> {
    let array_type = element_type.get_array_type().filter(|_| matches!(values[0], Value::Array(_)));
    let runs =
        values.chunk_by(|left, right| are_equal(left, right, array_type.unwrap_or(element_type)));
    Ok(runs.rev().max_by_key(|run| run.len()).map_or(Value::Null, |run| run[0].clone()))
}

/// Returns the accumulator of `mode` for values of `data_type`.
pub fn select_mode_accumulator(data_type: Type) -> AccumulatorFactory {
    match data_type.get_element_type().unwrap_or(data_type) {
        Type::Bpchar => || create_ordered_set(|values, _| select_mode(values, Type::Bpchar)),
        Type::Citext => || create_ordered_set(|values, _| select_mode(values, Type::Citext)),
        Type::AsciiCitext => {
            || create_ordered_set(|values, _| select_mode(values, Type::AsciiCitext))
        }
        _ => || create_ordered_set(|values, _| select_mode(values, Type::Unknown)),
    }
}

fn create_ordered_set(select: fn(&[Value], f64) -> SqlResult<Value>) -> Box<dyn Accumulator> {
    Box::new(OrderedSet { values: Vec::new(), byte_count: 0, fraction: Value::Float8(0.0), select })
}

pub(super) fn register_functions(registry: &mut Registry) {
    use Type::*;
    let to_array = |element: Type| element.get_array_type().expect("the type has an array type");
    for data_type in [Float8, Interval] {
        let create = || create_ordered_set(interpolate);
        registry.add_aggregate("percentile_cont", &[Float8, data_type], data_type, create);
        registry.add_aggregate(
            "percentile_cont",
            &[to_array(Float8), data_type],
            to_array(data_type),
            create,
        );
    }
    let create = || create_ordered_set(select_discrete);
    registry.add_aggregate("percentile_disc", &[Float8, AnyElement], AnyElement, create);
    registry.add_aggregate("percentile_disc", &[to_array(Float8), AnyElement], AnyArray, create);
    registry.add_aggregate("mode", &[AnyElement], AnyElement, select_mode_accumulator(AnyElement));
}
