//! SQL values in memory.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use crate::compare::compare_untyped;
use crate::json::JsonbDocument;
use crate::{
    Date, Inet, Interval, Numeric, Range, Record, SqlError, SqlResult, Timestamp, Type, hash_value,
};

/// The largest string that a function may build. It bounds the memory of one call.
pub const MAX_VALUE_BYTES: usize = 64 << 20;

/// A SQL value. It carries enough of its type for the text format.
///
/// `Eq` and `Hash` distinguish all values that a client can distinguish, such as 1.0 and 1.00.
/// SQL's equality is that of [`compare_values`] and [`hash_value`].
///
/// [`compare_values`]: crate::compare_values
#[derive(Clone, Debug)]
pub enum Value {
    Null,
    Bool(bool),
    /// `int2`, `int4`, `int8`, `oid` and the `reg*` types.
    Int(i64),
    Numeric(Numeric),
    Float4(f32),
    Float8(f64),
    /// The string types, `unknown`, `void` (empty) and the label of an enum.
    Text(String),
    Bytea(Vec<u8>),
    Uuid([u8; 16]),
    Inet(Inet),
    Lsn(crate::PgLsn),
    Date(Date),
    /// Microseconds since midnight.
    Time(i64),
    Timestamp(Timestamp),
    Timestamptz(Timestamp),
    Interval(Interval),
    Json(String),
    Jsonb(JsonbDocument),
    Array(Vec<Value>),
    Record(Record),
    Range(Box<Range>),
}

const _: () = assert!(size_of::<Value>() == 32);

impl Value {
    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// Replaces the value with the result of `create`. Unlike an assignment, this builds it in
    /// place, and calls no destructor for the common values that own no memory.
    #[inline(always)]
    pub fn overwrite(&mut self, create: impl FnOnce() -> SqlResult<Self>) -> SqlResult<()> {
        match self {
            Value::Null | Value::Int(_) => {}
            Value::Numeric(number) if !number.is_large() => {}
            _ => *self = Value::Null,
        }
        create().map(|value| std::mem::forget(std::mem::replace(self, value)))
    }

    pub fn as_str(&self) -> Option<&str> {
        match self {
            Value::Text(text) => Some(text),
            _ => None,
        }
    }

    pub fn as_int(&self) -> Option<i64> {
        match self {
            Value::Int(integer) => Some(*integer),
            _ => None,
        }
    }

    /// Returns whether `self` is null or has the representation of `data_type`.
    pub fn has_type(&self, data_type: Type) -> bool {
        match (self, data_type) {
            (Value::Null, _)
            | (Value::Bool(_), Type::Bool)
            | (Value::Int(_), Type::Tid | Type::Xid8)
            | (Value::Numeric(_), Type::Numeric)
            | (Value::Float4(_), Type::Float4)
            | (Value::Float8(_), Type::Float8)
            | (
                Value::Text(_),
                Type::Text | Type::Varchar | Type::Bpchar | Type::Char | Type::Name,
            )
            | (Value::Text(_), Type::Enum(_) | Type::Int2Vector | Type::OidVector)
            | (Value::Text(_), Type::Unknown | Type::Void | Type::Jsonpath | Type::PgSnapshot)
            | (Value::Text(_), Type::Citext | Type::AsciiCitext)
            | (Value::Bytea(_), Type::Bytea)
            | (Value::Uuid(_), Type::Uuid)
            | (Value::Inet(_), Type::Inet)
            | (Value::Lsn(_), Type::PgLsn)
            | (Value::Date(_), Type::Date)
            | (Value::Time(_), Type::Time)
            | (Value::Timestamp(_), Type::Timestamp)
            | (Value::Timestamptz(_), Type::Timestamptz)
            | (Value::Interval(_), Type::Interval)
            | (Value::Json(_), Type::Json)
            | (Value::Jsonb(_), Type::Jsonb)
            | (Value::Record(_), Type::Record) => true,
            (Value::Range(range), _) => range.data_type == data_type,
            (Value::Int(_), _) => data_type.is_integer() || data_type.is_object_id(),
            (Value::Array(elements), Type::Array(element)) => {
                elements.iter().all(|value| value.has_type(element.get_type()))
            }
            _ => false,
        }
    }

    /// Returns the approximate number of bytes that the value occupies in memory.
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Value::Numeric(number) => number.get_heap_size(),
                Value::Text(text) | Value::Json(text) => text.len(),
                Value::Bytea(bytes) => bytes.len(),
                Value::Jsonb(json) => json.get_size(),
                Value::Array(elements) => elements.iter().map(Self::get_size).sum(),
                Value::Range(range) => range.list_values().map(Self::get_size).sum(),
                Value::Record(fields) => {
                    fields.iter().map(|(header, value)| header.name.len() + value.get_size()).sum()
                }
                _ => 0,
            }
    }

    /// Returns the error for a value that reached code written for another type.
    pub(crate) fn create_mismatch_error(&self) -> SqlError {
        SqlError::internal(format_args!("value {self:?} does not have the expected type"))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        use Value::*;
        match (self, other) {
            (Numeric(left), Numeric(right)) => {
                left.get_scale() == right.get_scale() && left == right
            }
            (Float4(left), Float4(right)) => left.to_bits() == right.to_bits(),
            (Float8(left), Float8(right)) => left.to_bits() == right.to_bits(),
            (Interval(left), Interval(right)) => left == right,
            (Jsonb(left), Jsonb(right)) => left.is_identical(right),
            (Array(left), Array(right)) => left == right,
            (Record(left), Record(right)) => left == right,
            (Range(left), Range(right)) => left == right,
            _ => discriminant(self) == discriminant(other) && compare_untyped(self, other).is_eq(),
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        discriminant(self).hash(hasher);
        match self {
            Value::Numeric(number) => (number, number.get_scale()).hash(hasher),
            Value::Float4(float) => float.to_bits().hash(hasher),
            Value::Float8(float) => float.to_bits().hash(hasher),
            Value::Interval(interval) => interval.hash(hasher),
            Value::Inet(address) => address.hash(hasher),
            Value::Lsn(lsn) => lsn.hash(hasher),
            Value::Jsonb(json) => json.to_string().hash(hasher),
            Value::Array(elements) => elements.hash(hasher),
            Value::Record(fields) => fields.hash(hasher),
            _ => hash_value(self, Type::Unknown, hasher),
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Value::Text(text.to_owned())
    }
}

/// Fails with 54000 if an array would have too many elements.
#[inline]
pub fn check_element_count(element_count: usize) -> SqlResult<()> {
    const MAX_ELEMENT_COUNT: usize = 1 << 21;
    if element_count > MAX_ELEMENT_COUNT {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "an array can have at most {MAX_ELEMENT_COUNT} elements"
        ));
    }
    Ok(())
}

/// Fails with 54000 if a result of `byte_count` bytes would exceed [`MAX_VALUE_BYTES`].
#[inline]
pub fn check_value_size(byte_count: usize) -> SqlResult<()> {
    if byte_count > MAX_VALUE_BYTES {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "value of {byte_count} bytes exceeds the limit of {MAX_VALUE_BYTES} bytes"
        ));
    }
    Ok(())
}
