//! Type modifiers, encoded as PostgreSQL's `atttypmod` because drivers decode them.

use crate::datetime::round_micros;
use crate::{Cost, Interval, SqlResult, Timestamp, Type, Value, run_with_cost, text};

/// The type modifier of a type that has none.
pub const NO_TYPMOD: i32 = -1;

/// PostgreSQL adds the size of its value header to the modifiers of variable-length types.
const HEADER_SIZE: i32 = 4;
const MAX_STRING_LENGTH: i32 = 10 << 20;
const MAX_NUMERIC_PRECISION: i32 = 1000;
const MAX_SECOND_PRECISION: i32 = 6;
/// The upper half of an interval's modifier when all fields are allowed.
const INTERVAL_FULL_RANGE: i32 = 0x7fff << 16;

impl Type {
    /// Converts the arguments of `numeric(12, 2)` or `varchar(5)` to a type modifier.
    pub fn encode_typmod(self, arguments: &[i32]) -> SqlResult<i32> {
        use Type::*;
        let check_range = |name: &str, value: i32, min: i32, max: i32| {
            (min..=max).contains(&value).then_some(value).ok_or_else(|| {
                sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "{name} {value} for type {self} must be between {min} and {max}"
                )
            })
        };
        match (self, arguments) {
            (_, []) => Ok(NO_TYPMOD),
            (Array(element), _) => element.get_type().encode_typmod(arguments),
            (Varchar | Bpchar, &[length]) => {
                Ok(check_range("length", length, 1, MAX_STRING_LENGTH)? + HEADER_SIZE)
            }
            (Numeric, &[precision]) => self.encode_typmod(&[precision, 0]),
            (Numeric, &[precision, scale]) => {
                check_range("precision", precision, 1, MAX_NUMERIC_PRECISION)?;
                check_range("scale", scale, -MAX_NUMERIC_PRECISION, MAX_NUMERIC_PRECISION)?;
                Ok(((precision << 16) | (scale & 0x7ff)) + HEADER_SIZE)
            }
            (Time | Timestamp | Timestamptz | Interval, &[precision]) => {
                let precision = precision.min(MAX_SECOND_PRECISION);
                let range = if self == Interval { INTERVAL_FULL_RANGE } else { 0 };
                Ok(range | check_range("precision", precision, 0, MAX_SECOND_PRECISION)?)
            }
            (Varchar | Bpchar | Numeric | Time | Timestamp | Timestamptz | Interval, _) => {
                Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid type modifier for type {self}"))
            }
            _ => Err(sql_error!(SYNTAX_ERROR, "type modifier is not allowed for type \"{self}\"")),
        }
    }

    /// Returns the result of `format_type`, such as `numeric(12,2)`.
    pub fn format_with_typmod(self, typmod: i32) -> String {
        match self {
            Type::Array(element) => element.get_type().format_with_typmod(typmod) + "[]",
            Type::Bpchar if typmod < HEADER_SIZE => "bpchar".to_owned(),
            _ if typmod < 0 => self.to_string(),
            Type::Varchar | Type::Bpchar => format!("{self}({})", typmod - HEADER_SIZE),
            Type::Numeric => {
                let (precision, scale) = decode_numeric_typmod(typmod);
                format!("numeric({precision},{scale})")
            }
            Type::Interval => format!("interval({})", typmod & 0xffff),
            Type::Time | Type::Timestamp | Type::Timestamptz => {
                self.to_string().replacen(' ', &format!("({typmod}) "), 1)
            }
            _ => self.to_string(),
        }
    }
}

fn decode_numeric_typmod(typmod: i32) -> (i32, i32) {
    let fields = typmod - HEADER_SIZE;
    // The scale is a signed 11-bit field.
    (fields >> 16, ((fields & 0x7ff) ^ 0x400) - 0x400)
}

/// Rounds, pads or checks `value`. Only an explicit cast truncates a string.
pub fn apply_typmod(
    value: Value,
    data_type: Type,
    typmod: i32,
    is_explicit: bool,
) -> SqlResult<Value> {
    if typmod < 0 {
        return Ok(value);
    }
    run_with_cost(Cost::of_value(&value), move || fit_value(value, data_type, typmod, is_explicit))
}

#[inline(always)]
fn fit_value(value: Value, data_type: Type, typmod: i32, is_explicit: bool) -> SqlResult<Value> {
    let round_time = |micros| round_micros(micros, (typmod & 0xffff).min(MAX_SECOND_PRECISION));
    let round_timestamp = |timestamp: Timestamp| {
        if timestamp.is_finite() { Timestamp::new(round_time(timestamp.0)) } else { Ok(timestamp) }
    };
    Ok(match (value, data_type) {
        (Value::Numeric(number), _) => {
            let (precision, scale) = decode_numeric_typmod(typmod);
            Value::Numeric(number.fit_precision(precision, scale)?)
        }
        (Value::Text(mut string), Type::Varchar | Type::Bpchar) if typmod >= HEADER_SIZE => {
            let length = (typmod - HEADER_SIZE) as usize;
            text::fit_length(&mut string, data_type, length, is_explicit)?;
            Value::Text(string)
        }
        (Value::Time(micros), _) => Value::Time(round_time(micros) as i64),
        (Value::Timestamp(timestamp), _) => Value::Timestamp(round_timestamp(timestamp)?),
        (Value::Timestamptz(timestamp), _) => Value::Timestamptz(round_timestamp(timestamp)?),
        (Value::Interval(Interval { months, days, micros }), _) => {
            Value::Interval(Interval::new(months.into(), days.into(), round_time(micros))?)
        }
        (Value::Array(elements), Type::Array(element)) => {
            let fit_element = |value| apply_typmod(value, element.get_type(), typmod, is_explicit);
            Value::Array(elements.into_iter().map(fit_element).collect::<SqlResult<_>>()?)
        }
        (value, _) => value,
    })
}
