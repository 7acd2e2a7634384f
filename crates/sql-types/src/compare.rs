//! PostgreSQL's sort order and equality of values. Null sorts last.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use crate::codec::infer_type;
use crate::context::get_enum;
use crate::{
    Context, Record, SqlError, SqlResult, Type, Value, count_infallible_steps, fail_statement,
    float,
};

/// Compares two values of `data_type`.
#[inline]
pub fn compare_values(
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Ordering> {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => Ok(left.cmp(right)),
        (Value::Numeric(left), Value::Numeric(right)) => Ok(left.cmp(right)),
        _ => {
            let (ordering, error) = Comparator::run(left, right, data_type, Some(context));
            error.map_or(Ok(ordering), Err)
        }
    }
}

/// Like [`compare_values`], for a caller that cannot return an error, such as a sort. An error
/// [fails the statement](fail_statement), and the result is still part of a total order.
#[inline]
pub fn compare_for_sort(
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> Ordering {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => left.cmp(right),
        (Value::Numeric(left), Value::Numeric(right)) => left.cmp(right),
        _ => report_error(Comparator::run(left, right, data_type, Some(context))),
    }
}

/// Returns whether [`compare_values`] would find the values equal. Null equals null.
#[inline]
pub fn test_equality(left: &Value, right: &Value, data_type: Type) -> SqlResult<bool> {
    Ok(match (left, right) {
        (Value::Int(left), Value::Int(right)) => left == right,
        (Value::Text(left), Value::Text(right)) if !data_type.has_comparison_key() => left == right,
        (Value::Uuid(left), Value::Uuid(right)) => left == right,
        _ => {
            let (ordering, error) = Comparator::run(left, right, data_type, None);
            return error.map_or(Ok(ordering.is_eq()), Err);
        }
    })
}

/// Like [`test_equality`], for a caller that cannot return an error, such as a hash table. An error
/// [fails the statement](fail_statement).
#[inline]
pub fn are_equal(left: &Value, right: &Value, data_type: Type) -> bool {
    test_equality(left, right, data_type).inspect_err(fail_statement).unwrap_or(false)
}

/// Compares two values of one type that is not a string, an enum or an array of them. An error
/// [fails the statement](fail_statement).
pub(crate) fn compare_untyped(left: &Value, right: &Value) -> Ordering {
    report_error(Comparator::run(left, right, Type::Unknown, None))
}

#[inline]
fn report_error((ordering, error): (Ordering, Option<SqlError>)) -> Ordering {
    error.inspect(fail_statement);
    ordering
}

/// Orders all values, even those that SQL cannot compare, because a sort may panic otherwise.
struct Comparator<'a> {
    /// Without one, enum labels are in byte order, which suffices for equality.
    context: Option<&'a dyn Context>,
    /// The first reason why the order is not SQL's.
    error: Option<SqlError>,
}

impl<'a> Comparator<'a> {
    #[inline]
    fn run(
        left: &Value,
        right: &Value,
        data_type: Type,
        context: Option<&'a dyn Context>,
    ) -> (Ordering, Option<SqlError>) {
        let mut comparator = Self { context, error: None };
        (comparator.compare(left, right, [data_type; 2]), comparator.error)
    }

