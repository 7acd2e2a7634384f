//! The stored form of arrays and records: text, because only text can have a collation.
//!
//! It is a sequence of items `<class><type OID>,<length>:<payload>`, where the class is the first
//! letter of the item's storage class and the payload is its stored form (hexadecimal for a BLOB).
//! Items describe themselves, so one collation compares all arrays. A record alternates field
//! names and field values.

use std::cmp::Ordering;
use std::fmt::Write;

use super::storage::create_corruption_error;
use super::text::collect_text;
use crate::value::check_value_size;
use crate::{
    Context, FieldHeader, Record, SqlResult, StoredValue, Type, Value, bytea, count_steps,
    decode_storage, encode_storage, float,
};

/// Marks the field names of a record, which comparisons skip.
const FIELD_NAME_TYPE: Type = Type::Unknown;

/// `element_type` is `None` for an array inside a record, whose fields have no declared types.
pub(super) fn encode_array(
    elements: &[Value],
    element_type: Option<Type>,
    context: &dyn Context,
) -> SqlResult<String> {
    let mut output = String::new();
    for element in elements {
        let element_type = element_type.unwrap_or_else(|| infer_type(element));
        write_item(element, element_type, context, &mut output)?;
    }
    Ok(output)
}

pub(super) fn encode_record(fields: &Record, context: &dyn Context) -> SqlResult<String> {
    let mut output = String::new();
    for (header, value) in fields.iter() {
        write_item(&header.name.as_str().into(), FIELD_NAME_TYPE, context, &mut output)?;
        write_item(value, infer_type(value), context, &mut output)?;
    }
    Ok(output)
}

/// Returns a type that can represent `value`.
pub(crate) fn infer_type(value: &Value) -> Type {
    match value {
        Value::Null | Value::Text(_) => Type::Text,
        Value::Bool(_) => Type::Bool,
        Value::Int(_) => Type::Int8,
        Value::Numeric(_) => Type::Numeric,
        Value::Float4(_) => Type::Float4,
        Value::Float8(_) => Type::Float8,
        Value::Bytea(_) => Type::Bytea,
        Value::Uuid(_) => Type::Uuid,
        Value::Inet(_) => Type::Inet,
        Value::Lsn(_) => Type::PgLsn,
        Value::Date(_) => Type::Date,
        Value::Time(_) => Type::Time,
        Value::Timestamp(_) => Type::Timestamp,
        Value::Timestamptz(_) => Type::Timestamptz,
        Value::Interval(_) => Type::Interval,
        Value::Json(_) => Type::Json,
        Value::Jsonb(_) => Type::Jsonb,
        Value::Array(elements) => {
            let element_type = elements.iter().find(|value| !value.is_null()).map(infer_type);
            element_type.and_then(Type::get_array_type).unwrap_or(Type::TEXT_ARRAY)
        }
        Value::Record(_) => Type::Record,
        Value::Range(range) => range.data_type,
    }
}

fn write_item(
    value: &Value,
    data_type: Type,
    context: &dyn Context,
    output: &mut String,
) -> SqlResult<()> {
    let (class, payload) = match encode_storage(value, data_type, context)? {
        StoredValue::Null => ('N', "".into()),
        StoredValue::Integer(integer) => ('I', integer.to_string().into()),
        StoredValue::Real(float) => ('R', format!("{float:e}").into()),
        StoredValue::Text(text) => ('T', text),
        StoredValue::Blob(bytes) => ('B', collect_text(|hex| bytea::write_hex(&bytes, hex)).into()),
    };
    write!(output, "{class}{},{}:{payload}", data_type.get_oid(), payload.len())
        .expect("a write to a String succeeds");
    count_steps(1)?;
    check_value_size(output.len())
}

/// Removes the first item from `input`.
fn read_item<'a>(input: &mut &'a str) -> Option<(StoredValue<'a>, Type)> {
    let (header, rest) = input.split_once(':')?;
    let (class, header) = header.split_at_checked(1)?;
    let (oid, length) = header.split_once(',')?;
    let payload;
    (payload, *input) = rest.split_at_checked(length.parse().ok()?)?;
    let stored = match class {
        "N" => StoredValue::Null,
        "I" => StoredValue::Integer(payload.parse().ok()?),
        "R" => StoredValue::Real(payload.parse().ok()?),
        "T" => StoredValue::Text(payload.into()),
        "B" => StoredValue::Blob(bytea::decode_hex(payload).ok()?.into()),
        _ => return None,
    };
    Some((stored, Type::from_oid(oid.parse().ok()?)?))
}

pub(super) fn decode_array(mut input: &str, context: &dyn Context) -> SqlResult<Vec<Value>> {
    let mut elements = Vec::new();
    while !input.is_empty() {
        let (stored, data_type) =
            read_item(&mut input).ok_or_else(|| create_corruption_error(Type::AnyArray))?;
        count_steps(1)?;
        elements.push(decode_storage(stored, data_type, context)?);
    }
    Ok(elements)
}

pub(super) fn decode_record(input: &str, context: &dyn Context) -> SqlResult<Record> {
    let mut items = decode_array(input, context)?.into_iter();
    let mut fields = Vec::new();
    while let (Some(Value::Text(name)), Some(value)) = (items.next(), items.next()) {
        fields.push((FieldHeader { name, data_type: Type::Unknown }, value));
    }
    Ok(Record::from_checked_fields(fields))
}

pub(super) fn compare<'a>(mut left: &'a str, mut right: &'a str) -> Ordering {
    let read_value = |input: &mut &'a str| {
        std::iter::from_fn(|| read_item(input)).find(|(_, data_type)| *data_type != FIELD_NAME_TYPE)
    };
    loop {
        let ordering = match (read_value(&mut left), read_value(&mut right)) {
            (Some((left, data_type)), Some((right, _))) => compare_items(&left, &right, data_type),
            (left, right) => return left.is_some().cmp(&right.is_some()),
        };
        if ordering.is_ne() {
            return ordering;
        }
    }
}

fn compare_items(left: &StoredValue, right: &StoredValue, data_type: Type) -> Ordering {
    use StoredValue::*;
    // NaN, a BLOB, follows every REAL. Null follows every value.
    let get_rank = |stored: &StoredValue| (*stored == Null, matches!(stored, Blob(_)));
    match (left, right) {
        (Integer(left), Integer(right)) => left.cmp(right),
        (Real(left), Real(right)) => float::compare(*left, *right),
        (Text(left), Text(right)) => {
            data_type.get_collation().compare(left.as_bytes(), right.as_bytes())
        }
        (Blob(left), Blob(right)) => left.cmp(right),
        _ => get_rank(left).cmp(&get_rank(right)),
    }
}
