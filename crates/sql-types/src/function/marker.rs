//! Marker types that tie each SQL type to its Rust representation in function definitions.

use std::marker::PhantomData;

use crate::{SqlError, SqlResult, Type, Value, integer};

pub trait SqlType {
    const TYPE: Type;
    const IS_STRICT: bool = true;
    const IS_VARIADIC: bool = false;
}

pub trait Parameter {
    type Native<'a>;

    fn from_value(value: &Value) -> Option<Self::Native<'_>>;

    /// Removes this parameter's argument from `arguments`. `None` means that the result is null.
    #[inline]
    fn take_argument<'a>(arguments: &mut &'a [Value]) -> SqlResult<Option<Self::Native<'a>>> {
        let value = arguments.split_off_first();
        let value = value.ok_or_else(|| SqlError::internal("too few function arguments"))?;
        match Self::from_value(value) {
            None if !value.is_null() => Err(value.create_mismatch_error()),
            native => Ok(native),
        }
    }
}

pub trait Output<T> {
    fn into_value(native: T) -> SqlResult<Value>;
}

macro_rules! define_parameters {
    ($($($marker:ident)|+: $native:ty = $pattern:pat => $expression:expr;)+) => {$($(
        pub struct $marker;

        impl SqlType for $marker {
            const TYPE: Type = Type::$marker;
        }

        impl Parameter for $marker {
            type Native<'a> = $native;

            fn from_value(value: &Value) -> Option<Self::Native<'_>> {
                match value {
                    Value::Null => None,
                    $pattern => Some($expression),
                    #[allow(unreachable_patterns)]
                    _ => None,
                }
            }
        }
    )+)+};
}

define_parameters! {
    Bool: bool = Value::Bool(boolean) => *boolean;
    Int2 | Int4 | Int8 | Oid: i64 = Value::Int(integer) => *integer;
    Numeric: &'a crate::Numeric = Value::Numeric(number) => number;
    Float4: f32 = Value::Float4(float) => *float;
    Float8: f64 = Value::Float8(float) => *float;
    Text | Bpchar | Citext | AsciiCitext | Jsonpath | Name | Int2Vector | OidVector: &'a str = Value::Text(text) => text.as_str();
    Bytea: &'a [u8] = Value::Bytea(bytes) => bytes.as_slice();
    Uuid: [u8; 16] = Value::Uuid(bytes) => *bytes;
    Date: crate::Date = Value::Date(date) => *date;
    Time: i64 = Value::Time(micros) => *micros;
    Timestamp: crate::Timestamp = Value::Timestamp(local) => *local;
    Timestamptz: crate::Timestamp = Value::Timestamptz(instant) => *instant;
    Interval: crate::Interval = Value::Interval(interval) => *interval;
    Json: &'a str = Value::Json(text) => text.as_str();
    Jsonb: &'a crate::Jsonb = Value::Jsonb(json) => json.get_root().inspect_err(crate::fail_statement).ok()?;
    AnyArray | AnyCompatibleArray: &'a [Value] = Value::Array(elements) => elements.as_slice();
    AnyRange | Int4Range | Int8Range | NumRange | TsRange | TstzRange | DateRange:
        &'a crate::Range = Value::Range(range) => range;
    Any | AnyElement | AnyNonArray | AnyCompatible | Record: &'a Value = value => value;
}

/// A `jsonb` argument that the function can read without parsing all of it.
pub struct JsonbNode;

impl SqlType for JsonbNode {
    const TYPE: Type = Type::Jsonb;
}

impl Parameter for JsonbNode {
    type Native<'a> = crate::json::JsonbNode<'a>;

    fn from_value(value: &Value) -> Option<Self::Native<'_>> {
        if let Value::Jsonb(json) = value { Some(json.get_node()) } else { None }
    }
}

macro_rules! define_outputs {
    ($($marker:ident: $variant:ident($native:ty);)+) => {$(
        impl<T: Into<$native>> Output<T> for $marker {
            fn into_value(native: T) -> SqlResult<Value> {
                Ok(Value::$variant(native.into()))
            }
        }
    )+};
}

