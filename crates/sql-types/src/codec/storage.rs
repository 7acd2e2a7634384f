//! The form in which records hold values. Rows and indexes on disk depend on it: never change it.
//!
//! | Type | Storage class | Content |
//! |---|---|---|
//! | `bool`, integers | INTEGER | The value |
//! | `date`, `time`, timestamps | INTEGER | Days or microseconds, as in the binary wire format |
//! | enums | INTEGER | The rank of the label |
//! | floats | REAL | The value. NaN, which the file format lacks, is an empty BLOB |
//! | strings, `json` | TEXT | The value |
//! | `numeric`, `jsonb` | TEXT | The text format |
//! | `interval` | TEXT | Months, days and microseconds, separated by spaces |
//! | arrays, records, ranges | TEXT | See [`super::composite`] |
//! | `bytea`, `uuid` | BLOB | The bytes |
//!
//! Under the type's [`Collation`](crate::Collation), stored values have PostgreSQL's order.

use std::borrow::Cow;

use super::composite;
use crate::context::get_enum;
use crate::{
    Category, Context, Cost, Date, Interval, JsonbDocument, Numeric, Range, SqlError, SqlResult,
    Timestamp, Type, Value, run_with_context, run_with_cost,
};

#[derive(Clone, Debug, PartialEq)]
pub enum StoredValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}

pub fn encode_storage<'a>(
    value: &'a Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<StoredValue<'a>> {
    use StoredValue::*;
    let encode_float =
        |float: f64| if float.is_nan() { Blob(Cow::Borrowed(&[])) } else { Real(float) };
    let encode_parts = |encode: &(dyn Fn(&dyn Context) -> SqlResult<String> + Sync)| {
        run_with_context(Cost::of_value(value), context, encode).map(|text| Text(text.into()))
    };
    Ok(match value {
        Value::Null => Null,
        Value::Bool(boolean) => Integer((*boolean).into()),
        Value::Int(integer) | Value::Time(integer) => Integer(*integer),
        Value::Numeric(number) => {
            Text(run_with_cost(Cost::of_value(value), || number.format()).into())
        }
        Value::Float4(float) => encode_float((*float).into()),
        Value::Float8(float) => encode_float(*float),
        Value::Text(text) | Value::Json(text) => match data_type {
            Type::Enum(oid) => Integer(get_enum(context, oid)?.get_rank(text)?),
            _ => Text(text.into()),
        },
        Value::Bytea(bytes) => Blob(bytes.into()),
        Value::Uuid(bytes) => Blob(bytes.into()),
        Value::Lsn(lsn) => Blob(lsn.0.to_be_bytes().to_vec().into()),
        Value::Inet(address) => Blob(address.encode().into()),
        Value::Date(date) => Integer(date.0.into()),
        Value::Timestamp(time) | Value::Timestamptz(time) => Integer(time.0),
        Value::Interval(Interval { months, days, micros }) => {
            Text(format!("{months} {days} {micros}").into())
        }
        Value::Jsonb(json) => encode_parts(&|_| Ok(json.to_string()))?,
        Value::Array(elements) => encode_parts(&|context| {
            // Aggregates build their arrays without a call.
            if data_type == Type::RECORD_ARRAY {
                value.check_text_size()?;
            }
            composite::encode_array(elements, data_type.get_element_type(), context)
        })?,
        Value::Range(range) => {
            encode_parts(&|context| composite::encode_array(&range.to_elements(), None, context))?
        }
        Value::Record(fields) => {
            encode_parts(&|context| composite::encode_record(fields, context))?
        }
    })
}

#[inline]
pub fn decode_storage(
    stored: StoredValue<'_>,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Value> {
    use StoredValue::*;
    let create_error = || create_corruption_error(data_type);
    Ok(match (stored, data_type) {
        (Null, _) => Value::Null,
        (Integer(integer), Type::Bool) => Value::Bool(integer != 0),
        (Integer(integer), _) if data_type.is_integer() || data_type.is_object_id() => {
            Value::Int(integer)
        }
        (Integer(integer), Type::Tid | Type::Xid8) => Value::Int(integer),
        (Integer(days), Type::Date) => {
            Value::Date(Date(days.try_into().map_err(|_| create_error())?))
        }
        (Integer(micros), Type::Time) => Value::Time(micros),
        (Integer(micros), Type::Timestamp) => Value::Timestamp(Timestamp(micros)),
        (Integer(micros), Type::Timestamptz) => Value::Timestamptz(Timestamp(micros)),
        (Integer(rank), Type::Enum(oid)) => get_enum(context, oid)?.get_text(rank)?.into(),
        (Real(float), Type::Float4) => Value::Float4(float as f32),
        (Real(float), Type::Float8) => Value::Float8(float),
        (Blob(_), Type::Float4) => Value::Float4(f32::NAN),
        (Blob(_), Type::Float8) => Value::Float8(f64::NAN),
        (Blob(bytes), Type::Bytea) => Value::Bytea(bytes.into_owned()),
        (Blob(bytes), Type::PgLsn) => {
            let bytes = bytes[..].try_into().map_err(|_| create_error())?;
            Value::Lsn(crate::PgLsn(u64::from_be_bytes(bytes)))
        }
        (Blob(bytes), Type::Inet) => {
            Value::Inet(crate::Inet::decode(&bytes).ok_or_else(create_error)?)
        }
        (Blob(bytes), Type::Uuid) => Value::Uuid(bytes[..].try_into().map_err(|_| create_error())?),
        (Text(text), Type::Interval) => {
            Value::Interval(decode_interval(&text).ok_or_else(create_error)?)
        }
        (Text(text), Type::Numeric) => {
            Value::Numeric(run_with_cost(Cost::of_digits(text.len()), || Numeric::parse(&text))?)
        }
        (Text(text), Type::Jsonb | Type::Array(_) | Type::Record) => {
            let cost = Cost::of_parsing(text.len(), data_type);
            run_with_context(cost, context, |context| parse_stored_text(&text, data_type, context))?
        }
        (Text(text), Type::Json) => Value::Json(text.into_owned()),
        (Text(text), _) if data_type.get_category() == Category::Range => {
            let range = Range::from_elements(data_type, &composite::decode_array(&text, context)?);
            Value::Range(range.ok_or_else(create_error)?.into())
        }
        (Text(text), _) => Value::Text(text.into_owned()),
        _ => return Err(create_error()),
    })
}

fn parse_stored_text(text: &str, data_type: Type, context: &dyn Context) -> SqlResult<Value> {
    match data_type {
        Type::Jsonb => JsonbDocument::from_canonical(text).map(Value::Jsonb),
        Type::Record => composite::decode_record(text, context).map(Value::Record),
        _ => composite::decode_array(text, context).map(Value::Array),
    }
}

pub(super) fn decode_interval(text: &str) -> Option<Interval> {
    let (months, rest) = text.split_once(' ')?;
    let (days, micros) = rest.split_once(' ')?;
    Some(Interval {
        months: months.parse().ok()?,
        days: days.parse().ok()?,
        micros: micros.parse().ok()?,
    })
}

pub(super) fn create_corruption_error(data_type: Type) -> SqlError {
    sql_error!(DATA_CORRUPTED, "a stored value is not a valid {data_type}")
}
