//! Correlation, covariance and linear regression, by the Youngs-Cramer recurrence as in PostgreSQL.

use super::{Accumulator, AccumulatorFactory, get_arguments};
use crate::function::registry::Registry;
use crate::{Context, Cost, SqlError, SqlResult, Type, Value};

/// `xx`, `yy` and `xy` are the sums of the products of the deviations from the means.
#[derive(Default)]
struct Sums {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

struct Regression {
    sums: Sums,
    compute_result: fn(&Sums) -> Value,
}

impl Accumulator for Regression {
    fn estimate_cost(&self) -> Cost {
        Cost::default()
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        let &[Value::Float8(y), Value::Float8(x)] = get_arguments(arguments)? else {
            return Ok(());
        };
        let sums = &mut self.sums;
        sums.count += 1.0;
        sums.x += x;
        sums.y += y;
        if sums.count > 1.0 {
            let (x_deviation, y_deviation) = (x * sums.count - sums.x, y * sums.count - sums.y);
            let scale = 1.0 / (sums.count * (sums.count - 1.0));
            sums.xx += x_deviation * x_deviation * scale;
            sums.yy += y_deviation * y_deviation * scale;
            sums.xy += x_deviation * y_deviation * scale;
        }
        if [sums.x, sums.y, sums.xx, sums.yy, sums.xy].iter().all(|sum| sum.is_finite()) {
            return Ok(());
        }
        Err(SqlError::unsupported("a regression aggregate whose sums are not finite"))
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        Ok((self.compute_result)(&self.sums))
    }
}

fn create_aggregate(compute_result: fn(&Sums) -> Value) -> Box<dyn Accumulator> {
    Box::new(Regression { sums: Sums::default(), compute_result })
}

pub(super) fn register_functions(registry: &mut Registry) {
    /// Each result is null unless its condition holds.
    macro_rules! define_aggregates {
        ($sums:ident; $($name:literal if $condition:expr => $result:expr;)+) => {$(
            let create_accumulator: AccumulatorFactory = || create_aggregate(|$sums| {
                if $condition { Value::Float8($result) } else { Value::Null }
            });
            registry.add_aggregate($name, &[Type::Float8; 2], Type::Float8, create_accumulator);
        )+};
    }
    define_aggregates! { sums;
        "corr" if sums.xx != 0.0 && sums.yy != 0.0 => sums.xy / (sums.xx * sums.yy).sqrt();
        "covar_pop" if sums.count > 0.0 => sums.xy / sums.count;
        "covar_samp" if sums.count > 1.0 => sums.xy / (sums.count - 1.0);
        "regr_avgx" if sums.count > 0.0 => sums.x / sums.count;
        "regr_avgy" if sums.count > 0.0 => sums.y / sums.count;
        "regr_sxx" if sums.count > 0.0 => sums.xx;
        "regr_syy" if sums.count > 0.0 => sums.yy;
        "regr_sxy" if sums.count > 0.0 => sums.xy;
        "regr_slope" if sums.xx != 0.0 => sums.xy / sums.xx;
        "regr_intercept" if sums.xx != 0.0 => (sums.y - sums.x * sums.xy / sums.xx) / sums.count;
        "regr_r2" if sums.xx != 0.0 =>
            if sums.yy == 0.0 { 1.0 } else { sums.xy * sums.xy / (sums.xx * sums.yy) };
    }
    registry.add_aggregate("regr_count", &[Type::Float8; 2], Type::Int8, || {
        create_aggregate(|sums| Value::Int(sums.count as i64))
    });
}
