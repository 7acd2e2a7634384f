//! PostgreSQL's sort order and equality of values. Null sorts last.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use crate::context::get_enum;
use crate::{Context, SqlResult, Type, Value, float};

/// Compares two values of `data_type`.
#[inline]
pub fn compare_values(
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Ordering> {
    Ok(match (data_type, left, right) {
        (_, Value::Int(left), Value::Int(right)) => left.cmp(right),
        (_, Value::Numeric(left), Value::Numeric(right)) => left.cmp(right),
        _ => compare_by_type(left, right, data_type, context)?,
    })
}

/// Returns whether [`compare_values`] would find the values equal. Null equals null.
#[inline]
pub fn are_equal(left: &Value, right: &Value, data_type: Type) -> bool {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => left == right,
        (Value::Text(left), Value::Text(right)) if !data_type.has_comparison_key() => left == right,
        (Value::Uuid(left), Value::Uuid(right)) => left == right,
        _ => are_equal_by_type(left, right, data_type),
    }
}

fn are_equal_by_type(left: &Value, right: &Value, data_type: Type) -> bool {
    match (data_type, left, right) {
        (_, Value::Text(left), Value::Text(right)) => {
            data_type.get_comparison_key(left) == data_type.get_comparison_key(right)
        }
        (Type::Array(element), Value::Array(left), Value::Array(right)) => {
            let is_equal = |(left, right)| are_equal(left, right, element.get_type());
            left.len() == right.len() && left.iter().zip(right).all(is_equal)
        }
        _ => compare_untyped(left, right).is_eq(),
    }
}