    /// `types` has the type of each operand. They differ only for the fields of records.
    fn compare(&mut self, left: &Value, right: &Value, types: [Type; 2]) -> Ordering {
        use Value::*;
        match (left, right) {
            (Null, _) | (_, Null) => left.is_null().cmp(&right.is_null()),
            (Bool(left), Bool(right)) => left.cmp(right),
            (Int(left), Int(right)) | (Time(left), Time(right)) => left.cmp(right),
            (Numeric(left), Numeric(right)) => left.cmp(right),
            (Float4(left), Float4(right)) => float::compare((*left).into(), (*right).into()),
            (Float8(left), Float8(right)) => float::compare(*left, *right),
            (Text(left), Text(right)) => self.compare_strings(left, right, types),
            (Json(left), Json(right)) => left.cmp(right),
            (Bytea(left), Bytea(right)) => left.cmp(right),
            (Uuid(left), Uuid(right)) => left.cmp(right),
            (Lsn(left), Lsn(right)) => left.cmp(right),
            (Inet(left), Inet(right)) => left.encode().cmp(&right.encode()),
            (Date(left), Date(right)) => left.cmp(right),
            (Timestamp(left), Timestamp(right)) | (Timestamptz(left), Timestamptz(right)) => {
                left.cmp(right)
            }
            (Interval(left), Interval(right)) => left.get_span().cmp(&right.get_span()),
            (Jsonb(left), Jsonb(right)) => match (left.get_root(), right.get_root()) {
                (Ok(left), Ok(right)) => left.compare(right),
                (left, right) => {
                    let ordering = left.is_err().cmp(&right.is_err());
                    self.error = self.error.take().or(left.and(right).err());
                    ordering
                }
            },
            (Range(left), Range(right)) if left.data_type == right.data_type => left.compare(right),
            (Array(left), Array(right)) => {
                let types = types.map(|array| match array {
                    Type::Any => array,
                    _ => array.get_element_type().unwrap_or(Type::Unknown),
                });
                let mut orderings =
                    left.iter().zip(right).map(|(left, right)| self.compare(left, right, types));
                orderings.find(|ordering| ordering.is_ne()).unwrap_or(left.len().cmp(&right.len()))
            }
            (Record(left), Record(right)) => self.compare_records(left, right),
            // See `Value::erase_field_types`.
            _ if types[0] == Type::Any => Ordering::Equal,
            _ => self.record_mismatch([left, right].map(infer_type)),
        }
    }

    fn compare_records(&mut self, left: &Record, right: &Record) -> Ordering {
        for ((left_header, left), (right_header, right)) in left.iter().zip(right.iter()) {
            let types = match [left_header.data_type, right_header.data_type] {
                [Type::Any, _] | [_, Type::Any] => [Type::Any; 2],
                [Type::Unknown, known] | [known, Type::Unknown] => [known; 2],
                types => types,
            };
            let ordering = self.compare(left, right, types);
            if ordering.is_ne() {
                return ordering;
            }
        }
        if left.len() != right.len() {
            self.error.get_or_insert_with(|| {
                sql_error!(
                    DATATYPE_MISMATCH,
                    "cannot compare record types with different numbers of columns"
                )
            });
        }
        left.len().cmp(&right.len())
    }

    fn compare_strings(&mut self, left: &str, right: &str, types: [Type; 2]) -> Ordering {
        if types[0] != types[1] && !types[0].is_comparable_field(types[1]) {
            return self.record_mismatch(types.map(Type::get_field_representation));
        }
        let (Type::Enum(oid), Some(context)) = (types[0], self.context) else {
            return types[0].get_comparison_key(left).cmp(&types[1].get_comparison_key(right));
        };
        count_infallible_steps(4);
        let [left_rank, right_rank] = [left, right].map(|label| {
            let rank = get_enum(context, oid).and_then(|definition| definition.get_rank(label));
            rank.map_err(|error| self.error = self.error.take().or(Some(error))).ok()
        });
        left_rank.cmp(&right_rank)
    }

    #[cold]
    fn record_mismatch(&mut self, [left, right]: [Type; 2]) -> Ordering {
        self.error.get_or_insert_with(|| {
            sql_error!(
                DATATYPE_MISMATCH,
                "cannot compare dissimilar column types {left} and {right}"
            )
        });
        let get_rank = |data_type: Type| match data_type {
            Type::Array(_) => Type::AnyArray.get_oid(),
            _ => data_type.get_oid(),
        };
        get_rank(left).cmp(&get_rank(right))
    }
}

impl Type {
    /// Returns whether a record's field of this type can be compared with one of the type `other`.
    pub fn is_comparable_field(self, other: Type) -> bool {
        self.get_field_representation() == other.get_field_representation()
    }

    /// Returns one type for all whose values can be compared with each other without a cast.
    fn get_field_representation(self) -> Type {
        match self {
            Type::Array(element) => {
                element.get_type().get_field_representation().get_array_type().unwrap_or(self)
            }
            Type::Varchar | Type::Bpchar | Type::Name | Type::Unknown => Type::Text,
            _ if self.is_integer() || self.is_object_id() => Type::Int8,
            _ => self,
        }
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
            fields.iter().for_each(|(header, field)| hash_value(field, header.data_type, hasher));
        }
    }
}
