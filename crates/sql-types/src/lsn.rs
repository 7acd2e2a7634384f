//! The `pg_lsn` type: a position in the change feed.

use std::fmt;
use std::str::FromStr;

use crate::function::registry::Registry;
use crate::{Implementation, Numeric, SqlError, SqlResult, Type, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PgLsn(pub u64);

impl FromStr for PgLsn {
    type Err = SqlError;

    fn from_str(input: &str) -> SqlResult<Self> {
        let parse_half = |digits: &str| {
            let is_valid = digits.len() <= 8 && !digits.starts_with('+');
            u64::from_str_radix(digits, 16).ok().filter(|_| is_valid)
        };
        let parse_halves = |(high, low)| Some(Self(parse_half(high)? << 32 | parse_half(low)?));
        (input.split_once('/').and_then(parse_halves))
            .ok_or_else(|| SqlError::invalid_input(Type::PgLsn, input))
    }
}

impl fmt::Display for PgLsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    let subtract = Implementation::Scalar(|arguments, _| match arguments {
        [Value::Lsn(left), Value::Lsn(right)] => {
            let difference = i128::from(left.0) - i128::from(right.0);
            Numeric::parse(&difference.to_string()).map(Value::Numeric)
        }
        _ => Ok(Value::Null),
    });
    registry.add("- pg_wal_lsn_diff", &[Type::PgLsn, Type::PgLsn], Type::Numeric, subtract);
}