fn compare_by_type(
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Ordering> {
    Ok(match (data_type, left, right) {
        (_, Value::Text(left), Value::Text(right)) if data_type.has_comparison_key() => {
            data_type.get_comparison_key(left).cmp(&data_type.get_comparison_key(right))
        }
        (Type::Enum(oid), Value::Text(left), Value::Text(right)) => {
            let enum_type = get_enum(context, oid)?;
            enum_type.get_rank(left)?.cmp(&enum_type.get_rank(right)?)
        }
        (Type::Array(element), Value::Array(left), Value::Array(right)) => {
            for (left, right) in left.iter().zip(right) {
                let ordering = compare_values(left, right, element.get_type(), context)?;
                if ordering.is_ne() {
                    return Ok(ordering);
                }
            }
            left.len().cmp(&right.len())
        }
        _ => compare_untyped(left, right),
    })
}

/// Compares two values of one type, with all strings and enum labels in byte order.
pub(crate) fn compare_untyped(left: &Value, right: &Value) -> Ordering {
    use Value::*;
    match (left, right) {
        (Bool(left), Bool(right)) => left.cmp(right),
        (Int(left), Int(right)) | (Time(left), Time(right)) => left.cmp(right),
        (Numeric(left), Numeric(right)) => left.cmp(right),
        (Float4(left), Float4(right)) => float::compare((*left).into(), (*right).into()),
        (Float8(left), Float8(right)) => float::compare(*left, *right),
        (Text(left), Text(right)) | (Json(left), Json(right)) => left.cmp(right),
        (Bytea(left), Bytea(right)) => left.cmp(right),
        (Uuid(left), Uuid(right)) => left.cmp(right),
        (Lsn(left), Lsn(right)) => left.cmp(right),
        (Inet(left), Inet(right)) => left.encode().cmp(&right.encode()),
        (Date(left), Date(right)) => left.cmp(right),
        (Timestamp(left), Timestamp(right)) | (Timestamptz(left), Timestamptz(right)) => {
            left.cmp(right)
        }
        (Interval(left), Interval(right)) => left.get_span().cmp(&right.get_span()),
        (Jsonb(left), Jsonb(right)) => left.compare(right),
        (Range(left), Range(right)) => left.compare(right),
        (Array(left), Array(right)) => compare_sequences(left, right, compare_untyped),
        (Record(left), Record(right)) => {
            compare_sequences(left, right, |left, right| compare_untyped(&left.1, &right.1))
        }
        _ => left.is_null().cmp(&right.is_null()),
    }
}

/// Compares two sequences lexicographically.
pub(crate) fn compare_sequences<T>(
    left: &[T],
    right: &[T],
    compare_items: impl Fn(&T, &T) -> Ordering,
) -> Ordering {
    let mut orderings = left.iter().zip(right).map(|(left, right)| compare_items(left, right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or_else(|| left.len().cmp(&right.len()))
}

/// Hashes `value` so that values that compare as equal have equal hashes.
#[inline]
pub fn hash_value(value: &Value, data_type: Type, hasher: &mut impl Hasher) {
    // Adding zero turns -0.0 into 0.0.
    let normalize_float = |float: f64| (!float.is_nan()).then(|| (float + 0.0).to_bits());
    match value {
        Value::Null => hasher.write_u8(0xff),
        Value::Bool(boolean) => boolean.hash(hasher),
        Value::Int(integer) | Value::Time(integer) => integer.hash(hasher),
        Value::Numeric(number) => number.hash(hasher),
        Value::Float4(float) => normalize_float((*float).into()).hash(hasher),
        Value::Float8(float) => normalize_float(*float).hash(hasher),
        Value::Text(text) | Value::Json(text) => data_type.get_comparison_key(text).hash(hasher),
        Value::Range(range) => {
            range.list_values().for_each(|bound| hash_value(bound, Type::Unknown, hasher));
        }
        Value::Bytea(bytes) => bytes.hash(hasher),
        Value::Uuid(bytes) => bytes.hash(hasher),
        Value::Inet(address) => address.hash(hasher),
        Value::Lsn(lsn) => lsn.hash(hasher),
        Value::Date(date) => date.hash(hasher),
        Value::Timestamp(time) | Value::Timestamptz(time) => time.hash(hasher),
        Value::Interval(interval) => interval.get_span().hash(hasher),
        Value::Jsonb(json) => json.hash(hasher),
        Value::Array(elements) => {
            let element_type = data_type.get_element_type().unwrap_or(Type::Unknown);
            elements.len().hash(hasher);
            elements.iter().for_each(|element| hash_value(element, element_type, hasher));
        }
        Value::Record(fields) => {
            fields.iter().for_each(|(_, field)| hash_value(field, Type::Unknown, hasher));
        }
    }
}

/// Returns a value that sorts without its types as `value` does with them. `value` is a record whose
/// fields have `field_types`, or an array of such records.
pub fn create_record_key(
    value: &Value,
    field_types: &[Type],
    context: &dyn Context,
) -> SqlResult<Value> {
    Ok(match value {
        Value::Array(records) => Value::Array(
            records
                .iter()
                .map(|record| create_record_key(record, field_types, context))
                .collect::<SqlResult<_>>()?,
        ),
        Value::Record(fields) => {
            let keys = fields.iter().zip(field_types).map(|((_, field), &data_type)| {
                Ok((String::new(), create_field_key(field, data_type, context)?))
            });
            Value::Record(keys.collect::<SqlResult<_>>()?)
        }
        _ => value.clone(),
    })
}

fn create_field_key(value: &Value, data_type: Type, context: &dyn Context) -> SqlResult<Value> {
    Ok(match (data_type, value) {
        (_, Value::Text(text)) if data_type.has_comparison_key() => {
            Value::Text(data_type.get_comparison_key(text).into())
        }
        (Type::Enum(oid), Value::Text(label)) => {
            Value::Int(get_enum(context, oid)?.get_rank(label)?)
        }
        (Type::Array(element), Value::Array(elements)) => Value::Array(
            elements
                .iter()
                .map(|value| create_field_key(value, element.get_type(), context))
                .collect::<SqlResult<_>>()?,
        ),
        _ => value.clone(),
    })
}