define_outputs! {
    Bool: Bool(bool);
    Numeric: Numeric(crate::Numeric);
    Float4: Float4(f32);
    Float8: Float8(f64);
    Text: Text(String);
    Bytea: Bytea(Vec<u8>);
    Uuid: Uuid([u8; 16]);
    Date: Date(crate::Date);
    Time: Time(i64);
    Timestamp: Timestamp(crate::Timestamp);
    Timestamptz: Timestamptz(crate::Timestamp);
    Interval: Interval(crate::Interval);
    AnyArray: Array(Vec<Value>);
    AnyCompatibleArray: Array(Vec<Value>);
    AnyRange: Range(Box<crate::Range>);
    Int4Range: Range(Box<crate::Range>);
    Int8Range: Range(Box<crate::Range>);
    NumRange: Range(Box<crate::Range>);
    TsRange: Range(Box<crate::Range>);
    TstzRange: Range(Box<crate::Range>);
    DateRange: Range(Box<crate::Range>);
}

impl<T: Into<String>> Output<T> for Json {
    fn into_value(native: T) -> SqlResult<Value> {
        crate::json::check_text_depth(native.into()).map(Value::Json)
    }
}

impl Output<crate::Jsonb> for Jsonb {
    fn into_value(native: crate::Jsonb) -> SqlResult<Value> {
        native.try_into().map(Value::Jsonb)
    }
}

impl Output<crate::JsonbDocument> for Jsonb {
    fn into_value(native: crate::JsonbDocument) -> SqlResult<Value> {
        Ok(Value::Jsonb(native))
    }
}

impl Output<Value> for AnyElement {
    fn into_value(native: Value) -> SqlResult<Value> {
        Ok(native)
    }
}

/// An integer result may be computed in any wider type. It fails with 22003 if it does not fit.
macro_rules! define_integer_outputs {
    ($($marker:ident),+) => {$(
        impl<T: TryInto<i64>> Output<T> for $marker {
            fn into_value(native: T) -> SqlResult<Value> {
                integer::check_range(native, Type::$marker).map(Value::Int)
            }
        }
    )+};
}

define_integer_outputs!(Int2, Int4, Int8);

/// A parameter or a result that is an `Option`.
pub struct Nullable<M>(PhantomData<M>);

impl<M: SqlType> SqlType for Nullable<M> {
    const TYPE: Type = M::TYPE;
    const IS_STRICT: bool = false;
}

impl<M: Parameter> Parameter for Nullable<M> {
    type Native<'a> = Option<M::Native<'a>>;

    fn from_value(value: &Value) -> Option<Self::Native<'_>> {
        if value.is_null() { Some(None) } else { M::from_value(value).map(Some) }
    }
}

impl<T, M: Output<T>> Output<Option<T>> for Nullable<M> {
    fn into_value(native: Option<T>) -> SqlResult<Value> {
        native.map_or(Ok(Value::Null), M::into_value)
    }
}

/// A last parameter that takes all remaining arguments, null or not.
pub struct Variadic<M>(PhantomData<M>);

impl<M: SqlType> SqlType for Variadic<M> {
    const TYPE: Type = M::TYPE;
    const IS_STRICT: bool = false;
    const IS_VARIADIC: bool = true;
}

impl<M> Parameter for Variadic<M> {
    type Native<'a> = &'a [Value];

    fn from_value(value: &Value) -> Option<&[Value]> {
        Some(std::slice::from_ref(value))
    }

    fn take_argument<'a>(arguments: &mut &'a [Value]) -> SqlResult<Option<Self::Native<'a>>> {
        Ok(Some(std::mem::take(arguments)))
    }
}

macro_rules! define_array_markers {
    ($($marker:ident: $element:ident;)+) => {$(
        pub struct $marker;

        impl SqlType for $marker {
            const TYPE: Type = Type::$element.get_array_type().unwrap();
        }

        impl Parameter for $marker {
            type Native<'a> = &'a [Value];

            fn from_value(value: &Value) -> Option<&[Value]> {
                AnyArray::from_value(value)
            }
        }

        define_outputs! { $marker: Array(Vec<Value>); }
    )+};
}

define_array_markers! {
    TextArray: Text;
    Int4Array: Int4;
}
