//! Variance and standard deviation: exact for integers and `numeric`, and by the Youngs-Cramer
//! recurrence for floats, as in PostgreSQL. The average of floats shares that state.

use super::reduce::widen;
use super::{Accumulator, AccumulatorFactory, get_arguments};
use crate::function::registry::Registry;
use crate::{Context, Cost, Numeric, SqlResult, Type, Value};

enum Moments {
    Empty,
    Exact { sum: Numeric, square_sum: Numeric },
    Float { sum: f64, deviation_square_sum: f64 },
}

#[derive(Clone, Copy, PartialEq)]
enum Statistic {
    Average,
    Variance,
    Deviation,
}

struct MomentAggregate {
    moments: Moments,
    count: i64,
    is_sample: bool,
    statistic: Statistic,
}

impl Accumulator for MomentAggregate {
    fn estimate_cost(&self) -> Cost {
        match &self.moments {
            Moments::Exact { square_sum, .. } => Cost::of_number(square_sum),
            Moments::Empty | Moments::Float { .. } => Cost::default(),
        }
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        let [input] = get_arguments(arguments)?;
        let count = self.count as f64 + 1.0;
        self.moments = match (&self.moments, widen(input)) {
            (_, Value::Null) => return Ok(()),
            (Moments::Empty, Value::Numeric(input)) => {
                Moments::Exact { square_sum: input.multiply(&input)?, sum: input }
            }
            (Moments::Exact { sum, square_sum }, Value::Numeric(input)) => Moments::Exact {
                sum: sum.add(&input)?,
                square_sum: square_sum.add(&input.multiply(&input)?)?,
            },
            (Moments::Empty, Value::Float8(input)) => Moments::Float {
                sum: input,
                deviation_square_sum: if input.is_finite() { 0.0 } else { f64::NAN },
            },
            (&Moments::Float { sum: old_sum, deviation_square_sum }, Value::Float8(input)) => {
                let sum = crate::float::add(old_sum, input)?;
                let deviation = input * count - sum;
                let increment = deviation * deviation / (count * (count - 1.0));
                if increment.is_infinite() && sum.is_finite() {
                    return Err(sql_error!(
                        NUMERIC_VALUE_OUT_OF_RANGE,
                        "value out of range: overflow"
                    ));
                }
                let increment = if sum.is_finite() { increment } else { f64::NAN };
                Moments::Float { sum, deviation_square_sum: deviation_square_sum + increment }
            }
            (_, input) => return Err(input.create_mismatch_error()),
        };
        self.count += 1;
        Ok(())
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        let is_deviation = self.statistic == Statistic::Deviation;
        let degrees_of_freedom = self.count - i64::from(self.is_sample);
        Ok(match &self.moments {
            Moments::Exact { sum, square_sum } if degrees_of_freedom > 0 => {
                let count = Numeric::from(self.count);
                let numerator = count.multiply(square_sum)?.subtract(&sum.multiply(sum)?)?;
                let variance = if numerator == 0.into() {
                    0.into()
                } else {
                    numerator.divide(&count.multiply(&degrees_of_freedom.into())?)?
                };
                Value::Numeric(if is_deviation {
                    variance.compute_root_at_same_scale()
                } else {
                    variance
                })
            }
            Moments::Float { sum, .. } if self.statistic == Statistic::Average => {
                Value::Float8((sum + 0.0) / self.count as f64)
            }
            Moments::Float { deviation_square_sum, .. } if degrees_of_freedom > 0 => {
                let variance = deviation_square_sum / degrees_of_freedom as f64;
                Value::Float8(if is_deviation { variance.sqrt() } else { variance })
            }
            _ => Value::Null,
        })
    }
}

fn create_aggregate(statistic: Statistic, is_sample: bool) -> Box<dyn Accumulator> {
    Box::new(MomentAggregate { moments: Moments::Empty, count: 0, is_sample, statistic })
}

pub(super) fn register_functions(registry: &mut Registry) {
    use Type::*;
    for input in [Float4, Float8] {
        registry
            .add_aggregate("avg", &[input], Float8, || create_aggregate(Statistic::Average, false));
    }
    let aggregates: [(&str, AccumulatorFactory); 4] = [
        ("variance var_samp", || create_aggregate(Statistic::Variance, true)),
        ("var_pop", || create_aggregate(Statistic::Variance, false)),
        ("stddev stddev_samp", || create_aggregate(Statistic::Deviation, true)),
        ("stddev_pop", || create_aggregate(Statistic::Deviation, false)),
    ];
    for (names, create_accumulator) in aggregates {
        for input in [Int2, Int4, Int8, Numeric, Float4, Float8] {
            let result = if matches!(input, Float4 | Float8) { Float8 } else { Numeric };
            registry.add_aggregate(names, &[input], result, create_accumulator);
        }
    }
}
